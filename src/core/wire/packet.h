// A media packet. The publisher encrypts it once; its bytes are then identical on every hop, apart from the tag.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/ids.h"
#include "core/base/units.h"

namespace feedrelay {

// Header: type (1), worker index (1, always 0), flags (1), epoch (8), sequence (8), timestamp in ns (8).
inline constexpr size_t kMediaHeaderBytes = 27;
inline constexpr size_t kTagBytes = 16;
// The largest payload of SRT. Payloads above 1,429 bytes exceed a 1,500-byte MTU and travel in two parts.
inline constexpr size_t kMaxPayloadBytes = 1472;
// What a packet adds to its payload on an IPv4 link: header, tag, UDP and IP.
inline constexpr size_t kMediaOverheadBytes = kMediaHeaderBytes + kTagBytes + 28;

using Block = std::array<uint8_t, 16>;

inline constexpr uint8_t kMaxRtpStep = 15;

struct PacketHeader {
  EpochId epoch{};
  Sequence sequence = 0;
  WallTime timestamp;
  bool is_keyframe = false;
  // The input's RTP sequence number minus that of the epoch's previous packet, from which replay orders the losses of
  // two inputs. Zero if it is unknown or exceeds kMaxRtpStep.
  uint8_t rtp_step = 0;
};

class MediaKey;
class PacketRef;

// Immutable and reference counted, so that threads can share it. Packets are bump-allocated from pooled chunks, and a
// chunk is reused when its last packet is released: do not hold a few packets for much longer than the delay.
class Packet {
 public:
  // Copies, parses and hashes `body`, a media datagram without its tag. Returns null if it is malformed.
  static PacketRef parse(Bytes body);
  // The sequence number in `body`, which has at least kMediaHeaderBytes. It is not authenticated.
  static Sequence read_sequence(Bytes body);
  static PacketHeader read_header(Bytes body);
  // Encrypts `payload`, of at most kMaxPayloadBytes.
  static PacketRef seal(const PacketHeader& header, Bytes payload, const MediaKey& key);

  const PacketHeader& get_header() const { return header_; }
  // SHA-256 of the body, truncated to one block.
  const Block& get_digest() const { return digest_; }
  Bytes get_body() const { return {reinterpret_cast<const uint8_t*>(this) - body_distance_, body_size_}; }
  // kTagBytes of zeros that follow the body in memory. They stand for the tag where a tag list authenticates the
  // packet.
  const uint8_t* get_empty_tag() const { return get_body().data() + body_size_; }
  size_t get_payload_size() const { return body_size_ - kMediaHeaderBytes; }
  size_t get_wire_size() const { return get_payload_size() + kMediaOverheadBytes; }
  // Writes the plaintext to the start of `output` and returns that part.
  Bytes decrypt(const MediaKey& key, MutableBytes output) const;

 private:
  friend class PacketRef;
  friend class PacketBuilder;
  void retain() const;
  void release() const;

  PacketHeader header_;
  Block digest_{};
  uint32_t body_distance_ = 0;
  uint32_t body_size_ = 0;
};

inline size_t sum_wire_sizes(std::span<const Packet* const> packets) {
  size_t wire_bytes = 0;
  for (const Packet* packet : packets) wire_bytes += packet->get_wire_size();
  return wire_bytes;
}

class PacketRef {
 public:
  PacketRef() = default;
  explicit PacketRef(const Packet* packet) : packet_(packet) {
    if (packet_ != nullptr) packet_->retain();
  }
  PacketRef(const PacketRef& other) : PacketRef(other.packet_) {}
  PacketRef(PacketRef&& other) noexcept : packet_(std::exchange(other.packet_, nullptr)) {}
  PacketRef& operator=(PacketRef other) noexcept {
    std::swap(packet_, other.packet_);
    return *this;
  }
  ~PacketRef() {
    if (packet_ != nullptr) packet_->release();
  }

  const Packet* get() const { return packet_; }
  const Packet* operator->() const { return packet_; }
  const Packet& operator*() const { return *packet_; }
  explicit operator bool() const { return packet_ != nullptr; }

 private:
  const Packet* packet_ = nullptr;
};

// Creates packets in runs, because hashing many bodies at once is up to 2.4 times as fast.
class PacketBuilder {
 public:
  // As Packet::parse and Packet::seal, but the packet has no digest until finish_packets. It is valid until clear.
  const Packet* add_parsed(Bytes body);
  const Packet* add_sealed(const PacketHeader& header, Bytes payload, const MediaKey& key);

  // Hashes the packets that were added since clear, and returns them in that order.
  std::span<const PacketRef> finish_packets();
  void reserve(size_t packet_count) { packets_.reserve(packet_count); }
  void clear() { packets_.clear(); }

 private:
  uint8_t* add_packet(const PacketHeader& header, size_t body_size);

  std::vector<PacketRef> packets_;
};

}  // namespace feedrelay
