#include "roles/ingest/succession_log.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr size_t kMaxEpochCount = 32;
// The active publisher, its predecessor, and those between them that have aired nothing.
constexpr size_t kMaxAnchorIndexCount = 8;
// Four intervals between checkpoints, because the packet rate varies.
constexpr Duration kMaxUnannouncedInput = 1s;
// A step of 2^15 RTP sequence numbers would be one back.
constexpr double kMaxUnannouncedCount = 30'000;

}  // namespace

void SuccessionLog::record_publisher(const ActivePublisher& publisher) {
  if (!publisher.first_packet || publisher.checkpoints.empty()) return;
  const auto known = std::ranges::find(publishers_, publisher.epoch, &ActivePublisher::epoch);
  if (known == publishers_.end()) {
    if (publishers_.size() == kMaxEpochCount) publishers_.erase(publishers_.begin());
    publishers_.push_back(publisher);
    return;
  }
  // The message with the shortest transit has the most exact times.
  const Instant first_time =
      std::min(known->first_packet.value_or(FirstPacket{kNever}).time, publisher.first_packet->time);
  if (publisher.request_time > known->request_time) *known = publisher;
  known->first_packet = {first_time, publisher.first_packet->payload_hash};
}

const ActivePublisher* SuccessionLog::find_predecessor(const PublishRequest& request) const {
  const ActivePublisher* last = nullptr;
  for (const ActivePublisher& publisher : publishers_) {
    if (!request.is_from(publisher.term, publisher.epoch) &&
        (last == nullptr || publisher.checkpoints.back().time > last->checkpoints.back().time))
      last = &publisher;
  }
  return last;
}

std::optional<Instant> SuccessionLog::find_predecessor_end(const PublishRequest& request) const {
  const ActivePublisher* const publisher = find_predecessor(request);
  return publisher != nullptr ? std::optional(publisher->checkpoints.back().time) : std::nullopt;
}

void SuccessionLog::describe_predecessor(const PublishRequest& request, PublishReply& reply) const {
  const ActivePublisher* const publisher = find_predecessor(request);
  if (publisher == nullptr) return;
  const Checkpoint& first = publisher->checkpoints.front();
  const Checkpoint& last = publisher->checkpoints.back();
  const double count = static_cast<double>(last.end - first.end) * to_seconds(kMaxUnannouncedInput) /
                       to_seconds(std::max(last.timestamp - first.timestamp, kMaxUnannouncedInput / 4));
  reply.announced_end = {{last.epoch, last.end, last.timestamp}, last.time};
  reply.max_unannounced_count = static_cast<uint64_t>(std::min(count, kMaxUnannouncedCount));
}

std::optional<Duration> SuccessionLog::find_loop_period(EpochId epoch) const {
  const auto publisher = std::ranges::find(publishers_, epoch, &ActivePublisher::epoch);
  return publisher != publishers_.end() ? publisher->loop_period : std::nullopt;
}

uint64_t SuccessionLog::record_anchors(Instant now, const PublishRequest& request) {
  auto anchors = std::ranges::find(anchors_, request.term.publisher_id, &PublisherAnchors::publisher_id);
  if (!request.anchors) return anchors != anchors_.end() ? anchors->index.get_end_index() : 0;
  if (anchors == anchors_.end()) {
    if (anchors_.size() == kMaxAnchorIndexCount) anchors_.erase(anchors_.begin());
    anchors = anchors_.insert(anchors_.end(), {request.term.publisher_id});
  }
  anchors->index.add_list(now, *request.anchors);
  return anchors->index.get_end_index();
}

ProbeResult SuccessionLog::search_probes(Instant now, const PublishRequest& request, const DigestList& probes) const {
  const ActivePublisher* const publisher = find_predecessor(request);
  const auto anchors = publisher != nullptr
                           ? std::ranges::find(anchors_, publisher->term.publisher_id, &PublisherAnchors::publisher_id)
                           : anchors_.end();
  if (anchors == anchors_.end()) return {probes.get_end_index()};
  return anchors->index.search_probes(now, probes, !publisher->loop_period);
}

ProbeResult SuccessionLog::search_standby_probes(Instant now, const PublishRequest& request,
                                                 const DigestList& probes) const {
  ProbeResult result{probes.get_end_index()};
  const ActivePublisher* const publisher = find_predecessor(request);
  if (publisher == nullptr) return result;
  const bool is_seamless = publisher->cut && publisher->cut->is_seamless;
  bool is_continuous = true;
  for (const PublisherAnchors& anchors : anchors_) {
    const bool is_newest = anchors.publisher_id == publisher->term.publisher_id;
    if (is_newest) result.anchor_time = anchors.index.get_newest_time();
    is_continuous &= anchors.index.is_continuous_since(now - kMaxInputLag) &&
                     (is_newest || is_seamless || anchors.index.get_newest_time() < now - kMaxInputLag);
    // A replaced publisher's own anchors have the times of its own input.
    if (publisher->loop_period || anchors.publisher_id == request.term.publisher_id) continue;
    const std::optional<ProbeMatch> match = anchors.index.find_standby_match(now, probes);
    if (match && (!result.match || match->index >= result.match->index)) result.match = match;
  }
  if (is_continuous && !publisher->loop_period) result.max_lag = kMaxInputLag;
  return result;
}

// Terms cannot decide this, because ingests that restart give out lower ones.
std::optional<FirstPacket> SuccessionLog::find_successor_start(Instant now, const PublishRequest& request) const {
  if (!request.confirmation_time || request.send_time - *request.confirmation_time <
                                        kPublisherTimeout + std::clamp<Duration>(request.round_trip, 0s, 1min))
    return {};
  const Instant confirmation_time = to_local_time(*request.confirmation_time, request.send_time, now);
  std::optional<FirstPacket> first;
  bool is_takeover = false;
  for (const ActivePublisher& publisher : publishers_) {
    const bool is_successor = !request.is_from(publisher.term, publisher.epoch) &&
                              publisher.heard_time > confirmation_time + kPublisherTimeout / 2 &&
                              publisher.checkpoints.back().time > confirmation_time;
    if (!is_successor || !publisher.first_packet || (first && first->time <= publisher.first_packet->time)) continue;
    first = publisher.first_packet;
    is_takeover = publisher.is_takeover;
  }
  return is_takeover ? std::nullopt : first;
}

}  // namespace feedrelay
