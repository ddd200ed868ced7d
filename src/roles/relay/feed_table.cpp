#include "roles/relay/feed_table.h"

#include <algorithm>

#include "core/feed/off_air.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// The search widths of a node's feeds add up to this, so that its queries do not grow with feeds times upstreams.
constexpr int kTotalSearchWidth = 32;
// A venue has two ingests.
constexpr int kMinSearchWidth = 2;
// The duplicates and reviews of more searching feeds than this would be a considerable part of a node's load.
constexpr int kFewFeeds = 4;
constexpr Duration kPausePerFeed = 3ms;

}  // namespace

std::optional<double> measure_payload_bytes(const Feed& feed) {
  const Epoch* epoch = feed.find_newest_epoch();
  if (epoch == nullptr || epoch->get_ring().get_packet_count() == 0) return std::nullopt;
  return epoch->get_mean_wire_size() - kMediaOverheadBytes;
}

bool FeedTable::Entry::is_requested() const {
  return std::any_of(demands.begin(), demands.end(), [](const auto& demand) { return demand.has_value(); });
}

void FeedTable::set_config(std::shared_ptr<const NetworkConfig> config) {
  config_ = std::move(config);
  for (auto& [name, entry] : entries_) {
    if (const FeedConfig* feed = config_->find_feed(name))
      entry.feed.change_parameters({config_->delay, feed->bitrate});
  }
}

Feed& FeedTable::open_feed(const std::string& name, const FeedParameters& parameters, size_t worker_index) {
  Entry& entry = entries_.try_emplace(name, name, parameters, policy_, worker_count_ + 1).first->second;
  entry.demands[worker_index] = Demand{};
  update_users(entry);
  if (worker_index != shard_index_ && worker_index < worker_count_) {
    const std::shared_ptr<FeedUpdate> update = make_update(entry.feed);
    update->is_snapshot = true;
    for (const auto& epoch : entry.feed.get_epochs()) {
      const PacketRing& ring = epoch->get_ring();
      for (Sequence sequence = ring.find_held(0); sequence < ring.get_span().end;
           sequence = ring.find_held(sequence + 1)) {
        update->packets.add_packets(std::array{ring.find(sequence)});
      }
    }
    send_update_(worker_index, update);
  }
  return entry.feed;
}

void FeedTable::set_demand(const std::string& name, size_t worker_index, const Demand& demand) {
  const auto found = entries_.find(name);
  if (found == entries_.end() || !found->second.demands[worker_index]) return;
  Entry& entry = found->second;
  entry.demands[worker_index] = demand;
  update_users(entry);
}

Feed* FeedTable::find_feed(const std::string& name) {
  const auto found = entries_.find(name);
  return found != entries_.end() ? &found->second.feed : nullptr;
}

void FeedTable::close_feed(Instant now, const std::string& name, size_t worker_index) {
  const auto found = entries_.find(name);
  if (found == entries_.end()) return;
  Entry& entry = found->second;
  entry.demands[worker_index].reset();
  update_users(entry);
  if (!entry.is_requested()) entry.scheduler.stop(now);
}

void FeedTable::update_users(Entry& entry) {
  Feed& feed = entry.feed;
  const Demand previous = std::exchange(feed.demand, {});
  for (const std::optional<Demand>& demand : entry.demands)
    feed.demand = merge_demands(feed.demand, demand.value_or(Demand{}));
  if (feed.demand.first_slot < previous.first_slot) entry.scheduler.renew_pulls();
  needs_review_ |= feed.demand.first_slot != previous.first_slot || !entry.scheduler.is_active();
  const bool logs_arrivals = std::ranges::count_if(entry.demands, [](const auto& demand) {
                               return demand.has_value();
                             }) > (entry.demands[shard_index_] ? 1 : 0);
  if (logs_arrivals == feed.logs_arrivals) return;
  feed.logs_arrivals = logs_arrivals;
  feed.arrivals.clear();
  std::erase(logging_entries_, &entry);
  if (logs_arrivals) logging_entries_.push_back(&entry);
}

