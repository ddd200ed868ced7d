#include "operations/monitoring/telemetry.h"

#include <algorithm>

#include "core/wire/codec.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// Below kRefreshInterval, so that a reader with that period and some jitter refreshes every time.
constexpr Duration kMinRequestInterval = 750ms;
// How long a gateway waits for the nodes of its region before it answers for them.
constexpr Duration kCollectionTime = 250ms;
constexpr size_t kMaxPartCount = 1024;
// Leaves room for the node name, the indexes and the counts.
constexpr size_t kMaxPartBytes = kMaxMessageBytes - 300;

struct SummaryRequest {
  static constexpr uint8_t kType = kFirstTelemetryMessageType;
  bool includes_region = false;
  uint16_t version_ms = 0;  // For how long the summaries are to have their `versions`.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(includes_region, version_ms);
  }
};

struct SummaryReport {
  static constexpr uint8_t kType = kFirstTelemetryMessageType + 1;
  std::vector<SummaryPart> parts;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(parts);
  }
};

// Requests what a gateway has of `region`, which does not answer the requester.
struct RelayRequest {
  static constexpr uint8_t kType = kFirstTelemetryMessageType + 2;
  std::string region;
  uint16_t version_ms = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(region, version_ms);
  }
};

// By more than its transit, or two gateways would prolong each other's request.
Duration shorten_request(uint16_t version_ms) { return version_ms * 1ms - Telemetry::kRefreshInterval; }

template <class Value>
size_t get_encoded_size(const Value& value) {
  Buffer bytes;
  MessageWriter{bytes}(value);
  return bytes.size();
}

std::vector<SummaryPart> split_summary(const std::string& node, const NodeSummary& summary, bool includes_versions) {
  std::vector<SummaryPart> parts{{.node = node, .summary = {summary.load}}};
  size_t part_bytes = get_encoded_size(summary.load);
  const auto reserve_bytes = [&](size_t size) -> NodeSummary& {
    if ((part_bytes += size) > kMaxPartBytes) {
      parts.push_back({node, static_cast<uint16_t>(parts.size())});
      part_bytes = size;
    }
    return parts.back().summary;
  };
  for (const LinkSummary& link : summary.links) reserve_bytes(get_encoded_size(link)).links.push_back(link);
  for (const FeedSummary& feed : summary.feeds) reserve_bytes(get_encoded_size(feed)).feeds.push_back(feed);
  for (const WaitingRequests& requests : summary.requests)
    reserve_bytes(get_encoded_size(requests)).requests.push_back(requests);
  for (const UnconnectedOutput& output : summary.outputs)
    reserve_bytes(get_encoded_size(output)).outputs.push_back(output);
  for (const PeerVersion& version : summary.versions) {
    if (includes_versions) reserve_bytes(get_encoded_size(version)).versions.push_back(version);
  }
  for (SummaryPart& part : parts) part.count = static_cast<uint16_t>(parts.size());
  return parts;
}

}  // namespace

Telemetry::Telemetry(std::string node_name, std::shared_ptr<const NetworkConfig> config,
                     std::function<NodeSummary()> summarize, SendFunction send)
    : node_name_(std::move(node_name)), summarize_(std::move(summarize)), send_(std::move(send)) {
  set_config(std::move(config));
}

void Telemetry::set_config(std::shared_ptr<const NetworkConfig> config) {
  config_ = std::move(config);
  nodes_.clear();
  for (const NodeConfig& node : config_->nodes) nodes_[node.name] = &node;
  std::erase_if(parts_, [&](const auto& entry) { return !nodes_.contains(entry.first); });
}

void Telemetry::receive_message(Instant now, const std::string& peer, Bytes message) {
  const NodeConfig* sender = find_node(peer);
  if (sender == nullptr) return;
  if (const auto request = decode_message<SummaryRequest>(message); request && sender->role == Role::kGateway) {
    version_end_time_ = std::max(version_end_time_, now + shorten_request(request->version_ms));
    send_parts(peer, split_summary(node_name_, summarize_(), now < version_end_time_));
    if (!request->includes_region) return;
    request_region_summaries(now);
    waiting_gateways_.insert(peer);
  } else if (const auto relay_request = decode_message<RelayRequest>(message);
             relay_request && sender->role == Role::kGateway && nodes_.at(node_name_)->role == Role::kGateway) {
    version_end_time_ = std::max(version_end_time_, now + shorten_request(relay_request->version_ms));
    const auto is_in_region = [&](const NodeConfig& node) { return node.region == relay_request->region; };
    send_parts(peer, collect_parts(is_in_region, now - kRefreshInterval - kCollectionTime, kLongAgo));
    request_direct_summaries(now);
  } else if (auto report = decode_message<SummaryReport>(message)) {
    for (SummaryPart& part : report->parts) store_part(now, *sender, std::move(part));
  }
}

