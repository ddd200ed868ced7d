#include "operations/admin/certificate_states.h"

#include <gtest/gtest.h>

#include "tests/support/test_credentials.h"

namespace feedrelay {
namespace {

using enum CertificateState;

class CertificateStatesTest : public testing::Test {
 protected:
  void change_state(const StateTarget& target, CertificateState state, bool has_record = true) {
    const std::vector<GrantRecord> records(has_record ? 1 : 0, {.name = recorded_.name, .serial = recorded_.serial});
    for (const Revocation& entry :
         CertificateStates(config_).sign_changes(get_test_authority(), records, target, state, now_))
      config_.revocations.push_back(entry);
  }
  std::optional<CertificateState> find_state(const Identity& certificate) const {
    return CertificateStates(config_).find_state(certificate);
  }
  Identity issue_certificate(const std::string& serial) const {
    Identity identity{.name = "holder", .serial = serial};
    identity.issue_time = CertificateStates(config_).choose_issue_time(identity, now_);
    return identity;
  }

  NetworkConfig config_;
  WallTime now_ = kTestStartWallTime + 100ms;
  const Identity recorded_ = issue_certificate("0123456789abcdef");
  const Identity unrecorded_ = issue_certificate("1123456789abcdef");
  const StateTarget name_target_{{recorded_}, "holder"};
};

TEST_F(CertificateStatesTest, EachChangeTakesEffectWhetherOrNotTheGrantRecordIsAtHand) {
  for (const auto& [state, has_record] : {std::pair{kSuspended, true}, {kResumed, false}, {kSuspended, true}}) {
    change_state({{recorded_}}, state, has_record);
    EXPECT_EQ(find_state(recorded_), state);
  }
}

TEST_F(CertificateStatesTest, ARepeatedSuspensionSupersedesAResumptionThatTheFileHasLost) {
  change_state({{recorded_}}, kSuspended);
  now_ += 1s;
  change_state({{recorded_}}, kResumed);
  const Revocation resumption = config_.revocations.back();
  config_.revocations.pop_back();
  now_ += 1s;
  change_state({{recorded_}}, kSuspended);
  EXPECT_TRUE(config_.revocations.back().supersedes(resumption));
}

TEST_F(CertificateStatesTest, ANameCoversUnrecordedCertificatesButNoLaterOnesAndNoNodes) {
  change_state(name_target_, kRevoked);
  EXPECT_EQ(find_state(unrecorded_), kRevoked);
  EXPECT_EQ(find_state({.name = "holder", .is_node = true}), std::nullopt);
  now_ -= 1h;
  const Identity successor = issue_certificate("2123456789abcdef");
  EXPECT_EQ(find_state(successor), std::nullopt);

  now_ += 2h;
  change_state({.certificates = {issue_certificate("3123456789abcdef")}, .name = "holder"}, kSuspended);
  EXPECT_EQ(find_state(successor), kSuspended);
  EXPECT_EQ(find_state(unrecorded_), kRevoked);
}

TEST_F(CertificateStatesTest, TheLaterOfTheChangesByNameAndBySerialCounts) {
  change_state(name_target_, kSuspended);
  change_state({{recorded_}}, kResumed);
  EXPECT_EQ(find_state(recorded_), kResumed);
  EXPECT_EQ(find_state(unrecorded_), kSuspended);
  change_state(name_target_, kResumed);
  EXPECT_EQ(find_state(unrecorded_), kResumed);
  change_state({{recorded_}}, kSuspended);
  EXPECT_EQ(find_state(recorded_), kSuspended);
}

}  // namespace
}  // namespace feedrelay
