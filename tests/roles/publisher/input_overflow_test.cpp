// A publisher whose host drops input, because a receive buffer is full.
#include <gtest/gtest-spi.h>

#include "tests/roles/venue_fixture.h"

namespace feedrelay {
namespace {

class InputOverflowTest : public StandbyTest {
 protected:
  InputOverflowTest() : StandbyTest({.has_standby = false}) { encode_for(2s); }

  // Drops 500 ms of input, and then publishes for `duration`.
  void overflow_input(Duration duration) {
    uint64_t last_number = 0;
    main_.encoder.get_payload = [&](uint64_t number) {
      last_number = number;
      return std::nullopt;
    };
    encode_for(500ms);
    main_.encoder = {};
    std::array<uint8_t, sizeof last_number> payload{};
    store_integer(payload.data(), last_number);
    const Instant now = network_.get_time();
    ASSERT_TRUE(main_.publisher &&
                main_.publisher->add_input(now, {.arrival_time = now, .payload = payload, .follows_overflow = true}));
    encode_for(duration);
  }

  void expect_epoch_after_each_overflow() {
    encode_for(1s);
    network_.run_for(kDelay + 1s);
    ASSERT_EQ(releases_.size(), main_.saved_payloads.size());
    for (size_t index = 1; index < releases_.size(); ++index) {
      EXPECT_EQ(releases_[index].header.epoch != releases_[index - 1].header.epoch,
                releases_[index].payload != releases_[index - 1].payload + 1)
          << releases_[index].payload;
    }
  }
};

TEST_F(InputOverflowTest, EachOverflowStartsAnEpochWhileThePreviousOnesAreRepaired) {
  overflow_input(100ms);
  for (int count = 0; count < 8; ++count) overflow_input(500ms);
  expect_epoch_after_each_overflow();
}

// An open bug: ingests accept one change of the epoch a second, or two after a pause.
TEST_F(InputOverflowTest, OverflowsThatRecurWithinASecondEachStartAnEpoch) {
  for (int count = 0; count < 4; ++count) overflow_input(50ms);
  EXPECT_NONFATAL_FAILURE(expect_epoch_after_each_overflow(), "header.epoch");
}

TEST_F(InputOverflowTest, RestartedIngestsGetThePacketsOfAllEpochs) {
  cut_off(kMain);
  encode_for(100ms);
  overflow_input(50ms);
  overflow_input(50ms);
  restart_ingest(kIngest0);
  restart_ingest(kIngest1);
  cut_links_.clear();
  expect_epoch_after_each_overflow();
}

}  // namespace
}  // namespace feedrelay
