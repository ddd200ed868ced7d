// The order in which an edge's primary claims yield to a subscription that does not fit in its uplink.
#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "control/admission/edge/load_shedder.h"

namespace feedrelay {

// Silent claims yield first and to anybody: their subscribers have usually moved, and displace another if they return.
// The others yield only to a higher rank, the lowest first.
class DisplacementOrder {
 public:
  void add_claim(const LoadShedder::Key& key, bool is_silent, DataRate bitrate) {
    bitrates_[{is_silent, key}] = bitrate;
  }
  void remove_claim(const LoadShedder::Key& key) {
    for (const bool is_silent : {false, true}) bitrates_.erase({is_silent, key});
  }

  // The claims that must end to free `rate` for a subscription with `rank`. nullopt if too few yield to it.
  std::optional<std::vector<PeerId>> select_displaced(ServiceRank rank, DataRate rate) const {
    std::vector<PeerId> peers;
    for (auto entry = bitrates_.rbegin(); rate > DataRate{}; ++entry) {
      if (entry == bitrates_.rend()) return std::nullopt;
      const auto& [is_silent, key] = entry->first;
      if (!is_silent && key.rank <= rank) return std::nullopt;
      peers.push_back(key.peer);
      rate -= entry->second;
    }
    return peers;
  }

  DataRate get_silent_load() const {
    DataRate load;
    for (auto entry = bitrates_.rbegin(); entry != bitrates_.rend() && std::get<bool>(entry->first); ++entry)
      load += entry->second;
    return load;
  }

  // Describes the claims that must end to free a few evenly spaced rates, from the least up to `max_rate`.
  std::vector<DisplacementStep> list_steps(DataRate max_rate) const {
    constexpr size_t kLastSample = DisplacementStep::kMaxCount - 1;
    std::vector<DisplacementStep> steps;
    DataRate rate;
    size_t next_sample = 0;
    for (auto entry = bitrates_.rbegin(); entry != bitrates_.rend() && next_sample <= kLastSample; ++entry) {
      const auto& [is_silent, key] = entry->first;
      const auto sample = static_cast<size_t>((rate + entry->second) / max_rate * kLastSample);
      // No grant has a negative priority.
      if (sample >= next_sample) steps.push_back({rate, {is_silent ? ServiceRank{1} : key.rank}});
      next_sample = sample + 1;
      rate += entry->second;
    }
    return steps;
  }

 private:
  std::map<std::tuple<bool, LoadShedder::Key>, DataRate> bitrates_;  // By silence, and then by rank.
};

}  // namespace feedrelay
