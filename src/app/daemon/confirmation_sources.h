// The nodes against which a node checks that its revocations and amendments are current.
#pragma once

#include <set>
#include <string>

#include "core/config/network_config.h"

namespace feedrelay {

// For ListConfirmation::set_sources. An ingest or archive asks its region's gateways. A gateway asks those of the other
// regions, or every node in a network of one region. An edge asks none, because no client exits on its refusal alone.
std::set<std::string> list_confirmation_sources(const NetworkConfig& config, const NodeConfig& self);

}  // namespace feedrelay
