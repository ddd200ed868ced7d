#include "archive/save/spool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace feedrelay {
namespace {

constexpr uint64_t kSegmentBytes = uint64_t{4} << 20;
// SIGKILL loses at most the input of this interval, and only if the live path did not carry it either.
constexpr Duration kCommitInterval = 10ms;
// Twice the usual time to save a packet across an ocean, and short enough to save within 5 s without the live path.
constexpr Duration kOverdueAge = 1500ms;
constexpr Duration kSyncLag = 2s;
constexpr Duration kMaxUnsyncedLag = 10s;
constexpr Duration kSyncInterval = 1s;
// Two intervals of the archives' reports. The live path has then stopped, and is not just late.
constexpr Duration kLiveStallTimeout = 500ms;
constexpr Duration kOnlyCopySyncInterval = 50ms;
constexpr Duration kDiscardAlarmHoldTime = 10min;
// How long a packet that the spool does not have may still be acknowledged, because the live path carried it.
constexpr Duration kAbandonInterval = 1min;
constexpr Duration kFullAlarmHoldTime = 2s;
constexpr Duration kStallTimeout = 2s;
// A publisher that has started passes on its first input within this time, whether or not an ingest answers.
constexpr Duration kMaxFirstInputDelay = 2s;
// Above the longest lead of a standby's input.
constexpr Duration kMaxAheadTime = 1min;
// The resolution of the save lag.
constexpr Duration kArrivalInterval = 100ms;
constexpr size_t kMaxOfferedEpochs = 32;
// Longer than it takes to save an offered packet across an ocean.
constexpr Duration kRotationInterval = 3s;
constexpr size_t kMaxOfferedRanges = 32;
constexpr size_t kMaxOfferedSavedRanges = 8;
// A merge with a lossy leg writes each packet twice, and only whole segments are freed. So undecided input uses only
// this part of the spool, and a backlog loses at most half of that.
constexpr uint64_t kUndecidedSpaceDivisor = 16;
// A smaller change of the host's clock is not worth a write of the epoch records.
constexpr Duration kMinClockStep = 100ms;

// Fills the smallest gaps until kMaxOfferedRanges remain. An archive usually holds those packets, and skips them.
RangeSet merge_closest_ranges(RangeSet packets) {
  const std::vector<SequenceRange>& ranges = packets.get_ranges();
  if (ranges.size() <= kMaxOfferedRanges) return packets;
  std::vector<SequenceRange> gaps;
  for (size_t index = 1; index < ranges.size(); ++index) gaps.push_back({ranges[index - 1].end, ranges[index].begin});
  std::ranges::nth_element(gaps, gaps.begin() + kMaxOfferedRanges - 1, std::greater{},
                           [](SequenceRange gap) { return std::pair(gap.get_size(), gap.begin); });
  RangeSet merged{packets.get_bounds()};
  for (const SequenceRange& gap : std::span(gaps).first(kMaxOfferedRanges - 1)) merged.remove(gap);
  return merged;
}

}  // namespace

Spool::Spool(std::string feed, std::unique_ptr<Disk> disk, uint64_t max_bytes, uint64_t seed,
             std::shared_ptr<const PublicationState> publication, WallTime not_before)
    : feed_(std::move(feed)),
      max_bytes_(max_bytes),
      not_before_(not_before),
      publication_(std::move(publication)),
      disk_(std::move(disk)),
      record_file_(disk_),
      marks_(disk_, publication_),
      links_(disk_, publication_, seed),
      log_(disk_, {std::min(kSegmentBytes, max_bytes / 4), kCommitInterval, Durability::kBuffered, max_bytes}, seed),
      tentative_(feed_, log_, not_before) {}

void Spool::add_packet(Instant now, const PacketHeader& header, Bytes payload) {
  if (header.epoch != current_epoch_ || header.sequence != next_sequence_) append_batch(now);
  if (header.epoch != ahead_epoch_) discard_ahead_packets();
  if (std::exchange(current_epoch_, header.epoch) != header.epoch) {
    added_epochs_.insert(header.epoch);
    epoch_start_ = header.sequence;
    epoch_start_time_ = now;
    epoch_bytes_ = 0;
    received_end_ = live_end_ = 0;
  }
  marks_.add_packet(now, header);
  epoch_bytes_ += payload.size();
  next_sequence_ = header.sequence + 1;
  last_timestamp_ = header.timestamp;
  source_clock_offset_ = header.timestamp.time_since_epoch() - now.time_since_epoch();
  unsaved_[header.epoch].add(SequenceRange{header.sequence, next_sequence_});
  if (arrivals_.empty() || arrivals_.back().epoch != header.epoch || now >= arrivals_.back().time + kArrivalInterval)
    arrivals_.push_back({now, header.epoch, {header.sequence, next_sequence_}});
  arrivals_.back().range.end = next_sequence_;
  if (batch_.get_range().is_empty()) batch_.reserve_bytes(previous_batch_bytes_ + kMaxPayloadBytes);
  batch_.append(PacketRecord::from_header(header, payload));
}

