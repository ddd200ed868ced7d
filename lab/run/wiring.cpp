#include "lab/run/wiring.h"

#include <algorithm>

namespace feedrelay::lab {
namespace {

// Whether `from` dials the live addresses of `to`.
bool dials_live_addresses(const PlannedNode& from, const PlannedNode& to) {
  if (from.role == Role::kGateway)
    return to.role == Role::kGateway || (to.role == Role::kIngest && from.region == to.region);
  return from.role != Role::kIngest && to.role == Role::kGateway && from.region == to.region;
}

}  // namespace

Wiring::Wiring(SharedLinks& links, const AddressBlock& addresses, Emulator& emulator)
    : plan_(links.plan),
      links_(links.make_table()),
      addresses_(addresses),
      emulator_(emulator),
      config_(plan_.make_network_config()) {}

template <class Value>
Result<Value> Wiring::check_forwardings(Value value) const {
  if (forwarding_error_) return tl::unexpected(*forwarding_error_);
  return value;
}

Result<NetworkConfig> Wiring::connect_nodes(const Sizing& sizing) {
  for (size_t index = 0; index < plan_.nodes.size(); ++index) assign_addresses(index, sizing);
  for (size_t from = 0; from < plan_.nodes.size(); ++from) {
    for (size_t to = 0; to < plan_.nodes.size(); ++to) {
      if (from != to) add_route_override(from, to);
    }
  }
  return check_forwardings(config_);
}

Result<Profile> Wiring::connect_publisher(size_t venue, std::optional<size_t> publisher_index) {
  const size_t region = venue % plan_.scenario.topology.regions;
  Profile profile = make_profile(plan_, config_, region, venue);
  profile.gateways.clear();
  // External feeds come last, and no event targets their publishers.
  for (size_t index = plan_.feeds.size(); !publisher_index && index-- > 0;) {
    if (plan_.feeds[index].venue == venue) publisher_index = plan_.get_publisher_index(index);
  }
  if (!publisher_index) return profile;
  connect_contacts({Host::Kind::kPublisher, *publisher_index}, profile.ingests);
  connect_contacts({Host::Kind::kPublisher, *publisher_index}, profile.archives);
  return check_forwardings(profile);
}

Result<Profile> Wiring::connect_viewer(size_t region) {
  Profile profile = make_profile(plan_, config_, region, std::nullopt);
  connect_contacts({Host::Kind::kViewer, region}, profile.gateways);
  connect_contacts({Host::Kind::kViewer, region}, profile.archives);
  return check_forwardings(profile);
}

Result<Profile> Wiring::connect_subscriber(size_t subscription_index) {
  Profile profile = make_profile(plan_, config_, plan_.subscriptions[subscription_index].region, std::nullopt);
  profile.archives.clear();
  connect_contacts({Host::Kind::kSubscriber, subscription_index}, profile.gateways);
  return check_forwardings(profile);
}

void Wiring::connect_load_generator(LoadSetup& setup) const {
  for (size_t node_index = 0; node_index < config_.nodes.size(); ++node_index) {
    const NodeConfig& node = config_.nodes[node_index];
    for (size_t index = 0; index < node.addresses.size(); ++index) {
      const SocketAddress& address = node.addresses[index];
      setup.relay_addresses[address] = {node_index, address, node.get_listen_addresses()[index]};
    }
  }
  for (size_t region = 0; region < plan_.scenario.topology.regions; ++region) {
    setup.gateways.push_back(make_profile(plan_, config_, region, std::nullopt).gateways);
  }
  for (size_t index = 0; index < plan_.subscriptions.size(); ++index) {
    setup.local_addresses.push_back(addresses_.get_subscriber_address(plan_.subscriptions[index].site));
  }
}

size_t Wiring::count_expected_sockets() const {
  return 2 * forwarding_count_ - plan_.scenario.topology.regions * plan_.scenario.topology.edges_per_region;
}

void Wiring::assign_addresses(size_t node_index, const Sizing& sizing) {
  NodeConfig& node = config_.nodes[node_index];
  node.admin_address = addresses_.get_admin_address(node_index);
  node.worker_count = 1;
  if (node.role == Role::kIngest) node.worker_count = sizing.ingest_worker_count;
  if (node.role == Role::kGateway) node.worker_count = sizing.gateway_worker_count;
  for (size_t index = 0; index < (node.role == Role::kGateway ? plan_.get_path_count() : 1); ++index) {
    node.addresses.push_back(addresses_.get_node_address(node_index, index));
  }
  for (size_t index = 0; node.role == Role::kArchive && index < plan_.get_bulk_address_count(); ++index) {
    node.bulk_addresses.push_back(addresses_.get_bulk_address(node_index, index));
  }
  if (node.role != Role::kEdge) return;

  node.worker_count = sizing.edge_worker_count;
  if (plan_.scenario.srt_sockets + plan_.scenario.srt_groups > 0)
    node.srt_address = addresses_.get_srt_address(node_index);
  node.listen_addresses = node.addresses;
  const size_t region = plan_.nodes[node_index].region;
  node.addresses = {add_forwarding(
      {.target_address = node.listen_addresses.front(),
       .identify_client = [this, region](const SocketAddress& client) { return identify_edge_client(client, region); },
       .target = {Host::Kind::kNode, node_index}})};
}

void Wiring::add_route_override(size_t from_index, size_t to_index) {
  const PlannedNode& from = plan_.nodes[from_index];
  const PlannedNode& to = plan_.nodes[to_index];
  const bool is_bulk = from.role == Role::kArchive && to.role == Role::kArchive;
  const Host client{Host::Kind::kNode, from_index};
  if (!is_bulk && !dials_live_addresses(from, to)) return;
  if (links_.is_direct(client, {Host::Kind::kNode, to_index})) return;

  // The override has as many paths as the link would have without it.
  const NodeConfig& source = config_.nodes[from_index];
  const NodeConfig& target = config_.nodes[to_index];
  AddressList target_addresses;
  for (const Route& route : is_bulk ? config_.get_bulk_routes(source, target) : config_.get_routes(source, target)) {
    target_addresses.push_back(route.remote);
  }
  RouteOverride route{.from = from.name, .to = to.name};
  (is_bulk ? route.bulk_addresses : route.addresses) = connect_addresses(client, to_index, target_addresses);
  config_.route_overrides.push_back(std::move(route));
}

void Wiring::connect_contacts(Host client, std::vector<NodeContact>& contacts) {
  for (NodeContact& contact : contacts) {
    const auto node_index = static_cast<size_t>(config_.find_node(contact.name) - config_.nodes.data());
    if (links_.is_direct(client, {Host::Kind::kNode, node_index})) continue;
    contact.addresses = connect_addresses(client, node_index, contact.addresses);
  }
}

Wiring::AddressList Wiring::connect_addresses(Host client, size_t node_index, const AddressList& addresses) {
  const auto identify_client = [this, client](const SocketAddress& address) {
    const std::lock_guard lock(client_mutex_);
    return clients_[address] = client;
  };
  AddressList dialled_addresses;
  for (const SocketAddress& address : addresses) {
    dialled_addresses.push_back(add_forwarding({.target_address = address,
                                                .identify_client = identify_client,
                                                .target = {Host::Kind::kNode, node_index},
                                                .path_index = dialled_addresses.size(),
                                                .is_bulk = config_.nodes[node_index].role == Role::kArchive}));
  }
  return dialled_addresses;
}

SocketAddress Wiring::add_forwarding(Forwarding forwarding) {
  forwarding.listen_address = addresses_.get_emulator_address(forwarding_count_++);
  const Result<SocketAddress> address = emulator_.add_forwarding(std::move(forwarding));
  if (!address) forwarding_error_ = address.error();
  return address.value_or(SocketAddress{});
}

Host Wiring::identify_edge_client(const SocketAddress& client, size_t region) {
  const std::lock_guard lock(client_mutex_);
  const auto entry = clients_.find(client);
  const bool is_subscriber = entry != clients_.end() && entry->second.kind == Host::Kind::kSubscriber;
  return is_subscriber ? entry->second : Host{Host::Kind::kViewer, region};
}

}  // namespace feedrelay::lab
