#include "operations/records/record_keeper.h"

#include <algorithm>

#include "core/wire/link_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

constexpr Duration kPauseThreshold = 1250ms;
// After a pause, the messages of this time have waited in queues for an unknown time.
constexpr Duration kQueueDrainTime = 300ms;
// Between regions. Within one, each review asks.
constexpr Duration kRequestInterval = 500ms;
// Includes two requests and a round trip.
constexpr Duration kOverdueTime = 1500ms;
// Shorter than kOverdueTime, so that another gateway has taken over before a region counts as unreachable.
constexpr Duration kSourceTimeout = 1200ms;
// A peer whose disk hangs, or whose backlog does not shrink, must not stop the records.
constexpr Duration kMaxCatchUpTime = 1min;
// These fit a datagram.
constexpr size_t kMaxListedFeedCount = 200;
// Between edges and gateways.
constexpr size_t kMinLargeRegionLinkCount = 64;
// The rest is for the type and the number of entries.
constexpr size_t kMaxRelayedBytes = kMaxMessageBytes - 3;
constexpr size_t kMaxInputBytes = kMaxRelayedBytes - kMaxNameBytes - 16;

// True if an edge has links from gateways, and all their paths are down.
bool hears_no_gateway(std::span<const LinkStatus> links) {
  const auto is_working = [](const LinkStatus& link) {
    const auto is_up = [](const PathStatus& path) { return path.state != PathState::kDown; };
    return link.is_upstream && (link.is_healthy || std::ranges::any_of(link.paths, is_up));
  };
  return std::ranges::any_of(links, &LinkStatus::is_upstream) && std::ranges::none_of(links, is_working);
}

}  // namespace

RecordKeeper::RecordKeeper(const std::string& node_name, std::shared_ptr<const NetworkConfig> config, uint64_t seed,
                           Instant now, SendToNode send)
    : self_(*config->find_node(node_name)),
      send_(std::move(send)),
      replicator_(ledger_, mix_bits(seed) | 2, send_),
      subscriptions_(ledger_, self_.region, send_),
      events_(ledger_, self_, seed, now, send_),
      join_tracker_(now),
      checkpoints_(ledger_, self_.region),
      losses_(ledger_, self_.region),
      archive_contact_(ledger_, self_.region),
      witness_(ledger_, self_, mix_bits(seed + 2), send_),
      interruptions_(ledger_, self_.region),
      retentions_(ledger_, self_.region),
      heartbeat_{mix_bits(seed + 1)},
      review_time_(now),
      run_start_time_(now),
      resume_time_(now) {
  set_config(std::move(config));
  replicator_.set_staleness({.of_own_region = true});
  subscriptions_.set_feed_lookup([this](const std::string& feed, WallTime time) {
    if (events_.is_feed_recorded(feed, time)) return FeedPresence::kPresent;
    return events_.is_feed_removed(feed) ? FeedPresence::kRemoved : FeedPresence::kUnknown;
  });
}

void RecordKeeper::set_config(std::shared_ptr<const NetworkConfig> config) {
  config_ = std::move(config);
  events_.apply_config(review_time_, *config_);
  size_t edge_count = 0;
  nodes_.clear();
  gateways_ = {{self_.region, {}}};
  ledger_peers_.clear();
  ingest_list_hash_ = 0;
  for (const NodeConfig& node : config_->nodes) {
    nodes_[node.name] = &node;
    if (node.role == Role::kGateway) gateways_[node.region].push_back(&node);
    const bool is_peer = self_.role == Role::kGateway ? node.role == Role::kGateway || node.role == Role::kArchive
                                                      : self_.role == Role::kArchive && node.role == Role::kGateway;
    if (is_peer && node.region == self_.region && node.name != self_.name) ledger_peers_.push_back(&node);
    if (self_.role == Role::kGateway && node.role == Role::kIngest && node.region == self_.region)
      ingest_list_hash_ ^= hash_feed_name(node.name);
    edge_count += node.role == Role::kEdge && node.region == self_.region ? 1 : 0;
  }
  std::vector<std::string> gateway_names;
  for (const NodeConfig* gateway : gateways_.at(self_.region)) gateway_names.push_back(gateway->name);
  if (std::exchange(gateway_names_, gateway_names) != gateway_names) gateway_list_time_ = review_time_;
  is_large_region_ = edge_count * gateways_.at(self_.region).size() >= kMinLargeRegionLinkCount;
}

