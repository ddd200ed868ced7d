// Extra copies of packets whose slots leave too few repair rounds.
#pragma once

#include <span>
#include <vector>

#include "base/units.h"
#include "wire/packet.h"

namespace feedrelay {

// How many times to send a packet now, if `later_rounds` more repair rounds fit before its slot and each copy is lost
// with probability `loss`. It aims at a residual loss of 1e-13, and spends copies as late as possible, because few
// packets reach the last rounds.
size_t count_copies(int64_t later_rounds, double loss, bool is_repair);

// Holds copies back, so that one burst of loss does not take them all.
class CopyQueue {
 public:
  struct Entry {
    Instant due_time;
    Duration spacing{};
    size_t remaining_count = 0;
    size_t path_rank = 0;  // Advances with each copy, so that the copies take the paths in turn.
    std::vector<PacketRef> packets;
  };

  // Schedules `count` copies of `packets`, spread over the first half of `time_left`.
  void add(Instant now, std::span<const Packet* const> packets, size_t count, Duration time_left);
  Instant get_deadline() const { return deadline_; }

  // Calls send(path_rank, packets) for each copy that is due.
  template <class Send>
  void send_due_copies(Instant now, const Send& send) {
    if (now < deadline_) return;
    deadline_ = kNever;
    std::vector<const Packet*> packets;
    for (Entry& entry : entries_) {
      if (entry.due_time <= now) {
        packets.clear();
        for (const PacketRef& packet : entry.packets) packets.push_back(packet.get());
        if (now < entry.due_time + entry.spacing * static_cast<int64_t>(entry.remaining_count))
          send(++entry.path_rank, packets);
        entry.due_time += entry.spacing;
        --entry.remaining_count;
      }
      if (entry.remaining_count > 0) deadline_ = std::min(deadline_, entry.due_time);
    }
    std::erase_if(entries_, [](const Entry& entry) { return entry.remaining_count == 0; });
  }

 private:
  std::vector<Entry> entries_;
  Instant deadline_ = kNever;
};

}  // namespace feedrelay
