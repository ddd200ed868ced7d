#include <gtest/gtest.h>

#include "roles/protocol/publish_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

constexpr uint64_t kLargeNumber = ~uint64_t{0};
constexpr EpochId kEpoch{kLargeNumber};
constexpr Sequence kSequence = Sequence{1} << 40;
constexpr Instant kTime{24h * 365};
constexpr WallTime kTimestamp{1'800'000'000s};

TEST(PublishMessages, TheLongestRequestFitsInADatagram) {
  const StreamTail tail{std::vector(StreamTail::kMaxRunCount, StreamTail::Run{kLargeNumber, 100'000}),
                        ClockReference{0x1ffe, uint64_t{300} << 33}};
  const Checkpoint checkpoint{kEpoch, kSequence, kTimestamp, kTime, kLargeNumber, kLargeNumber};
  PublishRequest request{
      .feed = std::string(kMaxNameBytes, 'a'),
      .epoch = kEpoch,
      .previous_epoch = kEpoch,
      .send_time = kTime,
      .acceptance_time = kTime,
      .term = {1000, kTimestamp, kLargeNumber},
      .is_takeover = true,
      .replaced_epoch = kEpoch,
      .checkpoints = {checkpoint, checkpoint},
      .content_time = kTime,
      .round_trip = 1s,
      .final_packet = LastPacket{{kEpoch, kSequence, kTimestamp, tail}, kTime},
      .activity = {kLargeNumber, kTime, kTime, kTime},
      .first_packet = FirstPacket{kTime, kLargeNumber},
      .confirmation_time = kTime,
      .earlier_epochs = std::vector(PublishRequest::kMaxEarlierEpochCount, kEpoch),
      .anchors = DigestList{kSequence, std::vector(DigestList::kMaxEntryCount, TimedDigest{kLargeNumber, 30'000})},
      .loop_period = 30s,
      .cut = EpochCut{kEpoch, kSequence, kTimestamp, true, kTimestamp, kTimestamp}};
  request.activity.process_id = request.activity.spool_id = kLargeNumber;
  request.clock_estimate = ClockEstimate{kTime.time_since_epoch(), 1s};
  // The values of the activity's segments are all numbers of at most ten bytes.
  const size_t segment_bytes = PublisherActivity::kMaxSegmentCount * sizeof(AirSegment) * 10 / 8;
  EXPECT_LE(encode_message(request).size() + segment_bytes, kMaxMessageBytes);
}

TEST(PublishMessages, TheLongestReplyToAStandbyFitsInADatagram) {
  const StreamTail tail{std::vector(StreamTail::kMaxRunCount, StreamTail::Run{kLargeNumber >> 22, 100'000}),
                        ClockReference{0x1ffe, uint64_t{300} << 33}};
  const LastPacket last{{kEpoch, kSequence, kTimestamp, tail}, kTime};
  const Checkpoint checkpoint{kEpoch, kSequence, kTimestamp, kTime, kLargeNumber, kLargeNumber};
  const Term term{1000, kTimestamp, kLargeNumber};
  const ActivePublisher active{.term = term,
                               .epoch = kEpoch,
                               .request_time = kTime,
                               .heard_time = kTime,
                               .checkpoints = {checkpoint, checkpoint},
                               .content_time = kTime,
                               .round_trip = 1s,
                               .is_takeover = true,
                               .final_packet = last,
                               .first_packet = FirstPacket{kTime, kLargeNumber},
                               .cut = EpochCut{kEpoch, kSequence, kTimestamp, true, kTimestamp, kTimestamp},
                               .loop_period = 30s};
  const PublishReply reply{
      .verdict = {Decision::kQueued, kStandbyReason},
      .parameters = {30s, DataRate::from_mbps(1000)},
      .request_time = kTime,
      .wall_time = kTimestamp,
      .predecessor = last,
      .send_time = kTime,
      .view = {true, active, kTime, true, StandbyRun{kEpoch, kLargeNumber, kTimestamp, kTimestamp}},
      .coverage = Coverage{.epoch = kEpoch, .end = kTimestamp, .sequence_end = kSequence},
      .highest_term = term,
      .probe_result = ProbeResult{kSequence, kTime, 30s, ProbeMatch{kSequence, 30s}},
      .announced_end = LastPacket{{kEpoch, kSequence, kTimestamp}, kTime},
      .max_unannounced_count = 30'000,
      .predecessor_loop_period = 30s};
  EXPECT_LE(encode_message(reply).size(), kMaxMessageBytes);
}

}  // namespace
}  // namespace feedrelay
