// Collects the packets of the live path into runs, so that repaired holes do not fragment the log.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "archive/storage/packet_run.h"
#include "core/wire/media_key.h"
#include "roles/relay/relay.h"

namespace feedrelay {

// It retains the relay's encrypted packets, and decrypts each into its final position once their order is known.
// Thread-safe, except that only one thread may call take_runs.
class LiveRecorder final : public FeedTap {
 public:
  // How often to call take_runs. It is also the interval of group commits.
  static constexpr Duration kCollectInterval = 100ms;

  struct StreamRun {
    StreamKey stream;
    PacketRun run;  // Of at most kMaxWholeRunBytes.
    WallTime last_timestamp;
    std::optional<EpochCut> cut;
    std::optional<Sequence> epoch_start;
  };

  void on_packets(Instant now, const std::string& feed, std::span<const Packet* const> packets,
                  const MediaKey& key) override;
  void on_epoch_start(const std::string& feed, EpochId epoch, Sequence first_sequence) override;
  void on_cut(const std::string& feed, EpochId epoch, const EpochCut& cut) override;
  // Returns the runs that follow the earlier ones without a hole, or that `max_wait_count` earlier calls have held back
  // for its repair.
  std::vector<StreamRun> take_runs(int max_wait_count);
  // True if a packet of `stream` has arrived in the last 1.5 s.
  bool is_receiving(const StreamKey& stream) const;
  // Where it began to receive `stream`, or kEndOfSequences unless is_receiving.
  Sequence find_first_sequence(const StreamKey& stream) const;
  uint64_t get_dropped_count() const;

 private:
  struct Batch {
    PacketList packets;
    MediaKey key;
    size_t wire_bytes = 0;
    int wait_count = 0;  // Calls of take_runs.
  };
  struct Entry {
    Sequence sequence = 0;
    const Packet* packet = nullptr;
    const Batch* batch = nullptr;
  };
  struct Stream {
    // These are guarded by `mutex_`.
    std::vector<Batch> new_batches;
    std::optional<EpochCut> cut;
    std::optional<Sequence> epoch_start;
    Sequence first_sequence = kEndOfSequences;
    // Only take_runs uses these.
    std::deque<Batch> batches;   // The oldest first.
    std::vector<Entry> entries;  // The packets of `batches` that were not taken, by sequence number.
    Sequence next_sequence = 0;
    int idle_count = 0;
  };

  static size_t count_ready_entries(Stream& stream, int max_wait_count);
  static void append_runs(const StreamRun& description, std::span<const Entry> entries, std::vector<StreamRun>& runs);

  mutable std::mutex mutex_;
  std::map<std::string, std::map<EpochId, Stream>> feeds_;
  size_t buffered_bytes_ = 0;
  uint64_t dropped_count_ = 0;
};

}  // namespace feedrelay
