#include "control/admission/directory/claim_ledger.h"

#include <algorithm>
#include <iterator>
#include <tuple>

#include "control/admission/protocol/admission_ticket.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxClaimCount = 4;
// An edge repeats a notice with each renewal of the ticket.
constexpr Duration kNoticeLifetime = kTicketRenewalAge * 5 / 2;
constexpr Duration kScanInterval = 10s;
constexpr Duration kAuditInterval = 2s;

}  // namespace

std::list<ClaimLedger::Subscription*>* ClaimLedger::Holder::find_lapsed(State state) {
  if (state == State::kEnded) return &ended;
  return state == State::kInterrupted ? &interrupted : nullptr;
}

const ClaimLedger::Subscription* ClaimLedger::Holder::set_state(Subscription& subscription, State state) {
  if (subscription.state == State::kActive) --active_count;
  if (auto* previous = find_lapsed(subscription.state)) previous->erase(subscription.lapsed_position);
  subscription.state = state;
  if (state == State::kActive) peak_count = std::max(peak_count, ++active_count);
  auto* lapsed = find_lapsed(state);
  if (lapsed == nullptr) return nullptr;
  subscription.lapsed_position = lapsed->insert(lapsed->end(), &subscription);
  // An outage can interrupt no more subscriptions than the holder has had at one time.
  if (lapsed->size() <= peak_count) return nullptr;
  Subscription* oldest = lapsed->front();
  oldest->state = State::kVoid;
  lapsed->pop_front();
  return oldest;
}

std::vector<ClaimLedger::Revocation> ClaimLedger::apply_notice(Instant now, PeerId edge, const ClaimNotice& notice) {
  Holder& holder = holders_[notice.subscription.holder];
  std::erase_if(holder.grants, [&](const PendingGrant& grant) {
    return grant.expiry <= now || (grant.edge == edge && grant.request_id == notice.request_id);
  });
  const auto [entry, is_unknown] = holder.subscriptions.try_emplace(notice.subscription);
  Subscription& subscription = entry->second;
  subscription.key = notice.subscription;
  subscription.notice_time = now;
  const bool is_end = notice.kind == ClaimKind::kStandby;
  std::vector<Revocation> revocations;
  if (notice.is_ticket_void) {
    subscription.void_admission_time = std::max(subscription.void_admission_time, {notice.admission_time});
    for (const HeldClaim& claim : subscription.claims) {
      if (subscription.is_void()) revocations.push_back({claim.edge, notice.subscription});
    }
    if (!is_end) revocations.push_back({edge, notice.subscription});
    return revocations;
  }
  const bool has_void_ticket = notice.origin == ClaimOrigin::kTicket && !is_unknown &&
                               subscription.state == State::kVoid &&
                               notice.admission_time <= subscription.admission_time;
  if (has_void_ticket ||
      (!is_end && notice.origin != ClaimOrigin::kBudget && notice.admission_time <= subscription.void_admission_time))
    return {{edge, notice.subscription}};
  if (is_end && !is_unknown && notice.origin == ClaimOrigin::kEarlierNotice && subscription.state != State::kActive)
    return {};
  // It was admitted before this record began.
  if (is_unknown && notice.origin != ClaimOrigin::kBudget) ++holder.peak_count;
  holder.set_state(subscription, State::kActive);
  subscription.admission_time = std::max(subscription.admission_time, notice.admission_time);
  const uint32_t previous_limit = std::exchange(subscription.max_subscriptions, notice.max_subscriptions);
  const bool had_share = has_share(now, subscription);
  update_claims(now, edge, notice, subscription.claims, revocations);
  // A new claim ranks last because the subscription may have been replaced. One that ran until the limit was lowered
  // was not, so it ranks by its admission, whatever failovers it has had.
  if (had_share && notice.max_subscriptions > 0 && (previous_limit == 0 || notice.max_subscriptions < previous_limit)) {
    for (HeldClaim& claim : subscription.claims)
      claim.start_time = std::min(claim.start_time, subscription.admission_time);
  }
  if (has_share(now, subscription)) {
    move_times_.erase(subscription.key);
  } else if (had_share && notice.is_moving) {
    move_times_[subscription.key] = now;
  }
  if (notice.kind == ClaimKind::kPrimary) demote_replaced_claims(now, subscription, revocations);
  if (notice.origin == ClaimOrigin::kBudget) {
    subscription.replacement_time = {};
    if (notice.max_subscriptions > 0) mark_replaced_subscriptions(now, holder, notice.start_time);
  }
  if (!subscription.claims.empty()) return revocations;
  if (const Subscription* oldest =
          holder.set_state(subscription, notice.is_silent ? State::kInterrupted : State::kEnded))
    void_tickets_.push_back({oldest->key, oldest->admission_time});
  return revocations;
}

