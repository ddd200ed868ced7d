#include <gtest/gtest.h>

#include "tests/archive/test_cluster.h"

namespace feedrelay {
namespace {

// Three archives with 40 s of a feed of 1 Mbit/s, whose publisher has gone.
class SlowLink : public testing::Test {
 protected:
  static constexpr uint8_t kClientHost = 101;
  static constexpr Duration kRebuildTimeout = 200s;
  static constexpr double kRecordedBytes = 8000 * kMaxPayloadBytes / 2.0;

  SlowLink() {
    cluster_.start_publisher();
    cluster_.publish_for(40s);
    cluster_.run_for(2s);
    cluster_.kill_publisher();
    cluster_.run_for(7s);
  }

  // The first `source_count` hosts that send 20 kB to `destination_host` then share one queue of 100 ms towards it.
  void limit_rate(size_t source_count, uint8_t destination_host, double rate_mbps) {
    cluster_.network.filter = [=, this, next_filter = cluster_.network.filter](SentDatagram& datagram) {
      if (!next_filter(datagram)) return false;
      if (datagram.destination.ip != make_test_address(destination_host).ip) return true;
      SocketAddress source = datagram.source;
      source.port = 0;
      sent_bytes_[source] += datagram.bytes.size();
      if (sent_bytes_[source] > 20'000 && limited_sources_.size() < source_count) limited_sources_.insert(source);
      if (!limited_sources_.contains(source)) return true;
      const Instant now = cluster_.network.get_time();
      if (queue_end_time_ > now + 100ms) return false;
      queue_end_time_ =
          std::max(queue_end_time_, now) + scale_duration(8us, static_cast<double>(datagram.bytes.size()) / rate_mbps);
      datagram.delay += queue_end_time_ - now;
      delivered_bytes_ += static_cast<double>(datagram.bytes.size());
      return true;
    };
  }

  double measure_replay_seconds() {
    const Instant start_time = cluster_.network.get_time();
    const ReplayRecord record = cluster_.replay();
    EXPECT_EQ(record.packets, cluster_.published);
    return to_seconds(record.packet_time - start_time);
  }

  // Returns kRebuildTimeout if the rebuild does not end.
  double measure_rebuild_seconds(size_t index) {
    const Instant start_time = cluster_.network.get_time();
    cluster_.wipe_archive(index);
    cluster_.start_archive(index);
    cluster_.run_until([&] { return cluster_.get_status(index).is_caught_up; }, kRebuildTimeout);
    return to_seconds(cluster_.network.get_time() - start_time);
  }

  TestCluster cluster_;
  std::map<SocketAddress, size_t> sent_bytes_;
  std::set<SocketAddress> limited_sources_;
  Instant queue_end_time_ = kLongAgo;
  double delivered_bytes_ = 0;
};

TEST_F(SlowLink, AReplayLeavesTheArchiveBehindIt) {
  limit_rate(1, kClientHost, 0.3);
  const double replay_seconds = measure_replay_seconds();
  EXPECT_LT(replay_seconds, 10);
}

TEST_F(SlowLink, AReplayLeavesTwoArchivesBehindIt) {
  limit_rate(2, kClientHost, 0.5);
  const double replay_seconds = measure_replay_seconds();
  EXPECT_LT(replay_seconds, 15);
}

TEST_F(SlowLink, AReplayBehindItDuplicatesLittleTraffic) {
  limit_rate(3, kClientHost, 0.8);
  measure_replay_seconds();
  EXPECT_LT(delivered_bytes_ / kRecordedBytes, 1.3);
}

TEST_F(SlowLink, AReplayReturnsToTheFastestOfThreeSlowArchives) {
  limit_rate(1, kClientHost, 0.8);
  const auto first_filter = cluster_.network.filter;
  Instant other_queue_end = kLongAgo;
  cluster_.network.filter = [&](SentDatagram& datagram) {
    if (!first_filter(datagram)) return false;
    SocketAddress source = datagram.source;
    source.port = 0;
    if (datagram.destination.ip != make_test_address(kClientHost).ip || limited_sources_.empty() ||
        limited_sources_.contains(source))
      return true;
    const Instant now = cluster_.network.get_time();
    if (other_queue_end > now + 100ms) return false;
    other_queue_end = std::max(other_queue_end, now) + static_cast<int64_t>(datagram.bytes.size()) * 40us;
    datagram.delay += other_queue_end - now;
    return true;
  };
  // The nearest archive alone needs 60 s, and another one 250 s.
  const double replay_seconds = measure_replay_seconds();
  EXPECT_LT(replay_seconds, 90);
  cluster_.network.filter = first_filter;
}

TEST_F(SlowLink, ARebuildLeavesThePeerBehindItAndStoresEachPacketOnce) {
  limit_rate(1, 2, 0.3);
  const double rebuild_seconds = measure_rebuild_seconds(2);
  EXPECT_LT(rebuild_seconds, 15);
  cluster_.run_for(60s);
  EXPECT_EQ(cluster_.count_stored_packets(2), cluster_.count_stored_packets(1));
}

TEST_F(SlowLink, ARebuildBehindItDuplicatesLittleTraffic) {
  limit_rate(2, 2, 0.8);
  EXPECT_LT(measure_rebuild_seconds(2), to_seconds(kRebuildTimeout));
  EXPECT_LT(delivered_bytes_ / kRecordedBytes, 1.3);
}

TEST_F(SlowLink, ARebuildLeavesAModeratelySlowPeer) {
  limit_rate(1, 2, 7);
  const double rebuild_seconds = measure_rebuild_seconds(2);
  EXPECT_LT(rebuild_seconds, 8);
}

}  // namespace
}  // namespace feedrelay
