#include "transport/connection/tag_lists.h"

#include <algorithm>

#include "transport/connection/connection_frames.h"

namespace feedrelay {
namespace {

constexpr size_t kHeaderBytes = 2;  // Frame type and tag count.
constexpr size_t kMinListedPackets = 24;
// A list that seems further behind follows a long outage, in which the numbers have wrapped.
constexpr int kMaxReordering = 256;
constexpr size_t kMaxListsPerBatch = kMaxBurstPackets / kPacketsPerSend;

static_assert(kHeaderBytes + kMaxListedPackets * kListedTagBytes + sizeof(uint16_t) <= kMaxMessageBytes);

// The only list of a batch counts twice, so a gap of two in the numbers means that a send is in no list that arrived.
uint16_t get_next_number(uint16_t number, size_t tag_count) {
  return static_cast<uint16_t>(number + (tag_count <= kPacketsPerSend ? 2 : 1));
}

// Two overlapping words, because memcmp of 14 bytes is a library call.
bool is_listed_tag(const uint8_t* entry, const Block& tag) {
  constexpr size_t kLastWordOffset = kListedTagBytes - sizeof(uint64_t);
  return load_integer<uint64_t>(entry) == load_integer<uint64_t>(tag.data()) &&
         load_integer<uint64_t>(entry + kLastWordOffset) == load_integer<uint64_t>(&tag[kLastWordOffset]);
}

}  // namespace

bool can_list_packets(std::span<const Packet* const> packets) {
  return packets.size() >= kMinListedPackets && std::ranges::all_of(packets, [](const Packet* packet) {
           return packet->get_body().size() + kTagBytes == kMaxMessageBytes + kControlOverheadBytes;
         });
}

void write_tag_list(std::span<const Block> tags, size_t first_index, uint16_t& next_number,
                    std::array<uint8_t, kMaxMessageBytes>& frame) {
  const size_t tag_count = std::min(tags.size(), kMaxListedPackets);
  frame[0] = kTagListFrameType;
  frame[1] = static_cast<uint8_t>(tag_count);
  uint8_t* next = &frame[kHeaderBytes];
  const size_t unwrapped_count = std::min(tag_count, tags.size() - first_index);
  for (const auto part : {tags.subspan(first_index, unwrapped_count), tags.first(tag_count - unwrapped_count)}) {
    // One store each. The excess bytes are overwritten.
    for (const Block& tag : part) std::memcpy(std::exchange(next, next + kListedTagBytes), tag.data(), sizeof tag);
  }
  std::fill(next, frame.data() + frame.size(), 0);
  store_integer(&frame[frame.size() - sizeof(next_number)], next_number);
  next_number = get_next_number(next_number, tag_count);
}

bool TagList::read_frame(Bytes frame) {
  if (frame.size() < kHeaderBytes || frame[0] != kTagListFrameType) return false;
  const size_t byte_count = frame[1] * kListedTagBytes;
  if (frame[1] > kMaxListedPackets || byte_count > frame.size() - kHeaderBytes) return false;
  List& list = lists_[newest_index_ ^= 1];
  std::copy_n(frame.begin() + kHeaderBytes, byte_count, list.tags.begin());
  list.tag_count = frame[1];
  list.next_index = 0;
  const auto number = load_integer<uint16_t>(frame.last(sizeof(uint16_t)).data());
  const auto gap = static_cast<int16_t>(number - next_number_);
  // A path that reorders the lists does the same to their packets.
  charge_credit(uncovered_credit_, kPacketsPerSend * static_cast<size_t>(gap < 0 ? 1 : std::max(gap - 1, 0)));
  if (gap >= 0 || gap < -kMaxReordering) next_number_ = get_next_number(number, list.tag_count);
  return true;
}

// A forger can neither choose nor compute `tag`, so the comparison need not take constant time.
bool TagList::List::find_tag(const Block& tag) {
  for (size_t step = 0; step < tag_count; ++step) {
    const size_t index = std::exchange(next_index, next_index + 1 < tag_count ? next_index + 1 : 0);
    if (is_listed_tag(&tags[index * kListedTagBytes], tag)) return true;
  }
  return false;
}

bool TagList::find_tag(const Block& tag) {
  if (!lists_[newest_index_].find_tag(tag)) {
    if (!lists_[newest_index_ ^ 1].find_tag(tag)) return false;
    charge_credit(unlisted_credit_, 1);  // The next list has overtaken it.
  }
  earn_credit(1);
  return true;
}

void TagList::earn_credit(size_t packet_count) {
  unlisted_credit_ = std::min(unlisted_credit_ + static_cast<int>(packet_count), kMaxCredit);
  uncovered_credit_ = std::min(uncovered_credit_ + static_cast<int>(packet_count), kMaxCredit);
}

void TagList::count_unlisted_packet() {
  ++unlisted_count_;
  charge_credit(unlisted_credit_, 1);
}

void TagList::charge_credit(int& credit, size_t packet_count) {
  credit = std::max(credit - static_cast<int>(packet_count) * kUnlistedPacketCost, -kMaxCredit);
}

size_t TagList::verify_run(std::span<const Block> expected_tags) {
  List& list = lists_[newest_index_];
  const size_t max_count = std::min(expected_tags.size(), list.tag_count - list.next_index);
  const uint8_t* entry = &list.tags[list.next_index * kListedTagBytes];
  size_t count = 0;
  for (; count < max_count && is_listed_tag(entry, expected_tags[count]); ++count) entry += kListedTagBytes;
  list.next_index = list.next_index + count < list.tag_count ? list.next_index + count : 0;
  earn_credit(count);
  return count;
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
  if (unlisted_credit_ >= 0 || uncovered_credit_ >= 0) return false;
  unlisted_credit_ = uncovered_credit_ = kMaxCredit;
  return true;
}

}  // namespace feedrelay
