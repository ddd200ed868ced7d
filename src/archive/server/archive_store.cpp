#include "archive/server/archive_store.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Live packets come in batches at longer intervals. This bounds the syncs that fetched packets add.
constexpr Duration kCommitInterval = 40ms;
// Five seconds of a tournament, so that no packet is dropped that could still be saved in time.
constexpr size_t kMaxPendingBytes = size_t{1} << 30;
// Rewriting replaces a copy that has been damaged.
constexpr Duration kManifestInterval = 10min;
constexpr Duration kManifestRetryDelay = 1s;
// Air time grows with every packet. If all archives crash, they lose this much of it, unless a publisher repeats it.
// confirm_packets has it written earlier where a replay depends on it.
constexpr Duration kAirTimeWriteDelay = 2s;
// Shorter than the silence after which an ingest admits another publisher.
constexpr Duration kMaxAirTimePause = 500ms;

// The marks that decide the order of a replay, whether it needs proof of the epoch's end, and what a retention keeps.
// `other` is an earlier state of `marks`.
bool is_same_succession(const std::optional<EpochMarks>& marks, const std::optional<EpochMarks>& other) {
  return marks.has_value() == other.has_value() &&
         (!marks || (marks->predecessor == other->predecessor && marks->latest_end_time == other->latest_end_time &&
                     other->has_lineage_of(*marks)));
}

bool is_same_extent(const EpochMarks& marks, const EpochMarks& other) {
  return marks.is_offered == other.is_offered && marks.has_ended == other.has_ended &&
         marks.is_settled() == other.is_settled() && (!marks.has_ended || marks.published_end == other.published_end);
}

}  // namespace

ArchiveStore::ArchiveStore(std::unique_ptr<Disk> disk, uint64_t segment_bytes, uint64_t seed,
                           size_t max_epochs_per_feed, WritePolicy write_policy)
    : disk_(std::move(disk)),
      log_(*disk_,
           {.segment_bytes = segment_bytes,
            .commit_interval = kCommitInterval,
            .max_pending_bytes = kMaxPendingBytes,
            .write_policy = std::move(write_policy)},
           seed),
      max_epochs_per_feed_(max_epochs_per_feed) {
  start_manifest_load();
}

// It completes after the log's recovery, which is in the same queue.
void ArchiveStore::start_manifest_load() {
  open_retry_time_ = kNever;
  disk_->submit(DiskQueue::kWrite, [this](FileSystem& file_system) {
    bool has_unknown_format = false;
    Result<LoadedManifest> manifest = load_manifest(file_system, &has_unknown_format);
    return [this, loaded = std::move(manifest), has_unknown_format](Instant now) {
      has_unknown_format_ = has_unknown_format || log_.has_unknown_format();
      open_error_ = loaded || log_.has_unknown_format() ? log_.get_open_error() : loaded.error();
      if (!open_error_) return adopt_manifest(*loaded);
      if (!has_unknown_format_) open_retry_time_ = now + kManifestRetryDelay;
    };
  });
}

Instant ArchiveStore::poll_opening(Instant now) {
  if (now >= open_retry_time_) {
    if (!log_.is_open()) log_.poll(now);
    start_manifest_load();
  }
  return std::min(open_retry_time_, disk_->get_deadline(now));
}

void ArchiveStore::adopt_manifest(const LoadedManifest& loaded) {
  is_open_ = true;
  was_manifest_damaged_ = loaded.is_damaged;
  if (was_manifest_damaged_) manifest_write_time_ = kLongAgo;
  if (!loaded.manifest) return;
  manifest_.unsigned_deletions = loaded.manifest->unsigned_deletions;
  for (const Deletion& deletion : manifest_.unsigned_deletions) delete_packets(deletion.stream, deletion.ranges);
  for (const DeletionOrder& order : loaded.manifest->orders) apply_order(order);
  synced_order_count_ = manifest_.orders.size();
  manifest_.derived_deletions = loaded.manifest->derived_deletions;
  for (const auto& [stream, span] : manifest_.derived_deletions) erase_span(stream, span);
  for (const auto& [stream, air_time] : loaded.manifest->air_times) {
    StreamState& state = find_or_add_stream(stream);
    state.synced_air_time = state.knowledge.air_time = air_time;
    index_succession(stream);
  }
  for (const Deletion& claim : loaded.manifest->claimed_deletions)
    find_or_add_stream(claim.stream).claimed_deleted = claim.ranges;
  for (const auto& [stream, marks] : loaded.manifest->marks) {
    StreamState& state = find_or_add_stream(stream);
    state.knowledge.merge({.marks = marks});
    state.synced_marks = marks;
    state.version = ++version_;
    index_succession(stream);
  }
  for (const auto& [stream, hold_bounds] : loaded.manifest->hold_bounds)
    merge_knowledge(stream, {.hold_bounds = hold_bounds});
  for (const FeedStandbyRun& run : loaded.manifest->standby_runs) standbys_.merge_run(run, version_);
  if (!loaded.has_applied_scopes) return;
  for (const auto& [stream, index] : log_.get_index().get_streams())
    merge_knowledge(stream, {.hold_bounds = holds_.exempt_stored_packets(stream)});
}

