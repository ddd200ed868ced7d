#include "transport/digest_lists.h"

#include <algorithm>

#include "transport/connection_frames.h"

namespace feedrelay {
namespace {

constexpr size_t kHeaderBytes = 2;  // Frame type and digest count.
constexpr size_t kMinListedPackets = 24;
constexpr size_t kMaxListsPerBatch = kMaxBurstPackets / kPacketsPerSend;

static_assert(kHeaderBytes + kMaxListedPackets * kListedDigestBytes <= kMaxMessageBytes);

}  // namespace

bool can_list_packets(std::span<const Packet* const> packets) {
  return packets.size() >= kMinListedPackets && std::ranges::all_of(packets, [](const Packet* packet) {
           return packet->get_body().size() + kTagBytes == kMaxMessageBytes + kControlOverheadBytes;
         });
}

void write_digest_list(std::span<const Packet* const> packets, size_t first_index,
                       std::array<uint8_t, kMaxMessageBytes>& frame) {
  const size_t digest_count = std::min(packets.size(), kMaxListedPackets);
  frame[0] = kDigestListFrameType;
  frame[1] = static_cast<uint8_t>(digest_count);
  uint8_t* next = &frame[kHeaderBytes];
  for (size_t index = first_index; index < first_index + digest_count; ++index, next += kListedDigestBytes) {
    const Packet& packet = *packets[index < packets.size() ? index : index - packets.size()];
    std::memcpy(next, packet.get_digest().data(), kListedDigestBytes);
  }
  std::fill(next, frame.data() + frame.size(), 0);
}

bool DigestList::read_frame(Bytes frame) {
  if (frame.size() < kHeaderBytes || frame[0] != kDigestListFrameType) return false;
  const size_t byte_count = frame[1] * kListedDigestBytes;
  if (byte_count > std::min(digests_.size(), frame.size() - kHeaderBytes)) return false;
  std::copy_n(frame.begin() + kHeaderBytes, byte_count, digests_.begin());
  digest_count_ = frame[1];
  next_index_ = 0;
  return true;
}

// Digests are public, so the comparison need not take constant time.
bool DigestList::find_digest(const Packet& packet) {
  for (size_t step = 0; step < digest_count_; ++step) {
    const size_t index = std::exchange(next_index_, next_index_ + 1 < digest_count_ ? next_index_ + 1 : 0);
    if (std::memcmp(&digests_[index * kListedDigestBytes], packet.get_digest().data(), kListedDigestBytes) != 0)
      continue;
    credit_ = std::min(credit_ + 1, kMaxCredit);
    return true;
  }
  return false;
}

void DigestList::count_unlisted_packet() {
  ++unlisted_count_;
  credit_ = std::max(credit_ - kUnlistedPacketCost, -kMaxCredit);
}

bool DigestList::verify_packet(const Packet& packet) {
  if (find_digest(packet)) return true;
  if (waiting_packets_.size() < kMaxListedPackets) {
    waiting_packets_.push_back({PacketRef(&packet)});
  } else {
    count_unlisted_packet();
  }
  return false;
}

std::vector<PacketRef> DigestList::take_listed_packets() {
  std::vector<PacketRef> packets;
  for (WaitingPacket& waiting : std::exchange(waiting_packets_, {})) {
    if (find_digest(*waiting.packet)) {
      packets.push_back(std::move(waiting.packet));
    } else if (++waiting.list_count < kMaxListsPerBatch) {
      waiting_packets_.push_back(std::move(waiting));
    } else {
      count_unlisted_packet();
    }
  }
  return packets;
}

bool DigestList::take_pause_request() {
  if (credit_ >= 0) return false;
  credit_ = kMaxCredit;
  return true;
}

}  // namespace feedrelay
