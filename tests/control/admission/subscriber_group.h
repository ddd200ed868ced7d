// Operations on several subscribers of a FakeRegion.
#pragma once

#include <algorithm>
#include <vector>

#include "tests/control/admission/fake_region.h"

namespace feedrelay {

using SubscriberGroup = std::vector<FakeHost*>;

// They subscribe to feed-0 in turn, so their admission times are in this order.
inline SubscriberGroup add_group(FakeRegion& region, size_t count, uint32_t priority = 0,
                                 uint32_t max_subscriptions = 0) {
  const Grant grant{.subscribe_feeds = {"*"}, .priority = priority, .max_subscriptions = max_subscriptions};
  SubscriberGroup group;
  while (group.size() < count) {
    group.push_back(&region.add_subscriber("feed-0", grant));
    region.run_for(500ms);
  }
  return group;
}

inline size_t count_served(const SubscriberGroup& group) {
  return static_cast<size_t>(std::ranges::count_if(group, &FakeHost::is_served));
}

inline size_t count_suspended(const SubscriberGroup& group, const std::string& reason) {
  return static_cast<size_t>(std::ranges::count(group, reason, &FakeHost::get_suspension_reason));
}

inline size_t count_accepted(const SubscriberGroup& group) {
  return static_cast<size_t>(std::ranges::count_if(group, &FakeHost::is_accepted));
}

inline Duration get_longest_outage(const SubscriberGroup& group) {
  return std::ranges::max(group, {}, &FakeHost::longest_outage)->longest_outage;
}

inline void cut_group(FakeRegion& region, const SubscriberGroup& group, Duration duration) {
  for (FakeHost* subscriber : group) subscriber->is_cut = true;
  region.run_for(duration);
  for (FakeHost* subscriber : group) subscriber->is_cut = false;
}

inline bool has_reported(const FakeHost& subscriber, const std::string& reason) {
  return std::ranges::any_of(subscriber.verdicts, [&](const auto& entry) { return entry.second.reason == reason; });
}

}  // namespace feedrelay