bool ClaimLedger::has_share(Instant now, const Subscription& subscription) const {
  return std::ranges::any_of(subscription.claims, [&](const HeldClaim& claim) {
    return claim.kind >= ClaimKind::kPrimary && is_held(now, claim);
  });
}

std::vector<FeedKey> ClaimLedger::list_moving_feeds(Instant now) const {
  std::vector<FeedKey> feeds;
  for (const auto& [key, time] : move_times_) {
    if (now - time < kFailoverTime) feeds.push_back(key.feed);
  }
  return feeds;
}

void ClaimLedger::mark_replaced_subscriptions(Instant now, Holder& holder, WallTime admission_time) const {
  for (auto& [key, subscription] : holder.subscriptions) {
    if (!counts_towards_limit(now, subscription)) subscription.replacement_time = admission_time;
  }
}

void ClaimLedger::add_grant(Instant now, PeerId edge, const BudgetRequest& request) {
  if (request.max_subscriptions > 0)
    holders_[request.holder].grants.push_back({edge, request.id, now + kGrantLifetime});
}

// Silent claims end first, and then the oldest, because a failover needs the newest.
void ClaimLedger::update_claims(Instant now, PeerId edge, const ClaimNotice& notice, std::vector<HeldClaim>& claims,
                                std::vector<Revocation>& revocations) const {
  // A subscriber that reconnects to an edge has held its claim without a break.
  const auto previous = std::ranges::find(claims, edge, &HeldClaim::edge);
  const WallTime start_time = previous != claims.end() ? previous->start_time : notice.start_time;
  std::erase_if(
      claims, [&](const HeldClaim& claim) { return claim.edge == edge || now - claim.notice_time >= kNoticeLifetime; });
  if (notice.kind == ClaimKind::kStandby) return;
  claims.push_back({edge, notice.kind, now, start_time, notice.is_silent, notice.generation});
  if (claims.size() <= kMaxClaimCount) return;
  // Hedges add repair claims, which must not end the primary claim.
  const HeldClaim* primary = find_current_primary(now, claims);
  const auto excess = std::ranges::min_element(
      claims, {}, [&](const HeldClaim& claim) { return std::pair(&claim == primary, !claim.is_silent); });
  revocations.push_back({excess->edge, notice.subscription, ClaimKind::kStandby, excess->generation});
  claims.erase(excess);
}

const ClaimLedger::HeldClaim* ClaimLedger::find_current_primary(Instant now,
                                                                const std::vector<HeldClaim>& claims) const {
  const HeldClaim* primary = nullptr;
  for (const HeldClaim& claim : claims) {
    if (claim.kind == ClaimKind::kPrimary && is_held(now, claim) &&
        (primary == nullptr || claim.generation >= primary->generation))
      primary = &claim;
  }
  return primary;
}

// A failover cannot tell the edge that it leaves. Repairs from there may still arrive, so that claim does not end.
void ClaimLedger::demote_replaced_claims(Instant now, const Subscription& subscription,
                                         std::vector<Revocation>& revocations) const {
  const HeldClaim* primary = find_current_primary(now, subscription.claims);
  for (const HeldClaim& claim : subscription.claims) {
    if (&claim != primary && claim.kind == ClaimKind::kPrimary && is_held(now, claim))
      revocations.push_back({claim.edge, subscription.key, ClaimKind::kRepair, claim.generation});
  }
}

bool ClaimLedger::is_held(Instant now, const HeldClaim& claim, Duration failure_grace) const {
  const auto failure = failure_times_.find(claim.edge);
  return now - claim.notice_time < kNoticeLifetime &&
         (failure == failure_times_.end() || now - failure->second < failure_grace);
}

