// The stream keys of one SRT sender: announces each, and uses it once the receiver has confirmed it.
#pragma once

#include <vector>

#include "core/wire/counter_cipher.h"
#include "transport/srt/srt_keys.h"

namespace feedrelay {

// The keys of the handshake encrypt nothing. Whoever replays a handshake chooses the sequence numbers, and would get a
// second stream with the same keystream.
class SrtKeySchedule {
 public:
  // A key is replaced after `refresh_packet_count` packets.
  SrtKeySchedule(SrtKeys keys, uint64_t refresh_packet_count)
      : keys_(std::move(keys)), refresh_packet_count_(refresh_packet_count) {}

  // Returns the key material that is due to be sent. At the start that includes probes: keys that are never used, and
  // whose confirmations measure the round trip before SRT's acknowledgements can.
  std::vector<Buffer> take_announcements(Instant now);
  Instant get_deadline() const { return announcement_time_; }
  // The receiver has returned `key_material`. If that is a probe, returns the round trip.
  std::optional<Duration> confirm_announcement(Instant arrival_time, Bytes key_material);
  // True if the receiver has confirmed none of many announcements of one key.
  bool has_failed() const;

  // Nullopt until the first key is confirmed, and the round trip is measured.
  std::optional<SrtKeyIndex> get_current_key() const { return sample_count_ > 0 ? current_key_ : std::nullopt; }
  // `uses_previous_key`: a packet that may be retransmitted still needs the key that a refresh would replace.
  void count_packets(Instant now, size_t count, bool uses_previous_key);
  const Block& get_salt() const { return keys_.salt; }
  CounterCipher& get_cipher(SrtKeyIndex index) { return ciphers_[static_cast<size_t>(index)]; }

 private:
  struct Probe {
    Instant time;
    Buffer key_material;
  };

  Buffer announce_new_key(SrtKeyIndex index);
  Buffer encode_announcement(SrtKeyIndex index) const;

  SrtKeys keys_;
  const uint64_t refresh_packet_count_;
  std::array<CounterCipher, 2> ciphers_;
  std::optional<SrtKeyIndex> current_key_;
  SrtKeyIndex announced_key_ = SrtKeyIndex::kOdd;
  Buffer announcement_;  // Of announced_key_, until it is confirmed.
  std::vector<Probe> probes_;
  Instant announcement_time_ = kLongAgo;
  int round_count_ = 0;
  int sample_count_ = 0;
  uint64_t packet_count_ = 0;  // Of the current key.
};

}  // namespace feedrelay
