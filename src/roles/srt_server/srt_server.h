// Serves SRT callers from one worker of an edge.
//
// Each caller gets a subscriber of its own, which connects to the worker in memory with the caller's certificate. So
// admission, rank, revocation and delivery records treat it like any other, and its cost counts in the worker's load.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "roles/srt_server/srt_session.h"

namespace feedrelay {

struct SrtServerStatus {
  uint64_t caller_count = 0;
  uint64_t accepted_calls = 0;
  uint64_t ignored_datagrams = 0;
  std::map<std::string, uint64_t> refusals;  // By reason.
  SrtSendCounters sent;                      // Of all callers so far.

  void add_counters(const SrtSendCounters& counters);
  void merge_status(const SrtServerStatus& other);
};

// As a Node, it stands in for the worker.
class SrtServer final : public Node {
 public:
  using LoginCallback = std::function<void(Instant now, SrtLoginResult result)>;
  // Runs SrtAuthenticator, and later calls the callback on the server's thread.
  using LoginService = std::function<void(SrtLogin login, LoginCallback callback)>;

  // `environment` is the worker's, with its real network. `caller_network` has the SRT port. All workers share
  // `groups`.
  SrtServer(Environment environment, Network& caller_network, std::shared_ptr<const NetworkConfig> config,
            LoginService login_service, SrtGroupBoard& groups);

  // The worker has to send through this.
  Network& get_worker_network() { return worker_network_; }
  // Precedes the calls below.
  void set_worker(Node& worker) { worker_ = &worker; }
  void set_config(std::shared_ptr<const NetworkConfig> config) { config_ = std::move(config); }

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
  void refuse_request(Instant now, const SrtRequest& request, const SrtRefusal& refusal);
  SrtSession* find_session(uint32_t socket_id) const;
  Instant poll_sessions(Instant now);
  void record_end(Instant now, const SrtSession& session);

  const Environment environment_;
  Network& caller_network_;
  std::shared_ptr<const NetworkConfig> config_;
  LoginService login_service_;
  SrtGroupBoard& groups_;
  LocalQueue worker_queue_;
  LocalQueue subscriber_queue_;
  DivertingNetwork worker_network_;
  Node* worker_ = nullptr;
  SrtListener listener_;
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
};

}  // namespace feedrelay
