#include "operations/records/feed_recorder.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Two accounts of one moment differ by their transit times.
constexpr Duration kTimeTolerance = 1s;
// The declaration that ended an older run may have left the ledger.
constexpr Duration kMaxActivityAge = PublisherActivity::kMaxAge - 1h;
// Covers the repeated loss of one part of an ingest's list.
constexpr Duration kFeedNameTimeout = 10 * kHeartbeatInterval;
constexpr Duration kRedialTimeout = 2 * kNodeTimeout;

// The same at every gateway, so that a declaration is recorded once.
SeriesKey get_declaration_series(const std::string& feed, const PublisherActivity& activity) {
  return {"", mix_bits(activity.run_id ^ hash_text(feed))};
}

// The publisher has had no packet since then, as far as any ingest knows.
WallTime find_last_packet_time(const ClockReading& time, const std::vector<FeedInput>& inputs) {
  std::optional<Instant> last_time;
  for (const FeedInput& input : inputs) last_time = std::max(last_time, input.activity.last_packet_time);
  return last_time ? time.to_wall_time(*last_time) : time.wall_time;
}

// The time of the oldest packet that every ingest which pulls the feed is about to miss, while its publisher sends.
std::optional<WallTime> find_backlog_time(const ClockReading& time, const std::vector<FeedInput>& inputs) {
  std::optional<Instant> start;
  for (const FeedInput& input : inputs) {
    const PublisherActivity& activity = input.activity;
    if (input.backlog == 0s) return std::nullopt;
    if (!input.backlog || activity.end_time || activity.last_packet_time < time.now - kEncoderTimeout) continue;
    const Instant missing_time = time.now - std::min(*input.backlog, kMaxSilence);
    if (activity.first_packet_time < missing_time && missing_time < activity.last_packet_time)
      start = std::max(start.value_or(kLongAgo), missing_time);
  }
  return start ? std::optional(time.to_wall_time(*start)) : std::nullopt;
}

}  // namespace

// Files of release 0.2.0 have neither on-air records nor declarations.
bool FeedRecorder::History::is_off_air() const {
  return on_air_end > WallTime{} ? declaration_time >= on_air_end
                                 : std::max(declaration_time, off_air_end) >= failure_end;
}

// In those files, a break that has ended was followed by a match, of whose end nothing is known.
WallTime FeedRecorder::History::get_break_end() const {
  const bool is_of_earlier_break = on_air_end == WallTime{} && has_off_air_ended;
  return std::max(declaration_time, is_of_earlier_break ? WallTime{} : off_air_end);
}

void FeedRecorder::receive_inputs(Instant now, const FeedInputs& message) {
  Ingest& ingest = ingests_[message.ingest];
  if (message.venue.empty()) {
    ingest.heard_time = now;
  } else {
    if (now - std::exchange(ingest.announcement_time, now) > kShortNodeTimeout) ingest.first_announcement_time = now;
    ingest.venue = message.venue;
  }
  std::erase_if(ingest.inputs, [&](const auto& entry) { return now - entry.second.heard_time > kNodeTimeout; });
  for (FeedInput input : message.entries) {
    input.activity.convert_times(message.send_time, now);
    const bool is_standby = input.state == PublisherState::kStandingBy;
    HeardInput& held = ingest.inputs[{input.feed_hash, is_standby ? input.activity.process_id : input.activity.run_id}];
    // The copy that another gateway passes on may arrive after a newer message.
    if (message.send_time >= held.send_time) held = {input, now, message.send_time};
  }
  if (!message.feed_names) return;
  for (const std::string& name : *message.feed_names)
    ingest.feeds.try_emplace(name, AnnouncedFeed{now}).first->second.heard_time = now;
  std::erase_if(ingest.feeds, [&](const auto& entry) { return now - entry.second.heard_time > kFeedNameTimeout; });
}

void FeedRecorder::write_moment(EventKind kind, const std::string& feed, WallTime time) {
  Record record = writer_.create_event(kind, feed, time);
  writer_.extend_event(record, time, true);
  note_record(record);
}

