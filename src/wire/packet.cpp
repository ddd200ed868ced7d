#include "wire/packet.h"

#include <openssl/evp.h>

#include <memory>
#include <new>

#include "base/error.h"
#include "wire/datagram.h"
#include "wire/media_key.h"
#include "wire/packet_memory.h"

namespace feedrelay {
namespace {

constexpr size_t kFlagsOffset = 2;
constexpr size_t kEpochOffset = 3;
constexpr size_t kSequenceOffset = 11;
constexpr size_t kTimestampOffset = 19;
constexpr uint8_t kKeyframeFlag = 1;
// Leaves room to add to a sequence number without overflow, even if an epoch starts at the largest int64_t.
constexpr Sequence kSequenceLimit = Sequence{3} << 62;

Block compute_digest(Bytes body) {
  thread_local const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::array<uint8_t, EVP_MAX_MD_SIZE> hash;
  FEEDRELAY_CHECK(EVP_DigestInit_ex2(context.get(), sha256, nullptr) == 1 &&
                  EVP_DigestUpdate(context.get(), body.data(), body.size()) == 1 &&
                  EVP_DigestFinal_ex(context.get(), hash.data(), nullptr) == 1);
  return load_integer<Block>(hash.data());
}

}  // namespace

Packet* Packet::allocate(size_t body_size) {
  auto* packet = new (allocate_packet_memory(sizeof(Packet) + body_size)) Packet;
  packet->body_size_ = static_cast<uint32_t>(body_size);
  return packet;
}

void Packet::retain() const { retain_packet_memory(this); }
void Packet::release() const { release_packet_memory(this); }

PacketRef Packet::parse(Bytes body) {
  if (body.size() < kMediaHeaderBytes || body.size() > kMediaHeaderBytes + kMaxPayloadBytes) return {};
  if (body[0] != static_cast<uint8_t>(DatagramType::kMedia)) return {};
  const PacketHeader header{.epoch = load_integer<EpochId>(&body[kEpochOffset]),
                            .sequence = load_integer<Sequence>(&body[kSequenceOffset]),
                            .timestamp = WallTime{Duration{load_integer<int64_t>(&body[kTimestampOffset])}},
                            .is_keyframe = (body[kFlagsOffset] & kKeyframeFlag) != 0};
  const Duration since_epoch = header.timestamp.time_since_epoch();
  if (header.sequence >= kSequenceLimit || since_epoch < 0s || since_epoch > kNever.time_since_epoch()) return {};

  Packet* packet = allocate(body.size());
  packet->header_ = header;
  std::memcpy(reinterpret_cast<uint8_t*>(packet + 1), body.data(), body.size());
  packet->digest_ = compute_digest(body);
  return PacketRef(packet);
}

Sequence Packet::read_sequence(Bytes body) { return load_integer<Sequence>(&body[kSequenceOffset]); }

PacketRef Packet::seal(const PacketHeader& header, Bytes payload, const MediaKey& key) {
  FEEDRELAY_CHECK(payload.size() <= kMaxPayloadBytes);
  Packet* packet = allocate(kMediaHeaderBytes + payload.size());
  auto* body = reinterpret_cast<uint8_t*>(packet + 1);
  body[0] = static_cast<uint8_t>(DatagramType::kMedia);
  body[kWorkerByteOffset] = 0;
  body[kFlagsOffset] = header.is_keyframe ? kKeyframeFlag : 0;
  store_integer(body + kEpochOffset, header.epoch);
  store_integer(body + kSequenceOffset, header.sequence);
  store_integer(body + kTimestampOffset, header.timestamp.time_since_epoch().count());
  key.apply_keystream(header.sequence, payload, body + kMediaHeaderBytes);
  packet->header_ = header;
  packet->digest_ = compute_digest(packet->get_body());
  return PacketRef(packet);
}

Bytes Packet::decrypt(const MediaKey& key, MutableBytes output) const {
  FEEDRELAY_CHECK(output.size() >= get_payload_size());
  key.apply_keystream(header_.sequence, get_body().subspan(kMediaHeaderBytes), output.data());
  return output.first(get_payload_size());
}

}  // namespace feedrelay
