#include "node/revocation_client.h"

#include <algorithm>

#include "node/dial_options.h"

namespace feedrelay {

struct RevocationClient::Session final : ConnectionHandler {
  void on_message(Instant /*now*/, size_t /*path_index*/, Bytes /*message*/) override {}
  void on_closed(Instant /*now*/, CloseReason reason) override {
    connection = nullptr;
    is_unconfirmed = reason != CloseReason::kPeerRevoked;
  }

  std::string node_name;
  Connection* connection = nullptr;
  bool is_unconfirmed = true;
};

RevocationClient::RevocationClient(const Environment& environment, const std::vector<NodeContact>& nodes,
                                   Duration timeout)
    : endpoint_(environment), end_time_(environment.start_time + timeout) {
  for (const NodeContact& node : nodes) {
    Session& session = sessions_.emplace_back();
    session.node_name = node.name;
    session.connection = &endpoint_.dial(environment.start_time, make_dial_options(node, 0), session);
  }
}

RevocationClient::~RevocationClient() = default;

void RevocationClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  endpoint_.receive(now, route, datagrams);
}

Instant RevocationClient::poll(Instant now) {
  const Instant deadline = endpoint_.poll(now);
  for (Session& session : sessions_) {
    if (session.connection == nullptr) continue;
    session.is_unconfirmed = !session.connection->has_delivered_revocations();
    if (!session.is_unconfirmed || now >= end_time_) std::exchange(session.connection, nullptr)->close();
  }
  return is_finished() ? kNever : std::min(deadline, end_time_);
}

bool RevocationClient::is_finished() const {
  return std::ranges::all_of(sessions_, [](const Session& session) { return session.connection == nullptr; });
}

std::vector<std::string> RevocationClient::list_unconfirmed_nodes() const {
  std::vector<std::string> names;
  for (const Session& session : sessions_) {
    if (session.is_unconfirmed) names.push_back(session.node_name);
  }
  return names;
}

}  // namespace feedrelay
