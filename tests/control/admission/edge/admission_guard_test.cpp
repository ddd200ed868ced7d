// Clients that do not follow the protocol, and the tickets that prove admission.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "control/admission/protocol/admission_ticket.h"
#include "tests/control/admission/edge/edge_fixture.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

Identity make_holder(const std::string& name, uint32_t max_subscriptions = 0) {
  return {name, false, {.subscribe_feeds = {"*"}, .max_subscriptions = max_subscriptions}, "serial-" + name};
}

ClaimReply send_claim(EdgeFixture& fixture, PeerId peer, const Claim& claim) {
  fixture.edge->receive_message(fixture.now, peer, encode_message(claim));
  fixture.advance_time(10ms);
  return decode_message<ClaimReply>(fixture.edge_host.last_messages.at(peer)).value();
}

Claim make_claim(uint64_t subscription_id, const ClaimReply& admission = {}) {
  return {1, ClaimKind::kPrimary, "a", subscription_id, admission.ticket, admission.ticket_expiry};
}

size_t count_subscriptions(const EdgeFixture& fixture) {
  return fixture.edge->get_status(fixture.now).edges[0].subscription_count;
}

// The budget of 9.6 Mbit/s admits no newcomer, and the edge has room for one failover.
constexpr double kFailoverOnlyMbps = 12;

ClaimReply obtain_ticket() {
  EdgeFixture issuer(100);
  return send_claim(issuer, issuer.connect_peer(make_holder("alice")), make_claim(7));
}

TEST(AdmissionGuard, ClientThatSkipsTheDirectoryStillMeetsTheBudgetAndItsGrant) {
  EdgeFixture fixture(kFailoverOnlyMbps);
  EXPECT_EQ(send_claim(fixture, fixture.connect_peer(make_holder("alice")), make_claim(1)).denial, Denial::kRegionFull);
  const PeerId outsider = fixture.connect_peer({.name = "bob", .grant = {.subscribe_feeds = {"b"}}});
  EXPECT_EQ(send_claim(fixture, outsider, make_claim(2)).denial, Denial::kForbidden);
  EXPECT_TRUE(fixture.edge_host.permitted_feeds.empty());
}

TEST(AdmissionGuard, EdgeRefusesAGrantOfAnotherRegion) {
  EdgeFixture fixture(100);
  Identity holder = make_holder("alice");
  holder.grant.region = "elsewhere";
  EXPECT_EQ(send_claim(fixture, fixture.connect_peer(holder), make_claim(1)).denial, Denial::kWrongRegion);
  EXPECT_TRUE(fixture.edge_host.permitted_feeds.empty());
}

// Release 0.1.0 has signed such grants. `feedrelay grants` flags them.
TEST(AdmissionGuard, EdgeAdmitsAGrantThatNamesNoRegion) {
  EdgeFixture fixture(100);
  const ClaimReply reply = send_claim(fixture, fixture.connect_peer(make_holder("alice")), make_claim(1));
  EXPECT_EQ(reply.denial, Denial::kNone);
}

TEST(AdmissionGuard, EdgeAdmitsOnceThePacketsFromBeforeTheGrantHaveExpired) {
  EdgeFixture fixture(100);
  Identity holder = make_holder("alice");
  holder.grant.not_before = kTestStartWallTime + 1s;
  while (fixture.now < Instant{1s + fixture.config.delay}) {
    EXPECT_EQ(send_claim(fixture, fixture.connect_peer(holder), make_claim(1)).denial, Denial::kGrantNotStarted);
  }
  EXPECT_TRUE(fixture.edge_host.permitted_feeds.empty());
  EXPECT_EQ(send_claim(fixture, fixture.connect_peer(holder), make_claim(1)).denial, Denial::kNone);
}

TEST(AdmissionGuard, RepairClaimNeedsATicket) {
  EdgeFixture fixture(100);
  const PeerId peer = fixture.connect_peer(make_holder("alice"));
  EXPECT_NE(send_claim(fixture, peer, {1, ClaimKind::kRepair, "a"}).denial, Denial::kNone);
  EXPECT_TRUE(fixture.edge_host.permitted_feeds.empty());
}

