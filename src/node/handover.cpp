#include "node/handover.h"

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

// An equal payload that is further from the estimated time is a recurrence, not a copy.
constexpr Duration kMaxCopySkew = 1s;

}  // namespace

std::optional<uint64_t> hash_packet(const Epoch& epoch, Sequence sequence) {
  const Packet* const packet = epoch.get_ring().find(sequence);
  const MediaKey* const key = packet != nullptr ? epoch.find_key(packet->get_header().timestamp) : nullptr;
  if (key == nullptr) return {};
  std::array<uint8_t, kMaxPayloadBytes> buffer{};
  return hash_payload(packet->decrypt(*key, buffer));
}

std::optional<LastPacket> find_last_packet(const Feed& feed) {
  std::optional<LastPacket> newest;
  for (const auto& epoch : feed.get_epochs()) {
    const Sequence end = epoch->get_ring().get_span().end;
    const Packet* const packet = epoch->get_ring().find(end - 1);
    if (packet == nullptr) continue;
    const Instant time = epoch->get_slot(*packet) - feed.get_parameters().delay;
    if (!newest || time > newest->time)
      newest = {{epoch->get_id(), end, packet->get_header().timestamp, hash_packet(*epoch, end - 1)}, time};
  }
  return newest;
}

// The wait is spent out of the delay of the first packets.
Duration get_max_copy_lag(Duration delay) { return std::min(delay / 10, kMaxCopySkew); }

bool is_handover_due(Instant now, const InputHistory& history, const BoundaryPayload& last, Duration delay) {
  const Duration max_lag = std::max(get_max_copy_lag(delay), last.copy_lag + get_max_copy_lag(delay) / 2);
  if (history.find_after(last.time + max_lag) != history.end()) return true;
  return now > last.time + last.copy_lag + delay / 3 && history.find_after(last.time) != history.end();
}

size_t count_copies(const InputHistory& history, const BoundaryPayload& payload) {
  const Instant time = payload.time + payload.copy_lag;
  return std::count_if(history.find_after(time - kMaxCopySkew), history.find_after(time + kMaxCopySkew),
                       [&](const InputHistory::Entry& entry) { return hash_payload(entry.payload) == payload.hash; });
}

InputHistory::Iterator find_handover_start(const InputHistory& history, const BoundaryPayload& last) {
  const Instant time = last.time + last.copy_lag;
  auto start = history.find_after(time);
  Duration best_distance = Duration::max();
  // An input that began after `last` has missed it, so a match from half of a period on is rather the next pass.
  const bool may_match_next_pass = last.loop_period && history.find_after(time - kMaxArrivalError) == history.begin();
  const Duration max_lag =
      may_match_next_pass ? std::clamp(*last.loop_period / 2, Duration{}, kMaxCopySkew) : kMaxCopySkew;
  const auto end = history.find_after(time + max_lag);
  size_t match_count = 0;
  for (auto entry = history.find_after(time - kMaxCopySkew); entry != end; ++entry) {
    if (hash_payload(entry->payload) != last.hash) continue;
    ++match_count;
    const Duration distance = std::chrono::abs(entry->arrival_time - time);
    if (distance > best_distance) continue;
    best_distance = distance;
    start = entry + 1;
  }
  // Input that begins after `last` may be another stream with equal stuffing, or the same short file again.
  const bool has_overlap = history.find_after(time) != history.begin();
  return has_overlap || (match_count == 1 && start != history.end()) ? start : history.begin();
}

const Packet* find_handover_end(const Epoch& epoch, const BoundaryPayload& first) {
  const PacketRing& ring = epoch.get_ring();
  const WallTime time{first.time.time_since_epoch() + epoch.get_info().clock_offset};
  const Packet* last = ring.find_last_before(time);
  Duration best_distance = Duration::max();
  const Packet* const earliest = ring.find_last_before(time - kMaxCopySkew);
  for (Sequence sequence = ring.find_held(earliest != nullptr ? earliest->get_header().sequence + 1 : 0);
       sequence < ring.get_span().end; sequence = ring.find_held(sequence + 1)) {
    const Duration offset = ring.find(sequence)->get_header().timestamp - time;
    if (offset > kMaxCopySkew) break;
    if (std::chrono::abs(offset) >= best_distance || hash_packet(epoch, sequence) != first.hash) continue;
    best_distance = std::chrono::abs(offset);
    last = ring.find(sequence - 1);
  }
  return last;
}

}  // namespace feedrelay
