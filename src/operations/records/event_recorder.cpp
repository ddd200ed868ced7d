#include "operations/records/event_recorder.h"

#include <algorithm>

#include "core/config/edge_activation.h"
#include "operations/records/archive_contact.h"

namespace feedrelay {
namespace {

constexpr Duration kOverdueTime = kHeartbeatInterval + 500ms;
// An open record that is older has had no writer, so nothing is known of the time since.
constexpr Duration kMaxInheritanceAge = kMaxCheckpointInterval + 15s;
// For a handshake, a keyframe, and the report that closes the gap.
constexpr Duration kEdgeRecoveryTime = 5s;

void limit_durations(Heartbeat& heartbeat) {
  heartbeat.run_age = std::max<Duration>(heartbeat.run_age, 0s);
  heartbeat.pause = std::clamp<Duration>(heartbeat.pause, 0s, kMaxDormantInterval);
}

// Between two heartbeats of one run, less the pause that the first has announced.
Duration get_interval(const Heartbeat& previous, const Heartbeat& next) {
  return next.run_age - previous.run_age - previous.pause;
}

}  // namespace

std::string get_link_name(const std::string& edge, const std::string& gateway) {
  return "link from " + edge + " to " + gateway;
}

void EventRecorder::receive_heartbeat(Instant now, const NodeConfig& node, Heartbeat heartbeat) {
  Node& state = nodes_[node.name];
  limit_durations(heartbeat);
  if (node.role == Role::kEdge) {
    if (state.direct_heard_time != kLongAgo && state.direct_heartbeat.run_id == heartbeat.run_id)
      direct_silences_.record_heartbeat(now, node.name, get_interval(state.direct_heartbeat, heartbeat),
                                        heartbeat.skipped_count);
    state.direct_heartbeat = heartbeat;
    state.direct_heard_time = now;
  }
  update_node(now, node, std::move(heartbeat));
}

void EventRecorder::receive_relayed_heartbeat(Instant now, const NodeConfig& edge, Heartbeat heartbeat) {
  const Node& state = nodes_[edge.name];
  limit_durations(heartbeat);
  const bool is_outdated = state.heard_time != kLongAgo && state.heartbeat.run_id == heartbeat.run_id
                               ? heartbeat.run_age <= state.heartbeat.run_age
                               : heartbeat.run_id == state.previous_run_id;
  if (!is_outdated) update_node(now, edge, std::move(heartbeat));
}

void EventRecorder::update_node(Instant now, const NodeConfig& node, Heartbeat heartbeat) {
  Node& state = nodes_[node.name];
  if (state.heard_time != kLongAgo && state.heartbeat.run_id != heartbeat.run_id) {
    state.interruption_start = std::min(state.heard_time, state.interruption_start.value_or(kNever));
    state.previous_run_id = state.heartbeat.run_id;
  } else if (state.heard_time != kLongAgo && node.role == Role::kEdge) {
    // The relayed copy of a later heartbeat may have arrived first.
    heartbeat.run_age = std::max(heartbeat.run_age, state.heartbeat.run_age);
    // By the edge's clock, so that a late thread of this gateway causes no silence.
    edge_silences_.record_heartbeat(now, node.name, get_interval(state.heartbeat, heartbeat), heartbeat.skipped_count);
  }
  state.run_start_time = now - std::min(heartbeat.run_age, kMaxRecordDuration);
  state.heartbeat = std::move(heartbeat);
  heard_time_ = state.heard_time = now;
}

void EventRecorder::receive_inputs(Instant now, const FeedInputs& inputs) {
  heard_time_ = now;
  feeds_.receive_inputs(now, inputs);
}

Instant EventRecorder::get_heard_time(const std::string& node) const {
  const auto found = nodes_.find(node);
  return std::max(listen_time_, found != nodes_.end() ? found->second.heard_time : kLongAgo);
}

bool EventRecorder::is_reachable(Instant now, const std::string& node) const {
  return now - get_heard_time(node) <= kNodeTimeout;
}

bool EventRecorder::has_source_region(Instant now, const std::string& node, const std::string& region) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && now - found->second.heard_time <= kNodeTimeout &&
         std::ranges::count(found->second.heartbeat.source_regions, hash_feed_name(region)) > 0;
}

