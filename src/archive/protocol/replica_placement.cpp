#include "archive/protocol/replica_placement.h"

#include <algorithm>

#include "core/base/random.h"

namespace feedrelay {

std::vector<const NodeConfig*> select_replicas(std::string_view feed, std::vector<const NodeConfig*> archives) {
  // Rendezvous hashing.
  const uint64_t seed = hash_text(feed);
  std::ranges::sort(archives, {}, [&](const NodeConfig* archive) { return hash_text(archive->name, seed); });
  std::vector<const NodeConfig*> replicas;
  while (replicas.size() < kReplicaCount && !archives.empty()) {
    const auto best = std::ranges::min_element(archives, {}, [&](const NodeConfig* archive) {
      return std::ranges::count(replicas, archive->region, &NodeConfig::region);
    });
    replicas.push_back(*best);
    archives.erase(best);
  }
  return replicas;
}

}  // namespace feedrelay