TEST(AdmissionGuard, RepairClaimGetsOnlySpareCapacityAndOpensNoFeedOnASaturatedEdge) {
  Claim claim = make_claim(7, obtain_ticket());
  for (const bool is_saturated : {false, true}) {
    EdgeFixture fixture(100);
    fixture.edge_host.utilization = is_saturated ? 1 : 0;
    for (int step = 0; step < 20; ++step) fixture.advance_time(100ms);
    const PeerId peer = fixture.connect_peer(make_holder("alice"));
    for (const ClaimKind kind : {ClaimKind::kRepair, ClaimKind::kPrimary}) {
      claim.kind = kind;
      EXPECT_EQ(send_claim(fixture, peer, claim).denial, Denial::kNone);
      EXPECT_EQ(fixture.edge_host.permitted_feeds[peer], kind == ClaimKind::kRepair && is_saturated ? "" : "a");
      EXPECT_EQ(fixture.edge_host.service_terms[peer].is_guaranteed, kind == ClaimKind::kPrimary);
    }
  }
}

TEST(AdmissionGuard, LateGatewaysPreventNoFailover) {
  Claim claim = make_claim(7, obtain_ticket());
  for (const ClaimKind kind : {ClaimKind::kRepair, ClaimKind::kMove}) {
    EdgeFixture fixture(100);
    fixture.edge_host.has_gateway_shortage = true;
    for (int step = 0; step < 20; ++step) fixture.advance_time(100ms);
    const PeerId peer = fixture.connect_peer(make_holder("alice"));
    claim.kind = kind;
    EXPECT_FALSE(send_claim(fixture, peer, claim).is_saturated);
    EXPECT_EQ(fixture.edge_host.permitted_feeds[peer], "a");
    EXPECT_EQ(send_claim(fixture, fixture.connect_peer(make_holder("bob")), make_claim(8)).denial,
              Denial::kCpuSaturated);
  }
}

TEST(AdmissionGuard, TicketIsBoundToCertificateFeedSubscriptionAndExpiry) {
  const Claim claim = make_claim(7, obtain_ticket());
  const auto get_denial = [](const std::string& holder, const Claim& sent, Duration age = 0s) {
    EdgeFixture fixture(kFailoverOnlyMbps);
    fixture.advance_time(age);
    return send_claim(fixture, fixture.connect_peer(make_holder(holder)), sent).denial;
  };
  EXPECT_EQ(get_denial("alice", claim), Denial::kNone);
  EXPECT_EQ(get_denial("bob", claim), Denial::kRegionFull);
  EXPECT_EQ(get_denial("alice", claim, 6min), Denial::kRegionFull);
  std::vector<Claim> altered(3, claim);
  altered[0].feed = "b";
  altered[1].subscription_id = 8;
  altered[2].ticket_expiry += 1h;
  for (const Claim& sent : altered) EXPECT_EQ(get_denial("alice", sent), Denial::kRegionFull);
}

TEST(AdmissionGuard, TicketIsRenewedWhileTheSubscriptionRuns) {
  EdgeFixture fixture(100);
  const PeerId peer = fixture.connect_peer(make_holder("alice"));
  const ClaimReply admission = send_claim(fixture, peer, make_claim(7));
  EXPECT_TRUE(send_claim(fixture, peer, make_claim(7, admission)).ticket.empty());
  fixture.now += 2h;
  const ClaimReply renewal = send_claim(fixture, peer, make_claim(7, admission));
  EXPECT_FALSE(renewal.ticket.empty());
  EXPECT_GT(renewal.ticket_expiry, admission.ticket_expiry + 1h);
}

TEST(AdmissionGuard, CopiedTicketReplacesTheEarlierClaim) {
  EdgeFixture fixture(100);
  const PeerId first = fixture.connect_peer(make_holder("alice"));
  const ClaimReply admission = send_claim(fixture, first, make_claim(7));
  send_claim(fixture, fixture.connect_peer(make_holder("alice")), make_claim(7, admission));
  EXPECT_EQ(count_subscriptions(fixture), 1);
  EXPECT_EQ(fixture.edge_host.permitted_feeds[first], "");
}

// Subscribes `count` times in turn, and returns claims with the tickets of the ended subscriptions.
std::vector<Claim> collect_tickets(EdgeFixture& fixture, const Identity& holder, uint64_t count) {
  std::vector<Claim> claims;
  for (uint64_t id = 0; id < count; ++id) {
    const PeerId peer = fixture.connect_peer(holder);
    claims.push_back(make_claim(id, send_claim(fixture, peer, make_claim(id))));
    EXPECT_FALSE(claims.back().ticket.empty());
    fixture.edge->remove_peer(fixture.now, peer, CloseReason::kClosedByPeer);
    fixture.advance_time(100ms);
  }
  return claims;
}