void RecordKeeper::restore_spool(const std::vector<Record>& records, WallTime retention_start, WallTime now) {
  archive_contact_.restore_records(records, retention_start, now);
  WallTime spool_end = retention_start;
  for (const Record& record : records) spool_end = std::max(spool_end, record.get_end());
  if (spool_end < now) retentions_.record_spool_end(self_.name, spool_end, now);
}

void RecordKeeper::receive_message(const ClockReading& time, const std::string& peer, Bytes message) {
  const auto found = nodes_.find(peer);
  if (found == nodes_.end()) return;
  const NodeConfig& sender = *found->second;
  const bool is_local = sender.region == self_.region;
  detect_pause(time.now);
  join_tracker_.record_contact(time.now, peer);
  // Their senders repeat them.
  const bool is_stale = time.now - pause_end_time_ < kQueueDrainTime;
  if ((sender.role == Role::kGateway || sender.role == Role::kArchive) &&
      replicator_.receive_message(time.now, peer, message)) {
    if (!is_local) events_.mark_region_heard(time.now, sender.region);
    if (const auto request = decode_message<ChangeRequest>(message)) {
      checkpoints_.request_checkpoint(request->checkpoint_time, time.wall_time);
      splits_.request_split(request->split_time, time.wall_time);
      if (sender.role == Role::kArchive) events_.set_write_failure(peer, request->has_write_failure);
    }
  } else if (const auto batch = decode_message<ReportBatch>(message);
             batch && (sender.role == Role::kEdge || peer == self_.name)) {
    // The leader then depends on this gateway for the edge's reports.
    const bool publishes_all = peer == self_.name || has_event(EventKind::kNodeUnreachable, peer) ||
                               has_event(EventKind::kPathDown, get_link_name(peer, find_leader(time.now).name));
    if (!is_stale) subscriptions_.receive_batch(time, *config_, peer, *batch, publishes_all);
  } else if (const auto inputs = decode_message<FeedInputs>(message); inputs && !is_stale) {
    receive_inputs(time.now, sender, *inputs);
  } else if (auto heartbeat = decode_message<Heartbeat>(message); heartbeat && is_local) {
    if (sender.role == Role::kEdge && !is_stale) relay_heartbeat({peer, *heartbeat});
    receive_heartbeat(time.now, sender, std::move(*heartbeat));
  } else if (auto relayed = decode_message<RelayedHeartbeats>(message); relayed && is_local) {
    for (RelayedHeartbeat& entry : relayed->entries) {
      const auto edge = nodes_.find(entry.edge);
      if (sender.role == Role::kGateway && edge != nodes_.end() && edge->second->role == Role::kEdge)
        events_.receive_relayed_heartbeat(time.now, *edge->second, std::move(entry.heartbeat));
    }
  } else if (const auto shortages = decode_message<EdgeShortages>(message); shortages && sender.role == Role::kEdge) {
    if (!is_stale) subscriptions_.receive_shortages(time.now, peer, *shortages);
  } else if (const auto periods = decode_message<UnarchivedPeriods>(message); periods && is_local) {
    witness_.receive_periods(time.now, sender, *periods, archive_contact_);
  } else if (decode_message<HeartbeatRequest>(message)) {
    if (!is_hidden_from(peer)) send_(peer, encode_heartbeat(time.now));
  } else if (const auto feeds = decode_message<OffAirFeeds>(message); feeds && sender.role == Role::kGateway) {
    off_air_hashes_ = {feeds->feed_hashes.begin(), feeds->feed_hashes.end()};
    off_air_time_ = time.now;
  }
}