void FeedRecorder::review_config(const ClockReading& time, const NetworkConfig& config) {
  ledger_.visit_changes(applied_change_, Ledger::kNoSource, [&](uint64_t /*change*/, const Record& record) {
    note_record(record);
    return true;
  });
  applied_change_ = ledger_.get_last_change();
  // A gateway that starts with an old configuration restores nothing.
  const bool has_started = std::exchange(has_reviewed_config_, true);
  for (const FeedConfig& feed : config.feeds) {
    if (configured_feeds_.insert(feed.name).second && has_started && histories_[feed.name].is_removed())
      write_moment(EventKind::kFeedRestored, feed.name, time.wall_time);
  }
  if (configured_feeds_.size() == config.feeds.size()) return;
  std::erase_if(configured_feeds_, [&](const std::string& feed) {
    if (config.find_feed(feed) != nullptr) return false;
    if (!histories_[feed].is_removed()) write_moment(EventKind::kFeedRemoved, feed, time.wall_time);
    return true;
  });
}

bool FeedRecorder::is_recorded(const std::string& feed, WallTime now) const {
  const auto found = histories_.find(feed);
  if (found == histories_.end() || found->second.is_removed()) return false;
  const History& history = found->second;
  return now - std::max({history.on_air_end, history.off_air_end, history.failure_end}) < 2 * kMaxCheckpointInterval;
}

bool FeedRecorder::is_removed(const std::string& feed) const {
  const auto found = histories_.find(feed);
  return found != histories_.end() && found->second.is_removed();
}

void FeedRecorder::note_record(const Record& record) {
  if (record.event == EventKind::kPublisherHeard) return roster_.note_record(record);
  WallTime History::*field = record.is_feed_event() ? &History::failure_end : nullptr;
  if (record.event == EventKind::kOffAir) field = &History::off_air_end;
  if (record.event == EventKind::kOnAir) field = &History::on_air_end;
  if (record.event == EventKind::kFeedEnded) field = &History::declaration_time;
  if (record.event == EventKind::kFeedRemoved) field = &History::removal_time;
  if (record.event == EventKind::kFeedRestored) field = &History::restoration_time;
  if (field == nullptr) return;
  History& history = histories_[record.subject];
  if (record.event == EventKind::kOffAir && record.get_end() >= history.off_air_end)
    history.has_off_air_ended = record.status == RecordStatus::kFinal;
  if (record.event == EventKind::kOffAir) {
    history.first_off_air_start = std::min(history.first_off_air_start, record.start);
    history.final_time = std::max(history.final_time, record.get_final_time());
  }
  history.*field = std::max(history.*field, record.get_end());
}

// Every gateway derives the same key. An abandoned record, unlike a final one, can be continued after an outage.
void FeedRecorder::record_segments(const ClockReading& time, const std::string& feed, const FeedInput& input) {
  for (const AirSegment& segment : input.activity.segments) {
    if (time.now - segment.first_time > kMaxActivityAge) continue;
    Record record = writer_.create_event(EventKind::kAirSegment, feed, time.to_wall_time(segment.first_time));
    record.series.id = mix_bits(mix_bits(static_cast<uint64_t>(segment.epoch)) + segment.range.begin);
    const auto held = ledger_.find_record(record.get_key());
    if (held != nullptr) record.start = held->start;
    // Where no segment covers a failure, no packet counts as published. So that part cannot wait for a checkpoint.
    const bool covers_failure = held != nullptr && held->get_end() <= histories_[feed].failure_end;
    const bool is_growing = &segment == &input.activity.segments.back() && input.state == PublisherState::kSending &&
                            !input.activity.end_time;
    record.status = is_growing ? RecordStatus::kOpen : RecordStatus::kAbandoned;
    record.duration = segment.duration;
    record.start_anchor = {{segment.epoch, segment.range.begin}, segment.first_timestamp};
    record.position = {segment.epoch, segment.range.end};
    if (covers_failure) {
      ledger_.merge(record);
    } else {
      writer_.write_version(record);
    }
  }
}

// A standby cannot tell whether it is the last publisher, so its exit ends a lost feed only through the roster.
void FeedRecorder::record_last_exit(const std::string& feed) {
  History& history = histories_[feed];
  if (history.is_off_air()) return;
  const std::optional<WallTime> end_time = roster_.find_last_end(feed, history.declaration_time);
  if (!end_time || *end_time + kTimeTolerance < history.on_air_end) return;
  if (history.on_air_record) writer_.extend_event(*history.on_air_record, history.on_air_record->get_end(), true);
  history.on_air_record.reset();
  write_moment(EventKind::kFeedEnded, feed, std::max({*end_time, history.on_air_end}));
}

