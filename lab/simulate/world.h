// What all processes of one simulation share.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "core/security/authority.h"
#include "lab/check/archive_checker.h"
#include "lab/check/site_budgets.h"
#include "lab/simulate/cluster.h"
#include "lab/simulate/delivery_log.h"
#include "lab/simulate/processors.h"

namespace feedrelay::lab {

// Nodes start at random times in the first second of the warm-up, and publishers in its third.
inline constexpr Duration kWarmUp = 5s;
inline constexpr uint16_t kRelayPort = 9000;
inline constexpr uint16_t kBulkPort = 9001;

class RecordHost;

class World {
 public:
  // Creates a machine for each of the plan's nodes. `plan` outlives the world.
  World(const Plan& plan, Duration start_time, const SimulationOptions& options);

  // A node, a publisher or a subscriber, with its CPU.
  Machine& add_machine(Host host, std::string name, ClockError clock = {});
  const Authority& get_authority() const { return authority_; }
  // Issued once for each name.
  const Credentials& get_credentials(const Identity& identity);
  Environment make_environment(Machine& machine, Socket& socket, const Identity& identity);

  const Plan& plan;
  // Untouched pages cost nothing, and none of it counts as heap.
  std::shared_ptr<void> record_memory;
  PublicationRecord record;
  ArchiveChecker archive_checker;
  std::mutex archive_checker_mutex;  // For calls from shards, apart from those for replayed packets.
  SimulatedCluster cluster;
  Processors processors{plan, cluster};
  const SiteBudgets sites{plan, true};
  std::vector<Machine*> node_machines;
  std::shared_ptr<const NetworkConfig> config;
  // Both are empty without SimulationOptions::keeps_records.
  std::vector<std::shared_ptr<RecordHost>> record_hosts;  // By node.
  std::map<size_t, DeliveryLog> delivery_logs;            // By the subscription that started the process.

 private:
  Authority authority_ = Authority::generate();
  std::map<std::string, Credentials> credentials_;
};

}  // namespace feedrelay::lab