void FeedTable::set_tap(Instant now, const std::map<std::string, FeedParameters>& feeds, FeedTap* tap) {
  tap_ = tap;
  for (const auto& [name, entry] : entries_) {
    if (!feeds.contains(name)) close_feed(now, name, worker_count_);
  }
  for (const auto& [name, parameters] : feeds) {
    open_feed(name, parameters, worker_count_);
    set_demand(name, worker_count_, {now + parameters.delay / 2});
  }
}

void FeedTable::forget_link(const FeedSource* link) {
  for (auto& [name, entry] : entries_) entry.scheduler.forget_source(link);
  needs_review_ = true;
}

void FeedTable::set_max_margin(std::optional<Duration> margin) {
  if (!is_edge_ || std::exchange(max_margin_, margin) == margin) return;
  for (auto& [name, entry] : entries_) {
    // A limit beyond the margin with which the packets arrive anyway is not worth a report.
    const bool has_effect = margin && *margin < entry.feed.get_arrival_margin();
    if (!has_effect && !entry.feed.max_margin) continue;
    entry.feed.max_margin = has_effect ? margin : std::nullopt;
    entry.scheduler.renew_pulls();
    needs_review_ = true;
  }
}

std::vector<FeedLoad> FeedTable::list_feed_loads() const {
  std::vector<FeedLoad> feeds;
  for (const auto& [name, entry] : entries_) {
    const Feed& feed = entry.feed;
    if (feed.demand.first_slot != kNever)
      feeds.push_back(
          {name, feed.get_parameters().bitrate, feed.demand, measure_payload_bytes(feed), entry.is_off_air});
  }
  return feeds;
}

size_t FeedTable::count_live_feeds() const {
  return static_cast<size_t>(std::ranges::count_if(
      entries_, [](const auto& held) { return held.second.scheduler.get_current_source() != nullptr; }));
}

RangeScheduler::Share FeedTable::get_search_share() const {
  const ptrdiff_t active_count =
      std::ranges::count_if(entries_, [](const auto& held) { return held.second.scheduler.is_active(); });
  RangeScheduler::Share share{.has_room = searching_count_ <= kFewFeeds,
                              .has_spare_cpu = !is_short_of_cpu_,
                              .may_search = !is_damped_,
                              .passes_queries = !is_damped_ || !is_edge_};
  share.search_width =
      std::clamp(kTotalSearchWidth / std::max(static_cast<int>(active_count), 1), kMinSearchWidth, share.search_width);
  if (is_in_large_mesh_) share.search_width = kMinSearchWidth;
  return share;
}

// Each review may change the offers and queries of every searching feed, and so cause reviews at other nodes.
Duration FeedTable::get_review_pause() const {
  if (is_damped_) return get_failure_timeout(config_->delay) / 4;
  return std::min<Duration>(std::max(searching_count_ - kFewFeeds, 0) * kPausePerFeed,
                            get_failure_timeout(config_->delay) / 4);
}

Instant FeedTable::review(Instant now, const CandidateFinder& find_candidates) {
  needs_review_ = false;
  Instant deadline = kNever;
  const RangeScheduler::Share share = get_search_share();
  searching_count_ = 0;
  for (auto& [name, entry] : entries_) {
    entry.feed.expire(now);
    const Epoch* epoch = entry.feed.find_newest_epoch();
    if (entry.is_requested()) {
      const auto shed = shed_feeds_.find(name);
      const FeedShedder::State state = shed != shed_feeds_.end() ? shed->second : FeedShedder::State{};
      entry.scheduler.set_share(share);
      entry.scheduler.set_shortage(now, state.shortage, state.is_suspended);
      entry.scheduler.update(now, find_candidates(name), is_saturated_);
      entry.is_off_air = is_off_air(now, entry.feed);
      searching_count_ += entry.scheduler.is_searching() ? 1 : 0;
      if (is_ingest_ && entry.feed.find_missing_before_cut(now) != kNever) {
        Offer offer = entry.feed.get_offer();
        offer.penalty |= Offer::kLacksPacketsBeforeCut;
        entry.feed.set_offer(offer);
      }
      const Duration interval =
          is_damped_ ? get_failure_timeout(config_->delay) / 2 : entry.scheduler.get_update_interval();
      deadline = std::min(deadline, align_deadline(now + interval, interval));
    } else if (epoch != nullptr && epoch->get_last_slot() + 1s > now) {
      deadline = std::min(deadline, now + 1s);
    }
  }
  return deadline;
}