// Since any node was heard.
Duration EventRecorder::get_idle_time(Instant now) const {
  Instant heard_time = std::max(listen_time_, heard_time_);
  for (const auto& [region, time] : region_times_) heard_time = std::max(heard_time, time);
  return now - heard_time;
}

// The other nodes' timeouts expire up to one interval before that of the last one heard.
bool EventRecorder::is_isolated(Instant now) const {
  return get_idle_time(now) > kNodeTimeout - kHeartbeatInterval - 250ms;
}

// For edges and ingests. If a gateway is cut off, all nodes fall silent together.
Duration EventRecorder::get_short_timeout(Instant now) const {
  const bool hears_others = get_idle_time(now) < kShortNodeTimeout / 2 && now - listen_time_ > kNodeTimeout;
  return hears_others ? kShortNodeTimeout : kNodeTimeout;
}

void EventRecorder::review(const ClockReading& time, const NetworkConfig& config, std::span<const LinkStatus> links,
                           bool is_leader) {
  if (!std::exchange(is_leader_, is_leader)) leadership_time_ = time.now;
  // Its successor may end them meanwhile.
  if (!is_leader) {
    own_ids_.clear();
    activity_record_.reset();
  }
  Conditions conditions;
  find_node_conditions(time, config, conditions);
  record_edge_interruptions(time, config);
  paths_.review(time.now, config, region_, links);
  feeds_.review_config(time, config);
  if (!is_leader) return;
  for (const auto& [path, start] : paths_.list_failed_paths(time.now))
    conditions[{EventKind::kPathDown, path}] = time.to_wall_time(start);
  record_activity(time, config);
  add_unobserved_conditions(time, conditions);
  find_impaired_edges(time, conditions);

  std::map<EventKey, Record> open_events;
  std::vector<Record> inherited_events;
  for (const auto& [series, record] : ledger_.get_current_records()) {
    if (!record->is_event()) break;
    if (record->region != region_ || record->is_evidence()) continue;
    const EventKey key{record->event, record->subject};
    if (own_ids_.contains(series.id)) {
      open_events[key] = *record;
    } else {
      inherited_events.push_back(*record);
      open_events.try_emplace(key, *record);
    }
  }
  const std::map<std::string, FeedRecorder::Condition> feed_conditions =
      feeds_.review(time, config, config_times_, listen_time_, get_short_timeout(time.now));
  for (const auto& [feed, condition] : feed_conditions) {
    if (condition.kind != EventKind::kNone) conditions[{condition.kind, feed}] = condition.start;
    if (condition.backlog_time) conditions[{EventKind::kUplinkImpaired, feed}] = *condition.backlog_time;
    if (condition.standby_loss_time) conditions[{EventKind::kStandbyLost, feed}] = *condition.standby_loss_time;
  }
  const std::set<uint64_t> own_ids = std::exchange(own_ids_, {});
  // A gateway that has just started, or begun to ask other regions, cannot tell yet that an event has ended.
  const auto is_unconfirmed = [&](const Record& record) {
    if (record.is_feed_event())
      return feed_conditions.contains(record.subject) && feed_conditions.at(record.subject).is_unknown;
    if (record.event == EventKind::kNodeUnreachable && record.subject != name_) {
      const NodeConfig* node = config.find_node(record.subject);
      return get_heard_time(record.subject) == listen_time_ && node != nullptr && node->region == region_;
    }
    return record.event == EventKind::kRegionUnreachable && time.now - leadership_time_ <= kNodeTimeout &&
           !(region_times_.contains(record.subject) && region_times_.at(record.subject) > leadership_time_);
  };
  // A feed's failure covers a time without gateways only if it is known to have outlasted that.
  const auto spans_outage = [&](const Record& record) {
    return record.is_feed_event() && record.event != EventKind::kOffAir && follows_gateway_outage(time, config);
  };
  // Another node may hold a later version. This one is no longer than that, and so cannot replace it.
  for (Record& record : inherited_events) {
    if (spans_outage(record) && is_unconfirmed(record)) continue;
    record.status = RecordStatus::kFinal;
    ledger_.merge(record);
  }
  for (const auto& [key, record] : open_events) {
    const bool has_ended = conditions.erase(key) == 0 && !is_unconfirmed(record);
    if (own_ids.contains(record.series.id)) {
      continue_event(time, record, has_ended);
    } else if (spans_outage(record) && is_unconfirmed(record)) {
      continue;
    } else if (spans_outage(record) && has_ended) {
      end_event_at_outage(time.wall_time, record);
    } else if (record.event == EventKind::kOffAir) {
      // The feed's recorder dates its end.
      if (!has_ended) start_event(time, key, record.get_end(), false);
    } else if (time.wall_time - record.get_end() <= kMaxInheritanceAge) {
      start_event(time, key, record.get_end(), has_ended);
    } else if (!has_ended) {
      start_event(time, key, time.wall_time, false);
    }
  }
  for (const auto& [key, start] : conditions) start_event(time, key, start, false);
  record_final_times(feed_conditions);
}

