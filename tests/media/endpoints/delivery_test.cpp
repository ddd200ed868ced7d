#include "media/endpoints/delivery.h"

#include <gmock/gmock.h>

#include "tests/media/scratch_file.h"

namespace feedrelay {
namespace {

using testing::ElementsAre;

constexpr EpochId kEpoch{7};

// Each payload is one byte: its sequence number.
struct FakeOutput final : Output {
  Instant time;
  bool has_receiver = true;
  size_t free_count = SIZE_MAX;
  std::vector<int> sequences;
  std::function<void()> on_write = [] {};
  std::vector<int> start_sequences;
  uint64_t dropped_count = 0;
  uint64_t possible_drop_count = 0;
  std::optional<RtpDiscontinuity> discontinuity;

  std::optional<RtpDiscontinuity> take_rtp_discontinuity() override {
    return std::exchange(discontinuity, std::nullopt);
  }
  bool is_connected(Instant /*now*/) override { return has_receiver; }
  uint64_t get_dropped_count() const override { return dropped_count; }
  DropBounds get_drop_bounds() const override { return {dropped_count, possible_drop_count}; }
  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override {
    start_sequences.push_back(payloads[0][0]);
    return write_continuation(now, deadline, payloads);
  }
  Result<size_t> write_continuation(Instant /*now*/, Instant deadline, std::span<const Bytes> payloads) override {
    on_write();
    if (time >= deadline) return 0;
    const size_t count = std::min(free_count, payloads.size());
    for (const Bytes payload : payloads.first(count)) sequences.push_back(payload[0]);
    free_count -= count;
    return count;
  }
};

class DeliveryTest : public testing::Test {
 protected:
  void queue_packet(Duration time, Sequence sequence, bool is_keyframe = false) {
    const auto payload = static_cast<uint8_t>(sequence);
    const PacketRef packet = Packet::seal({kEpoch, sequence, WallTime(1s), is_keyframe}, {&payload, 1}, key_);
    const Packet* pointer = packet.get();
    delivery_.on_release(Instant(time), Instant(time + 15ms), {&pointer, 1}, key_);
  }

  void release_packet(Duration time, uint8_t sequence, bool is_keyframe = false) {
    output_.time = Instant(time);
    queue_packet(time, sequence, is_keyframe);
    delivery_.poll(Instant(time));
  }

  // Returns each event's name, with the range of a gap.
  std::vector<std::string> finish_delivery() {
    delivery_.finish(Instant(1h));
    EXPECT_TRUE(events_.flush());
    std::vector<std::string> names;
    std::istringstream lines(file_.read_text());
    for (std::string line; std::getline(lines, line);) {
      last_event_ = EventFields::parse(line);
      names.push_back(last_event_["event"]);
      if (names.back() == "gap")
        names.back() +=
            fmt::format(" {}-{}", last_event_["first_sequence"].dump(), last_event_["last_sequence"].dump());
    }
    return names;
  }

