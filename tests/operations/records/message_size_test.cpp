// The messages without a size test beside their builder, with the longest names, lists and numbers.
#include <gtest/gtest.h>

#include "operations/records/record_messages.h"
#include "roles/protocol/catalog_messages.h"
#include "roles/protocol/publish_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

constexpr EpochId kEpoch{UINT64_MAX};
constexpr Sequence kSequence = Sequence{1} << 40;
constexpr Instant kTime{24h * 365};
constexpr WallTime kTimestamp{1'800'000'000s};

std::string make_longest_name() {
  std::string name(kMaxNameBytes, 'a');
  return name;
}

LastPacket make_last_packet() {
  const StreamTail tail{std::vector(StreamTail::kMaxRunCount, StreamTail::Run{UINT64_MAX, 100'000}),
                        ClockReference{0x1ffe, uint64_t{300} << 33}};
  return {{kEpoch, kSequence, kTimestamp, tail}, kTime};
}

PublisherView make_view() {
  const Checkpoint checkpoint{kEpoch, kSequence, kTimestamp, kTime, UINT64_MAX, UINT64_MAX};
  PublisherView view{.has_standby = true, .missing_time = kTime};
  view.standby_run = StandbyRun{kEpoch, UINT64_MAX, kTimestamp, kTimestamp};
  view.active = ActivePublisher{.term = {1000, kTimestamp, UINT64_MAX},
                                .epoch = kEpoch,
                                .request_time = kTime,
                                .heard_time = kTime,
                                .checkpoints = std::vector(PublishRequest::kMaxCheckpointCount, checkpoint),
                                .content_time = kTime,
                                .round_trip = 1s,
                                .is_takeover = true,
                                .final_packet = make_last_packet(),
                                .first_packet = FirstPacket{kTime, UINT64_MAX},
                                .cut = EpochCut{kEpoch, kSequence, kTimestamp, true, kTimestamp, kTimestamp},
                                .loop_period = 30s};
  return view;
}

TEST(MessageSize, IngestReport) {
  const IngestReport report{.ingest_name = make_longest_name(),
                            .feed = make_longest_name(),
                            .send_time = kTime,
                            .view = make_view(),
                            .coverage = Coverage{kEpoch, kTimestamp, kTimestamp, kTimestamp, kSequence},
                            .last_packet = make_last_packet()};
  EXPECT_LE(encode_message(report).size(), kMaxMessageBytes);
}

TEST(MessageSize, PublishReply) {
  const PublishReply reply{.verdict = {Decision::kQueued, "grant_not_started", 24h},
                           .parameters = {60s, DataRate::from_mbps(10'000)},
                           .request_time = kTime,
                           .wall_time = kTimestamp,
                           .predecessor_age = 24h,
                           .predecessor = make_last_packet(),
                           .send_time = kTime,
                           .view = make_view(),
                           .coverage = Coverage{kEpoch, kTimestamp, kTimestamp, kTimestamp, kSequence},
                           .highest_term = {1000, kTimestamp, UINT64_MAX},
                           .successor_start = FirstPacket{kTime, UINT64_MAX},
                           .drained_end = make_last_packet().position,
                           .probe_result = ProbeResult{kSequence, kTime, 60s, ProbeMatch{kSequence, 60s}},
                           .anchor_end = kSequence,
                           .announced_end = make_last_packet(),
                           .max_unannounced_count = kSequence,
                           .predecessor_loop_period = 30s};
  EXPECT_LE(encode_message(reply).size(), kMaxMessageBytes);
}

TEST(MessageSize, FeedNamesOfAVenue) {
  FeedInputs inputs{make_longest_name(), kTime};
  inputs.feed_names = std::vector(FeedInputs::kMaxNameCount, make_longest_name());
  inputs.venue = make_longest_name();
  EXPECT_LE(encode_message(inputs).size(), kMaxMessageBytes);
}

TEST(MessageSize, HeartbeatWithTheMostRegions) {
  Heartbeat heartbeat{UINT64_MAX, true, std::vector(Heartbeat::kMaxRegionCount, UINT32_MAX)};
  heartbeat.run_age = heartbeat.gateway_list_age = heartbeat.contact_age = heartbeat.pause = kTime.time_since_epoch();
  heartbeat.ingest_list_hash = UINT32_MAX;
  heartbeat.retention_start = kTimestamp;
  EXPECT_LE(encode_message(RelayedHeartbeats{{{make_longest_name(), heartbeat}}}).size(), kMaxMessageBytes);
}

TEST(MessageSize, CatalogReplyWithOneEntry) {
  constexpr uint64_t kLatestMilliseconds = 253'402'300'799'000;
  const CatalogEntry entry{
      .feed = make_longest_name(),
      .state = make_longest_name(),
      .bitrate = DataRate::from_mbps(10'000),
      .windows = std::vector(CatalogEntry::kMaxWindowCount, CatalogWindow{kLatestMilliseconds, kLatestMilliseconds})};
  EXPECT_LE(encode_message(CatalogReply{make_longest_name(), UINT32_MAX, UINT32_MAX, true, {entry}}).size(),
            kMaxMessageBytes);
}

}  // namespace
}  // namespace feedrelay
