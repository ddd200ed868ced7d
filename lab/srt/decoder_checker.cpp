#include "lab/srt/decoder_checker.h"

#include "lab/check/synthetic_source.h"
#include "transport/srt/srt_send_buffer.h"

namespace feedrelay::lab {
namespace {

// The time to notice the failure, to be answered by the other edge, and to start, apart from the keyframe interval.
constexpr Duration kReconnectionTime = kSrtIdleTimeout + 2s + 1500ms;

}  // namespace

DecoderChecker::DecoderChecker(Checker& checker, const Plan& plan, const PublicationRecord& record,
                               size_t subscription_index, Duration now)
    : plan_(plan),
      feed_(plan.feeds[plan.subscriptions[subscription_index].feed]),
      record_(record.get_feed(plan.subscriptions[subscription_index].feed)),
      checker_(checker, subscription_index, now) {}

void DecoderChecker::on_payload(Duration now, Bytes payload) {
  const PacketIndex index = read_payload_index(payload, next_index_.value_or(0));
  if (index < record_.get_packets().size() && index >= next_index_) {
    if (next_index_) report_absence(now, index);
    next_index_ = index + 1;
  }
  checker_.on_payload(now, payload);
}

// Of the packets before `end`, which follows them.
void DecoderChecker::report_absence(Duration now, PacketIndex end) {
  PacketIndex index = next_index_.value();
  if (index < end) {
    checker_.on_signal_changed({}, false);
    checker_.on_signal_changed(now, true);
  }
  for (const PublishedEpoch* epoch = &record_.get_epoch_of(index - 1);; ++epoch) {
    const PacketIndex epoch_end = record_.get_end_index(*epoch);
    if (const PacketIndex gap_end = std::min(end, epoch_end); index < gap_end)
      checker_.on_gap(now, epoch->id,
                      {epoch->get_sequence(std::exchange(index, gap_end)), epoch->get_sequence(gap_end)});
    if (end < epoch_end) return;
    checker_.on_epoch_changed(now);
  }
}

void DecoderChecker::excuse_reconnection(Duration now, size_t edge_index, bool is_connected) {
  for (PlannedEvent event : plan_.events) {
    if (!event.stops_process() || !event.targets_node(edge_index)) continue;
    const bool is_in_progress = event.time <= now && now < get_recovery_time(event);
    if (is_connected ? event.time <= now : !is_in_progress) continue;
    // The window of a stall begins one delay before it, and ends with the packets that are stamped at its recovery.
    event.action = Action::kStall;
    event.gaps_allowed = true;
    event.time = std::max(event.time, now);
    event.duration = 0s;
    event.duration = kReconnectionTime + kFrameInterval * feed_.gop_frames - plan_.scenario.delay -
                     (get_recovery_time(event) - event.time);
    return checker_.add_event(event);
  }
}

void DecoderChecker::finish(Duration now) {
  checker_.on_signal_changed({}, false);
  checker_.finish(now);
}

}  // namespace feedrelay::lab