void RecordKeeper::receive_inputs(Instant now, const NodeConfig& sender, const FeedInputs& inputs) {
  const auto origin = nodes_.find(inputs.ingest);
  const bool is_direct = inputs.ingest == sender.name;
  if (!is_direct && sender.role != Role::kGateway) return;
  // A node that this gateway does not know may be an ingest that a missed reload has added.
  const bool is_from_archive = origin != nodes_.end() && origin->second->role == Role::kArchive;
  if (sender.region != self_.region && !is_from_archive) return;
  events_.receive_inputs(now, inputs);
  if (!is_direct) return;
  if (const NodeConfig& leader = find_leader(now); leader.name != self_.name)
    send_(leader.name, encode_message(inputs));
  if (!is_from_archive) return;
  for (const NodeConfig& node : config_->nodes) {
    if (node.role == Role::kGateway && node.region != self_.region) send_(node.name, encode_message(inputs));
  }
}

void RecordKeeper::receive_heartbeat(Instant now, const NodeConfig& sender, Heartbeat heartbeat) {
  if (heartbeat.has_stalled_feeds && sender.role != Role::kGateway && find_leader(now).name == self_.name) {
    OffAirFeeds reply;
    for (const std::string& feed : find_off_air_feeds(now)) {
      if (reply.feed_hashes.size() < kMaxListedFeedCount) reply.feed_hashes.push_back(hash_feed_name(feed));
    }
    send_(sender.name, encode_message(reply));
  }
  for (const auto& [region, gateways] : gateways_) {
    if (sender.role == Role::kGateway && std::ranges::count(heartbeat.source_regions, hash_feed_name(region)) > 0 &&
        find_leader(now).name == self_.name) {
      events_.mark_region_heard(now, region);
    }
  }
  if (sender.role == Role::kGateway) {
    ingest_list_hashes_[sender.name] = heartbeat.ingest_list_hash;
    peer_continuities_[sender.name] = {now - std::clamp<Duration>(heartbeat.contact_age, 0s, kMaxRecordDuration),
                                       heartbeat.retention_start};
  }
  join_tracker_.record_heartbeat(now, heartbeat);
  events_.receive_heartbeat(now, sender, std::move(heartbeat));
}

void RecordKeeper::relay_heartbeat(const RelayedHeartbeat& heartbeat) {
  if (self_.role != Role::kGateway) return;
  relayed_heartbeats_.push_back(heartbeat);
  if (!is_large_region_) send_relayed_heartbeats();
}

void RecordKeeper::send_relayed_heartbeats() {
  if (relayed_heartbeats_.empty()) return;
  RelayedHeartbeats message;
  send_in_parts(message, std::exchange(relayed_heartbeats_, {}), kMaxRelayedBytes, [&](const RelayedHeartbeats& part) {
    for (const NodeConfig* gateway : gateways_.at(self_.region)) {
      if (gateway->name == self_.name) return;
      send_(gateway->name, encode_message(part));
    }
  });
}

// In a large region, only the first gateway that the edge hears gets every heartbeat. The others take turns. A
// dormant edge pauses between its heartbeats, once it has announced that often enough for every gateway to hear it.
void RecordKeeper::send_edge_heartbeats(Instant now, std::span<const LinkStatus> links) {
  if (now - dormant_since_ > kNodeTimeout) {
    if (now < heartbeat_due_time_) return;
    heartbeat_due_time_ = now + dormant_interval_;
    skipped_heartbeat_counts_.clear();
    return send_to_gateways(encode_heartbeat(now));
  }
  heartbeat_due_time_ = now + dormant_interval_;
  // Its subscribers lose their links too if it receives nothing, so it must not look sound because it can still send.
  if (hears_no_gateway(links)) return;
  bool has_leader = false;
  size_t turn_index = ++heartbeat_count_;
  for (const NodeConfig* gateway : gateways_.at(self_.region)) {
    uint8_t& skipped_count = skipped_heartbeat_counts_[gateway->name];
    if (turn_index++ % (kHeartbeatInterval / kEdgeHeartbeatInterval) != 0 && is_large_region_ && has_leader) {
      ++skipped_count;
      continue;
    }
    send_(gateway->name, encode_heartbeat(now, std::exchange(skipped_count, 0)));
    has_leader |= std::ranges::any_of(
        links, [&](const LinkStatus& link) { return link.peer == gateway->name && link.is_healthy; });
  }
}

