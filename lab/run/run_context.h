// What the parts of the launcher share. They run on the thread of `loop`.
#pragma once

#include <map>
#include <string>

#include "lab/check/encoder_tap.h"
#include "lab/check/totals.h"
#include "lab/run/address_block.h"
#include "lab/run/host_resources.h"
#include "lab/run/preload.h"
#include "lab/run/publisher_channel.h"
#include "lab/run/run_options.h"
#include "lab/run/workspace.h"
#include "platform/event_loop.h"

namespace feedrelay::lab {

using UsageByRole = std::map<std::string, ProcessUsage>;

struct RunContext {
  // The references outlive the context.
  RunContext(const Plan& run_plan, const RunOptions& run_options, const Workspace& run_workspace,
             const AddressBlock& run_addresses, const CoreAssignment& run_cores)
      : plan(run_plan),
        options(run_options),
        workspace(run_workspace),
        addresses(run_addresses),
        cores(run_cores),
        publication_memory(PublicationMemory::get_required_bytes(plan)),
        clock(*new (publication_memory.get_data()) ScenarioClock),
        record(record_shared_encoders(plan, PublicationMemory(plan, publication_memory).record)),
        preload(plan) {}

  // Makes the run fail if `result` is an error.
  void record_result(const std::string& kind, const Result<>& result) {
    if (!result) failures.add_failure(kind, clock.read_time(), result.error().message);
  }

  const Plan& plan;
  const RunOptions& options;
  const Workspace& workspace;
  const AddressBlock& addresses;
  const CoreAssignment cores;
  EventLoop loop;
  SharedMemory publication_memory;
  ScenarioClock& clock;
  const PublicationRecord record;
  Preload preload;
  FailureLog failures;
};

}  // namespace feedrelay::lab