void Spool::append_batch(Instant now) {
  const uint64_t packet_count = batch_.get_range().get_size();
  if (packet_count == 0) return;
  previous_batch_bytes_ = batch_.get_byte_size();
  if (log_.append({feed_, *current_epoch_}, epoch_start_, std::exchange(batch_, {}))) return;
  refused_count_ += packet_count;
  refusal_time_ = now;
}

// The log skips these packets when add_packet appends them again, unless it has refused or dropped them.
void Spool::write_ahead(const PacketHeader& header, Bytes payload, bool is_keyframe_final) {
  if (header.epoch != ahead_epoch_) {
    discard_ahead_packets();
    ahead_epoch_ = header.epoch;
    ahead_epoch_start_ = header.epoch == current_epoch_ ? epoch_start_ : header.sequence;
    added_epochs_.insert(header.epoch);
  }
  ahead_timestamp_ = header.timestamp;
  const PacketRecord record = PacketRecord::from_header(header, payload);
  if (is_keyframe_final) {
    if (ahead_batch_.get_range().end != header.sequence) append_ahead_batch();
    return ahead_batch_.append(record);
  }
  PacketRun run;
  run.append(record);
  log_.append(get_provisional_stream(header.epoch), ahead_epoch_start_, std::move(run));
}

// A standby that does not record has no packet in its epoch. A timestamp that may be corrected would need a record.
void Spool::add_undecided_packet(Instant arrival_time, Bytes payload, bool is_keyframe) {
  if (publication_ == nullptr || !publication_->are_timestamps_final) return;
  if (log_.get_index().get_file_bytes() > max_bytes_ / kUndecidedSpaceDivisor) return;
  const std::optional<StampedEpoch>& stamped = publication_->stamped_epoch;
  if (!stamped || stamped->id != current_epoch_) return;
  undecided_.add_packet(
      {stamped->id, 0, WallTime{arrival_time.time_since_epoch() + stamped->clock_offset}, is_keyframe}, payload);
}

void Spool::write_undecided_packets() {
  const bool is_stamping = !is_finished_ && publication_ != nullptr && publication_->stamped_epoch &&
                           publication_->stamped_epoch->id == current_epoch_;
  undecided_.write_packets(is_stamping ? current_epoch_ : std::nullopt, last_timestamp_);
}

void Spool::append_ahead_batch() {
  if (!ahead_batch_.get_range().is_empty())
    log_.append({feed_, *ahead_epoch_}, ahead_epoch_start_, std::exchange(ahead_batch_, {}));
}

void Spool::discard_ahead_packets() {
  if (!ahead_epoch_) return;
  const EpochId epoch = *std::exchange(ahead_epoch_, std::nullopt);
  ahead_batch_ = {};
  remove_released_packets({feed_, epoch});
  remove_released_packets(get_provisional_stream(epoch));
}

RangeSet Spool::get_ahead_range(EpochId epoch) const {
  if (epoch != ahead_epoch_) return {};
  return RangeSet{SequenceRange{epoch == current_epoch_ ? next_sequence_ : 0, kEndOfSequences}};
}

RangeSet Spool::get_kept_packets(EpochId epoch) const {
  RangeSet packets = get_ahead_range(epoch);
  if (const auto unsaved = unsaved_.find(epoch); unsaved != unsaved_.end()) packets.add(unsaved->second);
  return packets;
}

void Spool::remove_released_packets(const StreamKey& stream) {
  log_.remove(stream, log_.get_index().get_stream(stream).get_held().get_difference(get_kept_packets(stream.epoch)));
}

RangeSet Spool::select_unsaved(EpochId epoch, const RangeSet& ranges) const {
  const auto unsaved = unsaved_.find(epoch);
  return unsaved == unsaved_.end() ? RangeSet{} : unsaved->second.get_intersection(ranges);
}

RangeSet Spool::release_packets(EpochId epoch, const RangeSet& ranges) {
  const auto unsaved = unsaved_.find(epoch);
  if (unsaved == unsaved_.end()) return {};
  RangeSet released = unsaved->second.get_intersection(ranges);
  unsaved->second.remove(released);
  has_released_earlier_epoch_ |= epoch != current_epoch_ && !released.is_empty();
  if (unsaved->second.is_empty()) unsaved_.erase(unsaved);
  for (const StreamKey& stream : {StreamKey{feed_, epoch}, get_provisional_stream(epoch)}) {
    if (!released.get_intersection(log_.get_pending(stream)).is_empty())
      log_.discard_queued(stream, get_kept_packets(epoch));
    log_.remove(stream, released);
  }
  while (!arrivals_.empty() && select_unsaved(arrivals_.front().epoch, {arrivals_.front().range}).is_empty())
    arrivals_.pop_front();
  return released;
}

