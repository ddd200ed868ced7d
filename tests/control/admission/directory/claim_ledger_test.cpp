#include "control/admission/directory/claim_ledger.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

class ClaimLedgerTest : public testing::Test {
 protected:
  // Returns the edges at which a claim ends.
  std::vector<uint64_t> notify(uint64_t edge, uint64_t id, ClaimKind kind, ClaimOrigin origin) {
    std::vector<uint64_t> edges;
    for (const auto& revocation : ledger.apply_notice(now, PeerId{edge}, {{kHolder, 0, id}, kind, origin})) {
      if (revocation.max_kind != ClaimKind::kRepair) edges.push_back(static_cast<uint64_t>(revocation.edge));
    }
    return edges;
  }
  void admit_and_end(uint64_t id) {
    notify(1, id, ClaimKind::kPrimary, ClaimOrigin::kBudget);
    notify(1, id, ClaimKind::kStandby, ClaimOrigin::kEarlierNotice);
  }
  bool is_honoured(uint64_t id) { return notify(2, id, ClaimKind::kPrimary, ClaimOrigin::kTicket).empty(); }

  static constexpr HolderKey kHolder = 7;
  ClaimLedger ledger;
  Instant now;
};

TEST_F(ClaimLedgerTest, CopiesOfATicketRevokeItsOldestClaims) {
  notify(1, 0, ClaimKind::kPrimary, ClaimOrigin::kBudget);
  EXPECT_TRUE(notify(2, 0, ClaimKind::kPrimary, ClaimOrigin::kTicket).empty());
  EXPECT_TRUE(notify(3, 0, ClaimKind::kPrimary, ClaimOrigin::kTicket).empty());
  EXPECT_EQ(ledger.audit_subscriptions(now).size(), 2);  // All but one primary claim are demoted.
  EXPECT_TRUE(notify(4, 0, ClaimKind::kRepair, ClaimOrigin::kTicket).empty());
  EXPECT_EQ(notify(5, 0, ClaimKind::kRepair, ClaimOrigin::kTicket), std::vector<uint64_t>{1});
  EXPECT_EQ(notify(6, 0, ClaimKind::kRepair, ClaimOrigin::kTicket), std::vector<uint64_t>{2});
  EXPECT_EQ(ledger.count_subscriptions(kHolder), 1);
}

TEST_F(ClaimLedgerTest, ALowerLimitSuspendsTheNewestSubscriptionAfterAFailoverOfTheOldest) {
  for (const uint32_t previous_limit : {0U, 2U}) {
    ledger = {};
    for (const uint32_t limit : {previous_limit, 1U}) {
      for (const auto& [id, admission_time, start_time] : {std::tuple(0U, 10s, 30s), std::tuple(1U, 20s, 20s)}) {
        ledger.apply_notice(now, PeerId{1},
                            {.subscription = {kHolder, 0, id},
                             .kind = ClaimKind::kPrimary,
                             .origin = ClaimOrigin::kTicket,
                             .max_subscriptions = limit,
                             .admission_time = WallTime{admission_time},
                             .start_time = WallTime{start_time}});
      }
    }
    const std::vector<ClaimLedger::Revocation> revocations = ledger.audit_limit(now, kHolder);
    ASSERT_EQ(revocations.size(), 1U);
    EXPECT_EQ(revocations[0].subscription, (SubscriptionKey{kHolder, 0, 1}));
  }
}

TEST_F(ClaimLedgerTest, RepairClaimsDoNotRevokeTheOnlyPrimaryClaim) {
  notify(1, 0, ClaimKind::kPrimary, ClaimOrigin::kBudget);
  for (uint64_t edge = 2; edge <= 4; ++edge)
    EXPECT_TRUE(notify(edge, 0, ClaimKind::kRepair, ClaimOrigin::kTicket).empty());
  EXPECT_EQ(notify(5, 0, ClaimKind::kRepair, ClaimOrigin::kTicket), std::vector<uint64_t>{2});
}

TEST_F(ClaimLedgerTest, EndsASilentClaimBeforeOneWithAnOlderNotice) {
  notify(1, 0, ClaimKind::kPrimary, ClaimOrigin::kBudget);
  notify(2, 0, ClaimKind::kPrimary, ClaimOrigin::kTicket);
  for (uint64_t edge = 3; edge <= 4; ++edge) notify(edge, 0, ClaimKind::kRepair, ClaimOrigin::kTicket);
  ledger.apply_notice(now, PeerId{1}, {.subscription = {kHolder, 0, 0}, .kind = ClaimKind::kRepair, .is_silent = true});
  EXPECT_EQ(notify(5, 0, ClaimKind::kRepair, ClaimOrigin::kTicket), std::vector<uint64_t>{1});
}

TEST_F(ClaimLedgerTest, KeepsAsManyEndedTicketsValidAsWereAdmittedAtOneTime) {
  for (uint64_t id = 0; id < 3; ++id) admit_and_end(id);
  EXPECT_FALSE(is_honoured(0));
  // The end of the revoked claim does not restore the ticket.
  notify(2, 0, ClaimKind::kStandby, ClaimOrigin::kEarlierNotice);
  EXPECT_FALSE(is_honoured(0));
  EXPECT_FALSE(is_honoured(1));
  EXPECT_TRUE(is_honoured(2));
}

