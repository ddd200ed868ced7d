#include "app/daemon/relay_host.h"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include <set>

#include "app/daemon/confirmation_sources.h"
#include "core/security/revocation_list.h"
#include "core/wire/packet_memory.h"
#include "operations/admin/config_file.h"
#include "operations/admin/credential_files.h"
#include "operations/admin/revocation_file.h"
#include "platform/host_environment.h"
#include "platform/host_resolver.h"
#include "platform/packet_splicer.h"
#include "platform/signal_watcher.h"
#include "roles/relay/shard_map.h"

namespace feedrelay {
namespace {

// An SRT caller moves only when it is disconnected. The rest of kDrainTimeout is for its final delivery report.
constexpr Duration kSrtDrainTimeout = 4s;
// An edge forwards delivery reports within 200 ms.
constexpr Duration kSrtReportTime = 400ms;
constexpr Duration kDrainCheckInterval = 20ms;
// A restarted node has to be usable within 2 s.
constexpr Duration kMaxReservationWait = 700ms;
// Of an edge's uplink rate. Placement gives each of its feeds several subscribers.
constexpr double kEdgeFeedShare = 0.25;

std::vector<Environment> create_environments(WorkerPool& workers, const Credentials& credentials, SrtService* srt) {
  const Environment first = create_host_environment(workers.get_network(0), credentials);
  std::vector<Environment> environments(workers.get_size(), first);
  for (size_t index = 1; index < environments.size(); ++index) {
    environments[index].network = &workers.get_network(index);
    environments[index].seed = Random::draw_system_seed();
  }
  for (size_t index = 0; srt != nullptr && index < environments.size(); ++index)
    environments[index].network = &srt->get_worker_network(index);
  return environments;
}

// The declared bitrate of the feeds that `node` may have to hold.
DataRate estimate_held_bitrate(const NetworkConfig& config, const NodeConfig& node) {
  DataRate bitrate;
  for (const FeedConfig& feed : config.feeds) {
    if (node.role != Role::kIngest || feed.venue == node.venue) bitrate += feed.bitrate;
  }
  return node.role == Role::kEdge ? std::min(bitrate, node.uplink_rate * kEdgeFeedShare) : bitrate;
}

void set_confirmation_sources(const NodeSetup& setup) {
  setup.credentials.get_revocations().get_confirmation().set_sources(
      list_confirmation_sources(*setup.config, setup.node));
}

}  // namespace

Result<std::vector<SocketAddress>> resolve_node_host(const std::string& host) {
  return resolve_host(host).map_error([](const Error& error) { return Error{error.message, true}; });
}

Result<NodeSetup> load_node_setup(const std::filesystem::path& config_path, const std::string& node_name) {
  Result<NetworkConfig> loaded = load_network_config(config_path, resolve_node_host);
  if (!loaded) return tl::unexpected(loaded.error());
  auto config = std::make_shared<const NetworkConfig>(std::move(*loaded));
  // The parsed file of a large network takes several times the memory of an idle node.
  malloc_trim(0);
  const NodeConfig* node = config->find_node(node_name);
  if (node == nullptr) return make_error("{} has no node named \"{}\"", config_path.string(), node_name);
  const Result<Credentials> credentials = load_node_credentials(config_path, node_name);
  if (!credentials) return tl::unexpected(credentials.error());
  return add_configured_revocations(*credentials, *config, config_path).map([&] {
    open_revocation_cache(*credentials, get_node_key_path(config_path, node_name));
    return NodeSetup{config_path, config, *node, *credentials};
  });
}

Result<std::unique_ptr<RelayHost>> RelayHost::open(NodeSetup setup) {
  set_confirmation_sources(setup);
  const NodeConfig& node = setup.node;
  if (node.role == Role::kEdge && can_splice_packets()) prevent_packet_page_reuse();
  const size_t worker_count =
      node.worker_count > 0
          ? node.worker_count
          : choose_worker_count(node.role, count_available_cores(), count_needed_shards(*setup.config, node.role));
  Result<std::unique_ptr<WorkerPool>> workers = WorkerPool::open(node.get_listen_addresses(), worker_count);
  if (!workers) return tl::unexpected(workers.error());
  Result<std::unique_ptr<SrtService>> srt = nullptr;
  if (node.srt_address) srt = SrtService::open(node, setup.config, setup.credentials, **workers);
  if (!srt) return tl::unexpected(srt.error());
  return std::unique_ptr<RelayHost>(new RelayHost(std::move(setup), std::move(*workers), std::move(*srt)));
}

RelayHost::RelayHost(NodeSetup setup, std::unique_ptr<WorkerPool> workers, std::unique_ptr<SrtService> srt)
    : setup_(std::move(setup)),
      is_draining_by_config_(setup_.node.is_draining),
      memory_reserver_(get_packet_chunk_pool(), estimate_held_bitrate(*setup_.config, setup_.node),
                       setup_.config->delay, !setup_.uses_on_demand_memory),
      workers_(std::move(workers)),
      srt_(std::move(srt)),
      relay_(create_environments(*workers_, setup_.credentials, srt_.get()), setup_.config, workers_.get(),
             workers_->get_dial_addresses()),
      telemetry_(setup_.node.name, setup_.config, relay_, *workers_, control_loop_,
                 [this] { return create_summary(); }),
      drain_check_(get_worker_loop(),
                   [this](Instant now) {
                     if (!relay_.is_drained()) return now + kDrainCheckInterval;
                     if (srt_ && !std::exchange(has_closed_srt_sessions_, true)) {
                       srt_->close_sessions();
                       return now + kSrtReportTime;
                     }
                     stop();
                     return now + kDrainCheckInterval;
                   }),
      drain_timeout_(control_loop_, [this](Instant) {
        spdlog::warn("peers still pull from this node after {} s of draining", to_seconds(kDrainTimeout));
        stop();
        return kNever;
      }) {
  memory_reserver_.wait_until_ready(kMaxReservationWait);
  if (setup_.node.role != Role::kGateway) return;
  catalog_.emplace(setup_.credentials, relay_, *workers_, control_loop_, telemetry_);
  membership_.emplace(setup_.credentials, setup_.config, relay_, *workers_, telemetry_, control_loop_,
                      get_state_path(get_node_key_path(setup_.config_path, setup_.node.name), ".joined"),
                      std::bind_front(&RelayHost::set_joined_edges, this));
}

Result<> RelayHost::run(RelayHooks hooks) {
  hooks_ = std::move(hooks);
  const SignalWatcher signals(control_loop_, list_stop_signals({SIGHUP}), [this](Instant now, int signal_number) {
    if (signal_number == SIGHUP) return reload_config();
    return is_stopping_ ? stop() : start_draining(now);
  });
  std::vector<Node*> nodes;
  for (size_t index = 0; index < workers_->get_size(); ++index) {
    nodes.push_back(srt_ ? &srt_->attach_worker(index, relay_.get_worker(index)) : &relay_.get_worker(index));
    WorkerTuner& tuner =
        tuners_.emplace_back(relay_, index, workers_->get_loop(index), workers_->get_network(index), setup_.node);
    monitor_.add_worker(
        workers_->get_loop(index), workers_->get_network(index),
        [this, index](Instant now) {
          NodeStatus status = relay_.get_status(now, index);
          if (index == 0 && hooks_.list_publishers) status.publishers = hooks_.list_publishers(now);
          if (srt_ && status.admission) srt_->set_admission_status(now, *status.admission);
          return status;
        },
        [&tuner](const NodeSample& sample) { tuner.apply_sample(sample); });
  }
  const std::filesystem::path key_path = get_node_key_path(setup_.config_path, setup_.node.name);
  telemetry_.get_records().start(control_loop_, monitor_, hooks_.record_directory,
                                 get_state_path(key_path, ".delivery"), setup_.credentials);
  const Result<std::unique_ptr<AdminServer>> admin_server = start_admin_server();
  if (!admin_server && setup_.node.admin_address) return tl::unexpected(admin_server.error());
  if (!admin_server) spdlog::warn("{}; set admin_address to monitor this node", admin_server.error().message);

  post_delay();
  workers_->start(nodes);
  spdlog::info("{} {} is running on {} with {} worker(s)", get_role_name(setup_.node.role), setup_.node.name,
               setup_.node.get_listen_addresses()[0].to_string(), nodes.size());
  control_loop_.run();
  telemetry_.get_records().cancel_waits();
  if (srt_) srt_->close_sessions();
  workers_->stop();
  spdlog::info("stopped");
  return {};
}

Result<std::unique_ptr<AdminServer>> RelayHost::start_admin_server() {
  AdminOptions options{get_admin_address(setup_.node), setup_.node.name, std::string(get_role_name(setup_.node.role)),
                       [this](StatusReport& report) { write_status(report); }};
  if (setup_.node.role == Role::kGateway) {
    options.format_network_view = [this] { return telemetry_.format_network_view(); };
    options.format_version_view = [this] { return telemetry_.format_version_view(); };
  }
  if (setup_.node.role == Role::kGateway || setup_.node.role == Role::kArchive) {
    options.encode_records = std::bind_front(&RecordService::encode_records, &telemetry_.get_records());
    options.format_report = std::bind_front(&RecordService::format_report, &telemetry_.get_records());
  }
  return AdminServer::start(std::move(options));
}

void RelayHost::write_status(StatusReport& report) {
  const StatusSection root = report.get_root();
  const bool is_draining = is_stopping_ || is_draining_by_config_;
  root.add_text("region", setup_.node.region);
  root.add_flag("draining", "Whether the node asks its downstream peers to leave.", is_draining);
  root.add_flag("config_current", "Whether the last reload of the configuration succeeded.", is_config_current_);
  if (is_draining) report.add_problem("the node is draining");
  monitor_.write_status(report);
  if (srt_) srt_->write_status(report);
  if (setup_.node.role == Role::kGateway)
    monitor_.write_off_air_feeds(*telemetry_.get_config(), root.add_section("network"));
  telemetry_.get_records().write_status(report);
  if (hooks_.write_status) hooks_.write_status(report);
}

NodeSummary RelayHost::create_summary() {
  StatusReport hook_report;
  if (hooks_.write_status) hooks_.write_status(hook_report);
  if (setup_.node.role == Role::kArchive) telemetry_.get_records().write_status(hook_report);
  const NodeSample sample = monitor_.get_sample();
  std::vector<std::string> problems = hook_report.get_problems();
  // The network view shows a feed that does not flow once, and not at each node.
  for (std::string& problem : find_own_problems(read_monotonic_clock(), sample)) problems.push_back(std::move(problem));
  NodeConfig node = setup_.node;
  node.is_draining = is_stopping_ || is_draining_by_config_;
  NodeSummary summary =
      summarize_node(node, sample, problems, hooks_.get_save_lags ? hooks_.get_save_lags() : SaveLags{});
  if (srt_) summary.outputs = srt_->get_status().unconnected_outputs;
  if (hooks_.list_client_versions)
    std::ranges::copy(hooks_.list_client_versions(), std::back_inserter(summary.versions));
  return summary;
}

void RelayHost::reload_config() {
  if (setup_.config_path.empty()) return spdlog::info("a joined edge has no file to reload; it follows its gateways");
  apply_config(load_network_config(setup_.config_path).and_then([this](NetworkConfig config) {
    return validate_reload(*setup_.config, config, setup_.node.name)
        .and_then([&] { return add_configured_revocations(setup_.credentials, config, setup_.config_path); })
        .map([&] { return std::make_shared<const NetworkConfig>(std::move(config)); });
  }));
}

void RelayHost::apply_config(const Result<std::shared_ptr<const NetworkConfig>>& config) {
  is_config_current_ = config.has_value();
  if (!config) {
    spdlog::error("the new configuration is rejected and the old one stays: {}", config.error().message);
    return;
  }
  setup_.config = *config;
  set_confirmation_sources(setup_);
  is_draining_by_config_ = setup_.config->find_node(setup_.node.name)->is_draining;
  memory_reserver_.set_max_load(estimate_held_bitrate(*setup_.config, setup_.node), setup_.config->delay);
  if (membership_) membership_->set_config(setup_.config);
  telemetry_.set_config(add_joined_edges(true));
  if (srt_) srt_->set_config(setup_.config);
  post_delay();
  workers_->post(0, [this, relay_config = add_joined_edges(false)](Instant now) {
    relay_.set_config(now, relay_config);
    if (hooks_.on_reload) hooks_.on_reload(now, relay_config);
    spdlog::info("reloaded {}",
                 setup_.config_path.empty() ? "the gateways' configuration" : setup_.config_path.string());
  });
}

void RelayHost::set_joined_edges(const std::vector<NodeConfig>& edges) {
  const auto list_local_edges = [this] {
    std::set<std::tuple<std::string, std::vector<SocketAddress>, DataRate>> local_edges;
    for (const NodeConfig& edge : joined_edges_) {
      if (edge.region == setup_.node.region) local_edges.emplace(edge.name, edge.addresses, edge.uplink_rate);
    }
    return local_edges;
  };
  const auto previous = list_local_edges();
  joined_edges_ = edges;
  telemetry_.set_config(add_joined_edges(true));
  const auto current = list_local_edges();
  if (current == previous) return;
  for (const auto& edge : previous) {
    if (!current.contains(edge)) spdlog::info("edge {} has left", std::get<0>(edge));
  }
  for (const auto& edge : current) {
    if (!previous.contains(edge))
      spdlog::info("edge {} has joined at {}", std::get<0>(edge), std::get<1>(edge).front().to_string());
  }
  workers_->post(0, [this, config = add_joined_edges(false)](Instant now) { relay_.set_config(now, config); });
}

std::shared_ptr<const NetworkConfig> RelayHost::add_joined_edges(bool includes_other_regions) const {
  if (joined_edges_.empty()) return setup_.config;
  NetworkConfig config = *setup_.config;
  std::set<std::string_view> names;
  std::set<std::string_view> regions{setup_.node.region};
  // A reload may have listed an edge's name or removed its region since the registry's last review.
  for (const NodeConfig& node : setup_.config->nodes) {
    names.insert(node.name);
    if (includes_other_regions) regions.insert(node.region);
  }
  std::ranges::copy_if(joined_edges_, std::back_inserter(config.nodes), [&](const NodeConfig& edge) {
    return regions.contains(edge.region) && !names.contains(edge.name);
  });
  return std::make_shared<const NetworkConfig>(std::move(config));
}

void RelayHost::post_delay() {
  for (size_t index = 0; index < tuners_.size(); ++index)
    workers_->post(index, [&tuner = tuners_[index], config = setup_.config](Instant) { tuner.set_config(*config); });
}

void RelayHost::start_draining(Instant now) {
  spdlog::info("draining; a second signal stops the node at once");
  is_stopping_ = true;
  drain_timeout_.set_deadline(now + kDrainTimeout);
  if (srt_) srt_drain_timeout_.set_deadline(now + kSrtDrainTimeout);
  workers_->post(0, [this](Instant worker_now) {
    relay_.start_draining(worker_now);
    drain_check_.set_deadline(worker_now + kDrainCheckInterval);
  });
}

}  // namespace feedrelay
