#include "records/event_recorder.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kOverdueTime = kHeartbeatInterval + 500ms;
// An open record that is older has had no writer, so nothing is known of the time since.
constexpr Duration kMaxInheritanceAge = kMaxCheckpointInterval + 15s;
constexpr Duration kMaxBackdating = 24h;

EventKind get_feed_event(PublisherState state) {
  if (state == PublisherState::kLost) return EventKind::kPublisherLost;
  if (state == PublisherState::kEncoderSilent) return EventKind::kEncoderSilent;
  return state == PublisherState::kConnected || state == PublisherState::kSending ? EventKind::kNone
                                                                                  : EventKind::kOffAir;
}

}  // namespace

void EventRecorder::receive_heartbeat(Instant now, const std::string& node, Heartbeat heartbeat) {
  Node& state = nodes_[node];
  if (state.heard_time != kLongAgo && state.heartbeat.run_id != heartbeat.run_id)
    state.interruption_start = state.heard_time;
  state.heartbeat = std::move(heartbeat);
  heard_time_ = state.heard_time = now;
}

Instant EventRecorder::get_heard_time(const std::string& node) const {
  const auto found = nodes_.find(node);
  return std::max(listen_time_, found != nodes_.end() ? found->second.heard_time : kLongAgo);
}

bool EventRecorder::is_reachable(Instant now, const std::string& node) const {
  return now - get_heard_time(node) <= kNodeTimeout;
}

// The other nodes' timeouts expire up to one interval before that of the last one heard.
bool EventRecorder::is_isolated(Instant now) const {
  Instant heard_time = std::max(listen_time_, heard_time_);
  for (const auto& [region, time] : region_times_) heard_time = std::max(heard_time, time);
  return now - heard_time > kNodeTimeout - kHeartbeatInterval - 250ms;
}

void EventRecorder::review(const ClockReading& time, const NetworkConfig& config, bool is_leader) {
  if (!std::exchange(is_leader_, is_leader)) leadership_time_ = time.now;
  // Its successor may end them meanwhile.
  if (!is_leader) own_ids_.clear();
  Conditions conditions;
  find_node_conditions(time.now, config, conditions);
  if (!is_leader) return;

  std::map<EventKey, Record> open_events;
  std::vector<Record> inherited_events;
  for (const auto& [series, record] : ledger_.get_current_records()) {
    if (!record->is_event()) break;
    if (record->region != region_) continue;
    const EventKey key{record->event, record->subject};
    if (own_ids_.contains(series.id)) {
      open_events[key] = *record;
    } else {
      inherited_events.push_back(*record);
      open_events.try_emplace(key, *record);
    }
  }
  find_feed_conditions(time.now, config, open_events, conditions);
  // Another node may hold a later version. This one is no longer than that, and so cannot replace it.
  for (Record& record : inherited_events) {
    record.status = RecordStatus::kFinal;
    ledger_.merge(record);
  }
  const std::set<uint64_t> own_ids = std::exchange(own_ids_, {});
  // A gateway that has just started, or begun to ask other regions, cannot tell yet that an event has ended.
  const auto is_unconfirmed = [&](const Record& record) {
    if (record.event == EventKind::kNodeUnreachable && record.subject != name_)
      return get_heard_time(record.subject) == listen_time_ && config.find_node(record.subject) != nullptr;
    return record.event == EventKind::kRegionUnreachable && time.now - leadership_time_ <= kNodeTimeout &&
           !(region_times_.contains(record.subject) && region_times_.at(record.subject) > leadership_time_);
  };
  for (const auto& [key, record] : open_events) {
    const bool has_ended = conditions.erase(key) == 0 && !is_unconfirmed(record);
    if (own_ids.contains(record.series.id)) {
      continue_event(time, record, has_ended);
    } else if (time.wall_time - record.get_end() <= kMaxInheritanceAge) {
      start_event(time, key, record.get_end(), has_ended);
    } else if (!has_ended) {
      start_event(time, key, time.wall_time, false);
    }
  }
  for (const auto& [key, start] : conditions) start_event(time, key, time.wall_time - (time.now - start), false);
}

