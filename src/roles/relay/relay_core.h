// The part of a relay that runs on worker 0 only: admission, publishers and telemetry.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "control/admission/protocol/admission_service.h"
#include "roles/ingest/ingest_view_cache.h"
#include "roles/ingest/publisher_gate.h"
#include "roles/relay/input_shard.h"
#include "roles/relay/report_forwarder.h"
#include "roles/relay/uplink_prober.h"

namespace feedrelay {

// How the core reaches the downstream peers and the feeds of any worker.
class CoreHost {
 public:
  virtual ~CoreHost() = default;
  virtual void send_on_all_paths(PeerId peer, Bytes message) = 0;
  virtual void send_on_best_path(PeerId peer, Bytes message) = 0;
  virtual void set_service_terms(PeerId peer, const ServiceTerms& terms) = 0;
  virtual WorkerLoad get_load() const = 0;
  virtual std::optional<double> find_payload_bytes(const std::string& feed) const = 0;
  // Runs `inspect` on the worker that receives the feed `name`, with null if there is none, and then `on_done` on
  // worker 0.
  virtual void inspect_feed(Instant now, const std::string& name, std::function<void(Instant, const Feed*)> inspect,
                            std::function<void()> on_done) = 0;
};

class RelayCore final : public ControlListener, public RelayAdmissionHost {
 public:
  RelayCore(const Environment& environment, const std::shared_ptr<const NetworkConfig>& config, InputShard& input,
            const Endpoint& endpoint, CoreHost& host);

  void set_config(Instant now, const std::shared_ptr<const NetworkConfig>& config);
  // As in LinkProgress.
  bool has_gateway_shortage() const { return router_.has_gateway_shortage(); }
  Instant poll(Instant now);
  // Call it after worker 0 has sent its media. Returns the next deadline.
  Instant probe_uplink(Instant now, LoadBoard& loads);
  void append_status(Instant now, NodeStatus& status) const;

  // Events of the downstream peers of all workers.
  void add_peer(Instant now, PeerId peer, const Identity& identity);
  void remove_peer(Instant now, PeerId peer, CloseReason reason);
  void receive_message(Instant now, PeerId peer, Bytes message);
  ConnectionHandler* accept_publisher(Connection& connection) { return gate_->accept(connection); }

  void set_telemetry_handler(Relay::TelemetryHandler handler) { telemetry_handler_ = std::move(handler); }
  void send_telemetry(const std::string& peer, Bytes message);
  void set_enrollment_handler(Relay::EnrollmentHandler handler) { enrollment_handler_ = std::move(handler); }
  void set_catalog_handler(Relay::EnrollmentHandler handler) { catalog_handler_ = std::move(handler); }
  void send_to_client(PeerId peer, Bytes message) { host_.send_on_all_paths(peer, message); }

 private:
  void on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) override;
  void on_health_changed() override;
  Duration get_dormant_interval() const override { return admission_ ? admission_->get_dormant_interval() : 0s; }
  PublisherGate* find_publisher_gate() override { return gate_ ? &*gate_ : nullptr; }
  void on_upstream_message(Instant now, Upstream& upstream, Bytes message) override;
  void send_message(PeerId peer, Bytes message) override;
  void set_service_terms(PeerId peer, const ServiceTerms& terms) override { host_.set_service_terms(peer, terms); }
  WorkerLoad get_load() const override {
    WorkerLoad load = host_.get_load();
    load.has_gateway_shortage = has_gateway_shortage();
    return load;
  }
  std::optional<double> find_payload_bytes(const std::string& name) const override {
    return host_.find_payload_bytes(name);
  }

  void forward_reports(Bytes batch);
  void dispatch_message(Instant now, std::optional<PeerId> peer, const std::string* node_name, Bytes message);
  std::string choose_probed_gateway(Instant now) const;
  void route_ingest_report(Instant now, const std::string& sender, Bytes message);
  void forward_ingest_report(Instant arrival_time, IngestReport& report);
  void forward_acknowledgement(Bytes message);

  Role role_;
  std::string region_;
  std::shared_ptr<const NetworkConfig> config_;
  InputShard& input_;  // Shard 0.
  CoreHost& host_;
  const Endpoint& endpoint_;
  const UpstreamRouter& router_;
  std::optional<PublisherGate> gate_;
  IngestViewCache ingest_views_;
  std::unique_ptr<RelayAdmissionService> admission_;
  std::string name_;
  Relay::TelemetryHandler telemetry_handler_;
  Relay::EnrollmentHandler enrollment_handler_;
  absl::flat_hash_map<PeerId, Identity> enrollment_clients_;
  Relay::EnrollmentHandler catalog_handler_;
  absl::flat_hash_map<PeerId, Identity> catalog_clients_;
  std::vector<std::string> gateway_names_;  // Of the region.
  ReportForwarder report_forwarder_{[this](Bytes message) { forward_reports(message); }};
  UplinkProber uplink_prober_;
  std::string probed_gateway_;  // Empty unless the uplink is being probed.
  uint64_t seed_;

  absl::flat_hash_map<PeerId, std::string> node_names_;
  std::map<std::string, PeerId> node_peers_;
  uint64_t upstream_peer_count_ = 0;
  uint64_t invalid_message_count_ = 0;
  Instant poll_time_ = kLongAgo;
};

}  // namespace feedrelay
