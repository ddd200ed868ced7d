// Record keepers of three regions in virtual time, as the delivery view and the report show them.
#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "operations/monitoring/delivery_report.h"
#include "operations/monitoring/delivery_view.h"
#include "operations/monitoring/report_text.h"
#include "operations/records/record_files.h"
#include "operations/records/record_keeper.h"
#include "transport/connection/connection.h"

namespace feedrelay::records_test {

using nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
inline constexpr Duration kStep = 50ms;
inline constexpr WallTime kStart{1'800'000'000s};
inline constexpr double kBytesPerSecond = 1000;

// The node names are REGION-ROLE. The feed's venue is in region a, and the viewer is a's second gateway.
class DeliveryRecordsTest : public testing::Test {
 protected:
  struct Subscriber {
    std::string client;
    std::string edge;
    uint64_t id = 0;
    Instant acceptance_time;
    Instant report_time;
    DeliveryState state = DeliveryState::kDelivering;
    bool is_reporting = true;
    std::vector<DeliverySpan> closed_spans;
    std::optional<CertificateSummary> certificate{};
    uint32_t host_id = 0;
    std::string reason{};              // Of its current span.
    bool has_two_failed_edges = true;  // In its kLastMile spans.
    bool has_edge_shortage = true;     // In its kNetwork spans, its edge lacks the feed.
    std::optional<Duration> release_lead{};
  };
  struct Message {
    std::string sender;
    std::string receiver;
    Buffer bytes;
  };

  void SetUp() override {
    NetworkConfig config{.feeds = {{"feed", "stadium"}}};
    for (const std::string region : {"a", "b", "c"}) {
      config.nodes.push_back({region + "-gateway-0", Role::kGateway, region});
      config.nodes.push_back({region + "-gateway-1", Role::kGateway, region});
      config.nodes.push_back({region + "-edge", Role::kEdge, region});
    }
    config.nodes.push_back({"a-ingest", Role::kIngest, "a", "stadium"});
    config.nodes.insert(config.nodes.end(), extra_nodes_.begin(), extra_nodes_.end());
    config_ = std::make_shared<const NetworkConfig>(config);
    for (const NodeConfig& node : config.nodes) start_node(node.name);
    add_subscriber("near", "a-edge");
    add_subscriber("far", "b-edge");
    run_for(10s);
  }

  void start_node(const std::string& name) {
    keepers_.erase(name);
    keepers_.try_emplace(name, name, config_, random_.draw_bits(), now_,
                         [this, name](const std::string& peer, Buffer bytes) {
                           EXPECT_LE(bytes.size(), kMaxMessageBytes);
                           messages_.push_back({name, peer, std::move(bytes)});
                         });
  }
  void add_subscriber(const std::string& client, const std::string& edge) {
    subscribers_.push_back({client, edge, subscribers_.size(), now_, now_ + random_.draw_duration(0s, 1s)});
  }
  // Of a subscriber that has released the packets of "feed" up to `slot`.
  std::optional<SpanAnchor> find_start_anchor(Instant slot) const {
    const auto next = packets_.lower_bound(slot - config_->delay);
    if (next == packets_.begin()) return std::nullopt;
    return SpanAnchor{std::prev(next)->second, get_timestamp(slot - config_->delay)};
  }
  // Of one that releases a packet at `slot`.
  std::optional<SpanAnchor> find_end_anchor(Instant slot) const {
    const auto packet = packets_.find(slot - config_->delay);
    if (packet == packets_.end()) return std::nullopt;
    return SpanAnchor{{packet->second.epoch, packet->second.end - 1}, get_timestamp(packet->first)};
  }
  // The publisher's clock differs from the gateways'.
  static WallTime get_timestamp(Instant time) { return kStart - 1h + time.time_since_epoch(); }
  DeliverySpan create_current_span(const Subscriber& subscriber) const {
    const std::vector<DeliverySpan>& closed = subscriber.closed_spans;
    DeliverySpan span{static_cast<uint32_t>(closed.size()), subscriber.state, closed.empty() ? 0s : closed.back().end,
                      now_ - subscriber.acceptance_time, subscriber.edge};
    if (span.state > DeliveryState::kDelivering)
      span.start_anchor = find_start_anchor(subscriber.acceptance_time + span.start);
    span.reason = subscriber.reason;
    span.has_two_failed_edges = subscriber.has_two_failed_edges;
    return span;
  }
  void start_span(Subscriber& subscriber, DeliveryState state) const {
    DeliverySpan span = create_current_span(subscriber);
    if (state == DeliveryState::kDelivering) span.end_anchor = find_end_anchor(now_);
    subscriber.closed_spans.push_back(span);
    subscriber.state = state;
    subscriber.reason.clear();
  }
  ClockReading get_time() const { return {now_, kStart + now_.time_since_epoch()}; }
  bool is_lost() { return random_.draw_fraction() < loss_fraction_; }

  void send_report(Subscriber& subscriber) {
    subscriber.report_time = now_ + kDeliveryReportInterval;
    if (!subscriber.is_reporting || !keepers_.contains(subscriber.edge) || is_lost()) return;
    const Duration age = now_ - subscriber.acceptance_time;
    const auto bytes = static_cast<uint64_t>(kBytesPerSecond * to_seconds(age));
    const std::vector<DeliverySpan>& closed = subscriber.closed_spans;
    DeliveryReport report{
        subscriber.id, "feed", age, false, {closed.end() - std::min(std::ssize(closed), ptrdiff_t{2}), closed.end()}};
    report.host_id = subscriber.host_id;
    report.release_lead = subscriber.release_lead;
    DeliverySpan& span = report.spans.emplace_back(create_current_span(subscriber));
    span.released_packets = 1;
    span.released_bytes = bytes;
    forward_report(subscriber, encode_message(report));
  }
  void forward_report(const Subscriber& subscriber, const Buffer& report) {
    const Buffer batch =
        encode_message(ReportBatch{{{PeerId{subscriber.id}, subscriber.client, 0s, report, subscriber.certificate}}});
    for (const char* gateway : {"-gateway-0", "-gateway-1"})
      messages_.push_back({subscriber.edge, subscriber.edge.substr(0, 1) + gateway, batch});
  }

  void deliver_message(const Message& message) {
    const bool is_remote = message.sender[0] != message.receiver[0];
    if (!keepers_.contains(message.receiver) || is_cut_(message.sender, message.receiver) ||
        is_cut_(message.receiver, message.sender) || (is_remote && is_lost())) {
      return;
    }
    backbone_bytes_ += is_remote ? message.bytes.size() : 0;
    if (const auto request = decode_message<DeliveryAcknowledgement>(message.bytes)) {
      if (!is_lost()) receive_acknowledgement(*request);
    } else {
      keepers_.at(message.receiver).receive_message(get_time(), message.sender, message.bytes);
    }
  }

  virtual void receive_acknowledgement(const DeliveryAcknowledgement& acknowledgement) {
    subscribers_[acknowledgement.subscription_id].report_time = now_;
  }

  // Keeps each publisher's activity in step with its state. A sending one has a packet at each step.
  virtual void update_publishers() {
    for (auto& [feed, state, activity] : publishers_) {
      if (state == PublisherState::kStopped && !activity.end_time) activity.end_time = now_;
      if (state != PublisherState::kSending) continue;
      activity.note_packets(now_, now_);
      const EpochId epoch{activity.run_id ^ hash_text(feed)};
      const Sequence sequence = activity.segments.empty() ? 0 : activity.segments.back().range.end;
      if (activity.segments.empty() ||
          now_ - activity.segments.back().first_time - activity.segments.back().duration > kEncoderTimeout) {
        if (activity.segments.size() == PublisherActivity::kMaxSegmentCount)
          activity.segments.erase(activity.segments.begin());
        activity.segments.push_back({epoch, {sequence, sequence}, get_timestamp(now_), 0s, now_});
      }
      activity.segments.back().range.end = sequence + 1;
      activity.segments.back().duration = now_ - activity.segments.back().first_time;
      if (feed == "feed") packets_[now_] = {epoch, sequence + 1};
    }
  }

  virtual NodeStatus get_node_status(const std::string& name) const {
    if (name == "a-ingest") return ingest_status_;
    const bool lacks_feed = std::ranges::any_of(subscribers_, [&](const Subscriber& subscriber) {
      return subscriber.state == DeliveryState::kNetwork && subscriber.has_edge_shortage && subscriber.edge == name;
    });
    return {.feeds = {{.name = "feed", .margin = lacks_feed ? 0s : config_->delay}}};
  }

  // Adds what the viewer shows meanwhile to seen_outages_.
  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      for (Subscriber& subscriber : subscribers_) {
        if (now_ >= subscriber.report_time) send_report(subscriber);
      }
      for (const Message& message : std::exchange(messages_, {})) deliver_message(message);
      update_publishers();
      if (now_.time_since_epoch() % RecordKeeper::kReviewInterval != 0s) continue;
      for (auto& [name, keeper] : keepers_) {
        keeper.review_supply(now_, {get_node_status(name), now_, name == overloaded_node_});
        keeper.review(get_time(),
                      name == ingest_name_  ? publishers_
                      : name == "c-archive" ? archive_publishers_
                                            : std::vector<PublisherStatus>{},
                      false, links_[name]);
      }
      for (const std::string& outage : list_outages()) seen_outages_.insert(outage);
    }
  }

