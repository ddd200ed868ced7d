#include "roles/relay/relay_core.h"

#include <algorithm>
#include <tuple>

#include "control/admission/protocol/admission_policy.h"
#include "core/base/random.h"
#include "roles/protocol/catalog_messages.h"
#include "roles/protocol/handover.h"

namespace feedrelay {
namespace {

// In place of a worker's index, in the ID of a connection that this node has dialled.
constexpr size_t kUpstreamMarker = 0xff;
// Loss to a gateway that has more could pass for that of the uplink.
constexpr double kMaxGatewayLoss = 0.01;

}  // namespace

RelayCore::RelayCore(const Environment& environment, const std::shared_ptr<const NetworkConfig>& config,
                     InputShard& input, const Endpoint& endpoint, CoreHost& host)
    : role_(config->find_node(environment.credentials.get_identity().name)->role),
      region_(config->find_node(environment.credentials.get_identity().name)->region),
      input_(input),
      host_(host),
      endpoint_(endpoint),
      router_(input.get_router()),
      seed_(environment.seed) {
  name_ = environment.credentials.get_identity().name;
  input.set_control_listener(*this);
  if (role_ == Role::kIngest) {
    gate_.emplace(
        config->find_node(environment.credentials.get_identity().name)->venue,
        [this](const LinkReceiver* removed_link) { input_.get_feeds().forget_link(removed_link); },
        PublisherViews::Host{environment.credentials.get_identity().name,
                             std::bind_front(&FeedTable::find_feed, &input.get_feeds()), [this](Bytes message) {
                               for (const auto& [name, peer] : node_peers_) host_.send_on_best_path(peer, message);
                             }});
  }
  if (role_ == Role::kGateway) admission_ = create_directory(environment, config, *this);
  if (role_ == Role::kEdge) admission_ = create_admission_control(environment, config, *this);
}

void RelayCore::set_config(Instant now, const std::shared_ptr<const NetworkConfig>& config) {
  config_ = config;
  if (gate_) gate_->set_config(config);
  if (admission_) admission_->set_config(now, config);
  gateway_names_.clear();
  for (const NodeConfig& node : config->nodes) {
    if (node.role == Role::kGateway && node.region == region_) gateway_names_.push_back(node.name);
  }
}

Instant RelayCore::poll(Instant now) {
  poll_time_ = now;
  const Instant admission_deadline = admission_ ? admission_->poll(now) : kNever;
  return std::min({input_.get_deadline(), admission_deadline, report_forwarder_.poll(now)});
}

// Of the healthy gateways, one whose link has no loss of its own. The edges of a region spread over them.
std::string RelayCore::choose_probed_gateway(Instant now) const {
  std::vector<std::tuple<bool, uint64_t, std::string>> candidates;
  for (const std::string& name : gateway_names_) {
    const Upstream* upstream = router_.find_upstream(name);
    if (upstream == nullptr || upstream->get_connection() == nullptr || !upstream->get_link().is_healthy(now)) continue;
    const bool is_lossy = upstream->get_status(now).paths.front().loss_fraction > kMaxGatewayLoss;
    candidates.emplace_back(is_lossy, hash_text(name, seed_), name);
  }
  return candidates.empty() ? "" : std::get<std::string>(std::ranges::min(candidates));
}

Instant RelayCore::probe_uplink(Instant now, LoadBoard& loads) {
  if (role_ != Role::kEdge) return kNever;
  const std::optional<DataRate> demand =
      loads.exchange_probe_loss(probed_gateway_.empty() ? 0 : uplink_prober_.get_loss());
  if (!demand) {
    probed_gateway_.clear();
    return kNever;
  }
  Upstream* upstream = router_.find_upstream(probed_gateway_);
  if (upstream == nullptr || upstream->get_connection() == nullptr || !upstream->get_link().is_healthy(now)) {
    probed_gateway_ = choose_probed_gateway(now);
    uplink_prober_.restart();
    upstream = router_.find_upstream(probed_gateway_);
    if (upstream == nullptr) return kNever;
  }
  if (const std::optional<Buffer> probe = uplink_prober_.create_probe(now, *demand))
    upstream->get_link().send_message(*probe);
  return uplink_prober_.get_deadline();
}

void RelayCore::add_peer(Instant now, PeerId peer, const Identity& identity) {
  if (identity.is_node) {
    node_names_[peer] = identity.name;
    node_peers_[identity.name] = peer;
  } else if (identity.token) {
    enrollment_clients_[peer] = identity;
    return;
  } else if (role_ == Role::kEdge) {
    report_forwarder_.add_client(
        peer, identity, [this, identity](Instant time) { return endpoint_.is_revoked_or_expired(time, identity); });
  } else if (catalog_handler_) {
    catalog_clients_[peer] = identity;
  }
  // A subscriber that reaches no edge sends its final report here.
  if (role_ == Role::kGateway && !identity.is_node) report_forwarder_.add_client(peer, identity);
  if (admission_) admission_->add_peer(now, peer, identity);
}

void RelayCore::remove_peer(Instant now, PeerId peer, CloseReason reason) {
  if (enrollment_clients_.erase(peer) > 0) return;
  catalog_clients_.erase(peer);
  if (const auto name = node_names_.extract(peer)) node_peers_.erase(name.mapped());
  report_forwarder_.remove_client(now, peer, reason);
  if (admission_) admission_->remove_peer(now, peer, reason);
}

void RelayCore::receive_message(Instant now, PeerId peer, Bytes message) {
  if (const auto client = enrollment_clients_.find(peer); client != enrollment_clients_.end()) {
    if (enrollment_handler_) enrollment_handler_(peer, client->second, message);
    return;
  }
  if (message.front() == CatalogRequest::kType && catalog_clients_.contains(peer))
    return catalog_handler_(peer, catalog_clients_.at(peer), message);
  const auto name = node_names_.find(peer);
  dispatch_message(now, peer, name != node_names_.end() ? &name->second : nullptr, message);
}

void RelayCore::on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) {
  if (role_ != Role::kEdge) return;
  if (upstream.peer_id)
    admission_->remove_peer(now, *std::exchange(upstream.peer_id, std::nullopt), CloseReason::kClosedByPeer);
  if (connection == nullptr) return;
  upstream.peer_id = PeerId{++upstream_peer_count_ << 8 | kUpstreamMarker};
  admission_->add_peer(now, *upstream.peer_id, connection->get_peer());
}

