#include "media/endpoints/destination.h"

#include <spdlog/spdlog.h>

#include "media/endpoints/switch_points.h"

namespace feedrelay {
namespace {

// The predecessor looks for a picture boundary in this interval before the switch. Where datagrams ignore pictures, one
// picture in seven starts a datagram. The decoder repeats its last picture from the boundary to the switch.
constexpr Duration kBoundaryWindow = 600ms;
constexpr Duration kPlanInterval = 20ms;
// The successor releases its keyframe up to this much early, with the default granularity.
constexpr Duration kHandoverMargin = 4ms;
// A packet whose slot is nearer may be released already. A slot also moves by less when the clock is corrected.
constexpr Duration kSlotTolerance = 12ms;

}  // namespace

Destination::Destination(std::shared_ptr<Output> output, DestinationLabel label, Origin origin,
                         std::function<Instant()> read_clock)
    : origin_(std::move(origin)),
      lease_(std::move(output), origin_.handover, !origin_.previous_feed.empty()),
      delivery_(lease_, label_.events, std::move(read_clock)),
      state_(origin_.handover || !origin_.previous_feed.empty() ? State::kWaiting : State::kDelivering) {
  set_label(std::move(label));
}

void Destination::set_label(DestinationLabel label) {
  label_ = std::move(label);
  delivery_.set_log_prefix(label_.log_prefix);
}

std::span<const Packet* const> Destination::release_packets(Instant now, Instant deadline,
                                                            std::span<const Packet* const> packets,
                                                            const MediaKey& key) {
  if (has_ended()) return {};
  const auto get_slot = [&](const Packet* packet) {
    return deadline - kMaxReleaseLateness + (packet->get_header().timestamp - packets[0]->get_header().timestamp);
  };
  auto begin = packets.begin();
  if (is_waiting()) {
    begin = std::ranges::find_if(
        packets, [&](const Packet* packet) { return can_start_at(packet->get_header(), get_slot(packet)); });
  }
  auto end = packets.end();
  if (next_handover_) {
    end = std::find_if(begin, end,
                       [&](const Packet* packet) { return must_end_at(packet->get_header(), get_slot(packet)); });
  }
  if (begin != end) {
    if (is_waiting()) start_delivery((*begin)->get_header());
    delivery_.on_release(now, get_slot(*begin) + kMaxReleaseLateness, {begin, end}, key);
  }
  if (end != packets.end()) leave_output(now);
  return {begin, end};
}

Instant Destination::poll(Instant now, const Feed& feed) {
  if (has_ended()) return kNever;
  if (next_handover_ && next_handover_->is_cancelled()) next_handover_ = nullptr;
  const bool is_switching = next_handover_ || (is_waiting() && origin_.handover);
  if (is_switching && now >= plan_time_) {
    plan_time_ = now + kPlanInterval;
    plan_start(now, feed);
    plan_end(now, feed);
  }
  const Instant deadline = is_waiting() ? kNever : delivery_.poll(now);
  if (!delivery_.get_result()) finish_output(now);
  if (now >= get_end_slot()) leave_output(now);
  return has_ended() ? kNever : std::min({deadline, get_end_slot(), is_switching ? plan_time_ : kNever});
}

void Destination::leave_output(Instant now) {
  if (!has_ended()) delivery_.flush_queue(now);
  lease_.end_lease();
  if (next_handover_) next_handover_->release_output();
  if (is_waiting()) state_ = State::kEnded;
  finish_output(now);
}

void Destination::finish_output(Instant now) {
  if (std::exchange(state_, State::kEnded) == State::kEnded) return;
  delivery_.finish(now);
  const Result<>& written = delivery_.get_result();
  if (written) return;
  label_.events.write_event("output_failed", {{"reason", written.error().message}});
  spdlog::error("{}{}", label_.log_prefix, written.error().message);
  has_failed_ = true;
}

bool Destination::can_start_at(const PacketHeader& header, Instant slot) const {
  if (!header.is_keyframe) return false;
  return !origin_.handover || origin_.handover->is_released() ||
         slot + kSlotTolerance >= origin_.handover->get_switch_slot();
}

bool Destination::must_end_at(const PacketHeader& header, Instant slot) const {
  return slot >= get_end_slot() ||
         (end_position_ && header.epoch == end_position_->epoch && header.sequence >= end_position_->end);
}

void Destination::start_delivery(const PacketHeader& header) {
  state_ = State::kDelivering;
  if (origin_.previous_feed.empty()) return;
  spdlog::info("{}switched from feed \"{}\"", label_.log_prefix, origin_.previous_feed);
  EventFields fields = describe_packet(header);
  fields["previous_feed"] = origin_.previous_feed;
  label_.events.write_event("output_switched", fields);
}

// A switch is scheduled only shortly before it happens, since it cannot be cancelled afterwards.
void Destination::plan_start(Instant now, const Feed& feed) const {
  if (!is_waiting() || !origin_.handover || origin_.handover->get_switch_slot() != kNever) return;
  const Instant first_slot = now + std::clamp<Duration>(feed.get_arrival_margin() / 3, 0ms, kBoundaryWindow);
  const Instant slot = find_keyframe_slot(feed, first_slot, first_slot + 5 * kPlanInterval);
  if (slot != kNever) origin_.handover->schedule_switch(slot);
}

// It is repeated, because a packet with a later boundary may still arrive.
void Destination::plan_end(Instant now, const Feed& feed) {
  const Instant end_slot = get_end_slot();
  if (end_slot == kNever) return;
  const Instant first_slot = std::max(now + kSlotTolerance, end_slot - kBoundaryWindow);
  if (const auto boundary = find_picture_boundary(feed, first_slot, end_slot)) end_position_ = boundary;
}

Instant Destination::get_end_slot() const {
  const Instant slot = next_handover_ ? next_handover_->get_switch_slot() : kNever;
  return slot != kNever ? slot - kHandoverMargin : kNever;
}

}  // namespace feedrelay
