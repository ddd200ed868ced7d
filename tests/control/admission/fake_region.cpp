#include "tests/control/admission/fake_region.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "control/admission/client/directory_client.h"
#include "tests/support/test_credentials.h"
#include "transport/connection/failure_timeout.h"

namespace feedrelay {
namespace {

constexpr Duration kProbeInterval = 20ms;
constexpr Duration kProbeTimeout = 150ms;
constexpr Duration kHandshakeRetransmitDelay = 100ms;
constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kIdleTimeout = 15s;
constexpr Duration kNodeRedialTimeout = 1s;

}  // namespace

void FakeHost::send_message(PeerId peer, Bytes message) {
  EXPECT_LE(message.size(), kMaxMessageBytes);
  sent_bytes += message.size();
  const auto link = links.find(peer);
  if (link == links.end() || !link->second.is_established) return;
  FakeHost& remote = *link->second.remote;
  if (!region_.can_deliver(*this, remote) || region_.random_.draw_fraction() < region_.options_.loss_fraction) return;
  region_.schedule(region_.now_ + region_.draw_latency(*this, remote), remote,
                   [&remote, peer = link->second.remote_peer, bytes = Buffer(message.begin(), message.end())] {
                     if (remote.links.contains(peer)) remote.service->receive_message(remote.region_.now_, peer, bytes);
                   });
}

PeerId FakeHost::connect(Instant /*now*/, const NodeContact& node, Role /*role*/) {
  ++dial_count;
  const PeerId peer = region_.dial_node(*this, *region_.nodes_.at(node.name));
  links.at(peer).addresses = node.addresses;
  return peer;
}

PeerId FakeHost::probe_edge(Instant /*now*/, const NodeContact& edge) {
  ++dial_count;
  const PeerId peer = region_.dial_node(*this, *region_.nodes_.at(edge.name), FakeRegion::DialPart::kProbe);
  links.at(peer).addresses = edge.addresses;
  return peer;
}

void FakeHost::start_handshake(Instant /*now*/, PeerId edge) {
  region_.start_dial_part(*this, edge, FakeRegion::DialPart::kRest);
}

void FakeHost::disconnect(PeerId peer) {
  const Link link = links.at(peer);
  links.erase(peer);
  if (!region_.can_deliver(*this, *link.remote)) return;
  region_.schedule(region_.now_ + region_.draw_latency(*this, *link.remote), *link.remote,
                   [this, link] { region_.close_link(*link.remote, link.remote_peer, CloseReason::kClosedByPeer); });
}

bool FakeHost::is_down(Instant now, PeerId edge) const { return now - links.at(edge).probe_time >= kProbeTimeout; }

Duration FakeHost::get_delay() const { return region_.options_.delay; }

FakeHost* FakeHost::find_pulled_edge() const {
  return pulled_peer && links.contains(*pulled_peer) ? links.at(*pulled_peer).remote : nullptr;
}

bool FakeHost::is_served() const {
  const FakeHost* edge = find_pulled_edge();
  if (edge == nullptr || !region_.can_deliver(*this, *edge) || edge->is_paused) return false;
  const auto link = edge->links.find(links.at(pulled_peer.value_or(PeerId{})).remote_peer);
  return link != edge->links.end() && !link->second.permitted_feed.empty();
}

std::string FakeHost::get_suspension_reason() const {
  return std::string(static_cast<const EdgeSelector&>(*service).get_suspension_reason());
}

size_t FakeHost::count_links(Role remote_role) const {
  return static_cast<size_t>(
      std::ranges::count_if(links, [&](const auto& entry) { return entry.second.remote->role == remote_role; }));
}

AdmissionStatus FakeHost::get_status() const {
  return static_cast<const RelayAdmissionService&>(*service).get_status(region_.now_);
}

FakeRegion::FakeRegion(const RegionOptions& options)
    : options_(options), random_(options.seed), config_(std::make_shared<NetworkConfig>()) {
  for (size_t index = 0; index < options.gateway_count; ++index) {
    add_node("gateway-" + std::to_string(index), Role::kGateway);
  }
  for (size_t index = 0; index < options.edge_count; ++index) add_node("edge-" + std::to_string(index), Role::kEdge);
  change_config([&](NetworkConfig& config) {
    for (size_t index = 0; index < options.feed_count; ++index) {
      config.feeds.push_back({"feed-" + std::to_string(index), "venue", DataRate::from_mbps(options.bitrate_mbps)});
    }
  });
  for (const auto& [name, node] : nodes_) start_node(*node);
  run_for(500ms);
}

FakeHost& FakeRegion::add_node(const std::string& name, Role role) {
  FakeHost& node = *hosts_.emplace_back(std::make_unique<FakeHost>(*this));
  node.name = name;
  node.role = role;
  node.credentials = issue_credentials(make_node_identity(name));
  node.identity = node.credentials->get_identity();
  nodes_[name] = &node;
  change_config([&](NetworkConfig& config) {
    config.nodes.push_back(
        {.name = name,
         .role = role,
         .region = "region",
         .addresses = node.addresses,
         .uplink_rate = role == Role::kEdge ? DataRate::from_mbps(options_.uplink_mbps) : kUnlimitedRate});
  });
  return node;
}

void FakeRegion::add_edge() { start_node(add_node("edge-" + std::to_string(options_.edge_count++), Role::kEdge)); }

Environment FakeRegion::make_environment(const Credentials& credentials) {
  return {nullptr, credentials, random_.draw_bits(), now_, kTestStartWallTime + now_.time_since_epoch()};
}

void FakeRegion::start_node(FakeHost& node) {
  const auto create_service = node.role == Role::kEdge ? create_admission_control : create_directory;
  Environment environment = make_environment(*node.credentials);
  environment.start_wall_time += node.clock_error;
  node.service = create_service(environment, config_, node);
  poll_host(node);
}

FakeHost& FakeRegion::add_subscriber(const std::string& feed, const Grant& grant, const std::string& holder) {
  FakeHost& subscriber = *hosts_.emplace_back(std::make_unique<FakeHost>(*this));
  subscriber.identity = {holder, false, grant, "serial-" + holder};
  subscriber.start_time = now_;
  std::vector<NodeContact> gateways;
  for (const NodeConfig& node : config_->nodes) {
    if (node.role == Role::kGateway && node.region == "region") gateways.push_back({node.name, node.addresses});
  }
  // The selector does not use its credentials.
  subscriber.service = create_edge_selector(make_environment(*get_gateway(0).credentials), gateways, feed, subscriber);
  subscribers_.push_back(&subscriber);
  poll_host(subscriber);
  return subscriber;
}

void FakeRegion::add_subscribers(size_t count, Duration duration, size_t feed_count) {
  for (size_t index = 0; index < count; ++index) {
    add_subscriber("feed-" + std::to_string(random_.draw_index(feed_count)));
    run_for(duration / count);
  }
}

void FakeRegion::remove_subscriber(FakeHost& subscriber) {
  while (!subscriber.links.empty()) subscriber.disconnect(subscriber.links.begin()->first);
  kill_host(subscriber);
}

void FakeRegion::kill_host(FakeHost& host) {
  host.service.reset();
  host.links.clear();
  host.deadline = kNever;
  std::erase(subscribers_, &host);
}

void FakeRegion::close_subscriber_links(FakeHost& node, CloseReason reason) {
  for (const auto& [peer, link] : std::map(node.links)) {
    if (link.remote->role) continue;
    close_link(node, peer, reason);
    if (!can_deliver(node, *link.remote)) continue;
    schedule(now_ + draw_latency(node, *link.remote), *link.remote, [this, link = link, reason] {
      close_link(*link.remote, link.remote_peer, is_rejection(reason) ? reason : CloseReason::kClosedByPeer);
    });
  }
}

void FakeRegion::replace_key(FakeHost& node) {
  kill_host(node);
  change_config([&](NetworkConfig& config) { config.revoked_serials.push_back(node.identity.serial); });
  node.credentials = issue_credentials(make_node_identity(node.name));
  node.identity = node.credentials->get_identity();
}

void FakeRegion::set_draining(const FakeHost& edge, bool is_draining) {
  change_config([&](NetworkConfig& config) {
    std::ranges::find(config.nodes, edge.name, &NodeConfig::name)->is_draining = is_draining;
  });
}

void FakeRegion::change_config(const std::function<void(NetworkConfig&)>& change) {
  auto config = std::make_shared<NetworkConfig>(*config_);
  change(*config);
  config_ = config;
  for (const auto& [name, node] : nodes_) {
    if (!node->service) continue;
    static_cast<RelayAdmissionService&>(*node->service).set_config(now_, config_);
    poll_host(*node);
  }
}

Duration FakeRegion::draw_latency(const FakeHost& from, const FakeHost& to) {
  return (from.role && to.role ? 1ms : options_.round_trip / 2) + random_.draw_duration(0ms, 1ms);
}

bool FakeRegion::can_deliver(const FakeHost& from, const FakeHost& to) const {
  return !from.is_cut && !to.is_cut && to.service && !from.unreachable_hosts.contains(&to) &&
         !to.unreachable_hosts.contains(&from);
}

void FakeRegion::schedule(Instant time, FakeHost& host, std::function<void()> action) {
  events_.emplace(time, std::pair(&host, std::move(action)));
}

void FakeRegion::poll_host(FakeHost& host) {
  Instant deadline = host.service->poll(now_);
  if (!host.role) {
    update_pull(host);
    deadline = host.service->poll(now_);
  }
  ASSERT_GT(deadline, now_);
  if (deadline != host.deadline && deadline != kNever) schedule(deadline, host, {});
  host.deadline = deadline;
}

void FakeRegion::run_for(Duration duration) {
  const Instant end_time = now_ + duration;
  while (now_ < end_time) {
    const Instant probe_time{(now_.time_since_epoch() / kProbeInterval + 1) * kProbeInterval};
    const Instant step_end = std::min(probe_time, end_time);
    while (!events_.empty() && events_.begin()->first <= step_end) {
      now_ = events_.begin()->first;
      auto [host, action] = std::move(events_.extract(events_.begin()).mapped());
      if (!host->service || (!action && now_ < host->deadline)) continue;
      if (host->is_paused) {
        schedule(now_ + 5 * kProbeInterval, *host, std::move(action));
        continue;
      }
      if (action) action();
      poll_host(*host);
    }
    now_ = step_end;
    if (now_ != probe_time) break;
    for (const std::unique_ptr<FakeHost>& host : hosts_) {
      if (host->service && !host->is_paused) probe_links(*host);
    }
  }
}

PeerId FakeRegion::dial_node(FakeHost& from, FakeHost& to, DialPart part) {
  const PeerId peer{++last_peer_};
  from.links[peer] = {.remote = &to, .probe_time = now_};
  start_dial_part(from, peer, part);
  return peer;
}

void FakeRegion::start_dial_part(FakeHost& from, PeerId peer, DialPart part) {
  const FakeHost& to = *from.links.at(peer).remote;
  const Duration duration = (part == DialPart::kWhole ? 2 : 1) * (draw_latency(from, to) + draw_latency(to, from));
  schedule(now_ + duration, from,
           [this, &from, peer, part, dial_time = now_] { attempt_handshake(from, peer, dial_time, part); });
}

void FakeRegion::attempt_handshake(FakeHost& from, PeerId peer, Instant dial_time, DialPart part) {
  if (!from.links.contains(peer)) return;
  FakeHost::Link& link = from.links.at(peer);
  FakeHost& to = *link.remote;
  // Any of a handshake's four datagrams may be lost.
  const int datagram_count = part == DialPart::kWhole ? 4 : 2;
  const bool has_moved = !from.role && link.addresses != to.addresses;
  if (has_moved || !can_deliver(from, to) || to.is_paused ||
      random_.draw_fraction() < datagram_count * options_.loss_fraction) {
    if (now_ - dial_time >= kHandshakeTimeout) return close_link(from, peer, CloseReason::kHandshakeTimeout);
    return schedule(now_ + kHandshakeRetransmitDelay, from,
                    [this, &from, peer, dial_time, part] { attempt_handshake(from, peer, dial_time, part); });
  }
  if (part == DialPart::kProbe) return static_cast<EdgeSelector&>(*from.service).mark_reachable(now_, peer);
  if (!from.role && to.rejection) return close_link(from, peer, *to.rejection);
  ++from.handshake_count;
  link = {&to, PeerId{++last_peer_}, true, now_};
  to.links[link.remote_peer] = {&from, peer, true, now_};
  to.service->add_peer(now_, link.remote_peer, from.identity);
  poll_host(to);
  from.service->add_peer(now_, peer, to.identity);
}

void FakeRegion::close_link(FakeHost& host, PeerId peer, CloseReason reason) {
  if (!host.links.contains(peer)) return;
  host.service->remove_peer(now_, peer, reason);
  host.links.erase(peer);
}

void FakeRegion::probe_links(FakeHost& host) {
  std::vector<PeerId> silent_peers;
  bool has_changed = false;
  for (auto& [peer, link] : host.links) {
    if (!link.is_established) continue;
    const FakeHost& remote = *link.remote;
    if (can_deliver(host, remote) && !remote.is_paused && remote.links.contains(link.remote_peer))
      link.probe_time = now_;
    const bool is_uplink = host.role == Role::kEdge && remote.role == Role::kGateway;
    if (now_ - link.probe_time >= (is_uplink ? kNodeRedialTimeout : kIdleTimeout)) silent_peers.push_back(peer);
    const bool is_healthy = host.is_healthy(now_, peer);
    has_changed |= std::exchange(link.was_healthy, is_healthy) != is_healthy;
  }
  for (const PeerId peer : silent_peers) close_link(host, peer, CloseReason::kIdleTimeout);
  if (host.role == Role::kEdge) {
    const EdgeLoadStatus status = host.get_status().edges[0];
    peak_fill_ = std::max(peak_fill_, status.load / status.uplink_rate);
    for (size_t index = 0; index < options_.gateway_count; ++index) {
      const auto leads_to_gateway = [&](const auto& entry) { return entry.second.remote == &get_gateway(index); };
      if (std::ranges::none_of(host.links, leads_to_gateway)) dial_node(host, get_gateway(index));
    }
  }
  if (!host.role && has_changed) static_cast<EdgeSelector&>(*host.service).review_edges(now_);
  poll_host(host);
}

void FakeRegion::update_pull(FakeHost& subscriber) {
  auto& selector = static_cast<EdgeSelector&>(*subscriber.service);
  const std::span<const PeerId> edges = selector.get_edges();
  // As the range scheduler does: once a message of its source is overdue, the subscriber queries the other edges, and
  // moves to the first that answers. It follows the selector's choice while the source works.
  const bool has_source = subscriber.pulled_peer && std::ranges::count(edges, *subscriber.pulled_peer) > 0;
  const bool is_silent =
      has_source && now_ - subscriber.links.at(*subscriber.pulled_peer).probe_time >= kProbeTimeout * 2 / 3;
  subscriber.query_time = is_silent ? std::min(subscriber.query_time, now_) : kNever;
  std::optional<PeerId> source = is_silent ? subscriber.pulled_peer : std::nullopt;
  for (const PeerId peer : edges) {
    FakeHost::Link& link = subscriber.links.at(peer);
    const bool is_working = now_ - link.probe_time <= kProbeInterval;
    link.answer_time = is_silent && is_working ? std::min(link.answer_time, now_ + options_.round_trip) : kNever;
    if (!source || (source == subscriber.pulled_peer && is_silent && now_ >= link.answer_time)) source = peer;
  }
  if (source && source != subscriber.pulled_peer) selector.set_sources(now_, subscriber.pulled_peer = source, {});
  // An edge that was healthy when the query began counts as down once that has timed out.
  const bool has_pending_query = std::ranges::any_of(edges, [&](PeerId peer) {
    return peer != source && subscriber.query_time - subscriber.links.at(peer).probe_time < kProbeTimeout;
  });
  const bool lacks_source =
      now_ - subscriber.query_time >=
      (has_pending_query ? get_failure_timeout(options_.delay) + options_.round_trip : kProbeTimeout / 3);
  if (std::exchange(subscriber.lacks_source, lacks_source) != lacks_source) selector.review_edges(now_);
  if (!subscriber.is_accepted()) return;
  subscriber.delivery_time = std::min(subscriber.delivery_time, now_);
  subscriber.longest_outage = std::max(subscriber.longest_outage, now_ - subscriber.delivery_time);
  if (subscriber.is_served()) subscriber.delivery_time = now_;
}

size_t FakeRegion::count_accepted() const {
  return static_cast<size_t>(std::ranges::count_if(subscribers_, &FakeHost::is_accepted));
}

size_t FakeRegion::count_dials() const {
  size_t count = 0;
  for (const FakeHost* subscriber : subscribers_) count += subscriber->dial_count;
  return count;
}

size_t FakeRegion::count_handshakes() const {
  size_t count = 0;
  for (const FakeHost* subscriber : subscribers_) count += subscriber->handshake_count;
  return count;
}

Duration FakeRegion::get_longest_outage() const {
  Duration longest{};
  for (const FakeHost* subscriber : subscribers_) longest = std::max(longest, subscriber->longest_outage);
  return longest;
}

}  // namespace feedrelay
