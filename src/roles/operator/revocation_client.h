// The operator's client, which gives entries to each of the given nodes, and asks what each then holds.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "transport/connection/endpoint.h"

namespace feedrelay {

// The entries of the credentials' list for `subjects` are sent first. A node's newer entries are added to that list.
class RevocationClient final : public Node {
 public:
  enum class Outcome : uint8_t {
    kUnreachable,
    kUnconfirmed,  // The node has answered the dial, and then stopped, refused or taken too long.
    kRevokedNode,  // Its own certificate is revoked, so it was told nothing.
    kNotStored,    // It cannot write its file of revocations.
    kOverridden,   // An unsigned revocation in its network.toml overrides a resumption.
    kConfirmed,    // For each subject, it has this client's entry or a newer one in force and on its disk.
  };

  // The amendments of one import, which are too many for a query each. With a batch, even an empty one, a node
  // confirms only once it also holds all earlier entries, which may be those of an import that is repeated.
  struct AmendmentBatch {
    uint64_t version = 0;
    size_t count = 0;
  };

  RevocationClient(const Environment& environment, const std::vector<NodeContact>& nodes,
                   const std::vector<std::string>& subjects, std::optional<AmendmentBatch> batch = {});
  ~RevocationClient() override;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

  // True once each node has an outcome.
  bool is_finished() const;
  std::vector<std::string> list_nodes(Outcome outcome) const;
  // The certificates with which the nodes have answered, by name.
  std::map<std::string, std::string> list_node_serials() const;

 private:
  class Session;

  std::vector<RevocationQueryFrame> queries_;
  std::optional<AmendmentBatch> batch_;
  Endpoint endpoint_;
  std::list<Session> sessions_;
};

}  // namespace feedrelay