void Spool::note_live_end(Instant now, EpochId epoch, Sequence end) {
  if (epoch != current_epoch_ || end <= live_end_) return;
  live_end_ = end;
  live_progress_time_ = now;
}

void Spool::release_end(EpochId epoch) {
  if (!unsaved_.contains(epoch)) has_released_earlier_epoch_ |= marks_.release_epoch(epoch);
}

void Spool::run_completions(Instant now, WallTime wall_time) {
  start_time_ = std::min(start_time_, now);
  disk_.run_completions(now);
  has_adopted_ = log_.is_open() && record_file_.is_loaded() && links_.is_loaded();
  if (has_adopted_) adopt_recovered_epochs(now, wall_time);
  if (publication_ != nullptr) {
    const Duration host_offset = wall_time.time_since_epoch() - now.time_since_epoch();
    update_provisional_clock(host_offset);
    count_discarded_input(now, wall_time);
    if (has_adopted_) finalize_leftover_epochs(host_offset, wall_time);
  }
  if (has_adopted_) adopt_tentative_epochs(now, wall_time);
  links_.copy_records(now, marks_);
  // A packet can be released while its write is still under way.
  for (const StreamKey& stream : log_.take_changed_streams()) {
    const bool is_written = added_epochs_.contains(stream.epoch) || restored_epochs_.contains(stream.epoch);
    if (is_written && (stream.feed == feed_ || stream.feed == provisional_feed_)) remove_released_packets(stream);
  }
}

WallTime Spool::find_last_spooled_time(EpochId epoch) const {
  WallTime time;
  for (const StreamKey& stream : {StreamKey{feed_, epoch}, get_provisional_stream(epoch)}) {
    const StreamIndex& index = log_.get_index().get_stream(stream);
    if (const SequenceRange held = index.get_held().get_bounds(); !held.is_empty())
      time = std::max(time, index.find_entry(held.end - 1)->last_timestamp);
  }
  return time;
}

void Spool::adopt_recovered_epochs(Instant now, WallTime wall_time) {
  const std::map<StreamKey, RangeSet> recovered = log_.take_recovered_packets();
  if (recovered.empty()) return;
  for (const auto& [stream, packets] : recovered) {
    if (undecided_.is_undecided_stream(stream)) undecided_.restore_stream(stream, find_last_spooled_time(stream.epoch));
    if (stream.feed != feed_ && stream.feed != provisional_feed_) continue;
    if (stream.feed == provisional_feed_) restore_provisional_packets(stream.epoch, packets);
    const StreamIndex& index = log_.get_index().get_stream(stream);
    if (TentativeEpochs::is_tentative(index)) {
      tentative_.add_leftover_epoch(stream.epoch);
    } else {
      marks_.add_leftover_epoch(stream.epoch, index, packets.get_bounds().end);
      add_earlier_packets(now, stream, packets, wall_time);
    }
  }
  std::ranges::stable_sort(arrivals_, {}, &Arrival::time);
}

// The caller sorts `arrivals_` afterwards.
void Spool::add_earlier_packets(Instant now, const StreamKey& stream, const RangeSet& packets, WallTime wall_time) {
  unsaved_[stream.epoch].add(packets);
  const IndexEntry* const first = log_.get_index().get_stream(stream).find_entry(packets.get_bounds().begin);
  const Duration age =
      first != nullptr ? wall_time - first->first_timestamp - get_timestamp_correction(stream.epoch) : Duration{};
  arrivals_.push_front({now - std::max(age, Duration{}), stream.epoch, packets.get_bounds()});
}

// Removed packets can reappear after a restart, so only its record shows that a tentative epoch was not discarded.
void Spool::adopt_tentative_epochs(Instant now, WallTime wall_time) {
  const auto find_record = [&](EpochId epoch, bool is_leftover) {
    const bool has_record = is_leftover ? record_file_.get_records().contains(epoch) : is_own(epoch);
    return has_record || undecided_.is_restored(epoch) ? std::optional(get_record(epoch)) : std::nullopt;
  };
  const std::optional<EpochId> waiting_epoch = publication_ != nullptr ? publication_->waiting_epoch : std::nullopt;
  const Duration clock_lag =
      tentative_.is_empty() ? Duration{} : measure_clock_lag(wall_time.time_since_epoch() - now.time_since_epoch());
  for (const auto& [epoch, packets, marks, granted_count] :
       tentative_.take_decisions(now, find_record, waiting_epoch, clock_lag)) {
    discarded_granted_count_ += granted_count;
    if (granted_count > 0) granted_discard_time_ = now;
    if (packets.is_empty()) {
      release_end(epoch);
      continue;
    }
    std::optional<Duration> clock_offset;
    if (is_own(epoch) && publication_->stamped_epoch)
      clock_offset = publication_->stamped_epoch->clock_offset - get_timestamp_correction(epoch);
    marks_.add_tentative_epoch(epoch, marks, clock_offset);
    // An earlier publisher can have saved the start only if it knew the time.
    if (!marks.first_sequence && (is_own(epoch) || finalized_records_.contains(epoch))) marks_.record_lost_start(epoch);
    add_earlier_packets(now, {feed_, epoch}, packets, wall_time);
    std::ranges::stable_sort(arrivals_, {}, &Arrival::time);
  }
}