bool ClaimLedger::counts_towards_limit(Instant now, const Subscription& subscription, Duration failure_grace) const {
  return subscription.max_subscriptions > 0 && std::ranges::any_of(subscription.claims, [&](const HeldClaim& claim) {
           return is_held(now, claim, failure_grace);
         });
}

size_t ClaimLedger::count_limited_subscriptions(Instant now, const Holder& holder, Duration failure_grace) const {
  return static_cast<size_t>(std::ranges::count_if(
      holder.subscriptions, [&](const auto& entry) { return counts_towards_limit(now, entry.second, failure_grace); }));
}

Denial ClaimLedger::check_limit(Instant now, HolderKey holder_key, uint32_t max_subscriptions) const {
  const auto entry = holders_.find(holder_key);
  if (max_subscriptions == 0 || entry == holders_.end()) return Denial::kNone;
  const Holder& holder = entry->second;
  const auto grant_count = static_cast<size_t>(
      std::ranges::count_if(holder.grants, [now](const PendingGrant& grant) { return now < grant.expiry; }));
  if (holder.active_count + grant_count < max_subscriptions) return Denial::kNone;
  if (count_limited_subscriptions(now, holder) >= max_subscriptions) return Denial::kSubscriptionLimit;
  const size_t possible_count = count_limited_subscriptions(now, holder, kFailoverTime) + grant_count;
  return possible_count >= max_subscriptions ? Denial::kCapacityUnconfirmed : Denial::kNone;
}

const ClaimLedger::Subscription* ClaimLedger::find_subscription(const SubscriptionKey& key) const {
  const auto holder = holders_.find(key.holder);
  if (holder == holders_.end()) return nullptr;
  const auto entry = holder->second.subscriptions.find(key);
  return entry != holder->second.subscriptions.end() ? &entry->second : nullptr;
}

std::optional<WallTime> ClaimLedger::find_admission_time(Instant now, const SubscriptionKey& key,
                                                         uint32_t max_subscriptions) const {
  const Subscription* subscription = find_subscription(key);
  if (subscription == nullptr || subscription->is_void() || now - subscription->notice_time > kTicketLifetime)
    return std::nullopt;
  const size_t own_count = counts_towards_limit(now, *subscription) ? 1 : 0;
  if (max_subscriptions > 0 &&
      count_limited_subscriptions(now, holders_.at(key.holder)) - own_count >= max_subscriptions)
    return std::nullopt;
  return subscription->admission_time;
}

void ClaimLedger::transfer_admission(Instant now, const SubscriptionKey& key) {
  const auto entry = holders_.find(key.holder);
  if (entry == holders_.end() || entry->second.subscriptions.contains(key)) return;
  Holder& holder = entry->second;
  constexpr uint64_t kMask = SubscriptionKey::kConnectionMask;
  const auto end = holder.subscriptions.upper_bound({key.holder, key.feed, key.id | kMask});
  Subscription* oldest = nullptr;
  for (auto other = holder.subscriptions.lower_bound({key.holder, key.feed, key.id & ~kMask}); other != end; ++other) {
    Subscription& candidate = other->second;
    if (!candidate.is_void() && now - candidate.notice_time <= kTicketLifetime &&
        std::ranges::none_of(candidate.claims, [&](const HeldClaim& claim) { return is_held(now, claim); }) &&
        (oldest == nullptr || candidate.admission_time < oldest->admission_time))
      oldest = &candidate;
  }
  if (oldest == nullptr) return;
  holder.set_state(*oldest, State::kVoid);
  Subscription& successor = holder.subscriptions[key] = {.key = key,
                                                         .notice_time = oldest->notice_time,
                                                         .admission_time = oldest->admission_time,
                                                         .max_subscriptions = oldest->max_subscriptions};
  if (const Subscription* displaced = holder.set_state(successor, State::kInterrupted))
    void_tickets_.push_back({displaced->key, displaced->admission_time});
}

bool ClaimLedger::is_ticket_void(const SubscriptionKey& key) const {
  const Subscription* subscription = find_subscription(key);
  return subscription != nullptr && subscription->is_void();
}

