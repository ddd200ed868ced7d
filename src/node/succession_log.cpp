#include "node/succession_log.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr size_t kMaxEpochCount = 32;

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

std::optional<Instant> SuccessionLog::find_predecessor_end(const PublishRequest& request) const {
  std::optional<Instant> end_time;
  for (const ActivePublisher& publisher : publishers_) {
    if (!request.is_from(publisher.term, publisher.epoch))
      end_time = std::max(end_time.value_or(kLongAgo), publisher.checkpoints.back().time);
  }
  return end_time;
}

bool SuccessionLog::has_first_payload(uint64_t hash) const {
  return std::ranges::any_of(publishers_, [&](const ActivePublisher& publisher) {
    return publisher.first_packet && publisher.first_packet->payload_hash == hash;
  });
}

LoopStatus SuccessionLog::get_loop_status(EpochId epoch) const {
  const auto publisher = std::ranges::find(publishers_, epoch, &ActivePublisher::epoch);
  return publisher != publishers_.end() ? publisher->loop_status : LoopStatus{};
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