void RelayCore::on_health_changed() {
  if (admission_) admission_->review_gateways();
}

void RelayCore::on_upstream_message(Instant now, Upstream& upstream, Bytes message) {
  dispatch_message(now, upstream.peer_id, &upstream.get_options().peer_name, message);
}

// `node_name` is null for a client.
void RelayCore::dispatch_message(Instant now, std::optional<PeerId> peer, const std::string* node_name, Bytes message) {
  const uint8_t type = message.front();
  if (type == DeliveryReport::kType && peer) {
    if (!report_forwarder_.add_report(now, *peer, message)) {
      ++invalid_message_count_;
    } else if (const std::optional<Buffer> acknowledgement = report_forwarder_.acknowledge_final_report(*peer)) {
      host_.send_on_all_paths(*peer, *acknowledgement);
    }
  } else if (type == DeliveryAcknowledgement::kType && node_name != nullptr) {
    forward_acknowledgement(message);
  } else if (type >= kFirstTelemetryMessageType && node_name != nullptr) {
    if (telemetry_handler_) telemetry_handler_(now, *node_name, message);
  } else if (type == IngestReport::kType && node_name != nullptr) {
    route_ingest_report(now, *node_name, message);
  } else if (const auto probe = decode_message<UplinkProbe>(message);
             probe && role_ == Role::kGateway && peer && node_name != nullptr) {
    host_.send_on_best_path(*peer, encode_message(UplinkProbeReply{probe->index}));
  } else if (const auto reply = decode_message<UplinkProbeReply>(message); reply && node_name != nullptr) {
    if (*node_name == probed_gateway_) uplink_prober_.receive_reply(*reply);
  } else if (type >= kFirstAdmissionMessageType && type < kFirstArchiveMessageType && admission_ && peer) {
    admission_->receive_message(now, *peer, message);
  } else {
    ++invalid_message_count_;
  }
}

