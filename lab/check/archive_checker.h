// Judges saving and replay against the lab's record and clock. One thread calls it; every `now` is true time.
#pragma once

#include <vector>

#include "core/base/bytes.h"
#include "core/wire/packet.h"
#include "lab/check/excuses.h"
#include "lab/check/publication_record.h"
#include "lab/check/totals.h"

namespace feedrelay::lab {

struct ArchiveTotals {
  uint64_t saved_packets = 0;
  uint64_t unsaved_packets = 0;
  uint64_t lost_packets = 0;
  uint64_t replay_errors = 0;
  Histogram save_lag;
  FailureLog failures;
};

class ArchiveChecker {
 public:
  // Both arguments outlive the checker.
  ArchiveChecker(const Plan& plan, const PublicationRecord& record);

  // The publisher of `feed_index` was told that `range` is saved. Ranges may repeat and overlap.
  void on_saved(Duration now, size_t feed_index, EpochId epoch, SequenceRange range);
  // True if every packet that can still be saved is saved.
  bool is_saving_complete() const;

  // Returns the replay's ID. It must return every packet of the feed that is saved at `now`. What a replay that
  // begins after the last slot omits is lost.
  size_t begin_replay(Duration now, size_t feed_index);
  // Calls for different replays may run on different threads, between calls of the other functions.
  void on_replay_packet(Duration now, size_t replay_id, const PacketHeader& header, Bytes payload);
  // `error` is empty if the replay claims to be complete.
  void end_replay(Duration now, size_t replay_id, const std::string& error);

  ArchiveTotals finish(Duration now);

 private:
  struct Replay {
    size_t feed_index = 0;
    Duration begin_time{};
    PacketIndex next_index = 0;
    std::vector<SequenceRange> skipped_ranges;  // Packet indexes.
    uint64_t error_count = 0;
    std::string first_error;
    bool has_ended = false;
  };

  struct Feed {
    std::vector<Duration> save_times;  // By packet index.
    std::vector<bool> is_lost;
    std::vector<ExcuseWindow> outages;
    std::vector<ExcuseWindow> live_outages;  // In which the live path may not reach two archives.

    Duration get_save_time(PacketIndex index) const { return index < save_times.size() ? save_times[index] : kForever; }
  };

  std::vector<ExcuseWindow> find_outages(size_t feed_index, bool includes_publishers) const;
  Duration get_replay_due_time(size_t feed_index, PacketIndex index) const;
  SequenceRange find_unsaved_packets(size_t feed_index) const;
  void add_failure(const std::string& kind, Duration now, size_t feed_index, SequenceRange packets,
                   std::string_view message);

  const Plan& plan_;
  const PublicationRecord& record_;
  std::vector<Feed> feeds_;
  std::vector<Replay> replays_;
  ArchiveTotals totals_;
};

}  // namespace feedrelay::lab
