// The subscriptions that an edge denies after a gateway has ended their claim. The pause keeps a copied ticket from
// taking turns at many edges. A copy renews the ended claim, unlike a subscriber that has left it in a failover.
#pragma once

#include <algorithm>
#include <map>

#include "admission/admission_messages.h"

namespace feedrelay {

class ClaimPauses {
 public:
  explicit ClaimPauses(Duration lease) : lease_(lease) {}

  // The pause ends at `renewal_deadline`, unless a claim of `ended_kind` arrives first. Then it lasts one lease.
  void add_pause(Instant now, const SubscriptionKey& key, ClaimKind ended_kind, Instant renewal_deadline) {
    if (renewal_deadline <= now) return;
    Pause& pause = pauses_.try_emplace(key, Pause{ended_kind, renewal_deadline, {}}).first->second;
    pause.renewed_end_time = now + lease_;
  }

  // Records a claim of `kind`, and returns true if `key` is paused.
  bool deny_claim(const SubscriptionKey& key, ClaimKind kind) {
    const auto entry = pauses_.find(key);
    if (entry == pauses_.end()) return false;
    Pause& pause = entry->second;
    if (kind >= std::min(pause.ended_kind, ClaimKind::kPrimary)) pause.end_time = pause.renewed_end_time;
    return true;
  }

  void expire_pauses(Instant now) {
    std::erase_if(pauses_, [now](const auto& entry) { return entry.second.end_time <= now; });
  }

 private:
  struct Pause {
    ClaimKind ended_kind{};
    Instant end_time;
    Instant renewed_end_time;
  };

  Duration lease_;
  std::map<SubscriptionKey, Pause> pauses_;
};

}  // namespace feedrelay
