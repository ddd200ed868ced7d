#include "lab/simulate/world.h"

#include <sys/mman.h>

#include "lab/check/encoder_tap.h"
#include "lab/simulate/record_host.h"

namespace feedrelay::lab {
namespace {

std::shared_ptr<void> map_zeroed_memory(size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  FEEDRELAY_CHECK(memory != MAP_FAILED);
  return {memory, [size](void* mapping) { munmap(mapping, size); }};
}

std::vector<SocketAddress> list_addresses(const Machine& machine, size_t count, uint16_t port) {
  std::vector<SocketAddress> addresses;
  addresses.reserve(count);
  for (size_t index = 0; index < count; ++index) addresses.push_back(machine.get_address(index, port));
  return addresses;
}

}  // namespace

World::World(const Plan& plan, Duration start_time, const SimulationOptions& options)
    : plan(plan),
      record_memory(map_zeroed_memory(PublicationRecord::get_required_bytes(plan))),
      record(record_shared_encoders(plan, {plan, record_memory.get()})),
      archive_checker(plan, record),
      cluster(plan, record, start_time, options) {
  NetworkConfig network_config = plan.make_network_config();
  for (size_t index = 0; index < plan.nodes.size(); ++index) {
    const PlannedNode& node = plan.nodes[index];
    Machine& machine = add_machine({Host::Kind::kNode, index}, node.name, node.clock);
    node_machines.push_back(&machine);
    NodeConfig& entry = network_config.nodes[index];
    entry.addresses = list_addresses(machine, node.role == Role::kGateway ? plan.get_path_count() : 1, kRelayPort);
    if (node.role == Role::kArchive)
      entry.bulk_addresses = list_addresses(machine, plan.get_bulk_address_count(), kBulkPort);
  }
  config = std::make_shared<const NetworkConfig>(std::move(network_config));
  if (!options.keeps_records) return;
  for (Machine* machine : node_machines) record_hosts.push_back(std::make_shared<RecordHost>(*machine, config));
}

Machine& World::add_machine(Host host, std::string name, ClockError clock) {
  Machine& machine = cluster.add_machine(host, std::move(name), clock);
  if (processors.has_cpu(host)) machine.set_cpu(processors.get_cpu(host));
  return machine;
}

const Credentials& World::get_credentials(const Identity& identity) {
  auto entry = credentials_.find(identity.name);
  if (entry == credentials_.end()) {
    entry = credentials_.emplace(identity.name, authority_.issue(identity).and_then(Credentials::load).value()).first;
  }
  return entry->second;
}

Environment World::make_environment(Machine& machine, Socket& socket, const Identity& identity) {
  Environment environment = machine.make_environment(socket, get_credentials(identity));
  environment.on_packets_requested = [&monitor = cluster.get_deadline_monitor(), &machine](EpochId epoch,
                                                                                           SequenceRange range) {
    monitor.check_request(machine, epoch, range.begin);
  };
  if (const Host::Kind kind = machine.get_host().kind;
      kind == Host::Kind::kPublisher || kind == Host::Kind::kSubscriber)
    environment.uplinks = list_addresses(machine, plan.scenario.uplinks.size(), 0);
  return environment;
}

}  // namespace feedrelay::lab