  DeliveryView create_view() {
    RecordKeeper& viewer = keepers_.at(viewer_);
    return create_delivery_view(*config_, viewer.get_ledger(), get_time().wall_time, viewer.is_current(now_));
  }
  std::vector<std::string> list_outages() {
    std::vector<std::string> outages;
    for (const Outage& outage : create_view().outages)
      outages.push_back(fmt::format("{}: {}", get_outcome_name(outage.cause), fmt::join(outage.clients, " ")));
    return outages;
  }
  // With `has_legacy_records_`, as the files of an earlier release have them.
  std::vector<Record> convert_records(std::vector<Record> records) const {
    if (!has_legacy_records_) return records;
    std::erase_if(records, [](const Record& record) { return record.event > EventKind::kPathDown; });
    for (Record& record : records) {
      record.is_legacy = true;
      record.is_confirmed = false;
      record.start_anchor = record.end_anchor = std::nullopt;
    }
    return records;
  }
  json create_report(const RecordQuery& query) {
    const std::vector<Record> records = convert_records(keepers_.at(viewer_).get_ledger().select_records(query));
    return create_delivery_report(*config_, records, query, get_time().wall_time);
  }
  std::vector<std::string> list_causes(const std::string& client) {
    const json report = create_report({.client = client});
    std::vector<std::string> causes;
    for (const json& gap : report.at("gaps")) causes.push_back(gap.at("cause"));
    return causes;
  }

  std::vector<NodeConfig> extra_nodes_;   // A derived fixture sets them in its constructor.
  std::string ingest_name_ = "a-ingest";  // That has `publishers_`.
  std::string viewer_ = "a-gateway-1";
  Instant now_;
  Random random_{1};
  std::shared_ptr<const NetworkConfig> config_;
  std::map<std::string, RecordKeeper> keepers_;
  std::vector<Subscriber> subscribers_;
  std::vector<PublisherStatus> publishers_{{"feed", PublisherState::kSending}};
  std::map<std::string, std::vector<LinkStatus>> links_;  // By node.
  std::map<Instant, StreamPosition> packets_;             // Of "feed", by their times: the position after each.
  NodeStatus ingest_status_;
  std::string overloaded_node_;
  std::vector<Message> messages_;
  double loss_fraction_ = 0;
  bool has_legacy_records_ = false;
  std::function<bool(const std::string&, const std::string&)> is_cut_ = [](auto&, auto&) { return false; };
  std::vector<PublisherStatus> archive_publishers_;  // Of the extra node c-archive.
  std::set<std::string> seen_outages_;
  size_t backbone_bytes_ = 0;
};

}  // namespace feedrelay::records_test
