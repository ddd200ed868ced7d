// Collects the packets of the live path into runs, so that repaired holes do not fragment the log.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "archive/storage/packet_run.h"
#include "roles/relay/relay.h"

namespace feedrelay {

// Thread-safe. The lock is held only to append a packet and to move runs out.
class LiveRecorder final : public FeedTap {
 public:
  // How often to call take_runs. It is also the interval of group commits.
  static constexpr Duration kCollectInterval = 100ms;

  struct StreamRun {
    StreamKey stream;
    PacketRun run;
    std::optional<EpochCut> cut;
    std::optional<Sequence> epoch_start;
  };

  void on_packet(Instant now, const std::string& feed, const PacketHeader& header, Bytes payload) override;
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
  struct Piece {
    PacketRun run;
    int wait_count = 0;  // Calls of take_runs.
  };
  struct Stream {
    std::map<Sequence, Piece> pieces;  // By first sequence number.
    std::optional<EpochCut> cut;
    std::optional<Sequence> epoch_start;
    Sequence first_sequence = kEndOfSequences;
    Sequence next_sequence = 0;
    int idle_count = 0;
    size_t taken_bytes = 0;  // By the last take_runs.
  };

  mutable std::mutex mutex_;
  std::map<std::string, std::map<EpochId, Stream>> feeds_;
  size_t buffered_bytes_ = 0;
  uint64_t dropped_count_ = 0;
};

}  // namespace feedrelay
