#include "roles/operator/revocation_client.h"

#include <gtest/gtest.h>

#include "tests/support/test_endpoint.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

using enum CertificateState;
using enum RevocationClient::Outcome;

const std::string kSerial = "0123456789abcdef";

// The credentials of `client` are the operator's.
class RevocationClientTest : public testing::Test, protected EndpointPair {
 protected:
  void start_client(const Revocation& entry) {
    ASSERT_TRUE(operator_list_.add_entries({&entry, 1}));
    client.host.node = &revocation_client_.emplace(make_environment(client.host, client.credentials),
                                                   std::vector<NodeContact>{{"server", server.host.addresses}},
                                                   std::vector{entry.serial});
  }
  bool finishes_with(RevocationClient::Outcome outcome, Duration timeout = 20s) {
    return network.run_until([&] { return revocation_client_->is_finished(); }, timeout) &&
           revocation_client_->list_nodes(outcome).size() == 1;
  }

  RevocationList& operator_list_ = client.credentials.get_revocations();
  RevocationList& node_list_ = server.credentials.get_revocations();
  std::optional<RevocationClient> revocation_client_;
};

TEST_F(RevocationClientTest, ALongListTakesNoLongerThanAnEmptyOne) {
  network.one_way_delay = 75ms;
  const std::vector<Revocation> entries = sign_revocations(1000);
  ASSERT_TRUE(operator_list_.add_entries(entries) && node_list_.add_entries(entries));
  start_client(sign_revocation({kSerial}));
  EXPECT_TRUE(finishes_with(kConfirmed, 7 * network.one_way_delay));
  EXPECT_TRUE(node_list_.is_denied(kSerial));
}

TEST_F(RevocationClientTest, ADistantNodeConfirms) {
  network.one_way_delay = 400ms;
  start_client(sign_revocation({kSerial}));
  EXPECT_TRUE(finishes_with(kConfirmed));
}

TEST_F(RevocationClientTest, ANodeAlsoGetsTheEarlierEntriesThatItLacks) {
  ASSERT_TRUE(operator_list_.add_entries(sign_revocations(200)));
  start_client(sign_revocation({kSerial}));
  EXPECT_TRUE(finishes_with(kConfirmed));
  EXPECT_EQ(node_list_.get_size(), 201U);
}

TEST_F(RevocationClientTest, ANodeConfirmsOnlyOnceTheEntryIsStored) {
  node_list_.set_listener([] {});
  start_client(sign_revocation({kSerial}));
  EXPECT_FALSE(finishes_with(kConfirmed, 4s));
  node_list_.record_storage_result(node_list_.get_size(), true);
  EXPECT_TRUE(finishes_with(kConfirmed));
}

TEST_F(RevocationClientTest, AFailedWriteIsNoConfirmation) {
  node_list_.set_listener([&] { node_list_.record_storage_result(node_list_.get_size(), false); });
  start_client(sign_revocation({kSerial}));
  EXPECT_TRUE(finishes_with(kNotStored));
}

TEST_F(RevocationClientTest, TheRevokedNodeIsNoConfirmation) {
  start_client(sign_revocation({server.credentials.get_identity().serial, kRevoked, true}));
  EXPECT_TRUE(finishes_with(kRevokedNode));
}

TEST_F(RevocationClientTest, AResumptionThatAnUnsignedRevocationOverridesIsNoConfirmation) {
  server.endpoint->set_revoked_serials(network.get_time(), {kSerial});
  start_client(sign_revocation({kSerial, kResumed}));
  EXPECT_TRUE(finishes_with(kOverridden));
}

TEST_F(RevocationClientTest, TheOperatorLearnsOfANewerEntry) {
  const Revocation resumption = sign_revocation({kSerial, kResumed, false, 2});
  ASSERT_TRUE(node_list_.add_entries({&resumption, 1}));
  start_client(sign_revocation({kSerial, kSuspended, false, 1}));
  EXPECT_TRUE(finishes_with(kConfirmed));
  EXPECT_EQ(operator_list_.find_entry(kSerial), resumption);
}

}  // namespace
}  // namespace feedrelay
