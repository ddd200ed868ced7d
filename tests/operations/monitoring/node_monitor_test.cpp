#include "operations/monitoring/node_monitor.h"

#include <gmock/gmock.h>

namespace feedrelay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class NodeMonitorTest : public testing::Test {
 protected:
  NodeMonitorTest() {
    monitor_.add_worker(loop_, *network_, [this](Instant) {
      status_.feeds[0].received_payload_bytes += bytes_per_sample_;
      return status_;
    });
  }

  // Returns the problems once `count` more samples are taken.
  std::vector<std::string> take_samples(int count) {
    for (; count > 0; --count) {
      for (const Instant previous = monitor_.get_sample().time; monitor_.get_sample().time == previous;)
        loop_.run_once();
    }
    return find_problems(monitor_.get_sample().time, monitor_.get_sample());
  }

  NodeStatus status_{.feeds = {{.name = "match", .has_signal = true}},
                     .links = {{.peer = "gateway", .is_upstream = true, .is_healthy = true}}};
  uint64_t bytes_per_sample_ = 1000;
  EventLoop loop_;
  std::unique_ptr<UdpNetwork> network_ = UdpNetwork::open_client().value();
  NodeMonitor monitor_;
};

TEST_F(NodeMonitorTest, IsHealthyOnlyWhilePacketsArrive) {
  EXPECT_THAT(take_samples(0), ElementsAre("feed match has a signal but no packets"));
  EXPECT_THAT(take_samples(1), IsEmpty());
  bytes_per_sample_ = 0;
  EXPECT_THAT(take_samples(9), ElementsAre("feed match has a signal but no packets"));
  bytes_per_sample_ = 1000;
  EXPECT_THAT(take_samples(1), IsEmpty());
}

TEST_F(NodeMonitorTest, NamesALostSignalAndLostUpstreams) {
  status_.feeds[0].has_signal = false;
  status_.links[0].is_healthy = false;
  EXPECT_THAT(take_samples(1), ElementsAre("no upstream link is healthy", "feed match has no signal"));
}

TEST_F(NodeMonitorTest, AStalledWorkerIsAProblem) {
  ASSERT_THAT(take_samples(1), IsEmpty());
  const NodeSample sample = monitor_.get_sample();
  EXPECT_THAT(find_problems(sample.time + 3s, sample), ElementsAre("a worker has not run for 3 s"));
}

TEST_F(NodeMonitorTest, AddsUpWorkersAndKeepsLabelsUnique) {
  status_.sent.repair_packets = 3;
  status_.links.push_back({.peer = "edge"});
  take_samples(1);
  monitor_.add_worker(loop_, *network_,
                      [](Instant) { return NodeStatus{.links = {{.peer = "edge"}}, .sent = {.repair_packets = 4}}; });
  StatusReport report;
  monitor_.write_status(report);
  EXPECT_THAT(report.format_metrics(), HasSubstr("\nfeedrelay_sent_repair_packets_total 7\n"));
  EXPECT_THAT(report.format_metrics(), HasSubstr("gauge\nfeedrelay_downstream_healthy{downstream=\"edge\"} 0\n# HELP"));
}

TEST_F(NodeMonitorTest, KeepsTheLabelsOfASubscribersLinksUnique) {
  NodeMonitor monitor(true);
  for (int count = 0; count < 2; ++count)
    monitor.add_worker(loop_, *network_, [](Instant) { return NodeStatus{.links = {{.peer = "edge"}}}; });
  StatusReport report;
  monitor.write_status(report);
  EXPECT_THAT(report.format_metrics(), HasSubstr("feedrelay_downstream_healthy{downstream=\"edge#2\"} 0\n"));
}

TEST_F(NodeMonitorTest, ShowsTheFeedsOfAllShardsAndTheWorstStateOfTheirLinks) {
  status_.links[0].feed_count = 1;
  status_.links[0].paths = {{.state = PathState::kHealthy}, {.state = PathState::kHealthy}};
  take_samples(1);
  monitor_.add_worker(loop_, *network_, [](Instant) {
    return NodeStatus{.feeds = {{.name = "final"}},
                      .links = {{.peer = "gateway",
                                 .is_upstream = true,
                                 .feed_count = 2,
                                 .paths = {{.state = PathState::kHealthy}, {.state = PathState::kLossy}}}}};
  });
  const NodeSample sample = monitor_.get_sample();
  ASSERT_EQ(sample.status.links.size(), 1);
  EXPECT_EQ(sample.status.links[0].feed_count, 3);
  EXPECT_EQ(sample.status.links[0].paths.at(0).state, PathState::kHealthy);
  EXPECT_EQ(sample.status.links[0].paths.at(1).state, PathState::kLossy);
  EXPECT_THAT(find_problems(sample.time, sample),
              ElementsAre("no upstream link is healthy", "feed final has no signal"));
}

TEST_F(NodeMonitorTest, AnIngestIsHealthyWhileAnotherPublisherOfTheVenueSends) {
  status_.publishers = {{"match", PublisherState::kSending}};
  status_.links = {{.peer = "venue", .is_upstream = true, .is_healthy = true}, {.peer = "venue", .is_upstream = true}};
  EXPECT_THAT(take_samples(1), IsEmpty());
}

}  // namespace
}  // namespace feedrelay
