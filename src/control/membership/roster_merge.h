// Decides which joined edges belong to a region. Gateways that hold the same rosters decide alike.
#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "control/membership/membership_messages.h"

namespace feedrelay {

struct RosterDecision {
  RosterEntry entry;
  EnrollmentVerdict verdict = EnrollmentVerdict::kPending;
};

// Returns one decision per name. A run that any entry shows as stopped has none. Of several runs of one name, one that
// is heard prevails, and then the first in `entries`. Where a token's count or an address is contested, an edge that is
// heard precedes a silent one, a running one precedes one that enrolls, and then the older one wins.
std::map<std::string, RosterDecision> merge_rosters(std::span<const RosterEntry* const> entries,
                                                    std::set<SocketAddress> used_addresses);

}  // namespace feedrelay
