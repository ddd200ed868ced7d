#include "core/security/srt_grant.h"

#include <gtest/gtest.h>

#include "core/security/revocation_list.h"

namespace feedrelay {
namespace {

class SrtGrantTest : public testing::Test {
 protected:
  Credentials issue(const std::string& name, bool is_node, std::vector<std::string> feeds = {}) const {
    const Identity identity{name, is_node, {.subscribe_feeds = std::move(feeds)}, "", WallTime(500'000h)};
    return Credentials::load(authority_.issue(identity).value()).value();
  }

  Authority authority_ = Authority::generate();
  Credentials holder_ = issue("holder", false, {"match-*"});
  std::vector<Credentials> edges_{issue("edge-1", true), issue("edge-2", true)};
  Revocation entry_ = seal_srt_grant(authority_, holder_, edges_).value();
};

TEST_F(SrtGrantTest, OnlyItsEdgesOpenIt) {
  for (const Credentials& edge : edges_) {
    const SrtGrant grant = open_srt_grant(entry_, edge).value();
    EXPECT_EQ(grant.credentials.get_identity().serial, holder_.get_identity().serial);
    EXPECT_EQ(grant.passphrase, derive_srt_passphrase(holder_));
  }
  EXPECT_FALSE(open_srt_grant(entry_, issue("edge-3", true)));
  EXPECT_FALSE(open_srt_grant(entry_, issue("edge-1", true)));
}

TEST_F(SrtGrantTest, ItIsSignedAndNeitherReplacesNorHidesASuspension) {
  RevocationList& list = edges_[0].get_revocations();
  Revocation altered = entry_;
  altered.srt_grant.back() ^= 1;
  EXPECT_FALSE(list.add_entries({&altered, 1}));

  Revocation suspension{.serial = entry_.serial, .state = CertificateState::kSuspended};
  suspension.signature = authority_.sign_bytes(suspension.encode_signed_bytes());
  ASSERT_TRUE(list.add_entries(std::array{suspension, entry_}));
  EXPECT_TRUE(list.is_denied(holder_.get_identity()));
  EXPECT_EQ(list.list_srt_grants("holder"), std::vector{entry_});
  EXPECT_TRUE(list.list_srt_grants("hold").empty());
}

TEST_F(SrtGrantTest, TooManyFeedPatternsAreAnError) {
  EXPECT_TRUE(seal_srt_grant(authority_, issue("holder", false, {50, "match-123"}), edges_));
  EXPECT_FALSE(seal_srt_grant(authority_, issue("holder", false, {80, "match-123"}), edges_));
}

}  // namespace
}  // namespace feedrelay
