#include "roles/protocol/handover.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>

namespace feedrelay {
namespace {

// An equal payload that is further from the estimated time is a recurrence, not a copy.
constexpr Duration kMaxCopySkew = 1s;
// Bounds the decryption of a tail that is mostly padding.
constexpr size_t kMaxTailPacketCount = 512;
// Tables and padding are equal in two streams, so most of the payloads that occur once have to be in the tail.
constexpr size_t kMinMatchesPerMismatch = 4;
// Clock references are at most 100 ms apart. This allows for the loss of one. In ticks of 27 MHz.
constexpr uint64_t kMaxPcrStep = 27'000'000 / 5;
constexpr uint64_t kPcrModulus = (uint64_t{1} << 33) * 300;

template <class Function>
auto read_payload(const Epoch& epoch, Sequence sequence, const Function& read) {
  const Packet* const packet = epoch.get_ring().find(sequence);
  const MediaKey* const key = packet != nullptr ? epoch.find_key(packet->get_header().timestamp) : nullptr;
  std::array<uint8_t, kMaxPayloadBytes> buffer{};
  return key != nullptr ? read(packet->decrypt(*key, buffer)) : std::nullopt;
}

std::optional<uint64_t> hash_packet(const Epoch& epoch, Sequence sequence) {
  return read_payload(epoch, sequence, [](Bytes payload) { return std::optional(hash_payload(payload)); });
}

// The hashes of the entries of an InputHistory.
struct HashedInput {
  std::vector<uint64_t> hashes;
  absl::flat_hash_map<uint64_t, size_t> counts;

  explicit HashedInput(const InputHistory& history) {
    for (const InputHistory::Entry& entry : history) ++counts[hashes.emplace_back(hash_payload(entry.payload))];
  }
  bool is_unique(uint64_t hash) const { return counts.contains(hash) && counts.at(hash) == 1; }
};

// True if the input before the index `end` has the payloads of `tail`, apart from a few losses.
bool has_similar_tail(const HashedInput& input, size_t end, const StreamTail& tail) {
  uint64_t packet_count = 0;
  for (const StreamTail::Run& run : tail.runs) packet_count += run.count;
  size_t match_count = 0;
  size_t mismatch_count = 0;
  for (size_t index = end - std::min<uint64_t>(end, packet_count); index < end; ++index) {
    const uint64_t hash = input.hashes[index];
    if (input.is_unique(hash)) ++(tail.contains(hash) ? match_count : mismatch_count);
  }
  return match_count >= kMinMatchesPerMismatch * mismatch_count;
}

// The time of `last` is only an estimate, so input that seems to begin just before it may follow it.
bool begins_after_tail(const InputHistory& history, const BoundaryPayload& last) {
  const auto is_in_tail = [&](const InputHistory::Entry& entry) {
    return last.tail.is_unique(hash_payload(entry.payload));
  };
  return !last.tail.runs.empty() && !last.loop_period && !last.is_lag_measured &&
         history.find_after(last.time - kMaxLagError) == history.begin() &&
         std::none_of(history.begin(), history.find_after(last.time + kMaxCopySkew), is_in_tail);
}

}  // namespace

StreamTail read_stream_tail(const Epoch& epoch, Sequence end) {
  StreamTail reversed;
  if (!hash_packet(epoch, end - 1)) return {};
  const uint64_t packet_count = std::min<uint64_t>(kMaxTailPacketCount, end - epoch.get_ring().get_span().begin);
  for (uint64_t count = 1; count <= packet_count; ++count) {
    const uint64_t hash = hash_packet(epoch, end - count).value_or(StreamTail::kUnknownHash);
    if (reversed.runs.size() == StreamTail::kMaxRunCount && hash != reversed.get_last_hash()) break;
    reversed.append_payload(hash);
  }
  StreamTail tail{{reversed.runs.rbegin(), reversed.runs.rend()}};
  // Only padding needs it, and another stream would be decrypted in vain.
  const bool has_padding = std::ranges::any_of(tail.runs, [&](const auto& run) { return !tail.is_unique(run.hash); });
  for (uint64_t count = 1; has_padding && count <= packet_count && !tail.clock_reference; ++count)
    tail.clock_reference = read_payload(epoch, end - count, StreamTail::find_clock_reference);
  return tail;
}

std::optional<LastPacket> find_last_packet(const Feed& feed) {
  std::optional<LastPacket> newest;
  for (const auto& epoch : feed.get_epochs()) {
    const Sequence end = epoch->get_ring().get_span().end;
    const Packet* const packet = epoch->get_ring().find(end - 1);
    if (packet == nullptr) continue;
    const Instant time = epoch->get_slot(*packet) - feed.get_parameters().delay;
    if (!newest || time > newest->time)
      newest = {{epoch->get_id(), end, packet->get_header().timestamp, read_stream_tail(*epoch, end)}, time};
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

std::optional<TailMatch> match_tail(const InputHistory& history, const BoundaryPayload& last) {
  const std::vector<StreamTail::Run>& runs = last.tail.runs;
  if (runs.empty() || last.loop_period) return {};
  const HashedInput input(history);
  const bool has_overlap = history.find_after(last.time) != history.begin();
  const Duration max_lag = std::max(last.max_lag, has_overlap ? kMaxCopySkew : Duration{});
  for (auto anchor = runs.end(); anchor != runs.begin();) {
    const uint64_t hash = (--anchor)->hash;
    if (!last.tail.is_unique(hash) || !input.is_unique(hash)) continue;
    size_t end = std::ranges::find(input.hashes, hash) - input.hashes.begin() + 1;
    bool is_exact = true;
    for (auto run = anchor + 1; run != runs.end(); ++run) {
      const size_t run_end = end + run->count;
      while (end < std::min(run_end, input.hashes.size()) &&
             (input.hashes[end] == run->hash || run->hash == StreamTail::kUnknownHash))
        ++end;
      is_exact &= end == run_end;
    }
    const auto start = history.begin() + static_cast<ptrdiff_t>(end);
    const Duration lag = (start - 1)->arrival_time - last.time;
    const bool is_expected = last.is_lag_measured && std::chrono::abs(lag - last.copy_lag) < kMaxLagError;
    if (std::chrono::abs(lag) < max_lag && (is_expected || has_similar_tail(input, end, last.tail)))
      return TailMatch{start, is_exact};
  }
  return {};
}

InputHistory::Iterator find_handover_start(const InputHistory& history, const BoundaryPayload& last) {
  if (begins_after_tail(history, last)) return history.begin();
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

bool may_repeat_tail(const InputHistory& history, const InputHistory::Iterator& first, const StreamTail& tail) {
  if (first == history.end() || !tail.contains(hash_payload(first->payload))) return false;
  if (!tail.clock_reference) return true;
  // A copy goes on with the next clock reference of the predecessor's stream.
  for (auto entry = first; entry != history.end(); ++entry) {
    const std::optional<ClockReference> next = StreamTail::find_clock_reference(entry->payload);
    if (!next || next->pid != tail.clock_reference->pid) continue;
    const uint64_t step = (next->pcr + kPcrModulus - tail.clock_reference->pcr % kPcrModulus) % kPcrModulus;
    return std::min(step, kPcrModulus - step) <= kMaxPcrStep;
  }
  return true;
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
