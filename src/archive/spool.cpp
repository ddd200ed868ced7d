#include "archive/spool.h"

namespace feedrelay {
namespace {

constexpr uint64_t kSegmentBytes = uint64_t{4} << 20;
// SIGKILL loses at most the input of this interval, and only if the live path did not carry it either.
constexpr Duration kCommitInterval = 10ms;
// Twice the usual time to save a packet across an ocean, and short enough to save within 5 s without the live path.
constexpr Duration kOverdueAge = 1500ms;
constexpr Duration kSyncLag = 2s;
constexpr Duration kSyncInterval = 1s;
// How long a packet that the spool does not have may still be acknowledged, because the live path carried it.
constexpr Duration kAbandonInterval = 1min;
constexpr Duration kFullAlarmHoldTime = 2s;
constexpr size_t kMaxOfferedEpochs = 32;
constexpr size_t kMaxOfferedRanges = 256;

}  // namespace

Spool::Spool(std::string feed, std::unique_ptr<Disk> disk, uint64_t max_bytes, uint64_t seed)
    : feed_(std::move(feed)),
      max_bytes_(max_bytes),
      disk_(std::move(disk)),
      log_(*disk_, {std::min(kSegmentBytes, max_bytes / 4), kCommitInterval, Durability::kBuffered, max_bytes}, seed) {}

void Spool::add_packet(Instant now, const PacketHeader& header, Bytes payload) {
  if (header.epoch != current_epoch_ || header.sequence != next_sequence_) append_batch(now);
  if (std::exchange(current_epoch_, header.epoch) != header.epoch) {
    epoch_start_ = header.sequence;
    epoch_start_time_ = now;
    epoch_bytes_ = 0;
  }
  epoch_bytes_ += payload.size();
  next_sequence_ = header.sequence + 1;
  source_clock_offset_ = header.timestamp.time_since_epoch() - now.time_since_epoch();
  unsaved_[header.epoch].add(SequenceRange{header.sequence, next_sequence_});
  if (batch_.get_range().is_empty()) batch_.reserve_bytes(previous_batch_bytes_ + kMaxPayloadBytes);
  batch_.append({header.sequence, header.timestamp, header.is_keyframe, payload});
}

void Spool::append_batch(Instant now) {
  const uint64_t packet_count = batch_.get_range().get_size();
  if (packet_count == 0) return;
  previous_batch_bytes_ = batch_.get_byte_size();
  if (log_.append({feed_, *current_epoch_}, epoch_start_, std::exchange(batch_, {}))) return;
  refused_count_ += packet_count;
  refusal_time_ = now;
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
  if (unsaved->second.is_empty()) unsaved_.erase(unsaved);
  log_.remove({feed_, epoch}, released);
  return released;
}

void Spool::run_completions(Instant now) {
  disk_->run_completions(now);
  if (log_.is_open() && !std::exchange(has_adopted_, true)) adopt_recovered_epochs();
  // A packet can be released while its write is still under way.
  for (const StreamKey& stream : log_.take_changed_streams()) {
    if (stream.feed != feed_) continue;
    const RangeSet& held = get_stream(stream.epoch).get_held();
    const auto unsaved = unsaved_.find(stream.epoch);
    log_.remove(stream, unsaved == unsaved_.end() ? RangeSet(held) : held.get_difference(unsaved->second));
  }
}

void Spool::adopt_recovered_epochs() {
  for (const auto& [stream, index] : log_.get_index().get_streams()) {
    if (stream.feed == feed_) unsaved_[stream.epoch].add(index.get_held());
  }
}

Instant Spool::poll(Instant now) {
  append_batch(now);
  if (now >= sync_time_ + kSyncInterval) {
    sync_time_ = now;
    if (get_save_lag(now) > kSyncLag) log_.start_sync();
  }
  if (now >= check_time_ + kAbandonInterval) abandon_lost_packets(now);
  const Instant log_deadline = log_.poll(now);
  return std::min(log_deadline, disk_->get_deadline(now));
}

void Spool::abandon_lost_packets(Instant now) {
  check_time_ = now;
  for (const auto& [epoch, ranges] : std::exchange(unspooled_ranges_, {})) {
    abandoned_count_ += release_packets(epoch, ranges).count_members();
  }
  for (const auto& [epoch, ranges] : unsaved_) {
    unspooled_ranges_[epoch] =
        ranges.get_difference(get_stream(epoch).get_held()).get_difference(log_.get_pending({feed_, epoch}));
  }
}

std::vector<OfferedEpoch> Spool::describe_epochs(Instant now) const {
  std::vector<OfferedEpoch> epochs;
  if (current_epoch_) {
    const StreamIndex& stream = get_stream(*current_epoch_);
    const IndexEntry* recent =
        stream.find_entry_at_time(WallTime{now.time_since_epoch() + source_clock_offset_ - kOverdueAge});
    const auto unsaved = unsaved_.find(*current_epoch_);
    epochs.push_back(
        {*current_epoch_, epoch_start_, unsaved == unsaved_.end() ? next_sequence_ : unsaved->second.get_bounds().begin,
         stream.get_held().get_intersection({{0, recent != nullptr ? recent->range.begin : kEndOfSequences}})});
  }
  for (const auto& [epoch, ranges] : unsaved_) {
    if (epoch == current_epoch_ || epochs.size() == kMaxOfferedEpochs) continue;
    epochs.push_back(
        {epoch, get_stream(epoch).get_epoch_start(), ranges.get_bounds().begin, get_stream(epoch).get_held()});
  }
  for (OfferedEpoch& epoch : epochs) {
    const std::vector<SequenceRange>& ranges = epoch.overdue.get_ranges();
    if (ranges.size() > kMaxOfferedRanges)
      epoch.overdue.remove(SequenceRange{ranges[kMaxOfferedRanges].begin, kEndOfSequences});
  }
  return epochs;
}

Duration Spool::get_save_lag(Instant now) const {
  if (!current_epoch_) return {};
  const WallTime source_time{now.time_since_epoch() + source_clock_offset_};
  Duration lag{};
  for (const auto& [epoch, ranges] : unsaved_) {
    if (const IndexEntry* oldest = get_stream(epoch).find_entry(0))
      lag = std::max(lag, source_time - oldest->first_timestamp);
  }
  return lag;
}

DataRate Spool::get_input_rate(Instant now) const {
  return {static_cast<double>(epoch_bytes_) / to_seconds(std::max<Duration>(now - epoch_start_time_, 1s))};
}

uint64_t Spool::count_unsaved_packets() const {
  uint64_t count = abandoned_count_;
  for (const auto& [epoch, ranges] : unsaved_) count += ranges.count_members();
  return count;
}

bool Spool::is_drained() const {
  return unsaved_.empty() && (log_.get_open_error() || (has_adopted_ && log_.is_idle()));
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
