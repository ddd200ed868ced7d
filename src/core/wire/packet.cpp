#include "core/wire/packet.h"

#include <algorithm>
#include <new>

#include "core/base/error.h"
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

}  // namespace

void Packet::retain() const { retain_packet_memory(this); }
void Packet::release() const { release_packet_memory(this); }

PacketRef Packet::parse(Bytes body) {
  PacketBuilder builder;
  return builder.add_parsed(body) != nullptr ? builder.finish_packets().front() : PacketRef();
}

Sequence Packet::read_sequence(Bytes body) { return load_integer<Sequence>(&body[kMediaSequenceOffset]); }

PacketHeader Packet::read_header(Bytes body) {
  return {.epoch = load_integer<EpochId>(&body[kMediaEpochOffset]),
          .sequence = read_sequence(body),
          .timestamp = WallTime{Duration{load_integer<int64_t>(&body[kMediaTimestampOffset])}},
          .is_keyframe = (body[kMediaFlagsOffset] & kKeyframeFlag) != 0,
          .rtp_step = static_cast<uint8_t>(body[kMediaFlagsOffset] >> kRtpStepShift)};
}

PacketRef Packet::seal(const PacketHeader& header, Bytes payload, const MediaKey& key) {
  PacketBuilder builder;
  builder.add_sealed(header, payload, key);
  return builder.finish_packets().front();
}

Bytes Packet::decrypt(const MediaKey& key, MutableBytes output) const {
  FEEDRELAY_CHECK(output.size() >= get_payload_size());
  key.apply_keystream(header_.sequence, get_body().subspan(kMediaHeaderBytes), output.data());
  return output.first(get_payload_size());
}

// Returns the address of the body.
uint8_t* PacketBuilder::add_packet(const PacketHeader& header, size_t body_size) {
  const PacketMemory memory = allocate_packet_memory(sizeof(Packet), body_size + kTagBytes);
  std::fill_n(memory.datagram + body_size, kTagBytes, 0);
  auto* packet = new (memory.descriptor) Packet;
  packet->body_distance_ = static_cast<uint32_t>(static_cast<uint8_t*>(memory.descriptor) - memory.datagram);
  packet->header_ = header;
  packet->body_size_ = static_cast<uint32_t>(body_size);
  packets_.emplace_back(packet);
  return memory.datagram;
}

const Packet* PacketBuilder::add_parsed(Bytes body) {
  if (body.size() < kMediaHeaderBytes || body.size() > kMediaHeaderBytes + kMaxPayloadBytes) return {};
  if (body[0] != static_cast<uint8_t>(DatagramType::kMedia)) return {};
  const PacketHeader header = Packet::read_header(body);
  const Duration since_epoch = header.timestamp.time_since_epoch();
  if (header.sequence >= kSequenceLimit || since_epoch < 0s || since_epoch > kNever.time_since_epoch()) return {};

  std::memcpy(add_packet(header, body.size()), body.data(), body.size());
  return packets_.back().get();
}

const Packet* PacketBuilder::add_sealed(const PacketHeader& header, Bytes payload, const MediaKey& key) {
  FEEDRELAY_CHECK(payload.size() <= kMaxPayloadBytes && header.rtp_step <= kMaxRtpStep);
  uint8_t* body = add_packet(header, kMediaHeaderBytes + payload.size());
  body[0] = static_cast<uint8_t>(DatagramType::kMedia);
  body[kWorkerByteOffset] = 0;
  body[kMediaFlagsOffset] =
      static_cast<uint8_t>((header.is_keyframe ? kKeyframeFlag : 0) | header.rtp_step << kRtpStepShift);
  store_integer(body + kMediaEpochOffset, header.epoch);
  store_integer(body + kMediaSequenceOffset, header.sequence);
  store_integer(body + kMediaTimestampOffset, header.timestamp.time_since_epoch().count());
  key.apply_keystream(header.sequence, payload, body + kMediaHeaderBytes);
  return packets_.back().get();
}

std::span<const PacketRef> PacketBuilder::finish_packets() {
  for (size_t begin = 0; begin < packets_.size(); begin += kDigestGroupSize) {
    std::array<Bytes, kDigestGroupSize> bodies;
    std::array<Block, kDigestGroupSize> digests;
    const size_t count = std::min(kDigestGroupSize, packets_.size() - begin);
    for (size_t index = 0; index < count; ++index) bodies[index] = packets_[begin + index]->get_body();
    compute_digests({bodies.data(), count}, digests.data());
    for (size_t index = 0; index < count; ++index)
      const_cast<Packet&>(*packets_[begin + index]).digest_ = digests[index];
  }
  return packets_;
}

}  // namespace feedrelay
