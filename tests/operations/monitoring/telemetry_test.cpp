#include "operations/monitoring/telemetry.h"

#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <numeric>

#include "core/base/random.h"
#include "operations/monitoring/network_view.h"
#include "operations/monitoring/status_text.h"
#include "operations/monitoring/version_view.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

using testing::HasSubstr;

// Three regions with 2 gateways, 2 ingests, an archive and 329 edges each: 1,002 nodes, with 64 feeds and 2 paths.
std::shared_ptr<const NetworkConfig> create_config() {
  auto config = std::make_shared<NetworkConfig>();
  for (const char* region : {"a", "b", "c"}) {
    for (const auto& [role, count] :
         {std::pair{Role::kGateway, 2}, {Role::kIngest, 2}, {Role::kArchive, 1}, {Role::kEdge, 329}}) {
      for (int index = 0; index < count; ++index) {
        config->nodes.push_back({.name = fmt::format("{}:{}:{}", get_role_name(role), region, index),
                                 .role = role,
                                 .region = region,
                                 .addresses = std::vector<SocketAddress>(role == Role::kGateway ? 2 : 1)});
      }
    }
  }
  for (int index = 0; index < 64; ++index)
    config->feeds.push_back({fmt::format("feed-{}", index), "venue", DataRate::from_mbps(30)});
  return config;
}