Instant Telemetry::poll(Instant now) {
  if (waiting_gateways_.empty()) return kNever;
  if (now < region_request_time_ + kCollectionTime) return region_request_time_ + kCollectionTime;
  // Passes on late answers to the previous request too, but nothing older, so that a dead node expires at the reader.
  const std::vector<SummaryPart> parts =
      collect_parts([this](const NodeConfig& node) { return is_region_member(node); },
                    region_request_time_ - kMinRequestInterval, region_request_time_);
  for (const std::string& gateway : std::exchange(waiting_gateways_, {})) send_parts(gateway, parts);
  return kNever;
}

void Telemetry::request_summaries(Instant now) {
  const Instant previous_request_time = request_time_;
  if (request_direct_summaries(now) && first_request_time_ < now) request_relayed_summaries(now, previous_request_time);
}

void Telemetry::request_versions(Instant now) { version_end_time_ = now + kMaxSummaryAge; }

uint16_t Telemetry::get_version_ms(Instant now) const {
  return static_cast<uint16_t>(std::max<Duration>(version_end_time_ - now, 0s) / 1ms);
}

bool Telemetry::request_direct_summaries(Instant now) {
  if (now - request_time_ < kMinRequestInterval) return false;
  if (now - request_time_ > kMaxSummaryAge - kRefreshInterval) first_request_time_ = now;
  request_region_summaries(now);
  request_gateway_summaries(now);
  request_time_ = now;
  return true;
}

NodeSummaries Telemetry::get_summaries(Instant now) const {
  NodeSummaries summaries{{node_name_, summarize_()}};
  std::map<std::string_view, Instant> newest_times;  // By region.
  for (const auto& [name, parts] : parts_) {
    Instant& time = newest_times.try_emplace(nodes_.at(name)->region, kLongAgo).first->second;
    time = std::max(time, parts[0].arrival_time);
  }
  for (const auto& [name, parts] : parts_) {
    NodeSummary summary{parts[0].summary.load};
    if (!summary.load || now - parts[0].arrival_time > kMaxSummaryAge) continue;
    summary.age = now - parts[0].arrival_time;
    summary.load->is_overdue |= newest_times.at(nodes_.at(name)->region) - parts[0].arrival_time > 2 * kCollectionTime;
    for (const StoredPart& part : parts) {
      if (now - part.arrival_time > kMaxSummaryAge) continue;
      summary.links.insert(summary.links.end(), part.summary.links.begin(), part.summary.links.end());
      summary.feeds.insert(summary.feeds.end(), part.summary.feeds.begin(), part.summary.feeds.end());
      summary.requests.insert(summary.requests.end(), part.summary.requests.begin(), part.summary.requests.end());
      summary.outputs.insert(summary.outputs.end(), part.summary.outputs.begin(), part.summary.outputs.end());
      summary.versions.insert(summary.versions.end(), part.summary.versions.begin(), part.summary.versions.end());
    }
    summaries.emplace(name, std::move(summary));
  }
  return summaries;
}

bool Telemetry::is_settled(Instant now, const std::set<std::string>& unreachable_nodes) const {
  return now - first_request_time_ > kMaxSummaryAge - kRefreshInterval ||
         std::all_of(config_->nodes.begin(), config_->nodes.end(), [&](const NodeConfig& node) {
           return node.name == node_name_ || unreachable_nodes.contains(node.name) ||
                  has_reported_since(node.name, first_request_time_);
         });
}

const NodeConfig* Telemetry::find_node(const std::string& name) const {
  const auto found = nodes_.find(name);
  return found == nodes_.end() ? nullptr : found->second;
}

bool Telemetry::is_region_member(const NodeConfig& node) const {
  const NodeConfig& self = *nodes_.at(node_name_);
  return self.role == Role::kGateway && node.role != Role::kGateway && node.region == self.region;
}

bool Telemetry::has_reported_since(const std::string& name, Instant time) const {
  const auto found = parts_.find(name);
  return found != parts_.end() && found->second[0].arrival_time >= time;
}

bool Telemetry::has_answered_since(const std::string& name, Instant time) const {
  return has_reported_since(name, time) && !parts_.at(name)[0].is_relayed;
}

