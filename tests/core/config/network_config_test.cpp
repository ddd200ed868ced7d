#include "core/config/network_config.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

SocketAddress make_address(uint16_t port) { return SocketAddress::from_ipv4(0x7f000001, port); }

NodeConfig make_node(const std::string& name, Role role, const std::string& region, uint16_t port, size_t path_count) {
  NodeConfig node{.name = name, .role = role, .region = region};
  for (size_t index = 0; index < path_count; ++index) node.addresses.push_back(make_address(port++));
  return node;
}

Route make_route(uint16_t local_port, uint16_t remote_port) {
  return {make_address(local_port), make_address(remote_port)};
}

TEST(Routes, UseEveryAddressBetweenRegions) {
  EXPECT_EQ(NetworkConfig{}.get_routes(make_node("a", Role::kGateway, "east", 10, 2),
                                       make_node("b", Role::kGateway, "west", 20, 3)),
            (std::vector{make_route(10, 20), make_route(11, 21), make_route(10, 22)}));
}

TEST(Routes, UseTheCommonPathsWithinARegion) {
  const NodeConfig gateway = make_node("a", Role::kGateway, "east", 10, 3);
  EXPECT_EQ(NetworkConfig{}.get_routes(gateway, make_node("b", Role::kIngest, "east", 20, 2)),
            (std::vector{make_route(10, 20), make_route(11, 21)}));
  EXPECT_EQ(NetworkConfig{}.get_routes(gateway, make_node("b", Role::kGateway, "east", 20, 3)),
            std::vector{make_route(10, 20)});
}

TEST(Routes, StartAtListenAddressesAndFollowOverridesInOneDirection) {
  NodeConfig first = make_node("a", Role::kGateway, "east", 10, 1);
  first.listen_addresses = {make_address(15)};
  const NodeConfig second = make_node("b", Role::kGateway, "east", 20, 1);
  const NetworkConfig config{.route_overrides = {{"a", "b", {make_address(30), make_address(31)}}}};
  EXPECT_EQ(config.get_routes(first, second), (std::vector{make_route(15, 30), make_route(15, 31)}));
  EXPECT_EQ(config.get_routes(second, first), std::vector{make_route(20, 10)});
}

TEST(Routes, JoinTheBulkAddressesOfArchives) {
  NodeConfig first = make_node("a", Role::kArchive, "east", 10, 1);
  NodeConfig second = make_node("b", Role::kArchive, "west", 20, 1);
  first.bulk_addresses = {make_address(40)};
  second.bulk_addresses = {make_address(50), make_address(51)};
  const NetworkConfig config{.route_overrides = {{"b", "a", {}, {make_address(60)}}}};
  EXPECT_EQ(config.get_bulk_routes(first, second), (std::vector{make_route(40, 50), make_route(40, 51)}));
  EXPECT_EQ(config.get_bulk_routes(second, first), std::vector{make_route(50, 60)});
  EXPECT_EQ(config.get_routes(second, first), std::vector{make_route(20, 10)});
}

}  // namespace
}  // namespace feedrelay
