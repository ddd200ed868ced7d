#include "link/feed_pull.h"

#include <algorithm>

#include "base/range_set.h"
#include "link/timing.h"

namespace feedrelay {
namespace {

// At six bytes each, these fit one message together with the other fields.
constexpr size_t kMaxMissingRanges = 160;

// The margin of a standby does not show this if it lacks, or cannot rule out, packets that are about to expire.
bool is_news(const Feed& feed, const EpochProgress& standby) {
  const Epoch* epoch = feed.find_epoch(standby.info.id);
  if (epoch == nullptr) return !standby.settled.is_empty();
  std::vector<SequenceRange> missing;
  if (!standby.settled.is_empty()) epoch->get_ring().collect_missing(standby.settled, 1, missing);
  return !missing.empty() ||
         standby.info.heartbeat > epoch->get_info().heartbeat + get_failure_timeout(feed.get_parameters().delay);
}

std::vector<SequenceRange> find_missing(const Epoch& epoch, const EpochProgress& progress, Instant reachable_slot) {
  const PacketRing& ring = epoch.get_ring();
  SequenceRange range = progress.settled;
  // The message may have waited in a queue. Then only the holes after a held packet that is still reachable are known
  // to be reachable too.
  const WallTime reachable_time = epoch.get_timestamp(reachable_slot);
  if (progress.first_settled_timestamp < reachable_time) {
    const Packet* unreachable = ring.find_last_before(reachable_time);
    range.begin =
        std::max(range.begin, ring.find_held(unreachable != nullptr ? unreachable->get_header().sequence + 1 : 0));
    if (range.begin >= ring.get_span().end) return {};
  }
  std::vector<SequenceRange> missing;
  ring.collect_missing(range, SIZE_MAX, missing);
  const auto holes = missing.empty() ? std::nullopt : decode_ranges(progress.holes);
  if (holes && !holes->empty()) {
    RangeSet requested;
    for (const SequenceRange part : missing) requested.add(part);
    for (const SequenceRange hole : *holes) requested.remove(hole);
    missing = requested.get_ranges();
  }
  return missing;
}

void set_missing_ranges(FeedRequest& request, EpochId epoch, const std::vector<SequenceRange>& missing,
                        const Environment& environment) {
  for (EpochRequest& epoch_request : request.epochs) {
    if (epoch_request.id == epoch) epoch_request.missing = encode_ranges(missing);
  }
  if (!environment.on_packets_requested) return;
  for (const SequenceRange range : missing) environment.on_packets_requested(epoch, range);
}

}  // namespace

void FeedPull::set_mode(PullMode mode) {
  mode_ = mode;
  is_sent_ = is_answered_ = false;
}

void FeedPull::forget_upstream() {
  set_mode(mode_);
  upstream_missing_slot_.reset();
  has_news_ = false;
}

std::optional<FeedRequest> FeedPull::apply_progress(Instant now, const FeedProgress& progress, Instant send_time,
                                                    bool is_renewing, const LinkContext& link) {
  const bool is_first_answer = !std::exchange(is_answered_, progress.mode == mode_);
  upstream_missing_slot_ = send_time + std::clamp<Duration>(progress.margin, -1h, 1h);
  has_news_ = progress.mode == PullMode::kStandby &&
              std::any_of(progress.epochs.begin(), progress.epochs.end(),
                          [&](const EpochProgress& entry) { return is_news(*feed_, entry); });
  // Packets of an epoch that only the standby knows would not come, and must not count as progress.
  if (!is_live()) return is_renewing ? std::optional(build_request(now, link)) : std::nullopt;

  bool needs_request = is_first_answer || is_renewing;
  for (const EpochProgress& entry : progress.epochs) {
    merge_epoch(now, entry.info, link);
    needs_request |= !entry.info.keys.empty();
  }
  std::optional<FeedRequest> request = needs_request ? std::optional(build_request(now, link)) : std::nullopt;
  for (const EpochProgress& entry : progress.epochs) {
    const Epoch* epoch = feed_->find_epoch(entry.info.id);
    if (epoch == nullptr) continue;
    std::vector<SequenceRange> missing = find_missing(*epoch, entry, now + link.round_trip / 2 + 1ms);
    limit_ranges(now, missing, kMaxMissingRanges / progress.epochs.size(), link.round_trip);
    if (missing.empty()) continue;
    if (!request) request = build_request(now, link);
    set_missing_ranges(*request, entry.info.id, missing, link.environment);
  }
  return request;
}

// Heavy loss leaves thousands of holes. Every report lists the oldest, which are the most urgent, and the newest. The
// reports of one round trip list consecutive parts of the rest, or a round trip would repair only `max_count` holes.
void FeedPull::limit_ranges(Instant now, std::vector<SequenceRange>& missing, size_t max_count, Duration round_trip) {
  if (missing.size() <= max_count) return;
  if (now - scan_start_time_ > round_trip) {
    scan_start_time_ = now;
    scan_end_ = 0;
  }
  const auto quarter_count = static_cast<ptrdiff_t>(max_count / 4);
  const auto first = std::partition_point(missing.begin() + quarter_count, missing.end() - 3 * quarter_count,
                                          [&](SequenceRange range) { return range.begin < scan_end_; });
  const auto last = first + 2 * quarter_count;
  if (last != missing.end()) scan_end_ = last->begin;
  const auto first_index = first - missing.begin();
  missing.erase(last, missing.end() - quarter_count);
  missing.erase(missing.begin() + quarter_count, missing.begin() + first_index);
}

void FeedPull::merge_epoch(Instant now, EpochInfo info, const LinkContext& link) {
  info.clock_offset -= link.clock.get_offset().value_or(0s);
  info.clock_round_trip = std::clamp<Duration>(info.clock_round_trip, 0s, 1h) + link.clock.get_round_trip();
  // In a blackout two gateways can pull from each other, and would pass the offset back and forth, adding their
  // link's error each time. Only a message with news from the publisher says anything about its clock.
  const Epoch* known_epoch = feed_->find_epoch(info.id);
  feed_->merge_epoch(now, info, known_epoch == nullptr || info.heartbeat > known_epoch->get_info().heartbeat,
                     link.environment.get_host_clock(now));
}

FeedRequest FeedPull::build_keepalive(Instant now, const LinkContext& link) {
  FeedRequest request = build_request(now, link);
  if (std::exchange(is_sent_, true) || !is_live()) return request;
  // The holes that another upstream has left would otherwise wait a round trip for this one's first progress message.
  const Instant first_slot = now + std::max<Duration>(request.margin, link.round_trip + 3ms);
  for (const auto& epoch : feed_->get_epochs()) {
    const EpochProgress held{.settled = epoch->get_ring().get_span()};
    std::vector<SequenceRange> missing = find_missing(*epoch, held, first_slot);
    limit_ranges(now, missing, kMaxMissingRanges / request.epochs.size(), link.round_trip);
    if (!missing.empty()) set_missing_ranges(request, epoch->get_id(), missing, link.environment);
  }
  return request;
}

FeedRequest FeedPull::build_request(Instant now, const LinkContext& link) const {
  const Feed& feed = *feed_;
  // Gateways without a route may pull from each other, and would add their link's delay to the reserve each time.
  const Epoch* newest = feed.find_newest_epoch();
  const Duration timeout = get_failure_timeout(feed.get_parameters().delay);
  const bool is_stalled =
      link.own_key && (newest == nullptr || newest->get_last_slot() + 2 * timeout < now + newest->get_arrival_margin());
  FeedRequest request{.feed = feed.get_name(),
                      .mode = mode_,
                      .margin = feed.get_first_missing_slot(now) - now,
                      .reserve = is_stalled ? 0s : feed.demand.reserve};
  for (const auto& epoch : feed.get_epochs()) {
    request.epochs.push_back({epoch->get_id(), epoch->get_ring().get_span().end,
                              epoch->get_timestamp(now + request.margin), epoch->get_key_end()});
  }
  if (!link.own_key) return request;
  request.path_vector.push_back(*link.own_key);
  // Standby pulls form cycles, in which a key would keep circulating after its gateway has stopped waiting.
  for (const NodeKey key : is_live() ? feed.requesters : feed.live_requesters) {
    if (key != link.own_key && request.path_vector.size() < kMaxPathVectorSize) request.path_vector.push_back(key);
  }
  return request;
}

}  // namespace feedrelay