// Presents `claims` on one connection each, and renews them for 20 s. Returns the last denial of each.
std::vector<Denial> hold_claims(EdgeFixture& fixture, const Identity& holder, const std::vector<Claim>& claims) {
  std::vector<PeerId> peers(claims.size());
  for (PeerId& peer : peers) peer = fixture.connect_peer(holder);
  for (int round = 0; round < 20; ++round) {
    for (size_t index = 0; index < claims.size(); ++index)
      fixture.edge->receive_message(fixture.now, peers[index], encode_message(claims[index]));
    for (int step = 0; step < 20; ++step) fixture.advance_time(50ms);
  }
  std::vector<Denial> denials(claims.size());
  std::ranges::transform(peers, denials.begin(), [&](PeerId peer) {
    return decode_message<ClaimReply>(fixture.edge_host.last_messages.at(peer)).value().denial;
  });
  return denials;
}

TEST(AdmissionGuard, CollectedTicketsDoNotLiftTheSubscriptionLimit) {
  EdgeFixture fixture(1000);
  const Identity holder = make_holder("alice", 1);
  const std::vector<Denial> denials = hold_claims(fixture, holder, collect_tickets(fixture, holder, 30));
  EXPECT_EQ(count_subscriptions(fixture), 1);
  EXPECT_EQ(std::ranges::count(denials, Denial::kSubscriptionLimit), 29);
}

TEST(AdmissionGuard, TicketOfAReplacedSubscriptionMeetsTheSubscriptionLimit) {
  EdgeFixture fixture(1000);
  const Identity holder = make_holder("alice", 1);
  const Claim replaced = collect_tickets(fixture, holder, 1)[0];
  const Claim successor = make_claim(9, send_claim(fixture, fixture.connect_peer(holder), make_claim(9)));
  EXPECT_EQ(hold_claims(fixture, holder, {successor, replaced}),
            (std::vector{Denial::kNone, Denial::kSubscriptionLimit}));
  // The edge serves the ticket only once before it is revoked.
  EXPECT_EQ(fixture.edge->get_status(fixture.now).failover_requests, 2);
}

// The budget is 80 subscriptions, and 81 just after others have left. The edge has room for 85.
TEST(AdmissionGuard, CollectedTicketsOfAnUnlimitedGrantMeetTheBudget) {
  EdgeFixture fixture(1000);
  const Identity holder = make_holder("alice");
  const std::vector<Denial> denials = hold_claims(fixture, holder, collect_tickets(fixture, holder, 85));
  EXPECT_EQ(count_subscriptions(fixture), 81);
  EXPECT_EQ(std::ranges::count(denials, Denial::kRegionFull), 4);
}

TEST(AdmissionGuard, SubscriptionsReturnFromAnOutageToARegionThatHasFilledUp) {
  EdgeFixture fixture(1000);
  std::vector<Claim> claims;
  const auto subscribe = [&](uint64_t id) {
    const PeerId peer = fixture.connect_peer(make_holder("alice"));
    claims.push_back(make_claim(id, send_claim(fixture, peer, make_claim(id))));
  };
  for (uint64_t id = 0; id < 3; ++id) subscribe(id);
  for (int step = 0; step < 100; ++step) fixture.advance_time(100ms);
  ASSERT_EQ(count_subscriptions(fixture), 0);
  for (uint64_t id = 3; id < 83; ++id) subscribe(id);
  EXPECT_EQ(std::ranges::count(hold_claims(fixture, make_holder("alice"), claims), Denial::kNone), 83);
}

TEST(AdmissionGuard, ClaimThatOtherEdgesHaveReplacedIsDeniedForOneLease) {
  EdgeFixture fixture(100);
  const Identity holder = make_holder("alice");
  const PeerId peer = fixture.connect_peer(holder);
  const Claim claim = make_claim(7, send_claim(fixture, peer, make_claim(7)));
  const ClaimReportReply revocation{.replaced_claims = {{{get_holder_key(holder), get_feed_key("a"), 7}}}};
  fixture.edge->receive_message(fixture.now, EdgeFixture::kNodePeer, encode_message(revocation));
  EXPECT_EQ(send_claim(fixture, peer, claim).denial, Denial::kEdgeFull);
  EXPECT_EQ(count_subscriptions(fixture), 0);
  fixture.advance_time(9s);
  EXPECT_EQ(send_claim(fixture, peer, claim).denial, Denial::kNone);
}

