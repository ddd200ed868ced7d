#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

// Returns what a relay with more demand than its uplink's rate sends if each poll is `lateness` late, as a fraction of
// that rate.
double measure_uplink_use(Duration lateness) {
  constexpr DataRate kUplinkRate = DataRate::from_mbps(30);
  constexpr size_t kPayloadBytes = 1316;
  TestRelay relay;
  relay.feed.set_parameters({2500ms, DataRate::from_mbps(4)});
  relay.scheduler.set_uplink_rate(kUplinkRate);
  relay.receive_progress(relay.make_progress());
  for (int index = 0; index < 400; ++index)
    relay.receive_packet(relay.published_end++, relay.get_wall_time(), kPayloadBytes);
  relay.receive_progress(relay.make_progress());
  std::array<TestRelay::Downstream*, 12> peers{};
  for (TestRelay::Downstream*& peer : peers) peer = &relay.add_downstream(true);
  for (TestRelay::Downstream* peer : peers) relay.receive_report(*peer, relay.make_report());
  const Instant start_time = relay.now;
  while (relay.now < start_time + 600ms) {
    const Instant deadline = relay.scheduler.poll(relay.now);
    if (deadline > relay.now) relay.now = deadline + lateness;
  }
  size_t packet_count = 0;
  for (const TestRelay::Downstream* peer : peers) packet_count += peer->connection.packets.size();
  return static_cast<double>(packet_count * (kPayloadBytes + kMediaOverheadBytes)) /
         kUplinkRate.get_bytes(relay.now - start_time);
}

TEST(LatePolls, AWaitForACoreCostsASlowUplinkNoRate) {
  for (const Duration lateness : {0ms, 35ms}) EXPECT_NEAR(measure_uplink_use(lateness), 1, 0.1);
}

}  // namespace
}  // namespace feedrelay
