// A real release buffer and delivery reporter, under random faults at every position of a match. The report agrees with
// the packets that were published and not released.
#include "core/feed/release_buffer.h"
#include "roles/subscriber/delivery_reporter.h"
#include "tests/operations/monitoring/record_network.h"
#include "tests/support/test_feed.h"

namespace feedrelay::records_test {
namespace {

enum class Fault : uint8_t { kUplink, kBackbone, kEdge, kAccessLink, kCount };

constexpr std::array kCauses{"venue", "network", "network", "last_mile"};
constexpr Duration kHalfDuration = 40s;
constexpr Duration kBreakDuration = 20s;
constexpr uint64_t kSubscriptionId = 77;

struct TimeRange {
  Instant start = kNever;
  Instant end = kNever;

  bool contains(Instant time) const { return start <= time && time < end; }
};

// A publisher's run, which has one packet for each step.
struct PublisherRun {
  EpochId epoch{};
  TimeRange time;
  Sequence keyframe_interval = 1;
  Sequence first_keyframe = 0;
  std::set<Sequence> released;

  Sequence get_end(Instant now) const {
    return static_cast<Sequence>((std::min(now + kStep, time.end) - time.start) / kStep);
  }
  Instant get_timestamp(Sequence sequence) const { return time.start + static_cast<int64_t>(sequence) * kStep; }
  // The subscriber starts at a keyframe of the first run.
  size_t count_missed_packets(bool is_first) const {
    const bool has_started_in_time = is_first && released.contains(first_keyframe);
    return get_end(kNever - kStep) - released.size() - (has_started_in_time ? first_keyframe : 0);
  }
};

class FailedLink final : public FeedSource {
 public:
  explicit FailedLink(std::string edge) : edge_(std::move(edge)) {}

  const std::string& get_peer_name() const override { return edge_; }
  SourceState get_state(Instant, const Feed&) const override { return {.is_down = true, .is_silent = true}; }
  void set_pull(Instant, Feed&, const Pull&) override {}
  void renew_pulls() override {}

