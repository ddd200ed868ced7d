// The part of a relay that runs on worker 0 only: it pulls feeds, and hosts routing and admission.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "control/admission/protocol/admission_service.h"
#include "roles/ingest/ingest_view_cache.h"
#include "roles/ingest/publisher_gate.h"
#include "roles/relay/feed_table.h"
#include "roles/relay/relay_worker.h"
#include "roles/relay/report_forwarder.h"
#include "roles/relay/upstream_router.h"

namespace feedrelay {

// How the core reaches the downstream peers of any worker.
class DownstreamPeers {
 public:
  virtual ~DownstreamPeers() = default;
  virtual void send_on_all_paths(PeerId peer, Bytes message) = 0;
  virtual void send_on_best_path(PeerId peer, Bytes message) = 0;
  virtual void set_service_terms(PeerId peer, const ServiceTerms& terms) = 0;
  virtual WorkerLoad get_load() const = 0;
};

class RelayCore final : public UpstreamListener, public RelayAdmissionHost {
 public:
  RelayCore(const Environment& environment, const std::shared_ptr<const NetworkConfig>& config, FeedTable& feeds,
            RelayWorker& worker, DownstreamPeers& peers);

  void set_config(Instant now, const std::shared_ptr<const NetworkConfig>& config);
  // See Scheduler::is_short_of_cpu.
  void set_short_of_cpu(bool is_short_of_cpu) {
    feeds_.set_short_of_cpu(is_short_of_cpu);
    router_.set_short_of_cpu(is_short_of_cpu);
  }
  // As in LinkProgress.
  bool has_gateway_shortage() const { return router_.has_gateway_shortage(); }
  bool is_in_large_mesh() const { return router_.is_in_large_mesh(); }
  Instant poll(Instant now);
  void append_status(Instant now, NodeStatus& status) const;

  // Events of the downstream peers of all workers.
  void add_peer(Instant now, PeerId peer, const Identity& identity);
  void remove_peer(Instant now, PeerId peer, CloseReason reason);
  void receive_message(Instant now, PeerId peer, Bytes message);
  ConnectionHandler* accept_publisher(Connection& connection) { return gate_->accept(connection); }

  void set_telemetry_handler(Relay::TelemetryHandler handler) { telemetry_handler_ = std::move(handler); }
  void send_telemetry(const std::string& peer, Bytes message);
  void set_enrollment_handler(Relay::EnrollmentHandler handler) { enrollment_handler_ = std::move(handler); }
  void send_to_client(PeerId peer, Bytes message) { peers_.send_on_all_paths(peer, message); }

 private:
  void on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) override;
  void on_link_news(Instant now) override;
  void on_upstream_message(Instant now, Upstream& upstream, Bytes message) override;
  void send_message(PeerId peer, Bytes message) override;
  void set_service_terms(PeerId peer, const ServiceTerms& terms) override { peers_.set_service_terms(peer, terms); }
  WorkerLoad get_load() const override {
    WorkerLoad load = peers_.get_load();
    load.has_gateway_shortage = has_gateway_shortage();
    return load;
  }
  std::optional<double> find_payload_bytes(const std::string& name) const override {
    const Feed* feed = feeds_.find_feed(name);
    const Epoch* epoch = feed != nullptr ? feed->find_newest_epoch() : nullptr;
    if (epoch == nullptr || epoch->get_ring().get_packet_count() == 0) return std::nullopt;
    return epoch->get_mean_wire_size() - kMediaOverheadBytes;
  }

  void dispatch_message(Instant now, std::optional<PeerId> peer, const std::string* node_name, Bytes message);
  void route_ingest_report(Instant now, const std::string& sender, Bytes message);
  void forward_acknowledgement(Bytes message);
  void review(Instant now);

  Role role_;
  std::string region_;
  std::shared_ptr<const NetworkConfig> config_;
  FeedTable& feeds_;
  DownstreamPeers& peers_;
  const Endpoint& endpoint_;
  UpstreamRouter router_;
  std::optional<PublisherGate> gate_;
  IngestViewCache ingest_views_;
  std::unique_ptr<RelayAdmissionService> admission_;
  Relay::TelemetryHandler telemetry_handler_;
  Relay::EnrollmentHandler enrollment_handler_;
  absl::flat_hash_map<PeerId, Identity> enrollment_clients_;
  std::vector<std::string> gateway_names_;  // Of the region.
  ReportForwarder report_forwarder_{[this](Bytes message) {
    for (const std::string& name : gateway_names_) send_telemetry(name, message);
  }};

  absl::flat_hash_map<PeerId, std::string> node_names_;
  std::map<std::string, PeerId> node_peers_;
  uint64_t upstream_peer_count_ = 0;
  uint64_t invalid_message_count_ = 0;
  Instant poll_time_ = kLongAgo;
  Instant review_time_ = kLongAgo;
  Instant last_review_time_ = kLongAgo;
};

}  // namespace feedrelay
