// The boundary between protocol code, which does no I/O, and its host: the daemon, the load generator or the simulator.
#pragma once

#include <algorithm>
#include <span>

#include "core/base/address.h"
#include "core/base/bytes.h"
#include "core/base/units.h"
#include "core/wire/packet.h"

namespace feedrelay {

// Byte 0 of every datagram: the protocol version in the high four bits, and the type in the low four.
enum class DatagramType : uint8_t {
  kMedia = 0x10,
  kControl = 0x11,
  kHandshake = 0x12,
  kCookie = 0x13,
  kMediaPart = 0x14,
  kMediaBundle = 0x15
};

// Byte 1 of every datagram selects the worker that must receive it.
inline constexpr size_t kWorkerByteOffset = 1;

// Worker 0 has one share of the peers and each other worker two, because worker 0 also receives the feeds.
constexpr size_t count_worker_shares(size_t worker_count) { return 2 * worker_count - 1; }
constexpr size_t select_worker(uint8_t worker_byte, size_t worker_count) {
  return (worker_byte % count_worker_shares(worker_count) + 1) / 2;
}

// One UDP payload: `body` followed by `tag`. The two are apart because the body of a media datagram is the same for
// every peer.
struct Datagram {
  Bytes body;
  const uint8_t* tag = nullptr;  // The last kTagBytes. Null if the datagram is too short to have them.
  // Set if `body` is this packet's body, which is therefore already parsed. A host may retain the packet
  // instead of copying the body, and pass it on to a receiver. The receiver still verifies `tag`.
  const Packet* packet = nullptr;

  static Datagram from_bytes(Bytes bytes) {
    if (bytes.size() < kTagBytes) return {bytes};
    return {bytes.first(bytes.size() - kTagBytes), bytes.last(kTagBytes).data()};
  }
  size_t get_size() const { return body.size() + (tag != nullptr ? kTagBytes : 0); }
  bool has_type(DatagramType type) const {
    if (tag == nullptr || body.empty()) return false;
    // Testing `packet` first avoids a cache miss on the body.
    return type == (packet != nullptr ? DatagramType::kMedia : DatagramType{body[0]});
  }
  // True for an untagged media datagram at its sender. All its bytes are then the same for every peer.
  bool is_in_packet_memory() const { return packet != nullptr && tag == packet->get_empty_tag(); }
  // Needs a tag. Returns the end of what it has written.
  uint8_t* copy_bytes(uint8_t* output) const {
    return std::copy_n(tag, kTagBytes, std::copy(body.begin(), body.end(), output));
  }
};

class Network {
 public:
  virtual ~Network() = default;
  // Sends `datagrams` in order, or drops them; never blocks and never calls back. They are valid only during the call.
  // Consecutive calls with the same packets are a fan-out: only the tags differ.
  virtual void send(const Route& route, std::span<const Datagram> datagrams) = 0;
  // True while the host holds datagrams for `route` that its kernel has had no room for. Further ones queue behind
  // them, so a sender keeps its media until this is false again. The host then polls the node.
  virtual bool is_send_blocked(const Route& /*route*/) const { return false; }
  // True if datagrams that are in the packet memory cost less to send than tagged ones.
  virtual bool has_zero_copy() const { return false; }
  // During a poll: true if the host has left datagrams unread, so that the node could be polled.
  virtual bool has_unread_input() const { return false; }
  // When the oldest datagram arrived that the node has not finished receiving, or kNever if the host keeps up. A peer's
  // silence is measured up to this time, because its answer may be among the later datagrams.
  virtual Instant get_input_time() const { return kNever; }
  // During Node::receive: for how long the datagrams have waited in the socket.
  virtual Duration get_receive_wait() const { return {}; }
  // The part of get_receive_wait that the host has chosen, to read more datagrams per wake-up. It is no delay of the
  // path and no sign of a shortage, so samples of clocks and round trips leave it out.
  virtual Duration get_batching_wait() const { return {}; }
  // No earlier than the last time at which a full receive buffer dropped input.
  virtual Instant get_drop_time() const { return kLongAgo; }
};

// A host that is still receiving after this long polls its node, so that timers and control stay responsive.
inline constexpr Duration kMaxReceiveTime = 20ms;

// A single-threaded state machine. `now` never decreases.
class Node {
 public:
  virtual ~Node() = default;
  // `now` must be read after the datagrams have arrived, because clock estimation relies on it.
  virtual void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) = 0;
  // Does the work that is due and returns the next deadline. Call it at that deadline, and once after any number of
  // other calls on the node.
  virtual Instant poll(Instant now) = 0;
  // Aborts through FEEDRELAY_CHECK if an invariant is violated. The simulator calls it after every poll.
  virtual void check_invariants(Instant /*now*/) const {}
};

}  // namespace feedrelay
