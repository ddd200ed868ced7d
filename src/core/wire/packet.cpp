#include "core/wire/packet.h"

#include <algorithm>
#include <new>

#include "core/base/error.h"
#include "core/base/prefetch.h"
#include "core/wire/datagram.h"
#include "core/wire/digest.h"
#include "core/wire/media_header.h"
#include "core/wire/media_key.h"
#include "core/wire/packet_memory.h"

namespace feedrelay {
namespace {

// Leaves room to add to a sequence number without overflow, even if an epoch starts at the largest int64_t.
constexpr Sequence kSequenceLimit = Sequence{3} << 62;
// A multiple of the number of messages that compute_digests hashes in parallel.
constexpr size_t kDigestGroupSize = 32;
constexpr int kRtpStepShift = 4;  // In the flags.

static_assert(sizeof(Packet) == kCacheLineBytes);

uint64_t allocate_serial() {
  constexpr uint64_t kSerialsPerRange = uint64_t{1} << 20;
  static std::atomic<uint64_t> range_count = 0;
  thread_local uint64_t next_serial = 0;
  if (next_serial % kSerialsPerRange == 0) next_serial = range_count++ * kSerialsPerRange;
  return next_serial++;
}

}  // namespace

void Packet::retain() const { retain_packet_memory(this); }
void Packet::release() const { release_packet_memory(this); }

PacketRef Packet::parse(Bytes body) { return PacketRef(PacketList().add_parsed(body)); }

Sequence Packet::read_sequence(Bytes body) { return load_integer<Sequence>(&body[kMediaSequenceOffset]); }

PacketHeader Packet::read_header(Bytes body) {
  return {.epoch = load_integer<EpochId>(&body[kMediaEpochOffset]),
          .sequence = read_sequence(body),
          .timestamp = WallTime{Duration{load_integer<int64_t>(&body[kMediaTimestampOffset])}},
          .is_keyframe = (body[kMediaFlagsOffset] & kKeyframeFlag) != 0,
          .rtp_step = static_cast<uint8_t>(body[kMediaFlagsOffset] >> kRtpStepShift)};
}

PacketRef Packet::seal(const PacketHeader& header, Bytes payload, const MediaKey& key) {
  return PacketRef(PacketList().add_sealed(header, payload, key));
}

Bytes Packet::decrypt(const MediaKey& key, MutableBytes output) const {
  FEEDRELAY_CHECK(output.size() >= get_payload_size());
  key.apply_keystream(header_.sequence, get_body().subspan(kMediaHeaderBytes), output.data());
  return output.first(get_payload_size());
}

void Packet::store_digest(const Block& digest) const {
  DigestState expected = DigestState::kMissing;
  if (!digest_state_.compare_exchange_strong(expected, DigestState::kStoring, std::memory_order_relaxed)) return;
  digest_ = digest;
  digest_state_.store(DigestState::kStored, std::memory_order_release);
}

void Packet::collect_digests(std::span<const Packet* const> packets, Block* digests) {
  for (size_t index = 0; index < packets.size();) {
    std::array<uint32_t, kDigestGroupSize> missing_indexes;
    size_t missing_count = 0;
    for (; index < packets.size() && missing_count < kDigestGroupSize; ++index) {
      if (packets[index]->has_digest()) {
        digests[index] = packets[index]->digest_;
      } else {
        missing_indexes[missing_count++] = static_cast<uint32_t>(index);
      }
    }
    if (missing_count == 0) return;
    std::array<Bytes, kDigestGroupSize> bodies;
    std::array<Block, kDigestGroupSize> results;
    for (size_t lane = 0; lane < missing_count; ++lane) bodies[lane] = packets[missing_indexes[lane]]->get_body();
    compute_digests({bodies.data(), missing_count}, results.data());
    for (size_t lane = 0; lane < missing_count; ++lane) {
      digests[missing_indexes[lane]] = results[lane];
      packets[missing_indexes[lane]]->store_digest(results[lane]);
    }
  }
}

// The first packet of a run in one chunk holds the reference.
void PacketList::add_packet(const Packet* packet) {
  if (packets_.empty() || !is_in_same_chunk(packets_.back(), packet)) packet->retain();
  packets_.push_back(packet);
}

void PacketList::add_packets(std::span<const Packet* const> packets) {
  if (packets_.empty()) packets_.reserve(packets.size());
  for (const Packet* packet : packets) add_packet(packet);
}

void PacketList::clear() {
  const Packet* previous = nullptr;
  for (const Packet* packet : packets_) {
    if (!is_in_same_chunk(std::exchange(previous, packet), packet)) release_packet_memory(packet);
  }
  packets_.clear();
}

// Returns the address of the body.
uint8_t* PacketList::allocate_packet(const PacketHeader& header, uint8_t flags, size_t body_size) {
  const PacketMemory memory = allocate_packet_memory(sizeof(Packet), body_size + kTagBytes);
  std::fill_n(memory.datagram + body_size, kTagBytes, 0);
  auto* packet = new (memory.descriptor) Packet;
  packet->header_ = header;
  packet->serial_ = allocate_serial();
  packet->body_distance_ = static_cast<uint32_t>(static_cast<uint8_t*>(memory.descriptor) - memory.datagram);
  packet->body_size_ = static_cast<uint16_t>(body_size);
  packet->flags_ = flags;
  add_packet(packet);
  return memory.datagram;
}

const Packet* PacketList::add_parsed(Bytes body) {
  if (body.size() < kMediaHeaderBytes || body.size() > kMediaHeaderBytes + kMaxPayloadBytes) return {};
  if (body[0] != static_cast<uint8_t>(DatagramType::kMedia)) return {};
  const PacketHeader header = Packet::read_header(body);
  const Duration since_epoch = header.timestamp.time_since_epoch();
  if (header.sequence >= kSequenceLimit || since_epoch < 0s || since_epoch > kNever.time_since_epoch()) return {};

  std::memcpy(allocate_packet(header, body[kMediaFlagsOffset], body.size()), body.data(), body.size());
  return packets_.back();
}

const Packet* PacketList::add_sealed(const PacketHeader& header, Bytes payload, const MediaKey& key) {
  FEEDRELAY_CHECK(payload.size() <= kMaxPayloadBytes && header.rtp_step <= kMaxRtpStep);
  const auto flags = static_cast<uint8_t>((header.is_keyframe ? kKeyframeFlag : 0) | header.rtp_step << kRtpStepShift);
  uint8_t* body = allocate_packet(header, flags, kMediaHeaderBytes + payload.size());
  body[0] = static_cast<uint8_t>(DatagramType::kMedia);
  body[kWorkerByteOffset] = 0;
  body[kMediaFlagsOffset] = flags;
  store_integer(body + kMediaEpochOffset, header.epoch);
  store_integer(body + kMediaSequenceOffset, header.sequence);
  store_integer(body + kMediaTimestampOffset, header.timestamp.time_since_epoch().count());
  key.apply_keystream(header.sequence, payload, body + kMediaHeaderBytes);
  return packets_.back();
}

}  // namespace feedrelay
