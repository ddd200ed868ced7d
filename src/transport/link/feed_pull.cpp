#include "transport/link/feed_pull.h"

#include <algorithm>
#include <tuple>

#include "core/base/range_set.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// At six bytes each, these fit one message together with the other fields.
constexpr size_t kMaxMissingRanges = 160;
// A healthy link has 1.25 times the rate of its feeds, less its loss. Narrow paths give that surplus to other links
// too.
constexpr double kCatchUpFactor = 1.1;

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

// The part of `missing` that the upstream is known to hold. It advertises only its oldest holes.
std::span<const SequenceRange> find_lost(std::span<const SequenceRange> missing, const EpochProgress& progress) {
  if (missing.empty() || progress.holes.empty()) return missing;
  const auto holes = decode_ranges(progress.holes);
  const Sequence end = holes && !holes->empty() ? holes->back().end : 0;
  return {missing.begin(), std::ranges::lower_bound(missing, end, {}, &SequenceRange::begin)};
}

void set_missing_ranges(FeedRequest& request, EpochId epoch, const std::vector<SequenceRange>& missing,
                        const Environment& environment) {
  for (EpochRequest& epoch_request : request.epochs) {
    if (epoch_request.id == epoch) epoch_request.missing = encode_ranges(missing);
  }
  if (!environment.on_packets_requested) return;
  for (const SequenceRange range : missing) environment.on_packets_requested(epoch, range);
}

// The epochs that a request lists: those of `progress`, then the newest, then the oldest that reach `first_slot`.
std::vector<const Epoch*> select_epochs(const Feed& feed, const FeedProgress& progress, Instant first_slot) {
  std::vector<const Epoch*> epochs;
  for (const auto& epoch : feed.get_epochs()) epochs.push_back(epoch.get());
  if (epochs.size() <= kMaxEpochsPerMessage) return epochs;
  const Epoch* const newest = feed.find_newest_epoch();
  std::ranges::stable_sort(epochs, {}, [&](const Epoch* epoch) {
    const auto is_same = [&](const EpochProgress& entry) { return entry.info.id == epoch->get_id(); };
    return std::tuple(std::ranges::none_of(progress.epochs, is_same), epoch != newest,
                      epoch->get_last_slot() < first_slot, epoch->get_last_slot());
  });
  epochs.resize(kMaxEpochsPerMessage);
  return epochs;
}

}  // namespace

void FeedPull::restart(Instant now) {
  start_time_ = now;
  is_answered_ = false;
  check_ = {};
  backlog_ = 0s;
}

void FeedPull::set_pull(Instant now, const Pull& pull, uint32_t number) {
  const Pull previous = std::exchange(pull_, pull);
  const bool adds_packets =
      pull.end > previous.end || (pull.begin < previous.begin && feed_->get_first_missing_slot(now) < previous.begin);
  if (pull.mode == previous.mode && !adds_packets) return;
  number_ = number;
  restart(now);
}

void FeedPull::forget_upstream(Instant now) {
  offer_.reset();
  restart(now);
}

bool FeedPull::set_offer(Instant send_time, const Offer& offer) {
  // A slower path delivers older offers.
  if (offer_ && send_time < offer_time_) return false;
  offer_time_ = send_time;
  const bool is_news = offer_ != offer;
  offer_ = offer;
  return is_news;
}

bool FeedPull::has_backlog() const {
  const Duration tolerance = get_failure_timeout(feed_->get_parameters().delay);
  return is_live() && backlog_ > tolerance && check_.get_deficit() < tolerance / 2;
}

