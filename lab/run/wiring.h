// Gives the nodes their addresses, and puts the emulator on every link that is not direct.
#pragma once

#include <map>
#include <mutex>

#include "lab/emulator/emulator.h"
#include "lab/load/load_setup.h"
#include "lab/run/address_block.h"
#include "lab/run/host_resources.h"

namespace feedrelay::lab {

// It must outlive the emulator's threads. Its profiles have no credentials.
class Wiring {
 public:
  // All arguments outlive this object. The emulator has not started.
  Wiring(SharedLinks& links, const AddressBlock& addresses, Emulator& emulator);

  Result<NetworkConfig> connect_nodes(const Sizing& sizing);
  // The rest are valid after connect_nodes.
  // Without `publisher_index`, the profile is for an outside publisher at the venue.
  Result<Profile> connect_publisher(size_t venue, std::optional<size_t> publisher_index);
  // For outside subscribers, and for replay.
  Result<Profile> connect_viewer(size_t region);
  // For a `feedrelay subscribe` process.
  Result<Profile> connect_subscriber(size_t subscription_index);
  // Sets the addresses in `setup`.
  void connect_load_generator(LoadSetup& setup) const;

  // One to listen and one for a client per forwarding, but few of the edges' forwardings get a client.
  size_t count_expected_sockets() const;

 private:
  using AddressList = std::vector<SocketAddress>;

  void assign_addresses(size_t node_index, const Sizing& sizing);
  void add_route_override(size_t from_index, size_t to_index);
  void connect_contacts(Host client, std::vector<NodeContact>& contacts);
  // Returns what `client` must dial to reach `addresses` of node `node_index`.
  AddressList connect_addresses(Host client, size_t node_index, const AddressList& addresses);
  SocketAddress add_forwarding(Forwarding forwarding);
  Host identify_edge_client(const SocketAddress& client, size_t region);
  template <class Value>
  Result<Value> check_forwardings(Value value) const;

  const Plan& plan_;
  const LinkTable links_;
  const AddressBlock& addresses_;
  Emulator& emulator_;
  NetworkConfig config_;
  size_t forwarding_count_ = 0;
  std::optional<Error> forwarding_error_;
  // An edge has one emulator address for all clients. A subscriber process is recognized there by the source address
  // with which it has dialled its own emulator addresses of the gateways.
  std::mutex client_mutex_;
  std::map<SocketAddress, Host> clients_;
};

}  // namespace feedrelay::lab