 private:
  std::string edge_;
};

class FaultScheduleTest : public DeliveryRecordsTest,
                          public testing::WithParamInterface<uint64_t>,
                          public OutputListener,
                          public FeedSource {
 protected:
  FaultScheduleTest() { random_ = Random(GetParam()); }

  void on_release(Instant, Instant, std::span<const Packet* const> packets, const MediaKey&) override {
    for (const Packet* packet : packets)
      runs_.at(static_cast<size_t>(packet->get_header().epoch) - 1).released.insert(packet->get_header().sequence);
  }
  void on_gap(Instant, EpochId, SequenceRange range) override { gap_packet_count_ += range.get_size(); }
  void on_epoch_changed(Instant, EpochId) override {}
  void on_signal_changed(Instant, bool) override {}
  const std::string& get_peer_name() const override { return holder_.edge; }
  SourceState get_state(Instant, const Feed&) const override {
    return is_link_down() ? SourceState{.is_down = true, .is_silent = true} : SourceState{.offer = &offer_};
  }
  void set_pull(Instant, Feed&, const Pull&) override {}
  void renew_pulls() override {}
  void receive_acknowledgement(const DeliveryAcknowledgement& acknowledgement) override {
    if (acknowledgement.subscription_id != kSubscriptionId)
      return DeliveryRecordsTest::receive_acknowledgement(acknowledgement);
    if (!is_link_down()) reporter_.receive_message(encode_message(acknowledgement));
  }

  Duration draw_steps(Duration minimum, Duration maximum) {
    return random_.draw_duration(minimum, maximum) / kStep * kStep;
  }
  bool has_fault(Fault fault) const { return fault_ == fault && fault_time_.contains(now_); }
  bool is_link_down() const {
    return has_fault(Fault::kEdge) || has_fault(Fault::kAccessLink) || second_fault_time_.contains(now_);
  }

  // Two halves, and one fault at the start, in the middle or at the end of either.
  void draw_schedule() {
    for (const uint64_t half : {0U, 1U}) {
      const Instant start = now_ + 15s + static_cast<int64_t>(half) * (kHalfDuration + kBreakDuration);
      const auto keyframe_interval = static_cast<Sequence>(draw_steps(200ms, 4s) / kStep);
      runs_.push_back({EpochId{half + 1},
                       {start, start + kHalfDuration},
                       keyframe_interval,
                       random_.draw_bits() % keyframe_interval});
    }
    fault_ = static_cast<Fault>(GetParam() % 4);
    const uint64_t position = GetParam() / 4 % 3;
    const PublisherRun& run = runs_[GetParam() / 12 % 2];
    const TimeRange half = run.time;
    const Duration delay = config_->delay;
    if (position == 0) {
      // It costs the first keyframe, before which a subscriber is owed nothing.
      fault_time_ = {half.start - draw_steps(0s, 5s),
                     run.get_timestamp(run.first_keyframe) + delay + draw_steps(1s, 5s)};
    } else if (position == 1 || fault_ == Fault::kUplink) {
      fault_time_.start = half.start + draw_steps(8s, 15s);
      fault_time_.end =
          fault_time_.start + (fault_ == Fault::kEdge ? delay + draw_steps(100ms, 500ms) : draw_steps(8s, 15s));
      if (fault_ <= Fault::kBackbone) second_fault_time_.start = fault_time_.end - draw_steps(2s, 4s);
      if (fault_ <= Fault::kBackbone) second_fault_time_.end = second_fault_time_.start + 1s;
    } else {
      // A subscriber whose own link works may exit before the repair.
      fault_time_ = {half.end - draw_steps(1s, 6s), half.end + (fault_ == Fault::kBackbone ? 15s : draw_steps(4s, 8s))};
    }
  }

  void update_publishers() override {}
  NodeStatus get_node_status(const std::string& name) const override {
    // As at an edge, except that no fault of the access link affects it.
    const auto is_on_air = [&](const PublisherRun& run) { return run.time.contains(now_ - config_->delay); };
    const bool is_cut_off = fault_ <= Fault::kBackbone && fault_time_.contains(now_) &&
                            fault_time_.contains(now_ - config_->delay + get_shortage_margin(config_->delay));
    if (name != "b-edge") return {};
    const bool has_feed = std::ranges::any_of(runs_, is_on_air) && !is_cut_off;
    return {.feeds = {{.name = "feed", .margin = has_feed ? config_->delay : 0s}}};
  }

  void update_ingest() {
    if (has_fault(Fault::kUplink)) {
      if (publishers_[0].state == PublisherState::kSending) publishers_[0].state = PublisherState::kLost;
      return;
    }
    for (const PublisherRun& run : runs_) {
      if (now_ < run.time.start) continue;
      const Instant last_time = run.get_timestamp(run.get_end(now_) - 1);
      publishers_[0] = {
          "feed", PublisherState::kSending, {static_cast<uint64_t>(run.epoch), run.time.start, last_time}};
      publishers_[0].activity.segments = {{run.epoch,
                                           {0, run.get_end(now_)},
                                           WallTime{run.time.start.time_since_epoch()},
                                           last_time - run.time.start,
                                           run.time.start}};
      if (now_ < run.time.end) continue;
      publishers_[0].state = PublisherState::kStopped;
      publishers_[0].activity.end_time = run.time.end;
    }
  }

  // Whatever can still meet its slot is repaired at once.
  void transfer_packets() {
    if (has_fault(Fault::kUplink) || has_fault(Fault::kBackbone) || is_link_down()) return;
    for (const PublisherRun& run : runs_) {
      if (now_ < run.time.start) continue;
      const Sequence end = run.get_end(now_);
      const Instant heartbeat = run.get_timestamp(end - 1);
      offer_.heartbeat_slot = heartbeat + config_->delay;
      if (offer_.heartbeat_slot < now_) {
        feed_.history.add_summary({run.epoch, {0, end}, offer_.heartbeat_slot});
        continue;
      }
      EpochInfo info{.id = run.epoch,
                     .published_end = end,
                     .heartbeat = WallTime{heartbeat.time_since_epoch()},
                     .age_ms = static_cast<uint32_t>((heartbeat - run.time.start) / 1ms)};
      for (const int age : {4, 2, 0}) info.keys.push_back({get_key_generation(info.heartbeat - age * 1s)});
      feed_.merge_epoch(now_, info, true);
      for (Sequence sequence = end; sequence > 0 && run.get_timestamp(sequence - 1) + config_->delay >= now_;) {
        --sequence;
        if (feed_.find_epoch(run.epoch)->get_ring().find(sequence) != nullptr) continue;
        feed_.insert(now_, *make_test_packet(run.epoch, sequence, run.get_timestamp(sequence).time_since_epoch(),
                                             sequence % run.keyframe_interval == run.first_keyframe));
      }
    }
  }

  void run_until(Instant end) {
    while (now_ < end) {
      update_ingest();
      transfer_packets();
      const Instant release_deadline = release_buffer_.poll(now_);
      feed_.expire(now_ - kLateRepairTimeout);
      reporter_.note_link(now_, *this, true);
      if (is_link_down()) reporter_.note_link(now_, FailedLink("standby"), false);
      if (const auto report = reporter_.poll(now_); report && !is_link_down()) forward_report(holder_, *report);
      if (release_deadline < now_ + kStep) release_buffer_.poll(release_deadline);
      run_for(kStep);
    }
  }

  Subscriber holder_{"holder", "b-edge", kSubscriptionId};
  std::vector<PublisherRun> runs_;
  Fault fault_ = Fault::kCount;
  TimeRange fault_time_;
  TimeRange second_fault_time_;  // Of the access link, within an outage that is not the holder's.
  Offer offer_;
  Feed feed_{"feed", {NetworkConfig{}.delay, DataRate::from_mbps(1)}};
  DeliveryReporter reporter_{feed_, kSubscriptionId, *this};
  ReleaseBuffer release_buffer_{feed_, reporter_, 0s, 0s};
  uint64_t gap_packet_count_ = 0;
};

TEST_P(FaultScheduleTest, EachHalfHasTheGapOfItsMissedPackets) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(10s);
  draw_schedule();
  is_cut_ = [&](const std::string& from, const std::string& to) {
    return (has_fault(Fault::kEdge) && from == "b-edge") ||
           (has_fault(Fault::kBackbone) && from[0] == 'a' && to[0] != 'a');
  };
  feed_.demand.first_slot = now_;
  run_until(runs_[1].time.end + 10s);
  forward_report(holder_, reporter_.finish().value());
  run_for(15s);