// How far the host's clock is behind most nodes, if that is too little for them to outvote it.
Duration Spool::measure_clock_lag(Duration host_offset) const {
  if (publication_ == nullptr || publication_->clock.get_peer_offsets().empty()) return {};
  std::vector<Duration> lags;
  for (const auto& [name, offset] : publication_->clock.get_peer_offsets()) lags.push_back(offset - host_offset);
  std::ranges::sort(lags);
  const Duration lag = lags[(lags.size() - 1) / 2];
  return lag > kMinClockStep && lag <= ReferenceClock::kTolerance ? lag : Duration{};
}

void Spool::count_discarded_input(Instant now, WallTime wall_time) {
  const uint64_t count = publication_->discarded_early_count - seen_early_count_;
  if (count == 0) return;
  seen_early_count_ += count;
  const Duration lag = measure_clock_lag(wall_time.time_since_epoch() - now.time_since_epoch());
  if (lag == 0s || wall_time + lag < not_before_) return;
  discarded_granted_count_ += count;
  granted_discard_time_ = now;
}

// An earlier publisher has exited before it knew the keyframe flags of those of `packets` that have no final copy.
void Spool::restore_provisional_packets(EpochId epoch, const RangeSet& packets) {
  const StreamKey stream = get_provisional_stream(epoch);
  const std::optional<Sequence> epoch_start = log_.get_index().get_stream(stream).get_epoch_start();
  const RangeSet missing = packets.get_difference(get_stream(epoch).get_held());
  for (const SequenceRange& range : missing.get_ranges()) {
    log_.read(stream, range, [this, epoch, epoch_start](Instant /*now*/, std::vector<PacketRun> runs) {
      restored_epochs_.insert(epoch);
      for (PacketRun& run : runs) log_.append({feed_, epoch}, epoch_start, std::move(run));
    });
  }
}

// Until its timestamps are final, the publisher corrects them to follow the host's clock. That waits for the packets
// that are written ahead.
void Spool::update_provisional_clock(Duration host_offset) {
  const bool has_ahead_epoch = publication_->stamped_epoch && publication_->stamped_epoch->id == ahead_epoch_;
  const Duration offset =
      (has_ahead_epoch ? publication_->stamped_epoch->clock_offset : host_offset) + publication_->read_clock_lead();
  if (publication_->are_timestamps_final) {
    provisional_clock_.reset();
  } else if (!provisional_clock_ ||
             std::chrono::abs(offset - Duration{provisional_clock_->offset_ns}) > kMinClockStep) {
    provisional_clock_ = {publication_->monotonic_clock_id, offset.count()};
  }
}

// Corrects the timestamps of publishers that exited before any node had told them the time.
void Spool::finalize_leftover_epochs(Duration host_offset, WallTime host_time) {
  for (const auto& [epoch, stored] : record_file_.get_records()) {
    if (!stored.provisional_clock || publication_->epochs.contains(epoch) || finalized_records_.contains(epoch))
      continue;
    const ReferenceClock::Selection clock = ReferenceClock(publication_->clock).select_clock(host_offset);
    if (!clock.is_verified) return;
    const uint64_t clock_id = stored.provisional_clock->monotonic_clock_id;
    const IndexEntry* const first_entry = get_stream(epoch).find_entry(0);
    const Duration stored_offset = Duration{stored.provisional_clock->offset_ns} - publication_->read_clock_lead();
    Duration step{};
    const bool is_same_boot = clock_id != 0 && clock_id == publication_->monotonic_clock_id;
    if (is_same_boot) {
      step = clock.offset - stored_offset;
    } else if (first_entry != nullptr && first_entry->first_timestamp + stored.timestamp_correction < host_time) {
      // After a reboot, the only evidence is a host clock that is still behind. A step back on a guess would expose
      // the packets to a routine deletion.
      step = std::max(clock.offset - host_offset, Duration{});
    }
    if (!is_same_boot && (unsaved_.contains(epoch) || tentative_.contains(epoch)))
      marks_.set_latest_end_time(epoch, host_time - host_offset + clock.offset);
    if (is_same_boot && tentative_.contains(epoch))
      marks_.add_tentative_epoch(epoch, {}, stored_offset - stored.timestamp_correction);
    EpochRecord& record = finalized_records_[epoch] = stored;
    record.provisional_clock.reset();
    if (std::chrono::abs(step) <= ReferenceClock::kTolerance) continue;
    record.timestamp_correction += step;
    spdlog::warn("timestamps that an earlier publisher of feed {} left in the spool are corrected by {:+.3f} s", feed_,
                 to_seconds(step));
  }
}

