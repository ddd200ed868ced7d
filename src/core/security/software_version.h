// What each end of a connection tells the other about its software, in an extension of the TLS handshake.
#pragma once

#include <openssl/types.h>

#include <cstdint>
#include <string>

#include "core/wire/appended_fields.h"

namespace feedrelay {

// One bit for each behavior that a release adds to protocol version 4, and that needs the peer's support.
using Capabilities = uint64_t;

struct SoftwareVersion {
  static constexpr uint8_t kType = 1;
  static constexpr size_t kMaxReleaseBytes = 32;
  std::string release;  // Empty if the peer has sent none.
  Capabilities capabilities = 0;

  bool operator==(const SoftwareVersion&) const = default;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(release);
    visit_appended(visit, capabilities);
  }
};

const SoftwareVersion& get_own_version();

struct VersionExchange {
  SoftwareVersion own_version;
  SoftwareVersion peer_version;  // With only the capabilities that both ends have.
};

void register_version_extension(SSL_CTX* context);
// `exchange` must outlive the handshake of `ssl`.
void attach_version_exchange(SSL* ssl, VersionExchange& exchange);

}  // namespace feedrelay