bool FeedPull::is_failing(Instant now, Duration active_time, Duration round_trip, Duration progress_interval) const {
  // At 5% loss, four repairs in a row fail for one packet in three million.
  const Duration repair_timeout =
      std::max(std::min(4 * (round_trip + 2 * progress_interval), (feed_->get_first_missing_slot(now) - now) / 2),
               3 * (round_trip + progress_interval));
  const Duration tolerance = get_failure_timeout(feed_->get_parameters().delay);
  if (!is_live()) return false;
  if (!is_answered_) return now - start_time_ > 2 * round_trip + tolerance;
  // The check runs on progress messages, so their absence must not pass for health.
  return active_time - checked_time_ > tolerance + 2 * progress_interval ||
         check_.is_failing(tolerance, std::max(repair_timeout, tolerance));
}

void FeedPull::check_rate(size_t missing_count, const LinkContext& link) {
  const DataRate rate = feed_->get_wire_rate();
  const Epoch* epoch = feed_->find_newest_epoch();
  const double packet_bytes =
      epoch != nullptr && !epoch->get_ring().is_empty() ? epoch->get_mean_wire_size() : kFullPacketBytes;
  // The upstream sends the earliest slots first, so a feed may wait while the others on its link catch up.
  const Duration delivered = std::max(
      rate.get_duration(static_cast<double>(std::exchange(received_bytes_, 0))),
      std::max(link.demand, rate)
          .get_duration(static_cast<double>(link.media_bytes - std::exchange(checked_bytes_, link.media_bytes))));
  check_.add_rate_sample(
      scale_duration(link.active_time - std::exchange(checked_time_, link.active_time),
                     link.is_narrow ? 1 : kCatchUpFactor),
      delivered, backlog_ + link.queue_delay + rate.get_duration(static_cast<double>(missing_count) * packet_bytes),
      get_failure_timeout(feed_->get_parameters().delay));
}

std::optional<FeedRequest> FeedPull::apply_progress(Instant now, const FeedProgress& progress, bool is_renewing,
                                                    const LinkContext& link) {
  const bool is_first_answer = !is_answered_ && progress.pull_number == number_;
  is_answered_ |= is_first_answer;
  is_feed_unknown_ = progress.is_feed_unknown();
  if (is_first_answer) checked_time_ = link.active_time;
  if (!is_live()) return is_renewing ? std::optional(build_request(now)) : std::nullopt;
  backlog_ = std::chrono::milliseconds(progress.backlog_ms);

  // An upstream that cannot describe all epochs at once selects them by what the requests say.
  bool needs_request =
      is_first_answer || is_renewing || progress.history || feed_->get_epochs().size() > kMaxEpochsPerMessage;
  if (progress.history) merge_history(now, *progress.history, link);
  for (const EpochProgress& entry : progress.epochs) {
    merge_epoch(now, entry.info, link);
    if (Epoch* epoch = entry.skipped ? feed_->find_epoch(entry.info.id) : nullptr)
      epoch->skip_interval(*entry.skipped, feed_->demand.first_slot);
    needs_request |= !entry.info.keys.empty();
  }
  // This message describes an earlier pull.
  if (!is_answered_) return is_renewing ? std::optional(build_keepalive(now, link)) : std::nullopt;
  std::optional<FeedRequest> request = needs_request ? std::optional(build_request(now, progress)) : std::nullopt;
  size_t missing_count = 0;
  for (const EpochProgress& entry : progress.epochs) {
    const Epoch* epoch = feed_->find_epoch(entry.info.id);
    if (epoch == nullptr) continue;
    std::vector<SequenceRange> missing = find_missing(*epoch, entry, now + link.round_trip / 2 + 1ms);
    const std::span<const SequenceRange> lost = find_lost(missing, entry);
    // An upstream that catches up defers packets in a gap, and overflows a narrow link.
    if (epoch == feed_->find_newest_epoch())
      check_.add_loss_sample(link.active_time, has_backlog() ? lost.first(0) : lost);
    for (const SequenceRange range : lost) missing_count += std::min(range.get_size(), PacketRing::kMaxSpan);
    limit_ranges(now, missing, kMaxMissingRanges / progress.epochs.size(), link.round_trip);
    if (missing.empty()) continue;
    if (!request) request = build_request(now, progress);
    set_missing_ranges(*request, entry.info.id, missing, link.environment);
  }
  check_rate(missing_count, link);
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
  const HostClock host_clock = link.environment.get_host_clock(now);
  info.clock_offset -= link.clock.select_offset(info.clock_offset - host_clock.offset);
  info.clock_round_trip = std::clamp<Duration>(info.clock_round_trip, 0s, 1h) + link.clock.get_round_trip();
  // In a blackout two gateways can pull from each other, and would pass the offset back and forth, adding their
  // link's error each time. Only a message with news from the publisher says anything about its clock.
  const Epoch* known_epoch = feed_->find_epoch(info.id);
  feed_->merge_epoch(now, info, known_epoch == nullptr || info.heartbeat > known_epoch->get_info().heartbeat,
                     host_clock);
}