void FeedRecorder::record_packets(const ClockReading& time, const std::string& feed,
                                  const PublisherActivity& activity) {
  if (!activity.first_packet_time || !activity.last_packet_time ||
      time.now - *activity.last_packet_time > kMaxActivityAge) {
    return;
  }
  History& history = histories_[feed];
  const WallTime first_time = time.to_wall_time(*activity.first_packet_time);
  const WallTime last_time = time.to_wall_time(*activity.last_packet_time);
  std::optional<Record>& record = history.on_air_record;
  if (!record || history.run_id != activity.run_id) {
    if (first_time <= history.on_air_end && last_time <= history.on_air_end + kTimeTolerance) return;
    if (record) writer_.extend_event(*record, record->get_end(), true);
    // No gateway has recorded the end of the break.
    const WallTime break_end = history.get_break_end();
    if (history.is_off_air() && WallTime{} < break_end && break_end + kTimeTolerance < first_time) {
      Record off_air = writer_.create_event(EventKind::kOffAir, feed, break_end);
      writer_.extend_event(off_air, first_time, true);
    }
    record = writer_.create_event(EventKind::kOnAir, feed, std::max(first_time, history.on_air_end));
    record->set_final_time(history.final_time);
    history.run_id = activity.run_id;
  }
  writer_.extend_event(*record, last_time, false);
  note_record(*record);
}

// A feed counts as off air until its first packet is heard of. If that is late, the venue has been cut off since.
void FeedRecorder::record_unheard_start(const ClockReading& time, const FeedConfig& feed,
                                        const std::vector<FeedInput>& inputs, Duration delay) {
  const History& history = histories_[feed.name];
  if (!history.is_off_air()) return;
  Instant first_time = kNever;
  for (const FeedInput& input : inputs) {
    const std::optional<Instant>& packet_time = input.activity.first_packet_time;
    if (packet_time && time.to_wall_time(*packet_time) > history.on_air_end &&
        ledger_.find_record({get_declaration_series(feed.name, input.activity), 0}) == nullptr) {
      first_time = std::min(first_time, *packet_time);
    }
  }
  if (first_time < first_review_time_ || time.now - first_time < std::max(delay, kTimeTolerance)) return;
  const auto unreachable = unreachable_times_.find(feed.venue);
  const bool was_unreachable = unreachable != unreachable_times_.end() && unreachable->second > first_time;
  Record event = writer_.create_event(was_unreachable ? EventKind::kVenueUnreachable : EventKind::kPublisherLost,
                                      feed.name, time.to_wall_time(first_time));
  writer_.extend_event(event, time.wall_time, true);
}

void FeedRecorder::record_end(const ClockReading& time, const std::string& feed, const PublisherActivity& activity) {
  if (time.now - *activity.end_time > kMaxActivityAge) return;
  History& history = histories_[feed];
  WallTime end_time = time.to_wall_time(*activity.end_time);
  if (history.on_air_record && history.run_id == activity.run_id) {
    end_time = std::max(end_time, history.on_air_record->get_end());
    writer_.extend_event(*history.on_air_record, history.on_air_record->get_end(), true);
    history.on_air_record.reset();
  } else if (end_time + kTimeTolerance >= history.on_air_end) {
    end_time = std::max(end_time, history.on_air_end);
  }
  Record declaration = writer_.create_event(EventKind::kFeedEnded, feed, end_time);
  declaration.series = get_declaration_series(feed, activity);
  writer_.extend_event(declaration, end_time, true);
  note_record(declaration);
}

PublisherState FeedRecorder::record_inputs(const ClockReading& time, const std::string& feed,
                                           std::vector<FeedInput> inputs) {
  const auto has_ended = [&](const FeedInput& input) {
    return ledger_.find_record({get_declaration_series(feed, input.activity), 0}) != nullptr;
  };
  std::ranges::stable_sort(inputs, {},
                           [](const FeedInput& input) { return input.activity.first_packet_time.value_or(kNever); });
  for (const FeedInput& input : inputs) {
    record_segments(time, feed, input);
    if (has_ended(input)) continue;
    record_packets(time, feed, input.activity);
    if (input.state == PublisherState::kStopped && input.activity.end_time) record_end(time, feed, input.activity);
  }
  PublisherState state = PublisherState::kNone;
  for (const FeedInput& input : inputs) {
    if (!has_ended(input)) state = std::max(state, input.state);
  }
  return state;
}

