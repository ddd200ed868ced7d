// A plan whose first feed is fully published, for tests that play the part of the product.
#pragma once

#include <gtest/gtest.h>

#include "core/wire/media_key.h"
#include "lab/check/report.h"
#include "lab/check/synthetic_source.h"
#include "tests/support/test_plan.h"
#include "tests/support/test_report.h"

namespace feedrelay::lab {

inline constexpr EpochId kFirstEpoch{11};
inline constexpr EpochId kSecondEpoch{22};

// One subscription, in region 1, of the only feed, which comes from region 0.
inline const std::string kCheckerScenario = replace_text(
    replace_text(kTestScenario, "count = 3", "count = 1\nstart_sequence = 1000"), "subscriptions = 30", "");
inline const std::string kJoinEvent = R"({at_s = 0, action = "join", count = 1, regions = [1]})";

class TestFeed {
 public:
  // A kill of the publisher, if it is the plan's first event, starts a second epoch.
  explicit TestFeed(const std::string& text)
      : plan(make_test_plan(text)),
        memory_((PublicationRecord::get_required_bytes(plan) + sizeof(CacheLine) - 1) / sizeof(CacheLine)),
        record(plan, memory_.data()),
        meter(count_meter_intervals(plan)) {
    const bool restarts = !plan.events.empty() && plan.events[0].stops_process() && plan.events[0].targets_publisher(0);
    publish_epoch(kFirstEpoch, 0s, restarts ? plan.events[0].time : kForever);
    if (restarts) publish_epoch(kSecondEpoch, plan.events[0].get_end_time(), kForever);
  }

  size_t find_index(Duration time) const { return record.get_feed(0).find_first_index(time); }
  Duration get_time(size_t index) const { return record.get_feed(0).get_packets()[index].time; }
  Duration get_slot(size_t index) const { return get_time(index) + plan.scenario.delay; }
  const PacketHeader& get_header(size_t index) const { return packets[index]->get_header(); }
  SequenceRange get_sequences(size_t begin, size_t end) const {
    return {get_header(begin).sequence, get_header(end - 1).sequence + 1};
  }

  Plan plan;

 private:
  struct alignas(64) CacheLine {
    uint8_t bytes[64];
  };
  std::vector<CacheLine> memory_;

  void publish_epoch(EpochId epoch, Duration begin, Duration end) {
    SyntheticSource source(plan, 0, record.get_feed(0), epoch, begin);
    Sequence sequence = plan.feeds[0].start_sequence;
    while (source.get_next_frame_time() < end) {
      const WallTime timestamp{1000s + source.get_next_frame_time()};
      source.emit_frame(source.get_next_frame_time(), timestamp, [&](Bytes payload, bool is_keyframe) {
        packets.push_back(Packet::seal({epoch, sequence++, timestamp, is_keyframe}, payload, key));
        payloads.emplace_back(payload.begin(), payload.end());
      });
    }
  }

 public:
  PublicationRecord record;
  std::vector<MeterInterval> meter;
  MediaKey key = MediaKey::generate();
  std::vector<PacketRef> packets;
  std::vector<Buffer> payloads;
};

}  // namespace feedrelay::lab