void ArchiveStore::run_completions(Instant now) {
  now_ = now;
  disk_->run_completions(now);
  if (!is_open_) return;
  for (const StreamKey& stream : log_.take_changed_streams()) note_held_packets(stream);
}

const DeletionHolds& ArchiveStore::get_holds() {
  for (const StreamKey& stream : std::exchange(unchecked_streams_, {}))
    holds_.check_stream(stream, get_knowledge(stream), find_segment(stream));
  return holds_;
}

std::map<std::string, uint64_t> ArchiveStore::count_withheld_packets() {
  std::map<std::string, uint64_t> counts;
  for (const StreamKey& stream : get_holds().list_streams()) {
    const RangeSet withheld = holds_.get_withheld(stream);
    if (!withheld.is_empty()) counts[stream.feed] += withheld.count_members();
  }
  return counts;
}

void ArchiveStore::note_offer(const StreamKey& stream, Instant time, std::optional<WallTime> clock_time) {
  const auto found = streams_.find(stream);
  if (found == streams_.end()) return;
  found->second.offer_time = time;
  if (!clock_time) return;
  found->second.clock_sample = {*clock_time, time, now_};
  update_hold_bounds(stream);
}

void ArchiveStore::update_hold_bounds(const StreamKey& stream) {
  const StreamState& state = get_state(stream);
  if (!state.clock_sample) return;
  std::vector<HoldBounds> hold_bounds = holds_.derive_bounds(stream, state.knowledge, *state.clock_sample);
  if (!hold_bounds.empty()) merge_knowledge(stream, {.hold_bounds = std::move(hold_bounds)});
}

bool ArchiveStore::has_operator_end(const StreamKey& stream) const {
  const StreamState& state = get_state(stream);
  return state.knowledge.marks &&
         state.operator_end >= std::max(state.knowledge.marks->published_end, state.knowledge.known.get_bounds().end);
}

bool ArchiveStore::has_operator_end(const FeedStandbyRun& run) const {
  return get_state({run.feed, run.run.id}).operator_end >= AirTime::to_position(run.run.monitored_end);
}

void ArchiveStore::merge_standby_run(const FeedStandbyRun& run) {
  if (standbys_.merge_run(run, version_)) manifest_write_time_ = kLongAgo;
}

// The packets of `stream` that are part of the feed, as far as this archive knows.
SequenceRange ArchiveStore::find_segment(const StreamKey& stream) const {
  const std::optional<EpochMarks>& marks = get_knowledge(stream).marks;
  if (marks && !marks->link && marks->role != EpochRole::kUnknown) return {};
  const auto end = segment_ends_.find(stream);
  return intersect_ranges({marks && marks->link ? marks->link->first_sequence : 0, kEndOfSequences},
                          {0, end != segment_ends_.end() ? end->second : kEndOfSequences});
}

ArchiveStore::StreamState& ArchiveStore::find_or_add_stream(const StreamKey& stream) {
  const auto [entry, is_new] = streams_.try_emplace(stream);
  if (is_new) ++epoch_counts_[stream.feed];
  return entry->second;
}

bool ArchiveStore::admits_stream(const StreamKey& stream) const {
  const auto count = epoch_counts_.find(stream.feed);
  return count == epoch_counts_.end() || count->second < max_epochs_per_feed_ || streams_.contains(stream);
}

void ArchiveStore::note_held_packets(const StreamKey& stream) {
  const StreamIndex& index = log_.get_index().get_stream(stream);
  StreamState& state = find_or_add_stream(stream);
  state.version = ++version_;
  unchecked_streams_.insert(stream);
  if (index.get_held().is_empty()) return;
  merge_knowledge(stream, {.epoch_start = index.get_epoch_start(),
                           .first_timestamp = index.find_entry(0)->first_timestamp,
                           .last_timestamp = index.find_entry(index.get_held().get_bounds().end - 1)->last_timestamp,
                           .known = index.get_held()});
  log_.remove(stream, state.knowledge.deleted);
}