void RecordKeeper::detect_pause(Instant now) {
  if (now - review_time_ <= kPauseThreshold) return;
  ++heartbeat_.run_id;
  run_start_time_ = pause_end_time_ = resume_time_ = review_time_ = now;
  relayed_heartbeats_.clear();
  replicator_.set_staleness({.of_own_region = true});
  events_.restart_timeouts(now);
  subscriptions_.restart_timeouts(now);
}

void RecordKeeper::review_supply(Instant now, const SupplySample& sample) {
  if (self_.role == Role::kIngest) backlogs_.review(sample, config_->delay);
  if (self_.role != Role::kEdge) return;
  dormant_interval_ = sample.status.admission ? sample.status.admission->dormant_interval : 0s;
  dormant_since_ = dormant_interval_ > 0s ? std::min(dormant_since_, now) : kNever;
  for (const Buffer& message : shortages_.review(now, sample, config_->delay)) send_to_gateways(message);
}

void RecordKeeper::review(const ClockReading& time, const std::vector<PublisherStatus>& publishers,
                          bool has_stalled_feeds, std::span<const LinkStatus> links) {
  detect_pause(time.now);
  review_time_ = time.now;
  const Heartbeat previous =
      std::exchange(heartbeat_, {heartbeat_.run_id, has_stalled_feeds, list_source_regions(time.now)});
  send_relayed_heartbeats();
  if (self_.role == Role::kEdge) {
    send_edge_heartbeats(time.now, links);
  } else if (previous.has_stalled_feeds != has_stalled_feeds || previous.source_regions != heartbeat_.source_regions ||
             time.now - heartbeat_time_ >= kHeartbeatInterval) {
    heartbeat_time_ = time.now;
    send_to_gateways(encode_heartbeat(time.now));
    if (self_.role == Role::kIngest)
      send_feed_names(time.now, self_,
                      [this](const FeedInputs& message) { send_to_gateways(encode_message(message)); });
  }
  if (self_.role == Role::kIngest || !publishers.empty()) send_inputs(time.now, publishers);
  request_changes(time);
  interruptions_.record_interruptions();
  ledger_.limit_client_share(kMaxRecordCount);
  ledger_.expire(archive_contact_.has_restored_records() ? WallTime{} : time.wall_time - kMaxRecordAge, kMaxRecordCount,
                 [this](const Record& record) { losses_.note_eviction(record); });
  if (self_.role == Role::kGateway) return review_gateway(time, links);
  witness_.review(time, *config_, false, archive_contact_);
}

void RecordKeeper::review_gateway(const ClockReading& time, std::span<const LinkStatus> links) {
  // Without a spool, a gateway has what it has recorded since its start.
  if (!archive_contact_.get_retention_start()) archive_contact_.restore_records({}, time.wall_time, time.wall_time);
  losses_.record_losses();
  announce_ingests(time.now);

  // What an isolated gateway sees is not true of the network. Nor is what it missed meanwhile.
  const bool is_isolated = events_.is_isolated(time.now);
  if (is_isolated) {
    resume_time_ = time.now;
    subscriptions_.restart_timeouts(time.now);
  }
  join_tracker_.update(time.now, *config_, self_, is_isolated);
  if (join_tracker_.is_joining() && is_region_leaderless(time)) join_tracker_.end_join();
  if (catch_up_time_ <= resume_time_ && !join_tracker_.is_joining() && has_caught_up(time.now))
    catch_up_time_ = time.now;
  const bool is_leader = find_leader(time.now).name == self_.name && catch_up_time_ > resume_time_;
  if (is_leader) {
    retentions_.review(time.wall_time, *config_, !events_.is_leader(),
                       [&](const NodeConfig& node) { return find_continuity(time, node); });
  }
  events_.request_final_time(splits_.get_requested_time());
  events_.review(time, *config_, links, is_leader);
  splits_.skip_needless_split(ledger_, self_.region, time.wall_time);
  subscriptions_.set_split_time(splits_.update_split_time(time.wall_time));
  if (catch_up_time_ > resume_time_) subscriptions_.end_deferral();
  subscriptions_.review(time, *config_, is_leader);
  checkpoints_.publish_records(time.wall_time);
  if (catch_up_time_ > resume_time_) {
    losses_.review(time, *config_);
    archive_contact_.review(time, *config_);
  }
  witness_.review(time, *config_, is_leader, archive_contact_);
  replicator_.set_staleness(find_staleness(time.now));
}