std::shared_ptr<FeedUpdate> FeedTable::make_update(const Feed& feed) const {
  auto update =
      std::make_shared<FeedUpdate>(FeedUpdate{shard_index_, feed.get_name(), feed.get_parameters(), feed.get_offer()});
  for (const auto& epoch : feed.get_epochs()) update->epochs.push_back(epoch->get_info());
  update->history = feed.history;
  return update;
}

void FeedTable::forward_arrivals(Instant now) {
  for (Entry* entry : logging_entries_) {
    Feed& feed = entry->feed;
    const Epoch* epoch = feed.find_newest_epoch();
    // A heartbeat usually travels with packets. Alone, it wakes the workers only when it is much newer.
    const bool has_new_offer =
        std::exchange(entry->forwarded_offer_version, feed.get_offer_version()) != feed.get_offer_version();
    const Instant heartbeat_slot = epoch != nullptr ? epoch->get_last_slot() : entry->forwarded_heartbeat_slot;
    if (!has_new_offer && feed.arrivals.is_empty() &&
        heartbeat_slot - entry->forwarded_heartbeat_slot < config_->delay / 24)
      continue;
    entry->forwarded_heartbeat_slot = heartbeat_slot;
    if (entry->demands[worker_count_]) send_to_tap(now, feed);
    std::shared_ptr<FeedUpdate> update;
    for (size_t worker_index = 0; worker_index < worker_count_; ++worker_index) {
      if (worker_index == shard_index_ || !entry->demands[worker_index]) continue;
      if (!update) {
        update = make_update(feed);
        update->packets = std::move(feed.arrivals);
      }
      send_update_(worker_index, update);
    }
    feed.arrivals.clear();
  }
}

void FeedTable::send_to_tap(Instant now, const Feed& feed) {
  const auto get_key_id = [](const Packet* packet) {
    return std::pair(packet->get_header().epoch, get_key_generation(packet->get_header().timestamp));
  };
  const std::span<const Packet* const> packets = feed.arrivals.get_packets();
  for (auto begin = packets.begin(), end = begin; begin != packets.end(); begin = end) {
    end = std::find_if(begin, packets.end(),
                       [&, id = get_key_id(*begin)](const Packet* packet) { return get_key_id(packet) != id; });
    const PacketHeader& header = (*begin)->get_header();
    const Epoch* epoch = feed.find_epoch(header.epoch);
    const MediaKey* key = epoch != nullptr ? epoch->find_key(header.timestamp) : nullptr;
    if (key != nullptr) tap_->on_packets(now, feed.get_name(), {begin, end}, *key);
  }
  for (const auto& epoch : feed.get_epochs()) {
    tap_->on_epoch_start(feed.get_name(), epoch->get_id(), epoch->get_info().first_sequence);
    if (epoch->get_info().cut) tap_->on_cut(feed.get_name(), epoch->get_id(), *epoch->get_info().cut);
  }
}

void FeedTable::append_status(Instant now, std::vector<FeedStatus>& feeds) const {
  for (const auto& [name, entry] : entries_) {
    if (entry.feed.demand.first_slot != kNever) feeds.push_back(describe_feed(now, entry.feed, &entry.scheduler));
  }
}

}  // namespace feedrelay
