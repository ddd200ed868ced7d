// What an edge learns by querying the SRT ports of other edges: whether they can deliver, and their part in an output.
//
// Edges with different grants share no secret, so a reply is authenticated only by the random nonce of its query.
#pragma once

#include <map>
#include <mutex>

#include "roles/srt_server/srt_group_board.h"

namespace feedrelay {

// An edge's part in calling one listener.
struct SrtOutputState {
  SrtMemberState::Stage stage = SrtMemberState::Stage::kProposed;
  uint64_t member_id = 0;

  auto operator<=>(const SrtOutputState&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stage, member_id);
  }
};

// Thread-safe, because any worker may receive a query or a reply.
class SrtEdgeMonitor {
 public:
  // The type of its control packets, in SRT's range for extensions.
  static constexpr uint32_t kMessageType = 0xffff4653;
  static constexpr Duration kQueryInterval = SrtGroupBoard::kStateInterval;
  // A shorter loss of all gateways, as in a restart, moves no receiver.
  static constexpr Duration kIsolationTimeout = 3s;

  void set_has_gateway(Instant now, bool has_gateway);
  bool is_isolated();
  // Sets the declared bitrate that this edge could add.
  void set_spare_rate(DataRate spare_rate);
  // Sets what queries for `output_id` get. Nullopt if this edge is not responsible for that output.
  void set_output_state(uint64_t output_id, std::optional<SrtOutputState> state);

  // The following three send a query to each of `edges` from `local_address`, at most once per kQueryInterval.
  // The recent states of those that are responsible for `output_id`, which is not 0.
  std::vector<SrtOutputState> query_output(Instant now, Network& network, const SocketAddress& local_address,
                                           std::span<const SocketAddress> edges, uint64_t output_id);
  // True if this edge has lacked a gateway for kIsolationTimeout, and one of `edges` has not said the same in that
  // time.
  bool has_better_edge(Instant now, Network& network, const SocketAddress& local_address,
                       std::span<const SocketAddress> edges);
  // True if this edge has no spare `bitrate`, and one of `edges` has. That edge then counts as having so much less
  // until the receiver has had the time to reach it.
  bool reserve_other_edge(Instant now, Network& network, const SocketAddress& local_address,
                          std::span<const SocketAddress> edges, DataRate bitrate);

  // `message` is the body of a packet of kMessageType. No reply is larger than its query.
  void receive_message(Instant now, Network& network, const Route& route, Bytes message);

 private:
  struct Inquiry {
    Block nonce{};
    Instant start_time;
    Instant query_time = kLongAgo;
    Instant reply_time = kLongAgo;
    Instant isolation_time = kLongAgo;  // Of the last reply without a gateway.
    std::optional<SrtOutputState> output;
    DataRate spare_rate;
    DataRate reserved_rate;
    Instant reservation_end = kLongAgo;
  };

  Inquiry& send_query(Instant now, Network& network, const Route& route, uint64_t output_id);

  std::mutex mutex_;
  Instant isolation_start_ = kNever;
  DataRate spare_rate_;
  std::map<uint64_t, SrtOutputState> outputs_;
  std::map<std::pair<uint64_t, SocketAddress>, Inquiry> inquiries_;  // By output ID, or 0, and edge.
  Instant expiry_time_ = kLongAgo;
};

}  // namespace feedrelay