EpochRecord Spool::get_record(EpochId epoch) const {
  if (is_own(epoch)) {
    EpochRecord record = publication_->epochs.at(epoch);
    record.provisional_clock = provisional_clock_;
    return record;
  }
  if (finalized_records_.contains(epoch)) return finalized_records_.at(epoch);
  if (!record_file_.get_records().contains(epoch)) return {};
  EpochRecord record = record_file_.get_records().at(epoch);
  if (publication_ == nullptr) record.provisional_clock.reset();  // No clock could finalize it.
  return record;
}

// Air time changes continuously, and is written only together with a sync. A change of clock and a cut are written at
// once.
void Spool::write_records(Instant now, bool needs_air_time) {
  // A finalized record no longer shows that its timestamps were unconfirmed. Only the epoch's mark does.
  if (!has_adopted_ || (!finalized_records_.empty() && !marks_.is_stored())) return;
  const bool keeps_all = log_.has_incomplete_segments();  // They may hold packets of any recorded epoch.
  const std::vector<EpochId> epochs = list_recorded_epochs();
  const auto is_saved = [&](const auto& entry) {
    return !keeps_all && !std::ranges::binary_search(epochs, entry.first);
  };
  const auto is_stale = [&](EpochId epoch) {
    return !is_clock_stored(epoch) || !is_cut_stored(epoch) ||
           (is_tentative(epoch) && !record_file_.get_records().contains(epoch));
  };
  if (!needs_air_time && !record_file_.has_write_failed() &&
      std::ranges::none_of(record_file_.get_records(), is_saved) && std::ranges::none_of(epochs, is_stale)) {
    return;
  }
  EpochRecords records = keeps_all ? record_file_.get_records() : EpochRecords{};
  for (const EpochId epoch : epochs) {
    records.erase(epoch);
    if (get_record(epoch) != EpochRecord{} || is_tentative(epoch)) records[epoch] = get_record(epoch);
  }
  record_file_.start_write(now, std::move(records));
}

// Sorted.
std::vector<EpochId> Spool::list_recorded_epochs() const {
  std::vector<EpochId> epochs = tentative_.list_epochs();
  std::erase_if(epochs,
                [this](EpochId epoch) { return !is_own(epoch) && !record_file_.get_records().contains(epoch); });
  for (const auto& [epoch, ranges] : unsaved_) epochs.push_back(epoch);
  if (ahead_epoch_ && provisional_clock_) epochs.push_back(*ahead_epoch_);
  std::ranges::sort(epochs);
  return epochs;
}

bool Spool::is_tentative(EpochId epoch) const {
  return tentative_.contains(epoch) || TentativeEpochs::is_tentative(get_stream(epoch));
}

bool Spool::is_clock_stored(EpochId epoch) const {
  const auto get_clock = [](const EpochRecord& record) {
    return std::pair(record.timestamp_correction, record.provisional_clock);
  };
  const auto stored = record_file_.get_records().find(epoch);
  return get_clock(get_record(epoch)) ==
         get_clock(stored == record_file_.get_records().end() ? EpochRecord{} : stored->second);
}

bool Spool::are_records_blocked() const {
  return record_file_.has_write_failed() || (!finalized_records_.empty() && marks_.has_write_failed());
}

bool Spool::is_cut_stored(EpochId epoch) const {
  const auto stored = record_file_.get_records().find(epoch);
  return (stored != record_file_.get_records().end() && stored->second.air_time.get_cut()) ||
         !get_record(epoch).air_time.get_cut();
}

// A packet that only waits for the archives' disks survives this host's power loss without a sync. Where the spool
// shares storage with an archive, a sync would take the bandwidth that saving lacks.
bool Spool::needs_sync(Instant now) const {
  if (get_save_lag(now) > kMaxUnsyncedLag) return true;
  if (ahead_epoch_ && ahead_timestamp_ > WallTime{now.time_since_epoch() + source_clock_offset_ + kSyncLag})
    return true;
  const auto oldest = std::ranges::find_if(arrivals_, [&](const Arrival& arrival) {
    return arrival.epoch != current_epoch_ || arrival.range.end > received_end_;
  });
  return oldest != arrivals_.end() && now - oldest->time > kSyncLag;
}

