// The messages of placement and admission. Each states its sender's whole current state or request, so that it can be
// lost, repeated or reordered; a sequence number identifies the newest.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "admission/admission_policy.h"
#include "base/random.h"
#include "connection/connection.h"
#include "routing/feed_key.h"
#include "wire/codec.h"

namespace feedrelay {

// The hash of a name.
using HolderKey = uint64_t;
inline HolderKey get_holder_key(const Identity& client) { return hash_text(client.name); }
// In a HolderReport, a holder's repair claims are counted like the subscriptions of a second holder.
inline HolderKey get_repair_key(HolderKey holder) { return ~holder; }

// Subscriber to directory. Repeated while it is queued.
struct PlacementRequest {
  static constexpr uint8_t kType = kFirstAdmissionMessageType;
  uint32_t sequence = 0;
  std::string feed;
  bool is_failover = false;  // Skips the queue. The edge, not the directory, verifies the ticket.
  std::vector<std::string> excluded_edges;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, feed, is_failover, excluded_edges);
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
  bool is_suspended = false;  // By its primary edge. The subscription may then displace a newer one.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, kind, feed, subscription_id, ticket, ticket_expiry, needs_alternatives, is_suspended);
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

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, denial, prefers_move, has_gateway, is_draining, ticket, ticket_expiry, edges, is_saturated,
          suspension);
  }
};

// A new subscription's share of the region's budget.
struct BudgetRequest {
  uint64_t id = 0;  // Unique at the edge.
  DataRate bitrate;
  HolderKey holder = 0;
  uint32_t max_subscriptions = 0;
  uint32_t priority = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, bitrate, holder, max_subscriptions, priority);
  }
};

struct BudgetDecision {
  uint64_t id = 0;
  Denial denial = Denial::kNone;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(id, denial);
  }
};

// Edge to each gateway of its region.
struct EdgeReport {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 4;
  static constexpr size_t kMaxFeeds = 96;
  static constexpr size_t kMaxRequests = 20;
  uint64_t sequence = 0;
  DataRate uplink_rate;
  DataRate load;       // Declared bitrates of the primary claims.
  DataRate feed_load;  // Declared bitrates of their distinct feeds.
  uint32_t subscription_count = 0;
  bool is_draining = false;
  bool is_saturated = false;
  uint32_t waiting_priority = 0;              // The highest that any gateway has reported to this edge.
  std::vector<FeedKey> feeds;                 // Ascending.
  std::vector<BudgetRequest> requests;        // Undecided, so not part of `load`. Sent to one gateway only.
  Duration interval{};                        // Until the next report, at most.
  DataRate room = kUnlimitedRate;             // What its measured capacity lets it add to `load` at once.
  Denial bottleneck = Denial::kCpuSaturated;  // What limits `room`.
  DataRate silent_load;                       // The part of `load` whose subscribers have missed a renewal.
  WallTime region_time;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, uplink_rate, load, feed_load, subscription_count, is_draining, is_saturated, waiting_priority,
          feeds, requests, interval, room, bottleneck, silent_load, region_time);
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

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, live_edge_count, waiting_priority, decisions, edges, report_interval, has_room, region_time);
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

struct HolderCount {
  HolderKey holder = 0;
  uint32_t subscription_count = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(holder, subscription_count);
  }
};

// Follows the EdgeReport `sequence`. Replaces the edge's counts for the holders from `first` to `last` inclusive.
// Only holders whose grants have a subscription limit are counted.
struct HolderReport {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 6;
  static constexpr size_t kMaxCounts = 80;
  uint64_t sequence = 0;
  HolderKey first = 0;
  HolderKey last = 0;
  std::vector<HolderCount> counts;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, first, last, counts);
  }
};

struct SubscriptionKey {
  HolderKey holder = 0;
  FeedKey feed = 0;
  uint64_t id = 0;  // Chosen by the subscriber.

  auto operator<=>(const SubscriptionKey&) const = default;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(holder, feed, id);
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
  uint64_t sequence = 0;  // Unique at the edge.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(subscription, kind, origin, max_subscriptions, sequence);
  }
};

// Edge to the coordinator, after each EdgeReport: the notices that are not acknowledged.
struct ClaimReport {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 8;
  static constexpr size_t kMaxNotices = 24;
  uint64_t sequence = 0;  // Of the EdgeReport.
  std::vector<ClaimNotice> notices;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(sequence, notices);
  }
};

// Coordinator to edge. Also sent unasked, when a claim at another edge revokes one at this edge.
struct ClaimReportReply {
  static constexpr uint8_t kType = kFirstAdmissionMessageType + 9;
  std::vector<uint64_t> acknowledged_sequences;
  std::vector<SubscriptionKey> revoked_tickets;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(acknowledged_sequences, revoked_tickets);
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