NodeContinuity RecordKeeper::find_continuity(const ClockReading& time, const NodeConfig& node) const {
  if (node.name == self_.name)
    return {time.to_wall_time(resume_time_), archive_contact_.get_retention_start().value_or(WallTime::max())};
  const Instant run_start_time = events_.get_run_start_time(time.now, node.name);
  if (run_start_time == kNever) return {};
  if (node.role != Role::kGateway) return {time.to_wall_time(run_start_time)};
  const auto peer = peer_continuities_.find(node.name);
  if (peer == peer_continuities_.end() || replicator_.get_synchronized_time(node.name) < run_start_time) return {};
  const auto& [resume_time, retention_start] = peer->second;
  return {time.to_wall_time(resume_time), retention_start.value_or(WallTime::max())};
}

// Afterwards each subscriber has reported, or has been marked silent.
bool RecordKeeper::is_recovering() const {
  constexpr Duration kTimeout = SubscriptionRecorder::kSilenceTimeout;
  if (review_time_ - resume_time_ <= kTimeout || catch_up_time_ <= resume_time_) return true;
  // The timeout of a copied subscription starts with the copy.
  return review_time_ - catch_up_time_ <= kTimeout && subscriptions_.has_unheard_subscription();
}

Staleness RecordKeeper::find_staleness(Instant now) const {
  Staleness staleness{.of_own_region = is_recovering()};
  for (const auto& [region, gateways] : gateways_) {
    const NodeConfig* source = nullptr;  // That has answered last.
    Instant reply_time = now - kNodeTimeout;
    for (const NodeConfig* gateway : gateways) {
      if (replicator_.get_reply_time(gateway->name) <= reply_time) continue;
      source = gateway;
      reply_time = replicator_.get_reply_time(gateway->name);
    }
    if (source == nullptr) continue;
    const bool is_stale = replicator_.get_staleness(source->name).of_own_region;
    if (region != self_.region) {
      staleness.of_other_region |= is_stale;
    } else if (!is_stale && replicator_.get_synchronized_time(source->name) > resume_time_) {
      staleness.of_own_region = false;
    }
  }
  return staleness;
}

Buffer RecordKeeper::encode_heartbeat(Instant now, uint8_t skipped_count) const {
  Heartbeat heartbeat = heartbeat_;
  heartbeat.skipped_count = skipped_count;
  heartbeat.pause = dormant_interval_;
  heartbeat.run_age = now - run_start_time_;
  heartbeat.gateway_list_age = now - gateway_list_time_;
  heartbeat.ingest_list_hash = ingest_list_hash_;
  heartbeat.contact_age = now - resume_time_;
  heartbeat.retention_start = archive_contact_.get_retention_start();
  return encode_message(heartbeat);
}

// True if a peer's ledger has been copied, and has no recent kRegionActive record of another gateway of this region.
bool RecordKeeper::is_region_leaderless(const ClockReading& time) const {
  const auto is_copied = [&](const NodeConfig& node) {
    return replicator_.get_synchronized_time(node.name) != kLongAgo;
  };
  if (std::ranges::none_of(config_->nodes, is_copied)) return false;
  // Other regions send this region's records only up to resume_time_.
  const WallTime copied_time = time.to_wall_time(get_synchronized_time() != kLongAgo ? time.now : resume_time_);
  const WallTime min_end = copied_time - kRegionCheckpointInterval - kNodeTimeout;
  return std::ranges::none_of(ledger_.select_events(min_end), [&](const Record& record) {
    return record.event == EventKind::kRegionActive && record.subject == self_.region && record.node != self_.name &&
           record.get_end() > min_end;
  });
}

// A gateway that hears an earlier one stops leading, and a joining one does not lead yet.
bool RecordKeeper::is_hidden_from(const std::string& gateway) const {
  if (!join_tracker_.is_joining()) return false;
  const std::vector<const NodeConfig*>& gateways = gateways_.at(self_.region);
  return std::ranges::find(gateways, self_.name, &NodeConfig::name) <
         std::ranges::find(gateways, gateway, &NodeConfig::name);
}

