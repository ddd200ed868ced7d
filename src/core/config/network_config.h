// The contents of network.toml and of a client profile, as plain values.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/address.h"
#include "core/base/units.h"
#include "core/config/bonding_mode.h"
#include "core/security/credentials.h"
#include "core/security/revocation.h"

namespace feedrelay {

enum class Role : uint8_t { kIngest, kGateway, kEdge, kArchive };

// "ingest", "gateway", "edge" or "archive".
std::string_view get_role_name(Role role);

struct NodeConfig {
  std::string name;
  Role role = Role::kEdge;
  std::string region;
  std::string venue;  // Ingests only.
  // Where others reach the node, one address per path. Path i of a link joins address i of both ends.
  std::vector<SocketAddress> addresses;
  std::vector<SocketAddress> listen_addresses;  // What the node binds, if not `addresses`.
  std::vector<SocketAddress> bulk_addresses;    // Archives only: saving, rebuild and replay.
  std::vector<SocketAddress> bulk_listen_addresses;
  std::optional<SocketAddress> admin_address;
  DataRate uplink_rate = kUnlimitedRate;
  size_t worker_count = 0;  // 0: chosen from the role and the core count.
  bool is_draining = false;
  std::optional<SocketAddress> srt_address;  // Edges only.

  const std::vector<SocketAddress>& get_listen_addresses() const;
  const std::vector<SocketAddress>& get_bulk_listen_addresses() const;
  // Both need an srt_address. A wildcard is dialled at the first of `addresses`, and an IP address of `addresses` is
  // bound at the corresponding listen address.
  SocketAddress get_srt_dial_address() const;
  SocketAddress get_srt_listen_address() const;
};

struct FeedConfig {
  std::string name;
  std::string venue;
  DataRate bitrate;  // Declared, of the payload.
};

// Replaces the addresses that node `from` dials to reach node `to`, for NAT and tunnels.
struct RouteOverride {
  std::string from;
  std::string to;
  std::vector<SocketAddress> addresses;
  std::vector<SocketAddress> bulk_addresses;
};

// An SRT listener that the edges of `client`'s SRT grant call.
struct OutputConfig {
  std::string client;
  std::string feed;
  std::string url;  // The rest is parsed from it.
  SocketAddress address;
  std::string stream_id;
  std::string passphrase;  // Empty: not encrypted.
  size_t key_bytes = 16;
  Duration latency{};

  bool operator==(const OutputConfig&) const = default;
};

struct NetworkConfig {
  Duration delay = 2500ms;
  BondingMode bonding = BondingMode::kAuto;
  // Capacity of path i between any two regions in each direction, shared by their gateways. Missing: unlimited.
  std::vector<DataRate> path_rates;
  std::vector<NodeConfig> nodes;
  std::vector<FeedConfig> feeds;
  std::vector<RouteOverride> route_overrides;
  std::vector<Revocation> revocations;       // Signed: nodes pass them on.
  std::vector<std::string> revoked_serials;  // Unsigned: they apply only at the nodes that have this file.
  // Both are on in production. Off, they show the failure that they prevent: journal/bonding-and-damping.md.
  bool damps_paths = true;
  bool suppresses_reports = true;
  std::vector<OutputConfig> outputs;
  // Orders the configurations of different nodes: the file's modification time in Unix nanoseconds. 0: unknown.
  uint64_t version = 0;

  // Linear searches, of a few microseconds at 1,000 nodes. Null if there is no such name.
  const NodeConfig* find_node(std::string_view name) const;
  const FeedConfig* find_feed(std::string_view name) const;
  // True if `region` has so many edges that their control messages are a considerable part of its gateways' load.
  bool is_large_region(std::string_view region) const;
  // The paths from `from` to `to`. Between regions there is one per address of the end with more addresses, and the
  // other end reuses its addresses in turn. Within a region there is one per address of the end with fewer, but two
  // gateways use path 0 only. A route override sets the remote addresses and with them the number of paths.
  // Route::local is the listen address of `from`.
  std::vector<Route> get_routes(const NodeConfig& from, const NodeConfig& to) const;
  // The same between the bulk addresses of two archives.
  std::vector<Route> get_bulk_routes(const NodeConfig& from, const NodeConfig& to) const;
};

struct NodeContact {
  std::string name;
  std::vector<SocketAddress> addresses;  // One per path.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(name, addresses);
  }
};

struct Profile {
  CredentialsPem credentials;
  std::vector<NodeContact> ingests;     // For publishing: the venue's ingests.
  std::vector<NodeContact> gateways;    // For subscribing: the region's gateways, which direct subscribers to edges.
  std::vector<NodeContact> archives;    // For saving and replay: bulk addresses, nearest first.
  std::vector<Revocation> revocations;  // Of nodes, as of the grant.
};

}  // namespace feedrelay
