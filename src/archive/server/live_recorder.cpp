#include "archive/server/live_recorder.h"

namespace feedrelay {
namespace {

constexpr int kMaxIdleCount = 15;
constexpr size_t kMaxBufferedBytes = size_t{512} << 20;
constexpr size_t kMaxReservedBytes = size_t{640} << 10;

}  // namespace

void LiveRecorder::on_packet(Instant /*now*/, const std::string& feed, const PacketHeader& header, Bytes payload) {
  const std::lock_guard lock(mutex_);
  if (buffered_bytes_ > kMaxBufferedBytes) {
    ++dropped_count_;
    return;
  }
  Stream& stream = feeds_[feed][header.epoch];
  stream.first_sequence = std::min(stream.first_sequence, header.sequence);
  std::map<Sequence, Piece>& pieces = stream.pieces;
  const auto next = pieces.upper_bound(header.sequence);
  PacketRun* run = next == pieces.begin() ? nullptr : &std::prev(next)->second.run;
  if (run != nullptr && run->get_range().contains(header.sequence)) return;
  if (run == nullptr || run->get_range().end != header.sequence) {
    run = &pieces[header.sequence].run;
    // Growing a buffer copies it. The first piece is likely to become a whole block.
    const size_t expected_bytes = pieces.size() == 1 ? stream.taken_bytes * 5 / 4 : stream.taken_bytes / 4;
    if (next == pieces.end()) run->reserve_bytes(std::min(expected_bytes, kMaxReservedBytes));
  }
  buffered_bytes_ -= run->get_byte_size();
  run->append(PacketRecord::from_header(header, payload));
  buffered_bytes_ += run->get_byte_size();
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
  std::vector<StreamRun> runs;
  const std::lock_guard lock(mutex_);
  for (auto& [feed, epochs] : feeds_) {
    for (auto& [epoch, stream] : epochs) {
      stream.idle_count = stream.pieces.empty() ? stream.idle_count + 1 : 0;
      Sequence overdue_end = 0;
      const size_t previous_bytes = buffered_bytes_;
      for (auto& [sequence, piece] : stream.pieces) {
        if (++piece.wait_count > max_wait_count) overdue_end = sequence;
      }
      while (!stream.pieces.empty() && stream.pieces.begin()->first <= std::max(stream.next_sequence, overdue_end)) {
        PacketRun run = std::move(stream.pieces.extract(stream.pieces.begin()).mapped().run);
        stream.next_sequence = std::max(stream.next_sequence, run.get_range().end);
        buffered_bytes_ -= run.get_byte_size();
        runs.push_back({{feed, epoch}, std::move(run), stream.cut, stream.epoch_start});
      }
      if (buffered_bytes_ < previous_bytes) stream.taken_bytes = previous_bytes - buffered_bytes_;
    }
    std::erase_if(epochs, [](const auto& entry) { return entry.second.idle_count > kMaxIdleCount; });
  }
  return runs;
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