bool ArchiveStore::store_packets(const StreamKey& stream, PacketRun run, Duration age) {
  return log_.append(stream, get_knowledge(stream).epoch_start, std::move(run), age);
}

// The live path carries only what an ingest has accepted.
bool ArchiveStore::store_live_packets(const StreamKey& stream, PacketRun run, WallTime last_timestamp,
                                      const std::optional<EpochCut>& cut, std::optional<Sequence> epoch_start) {
  WallTime first = (*run.begin()).timestamp;
  const WallTime previous_end = AirTime::to_time(get_knowledge(stream).air_time.get_ranges().get_bounds().end);
  if (first - previous_end < kMaxAirTimePause) first = std::min(first, previous_end);
  StreamKnowledge knowledge;
  knowledge.air_time.add(first, last_timestamp);
  knowledge.air_time.set_cut(cut);
  if (epoch_start) knowledge.marks = {.first_sequence = epoch_start};
  merge_knowledge(stream, std::move(knowledge));
  return store_packets(stream, std::move(run));
}

void ArchiveStore::index_succession(const StreamKey& stream) {
  const StreamKnowledge& knowledge = get_knowledge(stream);
  const std::optional<EpochCut>& cut = knowledge.air_time.get_cut();
  if (cut && cut->is_seamless && cut->epoch != stream.epoch)
    seamless_successors_[{stream.feed, cut->epoch}][cut->end] = stream.epoch;
  std::optional<StreamPosition> parent;
  if (cut) parent = {cut->epoch, cut->end};
  if (knowledge.marks && knowledge.marks->link) parent = knowledge.marks->link->parent;
  if (!parent) return;
  const auto [end, is_new] = segment_ends_.try_emplace({stream.feed, parent->epoch}, parent->end);
  if (is_new || parent->end < end->second) unchecked_streams_.insert(end->first);
  end->second = std::min(end->second, parent->end);
}

const std::map<Sequence, EpochId>& ArchiveStore::get_seamless_successors(const StreamKey& stream) const {
  static const std::map<Sequence, EpochId> no_successors;
  const auto found = seamless_successors_.find(stream);
  return found == seamless_successors_.end() ? no_successors : found->second;
}

// A replay needs an epoch's link, succession and cut, and its air time wherever another epoch was on air too.
Sequence ArchiveStore::find_confirmable_end(const StreamKey& stream) const {
  const StreamState& state = get_state(stream);
  if (!is_same_succession(state.knowledge.marks, state.synced_marks)) return 0;
  if (state.knowledge.air_time.get_cut() != state.synced_air_time.get_cut()) return 0;
  const RangeSet unsynced = state.knowledge.air_time.get_ranges().get_difference(state.synced_air_time.get_ranges());
  if (unsynced.is_empty()) return kEndOfSequences;
  RangeSet overlap;
  for (auto other = streams_.lower_bound({stream.feed}); other != streams_.end() && other->first.feed == stream.feed;
       ++other) {
    if (&other->second != &state) overlap.add(unsynced.get_intersection(other->second.knowledge.air_time.get_ranges()));
  }
  if (overlap.is_empty()) return kEndOfSequences;
  const IndexEntry* const first =
      log_.get_index().get_stream(stream).find_entry_at_time(AirTime::to_time(overlap.get_bounds().begin));
  return first != nullptr ? first->range.begin : kEndOfSequences;
}

RangeSet ArchiveStore::confirm_packets(const StreamKey& stream, SequenceRange packets) {
  const RangeSet held = get_held(stream).get_intersection({packets});
  if (held.is_empty()) return {};
  const Sequence end = find_confirmable_end(stream);
  // A write in progress may suffice. Its completion raises the version, so the caller asks again.
  if (end < held.get_bounds().end && !is_writing_manifest_) manifest_write_time_ = kLongAgo;
  return held.get_intersection({{0, end}});
}

bool ArchiveStore::confirm_end(const StreamKey& stream, const EpochMarks& marks) const {
  const std::optional<EpochMarks>& synced = get_state(stream).synced_marks;
  return marks.is_settled() &&
         (!admits_stream(stream) || (synced && synced->is_settled() && synced->published_end >= marks.published_end &&
                                     synced->has_lineage_of(marks)));
}

