#include "archive/save/tentative_epochs.h"

#include <algorithm>

namespace feedrelay {
namespace {

// By then the log has written the same input in the publisher's own epoch.
constexpr Duration kDiscardDelay = 20ms;

}  // namespace

void TentativeEpochs::add_packet(const PacketHeader& header, Bytes payload) {
  epochs_[header.epoch].batch.append(PacketRecord::from_header(header, payload));
}

std::vector<EpochId> TentativeEpochs::list_epochs() const {
  std::vector<EpochId> epochs;
  epochs.reserve(epochs_.size());
  for (const auto& [epoch, entry] : epochs_) epochs.push_back(epoch);
  return epochs;
}

Instant TentativeEpochs::get_start_time() const {
  Instant time = kNever;
  for (const auto& [epoch, entry] : epochs_) time = std::min(time, entry.start_time);
  return time;
}

Instant TentativeEpochs::get_deadline(Instant now) const {
  Instant deadline = kNever;
  for (const auto& [epoch, entry] : epochs_) {
    if (entry.discard_time > now) deadline = std::min(deadline, entry.discard_time);
  }
  return deadline;
}

void TentativeEpochs::write_packets(Instant now, bool needs_space) {
  for (auto& [epoch, entry] : epochs_) {
    if (!entry.batch.get_range().is_empty()) {
      entry.start_time = std::min(entry.start_time, now);
      log_.append({feed_, epoch}, kUndecidedStart, std::exchange(entry.batch, {}));
    }
    const IndexEntry* const oldest = needs_space ? get_stream(epoch).find_entry(0) : nullptr;
    Sequence end = 0;
    for (const IndexEntry* block = oldest; block != nullptr && block->segment_number == oldest->segment_number;
         block = get_stream(epoch).find_entry(end)) {
      end = block->range.end;
    }
    if (end > 0) log_.remove({feed_, epoch}, {{0, end}});
  }
}

std::vector<TentativeEpochs::Decision> TentativeEpochs::take_decisions(Instant now, const RecordFinder& find_record,
                                                                       std::optional<EpochId> waiting_epoch,
                                                                       Duration clock_lag) {
  std::vector<Decision> decisions;
  for (auto& [epoch, entry] : epochs_) {
    const std::optional<EpochRecord> record = find_record(epoch, entry.is_leftover);
    if (!record) entry.discard_time = std::min(entry.discard_time, now + kDiscardDelay);
    if (entry.is_reading || !entry.batch.get_range().is_empty() || !log_.get_pending({feed_, epoch}).is_empty())
      continue;
    if (now >= entry.discard_time) {
      decisions.push_back({epoch});
    } else if (record && !record->provisional_clock && epoch != waiting_epoch && !log_.find_read_error()) {
      std::optional<Decision> decision = decide_epoch(epoch, entry, record->timestamp_correction);
      if (!decision) continue;
      if (clock_lag > 0s && record->timestamp_correction == 0s)
        decision->granted_count = count_granted_packets(*decision, not_before_ - clock_lag);
      decisions.push_back(std::move(*decision));
    }
  }
  for (const Decision& decision : decisions) {
    log_.remove({feed_, decision.epoch}, RangeSet{{0, kEndOfSequences}}.get_difference(decision.packets));
    epochs_.erase(decision.epoch);
  }
  return decisions;
}

// Empty until the block with the first granted packet is read.
std::optional<TentativeEpochs::Decision> TentativeEpochs::decide_epoch(EpochId epoch, Entry& entry,
                                                                       Duration timestamp_correction) {
  const StreamIndex& index = get_stream(epoch);
  const WallTime start_time = not_before_ - timestamp_correction;
  const IndexEntry* const block = index.find_entry_at_time(start_time);
  if (block == nullptr) return Decision{epoch};
  if (!entry.first_granted) {
    entry.is_reading = true;
    read_first_packet(epoch, block->range, start_time);
    return {};
  }
  const FirstPacket first = *entry.first_granted;
  const SequenceRange held = index.get_held().get_bounds();
  Decision decision{epoch,
                    index.get_held().get_intersection({{first.sequence, held.end}}),
                    {.published_end = held.end, .last_timestamp = index.find_entry(held.end - 1)->last_timestamp}};
  if (first.sequence > held.begin || first.sequence == 0) {
    decision.marks.first_sequence = first.sequence;
    decision.marks.first_timestamp = first.timestamp;
  }
  return decision;
}

// Those that `decision` discards, from the block with `start_time` on.
uint64_t TentativeEpochs::count_granted_packets(const Decision& decision, WallTime start_time) const {
  const StreamIndex& index = get_stream(decision.epoch);
  const IndexEntry* const block = index.find_entry_at_time(start_time);
  if (block == nullptr) return 0;
  return index.get_held()
      .get_intersection({{block->range.begin, kEndOfSequences}})
      .get_difference(decision.packets)
      .count_members();
}

void TentativeEpochs::read_first_packet(EpochId epoch, SequenceRange range, WallTime start_time) {
  log_.read({feed_, epoch}, range, [this, epoch, start_time](Instant /*now*/, const std::vector<PacketRun>& runs) {
    Entry& entry = epochs_.at(epoch);
    entry.is_reading = false;
    for (const PacketRun& run : runs) {
      for (const PacketRecord record : run) {
        if (!entry.first_granted && record.timestamp >= start_time)
          entry.first_granted = {record.sequence, record.timestamp};
      }
    }
  });
}

}  // namespace feedrelay
