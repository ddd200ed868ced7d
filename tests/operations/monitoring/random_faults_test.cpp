// The state and the report agree with a random schedule of faults and restarts.
#include "tests/operations/monitoring/record_network.h"

namespace feedrelay::records_test {
namespace {

enum class Fault : uint8_t { kBreak, kEncoder, kPublisher, kVenue, kBackbone, kEdge, kAccessLink, kCount };

constexpr std::array kCauses{"", "venue", "venue", "venue", "network", "network", "last_mile"};
constexpr Duration kRecoveryTime = 20s;

class RandomFaultsTest : public DeliveryRecordsTest, public testing::WithParamInterface<uint64_t> {
 protected:
  RandomFaultsTest() { random_ = Random(GetParam()); }

  void start_fault(Fault fault) {
    if (fault == Fault::kBreak) publishers_[0].state = PublisherState::kStopped;
    if (fault == Fault::kEncoder) publishers_[0].state = PublisherState::kEncoderSilent;
    if (fault == Fault::kPublisher) publishers_[0].state = PublisherState::kLost;
    if (fault == Fault::kVenue) keepers_.erase("a-ingest");
    if (fault == Fault::kEdge) keepers_.erase("b-edge");
  }

  void restart_random_nodes(Fault fault) {
    for (const std::string name : {"a-ingest", "a-gateway-0", "a-gateway-1", "b-gateway-0", "b-gateway-1"}) {
      if (!keepers_.contains(name) || random_.draw_fraction() < 0.5) continue;
      start_node(name);
      if (name == "a-ingest" && (fault == Fault::kBreak || fault == Fault::kPublisher)) publishers_.clear();
    }
  }

  void end_fault(Fault fault) {
    if (fault == Fault::kBreak || fault == Fault::kPublisher) publishers_ = {{"feed", {}, {random_.draw_bits()}}};
    publishers_[0].state = PublisherState::kSending;
    if (fault == Fault::kVenue) start_node("a-ingest");
    if (fault == Fault::kEdge) start_node("b-edge");
  }
};

TEST_P(RandomFaultsTest, EachGapHasTheLengthAndCauseOfItsFault) {
  std::vector<std::pair<std::string, double>> expected_gaps;
  for (int count = 0; count < 12; ++count) {
    const auto fault = static_cast<Fault>(random_.draw_bits() % static_cast<uint64_t>(Fault::kCount));
    const std::string cause = kCauses.at(static_cast<size_t>(fault));
    SCOPED_TRACE(fmt::format("fault {} of kind {}", count, static_cast<int>(fault)));
    const Instant start = now_;
    start_fault(fault);
    run_for(config_->delay);
    // A subscriber sees a fault one delay later, and cannot tell its cause.
    start_span(subscribers_[1], fault >= Fault::kEdge ? DeliveryState::kLastMile : DeliveryState::kNetwork);
    run_for(random_.draw_duration(2s, 20s));
    restart_random_nodes(fault);
    run_for(random_.draw_duration(10s, 20s));
    EXPECT_EQ(list_outages(), cause.empty() ? std::vector<std::string>{} : std::vector{cause + ": far"});
    end_fault(fault);
    if (!cause.empty()) expected_gaps.emplace_back(cause, to_seconds(now_ - start));
    run_for(config_->delay);
    start_span(subscribers_[1], DeliveryState::kDelivering);
    run_for(kRecoveryTime);
    EXPECT_THAT(list_outages(), IsEmpty());
    EXPECT_TRUE(create_view().is_current);
  }
  const json gaps = create_report({.client = "far"})["gaps"];
  ASSERT_EQ(gaps.size(), expected_gaps.size()) << gaps.dump(1);
  for (size_t index = 0; index < gaps.size(); ++index) {
    EXPECT_EQ(gaps[index]["cause"], expected_gaps[index].first) << index;
    EXPECT_NEAR(gaps[index]["seconds"], expected_gaps[index].second, 0.3) << index;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace feedrelay::records_test
