#include "admission/claim_ledger.h"

#include <algorithm>

#include "admission/admission_ticket.h"

namespace feedrelay {
namespace {

// A failover cannot tell the edge that it leaves. With that of the next failover, the oldest claim is certainly unused.
constexpr ptrdiff_t kMaxPrimaryClaimCount = 2;
constexpr size_t kMaxClaimCount = 4;
// An edge repeats a notice with each renewal of the ticket.
constexpr Duration kNoticeLifetime = kTicketRenewalAge * 5 / 2;
constexpr Duration kScanInterval = 10s;

}  // namespace

void ClaimLedger::Holder::set_state(Subscription& subscription, State state) {
  if (subscription.state == State::kActive) --active_count;
  if (subscription.state == State::kLapsed) lapsed.erase(subscription.lapsed_position);
  subscription.state = state;
  if (state == State::kActive) ++active_count;
  if (state == State::kLapsed) subscription.lapsed_position = lapsed.insert(lapsed.end(), &subscription);
  // An outage can interrupt no more subscriptions than the holder has had at one time.
  if (lapsed.size() <= peak_count) return;
  lapsed.front()->state = State::kVoid;
  lapsed.pop_front();
}

std::vector<ClaimLedger::Revocation> ClaimLedger::apply_notice(Instant now, PeerId edge, const ClaimNotice& notice,
                                                               uint64_t reported_count) {
  Holder& holder = holders_[notice.subscription.holder];
  const auto [entry, is_unknown] = holder.subscriptions.try_emplace(notice.subscription);
  Subscription& subscription = entry->second;
  subscription.notice_time = now;
  if (notice.origin == ClaimOrigin::kTicket && subscription.state != State::kActive) {
    // This record may have missed ends, and the reports count a subscription at each edge, so both must agree.
    const uint64_t limit = notice.max_subscriptions;
    // The notice may overtake the report that counts its claim.
    const uint64_t min_reported_count = is_unknown ? limit * kMaxClaimCount + 1 : limit;
    const bool exceeds_limit = limit > 0 && holder.active_count >= limit && reported_count >= min_reported_count;
    if (exceeds_limit || (!is_unknown && subscription.state == State::kVoid)) {
      holder.set_state(subscription, State::kVoid);
      return {{edge, notice.subscription}};
    }
  }
  const bool is_end = notice.kind == ClaimKind::kStandby;
  if (is_end && !is_unknown && notice.origin == ClaimOrigin::kEarlierNotice && subscription.state != State::kActive)
    return {};
  holder.set_state(subscription, State::kActive);
  if (notice.origin == ClaimOrigin::kBudget) {
    holder.peak_count = std::max(holder.peak_count, holder.active_count);
  } else if (is_unknown) {
    ++holder.peak_count;  // Another coordinator has admitted it.
  }
  std::vector<Revocation> revocations;
  update_claims(now, edge, notice, subscription.claims, revocations);
  if (subscription.claims.empty()) holder.set_state(subscription, State::kLapsed);
  return revocations;
}

// The newest claims are kept, because they are the ones that a failover needs.
void ClaimLedger::update_claims(Instant now, PeerId edge, const ClaimNotice& notice, std::vector<HeldClaim>& claims,
                                std::vector<Revocation>& revocations) {
  std::erase_if(
      claims, [&](const HeldClaim& claim) { return claim.edge == edge || now - claim.notice_time >= kNoticeLifetime; });
  if (notice.kind == ClaimKind::kStandby) return;
  claims.push_back({edge, notice.kind, now});
  const auto primary_count = std::ranges::count(claims, ClaimKind::kPrimary, &HeldClaim::kind);
  auto excess = claims.end();
  // Hedges add repair claims, which must not end the only primary claim.
  if (claims.size() > kMaxClaimCount)
    excess = claims.begin() + (primary_count == 1 && claims.front().kind == ClaimKind::kPrimary ? 1 : 0);
  if (primary_count > kMaxPrimaryClaimCount) excess = std::ranges::find(claims, ClaimKind::kPrimary, &HeldClaim::kind);
  if (excess == claims.end()) return;
  revocations.push_back({excess->edge, notice.subscription});
  claims.erase(excess);
}

size_t ClaimLedger::count_subscriptions(HolderKey holder) const {
  const auto entry = holders_.find(holder);
  return entry != holders_.end() ? entry->second.active_count : 0;
}

void ClaimLedger::expire_subscriptions(Instant now) {
  if (now - scan_time_ < kScanInterval) return;
  scan_time_ = now;
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    auto& subscriptions = holder->second.subscriptions;
    for (auto entry = subscriptions.begin(); entry != subscriptions.end();) {
      const bool is_expired = now - entry->second.notice_time > kTicketLifetime + kScanInterval;
      if (is_expired) holder->second.set_state(entry->second, State::kVoid);
      entry = is_expired ? subscriptions.erase(entry) : std::next(entry);
    }
    holder = subscriptions.empty() ? holders_.erase(holder) : std::next(holder);
  }
}

}  // namespace feedrelay
