#include "archive/save/undecided_input.h"

#include <algorithm>

#include "core/base/random.h"
#include "core/feed/epoch.h"

namespace feedrelay {

void UndecidedInput::add_packet(const PacketHeader& header, Bytes payload) {
  if (std::exchange(batch_epoch_, header.epoch) != header.epoch) {
    batch_ = {};
    last_timestamp_ = {};
  }
  last_timestamp_ = std::max(last_timestamp_, header.timestamp);
  batch_.append({next_sequence_++, last_timestamp_, header.is_keyframe, payload});
}

void UndecidedInput::write_packets(std::optional<EpochId> epoch, WallTime decided_time) {
  if (!batch_.get_range().is_empty()) {
    written_epochs_.insert(batch_epoch_);
    log_.append({undecided_feed_, batch_epoch_}, 0, std::exchange(batch_, {}));
  }
  std::erase_if(written_epochs_, [&](EpochId written) {
    return remove_packets(written, written == epoch ? decided_time : WallTime::max());
  });
  // The tentative epoch is decided only once the log has written it.
  std::erase_if(leftovers_, [this](const auto& leftover) {
    return leftover.second && !tentative_.contains(*leftover.second) && remove_packets(leftover.first, WallTime::max());
  });
}

bool UndecidedInput::remove_packets(EpochId epoch, WallTime decided_time) {
  const StreamKey stream{undecided_feed_, epoch};
  const IndexEntry* const undecided = log_.get_index().get_stream(stream).find_entry_at_time(decided_time);
  const bool is_empty = undecided == nullptr && log_.get_pending(stream).is_empty();
  log_.remove(stream, {{0, undecided != nullptr ? undecided->range.begin : kEndOfSequences}});
  return is_empty;
}

void UndecidedInput::restore_stream(const StreamKey& stream, WallTime decided_time) {
  const StreamIndex& index = log_.get_index().get_stream(stream);
  const IndexEntry* const first = index.find_entry_at_time(decided_time);
  if (first == nullptr) return log_.remove(stream, {kAllSequences});
  if (!leftovers_.try_emplace(stream.epoch).second) return;
  log_.read(stream, {first->range.begin, index.get_held().get_bounds().end},
            [this, epoch = stream.epoch, decided_time](Instant /*now*/, const std::vector<PacketRun>& runs) {
              restore_packets(epoch, runs, decided_time);
            });
}

// Another crash can repeat this, so the ID and the sequence numbers depend only on the packets.
void UndecidedInput::restore_packets(EpochId epoch, const std::vector<PacketRun>& runs, WallTime decided_time) {
  std::optional<Sequence> begin;
  Sequence end = 0;
  EpochId restored{};
  bool is_in_log = false;
  for (const PacketRun& run : runs) {
    for (const PacketRecord record : run) {
      if (record.timestamp < decided_time || (begin && record.sequence != end)) continue;
      if (!begin) {
        begin = record.sequence;
        restored = make_epoch_id(feed_, mix_bits(mix_bits(static_cast<uint64_t>(epoch)) + *begin));
        is_in_log = !log_.get_index().get_stream({feed_, restored}).get_held().is_empty();
        restored_epochs_.insert(restored);
      }
      end = record.sequence + 1;
      if (!is_in_log)
        tentative_.add_packet({restored, record.sequence - *begin, record.timestamp, record.is_keyframe},
                              record.payload);
    }
  }
  leftovers_[epoch] = restored;
}

}  // namespace feedrelay
