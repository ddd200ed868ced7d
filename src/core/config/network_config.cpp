#include "core/config/network_config.h"

#include <algorithm>

namespace feedrelay {
namespace {

using AddressList = std::vector<SocketAddress>;

template <class Item>
const Item* find_by_name(const std::vector<Item>& items, std::string_view name) {
  const auto found = std::find_if(items.begin(), items.end(), [&](const Item& item) { return item.name == name; });
  return found == items.end() ? nullptr : &*found;
}

const RouteOverride* find_override(const NetworkConfig& config, const NodeConfig& from, const NodeConfig& to) {
  for (const RouteOverride& route : config.route_overrides) {
    if (route.from == from.name && route.to == to.name) return &route;
  }
  return nullptr;
}

size_t count_paths(const NodeConfig& from, const NodeConfig& to, size_t local_count, size_t remote_count) {
  if (from.region != to.region) return std::max(local_count, remote_count);
  if (from.role == Role::kGateway && to.role == Role::kGateway) return 1;
  return std::min(local_count, remote_count);
}

std::vector<Route> pair_addresses(const AddressList& local, const AddressList& remote, size_t path_count) {
  std::vector<Route> routes;
  if (local.empty() || remote.empty()) return routes;
  routes.reserve(path_count);
  for (size_t index = 0; index < path_count; ++index) {
    routes.push_back({.local = local[index % local.size()], .remote = remote[index % remote.size()]});
  }
  return routes;
}

}  // namespace

std::string_view get_role_name(Role role) {
  switch (role) {
    case Role::kIngest:
      return "ingest";
    case Role::kGateway:
      return "gateway";
    case Role::kEdge:
      return "edge";
    case Role::kArchive:
      return "archive";
  }
  return "unknown";
}

const AddressList& NodeConfig::get_listen_addresses() const {
  return listen_addresses.empty() ? addresses : listen_addresses;
}

const AddressList& NodeConfig::get_bulk_listen_addresses() const {
  return bulk_listen_addresses.empty() ? bulk_addresses : bulk_listen_addresses;
}

bool NetworkConfig::is_large_region(std::string_view region) const {
  constexpr ptrdiff_t kMinEdgeCount = 32;
  const auto is_edge = [&](const NodeConfig& node) { return node.role == Role::kEdge && node.region == region; };
  return std::ranges::count_if(nodes, is_edge) >= kMinEdgeCount;
}

SocketAddress NodeConfig::get_srt_dial_address() const {
  const SocketAddress address = srt_address.value();
  const bool is_wildcard = address.ip == SocketAddress{}.ip || address.ip == SocketAddress::from_ipv4(0, 0).ip;
  return {is_wildcard ? addresses.at(0).ip : address.ip, address.port};
}

SocketAddress NodeConfig::get_srt_listen_address() const {
  const SocketAddress address = srt_address.value();
  const auto index =
      static_cast<size_t>(std::ranges::find(addresses, address.ip, &SocketAddress::ip) - addresses.begin());
  if (index == addresses.size() || listen_addresses.empty()) return address;
  return {listen_addresses[index % listen_addresses.size()].ip, address.port};
}

const NodeConfig* NetworkConfig::find_node(std::string_view name) const { return find_by_name(nodes, name); }

const FeedConfig* NetworkConfig::find_feed(std::string_view name) const { return find_by_name(feeds, name); }

std::vector<Route> NetworkConfig::get_routes(const NodeConfig& from, const NodeConfig& to) const {
  const AddressList& local = from.get_listen_addresses();
  if (const RouteOverride* route = find_override(*this, from, to); route != nullptr && !route->addresses.empty()) {
    return pair_addresses(local, route->addresses, route->addresses.size());
  }
  return pair_addresses(local, to.addresses, count_paths(from, to, local.size(), to.addresses.size()));
}

std::vector<Route> NetworkConfig::get_bulk_routes(const NodeConfig& from, const NodeConfig& to) const {
  const AddressList& local = from.get_bulk_listen_addresses();
  if (const RouteOverride* route = find_override(*this, from, to); route != nullptr && !route->bulk_addresses.empty()) {
    return pair_addresses(local, route->bulk_addresses, route->bulk_addresses.size());
  }
  return pair_addresses(local, to.bulk_addresses, count_paths(from, to, local.size(), to.bulk_addresses.size()));
}

}  // namespace feedrelay