// A publisher that reaches no node looks like none, so time off air is final only on request. It then stays off air,
// and a match that turns out to have begun earlier is billed from the end of that period. The request waits while the
// venue, last heard at `venue_time`, or a standby is out of contact.
FeedRecorder::Condition FeedRecorder::create_off_air_condition(const ClockReading& time, const FeedConfig& feed,
                                                               WallTime start, Instant listen_time,
                                                               Instant venue_time) const {
  const History& history = histories_.at(feed.name);
  Condition condition{.kind = EventKind::kOffAir, .start = start, .final_time = history.final_time};
  if (time.now - listen_time > kNodeTimeout)
    condition.standby_loss_time = roster_.find_lost_publisher(feed.name, time.wall_time);
  const auto outage = unreachable_times_.find(feed.venue);
  // A publisher has yet to dial the ingests that have just returned.
  if (outage != unreachable_times_.end() && outage->second < venue_time && time.now - outage->second < kRedialTimeout)
    venue_time = kLongAgo;
  // A report reads no records beyond kMaxSilence after its period, so it cannot see that an older break goes on.
  const WallTime contact_time = std::min(time.to_wall_time(std::max(venue_time, time.now - kMaxSilence)),
                                         condition.standby_loss_time.value_or(time.wall_time));
  const WallTime final_time = std::min(requested_final_time_, contact_time);
  const WallTime break_start = std::max(history.declaration_time, std::min(history.first_off_air_start, start));
  if (final_time > break_start) condition.final_time = std::max(condition.final_time, final_time);
  const bool is_contact_lost = time.wall_time - contact_time > kShortNodeTimeout;
  condition.decided_time = std::max(break_start, is_contact_lost ? requested_final_time_ : final_time);
  return condition;
}

std::vector<FeedRecorder::RecordedIngest> FeedRecorder::collect_ingests(Instant now, const NetworkConfig& config,
                                                                        const ConfigTimes& config_times) const {
  std::vector<RecordedIngest> ingests;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == Role::kIngest && node.region == region_)
      ingests.push_back({node.name, node.venue, config_times.get_node_time(node)});
  }
  for (const auto& [name, ingest] : ingests_) {
    const Duration silence = now - ingest.announcement_time;
    if (silence <= kFeedNameTimeout && config.find_node(name) == nullptr)
      ingests.push_back({name, ingest.venue, ingest.first_announcement_time, silence < kShortNodeTimeout / 2});
  }
  return ingests;
}

std::map<std::string, FeedRecorder::RecordedFeed> FeedRecorder::collect_feeds(
    const NetworkConfig& config, const ConfigTimes& config_times, const std::vector<RecordedIngest>& ingests) {
  std::map<std::string, RecordedFeed> feeds;
  for (const FeedConfig& feed : config.feeds) feeds[feed.name] = {feed, config_times.get_feed_time(feed)};
  for (const RecordedIngest& node : ingests) {
    for (const auto& [name, announced] : ingests_[node.name].feeds) {
      if (!histories_[name].is_removed())
        feeds.try_emplace(name, RecordedFeed{{name, node.venue}, announced.first_heard_time});
    }
  }
  return feeds;
}

std::map<uint32_t, std::vector<FeedInput>> FeedRecorder::collect_archive_inputs(Instant now,
                                                                                const NetworkConfig& config) const {
  std::map<uint32_t, std::vector<FeedInput>> inputs;
  for (const NodeConfig& node : config.nodes) {
    if (node.role != Role::kArchive || !ingests_.contains(node.name)) continue;
    for (const auto& [key, heard] : ingests_.at(node.name).inputs) {
      if (now - heard.heard_time <= kNodeTimeout) inputs[key.first].push_back(heard.input);
    }
  }
  return inputs;
}