void RelayCore::route_ingest_report(Instant now, const std::string& sender, Bytes message) {
  std::optional<IngestReport> report = decode_message<IngestReport>(message);
  const NodeConfig* const ingest = report ? config_->find_node(report->ingest_name) : nullptr;
  if (ingest == nullptr || ingest->role != Role::kIngest || (!gate_ && sender != ingest->name)) {
    ++invalid_message_count_;
  } else if (gate_) {
    gate_->receive_report(now, sender, *report);
  } else {
    // Only a standby needs the coverage, and without it the sender learns nothing from its own report.
    report->coverage.reset();
    report->last_packet.reset();
    if (!report->is_paired && !report->needs_last_packet) return forward_ingest_report(now, *report);
    const auto shared = std::make_shared<IngestReport>(std::move(*report));
    host_.inspect_feed(
        now, shared->feed,
        [shared](Instant time, const Feed* feed) {
          if (feed != nullptr && shared->is_paired) shared->coverage = describe_coverage(time, *feed);
          if (feed != nullptr && shared->needs_last_packet) shared->last_packet = find_last_packet(*feed);
        },
        [this, now, shared] { forward_ingest_report(now, *shared); });
  }
}

void RelayCore::forward_ingest_report(Instant arrival_time, IngestReport& report) {
  const NodeConfig* const ingest = config_->find_node(report.ingest_name);
  if (ingest == nullptr) return;
  if (report.last_packet)
    report.last_packet->time = to_local_time(report.last_packet->time, arrival_time, report.send_time);
  const bool is_returned = report.is_paired || report.needs_last_packet;
  const Buffer forwarded = encode_message(report);
  if (config_->find_feed(report.feed) != nullptr) ingest_views_.add_report(arrival_time, report, config_->delay);
  std::optional<Buffer> answer;
  if (report.needs_last_packet) {
    report.view = ingest_views_.find_view(arrival_time, report).value_or(PublisherView{});
    answer = encode_message(report);
  }
  for (const NodeConfig& node : config_->nodes) {
    if (node.role != Role::kIngest || node.venue != ingest->venue || (&node == ingest && !is_returned)) continue;
    if (Upstream* upstream = router_.find_upstream(node.name))
      upstream->get_link().send_message(&node == ingest && answer ? *answer : forwarded);
  }
}

// A gateway records the reports of its own clients, and its peers copy those records.
void RelayCore::forward_reports(Bytes batch) {
  if (role_ != Role::kGateway) {
    for (const std::string& name : gateway_names_) send_telemetry(name, batch);
  } else if (telemetry_handler_) {
    telemetry_handler_(poll_time_, name_, batch);
  }
}

void RelayCore::forward_acknowledgement(Bytes message) {
  const auto acknowledgement = decode_message<DeliveryAcknowledgement>(message);
  if (acknowledgement && report_forwarder_.has_client(acknowledgement->peer))
    host_.send_on_all_paths(acknowledgement->peer, message);
}

void RelayCore::send_message(PeerId peer, Bytes message) {
  if (get_worker_index(peer) != kUpstreamMarker) {
    host_.send_on_all_paths(peer, message);
  } else if (Upstream* upstream = router_.find_upstream(peer);
             upstream != nullptr && upstream->get_connection() != nullptr) {
    upstream->get_connection()->send_on_all_paths(message);
    // The answers to an edge's reports show a gateway's restart before a slow probe does. An unanswered report is
    // repeated, so only the repetition has to set a timer.
    const Instant deadline = upstream->expect_message(poll_time_ + kEdgeReportTimeout);
    if (deadline < poll_time_ + kEdgeReportTimeout && deadline > poll_time_) input_.request_review(deadline);
  }
}

void RelayCore::send_telemetry(const std::string& peer, Bytes message) {
  if (const auto downstream = node_peers_.find(peer); downstream != node_peers_.end()) {
    host_.send_on_best_path(downstream->second, message);
  } else if (Upstream* upstream = router_.find_upstream(peer)) {
    upstream->get_link().send_message(message);
  }
}

void RelayCore::append_status(Instant now, NodeStatus& status) const {
  if (gate_) gate_->append_status(now, status);
  if (admission_) status.admission = admission_->get_status(now);
  status.invalid_messages += invalid_message_count_;
}

}  // namespace feedrelay
