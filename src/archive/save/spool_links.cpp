#include "archive/save/spool_links.h"

#include "archive/protocol/list_file.h"
#include "core/base/random.h"

namespace feedrelay {
namespace {

constexpr const char* kFileName = "links.v1";
constexpr const char* kTemporaryFileName = "links.new";
constexpr Duration kLoadRetryDelay = 1s;
// A slow input empties the log after every packet.
constexpr Duration kMinPositionInterval = 1s;

}  // namespace

SpoolLinks::SpoolLinks(Disk& disk, std::shared_ptr<const PublicationState> publication, uint64_t seed)
    : disk_(disk), publication_(std::move(publication)), history_{.spool_id = hash_text(kFileName, seed) | 1} {
  start_load();
}

void SpoolLinks::start_load() {
  load_time_ = kNever;
  disk_.submit(DiskQueue::kWrite, [this](FileSystem& file_system) {
    return [this, loaded = load_list_file<StoredState>(file_system, kFileName)](Instant now) {
      if (!loaded) {
        load_time_ = now + kLoadRetryDelay;
        return;
      }
      is_loaded_ = true;
      if (loaded->empty()) return;
      history_ = loaded->front().history;
      for (const LinkedEpoch& linked : loaded->front().epochs) epochs_.try_emplace(linked.epoch, linked);
    };
  });
}

void SpoolLinks::poll(Instant now) {
  if (now >= load_time_) start_load();
}

void SpoolLinks::copy_records(Instant now, const SpoolMarks& marks) {
  if (publication_ == nullptr) return;
  marks.visit_epochs([&](EpochId epoch, const EpochMarks& /*epoch_marks*/) { copy_record(now, epoch); });
  if (const std::optional<EpochId> epoch = find_starting_epoch()) copy_record(now, *epoch);
}

std::optional<EpochId> SpoolLinks::find_starting_epoch() const {
  if (publication_ == nullptr || !publication_->stamped_epoch) return {};
  const EpochId epoch = publication_->stamped_epoch->id;
  return history_.last_position && history_.last_position->epoch == epoch ? std::nullopt : std::optional(epoch);
}

void SpoolLinks::copy_record(Instant now, EpochId epoch) {
  const auto found = publication_->epochs.find(epoch);
  if (found == publication_->epochs.end()) return;
  const EpochRecord& record = found->second;
  LinkedEpoch& linked = epochs_.try_emplace(epoch, LinkedEpoch{epoch}).first->second;
  const EpochMarks recorded{.link = record.link,
                            .role = record.role,
                            .encoder_switch_sequences = record.encoder_switch_sequences,
                            .is_same_stream = record.is_same_stream};
  if (linked.marks.has_lineage_of(recorded)) return;
  linked.marks.merge(recorded);
  linked.change_time = now;
  has_changed_ = true;
}

void SpoolLinks::write_changes(Instant now, const SpoolMarks& marks, const CorrectionGetter& get_timestamp_correction,
                               bool is_log_empty) {
  if (!is_loaded_) return;
  if (!initial_history_) {
    marks.visit_epochs([&](EpochId epoch, const EpochMarks& epoch_marks) {
      if (epochs_.contains(epoch) && epochs_.at(epoch).change_time == kLongAgo)
        advance_position(epochs_.at(epoch), epoch_marks, get_timestamp_correction);
    });
    initial_history_ = history_;
    initial_history_->is_lower_bound = history_.last_position && epochs_.contains(history_.last_position->epoch);
  }
  marks.visit_epochs([&](EpochId epoch, const EpochMarks& epoch_marks) {
    const auto linked = epochs_.find(epoch);
    if (linked == epochs_.end()) return;
    linked->second.is_in_use = true;
    if (std::optional<EpochLink>& link = linked->second.marks.link; link && link->spool_id == 0)
      link->spool_id = history_.spool_id;
    advance_position(linked->second, epoch_marks, get_timestamp_correction);
  });
  if (const std::optional<EpochId> epoch = find_starting_epoch(); epoch && epochs_.contains(*epoch))
    epochs_.at(*epoch).is_in_use = true;
  // The file lacks the epoch of the last position only if that one's own publisher has saved its end.
  if (initial_history_->is_lower_bound && history_.last_position->epoch == initial_history_->last_position->epoch)
    epochs_.at(history_.last_position->epoch).is_in_use = true;
  for (auto linked = epochs_.begin(); linked != epochs_.end();) {
    const bool is_kept = std::exchange(linked->second.is_in_use, false);
    has_changed_ |= !is_kept;
    linked = is_kept ? std::next(linked) : epochs_.erase(linked);
  }
  const bool is_position_due = has_advanced_ && is_log_empty && now >= write_time_ + kMinPositionInterval;
  if (write_state_.is_write_due(now, has_changed_ || is_position_due)) start_write(now);
}

// An epoch without packets after its link never reaches an archive, so it must not become a parent.
void SpoolLinks::advance_position(LinkedEpoch& linked, const EpochMarks& marks,
                                  const CorrectionGetter& get_timestamp_correction) {
  const std::optional<EpochLink>& link = linked.marks.link;
  if (!link || marks.published_end <= link->first_sequence) return;
  std::optional<StreamPosition>& position = history_.last_position;
  if (!std::exchange(linked.has_linked_packets, true)) {
    position = {linked.epoch, link->first_sequence};
    has_changed_ = true;
  }
  if (!position || position->epoch != linked.epoch || position->end >= marks.published_end) return;
  position->end = marks.published_end;
  history_.last_timestamp = marks.last_timestamp + get_timestamp_correction(linked.epoch);
  has_advanced_ = true;
}

// Uses the read queue, so that its sync does not delay the packets' writes.
void SpoolLinks::start_write(Instant now) {
  write_state_.start_write();
  has_changed_ = has_advanced_ = false;
  write_time_ = now;
  StoredState state{history_};
  for (const auto& [epoch, linked] : epochs_) state.epochs.push_back(linked);
  disk_.submit(DiskQueue::kRead, [this, states = std::vector{std::move(state)}](FileSystem& file_system) {
    return [this, result = store_list_file(file_system, kFileName, kTemporaryFileName, states)](Instant end_time) {
      write_state_.finish_write(end_time, result);
    };
  });
}

EpochMarks SpoolLinks::describe_epoch(EpochId epoch) const {
  const auto linked = epochs_.find(epoch);
  return linked != epochs_.end() ? linked->second.marks : EpochMarks{};
}

Instant SpoolLinks::get_change_time(EpochId epoch) const {
  const auto linked = epochs_.find(epoch);
  return linked != epochs_.end() ? linked->second.change_time : kLongAgo;
}

}  // namespace feedrelay
