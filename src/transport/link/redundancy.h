// Copies and parity for packets whose slots leave too few repair rounds.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "core/wire/packet.h"
#include "transport/link/path_set.h"

namespace feedrelay {

using PathCounters = std::array<size_t, kMaxPaths>;

// How many times to send a repair now, if `later_rounds` more rounds, at least one, fit before its slot and each copy
// is lost with probability `loss`. It spends copies as late as possible, because few packets reach the last rounds.
size_t count_repair_copies(int64_t later_rounds, double loss);
// How many datagrams beyond `packet_count` a block needs, so that `packet_count` of them almost certainly arrive.
// `burst_length` is the mean number of consecutive lost packets.
size_t count_spare_rows(size_t packet_count, double loss, double burst_length = 1);
// Returns the fewest rows per path such that, with `sent_counts`, `required_count` datagrams remain after the cut of
// any one of `paths`. A single path is assumed to work.
PathCounters distribute_rows(const PathList& paths, const PathCounters& sent_counts, size_t required_count);

// The redundancy of one link.
class RedundancySender {
 public:
  using PacketSpan = std::span<const Packet* const>;
  using SendFunction = std::function<void(Instant now, uint8_t path_index, PacketSpan packets)>;

  // Packets of one epoch that the link has just sent.
  struct Transmission {
    PacketSpan packets;
    uint8_t path_index = 0;
    bool is_repair = false;
    Duration time_left{};    // To the earliest slot, less the delay of this and the remaining hops.
    bool is_behind = false;  // The link is waiting for its pacing rate.
    // The worker lacks CPU time, and a send costs as much as 20 packets do. Copies then wait for the next batch.
    bool saves_sends = false;
  };

  // `paths`, `load` and `policy` outlive this object.
  RedundancySender(PathSet& paths, const LinkLoad& load, const LinkPolicy& policy, SendFunction send)
      : paths_(paths), load_(load), policy_(policy), send_(std::move(send)) {}

  void protect_packets(Instant now, const Transmission& transmission);
  // At most `max_count` copies that wait for a batch on this path. The caller sends them.
  std::vector<PacketRef> take_copies(Instant now, uint8_t path_index, size_t max_count);
  void handle_timers(Instant now);
  Instant get_deadline() const;

 private:
  // Collects packets, because a larger block needs fewer spare rows per packet.
  struct OpenBlock {
    std::vector<PacketRef> packets;  // Sorted by sequence number.
    PathCounters sent_counts{};
    Instant close_time = kNever;
    Instant last_send_time = kNever;  // Later rows would miss the earliest slot.

    bool can_add(const Packet& packet) const;
  };
  struct DelayedSend {
    uint8_t path_index = 0;
    bool is_small = false;  // It protects a few packets.
    bool awaits_batch = false;
    Instant expiry;
    std::vector<PacketRef> packets;
  };

  int64_t count_later_rounds(const Transmission& transmission) const;
  bool replaces_second_path() const;
  PathList send_on_other_paths(Instant now, const Transmission& transmission, int64_t later_rounds);
  void schedule_copies(Instant now, const Transmission& transmission, size_t copy_count);
  void add_to_blocks(Instant now, const Transmission& transmission, const PathList& used_paths);
  PathList select_parity_paths(Duration time_left) const;
  void close_block(Instant now, const OpenBlock& block);
  void send_within_budget(Instant now, const DelayedSend& send);

  PathSet& paths_;
  const LinkLoad& load_;
  const LinkPolicy& policy_;
  SendFunction send_;
  std::vector<OpenBlock> blocks_;
  std::multimap<Instant, DelayedSend> delayed_sends_;
  std::array<TokenBucket, kMaxPaths> budgets_;
};

}  // namespace feedrelay
