// The messages of placement and admission. Each states its sender's whole current state or request, so that it can be
// lost, repeated or reordered; a sequence number identifies the newest.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_policy.h"
#include "control/routing/feed_key.h"
#include "core/base/random.h"
#include "core/wire/appended_fields.h"
#include "core/wire/codec.h"
#include "transport/connection/connection.h"
#include "transport/link/service_terms.h"

namespace feedrelay {

// The hash of a name.
using HolderKey = uint64_t;
inline HolderKey get_holder_key(const Identity& client) { return hash_text(client.name); }

struct SubscriptionKey {
  HolderKey holder = 0;
  FeedKey feed = 0;
  uint64_t id = 0;  // Chosen by the subscriber.

  // The connections of one SRT receiver have IDs that differ only in these bits.
  static constexpr uint64_t kConnectionMask = UINT32_MAX;

  auto operator<=>(const SubscriptionKey&) const = default;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(holder, feed, id);
  }
};

struct EncodedRank : ServiceRank {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(negated_priority, admission_time);
  }
};

// Subscriber to directory. Repeated while it is queued.
struct PlacementRequest {
  static constexpr uint8_t kType = kFirstAdmissionMessageType;
  uint32_t sequence = 0;
  std::string feed;
  bool is_failover = false;  // Skips the queue. The edge, not the directory, verifies the ticket.
  std::vector<std::string> excluded_edges;
  uint32_t requester_id = 0;  // The same in all requests of one subscription.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, feed, is_failover, excluded_edges, requester_id);
  }
};

struct PlacementReply {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 1;
  uint32_t sequence = 0;
  Verdict verdict;                 // kAccepted means that the subscriber may ask `edges`.
  std::vector<NodeContact> edges;  // Best first.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, verdict, edges);
  }
};

enum class ClaimKind : uint8_t {
  kStandby,  // Holds nothing, and asks what a primary claim would get.
  kRepair,   // May pull overdue packets, and holds no capacity.
  kMove,     // Becomes a primary claim only if the edge stays within kTargetFill.
  kPrimary,
  kWaiting,  // Never in a Claim. What a primary claim holds while the edge's uplink is taken by higher ranks.
};

// Subscriber to edge. Repeated as a lease renewal.
struct Claim {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 2;
  uint32_t sequence = 0;
  ClaimKind kind = ClaimKind::kStandby;
  std::string feed;
  uint64_t subscription_id = 0;
  Buffer ticket;           // Empty before admission, and once this edge has seen it.
  WallTime ticket_expiry;  // Of the ticket that the subscriber holds.
  bool needs_alternatives = false;
  bool is_suspended = false;  // By its primary edge. A move may then displace a lower rank.
  // Orders the claims of one subscription at different edges. Only the primary claim with the highest one is kept.
  uint32_t generation = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, kind, feed, subscription_id, ticket, ticket_expiry, needs_alternatives, is_suspended, generation);
  }
};

// Edge to subscriber. Also sent unasked, when `prefers_move` or `suspension` changes.
struct ClaimReply {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 3;
  uint32_t sequence = 0;
  Denial denial = Denial::kNone;
  bool prefers_move = false;  // The subscriber should use another edge if one has room.
  bool has_gateway = false;
  bool is_draining = false;
  Buffer ticket;  // Empty unless the subscriber needs a new one.
  WallTime ticket_expiry;
  std::vector<NodeContact> edges;  // Alternatives with room.
  bool is_saturated = false;
  Denial suspension = Denial::kNone;  // Why the edge keeps a primary claim, and guarantees it no media.
  bool is_replaced = false;           // The primary claim needs a higher generation.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, denial, prefers_move, has_gateway, is_draining, ticket, ticket_expiry, edges, is_saturated,
          suspension, is_replaced);
  }
};

// A new subscription's share of the region's budget.
struct BudgetRequest {
  uint64_t id = 0;  // Unique at the edge.
  DataRate bitrate;
  HolderKey holder = 0;
  uint32_t max_subscriptions = 0;
  uint32_t priority = 0;
  // Set if the subscriber has a ticket that is invalid or has expired. A subscription that the coordinator knows needs
  // no share.
  std::optional<SubscriptionKey> subscription;
  bool is_lookup_only = false;       // The edge would not admit a new subscription, so no share is granted.
  bool has_unmeasured_feed = false;  // Others already wait for the first packets of its feed.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, bitrate, holder, max_subscriptions, priority, subscription, is_lookup_only, has_unmeasured_feed);
  }
};

