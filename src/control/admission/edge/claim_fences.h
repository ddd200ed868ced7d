// An edge's limits on the subscriptions whose claims a gateway has found replaced by newer ones at other edges. A
// subscriber that returns has a higher Claim::generation, and passes at once. A rate limit keeps a copied ticket from
// doing so at many edges in turn.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "control/admission/protocol/admission_messages.h"

namespace feedrelay {

class ClaimFences {
 public:
  // The most that a claim may hold: kStandby, kRepair or kPrimary.
  ClaimKind get_max_kind(Instant now, const SubscriptionKey& key, uint32_t generation) const {
    const auto entry = fences_.find(key);
    if (entry == fences_.end()) return ClaimKind::kPrimary;
    const Fence& fence = entry->second;
    const bool is_replaced = now < fence.expiry && generation <= fence.generation;
    const bool has_token = fence.refill_time - now <= (kBurstCount - 1) * kTokenInterval;
    return is_replaced || !has_token ? fence.max_kind : ClaimKind::kPrimary;
  }

  bool is_empty() const { return fences_.empty(); }

  void add_fence(Instant now, const ReplacedClaim& claim) {
    Fence& fence = fences_[claim.subscription];
    fence = {claim.generation, claim.max_kind, now + kFenceLifetime, fence.refill_time};
    // Repair claims take no token when they start.
    if (claim.max_kind == ClaimKind::kStandby) take_token(now, fence);
  }

  // The edge has granted a primary claim, or has raised the generation of one.
  void record_promotion(Instant now, const SubscriptionKey& key) {
    Fence& fence = fences_[key];
    fence.max_kind = ClaimKind::kRepair;
    take_token(now, fence);
  }

  void expire_fences(Instant now) {
    std::erase_if(fences_,
                  [now](const auto& entry) { return std::max(entry.second.expiry, entry.second.refill_time) <= now; });
  }

 private:
  static constexpr Duration kFenceLifetime = 8s;
  static constexpr Duration kTokenInterval = 2s;
  static constexpr int kBurstCount = 8;

  struct Fence {
    uint32_t generation = 0;
    ClaimKind max_kind = ClaimKind::kRepair;
    Instant expiry = kLongAgo;
    Instant refill_time = kLongAgo;  // When the token bucket is full again.
  };

  static void take_token(Instant now, Fence& fence) {
    fence.refill_time = std::max(fence.refill_time, now) + kTokenInterval;
  }

  std::map<SubscriptionKey, Fence> fences_;
};

}  // namespace feedrelay
