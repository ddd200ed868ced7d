#include "archive/archive_store.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Live packets come in batches at longer intervals. This bounds the syncs that fetched packets add.
constexpr Duration kCommitInterval = 40ms;
// Keeps the peers' marks on disk recent.
constexpr Duration kManifestInterval = 10s;
constexpr Duration kManifestRetryDelay = 1s;

}  // namespace

ArchiveStore::ArchiveStore(std::unique_ptr<Disk> disk, uint64_t segment_bytes, uint64_t seed,
                           size_t max_epochs_per_feed)
    : disk_(std::move(disk)),
      log_(*disk_, {segment_bytes, kCommitInterval}, seed),
      max_epochs_per_feed_(max_epochs_per_feed) {
  disk_->submit(DiskQueue::kWrite, [this, seed](FileSystem& file_system) {
    return
        [this, seed, loaded = load_manifest(file_system)](Instant /*now*/) { adopt_manifest(loaded, mix_bits(~seed)); };
  });
}

void ArchiveStore::adopt_manifest(const Result<LoadedManifest>& loaded, uint64_t new_disk_id) {
  if (!loaded) open_error_ = loaded.error();
  if (get_open_error()) return;
  is_open_ = true;
  was_manifest_damaged_ = loaded->is_damaged;
  manifest_ = loaded->manifest.value_or(Manifest{new_disk_id});
  for (const Deletion& deletion : std::exchange(manifest_.deletions, {}))
    merge_knowledge(deletion.stream, {.deleted = deletion.ranges});
}

void ArchiveStore::run_completions(Instant now) {
  disk_->run_completions(now);
  if (!is_open_) return;
  for (const StreamKey& stream : log_.take_changed_streams()) note_held_packets(stream);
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
  if (index.get_held().is_empty()) return;
  state.knowledge.merge({.epoch_start = index.get_epoch_start(),
                         .first_timestamp = index.find_entry(0)->first_timestamp,
                         .last_timestamp = index.find_entry(index.get_held().get_bounds().end - 1)->last_timestamp,
                         .known = index.get_held()});
  log_.remove(stream, state.knowledge.deleted);
}

bool ArchiveStore::store_packets(const StreamKey& stream, PacketRun run) {
  return log_.append(stream, get_knowledge(stream).epoch_start, std::move(run));
}

void ArchiveStore::merge_knowledge(const StreamKey& stream, const StreamKnowledge& knowledge) {
  StreamState& state = find_or_add_stream(stream);
  const StreamKnowledge previous = state.knowledge;
  state.knowledge.merge(knowledge);
  if (state.knowledge == previous) return;
  state.version = ++version_;
  if (state.knowledge.deleted == previous.deleted) return;
  if (previous.deleted.is_empty()) --epoch_counts_[stream.feed];
  // Space is freed before the manifest is written, so that deleting also works on a full disk.
  log_.remove(stream, state.knowledge.deleted);
  ++deletion_count_;
  manifest_write_time_ = kLongAgo;
}

bool ArchiveStore::check_peer_mark(const std::string& name, const InventoryRequest& request) {
  auto peer = std::ranges::find(manifest_.peers, name, &PeerMark::name);
  if (peer == manifest_.peers.end()) {
    manifest_.peers.push_back({name, request.mark});
    manifest_write_time_ = kLongAgo;
    return false;
  }
  const bool has_regressed =
      request.mark.disk_id != peer->mark.disk_id || request.mark.packet_count < peer->mark.packet_count;
  const bool has_lost_data = !request.is_caught_up && (peer->has_lost_data || has_regressed);
  if (std::exchange(peer->has_lost_data, has_lost_data) != has_lost_data) manifest_write_time_ = kLongAgo;
  if (request.is_caught_up) peer->mark = request.mark;
  return has_lost_data;
}

const StreamKnowledge& ArchiveStore::get_knowledge(const StreamKey& stream) const {
  static const StreamKnowledge no_knowledge;
  const auto found = streams_.find(stream);
  return found == streams_.end() ? no_knowledge : found->second.knowledge;
}

std::vector<StreamKey> ArchiveStore::list_streams(const std::string& feed) const {
  std::vector<StreamKey> streams;
  for (auto next = streams_.lower_bound({feed}); next != streams_.end(); ++next) {
    if (!feed.empty() && next->first.feed != feed) break;
    const StreamKnowledge& knowledge = next->second.knowledge;
    if (!knowledge.known.is_empty() || !knowledge.deleted.is_empty()) streams.push_back(next->first);
  }
  return streams;
}

std::vector<StreamSummary> ArchiveStore::summarize_changes(uint64_t known_version) const {
  std::vector<StreamSummary> summaries;
  for (const auto& [stream, state] : streams_) {
    if (state.version > known_version) summaries.push_back(summarize_stream(stream));
  }
  return summaries;
}

DiskMark ArchiveStore::compute_mark() const {
  DiskMark mark{manifest_.disk_id};
  for (const auto& [stream, index] : log_.get_index().get_streams())
    mark.packet_count += index.get_held().count_members();
  return mark;
}

Instant ArchiveStore::poll(Instant now) {
  Instant deadline = is_open_ ? log_.poll(now) : kNever;
  if (is_open_ && !is_writing_manifest_) {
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
  for (const auto& [stream, state] : streams_) {
    if (!state.knowledge.deleted.is_empty()) manifest.deletions.push_back({stream, state.knowledge.deleted});
  }
  disk_->submit(DiskQueue::kWrite, [this, manifest, count = deletion_count_](FileSystem& file_system) {
    return [this, count, saved = save_manifest(file_system, manifest)](Instant now) {
      is_writing_manifest_ = false;
      manifest_error_.reset();
      if (saved) {
        synced_deletion_count_ = count;
        return;
      }
      manifest_error_ = saved.error();
      manifest_write_time_ = manifest_retry_time_ = now + kManifestRetryDelay;
    };
  });
}

}  // namespace feedrelay
