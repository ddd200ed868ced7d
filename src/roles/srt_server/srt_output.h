// One edge's part in calling a rights-holder's SRT listener. The edges of all of the holder's grants elect one that
// calls, and another takes over when it fails.
#pragma once

#include "core/config/network_config.h"
#include "roles/protocol/unconnected_output.h"
#include "roles/srt_server/srt_authenticator.h"
#include "roles/srt_server/srt_edge_monitor.h"
#include "transport/srt/srt_handshake.h"

namespace feedrelay {

// What the outputs of one worker share.
struct SrtOutputHost {
  Network& network;
  SrtGroupBoard& board;
  SrtEdgeMonitor& edge_monitor;
  SocketAddress call_address;   // The Route::local of calls.
  SocketAddress state_address;  // That of the messages to the other edge.
};

struct SrtOutputPlan {
  SrtAuthentication authentication;
  bool is_main_edge = false;
  Duration min_latency{};
};

// Why an edge has no plan.
enum class SrtOutputObstacle : uint8_t {
  kNone,            // The grant has not started, or the output is another region's.
  kNoGrant,         // No edge calls.
  kEdgeIneligible,  // Only other edges can call.
};

class SrtOutput {
 public:
  SrtOutput(OutputConfig config, const SrtOutputHost& host);
  SrtOutput(const SrtOutput&) = delete;
  ~SrtOutput();

  // Nullopt if this edge must not call. A call keeps its plan, and so does a connection that gets none.
  void set_plan(Instant now, std::optional<SrtOutputPlan> plan, SrtOutputObstacle obstacle = {});
  // The current addresses of the other edges of get_plan's grant, and of the edges that may use another grant.
  void set_edges(std::vector<SocketAddress> partners, std::vector<SocketAddress> other_candidates);
  // Returns the next deadline.
  Instant poll(Instant now);
  // `packet` is for get_socket_id.
  void receive(Instant now, const SrtPacket& packet);
  // True if the listener is reachable. Its application sees the call only after conclude_call, which admission
  // precedes.
  bool awaits_admission() const { return caller_ && caller_->is_conclusion_deferred(); }
  void conclude_call(Instant now);
  // Returns the terms once, when the listener has accepted. The connection then counts as open until end_connection.
  std::optional<SrtConnectionTerms> take_terms();
  void end_connection(Instant now, std::string reason = {});

  // The socket ID of a call that has ended since the last use of this function, or 0.
  uint32_t take_ended_socket_id() { return std::exchange(ended_socket_id_, 0); }

  const OutputConfig& get_config() const { return config_; }
  const std::optional<SrtOutputPlan>& get_plan() const { return plan_; }
  // Of the current call or connection, or 0.
  uint32_t get_socket_id() const { return socket_id_; }
  // Both edges are connected, as after a partition, and this one has to disconnect.
  bool is_redundant() const { return is_redundant_; }
  // "standby", "calling" or "connected".
  std::string_view get_state_name() const;
  uint32_t get_receiver_id() const;
  // Nullopt if an edge is connected, or if the listener is not this edge's concern.
  std::optional<UnconnectedOutput> describe_fault() const;

 private:
  void set_stage(SrtMemberState::Stage stage);
  void start_call(Instant now);
  std::vector<SrtOutputState> exchange_states(Instant now);
  void elect_caller(Instant now);

  const OutputConfig config_;
  const SrtOutputHost& host_;
  const uint64_t output_id_;  // The same at all edges.
  std::optional<SrtOutputPlan> plan_;
  SrtOutputObstacle obstacle_{};
  std::vector<SocketAddress> partners_;
  std::vector<SocketAddress> other_candidates_;
  Instant candidate_time_ = kNever;  // When any edge was last known to be responsible.
  Block key_{};
  SrtMemberState state_;  // kAccepted during a call, and kConfirmed during a connection.
  std::optional<SrtCaller> caller_;
  uint32_t socket_id_ = 0;
  uint32_t ended_socket_id_ = 0;
  Instant call_time_ = kNever;
  Instant state_time_ = kNever;
  std::optional<SrtRejection> logged_rejection_;
  std::string end_reason_;  // Of the last call or connection.
  bool is_redundant_ = false;
  bool is_other_edge_connected_ = false;
  bool lacks_edge_ = false;
};

}  // namespace feedrelay
