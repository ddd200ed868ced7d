// The emulated links between any two hosts of a plan, with all scheduled faults.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <tuple>

#include "lab/link/channel.h"
#include "lab/link/traffic_meter.h"
#include "lab/scenario/event_driver.h"

namespace feedrelay::lab {

// The links that one flow crosses in one direction.
class EmulatedRoute {
 public:
  // The caller sets `index` and `ip_bytes` of each of `packets`. On return they are the packets that arrive, sorted by
  // `arrival_time`. Only reordered packets arrive out of order, and those sent after a fault began or ended may
  // overtake earlier ones, as after a route change.
  void transmit(Duration now, std::vector<Transit>& packets);

  void prefetch_channels() const;

 private:
  friend class LinkTable;
  absl::InlinedVector<Channel*, 4> channels_;
  const Channel* backbone_channel_ = nullptr;
  TrafficMeter meter_;
  bool is_bulk_ = false;
  bool is_from_relay_ = false;
  bool is_to_subscriber_ = false;
  Duration last_send_time_ = -kForever;
  Duration last_arrival_time_ = -kForever;
};

// Each thread has its own table, and they share the queues and the meter. Channels are created on demand.
class LinkTable {
 public:
  static size_t count_queues(const Plan& plan);
  // All arguments outlive the table. `queues` has count_queues entries and `meter` count_meter_intervals.
  LinkTable(const Plan& plan, std::span<RateQueue> queues, TrafficMeter meter);

  // `path_index` selects the backbone path between regions, and the venue link between a publisher and an archive.
  // A route from an edge to a subscriber includes the edge's uplink. The route is valid for as long as the table.
  // `uplink_index` selects the uplink of a publisher or a subscriber, if the scenario has any.
  EmulatedRoute make_route(Host from, Host to, size_t path_index, size_t uplink_index = 0);
  bool has_uplinks(Host host) const;
  // True if the route has no link at all and no expectation depends on its bytes, so that a real host needs no emulator
  // on it.
  bool is_direct(Host from, Host to) const;
  // Applies a cut, impair or flap event to the access link of a subscription's site, once.
  void add_subscription_fault(const PlannedEvent& event, size_t subscription_index);

 private:
  // One direction of one link.
  struct Hop {
    TargetKind kind = TargetKind::kNone;  // kPath, kVenueLink, kAccess, kUplink, kEdge for its uplink, or kNone (LAN).
    size_t group = 0;                     // The venue, the lower-numbered region, or an uplink's client.
    size_t far_region = 0;
    size_t index = 0;
    bool is_forward = true;
    bool is_host_interface = false;  // All that node `index` sends (forward) or receives, in place of `kind`.
    std::optional<Host> faulty_sender;
    std::optional<Host> faulty_receiver;
  };
  // The link's queue index, and the two hosts if their own faults apply to it.
  using ChannelKey = std::tuple<size_t, std::optional<Host>, std::optional<Host>>;

  std::vector<Hop> list_hops(Host from, Host to, size_t path_index, size_t uplink_index) const;
  std::optional<Hop> find_local_hop(Host host, Host peer, size_t path_index, bool is_sending) const;
  Hop make_uplink_hop(Host client, size_t uplink_index, bool is_sending) const;
  bool has_role(Host host, Role role) const;
  size_t get_queue_index(const Hop& hop) const;
  LinkValues draw_values(const Hop& hop, size_t link_index) const;
  bool has_faults(Host host) const;
  bool has_host_rate(Host host, bool sends_to_client) const;
  bool is_ingest_or_gateway(Host host) const;
  Channel& get_channel(const Hop& hop);
  void add_host_faults(Channel& channel, Host host, bool is_sending) const;
  void add_host_rates(Channel& channel, size_t node_index, bool is_sending) const;
  LinkFault make_fault(const PlannedEvent& event, uint64_t item) const;

  const Plan& plan_;
  std::span<RateQueue> queues_;
  TrafficMeter meter_;
  std::vector<const PlannedEvent*> link_faults_;
  std::map<ChannelKey, std::unique_ptr<Channel>> channels_;
  std::multimap<size_t, const PlannedEvent*> subscription_faults_;
  // Each site's channels, and whether they lead to the subscriber.
  std::multimap<size_t, std::pair<Channel*, bool>> access_channels_;
};

}  // namespace feedrelay::lab