TEST_F(ClaimLedgerTest, OneLaterConnectionOfAReceiverTakesOverTheAdmissionOfOneThatHasFailed) {
  const WallTime admission_time{1h};
  const auto transfer_admission = [&](uint64_t receiver_id, uint64_t connection_id) {
    const SubscriptionKey key{kHolder, 0, receiver_id << 32 | connection_id};
    ledger.transfer_admission(now, key);
    return ledger.find_admission_time(now, key, 1);
  };
  ledger.apply_notice(now, PeerId{1},
                      {.subscription = {kHolder, 0, uint64_t{5} << 32},
                       .kind = ClaimKind::kPrimary,
                       .origin = ClaimOrigin::kBudget,
                       .admission_time = admission_time});
  EXPECT_FALSE(transfer_admission(5, 1));  // A backup connection.
  ledger.mark_edge_down(PeerId{1}, now);
  EXPECT_FALSE(transfer_admission(6, 2));
  EXPECT_EQ(transfer_admission(5, 2), admission_time);
  EXPECT_EQ(transfer_admission(5, 2), admission_time);
  EXPECT_TRUE(is_honoured(uint64_t{5} << 32 | 2));
  EXPECT_FALSE(transfer_admission(5, 3));
  EXPECT_EQ(ledger.count_subscriptions(kHolder), 1);
}

TEST_F(ClaimLedgerTest, NewCoordinatorHonoursEveryTicketAfterAnOutage) {
  for (uint64_t id = 0; id < 10; ++id) notify(1, id, ClaimKind::kStandby, ClaimOrigin::kEarlierNotice);
  for (uint64_t id = 0; id < 20; ++id) EXPECT_TRUE(is_honoured(id)) << id;
}

TEST_F(ClaimLedgerTest, RenewalOfAClaimIsNeverRevoked) {
  for (uint64_t id = 0; id < 2; ++id) admit_and_end(id);
  EXPECT_TRUE(notify(2, 0, ClaimKind::kPrimary, ClaimOrigin::kEarlierNotice).empty());
}

TEST_F(ClaimLedgerTest, ForgetsASubscriptionOnceItsTicketHasExpired) {
  notify(1, 0, ClaimKind::kPrimary, ClaimOrigin::kBudget);
  ledger.expire_subscriptions(now + 5min);
  EXPECT_EQ(ledger.count_subscriptions(kHolder), 1);
  ledger.expire_subscriptions(now + 6min);
  EXPECT_EQ(ledger.count_subscriptions(kHolder), 0);
}

TEST_F(ClaimLedgerTest, EndedSubscriptionsDoNotVoidOneThatAnOutageHasInterrupted) {
  notify(1, 0, ClaimKind::kPrimary, ClaimOrigin::kBudget);
  ledger.apply_notice(now, PeerId{1}, {.subscription = {kHolder, 0, 0}, .is_silent = true});
  for (uint64_t id = 1; id < 5; ++id) admit_and_end(id);
  EXPECT_TRUE(is_honoured(0));
}

TEST_F(ClaimLedgerTest, DemotesThePrimaryClaimWithTheLowerGenerationUntilItsEdgeReportsThat) {
  ClaimNotice older{.subscription = {kHolder, 0, 0}, .kind = ClaimKind::kPrimary, .generation = 1};
  ClaimNotice newer = older;
  newer.generation = 2;
  EXPECT_TRUE(ledger.apply_notice(now, PeerId{2}, newer).empty());
  for (const auto& revocations : {ledger.apply_notice(now, PeerId{1}, older), ledger.audit_subscriptions(now + 2s)}) {
    ASSERT_EQ(revocations.size(), 1);
    EXPECT_EQ(revocations[0].edge, PeerId{1});
    EXPECT_EQ(revocations[0].max_kind, ClaimKind::kRepair);
    EXPECT_EQ(revocations[0].generation, 1);
  }
  older.kind = ClaimKind::kRepair;
  ledger.apply_notice(now + 3s, PeerId{1}, older);
  EXPECT_TRUE(ledger.audit_subscriptions(now + 4s).empty());
}

TEST_F(ClaimLedgerTest, RepeatedVoidTicketSparesALaterAdmission) {
  const SubscriptionKey key{kHolder, 0, 0};
  ledger.apply_notice(now, PeerId{1}, {.subscription = key, .admission_time = WallTime{1s}, .is_ticket_void = true});
  ClaimNotice notice{
      .subscription = key, .kind = ClaimKind::kPrimary, .origin = ClaimOrigin::kTicket, .admission_time = WallTime{1s}};
  EXPECT_EQ(ledger.apply_notice(now, PeerId{2}, notice).size(), 1);
  notice.admission_time = WallTime{2s};
  EXPECT_TRUE(ledger.apply_notice(now, PeerId{2}, notice).empty());
  EXPECT_FALSE(ledger.is_ticket_void(key));
}

}  // namespace
}  // namespace feedrelay