TEST(AdmissionGuard, BurstOfCollectedTicketsDoesNotLiftTheSubscriptionLimit) {
  EdgeFixture fixture(1000);
  for (uint64_t id = 0; id < 30; ++id) {
    EdgeFixture issuer(100);
    const ClaimReply admission = send_claim(issuer, issuer.connect_peer(make_holder("alice", 1)), make_claim(id));
    const PeerId peer = fixture.connect_peer(make_holder("alice", 1));
    fixture.edge->receive_message(fixture.now, peer, encode_message(make_claim(id, admission)));
  }
  for (int step = 0; step < 10; ++step) fixture.advance_time(100ms);
  EXPECT_EQ(count_subscriptions(fixture), 1);
}

TEST(AdmissionGuard, SubscriptionWithOnlyARepairClaimCountsOnceTowardsTheLimit) {
  EdgeFixture fixture(1000);
  const auto subscribe = [&](uint64_t id) {
    const PeerId peer = fixture.connect_peer(make_holder("alice", 2));
    const ClaimReply admission = send_claim(fixture, peer, make_claim(id));
    Claim claim = make_claim(id, admission);
    claim.kind = ClaimKind::kRepair;
    send_claim(fixture, peer, claim);
    fixture.advance_time(100ms);
    return admission.denial;
  };
  EXPECT_EQ(subscribe(0), Denial::kNone);
  EXPECT_EQ(subscribe(1), Denial::kNone);
  EXPECT_EQ(subscribe(2), Denial::kSubscriptionLimit);
}

TEST(AdmissionGuard, RepairClaimsWithTicketsThatTheCoordinatorDoesNotKnowAreBounded) {
  EdgeFixture fixture(1000);
  const auto count_permissions = [&] {
    return std::ranges::count_if(fixture.edge_host.permitted_feeds,
                                 [](const auto& entry) { return !entry.second.empty(); });
  };
  std::map<PeerId, Claim> claims;
  const auto add_repair_claims = [&](size_t count) {
    for (size_t index = 0; index < count; ++index) {
      EdgeFixture issuer(100);
      const uint64_t id = claims.size();
      Claim claim = make_claim(id, send_claim(issuer, issuer.connect_peer(make_holder("alice", 1)), make_claim(id)));
      claim.kind = ClaimKind::kRepair;
      claims[fixture.connect_peer(make_holder("alice", 1))] = claim;
    }
    // Repetitions must not postpone the check.
    for (int step = 0; step < 100; ++step) {
      for (const auto& [peer, claim] : claims) fixture.edge->receive_message(fixture.now, peer, encode_message(claim));
      fixture.advance_time(10ms);
    }
  };
  add_repair_claims(4);
  EXPECT_EQ(count_permissions(), 1);
  add_repair_claims(26);
  EXPECT_EQ(count_permissions(), 1);
}

TEST(AdmissionGuard, OnlyEdgesReportAndOnlyGatewaysDecide) {
  EdgeFixture fixture(kFailoverOnlyMbps);
  const PeerId claimant = fixture.connect_peer(make_holder("alice"));
  fixture.edge->receive_message(fixture.now, claimant, encode_message(make_claim(1)));
  for (const Identity& identity : {make_holder("edge"), make_holder("gateway"), make_node_identity("ingest")}) {
    const PeerId peer = fixture.connect_peer(identity);
    fixture.edge->receive_message(fixture.now, peer,
                                  encode_message(EdgeReportReply{.sequence = 9, .decisions = {{1}}}));
    fixture.directory->receive_message(fixture.now, peer, encode_message(EdgeReport{99, kUnlimitedRate}));
  }
  EXPECT_EQ(count_subscriptions(fixture), 0);
  EXPECT_EQ(fixture.edge->get_status(fixture.now).invalid_messages, 3);
  EXPECT_EQ(fixture.directory->get_status(fixture.now).edges[0].uplink_rate, DataRate::from_mbps(kFailoverOnlyMbps));
}

TEST(Ticket, OnlyAnEdgeOfTheRegionWithAValidCertificateCanIssueOne) {
  NetworkConfig config;
  config.nodes = {{.name = "near", .region = "eu"}, {.name = "far", .region = "us"}, {"ingest", Role::kIngest, "eu"}};
  const TicketTerms terms{"serial", "a", "eu"};
  const Credentials verifier_credentials = issue_credentials(make_node_identity("verifier"));
  TicketAuthority verifier(verifier_credentials);
  const auto is_accepted = [&](const Credentials& issuer) {
    return verifier.verify_ticket(TicketAuthority(issuer).issue_ticket(terms), terms, config);
  };
  const Credentials near = issue_credentials(make_node_identity("near"));
  EXPECT_TRUE(is_accepted(near));
  EXPECT_TRUE(is_accepted(issue_credentials(make_node_identity("removed"))));
  EXPECT_FALSE(is_accepted(issue_credentials(make_node_identity("far"))));
  EXPECT_FALSE(is_accepted(issue_credentials(make_node_identity("ingest"))));
  EXPECT_FALSE(is_accepted(issue_credentials(make_client_identity("near"))));
  EXPECT_FALSE(is_accepted(issue_credentials(make_node_identity("near"), Authority::generate())));
  config.revoked_serials = {near.get_identity().serial};
  EXPECT_FALSE(is_accepted(near));
  config.revoked_serials.clear();
  const Revocation entry = sign_revocation({near.get_identity().serial});
  ASSERT_TRUE(verifier_credentials.get_revocations().add_entries({&entry, 1}));
  EXPECT_FALSE(is_accepted(near));
}

