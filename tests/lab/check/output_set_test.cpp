#include "lab/check/output_set.h"

#include "tests/lab/check/test_feed.h"

namespace feedrelay::lab {
namespace {

constexpr size_t kOutputCount = 5;

// Releases every frame to all outputs from one reused buffer, after `change` has seen it.
PacketCounts count_packets(
    size_t output_count, const std::function<void(TestFeed&, size_t, std::vector<const Packet*>&, Duration&)>& change) {
  TestFeed test(
      add_events(fmt::format(R"({{at_s = 0, action = "join", count = {}}})", output_count), kCheckerScenario));
  Checker checker(test.plan, test.record);
  OutputSet outputs(checker);
  for (size_t index = 0; index < output_count; ++index) outputs.add_output(0s, index);
  outputs.on_verdict(0s, {});
  std::vector<const Packet*> frame;
  for (size_t index = 0; index < test.packets.size();) {
    const size_t first_index = index;
    Duration now = test.get_slot(index);
    for (frame.clear(); index < test.packets.size() && test.get_slot(index) == now; ++index)
      frame.push_back(test.packets[index].get());
    change(test, first_index, frame, now);
    outputs.on_release(now, frame, test.key);
  }
  outputs.finish(test.plan.get_end_time());
  return checker.get_totals().packets;
}

TEST(OutputSetTest, CountsEveryViolationWithinAFrameForEachOutput) {
  PacketRef forged_packet;
  const auto change = [&](TestFeed& test, size_t index, std::vector<const Packet*>& frame, Duration& now) {
    if (index == test.find_index(1s)) frame.erase(frame.begin() + 10);
    if (index == test.find_index(2s)) frame[10] = frame[9];
    if (index == test.find_index(3s)) std::swap(frame[10], frame[11]);
    if (index == test.find_index(4s)) now += 21ms;
    if (index != test.find_index(5s)) return;
    forged_packet = Packet::seal(test.get_header(index + 10), test.payloads[index], test.key);
    frame[10] = forged_packet.get();
  };
  const PacketCounts single = count_packets(1, change);
  EXPECT_EQ(single.unreported, 3);
  EXPECT_EQ(single.duplicate, 1);
  EXPECT_EQ(single.out_of_order, 1);
  EXPECT_GT(single.late, 10);
  EXPECT_EQ(single.corrupt, 1);
  const PacketCounts shared = count_packets(kOutputCount, change);
  for (const auto& [name, counter] : kPacketCounters)
    EXPECT_EQ(shared.*counter, kOutputCount * single.*counter) << name;
}

}  // namespace
}  // namespace feedrelay::lab