struct BudgetDecision {
  uint64_t id = 0;
  Denial denial = Denial::kNone;
  std::optional<WallTime> admission_time;  // Set if the gateway knows the request's subscription.
  bool is_ticket_void = false;             // That subscription has ended, and its rank with it.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, denial, admission_time, is_ticket_void);
  }
};

// Summarizes a set of declared bitrates, in bytes per second. Both fields are zero for the empty set.
struct BitrateSet {
  uint64_t maximum = 0;
  uint64_t divisor = 0;  // The greatest common one.

  void merge_set(BitrateSet other) { *this = {std::max(maximum, other.maximum), std::gcd(divisor, other.divisor)}; }
  void add_bitrate(DataRate bitrate) {
    const auto rate = static_cast<uint64_t>(bitrate.bytes_per_second);
    merge_set({rate, rate});
  }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(maximum, divisor);
  }
};

// To free more than `rate` on an edge, a subscription needs a higher rank than `rank`.
struct DisplacementStep {
  static constexpr size_t kMaxCount = 4;
  DataRate rate;
  EncodedRank rank;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(rate, rank);
  }
};

// Edge to each gateway of its region.
struct EdgeReport {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 4;
  static constexpr size_t kMaxFeeds = 80;
  static constexpr size_t kMaxRequests = 20;  // One with a `subscription` counts twice.
  static constexpr size_t kMaxRequestsWithFeeds = 16;
  uint64_t sequence = 0;
  DataRate uplink_rate;
  DataRate load;       // Declared bitrates of the primary claims.
  DataRate feed_load;  // Declared bitrates of their distinct feeds.
  uint32_t subscription_count = 0;
  bool is_draining = false;
  bool is_saturated = false;
  uint32_t waiting_priority = 0;              // The highest that any gateway has reported to this edge.
  std::vector<FeedKey> feeds;                 // Ascending.
  std::vector<BudgetRequest> requests;        // Undecided, so not part of `load`.
  Duration interval{};                        // Until the next report, at most.
  DataRate room = kUnlimitedRate;             // What its measured capacity lets it add to `load` at once.
  Denial bottleneck = Denial::kCpuSaturated;  // What limits `room`.
  DataRate silent_load;                       // The part of `load` whose subscribers have missed a renewal.
  WallTime region_time;
  DataRate waiting_load;                             // Declared bitrates of the kWaiting claims.
  BitrateSet bitrates;                               // Of the primary claims.
  std::vector<DisplacementStep> displacement_steps;  // Ascending by rate.
  uint32_t known_edge_count = 0;       // The highest live_edge_count that any gateway has reported to this edge.
  bool has_unreported_claims = false;  // This gateway's ledger may lack older claims of grants with a limit.
  bool is_for_coordinator = true;      // Otherwise this gateway can only object to `requests`.
  DataRate header_load;                // What headers add to `load`, for the feeds whose packets the edge has seen.
  DataRate unmeasured_load;            // The part of `load` with the other feeds.
  std::array<uint8_t, kMaxFeeds / 8> unmeasured_feed_bits{};  // One for each index in `feeds`.
  bool has_clients = false;                                   // With or without claims.
  // One for each of `requests` if the region has UpstreamLimits. Release 0.3.0 sends none.
  std::vector<FeedKey> request_feeds{};

  bool is_feed_unmeasured(FeedKey feed) const {
    const auto index = static_cast<size_t>(std::ranges::find(feeds, feed) - feeds.begin());
    return index < std::min(feeds.size(), kMaxFeeds) && (unmeasured_feed_bits[index / 8] >> index % 8 & 1) != 0;
  }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, uplink_rate, load, feed_load, subscription_count, is_draining, is_saturated, waiting_priority,
          feeds, requests, interval, room, bottleneck, silent_load, region_time, waiting_load, bitrates,
          displacement_steps, known_edge_count, has_unreported_claims, is_for_coordinator, header_load, unmeasured_load,
          unmeasured_feed_bits, has_clients);
    if (std::is_same_v<Visitor, MessageReader> || !request_feeds.empty()) visit_appended(visit, request_feeds);
  }
};