// Empty unless an old packet has no copy at an archive. A live path that is only late may be due to an archive's busy
// disk, so it causes no sync of that disk, and elsewhere only as many as the same bound on the loss requires.
std::optional<Duration> Spool::find_only_copy_sync_interval(Instant now) const {
  if (tentative_.get_start_time() < now - kLiveStallTimeout) return kOnlyCopySyncInterval;
  const bool is_advancing = now - live_progress_time_ < kLiveStallTimeout;
  if (!current_epoch_ || (is_advancing && !is_disk_separate_)) return {};
  // Each poll gets here, so the usual case builds no range set.
  const auto old = std::find_if(arrivals_.rbegin(), arrivals_.rend(), [&](const Arrival& arrival) {
    return arrival.epoch != current_epoch_ || arrival.time < now - kLiveStallTimeout;
  });
  if (is_advancing && (old == arrivals_.rend() || old->range.end <= live_end_)) return {};
  const RangeSet undelivered = select_unsaved(*current_epoch_, {{live_end_, kEndOfSequences}});
  if (undelivered.get_difference(select_unsaved_since(now - kLiveStallTimeout)).is_empty()) return {};
  return is_advancing ? kLiveStallTimeout : kOnlyCopySyncInterval;
}

// Returns when to call it again.
Instant Spool::sync_only_copy(Instant now) {
  if (!log_.has_unsynced_commit()) return kNever;
  const std::optional<Duration> interval = find_only_copy_sync_interval(now);
  if (!interval) return kNever;
  if (now >= only_copy_sync_time_ + *interval) {
    only_copy_sync_time_ = now;
    log_.start_sync();
  }
  return log_.has_unsynced_commit() ? only_copy_sync_time_ + *interval : kNever;
}

Instant Spool::poll(Instant now) {
  append_batch(now);
  if (publication_ != nullptr && publication_->stamped_epoch && publication_->stamped_epoch->id != ahead_epoch_)
    discard_ahead_packets();
  append_ahead_batch();
  write_undecided_packets();
  // Packets that may never be saved leave room for the others.
  tentative_.write_packets(now, log_.get_index().get_file_bytes() > max_bytes_ / 2 || log_.get_write_error());
  bool is_syncing = false;
  if (now >= sync_time_ + kSyncInterval) {
    sync_time_ = now;
    is_syncing = needs_sync(now);
    if (is_syncing) log_.start_sync();
  }
  write_records(now, is_syncing);
  if (std::exchange(recorded_unspooled_count_, get_unspooled_count()) != get_unspooled_count()) marks_.record_bounds();
  marks_.poll(now);
  links_.poll(now);
  if (has_adopted_ && marks_.is_loaded())
    links_.write_changes(now, marks_, std::bind_front(&Spool::get_timestamp_correction, this), unsaved_.empty());
  if (now >= rotation_time_ + kRotationInterval) rotate_offered_epochs(now);
  if (now >= check_time_ + kAbandonInterval) abandon_lost_packets(now);
  const Instant record_deadline = record_file_.poll(now);
  const Instant log_deadline = std::min(record_deadline, log_.poll(now));
  const Instant sync_deadline = sync_only_copy(now);
  return std::min({log_deadline, sync_deadline, disk_.get_deadline(now), tentative_.get_deadline(now)});
}

void Spool::abandon_lost_packets(Instant now) {
  check_time_ = now;
  const auto select_lost = [&](EpochId epoch, const RangeSet& ranges) {
    return ranges.get_difference(get_stream(epoch).get_held())
        .get_difference(log_.get_pending({feed_, epoch}))
        .get_difference(log_.get_index().get_unreadable({feed_, epoch}).get_held());
  };
  const uint64_t damaged_count = count_damaged_packets();
  for (const auto& [epoch, ranges] : std::exchange(unspooled_ranges_, {})) {
    abandoned_count_ += release_packets(epoch, select_lost(epoch, ranges)).count_members();
  }
  refused_count_ += damaged_count - count_damaged_packets();
  for (const auto& [epoch, ranges] : unsaved_) unspooled_ranges_[epoch] = select_lost(epoch, ranges);
}

// While the disk hangs, these are served from memory.
RangeSet Spool::select_overdue_pending(Instant now, EpochId epoch) const {
  const auto newest = std::find_if(arrivals_.rbegin(), arrivals_.rend(), [&](const Arrival& arrival) {
    return arrival.epoch == epoch && now - arrival.time >= kOverdueAge;
  });
  if (newest == arrivals_.rend()) return {};
  return select_unsaved(epoch, log_.get_pending({feed_, epoch}).get_intersection({{0, newest->range.end}}));
}

// The end of an earlier publisher's epoch tells a replay that this host has nothing later, unless an offer names it.
bool Spool::may_have_unoffered_input(Instant now) const {
  if (undecided_.is_restoring()) return true;
  if (publication_ == nullptr || !publication_->stamped_epoch || is_finished_) return false;
  if (current_epoch_) return provisional_clock_.has_value();
  return now < start_time_ + kMaxFirstInputDelay || publication_->waiting_epoch;
}

