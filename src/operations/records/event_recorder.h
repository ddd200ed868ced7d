// Records which nodes, paths, venues and regions a gateway cannot reach, and which of its region's feeds have no input.
#pragma once

#include <map>
#include <set>
#include <string>

#include "operations/records/edge_silences.h"
#include "operations/records/feed_recorder.h"
#include "operations/records/path_monitor.h"

namespace feedrelay {

// The subject of an EventKind::kPathDown while only other gateways than `gateway` hear `edge`.
std::string get_link_name(const std::string& edge, const std::string& gateway);

class EventRecorder {
 public:
  EventRecorder(Ledger& ledger, const NodeConfig& gateway, uint64_t seed, Instant now, SendToNode send)
      : ledger_(ledger),
        name_(gateway.name),
        region_(gateway.region),
        writer_(ledger, gateway, seed),
        feeds_(ledger, writer_, gateway.region),
        send_(std::move(send)),
        listen_time_(now) {}

  // Call it with each `config` before a review gets it.
  void apply_config(Instant now, const NetworkConfig& config) { config_times_.apply_config(now, config); }
  void receive_heartbeat(Instant now, const NodeConfig& node, Heartbeat heartbeat);
  // Another gateway has received `heartbeat` from `edge`.
  void receive_relayed_heartbeat(Instant now, const NodeConfig& edge, Heartbeat heartbeat);
  void receive_inputs(Instant now, const FeedInputs& inputs);
  void set_write_failure(const std::string& archive, bool has_failed) {
    nodes_[archive].has_write_failure = has_failed;
  }
  // A gateway of `region` has answered.
  void mark_region_heard(Instant now, const std::string& region) { region_times_[region] = now; }
  // This node could not have received heartbeats until now.
  void restart_timeouts(Instant now) { listen_time_ = now; }
  void request_final_time(WallTime time) { feeds_.request_final_time(time); }
  // Call it several times a second. Only the region's leader writes records. It ends those of its predecessor
  // where they stand, and continues their events in records of its own.
  void review(const ClockReading& time, const NetworkConfig& config, std::span<const LinkStatus> links, bool is_leader);

  bool is_feed_recorded(const std::string& feed, WallTime now) const { return feeds_.is_recorded(feed, now); }
  bool is_feed_removed(const std::string& feed) const { return feeds_.is_removed(feed); }
  bool is_reachable(Instant now, const std::string& node) const;
  // kNever unless `node` has been heard within the timeout.
  Instant get_run_start_time(Instant now, const std::string& node) const {
    const auto found = nodes_.find(node);
    return found != nodes_.end() && now - found->second.heard_time <= kNodeTimeout ? found->second.run_start_time
                                                                                   : kNever;
  }
  bool is_leader() const { return is_leader_; }
  // Whether the gateway `node` is reachable, and copies from `region`.
  bool has_source_region(Instant now, const std::string& node, const std::string& region) const;
  // True if no node has been heard for the timeout. The fault is then likely to be this gateway's own.
  bool is_isolated(Instant now) const;

 private:
  struct Node {
    Heartbeat heartbeat;
    Instant heard_time = kLongAgo;  // Directly or through another gateway.
    std::optional<uint64_t> previous_run_id;
    Heartbeat direct_heartbeat;  // Edges only.
    Instant direct_heard_time = kLongAgo;
    Instant run_start_time = kNever;
    std::optional<Instant> interruption_start;  // Of a restart that no review has seen yet.
    bool has_write_failure = false;             // Archives only.
  };
  using EventKey = std::pair<EventKind, std::string>;
  using Conditions = std::map<EventKey, WallTime>;  // With their start.

  void update_node(Instant now, const NodeConfig& node, Heartbeat heartbeat);
  Instant get_heard_time(const std::string& node) const;
  Duration get_idle_time(Instant now) const;
  Duration get_short_timeout(Instant now) const;
  bool has_leader_missed(const NetworkConfig& config, const EdgeSilences::Silence& silence) const;
  void record_edge_interruptions(const ClockReading& time, const NetworkConfig& config);
  void find_node_conditions(const ClockReading& time, const NetworkConfig& config, Conditions& conditions);
  void find_impaired_edges(const ClockReading& time, Conditions& conditions);
  bool follows_gateway_outage(const ClockReading& time, const NetworkConfig& config) const;
  void end_event_at_outage(WallTime now, const Record& record);
  void record_activity(const ClockReading& time, const NetworkConfig& config);
  void add_unobserved_conditions(const ClockReading& time, Conditions& conditions);
  void record_final_times(const std::map<std::string, FeedRecorder::Condition>& conditions);
  void start_event(const ClockReading& time, const EventKey& key, WallTime start, bool has_ended);
  void continue_event(const ClockReading& time, Record record, bool has_ended);

  Ledger& ledger_;
  std::string name_;
  std::string region_;
  LedgerEventWriter writer_;
  FeedRecorder feeds_;
  ConfigTimes config_times_;
  PathMonitor paths_;
  EdgeSilences edge_silences_;    // In which no gateway heard the edge.
  EdgeSilences direct_silences_;  // In which this one did not.
  uint64_t applied_change_ = 0;   // To edge_silences_.
  SendToNode send_;
  std::map<std::string, Node> nodes_;
  std::map<std::string, Instant> region_times_;
  Instant listen_time_;
  Instant heard_time_ = kLongAgo;
  bool is_leader_ = false;
  Instant leadership_time_;
  std::optional<Record> activity_record_;  // Of EventKind::kRegionActive, while this gateway leads.
  // The end of the previous leader's activity, and the edges that have yet to show whether they have run since.
  WallTime unobserved_start_;
  std::set<std::string> unobserved_edges_;
  std::map<SeriesKey, Instant> silent_times_;  // When each subscription was last silent, if that was recently.
  std::set<uint64_t> own_ids_;                 // Of the open events that this gateway has started.
};

}  // namespace feedrelay
