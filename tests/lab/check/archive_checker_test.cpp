#include "tests/lab/check/test_feed.h"

namespace feedrelay::lab {
namespace {

class TestArchive : public TestFeed {
 public:
  explicit TestArchive(const std::string& events = "")
      : TestFeed(add_events(events, kCheckerScenario)), checker(plan, record) {}

  void save_packets(size_t begin, size_t end, Duration lag = 300ms) {
    for (size_t index = begin; index < end; ++index)
      checker.on_saved(get_time(index) + lag, 0, kFirstEpoch, get_sequences(index, index + 1));
  }
  void replay_ranges(const std::vector<SequenceRange>& ranges, Duration duration = 1s) {
    const size_t id = checker.begin_replay(30s, 0);
    for (const SequenceRange& range : ranges) {
      for (size_t index = range.begin; index < range.end; ++index)
        checker.on_replay_packet(30s, id, get_header(index), payloads[index]);
    }
    checker.end_replay(30s + duration, id, "");
  }
  Report finish() { return make_report(plan, record, meter, {.archive = checker.finish(60s)}); }

  ArchiveChecker checker;
};

TEST(ArchiveCheckerTest, PassesWhenEverythingIsSavedAndReplayed) {
  TestArchive test;
  test.save_packets(0, 100);
  EXPECT_FALSE(test.checker.is_saving_complete());
  test.save_packets(50, test.packets.size());
  EXPECT_TRUE(test.checker.is_saving_complete());
  test.replay_ranges({{0, test.packets.size()}});
  const Report report = test.finish();
  expect_pass(report);
  EXPECT_EQ(report["archive"]["saved_packets"], test.packets.size());
  EXPECT_EQ(report["archive"]["save_lag_ms"]["max"], 300);
}

TEST(ArchiveCheckerTest, FailsOnAnUnsavedPacket) {
  TestArchive test;
  test.save_packets(1, test.packets.size());
  const Report report = test.finish();
  expect_failure(report, "never saved");
  EXPECT_EQ(report["archive"]["unsaved_packets"], 1);
}

TEST(ArchiveCheckerTest, RequiresTheInputBeforeAKillOnlyIfTheSpoolIsRecovered) {
  for (const auto& [keys, is_required] :
       {std::pair{", duration_s = 1", true}, {", duration_s = 1, power_loss = true", false}, {"", false}}) {
    TestArchive test(fmt::format(R"({{at_s = 3, action = "kill", target = "publisher:0"{}}})", keys));
    for (size_t index = 1; index < test.packets.size(); ++index)
      test.checker.on_saved(test.get_time(index), 0, test.get_header(index).epoch,
                            test.get_sequences(index, index + 1));
    EXPECT_EQ(test.checker.is_saving_complete(), !is_required) << keys;
  }
}

TEST(ArchiveCheckerTest, AllowsSlowSavingOnlyWithoutTwoReachableArchives) {
  for (const auto& [target, is_outage] : {std::pair{"archive:0", false}, std::pair{"archive:*", true}}) {
    TestArchive test(fmt::format(R"({{at_s = 1, action = "kill", target = "{}", duration_s = 5}})", target));
    test.save_packets(0, 10, 7s);
    test.save_packets(10, test.packets.size());
    const Report report = test.finish();
    is_outage ? expect_pass(report) : expect_failure(report, "save_lag");
  }
}

TEST(ArchiveCheckerTest, CountsASavedPacketThatTheFinalReplayOmitsAsLost) {
  TestArchive test;
  test.save_packets(0, test.packets.size());
  test.replay_ranges({{0, 10}, {11, test.packets.size() - 2}});
  const Report report = test.finish();
  expect_failure(report, "saved, but not returned");
  EXPECT_EQ(report["archive"]["lost_packets"], 3);
}

TEST(ArchiveCheckerTest, FailsOnARepeatedCorruptOrSlowReplay) {
  TestArchive test;
  test.save_packets(0, test.packets.size());
  test.replay_ranges({{0, 11}, {10, test.packets.size()}}, 21s);
  test.payloads[5][100] ^= 1;
  test.replay_ranges({{0, test.packets.size()}});
  const Report report = test.finish();
  for (const char* expected_part : {"repeated", "corrupt", "replay_speed"}) expect_failure(report, expected_part);
}

TEST(ArchiveCheckerTest, FailsOnAPacketThatIsReplayedBeforeItsSlot) {
  for (const auto error : {-20ms, -21ms}) {
    TestArchive test;
    test.save_packets(0, test.packets.size());
    const size_t id = test.checker.begin_replay(0s, 0);
    test.checker.on_replay_packet(test.get_slot(0) + error, id, test.get_header(0), test.payloads[0]);
    test.checker.end_replay(3s, id, "");
    error == -20ms ? expect_pass(test.finish()) : expect_failure(test.finish(), "before its slot");
  }
}

}  // namespace
}  // namespace feedrelay::lab
