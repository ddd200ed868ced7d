#include "roles/srt_server/srt_group_member.h"

namespace feedrelay {
namespace {

using Stage = SrtMemberState::Stage;

// A new member hears two states of any other in this time.
constexpr Duration kGroupChoiceTime = 250ms;
// Of the board, while a member waits for a choice.
constexpr Duration kWaitingPollInterval = 5ms;
// A lost message of a choice would let another member make a different one.
constexpr int kChoiceCopyCount = 3;
// A group's timestamp 0 precedes its first member by the latency and this margin, so no agreed timestamp is negative.
constexpr Duration kTimeOriginMargin = 2s;

// `state` has an anchor.
uint32_t get_end(const SrtMemberState& state) { return state.anchors.back().get_srt_sequence(state.end_sequence); }

}  // namespace

// libsrt gives all members the same initial sequence number, and draws a new one once it has lost them all. It closes a
// connection whose sequence numbers jump by more than its buffer holds.
SrtGroupMember::SrtGroupMember(Instant now, const SrtRequest& request, SrtGroupOptions options, SrtGroupBoard& board,
                               Network& network)
    : options_(std::move(options)),
      board_(board),
      network_(network),
      local_address_(request.route.local),
      initial_sequence_(request.handshake.initial_sequence),
      max_jump_(request.handshake.flow_window / 4),
      choice_time_(now + kGroupChoiceTime),
      state_{.member_id = options_.member_id,
             .group_id = static_cast<uint32_t>(options_.member_id % SrtGroup::kIdFlag)},
      time_origin_(now - options_.latency - kTimeOriginMargin) {
  key_ = SrtGroupBoard::derive_key(options_.secret, options_.feed, request.handshake.group.value_or(SrtGroup{}).id,
                                   initial_sequence_);
}

SrtGroupMember::~SrtGroupMember() { board_.remove_member(key_, state_.member_id); }

Instant SrtGroupMember::poll(Instant now) {
  if (sender_ != nullptr && sender_->has_peer_answered() &&
      std::exchange(state_.stage, Stage::kConfirmed) != Stage::kConfirmed)
    send_time_ = now;
  if (now >= send_time_ || sender_ == nullptr || !held_packets_.empty()) exchange_states(now);
  if (sender_ == nullptr) choose_group(now);
  if (sender_ != nullptr) inherit_anchors(now);
  forward_packets(now);
  if (now >= send_time_) send_state(now);
  return sender_ == nullptr || !held_packets_.empty() ? now + kWaitingPollInterval : send_time_;
}

void SrtGroupMember::attach_sender(SrtSender& sender) {
  sender_ = &sender;
  state_.stage = Stage::kAccepted;
  send_time_ = kLongAgo;
}

void SrtGroupMember::add_packet(const PacketHeader& header, Instant due_time, SrtPayload payload, Duration delay) {
  FEEDRELAY_CHECK(sender_ != nullptr);
  held_packets_.push_back({header, due_time, std::move(payload), delay - options_.latency});
}

void SrtGroupMember::exchange_states(Instant now) {
  state_.clock = now - get_time_origin();
  if (sender_ != nullptr) state_.one_way_delay = sender_->get_one_way_delay();
  others_ = board_.exchange_state(now, key_, options_.secret, state_);
  if (sender_ == nullptr) return;
  std::erase_if(others_, [&](const Member& other) { return other.state.group_id != state_.group_id; });
  for (const Member& other : others_) {
    if (other.state.member_id > state_.member_id || !other.is_alive(now)) continue;
    for (const SrtGroupAnchor& anchor : other.state.anchors) {
      const auto own = std::ranges::find(state_.anchors, anchor.generation, &SrtGroupAnchor::generation);
      has_conflict_ |= own != state_.anchors.end() && *own != anchor;
    }
  }
}

void SrtGroupMember::send_state(Instant now) {
  const int copy_count = send_time_ == kLongAgo ? kChoiceCopyCount : 1;
  send_time_ = now + SrtGroupBoard::kStateInterval;
  ++state_.version;
  exchange_states(now);
  for (const SocketAddress& edge : options_.other_edges) {
    for (int copy = 0; copy < copy_count; ++copy)
      SrtGroupBoard::send_state(network_, {local_address_, edge}, key_, options_.secret, state_);
  }
}

// The caller takes the group ID and its time base from whichever acceptance arrives first.
void SrtGroupMember::choose_group(Instant now) {
  std::pair best(Stage::kProposed, state_.group_id);
  for (const Member& other : others_) {
    if (!other.is_alive(now) || std::pair(other.state.stage, other.state.group_id) <= best) continue;
    best = {other.state.stage, other.state.group_id};
    state_.group_id = other.state.group_id;
    time_origin_ = other.time - other.state.clock;
  }
  is_ready_ = best.first == Stage::kConfirmed || now >= choice_time_;
}

void SrtGroupMember::forward_packets(Instant now) {
  for (; !held_packets_.empty() && !has_conflict_; held_packets_.pop_front()) {
    HeldPacket& packet = held_packets_.front();
    adopt_anchor(packet.header);
    if (!is_anchored(packet.header)) {
      hold_deadline_ = std::min(hold_deadline_, now + std::min<Duration>(options_.latency / 4, kGroupChoiceTime));
      if (now < hold_deadline_ && has_preferred_member(now)) return;
      create_anchor(packet);
    }
    hold_deadline_ = kNever;
    SrtGroupAnchor& anchor = state_.anchors.back();
    if (!anchor.delay) anchor.delay = packet.delay;
    const Duration time_offset = anchor.time_offset + packet.delay - *anchor.delay;
    // The numbers before the anchor's are taken.
    if (packet.header.sequence < anchor.first_sequence) continue;
    state_.end_sequence = packet.header.sequence + 1;
    sender_->add_payload(now, packet.due_time, std::move(packet.payload),
                         SrtGroupPosition{anchor.get_srt_sequence(packet.header.sequence),
                                          packet.header.timestamp.time_since_epoch() + time_offset});
  }
}

// The numbers that a member has used outlive it. Otherwise members that are replaced in turn, while none gets a packet,
// would start again at the initial number.
void SrtGroupMember::inherit_anchors(Instant now) {
  for (const Member& other : others_) {
    // Until the other's last packets are due, this member may still get the same ones.
    if (other.state.anchors.empty() || other.is_alive(state_.anchors.empty() ? now : now - options_.latency)) continue;
    if (!state_.anchors.empty() && get_srt_distance(get_end(state_), get_end(other.state)) <= 0) continue;
    state_.anchors = other.state.anchors;
    state_.end_sequence = other.state.end_sequence;
    send_time_ = kLongAgo;
  }
}

// Takes the newest anchor of the others that is for the packet with `header`, if it is newer than this member's.
void SrtGroupMember::adopt_anchor(const PacketHeader& header) {
  for (const Member& other : others_) {
    for (const SrtGroupAnchor& anchor : other.state.anchors) {
      const bool is_newer = state_.anchors.empty() || anchor.generation > state_.anchors.back().generation;
      if (is_newer && anchor.epoch == header.epoch &&
          (anchor.first_sequence <= header.sequence || !is_anchored(header)))
        push_anchor(anchor);
    }
  }
}

// False at a new epoch, and after a gap that was too long and that no member has filled.
bool SrtGroupMember::is_anchored(const PacketHeader& header) const {
  if (state_.anchors.empty() || state_.anchors.back().epoch != header.epoch) return false;
  const SrtGroupAnchor& anchor = state_.anchors.back();
  return header.sequence <= state_.end_sequence + max_jump_ || std::ranges::any_of(others_, [&](const Member& other) {
           const std::vector<SrtGroupAnchor>& anchors = other.state.anchors;
           if (anchors.empty()) return false;
           if (anchors.back() == anchor) return header.sequence <= other.state.end_sequence + max_jump_;
           return anchors.front() == anchor && anchors.back().epoch != anchor.epoch;
         });
}

// A member that has sent packets knows best where the numbers continue.
bool SrtGroupMember::has_preferred_member(Instant now) const {
  const auto get_rank = [](const SrtMemberState& state) { return std::pair(state.anchors.empty(), state.member_id); };
  return std::ranges::any_of(
      others_, [&](const Member& other) { return other.is_alive(now) && get_rank(other.state) < get_rank(state_); });
}

// The caller's time base includes the one-way delay of the member whose acceptance has arrived first.
Duration SrtGroupMember::get_base_delay() const {
  const auto get_arrival = [](const SrtMemberState& state) { return state.acceptance_clock + state.one_way_delay; };
  const SrtMemberState* first = &state_;
  for (const Member& other : others_) {
    if (other.state.stage == Stage::kConfirmed && get_arrival(other.state) < get_arrival(*first)) first = &other.state;
  }
  return first->one_way_delay;
}

void SrtGroupMember::create_anchor(const HeldPacket& packet) {
  const SrtMemberState* furthest = state_.anchors.empty() ? nullptr : &state_;
  for (const Member& other : others_) {
    if (!other.state.anchors.empty() &&
        (furthest == nullptr || get_srt_distance(get_end(*furthest), get_end(other.state)) > 0))
      furthest = &other.state;
  }
  // A member that has entered another epoch meanwhile has used this generation too, which shows the conflict.
  const SrtMemberState* previous = state_.anchors.empty() ? furthest : &state_;
  // After the first anchor, the sender's clock includes that difference.
  const Duration correction =
      state_.anchors.empty() && furthest == nullptr ? state_.one_way_delay - get_base_delay() : 0s;
  push_anchor({.generation = previous != nullptr ? previous->anchors.back().generation + 1 : 0,
               .epoch = packet.header.epoch,
               .first_sequence = packet.header.sequence,
               .first_srt_sequence = furthest != nullptr ? get_end(*furthest) : initial_sequence_,
               .time_offset =
                   sender_->get_stream_time(packet.due_time) + correction - packet.header.timestamp.time_since_epoch(),
               .delay = packet.delay});
}

void SrtGroupMember::push_anchor(const SrtGroupAnchor& anchor) {
  if (state_.anchors.size() == 2) state_.anchors.erase(state_.anchors.begin());
  state_.anchors.push_back(anchor);
  state_.end_sequence = anchor.first_sequence;
  send_time_ = kLongAgo;
}

}  // namespace feedrelay
