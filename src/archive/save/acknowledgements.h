// Decides from the archives' reports which packets are saved.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "archive/protocol/archive_messages.h"

namespace feedrelay {

using EpochRanges = std::map<EpochId, RangeSet>;

// Two reports are not enough, because the first archive may have lost its disk before the second had the packet. So
// after the second report, the first archive must confirm its own. It is usually the near one, and this costs little.
class Acknowledgements {
 public:
  explicit Acknowledgements(size_t archive_count) : archives_(archive_count) {}

  // Returns packets that are now saved; some may have been returned before. `round_trip` is that archive's.
  EpochRanges add_report(Instant now, size_t archive_index, SaveReport report, Duration round_trip);
  // Call it when the archive's channel closes: it may come back with another disk.
  void forget_archive(size_t archive_index);
  // True, once, if the archive should get an offer at once, so that its answer confirms packets.
  bool take_confirmation_request(size_t archive_index);
  // The oldest of the packets that would be saved if this archive read them again.
  RangeSet select_packets_to_verify(Instant now, size_t archive_index, EpochId epoch) const;
  // The newest report, unless it is too old to count.
  const SaveReport* find_report(Instant now, size_t archive_index) const;

 private:
  // Packets that an archive had reported when another one reported them too.
  struct Pairing {
    Instant time;
    size_t other_index = 0;
    EpochRanges packets;
  };
  struct ArchiveState {
    std::optional<SaveReport> report;
    EpochRanges synced;
    std::deque<Pairing> unconfirmed;
    bool needs_offer = false;
  };

  void add_pairing(size_t archive_index, Pairing pairing);

  std::vector<ArchiveState> archives_;
};

}  // namespace feedrelay
