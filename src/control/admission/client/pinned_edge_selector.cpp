#include "control/admission/client/pinned_edge_selector.h"

#include "control/admission/protocol/admission_messages.h"

namespace feedrelay {
namespace {

constexpr Duration kRenewalInterval = 1500ms;
constexpr Duration kRetryInterval = 250ms;
// For this long, a denial that joins in progress or the start of the edge may have caused is no verdict.
constexpr Duration kAnswerTimeout = 1500ms;
// The edge then asks the coordinator whether the subscription was admitted before.
constexpr WallTime kExpiredTicketTime{1s};

class PinnedSelector final : public EdgeSelector {
 public:
  PinnedSelector(const Environment& environment, NodeContact edge, std::string feed, uint32_t receiver_id,
                 SubscriberHost& host)
      : host_(host),
        edge_(std::move(edge)),
        claim_{.sequence = 1,
               .kind = ClaimKind::kPrimary,
               .feed = std::move(feed),
               .subscription_id =
                   uint64_t{receiver_id} << 32 |
                   (mix_bits(environment.seed ^ hash_text("pinned edge selector")) & SubscriptionKey::kConnectionMask),
               .ticket_expiry = kExpiredTicketTime,
               .generation = 1} {}

  void add_peer(Instant now, PeerId /*peer*/, const Identity& /*identity*/) override {
    send_time_ = now;
    answer_deadline_ = now + kAnswerTimeout;
  }

  void remove_peer(Instant now, PeerId /*peer*/, CloseReason reason) override {
    // Subscriber::replace_credentials ends the connection in this way.
    if (reason == CloseReason::kClosedByPeer && !is_finished_ && std::exchange(may_reconnect_, false)) {
      peer_.reset();
      send_time_ = kNever;
      return;
    }
    refuse(now, reason == CloseReason::kRevoked            ? "certificate_revoked"
                : reason == CloseReason::kExpired          ? "certificate_expired"
                : reason == CloseReason::kHandshakeTimeout ? get_reason_name(Denial::kCpuSaturated)
                                                           : "edge_unreachable");
  }

  void receive_message(Instant now, PeerId /*peer*/, Bytes message) override {
    const std::optional<ClaimReply> reply = decode_message<ClaimReply>(message);
    if (!reply || is_finished_) return;
    if (!reply->ticket.empty()) claim_.ticket_expiry = reply->ticket_expiry;
    send_time_ = now + (reply->denial == Denial::kNone ? kRenewalInterval : kRetryInterval);
    if (is_outside_rights(reply->denial)) return refuse(now, get_reason_name(reply->denial));
    if (is_accepted_) {
      suspension_ = reply->suspension != Denial::kNone ? reply->suspension : reply->denial;
      claim_.is_suspended = suspension_ != Denial::kNone;
    } else if (reply->is_draining) {
      refuse(now, get_reason_name(Denial::kEdgeDraining));
    } else if (reply->denial == Denial::kNone) {
      is_accepted_ = true;
      host_.report_verdict(now, {});
    } else if ((reply->denial != Denial::kCapacityUnconfirmed && reply->denial != Denial::kEdgeIsolated) ||
               now >= answer_deadline_) {
      refuse(now, get_reason_name(reply->denial));
    }
    may_reconnect_ = is_accepted_;
  }

  Instant poll(Instant now) override {
    if (!peer_) peer_ = host_.connect(now, edge_, Role::kEdge);
    if (now >= send_time_) {
      send_time_ = now + kRetryInterval;
      host_.send_message(*peer_, encode_message(claim_));
    }
    return send_time_;
  }

  std::span<const PeerId> get_edges() const override {
    return peer_ && is_accepted_ && !is_finished_ ? std::span(&*peer_, 1) : std::span<const PeerId>();
  }
  std::string_view get_suspension_reason() const override { return get_reason_name(suspension_); }
  bool is_paused() const override { return false; }
  void set_sources(Instant /*now*/, std::optional<PeerId> /*current*/, std::span<const PeerId> /*pulled*/) override {}
  void mark_reachable(Instant /*now*/, PeerId /*peer*/) override {}
  void mark_busy(Instant /*now*/, PeerId /*peer*/) override {}
  void review_edges(Instant /*now*/) override {}
  void replace_gateways(Instant /*now*/, std::vector<NodeContact> /*gateways*/) override {}

 private:
  void refuse(Instant now, std::string_view reason) {
    if (std::exchange(is_finished_, true)) return;
    send_time_ = kNever;
    host_.report_verdict(now, {Decision::kRefused, std::string(reason)});
  }

  SubscriberHost& host_;
  const NodeContact edge_;
  Claim claim_;
  std::optional<PeerId> peer_;
  Instant send_time_ = kNever;
  Instant answer_deadline_ = kNever;
  Denial suspension_ = Denial::kNone;
  bool is_accepted_ = false;
  bool may_reconnect_ = false;  // The current connection has had a reply since the acceptance.
  bool is_finished_ = false;
};

}  // namespace

std::unique_ptr<EdgeSelector> create_pinned_edge_selector(const Environment& environment, NodeContact edge,
                                                          std::string feed, uint32_t receiver_id,
                                                          SubscriberHost& host) {
  return std::make_unique<PinnedSelector>(environment, std::move(edge), std::move(feed), receiver_id, host);
}

}  // namespace feedrelay
