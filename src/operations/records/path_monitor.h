// Finds the paths into a gateway that are down while another path from the same region or ingest works.
#pragma once

#include <map>
#include <span>
#include <string>

#include "core/config/network_config.h"
#include "transport/link/link_status.h"

namespace feedrelay {

class PathMonitor {
 public:
  // `links` are those of a gateway of `region`. Call it several times a second.
  void review(Instant now, const NetworkConfig& config, const std::string& region, std::span<const LinkStatus> links);
  // Since when each path has been down, by a description that is the same at both of its ends.
  std::map<std::string, Instant> list_failed_paths(Instant now) const;

 private:
  std::map<std::string, Instant> failure_times_;
};

}  // namespace feedrelay
