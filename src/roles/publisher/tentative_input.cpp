#include "roles/publisher/tentative_input.h"

#include <algorithm>

#include "core/feed/epoch.h"

namespace feedrelay {

void TentativeInput::add_early_input(const PublisherInput& input) {
  if (!is_enabled()) return;
  if (options_.publication->are_timestamps_final) {
    ++options_.publication->discarded_early_count;
  } else {
    write_packet(early_epoch_, input);
  }
}

void TentativeInput::add_waiting_input(const PublisherInput& input) {
  if (is_enabled()) options_.publication->waiting_epoch = write_packet(waiting_epoch_, input);
}

bool TentativeInput::add_held_input(const PublisherInput& input) {
  if (!is_enabled() || input.payload.size() > kMaxPayloadBytes) return false;
  add_waiting_input(input);
  ++held_count_;
  return true;
}

bool TentativeInput::release_held_input() {
  if (held_count_ == 0) return false;
  --held_count_;
  return true;
}

void TentativeInput::discard_waiting_input() {
  if (waiting_epoch_) options_.publication->epochs.erase(waiting_epoch_->id);
  keep_waiting_input();
}

void TentativeInput::keep_waiting_input() {
  if (!waiting_epoch_) return;
  options_.publication->waiting_epoch.reset();
  waiting_epoch_.reset();
  held_count_ = 0;
}

EpochId TentativeInput::write_packet(std::optional<TentativeEpoch>& epoch, const PublisherInput& input) {
  if (!epoch) {
    // A later correction of the clock reaches these timestamps through the epoch's record.
    epoch = {make_epoch_id(options_.feed, random_.draw_bits()),
             options_.publication->stamped_epoch.value_or(StampedEpoch{}).clock_offset};
    options_.publication->epochs[epoch->id].role = EpochRole::kPending;
  }
  epoch->last_timestamp =
      std::max(epoch->last_timestamp, WallTime{input.arrival_time.time_since_epoch() + epoch->clock_offset});
  options_.on_tentative_packet(
      {epoch->id, epoch->next_sequence++, epoch->last_timestamp, input.is_keyframe, input.rtp_step}, input.payload);
  return epoch->id;
}

}  // namespace feedrelay
