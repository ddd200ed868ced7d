// Two publishers whose copies of one stream are up to 30 s apart. Either one is killed, stopped, cut off or loses its
// input at any time at which the other one has run for a second, and then returns. The oracle is the encoder's sequence
// of payloads.
#include "core/base/random.h"
#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

constexpr uint64_t kPacketsPerSecond = 1s / kPacketInterval;
// At each end of its run, a standby cannot tell a dropout of so many packets from the interval between two matches.
constexpr uint64_t kMaxUnmatchedCount = 400ms / kPacketInterval;

// The parameter is the seed.
class OffsetStandbyModelTest : public StandbyTest, public testing::WithParamInterface<uint64_t> {
 protected:
  enum class Fault : uint8_t { kKill, kStop, kCut, kClockStep, kDropout };

  uint64_t draw_below(uint64_t end) { return random_.draw_bits() % end; }
  void encode_packets(uint64_t count) {
    for (const uint64_t end = packet_count_ + count; packet_count_ < end; ++packet_count_) {
      encode_for(kPacketInterval);
      // A replaced publisher withdraws what it has written ahead.
      for (PublisherHost* host : {&main_, &standby_}) {
        if (!is_active(*host)) host->ahead_headers.clear();
      }
    }
  }
  static bool is_active(const PublisherHost& host) { return host.verdict.decision == Decision::kAccepted; }
  PublisherHost& get_other_host(const PublisherHost& host) { return &host == &main_ ? standby_ : main_; }
  // The payload that `host` receives next.
  uint64_t get_input_position(const PublisherHost& host) const {
    return packet_count_ - std::min(packet_count_, host.encoder.latency_packets);
  }
  // True if the input of `host` has begun, and not after the last payload that was released.
  bool has_aired_position(const PublisherHost& host) {
    return get_input_position(host) > 0 && !releases_.empty() && start_positions_[&host] < releases_.back().payload;
  }

  void stop_publisher(PublisherHost& host) {
    const auto get_payload = host.encoder.get_payload;
    finish_publisher(host);
    for (uint64_t count = 0; count < kDelay / kPacketInterval; ++count) {
      if (network_.get_time() >= host.publisher->get_drain_time()) break;
      encode_packets(1);
    }
    host.publisher->close();
    host.encoder.get_payload = get_payload;
  }

  // Returns the payloads that `host` has not received, or may have had only in memory when it exited.
  SequenceRange inject_fault(PublisherHost& host, Fault fault) {
    uint64_t begin = get_input_position(host);
    if (fault == Fault::kClockStep) {
      host.clock_step += static_cast<int64_t>(draw_below(6000)) * 1ms - 3s;
      return {};
    }
    const uint64_t count = draw_below(2) == 0 ? kPacketsPerSecond : 30 + draw_below(8 * kPacketsPerSecond);
    if (fault == Fault::kCut) {
      cut_off(&host == &main_ ? kMain : kStandby);
      encode_packets(count);
      cut_links_.clear();
      return {};
    }
    if (fault == Fault::kDropout) {
      const auto get_payload = std::exchange(host.encoder.get_payload, [](uint64_t) { return std::nullopt; });
      encode_packets(count);
      host.encoder.get_payload = get_payload;
      return {begin, get_input_position(host)};
    }
    // An orderly stop saves what a standby knows to be a copy. It may not know that of an earlier one.
    const bool is_earlier = host.encoder.latency_packets == 0;
    if (!is_active(host) && (fault == Fault::kKill || is_earlier)) begin -= std::min(begin, 30 * kPacketsPerSecond);
    if (!is_earlier) tolerated_count_ += (fault == Fault::kStop ? 2 : 1) * kMaxUnmatchedCount;
    if (fault == Fault::kStop) stop_publisher(host);
    kill_publisher(host);
    host.verdict = {Decision::kQueued};
    for (const auto& [payload, header] : std::exchange(host.ahead_headers, {})) host.saved_payloads.insert(payload);
    encode_packets(count);
    start_publisher(host);
    start_positions_[&host] = get_input_position(host);
    return {begin, get_input_position(host)};
  }

  Random random_{GetParam()};
  uint64_t packet_count_ = 0;
  uint64_t tolerated_count_ = 0;
  std::map<const PublisherHost*, uint64_t> start_positions_;  // Of each host's last process.
};
INSTANTIATE_TEST_SUITE_P(Seeds, OffsetStandbyModelTest, testing::Range<uint64_t>(0, 16));
INSTANTIATE_TEST_SUITE_P(Regressions, OffsetStandbyModelTest, testing::Values(2387, 2432, 2879));

