#include "monitoring/telemetry.h"

#include <algorithm>

#include "connection/connection.h"
#include "wire/codec.h"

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

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(includes_region);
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

template <class Value>
size_t get_encoded_size(const Value& value) {
  Buffer bytes;
  MessageWriter{bytes}(value);
  return bytes.size();
}

std::vector<SummaryPart> split_summary(const std::string& node, const NodeSummary& summary) {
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
    send_parts(peer, split_summary(node_name_, summarize_()));
    if (!request->includes_region) return;
    request_region_summaries(now);
    waiting_gateways_.insert(peer);
  } else if (auto report = decode_message<SummaryReport>(message)) {
    for (SummaryPart& part : report->parts) store_part(now, *sender, std::move(part));
  }
}

Instant Telemetry::poll(Instant now) {
  if (waiting_gateways_.empty()) return kNever;
  if (now < region_request_time_ + kCollectionTime) return region_request_time_ + kCollectionTime;
  const std::vector<SummaryPart> parts = collect_region_parts();
  for (const std::string& gateway : std::exchange(waiting_gateways_, {})) send_parts(gateway, parts);
  return kNever;
}

void Telemetry::request_summaries(Instant now) {
  if (now - request_time_ < kMinRequestInterval) return;
  if (now - request_time_ > kMaxSummaryAge - kRefreshInterval) first_request_time_ = now;
  request_region_summaries(now);
  request_gateway_summaries();
  request_time_ = now;
}

NodeSummaries Telemetry::get_summaries(Instant now) const {
  NodeSummaries summaries{{node_name_, summarize_()}};
  for (const auto& [name, parts] : parts_) {
    NodeSummary summary{parts[0].summary.load};
    if (!summary.load || now - parts[0].arrival_time > kMaxSummaryAge) continue;
    for (const StoredPart& part : parts) {
      if (now - part.arrival_time > kMaxSummaryAge) continue;
      summary.links.insert(summary.links.end(), part.summary.links.begin(), part.summary.links.end());
      summary.feeds.insert(summary.feeds.end(), part.summary.feeds.begin(), part.summary.feeds.end());
    }
    summaries.emplace(name, std::move(summary));
  }
  return summaries;
}

bool Telemetry::is_settled(Instant now) const {
  return now - first_request_time_ > kMaxSummaryAge - kRefreshInterval ||
         std::all_of(config_->nodes.begin(), config_->nodes.end(), [&](const NodeConfig& node) {
           return node.name == node_name_ || has_reported_since(node.name, first_request_time_);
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

void Telemetry::request_region_summaries(Instant now) {
  if (now - region_request_time_ < kMinRequestInterval) return;
  region_request_time_ = now;
  for (const NodeConfig& node : config_->nodes) {
    if (is_region_member(node)) send_(node.name, encode_message(SummaryRequest{}));
  }
}

void Telemetry::request_gateway_summaries() {
  std::map<std::string, std::vector<std::string>> gateways_by_region;
  for (const NodeConfig& node : config_->nodes) {
    if (node.role == Role::kGateway && node.name != node_name_) gateways_by_region[node.region].push_back(node.name);
  }
  for (const auto& [region, gateways] : gateways_by_region) {
    // Moves on to the next gateway that answered the previous request, or simply the next if none did.
    size_t& collector_index = collector_indexes_[region];
    for (size_t step = 0; step <= gateways.size(); ++step, ++collector_index) {
      if (has_reported_since(gateways[collector_index % gateways.size()], request_time_)) break;
    }
    const bool is_remote = region != nodes_.at(node_name_)->region;
    for (size_t index = 0; index < gateways.size(); ++index) {
      send_(gateways[index], encode_message(SummaryRequest{is_remote && index == collector_index % gateways.size()}));
    }
  }
}

void Telemetry::store_part(Instant now, const NodeConfig& sender, SummaryPart part) {
  const NodeConfig* node = find_node(part.node);
  if (node == nullptr || part.index >= part.count || part.count > kMaxPartCount) return;
  if (node != &sender && (sender.role != Role::kGateway || sender.region != node->region)) return;
  std::vector<StoredPart>& parts = parts_[part.node];
  parts.resize(part.count);
  parts[part.index] = {now, std::move(part.summary)};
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

// Passes on late answers to the previous request too, but nothing older, so that a dead node expires at the reader.
std::vector<SummaryPart> Telemetry::collect_region_parts() const {
  std::vector<SummaryPart> collected;
  for (const auto& [name, parts] : parts_) {
    if (!is_region_member(*nodes_.at(name))) continue;
    for (size_t index = 0; index < parts.size(); ++index) {
      if (parts[index].arrival_time < region_request_time_ - kMinRequestInterval) continue;
      collected.push_back(
          {name, static_cast<uint16_t>(index), static_cast<uint16_t>(parts.size()), parts[index].summary});
    }
  }
  return collected;
}

}  // namespace feedrelay