  const WallTime half_time = kStart + (runs_[0].time.end + kBreakDuration / 2).time_since_epoch();
  const std::string cause = kCauses.at(static_cast<size_t>(fault_));
  for (const size_t half : {0U, 1U}) {
    RecordQuery query{.client = "holder"};
    (half == 0 ? query.to : query.from) = half_time;
    const json report = create_report(query);
    SCOPED_TRACE(fmt::format("half {}, fault from {} to {}: {}", half, to_seconds(fault_time_.start - Instant{}),
                             to_seconds(fault_time_.end - Instant{}), format_report_text(report)));
    const size_t missed_count = runs_[half].count_missed_packets(half == 0);
    EXPECT_EQ(report["clients"][0]["gaps"], missed_count > 0 ? 1 : 0);
    EXPECT_NEAR(report["clients"][0]["gap_seconds"], to_seconds(kStep) * static_cast<double>(missed_count), 0.2);
    // Another cause has at most the time of the second fault, and the packets that were due in it.
    const bool has_two_causes = fault_ == Fault::kBackbone && second_fault_time_.start != kNever;
    for (const json& gap : report["gaps"]) {
      if (gap["cause"] == cause) continue;
      EXPECT_TRUE(has_two_causes);
      EXPECT_LT(gap["seconds"], 1.5);
      EXPECT_LT(gap["packets"], 1500ms / kStep);
    }
  }
  EXPECT_EQ(create_report({.client = "holder"})["clients"][0]["gap_packets"], gap_packet_count_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FaultScheduleTest, testing::Range<uint64_t>(0, 96));

// The parameter is the number of packets that a backbone cut costs at the feed's end. The subscriber never hears of
// them.
using ShortFinalOutageTest = FaultScheduleTest;

TEST_P(ShortFinalOutageTest, IsAGapOfItsSlots) {
  publishers_[0].state = PublisherState::kStopped;
  run_for(10s);
  runs_.push_back({EpochId{1}, {now_ + 1s, now_ + 11s}});
  const Duration outage = static_cast<int64_t>(GetParam()) * kStep;
  fault_ = Fault::kBackbone;
  fault_time_.start = runs_[0].time.end - outage;
  feed_.demand.first_slot = now_;
  run_until(runs_[0].time.end + 10s);
  forward_report(holder_, reporter_.finish().value());
  run_for(5s);
  const json totals = create_report({.client = "holder"})["clients"][0];
  ASSERT_EQ(runs_[0].count_missed_packets(true), GetParam());
  EXPECT_EQ(totals["gaps"], outage > 0s ? 1 : 0);
  EXPECT_NEAR(totals["gap_seconds"], to_seconds(outage), 0.2);
}

INSTANTIATE_TEST_SUITE_P(PacketCounts, ShortFinalOutageTest, testing::Values(0, 1, 4, 9));

// The subscriber exits 10 s into a cut of its access link, and a later process sends what it has stored.
class CutOffExitTest : public FaultScheduleTest {
 protected:
  void receive_acknowledgement(const DeliveryAcknowledgement& acknowledgement) override {
    if (resender_) resender_->receive_message(encode_message(acknowledgement));
    FaultScheduleTest::receive_acknowledgement(acknowledgement);
  }

