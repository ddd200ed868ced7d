// The links, roles and encoder switches of a spool's epochs, and the history from which its next publisher continues.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "archive/save/file_write_state.h"
#include "archive/save/spool_marks.h"

namespace feedrelay {

class SpoolLinks {
 public:
  using CorrectionGetter = std::function<Duration(EpochId epoch)>;

  // Starts to load the file. The owner of `disk` runs its completions, and not after destroying this.
  SpoolLinks(Disk& disk, std::shared_ptr<const PublicationState> publication, uint64_t seed);

  // Copies what the publisher has recorded about the epochs of `marks`, and about the one that it stamps.
  void copy_records(Instant now, const SpoolMarks& marks);
  // Forgets all other epochs, except a leftover one that has the last position, and writes the file if it has changed.
  // `marks` has all leftover epochs. The last position alone is written only if `is_log_empty`: otherwise the next
  // publisher finds it in the log.
  void write_changes(Instant now, const SpoolMarks& marks, const CorrectionGetter& get_timestamp_correction,
                     bool is_log_empty);
  // Repeats a load that an I/O error has prevented.
  void poll(Instant now);

  bool is_loaded() const { return is_loaded_; }
  // True once every change has been written, or has failed to be.
  bool is_idle() const { return !write_state_.is_writing() && !has_changed_; }
  // As the earlier publishers have left it. Set by the first write_changes.
  const std::optional<SpoolHistory>& get_initial_history() const { return initial_history_; }
  // Only the lineage is set.
  EpochMarks describe_epoch(EpochId epoch) const;
  // When describe_epoch last changed for `epoch`.
  Instant get_change_time(EpochId epoch) const;

 private:
  struct LinkedEpoch {
    EpochId epoch{};
    EpochMarks marks;
    bool has_linked_packets = false;  // The history has had it as its last position.
    Instant change_time = kLongAgo;   // That for an earlier publisher's epoch.
    bool is_in_use = false;

    template <class Visitor>
    void visit_fields(Visitor& visit) {
      visit(epoch);
      marks.visit_lineage_fields(visit);
      visit(has_linked_packets);
    }
  };
  struct StoredState {
    SpoolHistory history;
    std::vector<LinkedEpoch> epochs;

    template <class Visitor>
    void visit_fields(Visitor& visit) {
      visit(history.spool_id, history.last_position, history.last_timestamp, epochs);
    }
  };

  void start_load();
  // The one that the publisher stamps, until it has the last position. The marks then tell whether it is in use.
  std::optional<EpochId> find_starting_epoch() const;
  void copy_record(Instant now, EpochId epoch);
  void advance_position(LinkedEpoch& linked, const EpochMarks& marks, const CorrectionGetter& get_timestamp_correction);
  void start_write(Instant now);

  Disk& disk_;
  const std::shared_ptr<const PublicationState> publication_;
  SpoolHistory history_;
  std::optional<SpoolHistory> initial_history_;
  std::map<EpochId, LinkedEpoch> epochs_;
  bool is_loaded_ = false;
  Instant load_time_ = kNever;  // Of the next attempt.
  FileWriteState write_state_;
  bool has_changed_ = false;   // Since the last write, apart from the end of the last position.
  bool has_advanced_ = false;  // That end.
  Instant write_time_ = kLongAgo;
};

}  // namespace feedrelay
