#include "lab/link/link_table.h"

#include <algorithm>

#include "core/base/prefetch.h"

namespace feedrelay::lab {
namespace {

// Queues come in pairs, one per direction: the LAN's, then those of paths, venue links, edges' uplinks, access links,
// host interfaces and clients' uplinks.
struct LinkLayout {
  size_t first_path = 1;
  size_t first_venue_link;
  size_t first_uplink;
  size_t first_access_link;
  size_t first_host_interface;
  size_t first_client_uplink;
  size_t link_count;

  explicit LinkLayout(const Plan& plan) {
    const Topology& topology = plan.scenario.topology;
    first_venue_link = first_path + topology.regions * topology.regions * plan.get_path_count();
    first_uplink = first_venue_link + topology.venues * topology.ingests_per_venue;
    first_access_link = first_uplink + plan.nodes.size();
    first_host_interface = first_access_link + plan.subscriptions.size();
    first_client_uplink = first_host_interface + plan.nodes.size();
    link_count =
        first_client_uplink + (plan.get_publisher_count() + plan.subscriptions.size()) * plan.scenario.uplinks.size();
  }
};

bool covers_direction(const Event& event, bool is_forward) {
  return event.direction != (is_forward ? Direction::kReverse : Direction::kForward);
}

// On an access link, forward leads to the subscriber. On a subscriber, forward is what it sends.
bool covers_access_direction(const Event& event, bool leads_to_subscriber) {
  return covers_direction(event, leads_to_subscriber == (event.target.kind == TargetKind::kAccess));
}

bool targets_host(const PlannedEvent& event, Host host) {
  return (host.kind == Host::Kind::kNode && event.targets_node(host.index)) ||
         (host.kind == Host::Kind::kPublisher && event.targets_publisher(host.index));
}

uint64_t hash_host(std::optional<Host> host) {
  return host ? mix_bits(1 + static_cast<uint64_t>(host->kind) + (host->index << 8)) : 0;
}

void count_bytes(TrafficMeter meter, std::atomic<uint64_t> MeterInterval::*counter, Duration now,
                 const std::vector<Transit>& packets) {
  if (now < 0s) return;
  uint64_t bytes = 0;
  for (const Transit& packet : packets) bytes += packet.ip_bytes;
  MeterInterval& interval = meter[std::min<size_t>(now / kMeterInterval, meter.size() - 1)];
  (interval.*counter).fetch_add(bytes, std::memory_order_relaxed);
}

}  // namespace

// Every channel sees the packets at `now`, and their delays add up. Shared queues therefore see time only advance.
void EmulatedRoute::prefetch_channels() const {
  for (const Channel* channel : channels_) prefetch_object(*channel);
}

void EmulatedRoute::transmit(Duration now, std::vector<Transit>& packets) {
  for (Transit& packet : packets) {
    packet.is_reordered = false;
    packet.arrival_time = now;
  }
  if (is_from_relay_) count_bytes(meter_, &MeterInterval::relay_bytes, now, packets);
  if (is_to_subscriber_) count_bytes(meter_, &MeterInterval::access_bytes, now, packets);
  for (Channel* channel : channels_) {
    if (channel == backbone_channel_) {
      count_bytes(meter_, is_bulk_ ? &MeterInterval::bulk_bytes : &MeterInterval::live_bytes, now, packets);
    }
    channel->transmit(now, packets);
    if (channel->get_change_time() > last_send_time_) last_arrival_time_ = now;
  }
  if (is_to_subscriber_) count_bytes(meter_, &MeterInterval::access_arrived_bytes, now, packets);
  last_send_time_ = now;
  bool has_reordered = false;
  for (Transit& packet : packets) {
    packet.arrival_time = std::max(packet.arrival_time, last_arrival_time_);
    if (packet.is_reordered) {
      has_reordered = true;
    } else {
      last_arrival_time_ = packet.arrival_time;
    }
  }
  if (!has_reordered) return;
  std::sort(packets.begin(), packets.end(), [](const Transit& first, const Transit& second) {
    return std::tie(first.arrival_time, first.index) < std::tie(second.arrival_time, second.index);
  });
}

size_t LinkTable::count_queues(const Plan& plan) { return 2 * LinkLayout(plan).link_count; }

LinkTable::LinkTable(const Plan& plan, std::span<RateQueue> queues, TrafficMeter meter)
    : plan_(plan), queues_(queues), meter_(meter) {
  FEEDRELAY_CHECK(queues.size() == count_queues(plan) && meter.size() == count_meter_intervals(plan));
  for (const PlannedEvent& event : plan.events) {
    if (event.is_link_fault()) link_faults_.push_back(&event);
  }
}

EmulatedRoute LinkTable::make_route(Host from, Host to, size_t path_index, size_t uplink_index) {
  EmulatedRoute route;
  route.meter_ = meter_;
  route.is_bulk_ = (has_role(from, Role::kArchive) || from.kind == Host::Kind::kViewer) &&
                   (has_role(to, Role::kArchive) || to.kind == Host::Kind::kViewer);
  route.is_from_relay_ = is_ingest_or_gateway(from);
  route.is_to_subscriber_ = to.kind == Host::Kind::kSubscriber;
  for (const Hop& hop : list_hops(from, to, path_index, uplink_index)) {
    route.channels_.push_back(&get_channel(hop));
    if (hop.kind == TargetKind::kPath) route.backbone_channel_ = route.channels_.back();
  }
  return route;
}

bool LinkTable::is_direct(Host from, Host to) const {
  if (plan_.scenario.expect.max_relay_amplification && (is_ingest_or_gateway(from) || is_ingest_or_gateway(to)))
    return false;
  return list_hops(from, to, 0, 0).empty();
}

void LinkTable::add_subscription_fault(const PlannedEvent& event, size_t subscription_index) {
  const size_t site = plan_.subscriptions[subscription_index].site;
  for (auto [entry, end] = subscription_faults_.equal_range(site); entry != end; ++entry) {
    if (entry->second == &event) return;
  }
  subscription_faults_.emplace(site, &event);
  for (auto [entry, end] = access_channels_.equal_range(site); entry != end; ++entry) {
    const auto [channel, leads_to_subscriber] = entry->second;
    if (covers_access_direction(event, leads_to_subscriber)) channel->add_fault(make_fault(event, site));
  }
}

std::vector<LinkTable::Hop> LinkTable::list_hops(Host from, Host to, size_t path_index, size_t uplink_index) const {
  std::vector<Hop> hops;
  if (has_uplinks(from)) hops.push_back(make_uplink_hop(from, uplink_index, true));
  if (const auto hop = find_local_hop(from, to, path_index, true)) hops.push_back(*hop);
  if (const size_t source = get_region(plan_, from), destination = get_region(plan_, to); source != destination) {
    hops.push_back({.kind = TargetKind::kPath,
                    .group = std::min(source, destination),
                    .far_region = std::max(source, destination),
                    .index = path_index % plan_.get_path_count(),
                    .is_forward = source < destination});
  }
  if (const auto hop = find_local_hop(to, from, path_index, false)) hops.push_back(*hop);
  if (has_uplinks(to)) hops.push_back(make_uplink_hop(to, uplink_index, false));

  if (hops.empty() && (has_faults(from) || has_faults(to))) hops.emplace_back();
  if (has_faults(from)) hops.front().faulty_sender = from;
  if (has_faults(to)) hops.back().faulty_receiver = to;
  if (has_role(from, Role::kEdge) && to.kind != Host::Kind::kNode && plan_.scenario.topology.edge_uplink_mbps) {
    hops.insert(hops.begin(), {.kind = TargetKind::kEdge, .index = from.index});
  }
  if (has_host_rate(from, to.kind != Host::Kind::kNode))
    hops.insert(hops.begin(), {.index = from.index, .is_host_interface = true});
  if (has_host_rate(to, false)) hops.push_back({.index = to.index, .is_forward = false, .is_host_interface = true});
  return hops;
}

// The link between `host` and its region's LAN, if `peer` is beyond it.
std::optional<LinkTable::Hop> LinkTable::find_local_hop(Host host, Host peer, size_t path_index,
                                                        bool is_sending) const {
  if (host.kind == Host::Kind::kSubscriber) {
    return Hop{.kind = TargetKind::kAccess, .index = plan_.subscriptions[host.index].site, .is_forward = !is_sending};
  }
  Hop hop{.kind = TargetKind::kVenueLink, .is_forward = is_sending};
  if (has_role(host, Role::kIngest) && peer.kind != Host::Kind::kPublisher) {
    hop.group = plan_.nodes[host.index].venue;
    hop.index = plan_.nodes[host.index].index;
    return hop;
  }
  if (host.kind == Host::Kind::kPublisher && !has_role(peer, Role::kIngest)) {
    const size_t path_count = plan_.get_path_count();
    hop.group = plan_.feeds[plan_.get_publisher_feed(host.index)].venue;
    hop.index = (path_index / path_count + path_index % path_count) % plan_.scenario.topology.ingests_per_venue;
    return hop;
  }
  return std::nullopt;
}

bool LinkTable::has_uplinks(Host host) const {
  return !plan_.scenario.uplinks.empty() &&
         (host.kind == Host::Kind::kPublisher || host.kind == Host::Kind::kSubscriber);
}

// Forward is the way that media flows: from a publisher, and to a subscriber.
LinkTable::Hop LinkTable::make_uplink_hop(Host client, size_t uplink_index, bool is_sending) const {
  const bool is_publisher = client.kind == Host::Kind::kPublisher;
  return {.kind = TargetKind::kUplink,
          .group = is_publisher ? client.index : plan_.get_publisher_count() + plan_.subscriptions[client.index].site,
          .index = uplink_index,
          .is_forward = is_sending == is_publisher};
}

bool LinkTable::has_role(Host host, Role role) const {
  return host.kind == Host::Kind::kNode && plan_.nodes[host.index].role == role;
}

bool LinkTable::is_ingest_or_gateway(Host host) const {
  return has_role(host, Role::kIngest) || has_role(host, Role::kGateway);
}

size_t LinkTable::get_queue_index(const Hop& hop) const {
  const Topology& topology = plan_.scenario.topology;
  const LinkLayout layout(plan_);
  size_t link_index = 0;
  if (hop.is_host_interface) {
    link_index = layout.first_host_interface + hop.index;
  } else if (hop.kind == TargetKind::kPath) {
    link_index =
        layout.first_path + (hop.group * topology.regions + hop.far_region) * plan_.get_path_count() + hop.index;
  } else if (hop.kind == TargetKind::kVenueLink) {
    link_index = layout.first_venue_link + hop.group * topology.ingests_per_venue + hop.index;
  } else if (hop.kind == TargetKind::kEdge) {
    link_index = layout.first_uplink + hop.index;
  } else if (hop.kind == TargetKind::kAccess) {
    link_index = layout.first_access_link + hop.index;
  } else if (hop.kind == TargetKind::kUplink) {
    link_index = layout.first_client_uplink + hop.group * plan_.scenario.uplinks.size() + hop.index;
  }
  return 2 * link_index + (hop.is_forward ? 0 : 1);
}

LinkValues LinkTable::draw_values(const Hop& hop, size_t link_index) const {
  if (hop.kind == TargetKind::kPath) return plan_.draw_path_values(hop.index);
  LinkSettings settings;
  if (hop.kind == TargetKind::kVenueLink) {
    settings = plan_.scenario.venue_links;
  } else if (hop.kind == TargetKind::kAccess) {
    settings = plan_.scenario.access_links;
  } else if (hop.kind == TargetKind::kUplink) {
    settings = plan_.scenario.uplinks[hop.index];
  } else {
    settings[kMtuBytes] = 65'535;
  }
  if (hop.kind == TargetKind::kEdge) {
    settings[kRateMbps] = *plan_.scenario.topology.edge_uplink_mbps;
    settings[kQueueMs] = plan_.scenario.topology.edge_queue_ms;
  }
  return plan_.draw_link_values(settings, "link", link_index);
}

bool LinkTable::has_faults(Host host) const {
  return std::any_of(link_faults_.begin(), link_faults_.end(),
                     [&](const auto* event) { return targets_host(*event, host); });
}

bool LinkTable::has_host_rate(Host host, bool sends_to_client) const {
  return std::any_of(link_faults_.begin(), link_faults_.end(), [&](const auto* event) {
    return event->host_rate_mbps && targets_host(*event, host) &&
           (sends_to_client || event->host_rate_kind != HostRateKind::kEgressCap);
  });
}

Channel& LinkTable::get_channel(const Hop& hop) {
  const size_t queue_index = get_queue_index(hop);
  std::unique_ptr<Channel>& channel = channels_[{queue_index, hop.faulty_sender, hop.faulty_receiver}];
  if (channel) return *channel;

  const size_t link_index = queue_index / 2;
  const uint64_t identity = queue_index + hash_host(hop.faulty_sender) + 3 * hash_host(hop.faulty_receiver);
  channel = std::make_unique<Channel>(draw_values(hop, link_index), plan_.make_random("channel", identity),
                                      queues_[queue_index]);
  if (hop.kind == TargetKind::kPath || hop.kind == TargetKind::kVenueLink || hop.kind == TargetKind::kUplink) {
    for (const PlannedEvent* event : link_faults_) {
      if (event->target.matches(hop.kind, hop.group, hop.index) && event->covers_regions(hop.group, hop.far_region) &&
          covers_direction(*event, hop.is_forward)) {
        channel->add_fault(make_fault(*event, link_index));
      }
    }
  } else if (hop.kind == TargetKind::kAccess) {
    access_channels_.emplace(hop.index, std::pair(channel.get(), hop.is_forward));
    for (auto [entry, end] = subscription_faults_.equal_range(hop.index); entry != end; ++entry) {
      const PlannedEvent& event = *entry->second;
      if (covers_access_direction(event, hop.is_forward)) channel->add_fault(make_fault(event, hop.index));
    }
  }
  if (hop.is_host_interface) add_host_rates(*channel, hop.index, hop.is_forward);
  if (hop.faulty_sender) add_host_faults(*channel, *hop.faulty_sender, true);
  if (hop.faulty_receiver) add_host_faults(*channel, *hop.faulty_receiver, false);
  return *channel;
}

void LinkTable::add_host_faults(Channel& channel, Host host, bool is_sending) const {
  for (const PlannedEvent* event : link_faults_) {
    if (!targets_host(*event, host) || !covers_direction(*event, is_sending)) continue;
    LinkFault fault = make_fault(*event, host.index);
    fault.has_own_queue = true;
    channel.add_fault(fault);
  }
}

void LinkTable::add_host_rates(Channel& channel, size_t node_index, bool is_sending) const {
  for (const PlannedEvent* event : link_faults_) {
    if (!event->host_rate_mbps || !event->targets_node(node_index) || !covers_direction(*event, is_sending)) continue;
    LinkFault fault{.begin = event->time, .end = event->get_end_time(), .action = Action::kImpair};
    Random random = plan_.make_random("host rate", (event->id << 32) + node_index);
    fault.values[kRateMbps] = event->host_rate_mbps->draw_value(random);
    fault.values[kQueueMs] = make_fault(*event, node_index).values[kQueueMs];
    channel.add_fault(fault);
  }
}

LinkFault LinkTable::make_fault(const PlannedEvent& event, uint64_t item) const {
  LinkFault fault{.begin = event.time, .end = event.get_end_time(), .action = event.action, .period = event.period};
  const LinkValues values = plan_.draw_link_values(event.link, "impair", (event.id << 32) + item);
  for (size_t key = 0; key < kLinkKeyCount; ++key) {
    if (event.link[key]) fault.values[key] = values[key];
  }
  return fault;
}

}  // namespace feedrelay::lab
