// The time that link messages wait in the socket of a host that is short of CPU time is no part of the clock offset.
#include <gtest/gtest.h>

#include "tests/support/test_link.h"

namespace feedrelay {
namespace {

constexpr Duration kOneWayDelay = 10ms;
constexpr Duration kSocketWait = 62ms;

class BackloggedNetwork final : public Network {
 public:
  void send(const Route& /*route*/, std::span<const Datagram> /*datagrams*/) override {}
  Duration get_receive_wait() const override { return wait; }

  Duration wait = kSocketWait;
};

class SocketWaitTest : public testing::Test {
 protected:
  SocketWaitTest() {
    relay_.upstream_connection.environment.network = &network_;
    relay_.upstream.attach(relay_.now, &relay_.upstream_connection);
  }

  // Returns the offset of the publisher's clock, whose true value is zero, after the link's first progress message.
  Duration measure_clock_offset(Duration local_wait, Duration upstream_wait, Duration upstream_error = 0s) {
    network_.wait = local_wait;
    LinkProgress progress = relay_.make_progress();
    progress.echo = Echo{relay_.now - upstream_wait - kOneWayDelay, relay_.now};
    progress.echo_wait_ms = static_cast<uint16_t>((upstream_wait + upstream_error) / 1ms);
    relay_.now += kOneWayDelay + local_wait;
    EXPECT_TRUE(relay_.receive_progress(progress));
    const Epoch* epoch = relay_.feed.find_epoch(relay_.epoch);
    return epoch != nullptr ? epoch->get_info().clock_offset : 1h;
  }

  BackloggedNetwork network_;
  TestRelay relay_;
};

TEST_F(SocketWaitTest, AWaitAtTheUpstreamMakesNoSlotEarly) { EXPECT_EQ(measure_clock_offset(0s, kSocketWait), 0s); }

TEST_F(SocketWaitTest, ALocalWaitMakesNoSlotLate) { EXPECT_EQ(measure_clock_offset(kSocketWait, 0s), 0s); }

TEST_F(SocketWaitTest, AWaitThatExceedsTheRoundTripMovesNoSlot) { EXPECT_EQ(measure_clock_offset(0s, 0s, 1s), 0s); }

TEST_F(SocketWaitTest, TheEchoOfAReportHasItsWait) {
  TestRelay::Downstream& downstream = relay_.add_downstream(false);
  downstream.connection.environment.network = &network_;
  const Instant read_time = relay_.now;
  ASSERT_TRUE(relay_.receive_report(downstream, relay_.make_report()));
  relay_.run_for(100ms);
  ASSERT_FALSE(downstream.connection.messages.empty());
  const LinkProgress progress = decode_message<LinkProgress>(downstream.connection.messages.back()).value();
  EXPECT_EQ(progress.echo.value().receive_time, read_time);
  EXPECT_EQ(progress.echo_wait_ms, 62);
}

}  // namespace
}  // namespace feedrelay
