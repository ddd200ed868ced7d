// One subscription: finds edges, repairs loss, and releases each packet at its slot.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/admission/protocol/verdict.h"
#include "core/config/network_config.h"
#include "core/feed/release_listener.h"
#include "roles/protocol/status.h"
#include "roles/subscriber/delivery_reporter.h"
#include "roles/subscriber/site_budget.h"
#include "transport/connection/environment.h"
#include "transport/connection/resumption.h"

namespace feedrelay {

class SubscriberListener : public OutputListener {
 public:
  // The subscriber retries by itself, unless the refusal is final. Failover reports nothing.
  virtual void on_verdict(Instant now, const Verdict& verdict) = 0;
  // The subscription ends, and has not learned which packets from `position` on were due. None of them was released.
  virtual void on_unknown_tail(Instant /*now*/, StreamPosition /*position*/) {}
  // A final refusal follows, whose report does not count what an output still queues.
  virtual void write_released_packets(Instant /*now*/) {}
};

// See create_pinned_edge_selector.
struct PinnedEdge {
  NodeContact contact;
  uint32_t receiver_id = 0;
  std::optional<ResumptionTicket> ticket;
};

struct SubscriberOptions {
  std::string feed;
  std::vector<NodeContact> gateways;
  // Packets whose slots lie within this interval are released together, at most this much early. A host that serves
  // thousands of subscriptions raises it to save calls.
  Duration release_granularity = 200us;
  // Shared by the feeds behind one access link. A shortage there suspends those with the highest `rank` first.
  std::shared_ptr<SiteBudget> site;
  size_t rank = 0;
  // Set in place of `gateways` if the subscriber runs inside this edge.
  std::optional<PinnedEdge> pinned_edge;
  // Set if the listener's receiver holds the packets until their slots.
  std::optional<EarlyRelease> early_release;
  // Releases only at multiples of `release_granularity`, so that the subscribers of one thread share their wake-ups.
  bool aligns_releases = false;
  // Holds its admission, but requests, releases and reports nothing until Subscriber::start_delivery.
  bool defers_delivery = false;
};

// Callbacks run inside receive and poll. They must not destroy the subscriber.
class Subscriber final : public Node {
 public:
  Subscriber(const Environment& environment, SubscriberOptions options, SubscriberListener& listener);
  ~Subscriber() override;

  // Sends a report of an earlier subscriber with this certificate.
  void add_unsent_report(UnsentReport report);
  // Later requests for an edge go to `gateways`.
  void replace_gateways(Instant now, std::vector<NodeContact> gateways);
  // Connects again with `credentials`, which must name the same holder. This is a failover: the subscription keeps its
  // admission, its releases and its delivery records.
  void replace_credentials(Instant now, Credentials credentials);
  // Ends SubscriberOptions::defers_delivery, and replaces `release_granularity` and `early_release`.
  void start_delivery(Instant now, Duration release_granularity, EarlyRelease early_release);
  // Replaces SubscriberOptions::rank.
  void set_rank(size_t rank);
  // Holds the packets that are released next.
  const Feed& get_feed() const;
  // What would be lost if the process died now: its spans, if no edge is reachable or no gateway acknowledges them.
  std::optional<UnsentReport> create_interim_report() const;
  // Ends the releases, and repeats the final report until a relay acknowledges it, for at most a second. Go on calling
  // receive and poll while is_stopping, and then call close.
  void stop(Instant now);
  bool is_stopping() const;
  // Tells the edges that the subscription has ended. Without stop, nothing shows whether its final report arrives.
  void close();
  // After close: the earlier reports that are still unacknowledged, and the last interim one.
  const std::vector<UnsentReport>& get_unsent_reports() const;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;
  // For a host of many subscribers: three stages of loading what a release reads into the CPU cache, and the time from
  // which poll also reads the rest of the state.
  void prefetch_state() const;
  void prefetch_epochs() const;
  void prefetch_packets() const;
  Instant get_review_time() const;
  NodeStatus get_status(Instant now) const;

 private:
  class State;

  void replace_ended_state(Instant now);

  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