  ScratchFile file_;
  EventWriter events_ = EventWriter::open(file_.path).value();
  MediaKey key_ = MediaKey::generate();
  FakeOutput output_;
  Delivery delivery_{output_, events_, [this] { return output_.time; }};
  EventFields last_event_;
};

TEST_F(DeliveryTest, AnEstimatedJoinWaitsForTheFirstPacketOfItsEpoch) {
  delivery_.on_epoch_join({});
  delivery_.on_epoch_changed(Instant(1s), kEpoch);
  delivery_.on_epoch_join({EpochJoin::kNewStream, true});
  release_packet(5s, 0, true);
  EXPECT_THAT(finish_delivery(), ElementsAre("epoch_changed", "started", "delivery_record"));
  EXPECT_THAT(file_.read_text(), testing::HasSubstr("new_stream"));
}

TEST_F(DeliveryTest, NoticesDuringAPauseThatItsReceiverLeavesAndReturns) {
  release_packet(0ms, 0, true);
  output_.has_receiver = false;
  const Instant check_time = delivery_.poll(Instant(1ms));
  ASSERT_LT(check_time, Instant(1s));
  const Instant next_check_time = delivery_.poll(check_time);
  output_.has_receiver = true;
  delivery_.poll(next_check_time);
  release_packet(10s, 1, true);
  EXPECT_THAT(output_.sequences, ElementsAre(0, 1));
  EXPECT_THAT(finish_delivery(), ElementsAre("started", "output_disconnected", "output_connected", "delivery_record"));
}

TEST_F(DeliveryTest, ReportsEachDiscontinuityOfTheRtpSequenceNumbersOnce) {
  release_packet(0ms, 0);
  output_.discontinuity = RtpDiscontinuity::kRenumbered;
  release_packet(10ms, 1);
  release_packet(20ms, 2);
  output_.discontinuity = RtpDiscontinuity::kStepBack;
  release_packet(30ms, 3);
  EXPECT_THAT(finish_delivery(), ElementsAre("started", "rtp_discontinuity", "rtp_discontinuity", "delivery_record"));
  EXPECT_THAT(file_.read_text(), testing::ContainsRegex("\"reason\":\"renumbered\".*\"reason\":\"step_back\""));
}

TEST_F(DeliveryTest, RetriesABriefBlockage) {
  output_.free_count = 0;
  release_packet(0ms, 0);
  output_.free_count = 1;
  delivery_.poll(Instant(9ms));
  EXPECT_THAT(finish_delivery(), ElementsAre("started", "delivery_record"));
  EXPECT_THAT(output_.sequences, ElementsAre(0));
}

TEST_F(DeliveryTest, ReportsWhatABlockedOutputMissesAsGapsInStreamOrder) {
  output_.free_count = 1;
  for (uint8_t sequence = 0; sequence < 4; ++sequence) release_packet(sequence * 8ms, sequence);
  delivery_.on_gap(Instant(25ms), kEpoch, {4, 6});
  release_packet(26ms, 6);
  output_.free_count = SIZE_MAX;
  release_packet(100ms, 7);
  EXPECT_THAT(finish_delivery(), ElementsAre("started", "gap 1-1", "gap 2-3", "gap 4-5", "gap 6-6", "delivery_record"));
  EXPECT_THAT(output_.sequences, ElementsAre(0, 7));
  EXPECT_EQ(last_event_["released_packets"], 2);
  EXPECT_EQ(last_event_["gap_packets"], 6);
  EXPECT_EQ(last_event_["blocked_packets"], 4);
  EXPECT_EQ(last_event_["last_packet"],
            EventFields({{"epoch", 7}, {"sequence", 7}, {"timestamp", "1970-01-01T00:00:01.000000Z"}}));
}

TEST_F(DeliveryTest, ReportsDroppedPacketsBeforeItWritesLaterOnes) {
  output_.free_count = 0;
  release_packet(0ms, 0);
  output_.free_count = 1;
  output_.on_write = [this] {
    EXPECT_TRUE(events_.flush());
    EXPECT_THAT(file_.read_text(), testing::HasSubstr("output_blocked"));
  };
  release_packet(20ms, 1);
  EXPECT_THAT(output_.sequences, ElementsAre(1));
}

TEST_F(DeliveryTest, ReportsASuspensionBeforeOrDuringTheWriteAsHostLate) {
  queue_packet(0ms, 0);
  release_packet(20ms, 1);
  output_.on_write = [this] { output_.time = std::max(output_.time, Instant(50ms)); };
  release_packet(21ms, 2);
  release_packet(50ms, 3);
  EXPECT_THAT(finish_delivery(), ElementsAre("gap 0-0", "started", "gap 2-2", "delivery_record"));
  EXPECT_THAT(output_.sequences, ElementsAre(1, 3));
  EXPECT_THAT(file_.read_text(), AllOf(testing::HasSubstr("host_late"), Not(testing::HasSubstr("output_blocked"))));
  EXPECT_EQ(delivery_.get_counters().late_packets, 2);
}

TEST_F(DeliveryTest, ExtendsAGapToThePacketsThatWouldExpireDuringItsReport) {
  queue_packet(0us, 0);
  queue_packet(100us, 1);
  release_packet(15ms, 2);
  EXPECT_THAT(finish_delivery(), ElementsAre("gap 0-1", "started", "delivery_record"));
}

TEST_F(DeliveryTest, GivesNoReasonUnlessEveryPacketOfTheGapHadArrived) {
  delivery_.on_late_packet(30ms);
  delivery_.on_gap(Instant(30ms), kEpoch, {0, 2});
  EXPECT_THAT(finish_delivery(), ElementsAre("gap 0-1", "delivery_record"));
  EXPECT_THAT(file_.read_text(), Not(testing::HasSubstr("reason")));
}

TEST_F(DeliveryTest, StartsToWriteALargeFrameBeforeAllOfItIsDecrypted) {
  for (uint8_t sequence = 0; sequence < 200; ++sequence) queue_packet(0ms, sequence);
  EXPECT_GT(output_.sequences.size(), 0);
  delivery_.poll(Instant(0ms));
  EXPECT_EQ(output_.sequences.size(), 200);
}

TEST_F(DeliveryTest, LetsNewReceiversStartOnlyAtKeyframes) {
  for (uint8_t sequence = 0; sequence < 7; ++sequence) queue_packet(0ms, sequence, sequence % 3 == 1);
  delivery_.poll(Instant(0ms));
  EXPECT_THAT(output_.sequences, ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_THAT(output_.start_sequences, ElementsAre(1, 4));
}

TEST_F(DeliveryTest, ReportsWhatTheOutputGivesUpAfterTheRelease) {
  release_packet(0ms, 0);
  output_.dropped_count = 1;
  EXPECT_THAT(finish_delivery(), ElementsAre("started", "output_packets_dropped", "delivery_record"));
  EXPECT_EQ(last_event_["dropped_packets"], 1);
}

TEST_F(DeliveryTest, ReportsPossibleDropsApartFromCertainOnes) {
  release_packet(0ms, 0);
  output_.possible_drop_count = 2;
  EXPECT_THAT(finish_delivery(), ElementsAre("started", "output_drops_possible", "delivery_record"));
  EXPECT_EQ(last_event_["certain_drops"], 0);
  EXPECT_EQ(last_event_["possible_drops"], 2);
}

TEST_F(DeliveryTest, ReportsNoGapWhenTheReceiverLeavesDuringAWrite) {
  output_.free_count = 0;
  output_.on_write = [this] { output_.has_receiver = false; };
  release_packet(0ms, 0);
  EXPECT_THAT(finish_delivery(), ElementsAre("output_disconnected", "delivery_record"));
  EXPECT_EQ(last_event_["unread_packets"], 1);
}

TEST_F(DeliveryTest, StartsALateReceiverAtAKeyframe) {
  output_.has_receiver = false;
  release_packet(0ms, 0, true);
  output_.has_receiver = true;
  release_packet(1ms, 1);
  release_packet(2ms, 2, true);
  release_packet(3ms, 3);
  EXPECT_THAT(finish_delivery(), ElementsAre("output_disconnected", "output_connected", "started", "delivery_record"));
  EXPECT_THAT(output_.sequences, ElementsAre(2, 3));
  EXPECT_EQ(last_event_["unread_packets"], 2);
}

TEST_F(DeliveryTest, WritesARecordEachMinuteWithoutAReceiver) {
  output_.has_receiver = false;
  release_packet(0s, 1, true);
  release_packet(61s, 2, true);
  EXPECT_THAT(finish_delivery(), ElementsAre("output_disconnected", "delivery_record", "delivery_record"));
}

TEST_F(DeliveryTest, StartsAtTheNextKeyframeIfTheFirstOneIsLate) {
  queue_packet(0ms, 0, true);
  for (uint8_t sequence = 1; sequence < 6; ++sequence) release_packet(sequence * 20ms, sequence, sequence == 4);
  EXPECT_THAT(finish_delivery(), ElementsAre("gap 0-3", "started", "delivery_record"));
  EXPECT_THAT(output_.sequences, ElementsAre(4, 5));
  EXPECT_EQ(delivery_.get_counters().late_packets, 4);
}

TEST_F(DeliveryTest, StartsAtAKeyframeIfTheOutputIsBlockedAtFirst) {
  output_.free_count = 0;
  for (uint8_t sequence = 0; sequence < 8; ++sequence) {
    if (sequence == 4) output_.free_count = SIZE_MAX;
    release_packet(sequence * 100ms, sequence, sequence % 3 == 0);
  }
  EXPECT_THAT(finish_delivery(), ElementsAre("gap 0-2", "gap 3-5", "started", "delivery_record"));
  EXPECT_THAT(output_.sequences, ElementsAre(6, 7));
  EXPECT_EQ(last_event_["blocked_packets"], 6);
}

TEST_F(DeliveryTest, RestartsAtTheNextKeyframeIfTheOneAfterAReconnectionOrSuspensionIsLate) {
  release_packet(0ms, 0, true);
  output_.has_receiver = false;
  release_packet(1ms, 1);
  output_.has_receiver = true;
  queue_packet(2ms, 2, true);
  release_packet(30ms, 3);
  release_packet(40ms, 4, true);
  delivery_.report_suspension(Instant(41ms), "region_full");
  delivery_.report_resumption();
  queue_packet(50ms, 5, true);
  release_packet(80ms, 6);
  release_packet(90ms, 7, true);
  EXPECT_THAT(output_.sequences, ElementsAre(0, 4, 7));
}

TEST_F(DeliveryTest, ContinuesAtOnceIfALaterKeyframeIsLate) {
  release_packet(0ms, 0, true);
  queue_packet(1ms, 1, true);
  release_packet(30ms, 2);
  EXPECT_THAT(output_.sequences, ElementsAre(0, 2));
}

}  // namespace
}  // namespace feedrelay
