// The acceptor's side of all handshakes of one endpoint: cookies, half-open state and the queue of TLS work.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>
#include <optional>
#include <vector>

#include "core/base/random.h"
#include "core/wire/handshake_datagram.h"
#include "transport/connection/address_cookie.h"
#include "transport/connection/connection_table.h"
#include "transport/connection/tls_session.h"

namespace feedrelay {

// A control datagram that arrived before its connection was established.
struct EarlyDatagram {
  Instant arrival_time;
  Route route;
  Buffer bytes;
};

struct AcceptedHandshake {
  ConnectionId local_id{};
  std::vector<std::optional<Route>> routes;  // One per path. Set where a cookie has validated the remote address.
  std::vector<EarlyDatagram> early_datagrams;
  HandshakeResult result;
  uint8_t worker_byte = 0;
};

class HandshakeAcceptor {
 public:
  // A handshake takes less than 1 ms, so a sustained flood takes less than half of the worker.
  static constexpr int kHandshakesPerSecond = 500;
  static constexpr int kHandshakeBurst = 1000;
  // While the worker is saturated.
  static constexpr int kMinHandshakesPerSecond = 50;
  // A worker whose input is late is busy: a handshake would make it later, and complete after its dialler has turned to
  // another node. It starts one per interval, so that peers can reconnect during a lasting overload, and tells each
  // other dialler once per interval that it is busy.
  static constexpr Duration kBusyInterval = 500ms;
  static constexpr size_t kMaxBusyRepliesPerInterval = 4096;
  // Two seconds of work. Once the queue is half full, one source network may hold only kQueueShare entries.
  static constexpr size_t kMaxQueuedHandshakes = 1024;
  static constexpr size_t kQueueShare = 32;
  // Queued handshakes included. The oldest is evicted.
  static constexpr size_t kMaxHalfOpenHandshakes = 2048;
  static constexpr Duration kHalfOpenTimeout = 5s;
  static constexpr size_t kMaxEarlyBytes = size_t{32} << 10;
  // Failovers with a ticket have their own queue and rate, whatever the load. They take less than 0.3 ms each.
  static constexpr int kFailoversPerSecond = 1000;
  static constexpr int kFailoverBurst = 250;
  // A token can be replayed. Beyond this rate, it still resumes, but needs a cookie and queues with newcomers.
  static constexpr int kMaxTokenUsesPerSecond = 4;

  explicit HandshakeAcceptor(ConnectionTable& table);

  // Returns false, and replies with a cookie, unless `header` has a valid one. Changes nothing but a counter.
  bool validate_address(Instant now, const Route& route, const HandshakeHeader& header);
  // `datagram` belongs to no connection. It needs a valid cookie or token. Does no TLS work.
  void receive(Instant now, const Route& route, const HandshakeDatagram& datagram);
  // Keeps a control datagram until the handshake with `local_id` completes. False if there is none, or no room.
  bool keep_early_datagram(Instant now, ConnectionId local_id, const Route& route, const Datagram& datagram);

  // Lowers the rate of handshakes while the worker stays saturated, and raises it again afterwards.
  void set_utilization(double busy_fraction);
  void set_busy(bool is_busy) { is_busy_ = is_busy; }

  // While input is waiting, handshakes start at the lowest rate only.
  void yield_to_input(Instant now);

  // Runs at most one TLS step, and returns the handshake if that completes it.
  std::optional<AcceptedHandshake> poll(Instant now);
  Instant get_deadline() const;

 private:
  struct HalfOpen {
    AcceptedHandshake accepted;
    Instant expiry_time;
    uint64_t source_network = 0;
    uint32_t session_id = 0;
    std::optional<TlsSession> tls;  // Unset while the handshake waits for its start.
    Buffer input_flight;            // Not empty while the handshake waits in a queue.
    std::optional<Resumption> resumption;
    bool is_failover = false;  // Selects failover_queue_.
    bool is_small = false;
    // Set while only a token has been presented, on the only path. Flight 2 then carries this cookie to its route.
    std::optional<Block> unconfirmed_cookie;
    Buffer server_hello;
    FlightAssembler assembler;
    size_t early_bytes = 0;
    size_t retransmission_count = 0;
  };
  using Iterator = std::list<HalfOpen>::iterator;

  Instant get_start_time() const { return std::max(next_start_time_, yield_end_); }
  Instant get_failover_time() const { return failover_queue_.empty() ? kNever : next_failover_time_; }
  void send_busy_cookie(Instant now, const Route& route, const HandshakeHeader& header);
  void send_cookie(Instant now, const Route& route, const HandshakeHeader& header, bool is_busy);
  void receive_first_hello(Instant now, const Route& route, const HandshakeDatagram& datagram);
  bool count_token_use(Instant now, const Resumption& resumption);
  // Null if the queue is full.
  HalfOpen* enqueue_handshake(Instant now, const Route& route, const HandshakeHeader& header, bool is_failover);
  void start_handshake(Iterator handshake);
  std::optional<AcceptedHandshake> finish_handshake(Iterator handshake);
  void send_on_path(const HalfOpen& handshake, size_t path_index, Flight flight, Bytes bytes, size_t copy_count);
  void send_on_all_paths(const HalfOpen& handshake, Flight flight, Bytes bytes);
  void dequeue_handshake(Iterator handshake);
  void erase_handshake(Iterator handshake);

  ConnectionTable& table_;
  const Environment& environment_;
  EndpointCounters& counters_;
  Random random_;
  CookieIssuer cookies_;
  std::list<HalfOpen> handshakes_;  // Oldest first.
  absl::flat_hash_map<ConnectionId, Iterator> handshakes_by_id_;
  std::deque<Iterator> start_queue_;
  std::deque<Iterator> failover_queue_;
  std::deque<Iterator> finish_queue_;
  absl::flat_hash_map<Block, int> token_use_counts_;  // By secret, until token_window_end_.
  Instant token_window_end_ = kLongAgo;
  Instant next_failover_time_ = kLongAgo;
  absl::flat_hash_map<uint64_t, size_t> queued_counts_;  // Entries of start_queue_ per source network.
  Instant next_start_time_ = kLongAgo;
  Instant last_start_time_ = kLongAgo;
  Instant yield_end_ = kLongAgo;
  Instant last_enqueue_time_ = kLongAgo;
  absl::flat_hash_set<ConnectionId> busy_reply_ids_;  // Until busy_window_end_.
  Instant busy_window_end_ = kLongAgo;
  int handshakes_per_second_ = kHandshakesPerSecond;
  bool is_busy_ = false;
  bool was_saturated_ = false;
};

}  // namespace feedrelay
