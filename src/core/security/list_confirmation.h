// Whether a node's RevocationList is known to be current. A node that was down or cut off may lack an amendment or the
// end of a suspension, so a source has to show the same digest before it refuses a client for good.
#pragma once

#include <mutex>
#include <set>
#include <string>

#include "core/base/units.h"
#include "core/security/identity.h"

namespace feedrelay {

// Thread-safe. A list without sources is always confirmed.
class ListConfirmation {
 public:
  static constexpr Duration kLifetime = 3s;

  void set_sources(std::set<std::string> node_names) {
    const std::lock_guard lock(mutex_);
    source_names_ = std::move(node_names);
  }
  bool is_source(const std::string& node_name) const {
    const std::lock_guard lock(mutex_);
    return source_names_.contains(node_name);
  }
  // The node `node_name` has answered a request of `request_time` with the list's own digest.
  void record_match(Instant request_time, const std::string& node_name) {
    const std::lock_guard lock(mutex_);
    if (source_names_.contains(node_name)) match_time_ = std::max(match_time_, request_time);
  }
  bool is_confirmed(Instant now, Duration max_age = kLifetime) const {
    const std::lock_guard lock(mutex_);
    return source_names_.empty() || now - match_time_ < max_age;
  }
  // Whether `client`, to which the list denies a request, is refused for good. If the sources have become unreachable,
  // that holds for a holder none of whose windows has ended since, from kLifetime after the first such call.
  bool decide_finality(Instant now, WallTime wall_time, const Identity& client);

 private:
  mutable std::mutex mutex_;
  std::set<std::string> source_names_;
  Instant match_time_ = kLongAgo;
  Instant unconfirmed_refusal_time_ = kLongAgo;  // Of the first one since match_time_, if it is later than that.
};

}  // namespace feedrelay
