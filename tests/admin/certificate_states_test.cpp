#include "admin/certificate_states.h"

#include <gtest/gtest.h>

#include "tests/support/test_credentials.h"

namespace feedrelay {
namespace {

TEST(CertificateStates, EachChangeTakesEffectWhetherOrNotTheGrantRecordIsAtHand) {
  using enum CertificateState;
  const std::vector<std::string> serials{"0123456789abcdef"};
  NetworkConfig config;
  for (const auto& [state, has_record] : {std::pair{kSuspended, true}, {kResumed, false}, {kSuspended, true}}) {
    const std::vector<GrantRecord> records(has_record ? 1 : 0, {.name = "holder", .serial = serials[0]});
    config.revocations.push_back(
        sign_state_changes(get_test_authority(), config, records, serials, state, kTestStartWallTime).at(0));
    EXPECT_EQ(find_certificate_state(config, serials[0]), state);
  }
}

}  // namespace
}  // namespace feedrelay
