// An authenticated, encrypted and unreliable channel to one peer, over one to four paths.
#pragma once

#include <functional>
#include <span>
#include <string>

#include "core/base/address.h"
#include "core/security/identity.h"
#include "core/wire/datagram_sizes.h"
#include "core/wire/packet.h"
#include "transport/connection/environment.h"

namespace feedrelay {

inline constexpr size_t kMaxPaths = 4;
// What sealing adds to a message. A datagram of kMaxMessageBytes is as large as one with 1,316 bytes of media.
inline constexpr size_t kControlOverheadBytes = 35;
inline constexpr size_t kMaxMessageBytes = kFullDatagramBytes - kControlOverheadBytes;

enum class CloseReason : uint8_t {
  kClosedByPeer,
  kIdleTimeout,       // Nothing authentic arrived for the idle timeout.
  kHandshakeTimeout,  // The peer did not answer.
  kUntrusted,         // One side did not accept the other's certificate or name.
  kExpired,           // A certificate has expired.
  kRevoked,      // The peer says that this end's certificate is revoked, or the acceptor knows that the dialler's is.
  kPeerRevoked,  // The dialler knows that the acceptor's certificate is revoked. Never on the wire.
  kVersionMismatch,  // The peer speaks another version of the protocol.
  kIssuerRevoked,    // The gateway that vouched for the peer is revoked. The peer sees kClosedByPeer.
};

struct RevocationAnswerFrame;
struct RevocationQueryFrame;

// Chooses the media datagrams that are worth hashing.
class MediaFilter {
 public:
  virtual ~MediaFilter() = default;
  // `datagrams` are not authenticated. Returns at least one of them, valid until this thread's next call.
  virtual std::span<const Datagram> filter_media(Instant now, size_t path_index,
                                                 std::span<const Datagram> datagrams) = 0;
};

using LastMessageHandler = std::function<void(Instant now, Bytes message)>;

// Callbacks run inside Endpoint::receive and Endpoint::poll. They may send, dial and close.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;
  // The peer has answered a dial with a cookie, where one with `is_probe` stops. The answer is not authenticated.
  virtual void on_reachable(Instant /*now*/) {}
  // The peer has answered a dial, but has no CPU time for a handshake. The dial continues, with rare retransmissions.
  virtual void on_busy(Instant /*now*/) {}
  // This end has answered a challenge of its new address. The peer's datagrams arrive again a round trip later.
  virtual void on_address_changed(Instant /*now*/) {}
  // The dialled connection is established. Not called for accepted connections. The acceptor is authenticated, but it
  // may still refuse this end's certificate: on_closed then follows one round trip later.
  virtual void on_connected(Instant /*now*/) {}
  // `message` is not empty and is no replay.
  virtual void on_message(Instant now, size_t path_index, Bytes message) = 0;
  // `packets` are authentic; they may be duplicates. Retain them with PacketRef.
  virtual void on_media(Instant /*now*/, size_t /*path_index*/, std::span<const Packet* const> /*packets*/) {}
  // Null if every media datagram is to be verified.
  virtual MediaFilter* find_media_filter() { return nullptr; }
  virtual void on_revocation_answer(Instant /*now*/, const RevocationAnswerFrame& /*answer*/) {}
  // Called before on_closed if this end closes an accepted connection because a certificate is revoked or expired. The
  // result, if any, receives the dialler's Endpoint::send_last_message, and must outlive this handler.
  virtual LastMessageHandler create_last_message_handler() { return {}; }
  // The last callback. The Connection must not be used afterwards.
  virtual void on_closed(Instant now, CloseReason reason) = 0;
};

// Owned by its Endpoint. It sends no keepalives: its user does.
class Connection {
 public:
  virtual ~Connection() = default;

  virtual const Environment& get_environment() const = 0;
  virtual bool is_established() const = 0;
  // Valid once established.
  virtual const Identity& get_peer() const = 0;
  // The Capabilities that both ends have, once established.
  virtual uint64_t get_capabilities() const { return 0; }
  // As the dialler chose it. Paths without a route count too.
  virtual size_t get_path_count() const { return 1; }
  // DialOptions::worker_index of the dialler.
  virtual uint8_t get_dialled_worker_byte() const { return 0; }
  // Null if the path has no validated address. The acceptor learns each path from the dialler's messages on it.
  virtual const Route* find_route(size_t path_index) const = 0;
  // During on_message: how long the message has waited for the end of the handshake, or as Network::get_batching_wait.
  virtual Duration get_message_wait() const { return 0s; }
  // True while the peer sends from an address that is not validated yet. What is sent still goes to the previous one.
  virtual bool is_address_pending(size_t /*path_index*/) const { return false; }

  // Sends each of `messages`, of 1 to kMaxMessageBytes, as a datagram, or in parts on a path with a small MTU. The send
  // functions do nothing on a path without a route, or before the connection is established.
  virtual void send_messages(size_t path_index, std::span<const Bytes> messages) = 0;
  void send_message(size_t path_index, Bytes message) { send_messages(path_index, {&message, 1}); }
  // Sends `message` as one datagram even on a path with a small MTU, where send_messages would split it.
  virtual void send_unsplit_message(size_t path_index, Bytes message) { send_message(path_index, message); }
  // Full-size media seems not to pass the path. The connection measures its MTU, and then splits what exceeds it.
  virtual void probe_mtu(size_t /*path_index*/) {}
  // True while full-size media is split on the path.
  virtual bool has_small_mtu(size_t /*path_index*/) const { return false; }
  void send_on_all_paths(Bytes message) {
    for (size_t path_index = 0; path_index < kMaxPaths; ++path_index) {
      if (find_route(path_index) != nullptr) send_message(path_index, message);
    }
  }
  // Sends `packets`, followed by `trailing_message` unless it is empty, in one call of Network::send.
  virtual void send_media(size_t path_index, std::span<const Packet* const> packets, Bytes trailing_message) = 0;

  // Whether send_media may put packets of mixed sizes into shared datagrams, which are lost together.
  virtual void set_bundling(bool /*is_enabled*/) {}
  // Lets the next call of send_media authenticate its packets by tag lists, in place of their tags.
  virtual void allow_tag_lists(Instant /*now*/) {}

  // Starts to load what send_media reads into the CPU cache.
  virtual void prefetch_send_state() const {}

  // Media datagrams carry no connection ID. After this call, those from this connection's remote addresses are
  // verified with its key and passed to on_media.
  virtual void enable_media_input() = 0;

  // Continues a probe after on_reachable. Does nothing at any other time.
  virtual void start_handshake(Instant /*now*/) {}

  // Sends the peer a resumption ticket for each of these nodes that has delegated that to this one.
  virtual void send_tickets(std::span<const std::string> /*node_names*/) {}

  // Keeps the connection through a long outage, after which it works again without a handshake.
  virtual void extend_idle_timeout() {}

  // True once the peer has acknowledged all entries of Credentials::get_revocations that it is to be sent.
  virtual bool has_delivered_revocations() const { return false; }
  // Sends it once. A node answers through on_revocation_answer.
  virtual void send_revocation_query(const RevocationQueryFrame& /*query*/) {}

  // Tells the peer, and ends all callbacks. The Connection must not be used afterwards.
  virtual void close(CloseReason reason = CloseReason::kClosedByPeer) = 0;
};

}  // namespace feedrelay
