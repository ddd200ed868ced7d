#include "roles/protocol/input_history.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <utility>

#include "core/base/random.h"
#include "core/wire/ts_packet.h"

namespace feedrelay {

// Payloads that end with their own CRC of the same kind would all collide, so it is a variant that no format uses.
uint64_t hash_payload(Bytes payload) { return mix_bits(crc64_jones_norm(1, payload.data(), payload.size())) >> 22; }

std::optional<ClockReference> StreamTail::find_clock_reference(Bytes payload) {
  for (size_t end = payload.size() % kTsPacketBytes == 0 ? payload.size() : 0; end > 0; end -= kTsPacketBytes) {
    const std::optional<TsPacket> packet = TsPacket::parse(payload.subspan(end - kTsPacketBytes, kTsPacketBytes));
    if (!packet) break;
    if (packet->pcr) return ClockReference{packet->pid, *packet->pcr};
  }
  return {};
}

void StreamTail::append_payload(uint64_t hash) {
  if (get_last_hash() != hash) {
    if (runs.size() == kMaxRunCount) runs.erase(runs.begin());
    runs.push_back({hash});
  }
  ++runs.back().count;
}

uint64_t StreamFingerprint::add_payload(Bytes payload) {
  const uint64_t hash = hash_payload(payload);
  if (hash != std::exchange(payload_hash_, hash)) {
    std::shift_right(run_hashes_.begin(), run_hashes_.end(), 1);
    run_hashes_.front() = 0;
  }
  run_hashes_.front() = mix_bits(run_hashes_.front() + hash);
  uint64_t fingerprint = 0;
  for (const uint64_t run_hash : run_hashes_) fingerprint = mix_bits(fingerprint + run_hash);
  return fingerprint;
}

InputHistory::Entry::Entry(Instant now, const PublisherInput& input, uint64_t input_fingerprint)
    : add_time(now),
      arrival_time(input.arrival_time),
      payload(input.payload.begin(), input.payload.end()),
      is_keyframe(input.is_keyframe),
      is_content(input.is_content),
      follows_overflow(input.follows_overflow),
      follows_encoder_switch(input.follows_encoder_switch),
      rtp_step(input.rtp_step),
      fingerprint(input_fingerprint) {}

void InputHistory::add_packet(Instant now, const PublisherInput& input, uint64_t fingerprint) {
  entries_.emplace_back(now, input, fingerprint);
}

void InputHistory::discard_before(Instant arrival_time) {
  for (; entries_.size() > 1 && entries_[1].arrival_time < arrival_time; ++discarded_count_) {
    discarded_entries_.push_back({entries_.front().arrival_time, entries_.front().fingerprint});
    entries_.pop_front();
  }
  while (!discarded_entries_.empty() && discarded_entries_.front().arrival_time < arrival_time - kMaxInputLag)
    discarded_entries_.pop_front();
}

InputHistory::Iterator InputHistory::find_after(Instant time) const {
  return std::ranges::upper_bound(entries_, time, {}, &Entry::arrival_time);
}

std::optional<InputHistory::Iterator> InputHistory::find_position(uint64_t fingerprint, Instant time) const {
  std::optional<Iterator> position;
  Duration best_distance = Duration::max();
  for (auto entry = begin(); entry != end(); ++entry) {
    const Duration distance = std::chrono::abs(entry->arrival_time - time);
    if (entry->fingerprint != fingerprint || distance >= best_distance) continue;
    best_distance = distance;
    position = entry + 1;
  }
  return position;
}

std::optional<InputHistory::Iterator> InputHistory::find_payload(uint64_t hash, Instant time,
                                                                 Duration tolerance) const {
  const auto has_hash = [&](const Entry& entry) { return hash_payload(entry.payload) == hash; };
  const auto end = find_after(time + tolerance);
  const auto entry = std::find_if(find_after(time - tolerance), end, has_hash);
  return entry != end && std::none_of(entry + 1, end, has_hash) ? std::optional(entry + 1) : std::nullopt;
}

std::optional<uint64_t> InputHistory::find_unique_index(uint64_t fingerprint) const {
  if (std::ranges::count(entries_, fingerprint, &Entry::fingerprint) != 1) return {};
  return get_index(std::ranges::find(entries_, fingerprint, &Entry::fingerprint));
}

std::optional<Instant> InputHistory::find_last_arrival_time(uint64_t fingerprint) const {
  const auto find_time = [&](const auto& entries) {
    const auto entry = std::find_if(entries.rbegin(), entries.rend(),
                                    [&](const auto& held) { return held.fingerprint == fingerprint; });
    return entry != entries.rend() ? std::optional(entry->arrival_time) : std::nullopt;
  };
  const std::optional<Instant> time = find_time(entries_);
  return time ? time : find_time(discarded_entries_);
}

}  // namespace feedrelay