void ArchiveStore::merge_knowledge(const StreamKey& stream, StreamKnowledge knowledge) {
  StreamState& state = find_or_add_stream(stream);
  const RangeSet new_claims = std::exchange(knowledge.deleted, {}).get_difference(state.claimed_deleted);
  state.claimed_deleted.add(new_claims);
  const StreamKnowledge previous = state.knowledge;
  state.knowledge.merge(knowledge);
  index_succession(stream);
  // Packets from a spool are seconds old, while the offer that names them has the present time.
  const WallTime source_time = std::max(state.knowledge.last_timestamp,
                                        state.knowledge.marks ? state.knowledge.marks->published_time : WallTime{});
  if (std::exchange(state.source_time, source_time) != source_time) state.source_read_time = now_;
  if (state.knowledge.air_time != previous.air_time || !new_claims.get_difference(state.knowledge.deleted).is_empty()) {
    manifest_write_time_ = std::min(manifest_write_time_, now_ + kAirTimeWriteDelay);
  }
  const std::optional<EpochMarks>& marks = state.knowledge.marks;
  const bool may_change_holds =
      !is_same_succession(marks, previous.marks) || state.knowledge.hold_bounds != previous.hold_bounds;
  if (may_change_holds || (marks && !is_same_extent(*marks, *previous.marks))) manifest_write_time_ = kLongAgo;
  if (may_change_holds) unchecked_streams_.insert(stream);
  if (state.knowledge != previous || !new_claims.is_empty()) state.version = ++version_;
}

bool ArchiveStore::add_order(const DeletionOrder& order, const Credentials& credentials, bool is_new) {
  if (order_signatures_.contains(order.signature)) return true;
  if (!order.verify_signature(credentials)) return false;
  apply_order(order, is_new);
  if (!order.find_hold() && order.releases.empty()) return true;
  for (const StreamKey& stream : list_streams(order.feed)) {
    unchecked_streams_.insert(stream);
    if (!get_knowledge(stream).marks.value_or(EpochMarks{}).is_settled()) update_hold_bounds(stream);
  }
  return true;
}

// Space is freed before the manifest is written, so that deleting also works on a full disk.
void ArchiveStore::apply_order(const DeletionOrder& order, bool is_new) {
  for (const auto& [epoch, range] : order.ranges) erase_span({order.feed, epoch}, {range, order.from, order.to});
  if (order.epoch_end) {
    std::optional<Sequence>& end = find_or_add_stream({order.feed, order.epoch_end->epoch}).operator_end;
    end = std::max(end.value_or(0), order.epoch_end->end);
  }
  holds_.add_order(now_, order, is_new);
  manifest_.orders.push_back(order);
  order_versions_.push_back(++version_);
  order_signatures_.insert(order.signature);
  manifest_write_time_ = kLongAgo;
}

void ArchiveStore::erase_span(const StreamKey& stream, const DeletedSpan& span) {
  delete_packets(stream, {span.range});
  find_or_add_stream(stream).spans.push_back(span);
}

void ArchiveStore::delete_packets(const StreamKey& stream, const RangeSet& ranges) {
  StreamState& state = find_or_add_stream(stream);
  if (state.knowledge.deleted.is_empty() && !ranges.is_empty()) --epoch_counts_[stream.feed];
  state.knowledge.deleted.add(ranges);
  state.version = ++version_;
  log_.remove(stream, ranges);
}

const ArchiveStore::StreamState& ArchiveStore::get_state(const StreamKey& stream) const {
  static const StreamState empty_state;
  const auto found = streams_.find(stream);
  return found == streams_.end() ? empty_state : found->second;
}

// No archive learns of a packet before its timestamp, so the publisher's clock has passed `source_time`.
Sequence ArchiveStore::find_aged_end(Instant now, const StreamKey& stream, Duration age) const {
  const StreamState& state = get_state(stream);
  const WallTime source_time = state.source_time + (now - state.source_read_time);
  const StreamIndex& index = log_.get_index().get_stream(stream);
  const IndexEntry* const recent = index.find_entry_at_time(source_time - age);
  return index.find_held_end(recent != nullptr ? recent->range.begin : kEndOfSequences);
}

// A peer's claim only explains a hole: that of an unsigned deletion after this disk was replaced, or of packets that
// an earlier release has erased by an order's scope. Whatever another peer still holds is fetched all the same.
RangeSet ArchiveStore::select_credible_claims(const StreamKey& stream) const {
  const StreamState& state = get_state(stream);
  const RangeSet claims = state.claimed_deleted.get_difference(state.knowledge.deleted);
  if (claims.is_empty()) return {};
  if (holds_.overlaps_scope(stream, state.knowledge)) return claims.get_difference(get_held(stream));
  const RangeSet& known = state.knowledge.known;
  return claims.get_intersection({{0, known.get_bounds().end}}).get_difference(known);
}

RangeSet ArchiveStore::get_missing(const StreamKey& stream) const {
  const StreamKnowledge& knowledge = get_knowledge(stream);
  const RangeSet missing = knowledge.known.get_difference(knowledge.deleted).get_difference(get_held(stream));
  return missing.is_empty() ? missing : missing.get_difference(select_credible_claims(stream));
}

