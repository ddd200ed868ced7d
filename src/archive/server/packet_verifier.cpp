#include "archive/server/packet_verifier.h"

namespace feedrelay {
namespace {

constexpr uint64_t kMaxPacketsPerRead = 2048;

}  // namespace

void PacketVerifier::set_offer(Instant now, const SaveOffer& offer) {
  unread_.clear();
  for (const OfferedEpoch& epoch : offer.epochs) {
    if (epoch.to_verify.is_empty()) continue;
    const StreamKey stream{offer.feed, epoch.epoch};
    RangeSet packets = epoch.to_verify.get_intersection(log_.get_index().get_stream(stream).get_held())
                           .get_difference(log_.get_verified(now, stream));
    if (!packets.is_empty()) unread_[stream] = std::move(packets);
  }
}

bool PacketVerifier::poll() {
  if (*state_ == ReadState::kReading) return false;
  const bool has_finished = std::exchange(*state_, ReadState::kIdle) == ReadState::kFinished;
  if (unread_.empty()) return has_finished;
  auto& [stream, packets] = *unread_.begin();
  const Sequence begin = packets.get_bounds().begin;
  const SequenceRange range = packets.get_intersection({{begin, begin + kMaxPacketsPerRead}}).get_bounds();
  *state_ = ReadState::kReading;
  log_.read_and_process(stream, range, [state = state_](const std::vector<PacketRun>& /*runs*/) {
    return [state](Instant /*now*/) { *state = ReadState::kFinished; };
  });
  packets.remove(range);
  if (packets.is_empty()) unread_.erase(unread_.begin());
  return has_finished;
}

}  // namespace feedrelay