void RecordKeeper::send_to_gateways(const Buffer& message) {
  for (const NodeConfig* gateway : gateways_.at(self_.region)) {
    if (gateway->name != self_.name && !is_hidden_from(gateway->name)) send_(gateway->name, message);
  }
}

void RecordKeeper::send_inputs(Instant now, const std::vector<PublisherStatus>& publishers) {
  std::vector<FeedInput> inputs;
  inputs.reserve(publishers.size());
  for (const auto& [feed, state, activity] : publishers)
    inputs.push_back({hash_feed_name(feed), state, activity, backlogs_.find_backlog(feed)});
  FeedInputs message{self_.name, now};
  send_in_parts(message, std::move(inputs), kMaxInputBytes,
                [&](const FeedInputs& part) { send_to_gateways(encode_message(part)); });
}

void RecordKeeper::send_feed_names(Instant now, const NodeConfig& ingest,
                                   const std::function<void(FeedInputs)>& send) const {
  FeedInputs message{ingest.name, now};
  std::vector<std::string>& names = message.feed_names.emplace();
  for (const FeedConfig& feed : config_->feeds) {
    if (feed.venue != ingest.venue) continue;
    if (names.size() == FeedInputs::kMaxNameCount) {
      send(message);
      names.clear();
    }
    names.push_back(feed.name);
  }
  send(message);
}

// A leader that has missed a reload cannot hear an added ingest. It records that venue from what this gateway passes
// on.
void RecordKeeper::announce_ingests(Instant now) {
  const std::string& leader = find_leader(now).name;
  const auto hash = ingest_list_hashes_.find(leader);
  if (hash == ingest_list_hashes_.end() || hash->second == ingest_list_hash_) return;
  for (const NodeConfig& node : config_->nodes) {
    if (node.role != Role::kIngest || node.region != self_.region) continue;
    send_feed_names(now, node, [&](FeedInputs message) {
      message.venue = node.venue;
      send_(leader, encode_message(message));
    });
  }
}

std::vector<uint32_t> RecordKeeper::list_source_regions(Instant now) const {
  const auto has_answered = [&](const NodeConfig* gateway) {
    return now - replicator_.get_reply_time(gateway->name) <= kSourceTimeout;
  };
  std::vector<uint32_t> hashes;
  for (const auto& [region, gateways] : gateways_) {
    if (region != self_.region && std::ranges::any_of(gateways, has_answered)) hashes.push_back(hash_feed_name(region));
  }
  hashes.resize(std::min(hashes.size(), Heartbeat::kMaxRegionCount));
  return hashes;
}

// Each peer has sent all that it has, or does not answer.
bool RecordKeeper::has_caught_up(Instant now) const {
  const Duration elapsed = now - resume_time_;
  const auto is_copied = [&](const NodeConfig* peer) {
    return replicator_.get_synchronized_time(peer->name) > resume_time_;
  };
  const auto is_absent = [&](const NodeConfig* peer) {
    return now - std::max(replicator_.get_reply_time(peer->name), resume_time_) > kNodeTimeout;
  };
  const auto is_region_complete = [&](const auto& entry) {
    return entry.first == self_.region || std::ranges::any_of(entry.second, is_copied) ||
           std::ranges::all_of(entry.second, is_absent);
  };
  if (elapsed <= kOverdueTime || elapsed > kMaxCatchUpTime) return elapsed > kMaxCatchUpTime;
  return std::ranges::all_of(ledger_peers_,
                             [&](const NodeConfig* peer) { return is_copied(peer) || is_absent(peer); }) &&
         std::ranges::all_of(gateways_, is_region_complete);
}

