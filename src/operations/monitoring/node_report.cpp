#include "operations/monitoring/node_report.h"

namespace feedrelay {
namespace {

template <class Counters, class Fields>
void write_counters(const StatusSection& section, const Counters& counters, const Fields& fields) {
  for (const auto& field : fields) section.add_counter(field.key, field.help, counters.*field.member);
}

void write_feed(const StatusSection& section, const FeedStatus& feed, const FeedFlow& flow) {
  if (feed.epoch) section.add_text("epoch", std::to_string(static_cast<uint64_t>(*feed.epoch)));
  section.add_text("upstream", feed.upstream);
  section.add_flag("has_signal", "Whether the publisher's heartbeats arrive.", feed.has_signal);
  section.add_flag("flowing", "Whether the feed has a signal and packets arrived in the last 2 s.", flow.is_flowing);
  section.add_flag("off_air", "Whether a node knows that the venue has not begun or has ended it.", flow.is_off_air);
  section.add_gauge("bytes_per_second", "Payload rate over the last 2 s.", flow.bitrate.bytes_per_second);
  section.add_gauge("margin_seconds", "Time until the slot of the oldest missing packet.", to_seconds(feed.margin));
  section.add_counter("received_packets", "Distinct packets received.", feed.received_packets);
  section.add_counter("received_payload_bytes", "Payload of the distinct packets.", feed.received_payload_bytes);
  section.add_counter("duplicate_packets", "Packets that had arrived before.", feed.duplicate_packets);
  section.add_counter("upstream_changes", "Moves of the feed to another upstream.", feed.upstream_changes);
}

void write_link(const StatusSection& section, const LinkStatus& link) {
  section.add_flag("healthy", "Whether the link is connected and has a usable path.", link.is_healthy);
  section.add_gauge("feeds", "Feeds that the link carries.", static_cast<double>(link.feed_count));
  for (size_t index = 0; index < link.paths.size(); ++index) {
    const PathStatus& path = link.paths[index];
    const StatusSection item = section.add_item("path", std::to_string(index));
    item.add_state("state", "The state of the path.", get_path_state_name(path.state));
    item.add_gauge("round_trip_seconds", "Smoothed round-trip time.", to_seconds(path.round_trip));
    item.add_gauge("loss_ratio", "Recent packet loss.", path.loss_fraction);
    item.add_counter("media_bytes", "Media carried, with all headers.", path.media_bytes);
  }
}

void write_links(const StatusSection& root, const std::vector<LinkStatus>& links) {
  // A publisher has a link per feed, and a restarted peer briefly has two. Label sets must be unique.
  std::map<std::pair<bool, std::string>, size_t> link_counts;
  for (const LinkStatus& link : links) {
    const size_t count = ++link_counts[{link.is_upstream, link.peer}];
    const std::string name = count == 1 ? link.peer : fmt::format("{}#{}", link.peer, count);
    write_link(root.add_item(link.is_upstream ? "upstream" : "downstream", name), link);
  }
}

void write_admission(const StatusSection& section, const AdmissionStatus& admission) {
  const DataRate load = admission.edges.size() == 1 ? admission.edges[0].load : admission.region_load;
  section.add_gauge("load_bytes_per_second", "Declared bitrates admitted on this edge, or in this gateway's region.",
                    load.bytes_per_second);
  section.add_gauge("budget_bytes_per_second", "On a gateway, the load up to which its region admits newcomers.",
                    admission.region_budget.bytes_per_second);
  section.add_gauge("headroom_bytes_per_second", "On a gateway, the declared bitrate that its region would admit now.",
                    admission.region_headroom.bytes_per_second);
  size_t waiting_count = 0;
  for (const WaitingRequests& requests : admission.waiting_requests) waiting_count += requests.requester_ids.size();
  section.add_gauge("waiting_requests", "On a gateway, the requesters that it has queued or refused, and that wait.",
                    static_cast<double>(waiting_count));
  size_t suspended_count = 0;
  for (const auto& [reason, count] : admission.suspensions) suspended_count += count;
  section.add_gauge("suspended_subscriptions", "On an edge, the subscriptions that it lacks the capacity to serve.",
                    static_cast<double>(suspended_count));
  section.add_gauge("queue_length", "Requests that wait for an answer.", static_cast<double>(admission.queue_length));
  section.add_counter("accepted_requests", "New subscriptions directed or admitted.", admission.accepted_requests);
  section.add_counter("failover_requests", "Existing subscriptions directed or admitted.", admission.failover_requests);
  section.add_counter("queued_requests", "Requests that were queued.", admission.queued_requests);
  section.add_counter("invalid_messages", "Malformed admission messages.", admission.invalid_messages);
  section.add_counter("invalid_tickets", "Proofs of admission that did not verify.", admission.invalid_tickets);
  uint64_t refusal_count = 0;
  for (const auto& [reason, count] : admission.refusals) {
    section.add_item("reason", reason).add_counter("refusals", "Requests refused for this reason.", count);
    refusal_count += count;
  }
  section.add_counter("refusals", "Requests refused for any reason.", refusal_count);
}

}  // namespace

std::string_view get_path_state_name(PathState state) {
  switch (state) {
    case PathState::kHealthy:
      return "healthy";
    case PathState::kDown:
      return "down";
    case PathState::kSmallMtu:
      return "small_mtu";
    case PathState::kLossy:
      return "lossy";
    case PathState::kCongested:
      return "congested";
    case PathState::kTooSlow:
      return "too_slow";
    case PathState::kDamped:
      return "damped";
  }
  return "unknown";
}

void write_node_sample(const StatusSection& root, const NodeSample& sample) {
  const NodeStatus& status = sample.status;
  for (const FeedStatus& feed : status.feeds) {
    write_feed(root.add_item("feed", feed.name), feed, sample.feed_flows.at(feed.name));
  }
  write_links(root, status.links);
  for (size_t index = 0; index < sample.busy_fractions.size(); ++index) {
    root.add_item("worker", std::to_string(index))
        .add_gauge("busy_ratio", "Share of the last 250 ms spent working.", sample.busy_fractions[index]);
  }
  root.add_gauge("subscribers", "Connected subscribers.", static_cast<double>(status.subscriber_count));
  root.add_counter("invalid_messages", "Authentic control messages that were malformed.", status.invalid_messages);
  if (status.admission) write_admission(root.add_section("admission"), *status.admission);
  write_counters(root.add_section("sent"), status.sent, kSendCounterFields);
  write_counters(root.add_section("endpoint"), status.endpoint, kEndpointCounterFields);

  const StatusSection udp = root.add_section("udp");
  write_counters(udp, sample.udp.sent, kUdpSendCounterFields);
  udp.add_counter("received_datagrams", "Datagrams read from the sockets.", sample.udp.received_datagrams);
  udp.add_counter("receive_drops", "Datagrams and GRO batches that a full socket buffer dropped.",
                  sample.udp.receive_drops);
}

}  // namespace feedrelay