void Telemetry::request_region_summaries(Instant now) {
  if (now - region_request_time_ < kMinRequestInterval) return;
  region_request_time_ = now;
  for (const NodeConfig& node : config_->nodes) {
    if (is_region_member(node)) send_(node.name, encode_message(SummaryRequest{false, get_version_ms(now)}));
  }
}

void Telemetry::request_gateway_summaries(Instant now) {
  std::map<std::string, std::vector<std::string>> gateways_by_region;
  for (const NodeConfig& node : config_->nodes) {
    if (node.role == Role::kGateway && node.name != node_name_) gateways_by_region[node.region].push_back(node.name);
  }
  for (const auto& [region, gateways] : gateways_by_region) {
    // Moves on to the next gateway that answered the previous request, or simply the next if none did.
    size_t& collector_index = collector_indexes_[region];
    for (size_t step = 0; step <= gateways.size(); ++step, ++collector_index) {
      if (has_answered_since(gateways[collector_index % gateways.size()], request_time_)) break;
    }
    const bool is_remote = region != nodes_.at(node_name_)->region;
    for (size_t index = 0; index < gateways.size(); ++index) {
      send_(gateways[index], encode_message(SummaryRequest{is_remote && index == collector_index % gateways.size(),
                                                           get_version_ms(now)}));
    }
  }
}

// Like feeds and records, summaries pass through a third region or a sibling while the direct paths are cut.
void Telemetry::request_relayed_summaries(Instant now, Instant previous_request_time) {
  std::map<std::string, const NodeConfig*> relays;  // By region: a gateway that has answered, or null.
  for (const NodeConfig& node : config_->nodes) {
    if (node.role != Role::kGateway) continue;
    const NodeConfig*& relay = relays[node.region];
    if (relay == nullptr && has_answered_since(node.name, previous_request_time)) relay = &node;
  }
  for (const auto& [region, gateway] : relays) {
    if (gateway != nullptr || region == nodes_.at(node_name_)->region) continue;
    relay_request_times_[region] = now;
    for (const auto& [other_region, relay] : relays) {
      if (relay != nullptr) send_(relay->name, encode_message(RelayRequest{region, get_version_ms(now)}));
    }
  }
}

void Telemetry::store_part(Instant now, const NodeConfig& sender, SummaryPart part) {
  const NodeConfig* node = find_node(part.node);
  if (node == nullptr || part.index >= part.count || part.count > kMaxPartCount) return;
  if (node != &sender && sender.role != Role::kGateway) return;
  const bool is_relayed = sender.region != node->region;
  if (is_relayed) {
    const auto request = relay_request_times_.find(node->region);
    // A direct answer to the same refresh is newer.
    if (request == relay_request_times_.end() || now - request->second > kRefreshInterval ||
        has_answered_since(node->name, request->second)) {
      return;
    }
  }
  std::vector<StoredPart>& parts = parts_[part.node];
  parts.resize(part.count);
  parts[part.index] = {now, std::move(part.summary), is_relayed};
}

void Telemetry::send_parts(const std::string& peer, const std::vector<SummaryPart>& parts) const {
  constexpr size_t kHeaderBytes = 3;  // The type and the count.
  SummaryReport report;
  size_t report_bytes = kHeaderBytes;
  for (const SummaryPart& part : parts) {
    const size_t size = get_encoded_size(part);
    if (kHeaderBytes + size > kMaxMessageBytes) continue;
    if ((report_bytes += size) > kMaxMessageBytes) {
      send_(peer, encode_message(std::exchange(report, {})));
      report_bytes = kHeaderBytes + size;
    }
    report.parts.push_back(part);
  }
  if (!report.parts.empty()) send_(peer, encode_message(report));
}

// The parts that have arrived since `min_time`. A relayed part is not passed on, or two gateways would keep it fresh.
std::vector<SummaryPart> Telemetry::collect_parts(const std::function<bool(const NodeConfig&)>& is_selected,
                                                  Instant min_time, Instant overdue_time) const {
  std::vector<SummaryPart> collected;
  for (const auto& [name, parts] : parts_) {
    if (!is_selected(*nodes_.at(name))) continue;
    for (size_t index = 0; index < parts.size(); ++index) {
      if (parts[index].arrival_time < min_time || parts[index].is_relayed) continue;
      NodeSummary summary = parts[index].summary;
      if (summary.load && parts[index].arrival_time < overdue_time) summary.load->is_overdue = true;
      collected.push_back(
          {name, static_cast<uint16_t>(index), static_cast<uint16_t>(parts.size()), std::move(summary)});
    }
  }
  return collected;
}

}  // namespace feedrelay
