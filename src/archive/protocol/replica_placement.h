// Which archives keep a feed. Every archive computes this alone, from the configuration and the peers that it reaches.
#pragma once

#include <string_view>
#include <vector>

#include "core/config/network_config.h"

namespace feedrelay {

inline constexpr size_t kReplicaCount = 3;

// Up to kReplicaCount of `archives`, in different regions where possible. Removing an archive moves only its feeds.
std::vector<const NodeConfig*> select_replicas(std::string_view feed, std::vector<const NodeConfig*> archives);

}  // namespace feedrelay