std::vector<ClaimLedger::Revocation> ClaimLedger::audit_limit(Instant now, HolderKey holder_key) const {
  const auto holder = holders_.find(holder_key);
  if (holder == holders_.end()) return {};
  // Whether all of its claims are silent, when it was replaced, and the start of its oldest claim. In a tie the later
  // admission has replaced the earlier one.
  using Seniority = std::tuple<bool, WallTime, WallTime, Duration, SubscriptionKey>;
  std::vector<Seniority> order;
  // The holder may have several grants.
  size_t limit = 0;
  for (const auto& [key, subscription] : holder->second.subscriptions) {
    if (!counts_towards_limit(now, subscription)) continue;
    limit = std::max<size_t>(limit, subscription.max_subscriptions);
    if (holder->second.active_count <= limit) return {};
    const Duration negated_admission_time = -subscription.admission_time.time_since_epoch();
    Seniority& seniority = order.emplace_back(true, WallTime::max(), WallTime::max(), negated_admission_time, key);
    for (const HeldClaim& claim : subscription.claims) {
      if (!is_held(now, claim)) continue;
      // An older claim was only at an edge that the gateway did not hear.
      const WallTime replacement_time =
          claim.start_time > subscription.replacement_time ? subscription.replacement_time : WallTime{};
      seniority =
          std::min(seniority, {claim.is_silent, replacement_time, claim.start_time, negated_admission_time, key});
    }
  }
  std::ranges::sort(order);
  std::vector<Revocation> revocations;
  for (size_t index = limit; index < order.size(); ++index) {
    const auto& key = std::get<SubscriptionKey>(order[index]);
    for (const HeldClaim& claim : holder->second.subscriptions.at(key).claims)
      revocations.push_back({.edge = claim.edge, .subscription = key, .exceeds_limit = true});
  }
  return revocations;
}

std::vector<ClaimLedger::Revocation> ClaimLedger::audit_subscriptions(Instant now) {
  if (now - audit_time_ < kAuditInterval) return {};
  audit_time_ = now;
  std::erase_if(move_times_, [now](const auto& entry) { return now - entry.second >= kFailoverTime; });
  expire_subscriptions(now);
  std::vector<Revocation> revocations;
  for (const auto& [holder_key, holder] : holders_) {
    std::ranges::copy(audit_limit(now, holder_key), std::back_inserter(revocations));
    for (const auto& [key, subscription] : holder.subscriptions) demote_replaced_claims(now, subscription, revocations);
  }
  return revocations;
}

void ClaimLedger::visit_shares(Instant now, const std::function<void(FeedKey feed, PeerId edge)>& visit) const {
  for (const auto& [holder_key, holder] : holders_) {
    for (const auto& [key, subscription] : holder.subscriptions) {
      for (const HeldClaim& claim : subscription.claims) {
        if (claim.kind >= ClaimKind::kPrimary && is_held(now, claim, kFailoverTime)) visit(key.feed, claim.edge);
      }
    }
  }
}

size_t ClaimLedger::count_subscriptions(HolderKey holder) const {
  const auto entry = holders_.find(holder);
  return entry != holders_.end() ? entry->second.active_count : 0;
}

void ClaimLedger::expire_subscriptions(Instant now) {
  if (now - scan_time_ < kScanInterval) return;
  scan_time_ = now;
  std::erase_if(failure_times_, [now](const auto& entry) { return now - entry.second > kTicketLifetime; });
  for (auto holder = holders_.begin(); holder != holders_.end();) {
    auto& subscriptions = holder->second.subscriptions;
    for (auto entry = subscriptions.begin(); entry != subscriptions.end();) {
      const bool is_expired = now - entry->second.notice_time > kTicketLifetime + kScanInterval;
      if (is_expired) holder->second.set_state(entry->second, State::kVoid);
      entry = is_expired ? subscriptions.erase(entry) : std::next(entry);
    }
    std::erase_if(holder->second.grants, [now](const PendingGrant& grant) { return grant.expiry <= now; });
    holder = subscriptions.empty() && holder->second.grants.empty() ? holders_.erase(holder) : std::next(holder);
  }
}

}  // namespace feedrelay
