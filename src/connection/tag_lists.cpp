#include "connection/tag_lists.h"

#include <algorithm>

#include "connection/connection_frames.h"

namespace feedrelay {
namespace {

constexpr size_t kHeaderBytes = 2;  // Frame type and tag count.
constexpr size_t kMinListedPackets = 24;
constexpr size_t kMaxListsPerBatch = kMaxBurstPackets / kPacketsPerSend;

static_assert(kHeaderBytes + kMaxListedPackets * kListedTagBytes <= kMaxMessageBytes);

}  // namespace

bool can_list_packets(std::span<const Packet* const> packets) {
  return packets.size() >= kMinListedPackets && std::ranges::all_of(packets, [](const Packet* packet) {
           return packet->get_body().size() + kTagBytes == kMaxMessageBytes + kControlOverheadBytes;
         });
}

void write_tag_list(std::span<const Block> tags, size_t first_index, std::array<uint8_t, kMaxMessageBytes>& frame) {
  const size_t tag_count = std::min(tags.size(), kMaxListedPackets);
  frame[0] = kTagListFrameType;
  frame[1] = static_cast<uint8_t>(tag_count);
  uint8_t* next = &frame[kHeaderBytes];
  for (size_t index = first_index; index < first_index + tag_count; ++index, next += kListedTagBytes)
    std::memcpy(next, tags[index < tags.size() ? index : index - tags.size()].data(), kListedTagBytes);
  std::fill(next, frame.data() + frame.size(), 0);
}

bool TagList::read_frame(Bytes frame) {
  if (frame.size() < kHeaderBytes || frame[0] != kTagListFrameType) return false;
  const size_t byte_count = frame[1] * kListedTagBytes;
  if (byte_count > std::min(tags_.size(), frame.size() - kHeaderBytes)) return false;
  std::copy_n(frame.begin() + kHeaderBytes, byte_count, tags_.begin());
  tag_count_ = frame[1];
  next_index_ = 0;
  charge_credit(missing_credit_, missing_tags_.count());
  missing_tags_.set() >>= kMaxListedPackets - std::min(tag_count_, kPacketsPerSend);
  return true;
}

// A forger can neither choose nor compute `tag`, so the comparison need not take constant time.
bool TagList::find_tag(const Block& tag) {
  for (size_t step = 0; step < tag_count_; ++step) {
    const size_t index = std::exchange(next_index_, next_index_ + 1 < tag_count_ ? next_index_ + 1 : 0);
    if (std::memcmp(&tags_[index * kListedTagBytes], tag.data(), kListedTagBytes) != 0) continue;
    missing_tags_[index] = false;
    unlisted_credit_ = std::min(unlisted_credit_ + 1, kMaxCredit);
    missing_credit_ = std::min(missing_credit_ + 1, kMaxCredit);
    return true;
  }
  return false;
}

void TagList::count_unlisted_packet() {
  ++unlisted_count_;
  charge_credit(unlisted_credit_, 1);
}

void TagList::charge_credit(int& credit, size_t packet_count) {
  credit = std::max(credit - static_cast<int>(packet_count) * kUnlistedPacketCost, -kMaxCredit);
}

bool TagList::verify_packet(const Packet& packet, const Block& expected_tag) {
  if (find_tag(expected_tag)) return true;
  if (waiting_packets_.size() < kMaxListedPackets) {
    waiting_packets_.push_back({Buffer(packet.get_body().begin(), packet.get_body().end()), expected_tag});
  } else {
    count_unlisted_packet();
  }
  return false;
}

std::vector<PacketRef> TagList::take_listed_packets() {
  std::vector<PacketRef> packets;
  for (WaitingPacket& waiting : std::exchange(waiting_packets_, {})) {
    if (find_tag(waiting.expected_tag)) {
      packets.push_back(Packet::parse(waiting.body));
    } else if (++waiting.list_count < kMaxListsPerBatch) {
      waiting_packets_.push_back(std::move(waiting));
    } else {
      count_unlisted_packet();
    }
  }
  return packets;
}

bool TagList::take_pause_request() {
  if (unlisted_credit_ >= 0 || missing_credit_ >= 0) return false;
  unlisted_credit_ = missing_credit_ = kMaxCredit;
  return true;
}

}  // namespace feedrelay