// The open records have grown in this review, so other nodes take the published versions for newer ones.
void EventRecorder::record_final_times(const std::map<std::string, FeedRecorder::Condition>& conditions) {
  for (const uint64_t id : own_ids_) {
    const std::shared_ptr<Record> record = ledger_.share_current_record({"", id});
    if (record == nullptr || record->event != EventKind::kOffAir) continue;
    const FeedRecorder::Condition& condition = conditions.at(record->subject);
    if (condition.kind != EventKind::kOffAir) continue;
    if (condition.final_time <= record->get_final_time() && condition.decided_time <= record->get_decided_time())
      continue;
    record->set_final_time(condition.final_time);
    record->set_decided_time(std::max(condition.decided_time, record->get_decided_time()));
    ledger_.publish(record->get_key());
  }
}

void EventRecorder::start_event(const ClockReading& time, const EventKey& key, WallTime start, bool has_ended) {
  continue_event(time, writer_.create_event(key.first, key.second, start), has_ended);
}

// True if this gateway has listened throughout `silence`, and an earlier one resumed or restarted around it. An
// interruption below kNodeTimeout causes no takeover.
bool EventRecorder::has_leader_missed(const NetworkConfig& config, const EdgeSilences::Silence& silence) const {
  if (silence.start < listen_time_) return false;
  for (const NodeConfig& node : config.nodes) {
    if (node.name == name_) break;
    if (node.role != Role::kGateway || node.region != region_ || !nodes_.contains(node.name)) continue;
    const Instant resume_time = nodes_.at(node.name).run_start_time;
    if (silence.start - kNodeTimeout < resume_time && resume_time < silence.end + kNodeTimeout) return true;
    // That gateway has led throughout.
    if (resume_time < silence.start && is_reachable(silence.start, node.name)) break;
  }
  return false;
}

// An edge's silence that was shorter than its timeout is an event only if a subscriber has lost its link then.
void EventRecorder::record_edge_interruptions(const ClockReading& time, const NetworkConfig& config) {
  ledger_.visit_changes(applied_change_, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& record) {
    if (record.state == DeliveryState::kLastMile && record.region == region_ && record.start <= time.wall_time)
      edge_silences_.record_link_fault(record.node, time.now - (time.wall_time - record.start) - config.delay);
    return true;
  });
  applied_change_ = ledger_.get_last_change();
  edge_silences_.expire(time.now);
  direct_silences_.expire(time.now);
  // A shorter interruption is repaired before the slots.
  for (const EdgeSilences::Silence& silence : edge_silences_.take_interruptions(config.delay / 3)) {
    if ((!is_leader_ || silence.start < leadership_time_) && !has_leader_missed(config, silence)) continue;
    Record event = writer_.create_event(EventKind::kNodeUnreachable, silence.edge, time.to_wall_time(silence.start));
    writer_.extend_event(event, time.to_wall_time(silence.end), true);
  }
}