// No archive gets a packet whose timestamp may still change, here or after a crash. Only a disk that hangs or fails
// is not waited for, because the packets may have no other copy than in memory.
OfferedEpoch Spool::describe_epoch(Instant now, EpochId epoch, Sequence overdue_end) const {
  const auto unsaved = unsaved_.find(epoch);
  OfferedEpoch offered{.epoch = epoch,
                       .epoch_start = epoch == current_epoch_ ? epoch_start_ : get_stream(epoch).get_epoch_start(),
                       .first_unsaved = unsaved != unsaved_.end() ? unsaved->second.get_bounds().begin
                                        : epoch == current_epoch_ ? next_sequence_
                                                                  : kEndOfSequences,
                       .air_time = get_record(epoch).air_time};
  if (is_tentative(epoch)) offered.epoch_start.reset();  // The marks have it.
  const bool awaits_record = unsaved != unsaved_.end() && !is_clock_stored(epoch) && !are_records_blocked() &&
                             disk_.get_max_job_age(now) < kStallTimeout;
  if (get_record(epoch).provisional_clock || awaits_record) return offered;
  offered.marks = marks_.describe_epoch(epoch, get_timestamp_correction(epoch));
  if (offered.marks) {
    offered.marks->merge(links_.describe_epoch(epoch));
    if (is_tentative(epoch)) offered.marks->merge({.role = EpochRole::kPending});
  }
  offered.clock_time = marks_.read_epoch_clock(now, epoch, get_timestamp_correction(epoch));
  if (offered.marks && !added_epochs_.contains(epoch) &&
      (log_.has_incomplete_segments() || may_have_unoffered_input(now))) {
    offered.marks->has_ended = false;  // The unread segments may hold more of it, or an unknown epoch may follow it.
  } else if (offered.marks) {
    offered.marks->first_unsaved = offered.first_unsaved;
  }
  if (unsaved != unsaved_.end()) {
    const RangeSet saved = RangeSet{unsaved->second.get_bounds()}.get_difference(unsaved->second);
    // The newest, which archives may still have queued.
    for (const SequenceRange& range :
         std::span(saved.get_ranges()).last(std::min(saved.get_ranges().size(), kMaxOfferedSavedRanges)))
      offered.saved.add(range);
  }
  if (!log_.are_reads_stalled(now)) offered.overdue = get_stream(epoch).get_held().get_intersection({{0, overdue_end}});
  offered.overdue.remove(get_ahead_range(epoch));
  offered.overdue.add(select_overdue_pending(now, epoch));
  // Archives take a timestamp for a time that has come, and an earlier publisher may have written ahead.
  if (offered.clock_time && !added_epochs_.contains(epoch)) {
    const WallTime time = *offered.clock_time - get_timestamp_correction(epoch);
    const IndexEntry* const future = get_stream(epoch).find_entry_at_time(time);
    if (future != nullptr && future->last_timestamp < time + kMaxAheadTime)
      offered.overdue.remove(SequenceRange{future->range.begin, kEndOfSequences});
  }
  offered.overdue = merge_closest_ranges(std::move(offered.overdue));
  return offered;
}

std::vector<OfferedEpoch> Spool::describe_epochs(Instant now) const {
  std::vector<OfferedEpoch> epochs;
  if (current_epoch_) {
    const IndexEntry* recent =
        get_stream(*current_epoch_)
            .find_entry_at_time(WallTime{now.time_since_epoch() + source_clock_offset_ - kOverdueAge});
    epochs.push_back(describe_epoch(now, *current_epoch_, recent != nullptr ? recent->range.begin : kEndOfSequences));
  }
  const std::vector<EpochId> earlier = list_earlier_epochs();
  for (size_t count = 0; count < earlier.size() && epochs.size() < kMaxOfferedEpochs; ++count)
    epochs.push_back(describe_epoch(now, earlier[(offer_start_index_ + count) % earlier.size()], kEndOfSequences));
  // Archives record nothing of an epoch without marks, so the others must not vouch that the spool has no further one.
  if (std::ranges::any_of(epochs, [](const OfferedEpoch& offered) {
        return !offered.marks && offered.first_unsaved < kEndOfSequences;
      })) {
    for (OfferedEpoch& offered : epochs) {
      if (offered.marks && !offered.marks->has_ended) offered.marks->is_offered = false;
    }
  }
  return epochs;
}

bool Spool::are_all_epochs_described(const std::vector<OfferedEpoch>& offered) const {
  // The current epoch is still offered after its marks have been released.
  const auto is_described = [this](const OfferedEpoch& epoch) {
    return epoch.marks || !unsaved_.contains(epoch.epoch);
  };
  return offered.size() < kMaxOfferedEpochs && std::ranges::all_of(offered, is_described);
}