void RecordKeeper::request_changes(const ClockReading& time) {
  const Instant now = time.now;
  replicator_.set_checkpoint_time(checkpoints_.get_requested_time());
  replicator_.set_split_time(splits_.get_requested_time());
  for (const NodeConfig* peer : ledger_peers_) replicator_.request_changes(now, peer->name);
  if (self_.role != Role::kGateway) return;
  const std::string& leader = find_leader(now).name;
  const bool is_due = now - request_time_ >= kRequestInterval;
  if (is_due) request_time_ = now;
  for (const auto& [region, gateways] : gateways_) {
    if (region == self_.region) continue;
    if (leader != self_.name && !join_tracker_.is_joining() &&
        (now - resume_time_ <= kNodeTimeout || events_.has_source_region(now, leader, region)))
      continue;
    size_t& index = source_indexes_[region];
    const auto is_overdue = [&, &gateways = gateways] {
      return now - replicator_.get_reply_time(gateways[index % gateways.size()]->name) > kOverdueTime;
    };
    // Tries each gateway in turn, and stays with one that has answered.
    for (size_t step = 0; step <= gateways.size() && is_overdue(); ++step) ++index;
    if (!is_due && !is_overdue()) continue;
    // What this region wrote before this gateway started may have survived only elsewhere.
    replicator_.request_changes(now, gateways[index % gateways.size()]->name, self_.region,
                                time.wall_time - (now - resume_time_));
  }
}

const NodeConfig& RecordKeeper::find_leader(Instant now) const {
  for (const NodeConfig* gateway : gateways_.at(self_.region)) {
    if (gateway->name == self_.name || events_.is_reachable(now, gateway->name)) return *gateway;
  }
  return self_;
}

bool RecordKeeper::has_event(EventKind kind, const std::string& subject) const {
  const Ledger::EventRecords& events = ledger_.get_current_events(kind);
  for (auto event = events.lower_bound({subject, 0}); event != events.end() && event->first.first == subject; ++event) {
    if (event->second->region == self_.region) return true;
  }
  return false;
}

bool RecordKeeper::is_current(Instant now) const {
  const auto is_synchronized = [&](const NodeConfig* node) {
    return now - replicator_.get_synchronized_time(node->name) <= 2 * kNodeTimeout;
  };
  const auto is_current_peer = [&](const NodeConfig* peer) {
    return is_synchronized(peer) && !replicator_.get_staleness(peer->name).of_other_region;
  };
  // The first request of a restarted gateway ends its region's outage, and may precede its first reply.
  const auto is_current_source = [&](const NodeConfig* gateway) {
    return is_synchronized(gateway) && now - replicator_.get_reply_time(gateway->name) <= kNodeTimeout;
  };
  if (is_recovering() || find_staleness(now).of_other_region) return false;
  const NodeConfig& leader = find_leader(now);
  if (leader.name != self_.name) return is_current_peer(&leader);
  return std::ranges::all_of(gateways_, [&](const auto& entry) {
    return entry.first == self_.region || std::ranges::any_of(entry.second, is_current_source) ||
           has_event(EventKind::kRegionUnreachable, entry.first) ||
           std::ranges::any_of(ledger_peers_, [&](const NodeConfig* peer) {
             return is_current_peer(peer) && events_.has_source_region(now, peer->name, entry.first);
           });
  });
}

Instant RecordKeeper::get_synchronized_time() const {
  Instant time = kLongAgo;
  for (const NodeConfig* peer : ledger_peers_) time = std::max(time, replicator_.get_synchronized_time(peer->name));
  return time;
}

std::set<std::string> RecordKeeper::find_off_air_feeds(Instant now) const {
  std::set<std::string> feeds;
  if (self_.role == Role::kGateway) {
    if (events_.is_isolated(now)) return feeds;
    // An event of an unreachable region stays open here when its feed goes on air.
    std::set<std::string_view> reachable_regions;
    for (const auto& [region, gateways] : gateways_) {
      if (!has_event(EventKind::kRegionUnreachable, region)) reachable_regions.insert(region);
    }
    for (const auto& [key, record] : ledger_.get_current_events(EventKind::kOffAir)) {
      if (reachable_regions.contains(record->region)) feeds.insert(feeds.end(), record->subject);
    }
  } else if (now - off_air_time_ <= 2 * kNodeTimeout) {
    for (const FeedConfig& feed : config_->feeds) {
      if (off_air_hashes_.contains(hash_feed_name(feed.name))) feeds.insert(feed.name);
    }
  }
  return feeds;
}

}  // namespace feedrelay