void FeedPull::merge_history(Instant now, const HistoryPart& history, const LinkContext& link) {
  for (EpochSummary summary : history.epochs) {
    const bool is_possible = summary.id == make_epoch_id(feed_->get_name(), static_cast<uint64_t>(summary.id)) &&
                             summary.published.begin <= summary.published.end &&
                             summary.published.end <= kEndOfSequences;
    summary.last_slot = std::clamp(summary.last_slot + link.clock.get_offset().value_or(0s), kLongAgo, now + 1h);
    if (is_possible) feed_->history.add_summary(summary);
  }
}

FeedRequest FeedPull::build_keepalive(Instant now, const LinkContext& link) {
  FeedRequest request = build_request(now);
  if (is_answered_ || !is_live()) return request;
  // The holes that another upstream has left would otherwise wait a round trip for this one's first progress message.
  const Instant first_slot = now + std::max<Duration>(request.margin, link.round_trip + 3ms);
  for (const EpochRequest& epoch_request : request.epochs) {
    const Epoch* const epoch = feed_->find_epoch(epoch_request.id);
    const EpochProgress held{.settled = epoch->get_ring().get_span()};
    std::vector<SequenceRange> missing = find_missing(*epoch, held, first_slot);
    limit_ranges(now, missing, kMaxMissingRanges / request.epochs.size(), link.round_trip);
    if (!missing.empty()) set_missing_ranges(request, epoch->get_id(), missing, link.environment);
  }
  return request;
}

FeedRequest FeedPull::build_request(Instant now, const FeedProgress& progress) const {
  const Feed& feed = *feed_;
  FeedRequest request{.feed = feed.get_name(), .mode = pull_.mode, .pull_number = number_};
  if (!is_live()) {
    // Only a node that needs the packets renews a query, so one that runs in a cycle ends.
    request.margin = feed.demand.first_slot != kNever ? 2 * feed.get_parameters().delay : feed.demand.query_end - now;
    return request;
  }
  const Instant first_slot = feed.get_first_missing_slot(std::max(now, pull_.begin));
  request.margin = first_slot - now;
  request.reserve = feed.demand.reserve;
  request.audience = feed.demand.audience;
  request.max_margin_ms = static_cast<uint32_t>(feed.max_margin.value_or(0s) / 1ms);
  if (pull_.end != kNever) request.span = pull_.end - first_slot;
  if (progress.history) request.history_revisions = progress.history->revisions;
  for (const Epoch* epoch : select_epochs(feed, progress, first_slot)) {
    const PacketRing& ring = epoch->get_ring();
    const WallTime first_timestamp = epoch->get_timestamp(first_slot);
    const Packet* before = ring.find_last_before(first_timestamp);
    request.epochs.push_back({.id = epoch->get_id(),
                              .received_end = ring.get_span().end,
                              .missing_timestamp = first_timestamp,
                              .key_end = epoch->get_key_end(),
                              .next_held = ring.find_held(before != nullptr ? before->get_header().sequence + 1 : 0)});
  }
  return request;
}

}  // namespace feedrelay
