// Admission messages: no sequence of them crashes a directory, an edge or a selector, or overfills the edge.
#include "tests/control/admission/edge/edge_fixture.h"

namespace feedrelay {
namespace {

// Establishes every connection that the selector dials.
class SelectorHost final : public SubscriberHost {
 public:
  void send_message(PeerId /*peer*/, Bytes message) override { FEEDRELAY_CHECK(message.size() <= kMaxMessageBytes); }
  PeerId connect(Instant /*now*/, const NodeContact& node, Role /*role*/) override {
    FEEDRELAY_CHECK(!node.addresses.empty() && node.addresses.size() <= kMaxPaths);
    return dialled_peers.emplace_back(PeerId{++last_peer});
  }
  PeerId probe_edge(Instant /*now*/, const NodeContact& /*edge*/) override {
    return probed_peers.emplace_back(PeerId{++last_peer});
  }
  void start_handshake(Instant /*now*/, PeerId edge) override { dialled_peers.push_back(edge); }
  void disconnect(PeerId peer) override { std::erase(dialled_peers, peer); }
  bool is_healthy(Instant /*now*/, PeerId /*edge*/) const override { return are_edges_healthy; }
  bool is_down(Instant /*now*/, PeerId /*edge*/) const override { return false; }
  bool has_double_ticks(PeerId edge) const override { return static_cast<uint64_t>(edge) % 2 == 0; }
  Instant get_heard_time(PeerId /*edge*/) const override { return kLongAgo; }
  bool reports_gateway_shortage(PeerId /*edge*/) const override { return false; }
  bool is_overloaded(Instant /*now*/, PeerId /*edge*/) const override { return false; }
  Duration get_margin(Instant /*now*/) const override { return are_edges_healthy ? 1s : 0s; }
  Duration get_delay() const override { return 1s; }
  bool needs_candidates() const override { return !are_edges_healthy; }
  void report_verdict(Instant /*now*/, const Verdict& /*verdict*/) override {}

  uint64_t last_peer = 0;
  std::vector<PeerId> dialled_peers;
  std::vector<PeerId> probed_peers;
  bool are_edges_healthy = true;
};

struct Step {
  uint8_t sender = 0;
  uint8_t delay = 0;
  Buffer message;
};

void run_steps(Bytes input) {
  static const Credentials kClient = issue_credentials(make_client_identity("client", {{}, {"*"}, {}, 1, 2}));
  EdgeFixture fixture(40);
  const std::array peers{EdgeFixture::kNodePeer, fixture.connect_peer(kClient.get_identity()),
                         fixture.connect_peer(kClient.get_identity()),
                         fixture.connect_peer(make_client_identity("other"))};
  SelectorHost host;
  const auto selector = create_edge_selector({nullptr, kClient}, {{"gateway", {SocketAddress{}}}}, "a", host);
  for (MessageReader reader(input); !reader.get_remaining().empty();) {
    Step step;
    reader(step.sender, step.delay, step.message);
    fixture.advance_time(step.delay * 10ms);
    fixture.edge->receive_message(fixture.now, peers[step.sender % peers.size()], step.message);
    fixture.directory->receive_message(fixture.now, peers[step.sender % peers.size()], step.message);
    const EdgeLoadStatus edge = fixture.edge->get_status(fixture.now).edges[0];
    FEEDRELAY_CHECK(edge.load <= edge.uplink_rate * kMaxFill);

    host.are_edges_healthy = step.delay % 2 == 0;
    FEEDRELAY_CHECK(selector->poll(fixture.now) > fixture.now);
    for (const PeerId peer : std::exchange(host.probed_peers, {})) selector->mark_reachable(fixture.now, peer);
    for (const PeerId peer : std::exchange(host.dialled_peers, {})) selector->add_peer(fixture.now, peer, {});
    selector->receive_message(fixture.now, PeerId{host.last_peer - step.sender % 4}, step.message);
  }
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  feedrelay::run_steps({data, size});
  return 0;
}
