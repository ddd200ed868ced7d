// A media packet. The publisher encrypts it once; its bytes are then identical on every hop, apart from the tag.
#pragma once

#include <array>
#include <atomic>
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
  // Copies and parses `body`, a media datagram without its tag. Returns null if it is malformed.
  static PacketRef parse(Bytes body);
  // The sequence number in `body`, which has at least kMediaHeaderBytes. It is not authenticated.
  static Sequence read_sequence(Bytes body);
  static PacketHeader read_header(Bytes body);
  // Encrypts `payload`, of at most kMaxPayloadBytes.
  static PacketRef seal(const PacketHeader& header, Bytes payload, const MediaKey& key);

  const PacketHeader& get_header() const { return header_; }
  // The flags byte of the body, which need not be in the CPU cache.
  uint8_t get_flags() const { return flags_; }
  // Unique in this process, unlike the address, which is reused.
  uint64_t get_serial() const { return serial_; }
  // SHA-256 of the body, truncated to one block. The first call computes it.
  Block get_digest() const {
    if (has_digest()) return digest_;
    const Packet* const self = this;
    Block digest;
    collect_digests({&self, 1}, &digest);
    return digest;
  }
  // Sets digests[i] to packets[i]->get_digest(). Hashing many bodies at once is up to 2.4 times as fast.
  static void collect_digests(std::span<const Packet* const> packets, Block* digests);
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
  friend class PacketList;
  // Threads that hash one packet at the same time each use their own result, and the first one stores it.
  enum class DigestState : uint8_t { kMissing, kStoring, kStored };

  bool has_digest() const { return digest_state_.load(std::memory_order_acquire) == DigestState::kStored; }
  void store_digest(const Block& digest) const;
  void retain() const;
  void release() const;

  PacketHeader header_;
  mutable Block digest_{};
  uint64_t serial_ = 0;
  uint32_t body_distance_ = 0;
  uint16_t body_size_ = 0;
  uint8_t flags_ = 0;
  mutable std::atomic<DigestState> digest_state_ = DigestState::kMissing;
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

// Retains packets in order. Consecutive ones in one chunk of memory share one reference.
class PacketList {
 public:
  PacketList() = default;
  PacketList(PacketList&& other) noexcept = default;
  PacketList& operator=(PacketList other) noexcept {
    packets_.swap(other.packets_);
    return *this;
  }
  ~PacketList() { clear(); }

  // As Packet::parse and Packet::seal. The packet is valid until clear.
  const Packet* add_parsed(Bytes body);
  const Packet* add_sealed(const PacketHeader& header, Bytes payload, const MediaKey& key);
  void add_packets(std::span<const Packet* const> packets);

  std::span<const Packet* const> get_packets() const { return packets_; }
  bool is_empty() const { return packets_.empty(); }
  void reserve(size_t packet_count) { packets_.reserve(packet_count); }
  void clear();

 private:
  void add_packet(const Packet* packet);
  uint8_t* allocate_packet(const PacketHeader& header, uint8_t flags, size_t body_size);

  std::vector<const Packet*> packets_;
};

}  // namespace feedrelay
