// One region's directories, edges and subscribers in virtual time, with fake hosts in place of the transport.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_service.h"
#include "core/base/random.h"

namespace feedrelay {

struct RegionOptions {
  size_t gateway_count = 2;
  size_t edge_count = 4;
  double uplink_mbps = 1000;
  size_t feed_count = 8;
  double bitrate_mbps = 10;
  Duration round_trip = 40ms;  // Between a subscriber and any node.
  double loss_fraction = 0;
  uint64_t seed = 1;
  Duration delay = NetworkConfig{}.delay;
};

class FakeRegion;

class FakeHost final : public RelayAdmissionHost, public SubscriberHost {
 public:
  explicit FakeHost(FakeRegion& region) : region_(region) {}

  void send_message(PeerId peer, Bytes message) override;
  void set_service_terms(PeerId peer, const ServiceTerms& terms) override {
    links.at(peer).permitted_feed = terms.feed;
  }
  WorkerLoad get_load() const override { return {utilization}; }
  std::optional<double> find_payload_bytes(const std::string& feed) const override {
    return feed == off_air_feed ? std::nullopt : payload_bytes;
  }
  PeerId connect(Instant now, const NodeContact& node, Role role) override;
  PeerId probe_edge(Instant now, const NodeContact& edge) override;
  void start_handshake(Instant now, PeerId edge) override;
  void disconnect(PeerId peer) override;
  bool is_healthy(Instant now, PeerId edge) const override { return !is_down(now, edge); }
  bool is_down(Instant now, PeerId edge) const override;
  bool reports_gateway_shortage(PeerId edge) const override {
    return links.contains(edge) && links.at(edge).remote->has_gateway_shortage;
  }
  bool has_double_ticks(PeerId /*edge*/) const override { return has_edges_on_shared_host; }
  Instant get_heard_time(PeerId edge) const override { return links.at(edge).probe_time; }
  bool is_overloaded(Instant now, PeerId edge) const override {
    return !is_down(now, edge) && links.at(edge).remote->reports_overload;
  }
  Duration get_margin(Instant /*now*/) const override { return margin.value_or(get_delay()); }
  Duration get_delay() const override;
  bool needs_candidates() const override { return has_impaired_edges || lacks_source; }
  void report_verdict(Instant now, const Verdict& verdict) override { verdicts.emplace_back(now, verdict); }

  bool is_accepted() const { return !verdicts.empty() && verdicts.back().second.decision == Decision::kAccepted; }
  // The edge from which a subscriber pulls, or null.
  FakeHost* find_pulled_edge() const;
  // True if a subscriber's edge works, and permits its pull.
  bool is_served() const;
  std::string get_suspension_reason() const;
  size_t count_links(Role role) const;
  AdmissionStatus get_status() const;

  struct Link {
    FakeHost* remote = nullptr;
    PeerId remote_peer{};
    bool is_established = false;
    Instant probe_time;  // When the link was last seen working.
    std::string permitted_feed;
    bool was_healthy = true;
    Instant answer_time = kNever;          // When the edge's offer arrives, while the subscriber queries it.
    std::vector<SocketAddress> addresses;  // Those that a subscriber has dialled.
  };

  std::string name;
  bool has_impaired_edges = false;
  std::optional<Role> role;  // Subscribers have none.
  Identity identity;
  std::optional<Credentials> credentials;
  std::unique_ptr<AdmissionService> service;  // Null while the host is down.
  std::map<PeerId, Link> links;
  Instant deadline = kNever;
  Instant start_time;
  bool is_cut = false;
  bool is_paused = false;
  std::set<const FakeHost*> unreachable_hosts;  // In both directions.
  // Nodes only.
  std::vector<SocketAddress> addresses{SocketAddress::from_ipv4(0x7f000001, 1)};
  Duration clock_error{};                // From the next start on.
  std::optional<CloseReason> rejection;  // Of every subscriber's handshake.
  double utilization = 0;
  bool has_gateway_shortage = false;
  bool reports_overload = false;
  std::optional<double> payload_bytes = 1316;  // Of every feed. Empty while they are off the air.
  std::string off_air_feed;
  size_t sent_bytes = 0;
  // Subscribers only.
  std::vector<std::pair<Instant, Verdict>> verdicts;
  std::optional<PeerId> pulled_peer;
  Instant query_time = kNever;
  bool lacks_source = false;
  bool has_edges_on_shared_host = false;
  std::optional<Duration> margin;  // By default the whole delay.
  Instant delivery_time = kNever;
  Duration longest_outage{};
  size_t dial_count = 0;       // Including probes.
  size_t handshake_count = 0;  // Completed ones.