// A subscriber cannot tell which end of its link loses packets. The edge is named only if its link to this gateway
// loses them too: the links of different holders may share a carrier as well as the edge.
void EventRecorder::find_impaired_edges(const ClockReading& time, Conditions& conditions) {
  struct Edge {
    size_t delivering_count = 0;
    size_t failing_count = 0;
    std::set<std::string_view> failing_clients;
    bool has_own_failure = false;  // A subscriber's link to this edge has failed, and no other link of it.
  };
  // The gaps of an edge's outage, or of a cut access link, go on for this long after its end.
  const Duration recovery_time = activity_record_.value().silence + kEdgeRecoveryTime;
  std::erase_if(silent_times_, [&](const auto& entry) { return time.now - entry.second > recovery_time; });
  std::map<std::string_view, Edge> edges;
  for (const auto& [series, record] : ledger_.get_link_faults()) {
    if (record->status == RecordStatus::kSilent && record->region == region_) silent_times_[series] = time.now;
    if (record->state != DeliveryState::kLastMile || record->status != RecordStatus::kOpen ||
        record->region != region_ || !record->reason.empty() || silent_times_.contains(series)) {
      continue;
    }
    ++edges[record->node].failing_count;
    edges[record->node].failing_clients.insert(series.client);
    edges[record->node].has_own_failure |= !record->is_confirmed;
  }
  if (edges.empty()) return;
  std::set<std::string> returned_edges;
  for (const Record& event : ledger_.select_events(time.wall_time - recovery_time)) {
    if (event.event == EventKind::kNodeUnreachable) returned_edges.insert(event.subject);
  }
  std::erase_if(edges, [&](const auto& entry) {
    return (entry.second.failing_clients.size() < 2 || returned_edges.contains(std::string(entry.first))) &&
           !direct_silences_.find_loss_start(time.now, std::string(entry.first));
  });
  if (edges.empty()) return;
  bool has_working_edge = false;
  for (const auto& [series, record] : ledger_.get_current_records()) {
    if (record->state != DeliveryState::kDelivering || record->region != region_) continue;
    const auto edge = edges.find(record->node);
    if (edge != edges.end()) ++edge->second.delivering_count;
    has_working_edge |= edge == edges.end() && record->status == RecordStatus::kOpen;
  }
  for (const auto& [name, edge] : edges) {
    if (edge.failing_count <= 2 * edge.delivering_count || !is_reachable(time.now, std::string(name))) continue;
    const std::optional<Instant> loss_start = direct_silences_.find_loss_start(time.now, std::string(name));
    // One faulty edge does not explain why each of its subscribers has lost a second one, which serves others.
    if (!loss_start && !edge.has_own_failure && edges.size() == 1 && has_working_edge) continue;
    conditions[{loss_start ? EventKind::kEdgeImpaired : EventKind::kSharedLoss, std::string(name)}] =
        time.to_wall_time(loss_start.value_or(time.now));
  }
}

// An edge that is down, or has started, after a time without a leader was last known to work at the start of that time.
void EventRecorder::add_unobserved_conditions(const ClockReading& time, Conditions& conditions) {
  std::erase_if(unobserved_edges_, [&](const std::string& edge) {
    const EventKey key{EventKind::kNodeUnreachable, edge};
    const Instant run_start_time = nodes_[edge].run_start_time;
    if (run_start_time == kNever && !conditions.contains(key)) return false;
    if (run_start_time == kNever || time.to_wall_time(run_start_time) > unobserved_start_)
      conditions[key] = unobserved_start_;
    return true;
  });
}

// True if no gateway of this region has been listening since the end of the previous leader's activity.
bool EventRecorder::follows_gateway_outage(const ClockReading& time, const NetworkConfig& config) const {
  const auto has_listened = [&](const NodeConfig& node) {
    if (node.role != Role::kGateway || node.region != region_) return false;
    const Instant start = node.name == name_ ? listen_time_ : get_run_start_time(time.now, node.name);
    return start != kNever && time.to_wall_time(start) <= unobserved_start_ + kRegionCheckpointInterval;
  };
  return unobserved_start_ > WallTime{} && std::ranges::none_of(config.nodes, has_listened);
}

// `record` is the previous leader's, whose end is that of a checkpoint.
void EventRecorder::end_event_at_outage(WallTime now, const Record& record) {
  Record remainder = writer_.create_event(record.event, record.subject, record.get_end());
  // The end of an open activity is that of its last checkpoint.
  const WallTime end =
      std::min({unobserved_start_ + kRegionCheckpointInterval, record.get_end() + kMaxInheritanceAge, now});
  if (end > remainder.start) writer_.extend_event(remainder, end, true);
}

