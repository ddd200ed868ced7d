// Runs one Relay as a daemon: worker threads, the admin server, configuration reload and draining.
#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "app/daemon/catalog_service.h"
#include "app/daemon/membership_service.h"
#include "app/daemon/srt_service.h"
#include "app/daemon/telemetry_service.h"
#include "app/daemon/worker_tuner.h"
#include "operations/monitoring/admin_server.h"
#include "operations/monitoring/node_monitor.h"
#include "platform/memory_reserver.h"
#include "platform/stop_deadline.h"
#include "platform/worker_pool.h"
#include "roles/relay/relay.h"

namespace feedrelay {

inline constexpr Duration kDrainTimeout = 5s;
inline constexpr StopTimeout kNodeStopTimeout{kDrainTimeout + kExitTimeout};

struct NodeSetup {
  std::filesystem::path config_path;  // Empty for a joined edge.
  std::shared_ptr<const NetworkConfig> config;
  NodeConfig node;
  Credentials credentials;
  // Memory follows the carried feeds, which saves 10 MB for each other declared one. It is off because relays that
  // share a virtual machine with a slow supply of pages then miss packets. Turn it on where memory is backed in
  // advance, as on a physical host: journal/page-faults.md.
  bool uses_on_demand_memory = false;
};

// As resolve_host, but every failure is transient: another node's name is also missing while its host is replaced, or
// before this host's network is up.
Result<std::vector<SocketAddress>> resolve_node_host(const std::string& host);
// Reads the configuration and the node's key.
Result<NodeSetup> load_node_setup(const std::filesystem::path& config_path, const std::string& node_name);

// What an archive adds to its relay. Each may be empty.
struct RelayHooks {
  // These three are called on the admin server's thread and on the thread of run.
  std::function<void(StatusReport& report)> write_status;
  // Per feed, the age of the oldest unsaved packet.
  std::function<SaveLags()> get_save_lags;
  // Of the publishers and replay clients at its bulk addresses.
  std::function<std::vector<PeerVersion>()> list_client_versions;
  // Those that reach the archive and no ingest. Called on the thread of worker 0.
  std::function<std::vector<PublisherStatus>(Instant now)> list_publishers;
  // Called on the thread of worker 0, after Relay::set_config.
  std::function<void(Instant now, const std::shared_ptr<const NetworkConfig>& config)> on_reload;
  std::filesystem::path record_directory;  // Where the delivery records are kept.
};

class RelayHost {
 public:
  // Binds the node's UDP addresses and creates the relay.
  static Result<std::unique_ptr<RelayHost>> open(NodeSetup setup);

  // Before and after run, the calling thread may act as worker 0, for instance to call Relay::set_tap or to add a
  // Timer.
  Relay& get_relay() { return relay_; }
  EventLoop& get_worker_loop() { return workers_->get_loop(0); }

  // Starts the workers and the admin server, and handles signals on the calling thread. SIGHUP reloads the
  // configuration. SIGTERM and SIGINT start draining; run returns once the relay is drained, after a timeout, or at a
  // second signal. All threads have ended when it returns.
  Result<> run(RelayHooks hooks = {});
  // Makes run return without draining. Callable from any thread.
  void stop() { control_loop_.stop(); }

  // The rest are for the thread of run.
  EventLoop& get_control_loop() { return control_loop_; }
  // As a reload does. If `config` is an error, the old one stays.
  void apply_config(const Result<std::shared_ptr<const NetworkConfig>>& config);
  // As SIGTERM does.
  void start_draining(Instant now);
  bool is_stopping() const { return is_stopping_; }

 private:
  RelayHost(NodeSetup setup, std::unique_ptr<WorkerPool> workers, std::unique_ptr<SrtService> srt);

  Result<std::unique_ptr<AdminServer>> start_admin_server();
  void write_status(StatusReport& report);
  NodeSummary create_summary();
  void reload_config();
  void set_joined_edges(const std::vector<NodeConfig>& edges);
  // The relay is given those of its region only, so it accepts no other.
  std::shared_ptr<const NetworkConfig> add_joined_edges(bool includes_other_regions) const;
  void post_delay();

  NodeSetup setup_;                       // Only `config` changes, on the thread of run.
  std::vector<NodeConfig> joined_edges_;  // At a gateway. setup_.config does not list them.
  RelayHooks hooks_;
  std::atomic<bool> is_draining_by_config_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_config_current_ = true;
  bool has_closed_srt_sessions_ = false;  // On worker 0.

  EventLoop control_loop_;
  MemoryReserver memory_reserver_;
  std::unique_ptr<WorkerPool> workers_;
  std::unique_ptr<SrtService> srt_;  // Null without an srt_address.
  Relay relay_;
  std::deque<WorkerTuner> tuners_;
  NodeMonitor monitor_;
  TelemetryService telemetry_;
  std::optional<CatalogService> catalog_;        // At a gateway.
  std::optional<MembershipService> membership_;  // At a gateway.
  Timer drain_check_;                            // On worker 0.
  Timer drain_timeout_;                          // On the control loop.
  Timer srt_drain_timeout_{control_loop_, [this](Instant) {
                             srt_->close_sessions();
                             return kNever;
                           }};
};

}  // namespace feedrelay
