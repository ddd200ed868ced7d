// The health of a client's uplinks. A dead one is a problem even while another carries the feed.
#pragma once

#include <span>

#include "operations/monitoring/status_report.h"
#include "transport/link/link_status.h"

namespace feedrelay {

// Path i of each of `links` uses interface i modulo the count of `interfaces`. Without interfaces, each path of a link
// counts as an uplink.
void write_uplink_status(std::span<const LinkStatus> links, std::span<const std::string> interfaces,
                         StatusReport& report);

}  // namespace feedrelay
