// The final sequence ranges of a feed's recent epochs. From them, a subscriber reports what it missed in a blackout.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/wire/link_messages.h"

namespace feedrelay {

// Both describe one epoch. A truncation overrides what the epoch's own publisher has announced.
EpochSummary merge_summaries(const EpochSummary& left, const EpochSummary& right);

// Copies share their entries until one changes, and may be used by different threads.
class EpochHistory {
 public:
  static constexpr size_t kMaxEntryCount = 256;

  struct Entry {
    EpochSummary summary;
    uint64_t revision = 0;
  };

  // In ascending order of revision. An entry gets a new revision whenever its range changes.
  std::span<const Entry> get_entries() const { return entries_ ? std::span(*entries_) : std::span<const Entry>{}; }
  const EpochSummary* find_summary(EpochId id) const;

  // Beyond kMaxEntryCount, the entry with the earliest last_slot is dropped.
  void add_summary(const EpochSummary& summary);
  // Adds the entries that `source` has changed since the previous call. `source` is always the same history.
  void add_changes(const EpochHistory& source);

 private:
  std::shared_ptr<const std::vector<Entry>> entries_;
  uint64_t revision_ = 0;
  uint64_t source_revision_ = 0;
};

}  // namespace feedrelay
