// One TLS 1.3 handshake through memory buffers. TLS only authenticates and yields keys; it carries no data.
#pragma once

#include <openssl/ssl.h>

#include <array>
#include <memory>
#include <optional>

#include "core/security/credentials.h"
#include "core/security/software_version.h"
#include "core/wire/connection_id.h"
#include "transport/connection/connection.h"
#include "transport/connection/environment.h"
#include "transport/connection/resumption.h"

namespace feedrelay {

struct DirectionKeys {
  Block media_tag_key;
  std::array<Block, kMaxPaths> control_secrets;
  Block media_hash_key;
};

struct HandshakeResult {
  Identity peer;
  DirectionKeys send_keys;
  DirectionKeys receive_keys;
  int protocol_version = 0;  // The newest one that both ends know.
  bool is_resumed = false;
  std::optional<Identity> issuer;  // As in Resumption.
  SoftwareVersion peer_version;    // As in VersionExchange.
};

class TlsSession {
 public:
  enum class Status : uint8_t {
    kInProgress,
    kComplete,
    kUntrusted,  // The peer's certificate was not accepted.
    kFailed,     // The input was corrupt, or the output exceeds kMaxFlightBytes.
  };
  struct Step {
    Status status;
    Buffer output;  // The next flight, or an alert.
  };

  // `local_id` tells which end this is. If both ends have the same secret in `resumption`, it authenticates them as
  // an external pre-shared key. Otherwise their certificates do.
  TlsSession(const Credentials& credentials, ConnectionId local_id, std::optional<Resumption> resumption = {},
             SoftwareVersion own_version = get_own_version());
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // `flight` is the peer's whole flight; it is empty in the dialler's first step.
  Step process_flight(Bytes flight);
  bool is_resumed() const { return SSL_session_reused(ssl_.get()) == 1; }
  // What the peer's flight has cost.
  Computation get_computation() const {
    return is_resumed() ? Computation::kKeyExchangeStep : Computation::kCertificateStep;
  }
  // The following two require a complete handshake. The keys depend on the connection ID and on `path_count`.
  Result<HandshakeResult> export_result(size_t path_count) const;
  // True if `record` is an authentic alert: the acceptor has refused this dialler's certificate.
  bool verify_alert(Bytes record);

 private:
  static SSL_SESSION* create_psk_session(SSL* ssl);
  void enable_resumption();
  void write_input(Bytes input);

  ConnectionId local_id_;
  std::optional<Resumption> resumption_;
  VersionExchange versions_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace feedrelay
