// An Endpoint on a TestNetwork that records what its connections report.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"
#include "transport/connection/endpoint.h"

namespace feedrelay {

struct RecordingHandler final : ConnectionHandler {
  void on_reachable(Instant /*now*/) override { ++reachable_count; }
  void on_busy(Instant /*now*/) override { ++busy_count; }
  void on_connected(Instant now) override {
    connect_time = now;
    if (connect_action) connect_action();
  }
  void on_message(Instant /*now*/, size_t path_index, Bytes message) override {
    messages.emplace_back(message.begin(), message.end());
    last_path_index = path_index;
    if (message_action) message_action();
  }
  void on_media(Instant /*now*/, size_t path_index, std::span<const Packet* const> packets) override {
    for (const Packet* packet : packets) sequences.push_back(packet->get_header().sequence);
    last_path_index = path_index;
    ++media_call_count;
  }
  LastMessageHandler create_last_message_handler() override {
    return [this](Instant /*now*/, Bytes message) { last_messages.emplace_back(message.begin(), message.end()); };
  }
  void on_closed(Instant /*now*/, CloseReason reason) override {
    FEEDRELAY_CHECK(!close_reason);
    close_reason = reason;
    connection = nullptr;
  }

  void send_text(const std::string& text, size_t path_index = 0) const {
    connection->send_message(path_index, Buffer(text.begin(), text.end()));
  }

  Connection* connection = nullptr;
  std::function<void()> connect_action;
  std::function<void()> message_action;
  std::optional<Instant> connect_time;
  std::optional<CloseReason> close_reason;
  std::vector<std::string> messages;
  std::vector<std::string> last_messages;
  std::vector<Sequence> sequences;
  size_t last_path_index = 0;
  size_t media_call_count = 0;
  size_t reachable_count = 0;
  size_t busy_count = 0;
};

// Accepts every connection.
class TestEndpoint {
 public:
  TestEndpoint(TestNetwork& network, std::vector<SocketAddress> addresses, Credentials credentials)
      : host(network.add_host(std::move(addresses))), credentials(std::move(credentials)), network_(network) {
    restart();
  }
  TestEndpoint(const TestEndpoint&) = delete;
  TestEndpoint& operator=(const TestEndpoint&) = delete;
  ~TestEndpoint() { host.node = nullptr; }

  // Loses all state without telling any peer.
  void restart() {
    const auto accept = [this](Instant /*now*/, Connection& connection) {
      accepted.emplace_back().connection = &connection;
      return is_refusing ? nullptr : &accepted.back();
    };
    Environment environment = make_environment(host, credentials, restart_count_++);
    environment.delegates_resumption = delegates_resumption;
    environment.delegated_keys = delegated_keys;
    host.node = &endpoint.emplace(environment, accept);
  }

  // One path to each address of `peer`, from the default local address.
  static DialOptions make_dial_options(const TestEndpoint& peer) {
    DialOptions options{.peer_name = peer.credentials.get_identity().name};
    for (const SocketAddress& address : peer.host.addresses) options.routes.push_back({.remote = address});
    return options;
  }
  RecordingHandler& dial(const DialOptions& options) {
    RecordingHandler& handler = dialled_.emplace_back();
    handler.connection = &endpoint->dial(network_.get_time(), options, handler);
    return handler;
  }
  RecordingHandler& dial(const TestEndpoint& peer) { return dial(make_dial_options(peer)); }

  const EndpointCounters& get_counters() const { return endpoint->get_counters(); }

  TestNetwork::Host& host;
  Credentials credentials;
  std::optional<Endpoint> endpoint;
  std::deque<RecordingHandler> accepted;
  bool is_refusing = false;
  // These two apply from the next restart.
  bool delegates_resumption = false;
  std::shared_ptr<DelegatedKeys> delegated_keys;

 private:
  TestNetwork& network_;
  std::deque<RecordingHandler> dialled_;
  uint64_t restart_count_ = 0;
};

// A client with one address, and a node with two.
struct EndpointPair {
  // Dials, and waits until the handshake is confirmed. The other end is server.accepted.back().
  RecordingHandler& connect() {
    RecordingHandler& handler = client.dial(server);
    network.run_for(8 * network.one_way_delay);
    FEEDRELAY_CHECK(handler.connect_time && !server.accepted.empty());
    return handler;
  }

  TestNetwork network;
  TestEndpoint client{network, {make_test_address(1)}, issue_credentials(make_client_identity("client"))};
  TestEndpoint server{
      network, {make_test_address(2), make_test_address(3)}, issue_credentials(make_node_identity("server"))};
};

}  // namespace feedrelay
