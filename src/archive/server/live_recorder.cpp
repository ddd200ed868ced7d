#include "archive/server/live_recorder.h"

#include <algorithm>

#include "archive/storage/segment_format.h"
#include "core/base/prefetch.h"

namespace feedrelay {
namespace {

constexpr int kMaxIdleCount = 15;
constexpr size_t kMaxBufferedBytes = size_t{512} << 20;
constexpr size_t kPrefetchDistance = 2;

}  // namespace

void LiveRecorder::on_packets(Instant /*now*/, const std::string& feed, std::span<const Packet* const> packets,
                              const MediaKey& key) {
  Batch batch{.key = key, .wire_bytes = sum_wire_sizes(packets)};
  batch.packets.add_packets(packets);
  Sequence first_sequence = kEndOfSequences;
  for (const Packet* packet : packets) first_sequence = std::min(first_sequence, packet->get_header().sequence);
  const std::lock_guard lock(mutex_);
  if (buffered_bytes_ > kMaxBufferedBytes) {
    dropped_count_ += packets.size();
    return;
  }
  buffered_bytes_ += batch.wire_bytes;
  Stream& stream = feeds_[feed][packets.front()->get_header().epoch];
  stream.first_sequence = std::min(stream.first_sequence, first_sequence);
  stream.new_batches.push_back(std::move(batch));
}

void LiveRecorder::on_epoch_start(const std::string& feed, EpochId epoch, Sequence first_sequence) {
  const std::lock_guard lock(mutex_);
  if (const auto stream = feeds_[feed].find(epoch); stream != feeds_[feed].end())
    stream->second.epoch_start = first_sequence;
}

void LiveRecorder::on_cut(const std::string& feed, EpochId epoch, const EpochCut& cut) {
  const std::lock_guard lock(mutex_);
  if (const auto stream = feeds_[feed].find(epoch); stream != feeds_[feed].end()) stream->second.cut = cut;
}

std::vector<LiveRecorder::StreamRun> LiveRecorder::take_runs(int max_wait_count) {
  std::vector<std::pair<StreamRun, Stream*>> streams;
  std::unique_lock lock(mutex_);
  for (auto& [feed, epochs] : feeds_) {
    for (auto& [epoch, stream] : epochs) {
      stream.idle_count = stream.entries.empty() && stream.new_batches.empty() ? stream.idle_count + 1 : 0;
      if (stream.idle_count > 0) continue;
      std::ranges::move(stream.new_batches, std::back_inserter(stream.batches));
      stream.new_batches.clear();
      streams.emplace_back(StreamRun{.stream = {feed, epoch}, .cut = stream.cut, .epoch_start = stream.epoch_start},
                           &stream);
    }
    std::erase_if(epochs, [](const auto& entry) { return entry.second.idle_count > kMaxIdleCount; });
  }
  lock.unlock();

  std::vector<StreamRun> runs;
  size_t released_bytes = 0;
  for (const auto& [description, stream] : streams) {
    const size_t count = count_ready_entries(*stream, max_wait_count);
    append_runs(description, std::span(stream->entries).first(count), runs);
    stream->entries.erase(stream->entries.begin(), stream->entries.begin() + static_cast<ptrdiff_t>(count));
    for (std::deque<Batch>& batches = stream->batches;
         !batches.empty() && (stream->entries.empty() || batches.front().wait_count > max_wait_count);
         batches.pop_front())
      released_bytes += batches.front().wire_bytes;
  }
  lock.lock();
  buffered_bytes_ -= released_bytes;
  return runs;
}

// Adds the entries of the new batches. The result includes all those of batches that have waited for too long.
size_t LiveRecorder::count_ready_entries(Stream& stream, int max_wait_count) {
  std::vector<Entry>& entries = stream.entries;
  for (Batch& batch : stream.batches) {
    if (++batch.wait_count > 1) continue;
    for (const Packet* packet : batch.packets.get_packets())
      entries.push_back({packet->get_header().sequence, packet, &batch});
  }
  // The first copy of a packet is kept. A merge sort is also fast on the few ascending runs that arrive.
  std::ranges::stable_sort(entries, {}, &Entry::sequence);
  const auto is_copy = [](const Entry& first, const Entry& second) { return first.sequence == second.sequence; };
  entries.erase(std::unique(entries.begin(), entries.end(), is_copy), entries.end());
  size_t count = entries.size();
  while (count > 0 && entries[count - 1].batch->wait_count <= max_wait_count) --count;
  if (count > 0) stream.next_sequence = std::max(stream.next_sequence, entries[count - 1].sequence + 1);
  for (; count < entries.size() && entries[count].sequence <= stream.next_sequence; ++count)
    stream.next_sequence = std::max(stream.next_sequence, entries[count].sequence + 1);
  return count;
}

void LiveRecorder::append_runs(const StreamRun& description, std::span<const Entry> entries,
                               std::vector<StreamRun>& runs) {
  std::array<uint8_t, kMaxPayloadBytes> payload;
  for (size_t begin = 0, end = 0; begin < entries.size(); begin = end) {
    size_t byte_count = 0;
    for (; end < entries.size() && entries[end].sequence == entries[begin].sequence + (end - begin); ++end) {
      const size_t size = PacketRun::kRecordHeaderBytes + entries[end].packet->get_payload_size();
      if (byte_count + size > kMaxWholeRunBytes) break;
      byte_count += size;
    }
    StreamRun& result = runs.emplace_back(description);
    result.last_timestamp = entries[end - 1].packet->get_header().timestamp;
    result.run.reserve_bytes(byte_count);
    for (size_t index = begin; index < end; ++index) {
      const Bytes next_body = entries[std::min(index + kPrefetchDistance, entries.size() - 1)].packet->get_body();
      prefetch_bytes(next_body.data(), next_body.size());
      const Packet& packet = *entries[index].packet;
      result.run.append(
          PacketRecord::from_header(packet.get_header(), packet.decrypt(entries[index].batch->key, payload)));
    }
  }
}

bool LiveRecorder::is_receiving(const StreamKey& stream) const {
  return find_first_sequence(stream) != kEndOfSequences;
}

Sequence LiveRecorder::find_first_sequence(const StreamKey& stream) const {
  const std::lock_guard lock(mutex_);
  const auto epochs = feeds_.find(stream.feed);
  if (epochs == feeds_.end() || !epochs->second.contains(stream.epoch)) return kEndOfSequences;
  return epochs->second.at(stream.epoch).first_sequence;
}

uint64_t LiveRecorder::get_dropped_count() const {
  const std::lock_guard lock(mutex_);
  return dropped_count_;
}

}  // namespace feedrelay