// Claims of any kind, in any order and from any number of connections.
RC_GTEST_PROP(AdmissionGuard, LoadStaysWithinTheUplinkAndMatchesThePermissions,
              (const std::vector<std::array<uint8_t, 3>>& steps)) {
  EdgeFixture fixture(50);
  std::map<uint8_t, Claim> claims;
  std::map<uint8_t, PeerId> peers;
  for (const auto& [client, kind, sequence] : steps) {
    const uint8_t index = client % 8;
    if (!peers.contains(index)) peers[index] = fixture.connect_peer(make_holder("alice"));
    Claim& claim = claims.try_emplace(index, make_claim(index % 6)).first->second;
    claim.kind = static_cast<ClaimKind>(kind % 4);
    claim.sequence = sequence;
    send_claim(fixture, peers[index], claim);
    const auto permitted_count = std::ranges::count_if(fixture.edge_host.permitted_feeds,
                                                       [](const auto& entry) { return !entry.second.empty(); });
    RC_ASSERT(count_subscriptions(fixture) <= std::min<size_t>(4, permitted_count));
  }
  for (const auto& [index, peer] : peers) fixture.edge->remove_peer(fixture.now, peer, CloseReason::kClosedByPeer);
  RC_ASSERT(count_subscriptions(fixture) == 0U);
}

TEST(AdmissionMessages, LargestReportsFitInOneMessage) {
  const BudgetRequest request{1ULL << 40, DataRate::from_mbps(1e5), UINT64_MAX, UINT32_MAX, UINT32_MAX};
  EdgeReport report{
      1ULL << 40,
      kUnlimitedRate,
      kUnlimitedRate,
      kUnlimitedRate,
      UINT32_MAX,
      true,
      true,
      UINT32_MAX,
      std::vector<FeedKey>(EdgeReport::kMaxFeeds, UINT32_MAX),
      std::vector(EdgeReport::kMaxRequests, request),
      kMaxEdgeReportInterval,
      kUnlimitedRate,
      Denial::kUplinkSaturated,
      kUnlimitedRate,
      WallTime::max(),
      kUnlimitedRate,
      {UINT64_MAX, UINT64_MAX},
      std::vector(DisplacementStep::kMaxCount, DisplacementStep{kUnlimitedRate, {{INT64_MIN, WallTime::max()}}}),
      UINT32_MAX};
  EXPECT_LE(encode_message(report).size(), kMaxMessageBytes);
  const SubscriptionKey key{UINT64_MAX, UINT32_MAX, UINT64_MAX};
  report.requests.resize(EdgeReport::kMaxRequests / 2);
  for (BudgetRequest& lookup : report.requests) lookup.subscription = key;
  EXPECT_LE(encode_message(report).size(), kMaxMessageBytes);
  report.requests.assign(EdgeReport::kMaxRequestsWithFeeds, request);
  report.request_feeds.assign(report.requests.size(), UINT32_MAX);
  EXPECT_LE(encode_message(report).size(), kMaxMessageBytes);
  const ClaimNotice notice{key,        ClaimKind{UINT8_MAX}, ClaimOrigin{UINT8_MAX}, UINT32_MAX, UINT64_MAX,
                           UINT64_MAX, WallTime::max(),      WallTime::max(),        true,       UINT32_MAX};
  constexpr size_t kCount = ClaimReport::kMaxNotices;
  EXPECT_LE(encode_message(ClaimReport{UINT64_MAX, std::vector(kCount, notice)}).size(), kMaxMessageBytes);
  EXPECT_LE(encode_message(ClaimReportReply{std::vector(kCount, UINT64_MAX),
                                            {},
                                            std::vector(kCount, ReplacedClaim{key, UINT32_MAX}),
                                            std::vector(kCount, VoidTicket{key, WallTime::max()})})
                .size(),
            kMaxMessageBytes);
}

}  // namespace
}  // namespace feedrelay