std::map<std::string, FeedRecorder::Condition> FeedRecorder::review(const ClockReading& time,
                                                                    const NetworkConfig& config,
                                                                    const ConfigTimes& config_times,
                                                                    Instant listen_time, Duration venue_timeout) {
  if (time.now - std::exchange(review_time_, time.now) > kTimeTolerance) first_review_time_ = time.now;
  for (const auto& [series, record] : ledger_.get_current_records()) {
    if (!record->is_event()) break;
    note_record(*record);
  }

  std::map<std::string, Instant> venue_times;
  std::map<std::string, Instant> ingest_times;  // By venue: since when its oldest ingest has been configured.
  std::map<std::pair<std::string, uint32_t>, std::vector<FeedInput>> inputs;  // By venue and feed hash.
  std::set<std::string> observable_venues;
  const std::vector<RecordedIngest> ingests = collect_ingests(time.now, config, config_times);
  for (const RecordedIngest& node : ingests) {
    const Ingest& ingest = ingests_[node.name];
    if (node.is_observable) observable_venues.insert(node.venue);
    Instant& venue_time = venue_times.try_emplace(node.venue, kLongAgo).first->second;
    venue_time = std::max(venue_time, ingest.heard_time);
    Instant& ingest_time = ingest_times.try_emplace(node.venue, kNever).first->second;
    ingest_time = std::min(ingest_time, node.config_time);
    for (const auto& [key, heard] : ingest.inputs) {
      if (time.now - heard.heard_time <= kNodeTimeout) inputs[{node.venue, key.first}].push_back(heard.input);
    }
  }

  std::map<uint32_t, std::vector<FeedInput>> archive_inputs = collect_archive_inputs(time.now, config);
  std::map<std::string, Condition> conditions;
  for (const auto& [name, recorded] : collect_feeds(config, config_times, ingests)) {
    const FeedConfig& feed = recorded.config;
    const auto venue = venue_times.find(feed.venue);
    if (venue == venue_times.end()) continue;
    if (time.now - venue->second > venue_timeout) unreachable_times_[feed.venue] = time.now;
    const uint32_t feed_hash = hash_feed_name(feed.name);
    std::vector<FeedInput>& feed_inputs = inputs[{feed.venue, feed_hash}];
    for (const std::vector<FeedInput>* heard_inputs : {&feed_inputs, &archive_inputs[feed_hash]}) {
      for (const FeedInput& input : *heard_inputs) roster_.record_input(time, name, input);
    }
    std::erase_if(feed_inputs, [](const FeedInput& input) { return input.state == PublisherState::kStandingBy; });
    const std::optional<WallTime> backlog_time = find_backlog_time(time, feed_inputs);
    // A publisher that reaches only the archives neither starts nor ends a feed that another one airs.
    const auto is_on_air = [](const FeedInput& input) { return input.state >= PublisherState::kEncoderSilent; };
    Instant& publisher_time = histories_[feed.name].publisher_time;
    if (std::ranges::any_of(feed_inputs, is_on_air)) publisher_time = time.now;
    std::ranges::copy_if(archive_inputs[feed_hash], std::back_inserter(feed_inputs), [&](const FeedInput& input) {
      return std::max(input.activity.last_packet_time, input.activity.end_time) > publisher_time;
    });
    record_unheard_start(time, feed, feed_inputs, config.delay);
    const PublisherState state = record_inputs(time, feed.name, feed_inputs);
    if (state < PublisherState::kWaiting) record_last_exit(feed.name);
    const History& history = histories_[feed.name];
    const Instant feed_time = std::max(listen_time, recorded.config_time);
    const bool is_venue_heard = time.now - venue->second <= venue_timeout;
    // The publisher has yet to dial an ingest that has just returned.
    const bool awaits_publisher = state == PublisherState::kNone && unreachable_times_.contains(feed.venue) &&
                                  time.now - unreachable_times_.at(feed.venue) < kNodeTimeout;
    if (state < PublisherState::kEncoderSilent && history.is_off_air()) {
      const WallTime known_end = history.get_break_end();
      const WallTime start = known_end > WallTime{} ? known_end : time.to_wall_time(feed_time);
      conditions[feed.name] = create_off_air_condition(time, feed, start, listen_time, venue->second);
    } else if (is_venue_heard && !awaits_publisher) {
      const EventKind failure =
          state >= PublisherState::kWaiting ? EventKind::kEncoderSilent : EventKind::kPublisherLost;
      const WallTime failure_start = std::max(
          {find_last_packet_time(time, feed_inputs), history.on_air_end, history.failure_end, history.off_air_end});
      conditions[feed.name] = {.kind = state == PublisherState::kSending ? EventKind::kNone : failure,
                               .start = std::min(failure_start, time.wall_time),
                               .backlog_time = backlog_time};
    } else if (const Instant start = std::max(feed_time, ingest_times.at(feed.venue));
               !is_venue_heard && observable_venues.contains(feed.venue) && time.now - start > kNodeTimeout) {
      const WallTime silence_start = time.to_wall_time(std::max(venue->second, start));
      conditions[feed.name] = {EventKind::kVenueUnreachable, std::max(silence_start, history.off_air_end)};
    } else {
      conditions[feed.name] = {.is_unknown = true};
    }
  }
  return conditions;
}

}  // namespace feedrelay