void EventRecorder::record_activity(const ClockReading& time, const NetworkConfig& config) {
  if (activity_record_ && activity_record_->silence != config.delay) {
    writer_.extend_event(*activity_record_, time.wall_time, true);
    activity_record_.reset();
  } else if (!activity_record_) {
    for (const Record& record : ledger_.select_events({})) {
      if (record.event == EventKind::kRegionActive && record.subject == region_)
        unobserved_start_ = std::max(unobserved_start_, record.get_end());
    }
    for (const NodeConfig& node : config.nodes) {
      if (node.region == region_ && node.role == Role::kEdge && unobserved_start_ > WallTime{})
        unobserved_edges_.insert(node.name);
    }
  }
  if (!activity_record_) {
    activity_record_ = writer_.create_event(EventKind::kRegionActive, region_, time.wall_time);
    activity_record_->silence = config.delay;
  }
  uint64_t gateway_count = 0;
  uint64_t running_count = 0;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kGateway || node.region != region_) continue;
    ++gateway_count;
    if (node.name == name_ || get_run_start_time(time.now, node.name) != kNever) ++running_count;
  }
  activity_record_->set_gateway_count(gateway_count);
  activity_record_->set_running_gateway_count(running_count);
  writer_.extend_event(*activity_record_, time.wall_time, false, kRegionCheckpointInterval);
}

void EventRecorder::find_node_conditions(const ClockReading& time, const NetworkConfig& config,
                                         Conditions& conditions) {
  const Instant now = time.now;
  const Duration edge_timeout = get_short_timeout(now);
  // Dormant edges dial in turn, after their own start or this gateway's.
  const Duration dial_time = get_dormant_spread(count_edges(config, region_));
  for (const NodeConfig& node : config.nodes) {
    if (node.name == name_) continue;
    if (node.region != region_) {
      if (node.role != Role::kGateway) continue;
      const auto heard = region_times_.find(node.region);
      const Instant heard_time = std::max({listen_time_, leadership_time_, config_times_.get_region_time(node.region),
                                           heard != region_times_.end() ? heard->second : kLongAgo});
      if (now - heard_time > kNodeTimeout)
        conditions[{EventKind::kRegionUnreachable, node.region}] = time.to_wall_time(heard_time);
      continue;
    }
    const Instant config_time = config_times_.get_node_time(node);
    const Instant heard_time = std::max(get_heard_time(node.name), config_time);
    std::optional<Instant> interruption_start = std::exchange(nodes_[node.name].interruption_start, std::nullopt);
    if (interruption_start && *interruption_start < config_time) interruption_start.reset();
    const Duration pause = nodes_[node.name].heartbeat.pause;
    const Instant first_time = std::max(listen_time_, config_time);
    Duration timeout =
        node.role == Role::kEdge && heard_time > config_time && pause == 0s ? edge_timeout : kNodeTimeout;
    if (node.role == Role::kEdge) timeout += heard_time > first_time ? pause : dial_time;
    if (now - heard_time > timeout || interruption_start) {
      conditions[{EventKind::kNodeUnreachable, node.name}] = time.to_wall_time(interruption_start.value_or(heard_time));
    } else if (now - heard_time > kOverdueTime + (heard_time > first_time ? pause : 0s)) {
      send_(node.name, encode_message(HeartbeatRequest{}));
    }
    if (nodes_[node.name].has_write_failure && now - heard_time <= timeout)
      conditions[{EventKind::kPathDown, get_record_storage_name(node.name)}] = time.wall_time;
    const Instant direct_time = std::max({nodes_[node.name].direct_heard_time, listen_time_, config_time});
    // Nobody asks for a heartbeat that another gateway has passed on, so a dormant edge may lose two in a row.
    const Duration direct_timeout =
        kShortNodeTimeout +
        (direct_time > first_time ? 3 * nodes_[node.name].direct_heartbeat.pause : dial_time + 3 * pause);
    if (node.role == Role::kEdge && heard_time - direct_time > direct_timeout && now - heard_time <= timeout)
      conditions[{EventKind::kPathDown, get_link_name(node.name, name_)}] = time.to_wall_time(direct_time);
  }
}

void EventRecorder::continue_event(const ClockReading& time, Record record, bool has_ended) {
  writer_.extend_event(record, time.wall_time, has_ended);
  if (!has_ended) own_ids_.insert(record.series.id);
}

}  // namespace feedrelay