// Those with unsaved packets, and then those of which only the end is unsaved.
std::vector<EpochId> Spool::list_earlier_epochs() const {
  std::vector<EpochId> epochs;
  for (const auto& [epoch, ranges] : unsaved_) {
    if (epoch != current_epoch_) epochs.push_back(epoch);
  }
  for (const EpochId epoch : has_adopted_ ? marks_.list_ended_epochs() : std::vector<EpochId>{}) {
    if (epoch != current_epoch_ && !unsaved_.contains(epoch) && !tentative_.contains(epoch)) epochs.push_back(epoch);
  }
  return epochs;
}

// Epochs that cannot be saved, such as those from before the grant, must not keep the others out of the offers.
void Spool::rotate_offered_epochs(Instant now) {
  rotation_time_ = now;
  if (std::exchange(has_released_earlier_epoch_, false)) return;
  const size_t count = list_earlier_epochs().size();
  offer_start_index_ = count < kMaxOfferedEpochs ? 0 : (offer_start_index_ + kMaxOfferedEpochs - 1) % count;
}

Duration Spool::get_save_lag(Instant now) const {
  return arrivals_.empty() ? Duration{} : now - arrivals_.front().time;
}

RangeSet Spool::select_unsaved_since(Instant time) const {
  Sequence begin = kEndOfSequences;
  for (auto arrival = arrivals_.rbegin();
       arrival != arrivals_.rend() && arrival->epoch == current_epoch_ && arrival->time >= time; ++arrival) {
    begin = arrival->range.begin;
  }
  return current_epoch_ ? select_unsaved(*current_epoch_, {{begin, kEndOfSequences}}) : RangeSet{};
}

Duration Spool::find_age(Instant now, const RangeSet& packets) const {
  if (packets.is_empty()) return {};
  const auto found = std::find_if(arrivals_.rbegin(), arrivals_.rend(), [&](const Arrival& arrival) {
    return arrival.epoch == current_epoch_ && arrival.range.contains(packets.get_bounds().begin);
  });
  return found == arrivals_.rend() ? Duration{} : now - found->time;
}

DataRate Spool::get_input_rate(Instant now) const {
  return {static_cast<double>(epoch_bytes_) / to_seconds(std::max<Duration>(now - epoch_start_time_, 1s))};
}

uint64_t Spool::count_unsaved_packets() const {
  uint64_t count = abandoned_count_;
  for (const auto& [epoch, ranges] : unsaved_) count += ranges.count_members();
  return count;
}

uint64_t Spool::count_unwritten_packets() const {
  uint64_t count = 0;
  for (const auto& [epoch, ranges] : unsaved_)
    count += ranges.get_intersection(log_.get_pending({feed_, epoch})).count_members();
  return count;
}

uint64_t Spool::count_damaged_packets() const {
  uint64_t count = 0;
  for (const auto& [stream, index] : log_.get_index().get_damaged_streams()) count += index.get_held().count_members();
  return count;
}

std::string Spool::describe_read_error() const {
  const std::optional<Error> error =
      record_file_.get_load_error() ? record_file_.get_load_error() : log_.find_read_error();
  return error && log_.is_open() ? error->message + "; the packets stay in the spool, and are read again" : "";
}

std::string Spool::describe_stall(Instant now) const {
  const Duration age = disk_.get_max_job_age(now);
  if (age < kStallTimeout) return {};
  return fmt::format(
      "an operation on the spool's disk has not finished after {:.0f} s; {} unsaved packets are only in memory",
      to_seconds(age), count_unwritten_packets());
}

std::string Spool::describe_discarded_input(Instant now) const {
  if (now - granted_discard_time_ > kDiscardAlarmHoldTime) return {};
  return fmt::format(
      "about {} packets were discarded, because they precede the grant by this host's clock, although not by the "
      "clocks "
      "of the ingests and archives; correct the wrong clock",
      discarded_granted_count_);
}

bool Spool::is_drained() const {
  return unsaved_.empty() && marks_.is_drained() &&
         (log_.get_open_error() ||
          (has_adopted_ && tentative_.list_epochs().empty() && !undecided_.is_restoring() && log_.is_idle() &&
           !log_.has_incomplete_segments() && links_.is_idle() && record_file_.is_idle() &&
           (record_file_.get_records().empty() || are_records_blocked())));
}

std::string Spool::describe_failure(Instant now) const {
  const std::optional<Error>& error = log_.get_open_error() ? log_.get_open_error() : log_.get_write_error();
  if (!error && now - refusal_time_ > kFullAlarmHoldTime) return {};
  const uint64_t used_bytes = log_.get_index().get_file_bytes() + log_.get_pending_bytes();
  return fmt::format(
      "{}; {} packets were not spooled, and are saved only if the live path carries them to two archives",
      error ? error->message : fmt::format("the spool is full at {} of {} bytes", used_bytes, max_bytes_),
      get_unspooled_count());
}

}  // namespace feedrelay