  std::optional<ReportResender> resender_;
};

TEST_P(CutOffExitTest, TheTotalsIncludeWhatWasReleasedAfterTheLastReport) {
  runs_.push_back({EpochId{1}, {now_, now_ + kHalfDuration}});
  fault_ = Fault::kAccessLink;
  fault_time_.start = now_ + 10s;
  feed_.demand.first_slot = now_;
  run_until(now_ + 20s);
  const WallTime exit_time = get_time().wall_time;
  const UnsentReport unsent = reporter_.create_unsent_report(now_, exit_time).value();
  run_for(10s);
  EXPECT_GT(create_report({.client = "holder"})["clients"][0]["gap_seconds_by_cause"]["unreported"], 10);

  loss_fraction_ = 0.2;
  resender_.emplace().add_report(unsent);
  const Duration clock_step = random_.draw_duration(-1h, 1h);
  for (const Instant end = now_ + 20s; now_ < end; run_for(kStep)) {
    for (const Buffer& message : resender_->poll(now_, get_time().wall_time + clock_step)) {
      if (!is_lost()) forward_report(holder_, message);
    }
  }
  EXPECT_THAT(resender_->get_reports(), IsEmpty());
  const json report = create_report({.client = "holder"});
  const json& totals = report["clients"][0];
  EXPECT_EQ(totals["released_packets"], runs_[0].released.size());
  EXPECT_NEAR(totals["gap_seconds"], 10 - to_seconds(config_->delay), 0.2);
  EXPECT_THAT(list_causes("holder"), ElementsAre("last_mile"));
  EXPECT_EQ(create_report({.to = exit_time + 200ms, .client = "holder"})["clients"], report["clients"]);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CutOffExitTest, testing::Range<uint64_t>(0, 8));

}  // namespace
}  // namespace feedrelay::records_test
