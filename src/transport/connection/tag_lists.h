// A per-peer tag inside every datagram makes the kernel copy a batch once for each peer. A tag list is a control
// frame that carries the tags of the packets behind it, so that they can leave straight from the packet memory.
// journal/connections.md has the format, and journal/zero-copy.md the measurements.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "core/wire/datagram.h"
#include "transport/connection/batch_sizes.h"
#include "transport/connection/connection.h"

namespace feedrelay {

inline constexpr size_t kListedTagBytes = 14;
// A list precedes each send, and covers the next send too; the last one covers the first. So a batch of several sends
// survives the loss of one list.
inline constexpr size_t kMaxListedPackets = 2 * kPacketsPerSend;

// True if `packets` are enough to pay for a list, and have the size of one, so that they share its UDP GSO send.
bool can_list_packets(std::span<const Packet* const> packets);

// Writes the frame for the send of a batch with `tags` that starts at `first_index`, and advances the connection's
// `next_number`.
void write_tag_list(std::span<const Block> tags, size_t first_index, uint16_t& next_number,
                    std::array<uint8_t, kMaxMessageBytes>& frame);

// The last two lists that a connection has received, and the packets that wait for a later one.
class TagList {
 public:
  explicit TagList(uint64_t& unlisted_count) : unlisted_count_(unlisted_count) {}

  // Returns false, and keeps its lists, if `frame` is no tag list.
  bool read_frame(Bytes frame);
  // Returns how many of `expected_tags`, from the first on, are the next entries of the newest list.
  size_t verify_run(std::span<const Block> expected_tags);
  // True if a list has `expected_tag`. Otherwise `packet` waits.
  bool verify_packet(const Packet& packet, const Block& expected_tag);
  // Returns the waiting packets that a list has. Drops those that have waited for a whole batch.
  std::vector<PacketRef> take_listed_packets();
  // True once after too many packets have arrived without their list, as they do on a path that reorders. Anyone can
  // forge such packets, so the numbers of the lists must show that as many were left uncovered.
  bool take_pause_request();

 private:
  // Each listed packet earns 1. So 1% of the packets may be unlisted, and the packets of three lists in a row.
  static constexpr int kUnlistedPacketCost = 100;
  static constexpr int kMaxCredit = 3 * kPacketsPerSend * kUnlistedPacketCost;

  struct WaitingPacket {
    Buffer body;  // A Packet would retain its whole chunk of packet memory.
    Block expected_tag{};
    size_t list_count = 0;  // Of the lists that did not have it.
  };

  struct List {
    size_t tag_count = 0;
    size_t next_index = 0;
    std::array<uint8_t, kMaxListedPackets * kListedTagBytes> tags{};

    bool find_tag(const Block& tag);
  };

  static void charge_credit(int& credit, size_t packet_count);
  bool find_tag(const Block& tag);
  void earn_credit(size_t packet_count);
  void count_unlisted_packet();

  uint64_t& unlisted_count_;
  std::vector<WaitingPacket> waiting_packets_;
  uint16_t next_number_ = 0;
  int unlisted_credit_ = kMaxCredit;
  int uncovered_credit_ = kMaxCredit;
  size_t newest_index_ = 0;
  std::array<List, 2> lists_;
};

}  // namespace feedrelay