void EventRecorder::start_event(const ClockReading& time, const EventKey& key, WallTime start, bool has_ended) {
  continue_event(time,
                 {.series = {"", random_.draw_bits()},
                  .event = key.first,
                  .subject = key.second,
                  .region = region_,
                  .node = name_,
                  .start = std::max(start, time.wall_time - kMaxBackdating)},
                 has_ended);
}

void EventRecorder::find_node_conditions(Instant now, const NetworkConfig& config, Conditions& conditions) {
  for (const NodeConfig& node : config.nodes) {
    if (node.name == name_) continue;
    if (node.region != region_) {
      if (node.role != Role::kGateway) continue;
      const auto heard = region_times_.find(node.region);
      const Instant heard_time =
          std::max({listen_time_, leadership_time_, heard != region_times_.end() ? heard->second : kLongAgo});
      if (now - heard_time > kNodeTimeout) conditions[{EventKind::kRegionUnreachable, node.region}] = heard_time;
      continue;
    }
    const Instant heard_time = get_heard_time(node.name);
    const std::optional<Instant> interruption_start = std::exchange(nodes_[node.name].interruption_start, std::nullopt);
    if (now - heard_time > kNodeTimeout || interruption_start) {
      conditions[{EventKind::kNodeUnreachable, node.name}] = interruption_start.value_or(heard_time);
    } else if (now - heard_time > kOverdueTime) {
      send_(node.name, encode_message(HeartbeatRequest{}));
    }
  }
}

void EventRecorder::find_feed_conditions(Instant now, const NetworkConfig& config,
                                         const std::map<EventKey, Record>& open_events, Conditions& conditions) const {
  struct Venue {
    Instant heard_time = kLongAgo;
    std::map<uint32_t, PublisherState> states;  // The best that any reachable ingest reports.
  };
  std::map<std::string, Venue> venues;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kIngest || node.region != region_) continue;
    Venue& venue = venues[node.venue];
    const Node& ingest = nodes_.at(node.name);
    venue.heard_time = std::max(venue.heard_time, ingest.heard_time);
    if (now - ingest.heard_time > kNodeTimeout) continue;
    for (const FeedInput& input : ingest.heartbeat.inputs)
      venue.states[input.feed_hash] = std::max(venue.states[input.feed_hash], input.state);
  }
  for (const FeedConfig& feed : config.feeds) {
    const auto venue = venues.find(feed.venue);
    if (venue == venues.end()) continue;
    const auto& [heard_time, states] = venue->second;
    const auto state = states.find(hash_feed_name(feed.name));
    EventKind kind = get_feed_event(state != states.end() ? state->second : PublisherState::kNone);
    const bool is_heard = now - heard_time <= kNodeTimeout;
    if (!is_heard) {
      // A venue may be shut down between its events. One that was never heard has not been on air.
      const bool is_off_air =
          open_events.contains({EventKind::kOffAir, feed.name}) ||
          (heard_time == kLongAgo && !open_events.contains({EventKind::kVenueUnreachable, feed.name}));
      if (now - listen_time_ <= kNodeTimeout && !open_events.contains({EventKind::kOffAir, feed.name})) continue;
      kind = is_off_air ? EventKind::kOffAir : EventKind::kVenueUnreachable;
    }
    if (kind != EventKind::kNone) conditions[{kind, feed.name}] = is_heard ? now : std::max(heard_time, listen_time_);
  }
}

void EventRecorder::continue_event(const ClockReading& time, Record record, bool has_ended) {
  const Duration previous_duration =
      std::exchange(record.duration, std::clamp(time.wall_time - record.start, record.duration, kMaxRecordDuration));
  const bool is_split = !has_ended && record.duration >= kMaxSpanDuration;
  record.status = has_ended ? RecordStatus::kFinal : is_split ? RecordStatus::kClosed : RecordStatus::kOpen;
  ledger_.update(record);
  if (!has_ended) own_ids_.insert(record.series.id);
  if (record.duration / kMaxCheckpointInterval != previous_duration / kMaxCheckpointInterval)
    ledger_.publish(record.get_key());
  if (!is_split) return;
  ++record.index;
  record.status = RecordStatus::kOpen;
  record.start += std::exchange(record.duration, 0s);
  ledger_.merge(record);
}

}  // namespace feedrelay
