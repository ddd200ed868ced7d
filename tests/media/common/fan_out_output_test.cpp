#include "media/common/fan_out_output.h"

#include <gtest/gtest.h>

#include <future>

#include "tests/media/input_recorder.h"

namespace feedrelay {
namespace {

// Its sends block until `unblock` is set.
class BlockingTransport final : public DecoderTransport {
 public:
  std::vector<DecoderId> list_decoders() const override { return {1}; }
  SendResult send_payload(DecoderId /*decoder*/, const Payload& payload) override {
    is_unblocked_.wait();
    if (result == SendResult::kSent) payloads.emplace_back(payload.bytes.begin(), payload.bytes.end());
    last_release_time = payload.release_time;
    return result;
  }
  std::optional<Duration> get_max_send_delay() const override { return 1h; }
  std::vector<DecoderId> finish() override { return list_decoders(); }

  std::promise<void> unblock;
  SendResult result = SendResult::kSent;
  std::vector<Buffer> payloads;
  Instant last_release_time;

 private:
  std::future<void> is_unblocked_ = unblock.get_future();
};

class FanOutOutputTest : public testing::Test {
 protected:
  std::unique_ptr<BlockingTransport> owner_ = std::make_unique<BlockingTransport>();
  BlockingTransport& transport_ = *owner_;
  FanOutOutput output_{std::move(owner_)};
};

TEST_F(FanOutOutputTest, AWriteReturnsWhileTheLibraryBlocksAndKeepsItsReleaseTime) {
  const std::vector<Buffer> payloads = create_numbered_payloads(10);
  EXPECT_EQ(write_payloads(output_, payloads), payloads.size());
  EXPECT_TRUE(output_.is_connected(read_monotonic_clock()));
  const Instant unblock_time = read_monotonic_clock();
  transport_.unblock.set_value();
  EXPECT_TRUE(output_.finish());
  EXPECT_EQ(transport_.payloads, payloads);
  EXPECT_LT(transport_.last_release_time, unblock_time);
  EXPECT_EQ(output_.get_dropped_count(), 0);
  EXPECT_EQ(output_.get_drop_bounds(), DropBounds{});
}

TEST_F(FanOutOutputTest, RefusesWritesWhenItsQueueIsFullAndCountsWhatExpiresThere) {
  transport_.result = DecoderTransport::SendResult::kExpired;
  size_t taken_count = 0;
  for (int round = 0; round < 100; ++round) taken_count += write_payloads(output_, create_numbered_payloads(1000, 8));
  EXPECT_LT(taken_count, 20'000);
  transport_.unblock.set_value();
  EXPECT_TRUE(output_.finish());
  EXPECT_EQ(output_.get_dropped_count(), taken_count);
}

}  // namespace
}  // namespace feedrelay