struct EdgeReportReply {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 5;
  uint64_t sequence = 0;
  uint32_t live_edge_count = 0;
  uint32_t waiting_priority = 0;  // The highest in this gateway's queue.
  std::vector<BudgetDecision> decisions;
  std::vector<NodeContact> edges;                  // Alternatives with room, for the edge to pass on.
  Duration report_interval = kEdgeReportInterval;  // The longest that this gateway permits.
  bool has_room = false;                           // One of `edges` is not saturated.
  WallTime region_time;
  bool is_from_coordinator = true;  // Otherwise `decisions` are votes.
  bool is_dormant = false;          // This gateway places nobody on the edge.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, live_edge_count, waiting_priority, decisions, edges, report_interval, has_room, region_time,
          is_from_coordinator, is_dormant);
  }
};

// Gateway to edge: asks for an EdgeReport now.
struct ReportRequest {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 7;
  uint64_t sequence = 0;  // Of the last report that the gateway has received.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence);
  }
};

// An edge that a waiting subscription can use if its bitrate fits beside `load`, or it can displace the excess.
struct Vacancy {
  NodeContact contact;
  DataRate uplink_rate;
  DataRate load;
  std::vector<DisplacementStep> displacement_steps;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(contact, uplink_rate, load, displacement_steps);
  }
};

// Gateway to edge, after the reply to an EdgeReport with a waiting_load.
struct VacancyReport {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 6;
  uint64_t sequence = 0;       // Of the EdgeReport.
  std::vector<Vacancy> edges;  // Best first.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, edges);
  }
};

// Why an edge has granted a claim.
enum class ClaimOrigin : uint8_t { kEarlierNotice, kBudget, kTicket };

// What a subscription now holds at an edge. kStandby is nothing.
struct ClaimNotice {
  SubscriptionKey subscription;
  ClaimKind kind = ClaimKind::kStandby;
  ClaimOrigin origin = ClaimOrigin::kEarlierNotice;
  uint32_t max_subscriptions = 0;
  uint64_t sequence = 0;    // Unique at the edge.
  uint64_t request_id = 0;  // Of the BudgetRequest, if `origin` is kBudget.
  WallTime admission_time;
  WallTime start_time;     // Since when the connection has held a claim.
  bool is_silent = false;  // The subscriber has missed a renewal.
  uint32_t generation = 0;
  bool is_ticket_void = false;  // It repeats a VoidTicket. Unless `kind` is kStandby, the claim uses that ticket.
  bool is_moving = false;       // The subscriber has lowered its claim, and has not left.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(subscription, kind, origin, max_subscriptions, sequence, request_id, admission_time, start_time, is_silent,
          generation, is_ticket_void, is_moving);
  }
};

// Edge to each gateway, after each EdgeReport: the notices that it has not acknowledged.
struct ClaimReport {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 8;
  static constexpr size_t kMaxNotices = 16;
  uint64_t sequence = 0;  // Of the EdgeReport.
  std::vector<ClaimNotice> notices;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, notices);
  }
};

// A claim up to `generation` that newer ones at other edges have replaced.
struct ReplacedClaim {
  SubscriptionKey subscription;
  uint32_t generation = 0;
  ClaimKind max_kind = ClaimKind::kStandby;  // What it may still hold: nothing, or a repair claim.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(subscription, generation, max_kind);
  }
};

// The tickets of an ended subscription, up to `admission_time`.
struct VoidTicket {
  static constexpr size_t kMaxCountPerEdge = 8192;  // Newer notices wait behind these, for up to 1.3 s.
  SubscriptionKey subscription;
  WallTime admission_time;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(subscription, admission_time);
  }
};

// Gateway to edge. Also sent unasked, after an audit. The edge obeys only its coordinator.
struct ClaimReportReply {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 9;
  std::vector<uint64_t> acknowledged_sequences;
  std::vector<SubscriptionKey> revoked_tickets;
  std::vector<ReplacedClaim> replaced_claims;
  std::vector<VoidTicket> void_tickets;  // The edge keeps them for the gateways that start later.
  // Above their holders' limits. They count from the coordinator of any edge, which may hear more than this edge's.
  std::vector<SubscriptionKey> excess_subscriptions{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(acknowledged_sequences, revoked_tickets, replaced_claims, void_tickets, excess_subscriptions);
  }
};

// Encodes `reply` with as many of its `edges` as fit in one message.
template <class Reply>
Buffer encode_reply(Reply reply) {
  Buffer message = encode_message(reply);
  while (message.size() > kMaxMessageBytes && !reply.edges.empty()) {
    reply.edges.pop_back();
    message = encode_message(reply);
  }
  return message;
}

}  // namespace feedrelay