NodeSummary create_summary(const NetworkConfig& config, const NodeConfig& node) {
  const DataRate rate = DataRate::from_mbps(100);
  NodeSummary summary{
      LoadSummary{.busy_ppm = 300'000, .send_rate = rate, .admitted_rate = rate, .run_age = kMaxSummaryDuration}};
  if (node.role == Role::kEdge) {
    summary.load->subscription_count = 4;
    return summary;
  }
  for (const FeedConfig& feed : config.feeds) summary.feeds.push_back({feed.name, true, feed.bitrate, 2s});
  for (const NodeConfig& upstream : config.nodes) {
    if (node.role != Role::kGateway || upstream.role > Role::kGateway) continue;
    summary.links.push_back(
        {upstream.name, {{PathState::kHealthy, 150ms, 10'000, rate}, {PathState::kHealthy, 160ms}}});
  }
  return summary;
}

class TelemetryTest : public testing::Test {
 protected:
  struct Message {
    std::string from;
    std::string to;
    Buffer bytes;
  };

  TelemetryTest() {
    for (const NodeConfig& node : config_->nodes) {
      const NodeSummary& summary = summaries_[node.name] = create_summary(*config_, node);
      nodes_.try_emplace(
          node.name, node.name, config_, [&summary] { return summary; },
          [this, &node](const std::string& peer, Buffer bytes) {
            messages_.push_back({node.name, peer, std::move(bytes)});
          });
    }
  }

  void deliver_messages() {
    for (; !messages_.empty(); messages_.pop_front()) {
      const Message& message = messages_.front();
      EXPECT_LE(message.bytes.size(), kMaxMessageBytes);
      total_bytes_ += message.bytes.size();
      if (config_->find_node(message.from)->region != config_->find_node(message.to)->region)
        backbone_bytes_ += message.bytes.size();
      if (cut_regions_ == std::set{config_->find_node(message.from)->region, config_->find_node(message.to)->region})
        continue;
      if (dead_nodes_.contains(message.to) || random_.draw_fraction() < loss_fraction_) continue;
      nodes_.at(message.to).receive_message(now_, message.from, message.bytes);
    }
  }

  void run_seconds(int count, bool is_watched = true) {
    for (int step = 0; step < 10 * count; ++step, now_ += 100ms) {
      if (is_watched && step % 10 == 0) get_viewer().request_summaries(now_);
      for (auto& [name, node] : nodes_) node.poll(now_);
      deliver_messages();
    }
  }

  Telemetry& get_viewer() { return nodes_.at("gateway:a:0"); }
  nlohmann::json get_view() {
    nlohmann::json view = create_network_view(*config_, get_viewer().get_summaries(now_), delivery_);
    view["gateway"] = "gateway:a:0";
    return view;
  }

  std::shared_ptr<const NetworkConfig> config_ = create_config();
  NodeSummaries summaries_;
  std::map<std::string, Telemetry> nodes_;
  std::deque<Message> messages_;
  std::set<std::string> dead_nodes_;
  std::set<std::string> cut_regions_;
  DeliveryView delivery_{.is_current = true};
  Instant now_{1h};
  Random random_{1};
  double loss_fraction_ = 0;
  size_t total_bytes_ = 0;
  size_t backbone_bytes_ = 0;
};

TEST_F(TelemetryTest, OneRequestCollectsEveryNodeWithLittleBackboneTraffic) {
  EXPECT_EQ(get_viewer().get_summaries(now_).size(), 1);
  run_seconds(1);
  EXPECT_TRUE(get_viewer().is_settled(now_));
  EXPECT_EQ(create_network_view(*config_, get_viewer().get_summaries(now_), {.is_current = true}),
            create_network_view(*config_, summaries_, {.is_current = true}));
  EXPECT_EQ(get_viewer().get_summaries(now_).at("gateway:c:1").feeds.size(), 64);
  EXPECT_TRUE(is_network_healthy(get_view()));
  EXPECT_LT(backbone_bytes_, 60'000);
  RecordProperty("backbone_bytes", static_cast<int>(backbone_bytes_));
}

TEST_F(TelemetryTest, SendsNothingWhileNobodyWatchesAndNoMoreForManyWatchers) {
  run_seconds(1);
  const size_t bytes_per_refresh = std::exchange(total_bytes_, 0);
  run_seconds(10, false);
  EXPECT_EQ(total_bytes_, 0);
  for (int watcher = 0; watcher < 100; ++watcher) get_viewer().request_summaries(now_);
  EXPECT_FALSE(get_viewer().is_settled(now_));
  run_seconds(1);
  EXPECT_EQ(total_bytes_, bytes_per_refresh);
}

TEST_F(TelemetryTest, ReportsOnlyTheDeadNodesWhicheverGatewayCollects) {
  for (const char* gateway : {"gateway:b:0", "gateway:b:1"}) {
    dead_nodes_ = {gateway, "edge:c:7"};
    for (int second = 0; second < 7; ++second) {
      run_seconds(1);
      EXPECT_TRUE(second < 2 || get_viewer().get_summaries(now_).contains("edge:b:0"));
    }
    const NodeSummaries summaries = get_viewer().get_summaries(now_);
    for (const NodeConfig& node : config_->nodes)
      EXPECT_NE(summaries.contains(node.name), dead_nodes_.contains(node.name)) << node.name;
    EXPECT_FALSE(is_network_healthy(get_view()));
    EXPECT_THAT(format_network_status(get_view()), HasSubstr("1000 of 1002 nodes are healthy"));
  }
}

TEST_F(TelemetryTest, ARegionWhoseDirectPathsAreCutIsSeenThroughAnotherUntilItDies) {
  run_seconds(2);
  cut_regions_ = {"a", "b"};
  for (int second = 0; second < 8; ++second) {
    run_seconds(1);
    EXPECT_EQ(get_viewer().get_summaries(now_).size(), config_->nodes.size()) << second;
  }
  dead_nodes_ = {"gateway:b:0", "gateway:b:1"};
  run_seconds(6);
  EXPECT_EQ(get_viewer().get_summaries(now_).size(), config_->nodes.size() * 2 / 3);
}

TEST_F(TelemetryTest, LoadThatHasMovedFromADeadNodeCountsOnce) {
  for (const std::string region : {"a", "b"}) {
    summaries_["gateway:" + region + ":1"].requests = {{region, Denial::kRegionFull, RequestOutcome::kQueued, {1, 2}}};
    delivery_.counts_by_region[region].declared_rate = DataRate::from_mbps(329 * 100);
  }
  run_seconds(2);
  const nlohmann::json regions = get_view()["regions"];
  for (const std::string region : {"a", "b"}) {
    dead_nodes_.insert({"edge:" + region + ":0", "gateway:" + region + ":1"});
    summaries_["edge:" + region + ":1"].load.value().admitted_rate += DataRate::from_mbps(100);
    summaries_["gateway:" + region + ":0"].requests = {{region, Denial::kRegionFull, RequestOutcome::kQueued, {1, 2}}};
  }
  for (int second = 0; second < 5; ++second) {
    run_seconds(1);
    for (const size_t index : {0U, 1U}) {
      for (const char* key : {"admitted_bytes_per_second", "queue_length"})
        EXPECT_EQ(get_view()["regions"][index][key], regions[index][key]) << second << key;
    }
  }
}

TEST_F(TelemetryTest, VersionsTravelOnlyForSomeSecondsAfterARequest) {
  summaries_["edge:c:7"].versions = {{"edge:c:7", true, 4, "1.0"}, {"tv", false, 4, "1.1"}};
  summaries_["gateway:b:0"].versions = {{"tv", false, 3}, {"edge:b:0", true, 3}};
  cut_regions_ = {"a", "c"};
  const auto create_view = [&] { return create_version_view(*config_, get_viewer().get_summaries(now_)); };
  run_seconds(3);
  EXPECT_TRUE(create_view()["clients"].empty());
  for (int second = 0; second < 3; ++second) {
    get_viewer().request_versions(now_);
    run_seconds(1);
  }
  const std::string text = format_version_status(create_view());
  for (const char* row : {"edge:c:7 +edge +1.0 +4 +connected", "edge:b:0 +edge +- +3 +refused", "tv +- +3 +refused",
                          "tv +1.1 +4 +connected"})
    EXPECT_THAT(text, testing::ContainsRegex(row));
  run_seconds(8);
  EXPECT_TRUE(create_view()["clients"].empty());
}

TEST_F(TelemetryTest, LossDoesNotMakeNodesLookDead) {
  loss_fraction_ = 0.01;
  run_seconds(4);
  for (int second = 0; second < 10; ++second) {
    run_seconds(1);
    EXPECT_EQ(get_viewer().get_summaries(now_).size(), config_->nodes.size());
  }
}

TEST_F(TelemetryTest, ANodeCannotReportForAnotherOrRequestSummaries) {
  get_viewer().request_summaries(now_);
  const Buffer request = messages_.front().bytes;
  messages_.clear();
  get_viewer().receive_message(now_, "edge:a:1", request);
  ASSERT_TRUE(messages_.empty());

  nodes_.at("edge:a:0").receive_message(now_, "gateway:a:0", request);
  for (const char* sender : {"edge:a:1", "gateway:b:0", "unknown"})
    get_viewer().receive_message(now_, sender, messages_.at(0).bytes);
  EXPECT_FALSE(get_viewer().get_summaries(now_).contains("edge:a:0"));
  deliver_messages();
  EXPECT_TRUE(get_viewer().get_summaries(now_).contains("edge:a:0"));
}

TEST_F(TelemetryTest, APathIsDownOnlyIfItIsDownOnEveryLink) {
  for (const char* gateway : {"gateway:b:0", "gateway:b:1"}) {
    for (LinkSummary& link : summaries_[gateway].links) {
      if (link.upstream == "gateway:a:0") link.paths.clear();
      if (link.upstream == "gateway:a:1") link.paths[1] = {.fault_duration = 5s};
    }
  }
  run_seconds(1);
  EXPECT_EQ(get_view()["paths"][0], R"({"from": "a", "to": "b", "index": 0, "state": "healthy", "loss_ratio": 0.01,
    "round_trip_seconds": 0.15, "bytes_per_second": 25000000, "capacity_bytes_per_second": null})"_json);
  EXPECT_EQ(get_view()["paths"][1]["state"], "down");
  EXPECT_FALSE(is_network_healthy(get_view()));
}

TEST(NodeSummaryTest, DoesNotReportAFeedThatIsOffAirAsStalled) {
  NodeSample sample{.busy_fractions = {0}};
  sample.status.feeds = {{.name = "off-air"}, {.name = "stalled"}};
  sample.feed_flows = {{"off-air", {.is_off_air = true}}, {"stalled", {}}};
  const NodeSummary summary = summarize_node({.role = Role::kGateway}, sample, {}, {});
  ASSERT_EQ(summary.feeds.size(), 1);
  EXPECT_EQ(summary.feeds[0].name, "stalled");
}

TEST_F(TelemetryTest, EachRequesterWithoutServiceCountsOnceByItsReason) {
  std::vector<uint32_t> ids(3000);
  std::iota(ids.begin(), ids.end(), 1U << 31);
  NodeSample sample{.busy_fractions = {0}};
  sample.status.admission.emplace().waiting_requests = {{"one", Denial::kCpuSaturated, RequestOutcome::kQueued, ids}};
  summaries_["gateway:c:0"].requests = summarize_node({.role = Role::kGateway}, sample, {}, {}).requests;
  summaries_["gateway:c:1"].requests = {{"one", Denial::kRegionFull, RequestOutcome::kRefused, {ids[0], 1}},
                                        {"two", Denial::kRegionFull, RequestOutcome::kRefused, {1}},
                                        {"three", Denial::kForbidden, RequestOutcome::kRejected}};
  summaries_["gateway:c:1"].load.value().is_overdue = true;
  run_seconds(1);
  const nlohmann::json view = get_view();
  EXPECT_EQ(view["state"], "at_risk");
  EXPECT_EQ(view["regions"][2]["queue_length"], 3000);
  EXPECT_EQ(view["regions"][2]["waiting_requests"], R"({"cpu_saturated": 3000, "region_full": 2})"_json);
  EXPECT_EQ(view["requests"].size(), 4);
  EXPECT_THAT(format_network_status(view), HasSubstr("c: requests without service: 3000 queued as cpu_saturated, "
                                                     "2 refused as region_full\n    affecting one two\n"));
}

TEST_F(TelemetryTest, AHolderAtItsOwnLimitPutsNoRegionAtRisk) {
  summaries_["gateway:c:0"].requests = {{"one", Denial::kSubscriptionLimit, RequestOutcome::kRefused, {1}}};
  run_seconds(1);
  EXPECT_EQ(get_view()["regions"][2]["refused_requests"], 1);
  EXPECT_EQ(get_view()["state"], "on_air");
}

TEST_F(TelemetryTest, TheDeathOfARegionsLastGatewayIsNoFaultOfItsPaths) {
  run_seconds(2);
  dead_nodes_ = {"gateway:b:0", "gateway:b:1"};
  for (Duration elapsed = 0s; elapsed < 8s; elapsed += 1s) {
    for (auto& [name, summary] : summaries_) {
      for (LinkSummary& link : summary.links) {
        if (dead_nodes_.contains(link.upstream)) link = {link.upstream, {}, elapsed};
      }
    }
    run_seconds(1);
    const nlohmann::json view = get_view();
    for (const nlohmann::json& path : view["paths"]) EXPECT_NE(path["state"], "down") << elapsed / 1s;
  }
  EXPECT_EQ(get_view()["regions"][1]["state"], "unknown");
}

TEST_F(TelemetryTest, APathIsImpairedOnlyOnceBothEndsHaveRecoveredFromAStall) {
  for (const char* gateway : {"gateway:b:0", "gateway:b:1"}) {
    summaries_[gateway].load.value().run_age = 5s;
    for (LinkSummary& link : summaries_[gateway].links)
      link.paths[0] = {.state = PathState::kSmallMtu, .fault_duration = 11s};
  }
  run_seconds(1);
  EXPECT_EQ(get_view()["paths"][0]["state"], "unknown");
  EXPECT_TRUE(is_network_healthy(get_view()));
  for (const char* gateway : {"gateway:b:0", "gateway:b:1"}) summaries_[gateway].load.value().run_age = 9s;
  run_seconds(1);
  EXPECT_EQ(get_view()["paths"][0]["state"], "small_mtu");
}

TEST_F(TelemetryTest, AFeedThatIsStartingAtANodeIsNotStalledThere) {
  NodeSample sample{.busy_fractions = {0}};
  sample.status.feeds = {{.name = "feed-0"}};
  sample.feed_flows = {{"feed-0", {.is_starting = true}}};
  EXPECT_THAT(find_problems(sample.time, sample), testing::IsEmpty());
  summaries_["archive:b:0"].feeds[0] =
      summarize_node({.role = Role::kArchive}, sample, {}, {{"feed-0", 1s}}).feeds.at(0);
  run_seconds(1);
  EXPECT_EQ(get_view()["feeds"][0]["save_lag_seconds"], 1);
  EXPECT_TRUE(is_network_healthy(get_view()));
}

TEST_F(TelemetryTest, AFeedShowsItsWorstMarginAndWhereItStalls) {
  summaries_["gateway:c:0"].feeds[0].margin = 400ms;
  summaries_["gateway:b:1"].feeds[0].is_flowing = false;
  summaries_["archive:b:0"].feeds[0].save_lag = 7s;
  summaries_["archive:c:0"].feeds[0].save_lag = 1s;
  run_seconds(1);
  const nlohmann::json feed = get_view()["feeds"][0];
  EXPECT_EQ(feed["state"], "degraded");
  EXPECT_EQ(feed["stalled_nodes"], R"(["gateway:b:1"])"_json);
  EXPECT_EQ(feed["margin_seconds"], 0.4);
  EXPECT_EQ(feed["save_lag_seconds"], 7);
}

}  // namespace
}  // namespace feedrelay