 private:
  FakeRegion& region_;
};

class FakeRegion {
 public:
  explicit FakeRegion(const RegionOptions& options);

  FakeHost& get_gateway(size_t index) { return *nodes_.at("gateway-" + std::to_string(index)); }
  FakeHost& get_edge(size_t index) { return *nodes_.at("edge-" + std::to_string(index)); }
  const std::vector<FakeHost*>& get_subscribers() const { return subscribers_; }
  Instant get_time() const { return now_; }

  FakeHost& add_subscriber(const std::string& feed, const Grant& grant = {.subscribe_feeds = {"*"}},
                           const std::string& holder = "holder");
  // Adds `count` subscribers evenly over `duration`, with feeds drawn from the first `feed_count`.
  void add_subscribers(size_t count, Duration duration, size_t feed_count);
  void remove_subscriber(FakeHost& subscriber);
  void add_edge();
  void start_node(FakeHost& node);
  // Sends nothing to the host's peers.
  void kill_host(FakeHost& host);
  // Closes the subscribers' connections to `node` with `reason`.
  void close_subscriber_links(FakeHost& node, CloseReason reason);
  // Revokes the certificate of `node`, and kills it. It has a new one at its next start.
  void replace_key(FakeHost& node);
  void set_draining(const FakeHost& edge, bool is_draining);
  const NetworkConfig& get_config() const { return *config_; }
  void change_config(const std::function<void(NetworkConfig&)>& change);
  void run_for(Duration duration);

  size_t count_accepted() const;
  size_t count_dials() const;
  size_t count_handshakes() const;
  // The longest time for which an accepted subscriber had no working, permitted edge.
  Duration get_longest_outage() const;
  // The highest declared load of an edge so far, as a fraction of its uplink rate.
  double get_peak_fill() const { return peak_fill_; }

 private:
  friend class FakeHost;

  FakeHost& add_node(const std::string& name, Role role);
  Environment make_environment(const Credentials& credentials);
  Duration draw_latency(const FakeHost& from, const FakeHost& to);
  bool can_deliver(const FakeHost& from, const FakeHost& to) const;
  // Runs `action` at `time`, or as soon afterwards as `host` is not paused, and then polls `host`.
  void schedule(Instant time, FakeHost& host, std::function<void()> action);
  void poll_host(FakeHost& host);
  // A probe is the first of a dial's two round trips.
  enum class DialPart : uint8_t { kWhole, kProbe, kRest };
  PeerId dial_node(FakeHost& from, FakeHost& to, DialPart part = DialPart::kWhole);
  void start_dial_part(FakeHost& from, PeerId peer, DialPart part);
  void attempt_handshake(FakeHost& from, PeerId peer, Instant dial_time, DialPart part);
  void close_link(FakeHost& host, PeerId peer, CloseReason reason);
  void probe_links(FakeHost& host);
  void update_pull(FakeHost& subscriber);

  RegionOptions options_;
  Random random_;
  std::shared_ptr<const NetworkConfig> config_;
  Instant now_{1h};
  uint64_t last_peer_ = 0;
  std::vector<std::unique_ptr<FakeHost>> hosts_;
  std::map<std::string, FakeHost*> nodes_;
  std::vector<FakeHost*> subscribers_;
  std::multimap<Instant, std::pair<FakeHost*, std::function<void()>>> events_;
  double peak_fill_ = 0;
};

}  // namespace feedrelay