TEST_P(OffsetStandbyModelTest, RepeatsNoPayloadAndLosesNone) {
  const uint64_t offset = draw_below((draw_below(2) == 0 ? 30 : 8) * kPacketsPerSecond + 1);
  const bool is_standby_later = draw_below(2) == 0;
  (is_standby_later ? standby_ : main_).encoder.latency_packets = offset;
  std::string trace = fmt::format("the standby's lag is {}{} packets", is_standby_later ? "" : "-", offset);
  // An earlier copy would take over at the start of the encoder.
  kill_publisher(standby_);
  encode_packets(draw_below(offset + 1) + (is_standby_later ? 0 : offset) + kPacketsPerSecond);
  start_publisher(standby_);
  start_positions_[&standby_] = get_input_position(standby_);
  RangeSet standby_missed{{0, start_positions_[&standby_]}};
  RangeSet main_missed;
  bool needs_whole_live_stream = true;
  for (uint64_t fault_count = 1 + draw_below(3); fault_count > 0; --fault_count) {
    encode_packets(kPacketsPerSecond + draw_below(draw_below(2) == 0 ? 2 * offset + 1 : 4 * kPacketsPerSecond));
    PublisherHost& host = draw_below(2) == 0 ? main_ : standby_;
    const auto fault = static_cast<Fault>(draw_below(5));
    trace += fmt::format("; fault {} of the {} {} at {}", static_cast<int>(fault), is_active(host) ? "active" : "idle",
                         &host == &main_ ? "main" : "standby", packet_count_);
    // Packets miss their slots in these two faults if the other copy is later, and without a working publisher.
    needs_whole_live_stream &= fault != Fault::kCut && fault != Fault::kDropout &&
                               (!is_active(host) || has_aired_position(get_other_host(host))) &&
                               (is_active(host) || is_active(get_other_host(host)));
    (&host == &main_ ? main_missed : standby_missed).add(inject_fault(host, fault));
    trace += fmt::format(" to {}", packet_count_);
  }
  encode_packets(draw_below(offset + 1) + 2 * kPacketsPerSecond);
  const uint64_t end = packet_count_;
  main_.encoder.get_payload = standby_.encoder.get_payload = [end](uint64_t number) {
    return number < end ? std::optional(number) : std::nullopt;
  };
  encode_packets(offset + 8 * kPacketsPerSecond);
  network_.run_for(kDelay + 1s);

  RangeSet released;
  std::string runs;
  for (size_t index = 0; index < releases_.size(); ++index) {
    const uint64_t payload = releases_[index].payload;
    if (index == 0 || payload != releases_[index - 1].payload + 1 ||
        releases_[index].header.epoch != releases_[index - 1].header.epoch)
      runs += index == 0 ? fmt::format("{}", payload) : fmt::format("-{} {}", releases_[index - 1].payload, payload);
    released.add(SequenceRange{payload, payload + 1});
  }
  for (const JoinFlags& flags : joins_) runs += fmt::format(" {}", get_join_name(flags.get_join()));
  SCOPED_TRACE(trace + "; released " + runs);
  for (size_t index = 1; index < releases_.size(); ++index) {
    if (releases_[index].payload > releases_[index - 1].payload) continue;
    // Nothing identifies a later copy while it is at payloads that the feed has skipped.
    EXPECT_EQ(std::ranges::count(releases_, releases_[index].payload, &Release::payload), 1) << "not ascending";
    EXPECT_GT(std::ranges::count(joins_, EpochJoin::kEstimated, &JoinFlags::get_join), 0) << "not ascending";
  }

  const RangeSet received = RangeSet{{0, end}}.get_difference(main_missed.get_intersection(standby_missed));
  uint64_t unsaved_count = 0;
  for (const SequenceRange& range : received.get_ranges()) {
    for (uint64_t payload = range.begin; payload < range.end; ++payload)
      unsaved_count += main_.saved_payloads.contains(payload) || standby_.saved_payloads.contains(payload) ? 0 : 1;
  }
  EXPECT_LE(unsaved_count, tolerated_count_);
  if (needs_whole_live_stream && received.count_members() == end) {
    EXPECT_LE(end - released.count_members(), gap_packet_count_);
  }
}

}  // namespace
}  // namespace feedrelay
