// The operator's client, which delivers the revocations of its credentials to each of the given nodes.
#pragma once

#include <list>
#include <string>
#include <vector>

#include "connection/endpoint.h"
#include "routing/network_config.h"

namespace feedrelay {

class RevocationClient final : public Node {
 public:
  RevocationClient(const Environment& environment, const std::vector<NodeContact>& nodes, Duration timeout);
  ~RevocationClient() override;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

  // True once each node has acknowledged or closed its connection, or the timeout has passed.
  bool is_finished() const;
  // Omits the nodes whose certificates are revoked.
  std::vector<std::string> list_unconfirmed_nodes() const;

 private:
  struct Session;

  Endpoint endpoint_;
  Instant end_time_;
  std::list<Session> sessions_;
};

}  // namespace feedrelay
