// A publisher's recent input, from which it takes over the feed, and the fingerprints by which two publishers recognize
// the same position in one stream.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/units.h"

namespace feedrelay {

// Two copies of a stream whose arrival times differ by more than this, and than the delay, count as different streams.
inline constexpr Duration kMaxInputLag = 30s;
// For how long input, checkpoints and anchors are kept for a comparison, which takes the rest of this time.
inline constexpr Duration kInputComparisonWindow = kMaxInputLag + 2s;

struct PublisherInput {
  Instant arrival_time;
  Bytes payload;
  bool is_keyframe = false;
  bool is_content = true;         // False while the encoder sends only stuffing or damaged packets.
  bool follows_overflow = false;  // This host dropped input directly before it, because a receive buffer was full.
  bool follows_encoder_switch = false;
  uint8_t rtp_step = 0;  // As in PacketHeader.
};

// The result is the same on every host. It has 42 bits, which take 6 bytes in a message.
uint64_t hash_payload(Bytes payload);

// Covers the last runs of identical payloads and their lengths, so that null packets have distinct fingerprints too.
class StreamFingerprint {
 public:
  static constexpr size_t kRunCount = 4;

  // Returns the fingerprint of the position after `payload`.
  uint64_t add_payload(Bytes payload);
  uint64_t get_last_payload_hash() const { return payload_hash_; }

 private:
  std::array<uint64_t, kRunCount> run_hashes_{};  // The newest first.
  uint64_t payload_hash_ = 0;
};

// A PCR of MPEG-TS.
struct ClockReference {
  uint16_t pid = 0;
  uint64_t pcr = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(pid, pcr);
  }
};

// The last payloads of a stream, by which a successor finds its end.
struct StreamTail {
  static constexpr size_t kMaxRunCount = 12;
  static constexpr uint64_t kUnknownHash = 0;  // Of packets that a relay lacks.
  // Identical payloads.
  struct Run {
    uint64_t hash = 0;
    uint32_t count = 0;

    template <class Visitor>
    void visit_fields(Visitor& visit) {
      visit(hash, count);
    }
  };

  std::vector<Run> runs;                            // The oldest first.
  std::optional<ClockReference> clock_reference{};  // The last one of an MPEG-TS stream. It may precede `runs`.

  // The last one in `payload`.
  static std::optional<ClockReference> find_clock_reference(Bytes payload);
  void append_payload(uint64_t hash);
  bool contains(uint64_t hash) const { return std::ranges::count(runs, hash, &Run::hash) > 0; }
  bool is_unique(uint64_t hash) const {
    return std::ranges::count(runs, hash, &Run::hash) == 1 && std::ranges::find(runs, hash, &Run::hash)->count == 1;
  }
  std::optional<uint64_t> get_last_hash() const {
    return runs.empty() ? std::nullopt : std::optional(runs.back().hash);
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(runs, clock_reference);
    // Nodes pass it on in messages of a limited size.
    if constexpr (requires { visit.reject(); }) {
      if (runs.size() > kMaxRunCount) visit.reject();
    }
  }
};

class InputHistory {
 public:
  struct Entry {
    Instant add_time;
    Instant arrival_time;
    Buffer payload;
    bool is_keyframe = false;
    bool is_content = false;
    bool follows_overflow = false;
    bool follows_encoder_switch = false;
    uint8_t rtp_step = 0;
    uint64_t fingerprint = 0;

    Entry(Instant now, const PublisherInput& input, uint64_t input_fingerprint);
    PublisherInput get_input() const {
      return {arrival_time, payload, is_keyframe, is_content, follows_overflow, follows_encoder_switch, rtp_step};
    }
  };
  using Iterator = std::deque<Entry>::const_iterator;

  void add_packet(Instant now, const PublisherInput& input, uint64_t fingerprint);
  // Keeps the last of them, which may be the position of a silent encoder.
  void discard_before(Instant arrival_time);
  void clear() {
    discarded_count_ += entries_.size();
    entries_.clear();
    discarded_entries_.clear();
  }

  Iterator begin() const { return entries_.begin(); }
  Iterator end() const { return entries_.end(); }
  // Among all entries that were ever added.
  uint64_t get_index(const Iterator& entry) const { return discarded_count_ + (entry - begin()); }
  // The first entry that arrived after `time`.
  Iterator find_after(Instant time) const;
  // The position after the entry that has `fingerprint`. Of several, the one that arrived nearest to `time`.
  std::optional<Iterator> find_position(uint64_t fingerprint, Instant time) const;
  // The position after the only entry with a payload of `hash` that has arrived within `tolerance` of `time`.
  std::optional<Iterator> find_payload(uint64_t hash, Instant time, Duration tolerance) const;
  // The index of the only entry that has `fingerprint`, among all that were ever added.
  std::optional<uint64_t> find_unique_index(uint64_t fingerprint) const;
  // The arrival time of the last entry that has `fingerprint`, even if it was discarded up to kMaxInputLag ago.
  std::optional<Instant> find_last_arrival_time(uint64_t fingerprint) const;

 private:
  struct DiscardedEntry {
    Instant arrival_time;
    uint64_t fingerprint = 0;
  };

  std::deque<DiscardedEntry> discarded_entries_;
  std::deque<Entry> entries_;
  uint64_t discarded_count_ = 0;
};

// Consecutive entries of an InputHistory.
struct InputRange {
  InputHistory::Iterator begin;
  InputHistory::Iterator end;
};

}  // namespace feedrelay
