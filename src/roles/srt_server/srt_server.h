// Serves SRT callers from one worker of an edge.
//
// Each caller gets a subscriber of its own, which connects to the worker in memory with the caller's certificate. So
// admission, rank, revocation and delivery records treat it like any other, and its cost counts in the worker's load.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "roles/srt_server/srt_output.h"
#include "roles/srt_server/srt_session.h"

namespace feedrelay {

struct SrtServerStatus {
  uint64_t caller_count = 0;
  uint64_t accepted_calls = 0;
  uint64_t ignored_datagrams = 0;
  std::map<std::string, uint64_t> refusals;    // By reason.
  std::map<std::string, std::string> outputs;  // The state of each that this edge may call.
  std::vector<UnconnectedOutput> unconnected_outputs;
  SrtSendCounters sent;  // Of all callers so far.

  void add_counters(const SrtSendCounters& counters);
  void merge_status(const SrtServerStatus& other);
};

struct SrtServerOptions {
  using LoginCallback = std::function<void(Instant now, SrtLoginResult result)>;

  // Runs SrtAuthenticator, and later calls the callback on the server's thread.
  std::function<void(SrtLogin login, LoginCallback callback)> login_service;
  size_t worker_index = 0;
  size_t worker_count = 1;
  // The Route::local of the SRT port, which all workers share, and of this worker's own port for its calls.
  SocketAddress listen_address;
  SocketAddress call_address;
};

// As a Node, it stands in for the worker.
class SrtServer final : public Node {
 public:
  // `environment` is the worker's, with its real network. `caller_network` has the SRT ports. All workers share
  // `groups` and `edge_monitor`.
  SrtServer(Environment environment, Network& caller_network, std::shared_ptr<const NetworkConfig> config,
            SrtServerOptions options, SrtGroupBoard& groups, SrtEdgeMonitor& edge_monitor);

  // The worker has to send through this.
  Network& get_worker_network() { return worker_network_; }
  // Precedes the calls below.
  void set_worker(Node& worker) { worker_ = &worker; }
  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config);

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
    worker_->receive(now, route, datagrams);
  }
  void receive_from_callers(Instant now, const Route& route, std::span<const Datagram> datagrams);
  Instant poll(Instant now) override;
  // Disconnects all callers, so that they move to another edge at once.
  void close_sessions(Instant now);
  SrtServerStatus get_status() const;

 private:
  // A caller's address and socket ID.
  using CallerKey = std::pair<SocketAddress, uint32_t>;

  void handle_request(Instant now, SrtRequest request, Duration age);
  void finish_login(Instant now, const SrtRequest& request, const SrtLogin& login, SrtLoginResult result);
  std::unique_ptr<SrtGroupMember> create_group_member(Instant now, const SrtSessionOptions& session);
  std::vector<SocketAddress> list_other_edges(const std::vector<std::string>& names) const;
  bool check_latency(const SocketAddress& address, const std::string& holder, Duration latency);
  void add_session(Instant now, SrtSessionOptions options);
  void refuse_request(Instant now, const SrtRequest& request, const SrtRefusal& refusal);
  SrtSession* find_session(uint32_t socket_id) const;
  Instant review_receivers(Instant now);
  std::string_view find_move_reason(Instant now, const SrtSession& session);
  Instant poll_sessions(Instant now);
  void record_end(Instant now, const SrtSession& session);

  // In srt_server_outputs.cpp.
  void update_outputs(Instant now);
  void request_plans();
  void update_plan(Instant now, SrtOutput& output, const SrtLoginResult& result);
  SrtOutputObstacle find_obstacle(const SrtLoginResult& result, const std::set<std::string>& grant_edges) const;
  std::optional<SrtOutputPlan> create_plan(const OutputConfig& output, const SrtAuthentication& authentication) const;
  void receive_answer(Instant now, const Route& route, const SrtPacket& packet);
  Instant poll_outputs(Instant now);
  bool advance_call(Instant now, SrtOutput& output);

  const Environment environment_;
  Network& caller_network_;
  std::shared_ptr<const NetworkConfig> config_;
  const SrtServerOptions options_;
  SrtGroupBoard& groups_;
  SrtEdgeMonitor& edge_monitor_;
  LocalQueue worker_queue_;
  LocalQueue subscriber_queue_;
  DivertingNetwork worker_network_;
  Node* worker_ = nullptr;
  SrtListener listener_;
  const Block token_key_;
  std::map<CallerKey, uint32_t> socket_ids_;                // 0 during the login.
  std::map<std::array<uint8_t, 16>, size_t> login_counts_;  // By IP address.
  size_t login_count_ = 0;
  TokenBucket join_budget_;
  Instant pause_end_ = kLongAgo;
  std::vector<std::unique_ptr<SrtSession>> sessions_;  // Those of one feed are adjacent, and so share the CPU's cache.
  absl::flat_hash_map<uint32_t, SrtSession*> sessions_by_id_;
  std::map<std::string, std::weak_ptr<PlaintextCache>> plaintexts_;  // By feed.
  SrtServerStatus status_;                                           // Without the current sessions.
  Instant next_log_time_ = kLongAgo;                                 // Of a refusal of an unauthenticated caller.
  const SrtOutputHost output_host_;
  std::vector<std::shared_ptr<SrtOutput>> outputs_;
  Instant review_time_ = kLongAgo;
  Instant plan_time_ = kNever;
  bool is_stopping_ = false;
};

}  // namespace feedrelay