StreamSummary ArchiveStore::summarize_stream(const StreamKey& stream) const {
  StreamSummary summary{stream, get_knowledge(stream), get_held(stream)};
  summary.knowledge.deleted.add(select_credible_claims(stream));
  return summary;
}

std::vector<StreamKey> ArchiveStore::list_streams(const std::string& feed) const {
  std::vector<StreamKey> streams;
  for (auto next = streams_.lower_bound({feed}); next != streams_.end(); ++next) {
    if (!feed.empty() && next->first.feed != feed) break;
    const StreamKnowledge& knowledge = next->second.knowledge;
    if (!knowledge.known.is_empty() || !knowledge.deleted.is_empty() || knowledge.marks) streams.push_back(next->first);
  }
  return streams;
}

uint64_t ArchiveStore::limit_version(uint64_t known_version, size_t max_count) const {
  std::vector<uint64_t> versions(std::ranges::upper_bound(order_versions_, known_version), order_versions_.end());
  for (const auto& [stream, state] : streams_) {
    if (state.version > known_version) versions.push_back(state.version);
  }
  if (versions.size() <= max_count) return version_;
  const auto first_omitted = versions.begin() + static_cast<ptrdiff_t>(max_count);
  std::ranges::nth_element(versions, first_omitted);
  return *first_omitted - 1;
}

std::vector<StreamSummary> ArchiveStore::summarize_changes(uint64_t known_version, uint64_t last_version) const {
  std::vector<StreamSummary> summaries;
  for (const auto& [stream, state] : streams_) {
    if (state.version > known_version && state.version <= last_version) summaries.push_back(summarize_stream(stream));
  }
  return summaries;
}

std::vector<DeletionOrder> ArchiveStore::list_orders(uint64_t known_version, uint64_t last_version) const {
  const auto find_end = [this](uint64_t version) {
    return manifest_.orders.begin() + (std::ranges::upper_bound(order_versions_, version) - order_versions_.begin());
  };
  return {find_end(known_version), find_end(std::max(known_version, last_version))};
}

Instant ArchiveStore::poll(Instant now) {
  if (!is_open_) return poll_opening(now);
  get_holds();  // Starts the reads that a hold needs, before a client has to wait for them.
  Instant deadline = log_.poll(now);
  if (!is_writing_manifest_) {
    const Instant write_time = std::max(manifest_write_time_, manifest_retry_time_);
    if (now >= write_time) {
      start_manifest_write(now);
    } else {
      deadline = std::min(deadline, write_time);
    }
  }
  return std::min(deadline, disk_->get_deadline(now));
}

void ArchiveStore::start_manifest_write(Instant now) {
  is_writing_manifest_ = true;
  manifest_write_time_ = now + kManifestInterval;
  Manifest manifest = manifest_;
  manifest.standby_runs = standbys_.list_runs({});
  for (const auto& [stream, state] : streams_) {
    if (state.knowledge.air_time != AirTime{}) manifest.air_times.push_back({stream, state.knowledge.air_time});
    if (state.knowledge.marks) manifest.marks.push_back({stream, *state.knowledge.marks});
    if (RangeSet claimed = state.claimed_deleted.get_difference(state.knowledge.deleted); !claimed.is_empty())
      manifest.claimed_deletions.push_back({stream, std::move(claimed)});
    if (!state.knowledge.hold_bounds.empty()) manifest.hold_bounds.push_back({stream, state.knowledge.hold_bounds});
  }
  // Commits do not wait for the two syncs. Only a new deletion is ordered after the freeing of its space.
  const DiskQueue queue = are_deletions_synced() ? DiskQueue::kRead : DiskQueue::kWrite;
  disk_->submit(queue, [this, manifest = std::move(manifest)](FileSystem& file_system) {
    return [this, count = manifest.orders.size(), air_times = manifest.air_times, all_marks = manifest.marks,
            saved = save_manifest(file_system, manifest)](Instant now) {
      is_writing_manifest_ = false;
      manifest_error_.reset();
      if (saved) {
        synced_order_count_ = count;
        for (const auto& [stream, air_time] : air_times) find_or_add_stream(stream).synced_air_time = air_time;
        for (const auto& [stream, marks] : all_marks) find_or_add_stream(stream).synced_marks = marks;
        ++version_;
        return;
      }
      manifest_error_ = saved.error();
      log_.forget_verified_packets();
      manifest_write_time_ = manifest_retry_time_ = now + kManifestRetryDelay;
    };
  });
}

}  // namespace feedrelay
