// Issues the credentials of a run, and writes its configuration and profiles.
#pragma once

#include <set>

#include "lab/run/wiring.h"
#include "lab/run/workspace.h"
#include "lab/srt/srt_audience.h"

namespace feedrelay::lab {

struct Deployment {
  std::vector<Profile> viewer_profiles;     // By region.
  std::vector<Credentials> rights_holders;  // As many as have a subscription.
  SrtAccessTable srt_accesses;
};

// The names of the files of a synthetic publisher and of a subscriber process.
std::string get_publisher_name(size_t publisher_index);
std::string get_subscriber_name(size_t subscription_index);

// Each of `process_subscriptions` gets a profile of its own.
Result<Deployment> write_deployment(const Plan& plan, const Sizing& sizing,
                                    const std::set<size_t>& process_subscriptions, const Workspace& workspace,
                                    Wiring& wiring);

}  // namespace feedrelay::lab
