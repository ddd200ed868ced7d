// One edge's part in calling a rights-holder's SRT listener. Both edges of the holder's grant have one, and tell each
// other their states, so that one of them calls and the other takes over when it fails.
#pragma once

#include "core/config/network_config.h"
#include "roles/protocol/unconnected_output.h"
#include "roles/srt_server/srt_authenticator.h"
#include "roles/srt_server/srt_group_board.h"
#include "transport/srt/srt_handshake.h"

namespace feedrelay {

// What the outputs of one worker share.
struct SrtOutputHost {
  Network& network;
  SrtGroupBoard& board;
  SocketAddress call_address;   // The Route::local of calls.
  SocketAddress state_address;  // That of the messages to the other edge.
};

struct SrtOutputPlan {
  SrtAuthentication authentication;
  std::vector<SocketAddress> other_edges;
  bool is_main_edge = false;
  Duration min_latency{};
};

class SrtOutput {
 public:
  SrtOutput(OutputConfig config, const SrtOutputHost& host);
  SrtOutput(const SrtOutput&) = delete;
  ~SrtOutput();

  // Nullopt if this edge must not call. An open connection keeps its plan.
  // `lacks_grant`: no edge calls.
  void set_plan(Instant now, std::optional<SrtOutputPlan> plan, bool lacks_grant = false);
  // Returns the next deadline.
  Instant poll(Instant now);
  // `packet` is for get_socket_id.
  void receive(Instant now, const SrtPacket& packet);
  // Returns the terms once, when the listener has accepted. The connection then counts as open until end_connection.
  std::optional<SrtConnectionTerms> take_terms();
  void end_connection(Instant now, std::string reason = {});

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
  void exchange_states(Instant now);

  const OutputConfig config_;
  const SrtOutputHost& host_;
  std::optional<SrtOutputPlan> plan_;
  Block key_{};
  SrtMemberState state_;  // kAccepted during a call, and kConfirmed during a connection.
  std::optional<SrtCaller> caller_;
  uint32_t socket_id_ = 0;
  Instant call_time_ = kNever;
  Instant state_time_ = kNever;
  std::optional<SrtRejection> logged_rejection_;
  std::string end_reason_;  // Of the last call or connection.
  bool is_redundant_ = false;
  bool is_other_edge_connected_ = false;
  bool lacks_grant_ = false;
};

}  // namespace feedrelay
