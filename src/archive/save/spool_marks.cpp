#include "archive/save/spool_marks.h"

#include <algorithm>

#include "archive/protocol/list_file.h"
#include "core/base/random.h"
#include "core/feed/reference_clock.h"

namespace feedrelay {
namespace {

constexpr const char* kTemporaryFileName = "marks.new";
constexpr const char* kClockFileName = "clocks.v1";
constexpr Duration kLoadRetryDelay = 1s;
constexpr Duration kUpdateInterval = 100ms;
// The error of one comparison with a node's clock, on a path without a queue.
constexpr Duration kClockLeadError = 20ms;
constexpr Duration kMaxStoredClockError = 5ms;
constexpr WallTime kUnknownTimestamp{};  // As EpochBounds::first_timestamp.

}  // namespace

SpoolMarks::SpoolMarks(Disk& disk, std::shared_ptr<const PublicationState> publication)
    : disk_(disk), publication_(std::move(publication)) {
  start_load();
}

void SpoolMarks::start_load() {
  load_time_ = kNever;
  disk_.submit(DiskQueue::kWrite, [this](FileSystem& file_system) {
    return [this, loaded = load_list_file<StoredEpoch>(file_system, kFileName),
            clocks = load_list_file<StoredClock>(file_system, kClockFileName),
            bounds = load_epoch_bounds(file_system)](Instant now) {
      if (loaded && clocks && bounds) {
        adopt_file(*loaded, *clocks);
        adopt_bounds(*bounds);
      } else {
        load_time_ = now + kLoadRetryDelay;
      }
    };
  });
}

void SpoolMarks::adopt_file(const std::vector<StoredEpoch>& stored, const std::vector<StoredClock>& clocks) {
  is_loaded_ = true;
  written_ = stored;
  if (stored.empty()) return;
  last_stored_epoch_ = stored.back().epoch;
  for (Entry& entry : entries_) {
    if (!entry.is_leftover && !entry.marks.predecessor) entry.marks.predecessor = last_stored_epoch_;
  }
  if (!last_epoch_) last_epoch_ = stored.back().epoch;
  for (const StoredEpoch& epoch : stored) {
    EpochMarks& marks = find_or_add_leftover(epoch.epoch).marks;
    marks.predecessor = epoch.predecessor;
    marks.latest_end_time = std::max(marks.latest_end_time, epoch.latest_end_time);
  }
  for (const StoredClock& clock : clocks) {
    const auto entry = std::ranges::find(entries_, clock.epoch, &Entry::epoch);
    if (entry != entries_.end() && publication_ != nullptr &&
        clock.monotonic_clock_id == publication_->monotonic_clock_id)
      entry->clock_offset = clock.offset - publication_->read_clock_lead();
  }
}

void SpoolMarks::adopt_bounds(const std::vector<EpochBounds>& epochs) {
  written_bounds_ = epochs;
  for (const EpochBounds& bounds : epochs) {
    Entry& entry = find_or_add_leftover(bounds.epoch);
    entry.marks.merge({.first_sequence = bounds.sequences.begin,
                       .published_end = bounds.sequences.end,
                       .last_timestamp = bounds.last_timestamp});
    if (bounds.first_timestamp != kUnknownTimestamp) entry.marks.merge({.first_timestamp = bounds.first_timestamp});
    entry.bounds = bounds;
  }
}

void SpoolMarks::record_bounds() {
  for (Entry& entry : entries_) {
    const EpochMarks& marks = entry.marks;
    if (!entry.is_leftover && marks.first_sequence && marks.first_timestamp)
      entry.bounds = {
          entry.epoch, {*marks.first_sequence, marks.published_end}, *marks.first_timestamp, marks.last_timestamp};
  }
}

std::vector<EpochBounds> SpoolMarks::list_bounds() const {
  std::vector<EpochBounds> epochs;
  for (const Entry& entry : entries_) {
    if (entry.bounds) epochs.push_back(*entry.bounds);
  }
  return epochs;
}

void SpoolMarks::write_bounds(Instant now) {
  if (!is_loaded_ || !bounds_write_state_.is_write_due(now, written_bounds_ != list_bounds())) return;
  bounds_write_state_.start_write();
  written_bounds_ = list_bounds();
  disk_.submit(DiskQueue::kRead, [this, bounds = written_bounds_](FileSystem& file_system) {
    return [this, result = store_epoch_bounds(file_system, bounds)](Instant end_time) {
      bounds_write_state_.finish_write(end_time, result);
    };
  });
}

SpoolMarks::Entry& SpoolMarks::find_or_add_leftover(EpochId epoch) {
  const auto entry = std::ranges::find(entries_, epoch, &Entry::epoch);
  if (entry != entries_.end()) return *entry;
  return *entries_.insert(std::ranges::find(entries_, false, &Entry::is_leftover),
                          {epoch, {.is_offered = true, .has_ended = true}, true});
}

void SpoolMarks::add_packet(Instant now, const PacketHeader& header) {
  if (entries_.empty() || entries_.back().epoch != header.epoch) start_epoch(header);
  EpochMarks& marks = entries_.back().marks;
  marks.published_end = header.sequence + 1;
  marks.last_timestamp = header.timestamp;
  stamping_offset_ = header.timestamp.time_since_epoch() - now.time_since_epoch();
}

void SpoolMarks::start_epoch(const PacketHeader& header) {
  end_epoch();
  const std::optional<StampedEpoch> stamped = publication_ != nullptr ? publication_->stamped_epoch : std::nullopt;
  Entry entry{header.epoch,
              {.is_offered = true, .first_sequence = header.sequence, .first_timestamp = header.timestamp}};
  if (stamped) entry.clock_offset = stamped->clock_offset;
  const uint64_t input_run = stamped ? stamped->input_run : 0;
  entry.marks.predecessor = input_run == input_run_ ? last_epoch_ : last_stored_epoch_;
  entries_.push_back(std::move(entry));
  last_epoch_ = header.epoch;
  input_run_ = input_run;
}

void SpoolMarks::end_epoch() {
  if (!entries_.empty()) entries_.back().marks.has_ended = true;
}

void SpoolMarks::add_leftover_epoch(EpochId epoch, const StreamIndex& index, Sequence end) {
  EpochMarks marks{.first_sequence = index.get_epoch_start(), .published_end = end};
  if (const SequenceRange held = index.get_held().get_bounds(); !held.is_empty()) {
    marks.last_timestamp = index.find_entry(held.end - 1)->last_timestamp;
    if (held.begin == index.get_epoch_start()) marks.first_timestamp = index.find_entry(0)->first_timestamp;
  }
  find_or_add_leftover(epoch).marks.merge(marks);
}

void SpoolMarks::add_tentative_epoch(EpochId epoch, const EpochMarks& marks, std::optional<Duration> clock_offset) {
  Entry& entry = find_or_add_leftover(epoch);
  entry.marks.merge(marks);
  if (clock_offset) entry.clock_offset = clock_offset;
}

void SpoolMarks::record_lost_start(EpochId epoch) {
  Entry& entry = find_or_add_leftover(epoch);
  entry.marks.first_sequence = 0;
  entry.bounds = {epoch, {0, entry.marks.published_end}, kUnknownTimestamp, entry.marks.last_timestamp};
}

bool SpoolMarks::release_epoch(EpochId epoch) {
  return std::erase_if(entries_, [&](const Entry& entry) { return entry.epoch == epoch && entry.marks.has_ended; }) > 0;
}

void SpoolMarks::poll(Instant now) {
  if (now >= load_time_) start_load();
  const bool is_open = !entries_.empty() && !entries_.back().marks.has_ended;
  if (is_open) entries_.back().marks.published_time = WallTime{now.time_since_epoch() + stamping_offset_};
  if (publication_ != nullptr && publication_->stamped_epoch && publication_->stamped_epoch->id != last_epoch_)
    end_epoch();
  if (now >= update_time_ + kUpdateInterval) {
    update_time_ = now;
    for (Entry& entry : entries_) measure_clock_leads(entry);
    write_bounds(now);
  }
  const Duration clock_lead = publication_ != nullptr ? publication_->read_clock_lead() : Duration{};
  const bool are_clocks_stale = std::chrono::abs(clock_lead - stored_clock_lead_) > kMaxStoredClockError;
  if (!is_loaded_ || !write_state_.is_write_due(now, written_ != list_stored_epochs() || are_clocks_stale)) return;
  // Uses the read queue, so that its sync does not delay the packets' writes.
  write_state_.start_write();
  written_ = list_stored_epochs();
  stored_clock_lead_ = clock_lead;
  disk_.submit(DiskQueue::kRead, [this, stored = written_, clocks = list_stored_clocks()](FileSystem& file_system) {
    const Result<> clock_result = store_list_file(file_system, kClockFileName, kTemporaryFileName, clocks);
    const Result<> mark_result = store_list_file(file_system, kFileName, kTemporaryFileName, stored);
    return [this, result = mark_result ? clock_result : mark_result](Instant end_time) {
      write_state_.finish_write(end_time, result);
    };
  });
}

void SpoolMarks::measure_clock_leads(Entry& entry) const {
  if (entry.is_leftover || !entry.clock_offset || !publication_->are_timestamps_final) return;
  const Duration offset = *entry.clock_offset + publication_->epochs.at(entry.epoch).timestamp_correction;
  for (const auto& [name, node_offset] : publication_->clock.get_peer_offsets()) {
    const Duration lead = offset - node_offset;
    if (std::chrono::abs(lead) <= 2 * ReferenceClock::kTolerance)
      entry.marks.add_clock_lead({hash_text(name), lead - kClockLeadError, lead + kClockLeadError});
  }
}

std::optional<WallTime> SpoolMarks::read_epoch_clock(Instant now, EpochId epoch, Duration timestamp_correction) const {
  const auto entry = std::ranges::find(entries_, epoch, &Entry::epoch);
  if (entry == entries_.end() || !entry->clock_offset) return {};
  const Duration offset = *entry->clock_offset + timestamp_correction;
  return WallTime{std::clamp(now.time_since_epoch() + offset, Duration{}, kNever.time_since_epoch())};
}

std::vector<SpoolMarks::StoredEpoch> SpoolMarks::list_stored_epochs() const {
  std::vector<StoredEpoch> stored;
  stored.reserve(entries_.size());
  for (const Entry& entry : entries_)
    stored.push_back({entry.epoch, entry.marks.predecessor, entry.marks.latest_end_time});
  return stored;
}

std::vector<SpoolMarks::StoredClock> SpoolMarks::list_stored_clocks() const {
  std::vector<StoredClock> clocks;
  for (const Entry& entry : entries_) {
    if (entry.clock_offset && publication_->monotonic_clock_id != 0)
      clocks.push_back({entry.epoch, publication_->monotonic_clock_id, *entry.clock_offset + stored_clock_lead_});
  }
  return clocks;
}

std::optional<EpochMarks> SpoolMarks::describe_epoch(EpochId epoch, Duration timestamp_correction) const {
  const auto entry = std::ranges::find(entries_, epoch, &Entry::epoch);
  if (entry == entries_.end()) return {};
  EpochMarks marks = entry->marks;
  if (marks.first_timestamp) *marks.first_timestamp += timestamp_correction;
  for (WallTime* time : {&marks.last_timestamp, &marks.published_time}) {
    if (*time != WallTime{}) *time += timestamp_correction;
  }
  return marks;
}

std::vector<EpochId> SpoolMarks::list_ended_epochs() const {
  std::vector<EpochId> epochs;
  for (const Entry& entry : entries_) {
    if (entry.marks.has_ended) epochs.push_back(entry.epoch);
  }
  return epochs;
}

bool SpoolMarks::is_drained() const {
  return list_ended_epochs().empty() && written_bounds_ == list_bounds() && !bounds_write_state_.is_writing() &&
         (!is_loaded_ || is_idle());
}

}  // namespace feedrelay
