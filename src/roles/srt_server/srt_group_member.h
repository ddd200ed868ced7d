// One connection of a caller's SRT group. The caller merges its members by sequence number, so all of them have to send
// each payload with the same number and timestamp, at whichever edge they end.
//
// The members tell each other their states, and none depends on another's survival. Whoever first needs a group ID or
// an anchor waits briefly for the others' and then chooses one.
#pragma once

#include <deque>

#include "roles/srt_server/srt_group_board.h"
#include "transport/srt/srt_handshake.h"

namespace feedrelay {

struct SrtGroupOptions {
  std::string feed;
  Buffer secret;  // SrtGrant::edge_secret.
  std::vector<SocketAddress> other_edges;
  Duration latency{};
  uint64_t member_id = 0;  // Random.
};

class SrtGroupMember {
 public:
  // `request` has a group.
  SrtGroupMember(Instant now, const SrtRequest& request, SrtGroupOptions options, SrtGroupBoard& board,
                 Network& network);
  SrtGroupMember(const SrtGroupMember&) = delete;
  ~SrtGroupMember();

  // Returns the next deadline.
  Instant poll(Instant now);

  // True once the caller can be accepted, with the following two values.
  bool is_ready() const { return is_ready_; }
  uint32_t get_group_id() const { return state_.group_id; }
  Instant get_time_origin() const { return sender_ != nullptr ? sender_->get_terms().time_origin : time_origin_; }
  // The caller has been accepted. No call but the destructor follows the end of `sender`.
  void attach_sender(SrtSender& sender);
  void record_acceptance(Instant now) { state_.acceptance_clock = now - get_time_origin(); }

  // Passes the payload on to the sender, at the next poll or once its anchor is known.
  // `delay` is the network's, which `due_time` includes.
  void add_packet(const PacketHeader& header, Instant due_time, SrtPayload payload, Duration delay = {});
  void set_other_edges(std::vector<SocketAddress> addresses) { options_.other_edges = std::move(addresses); }
  // Another member has chosen a different anchor at the same time, and keeps it. This one has to disconnect.
  bool has_conflict() const { return has_conflict_; }

 private:
  using Member = SrtGroupBoard::Member;
  struct HeldPacket {
    PacketHeader header;
    Instant due_time;
    SrtPayload payload;
    Duration delay{};  // As in SrtGroupAnchor.
  };

  void exchange_states(Instant now);
  void send_state(Instant now);
  void choose_group(Instant now);
  void forward_packets(Instant now);
  void inherit_anchors(Instant now);
  void adopt_anchor(const PacketHeader& header);
  bool is_anchored(const PacketHeader& header) const;
  bool has_preferred_member(Instant now) const;
  Duration get_base_delay() const;
  void create_anchor(const HeldPacket& packet);
  void push_anchor(const SrtGroupAnchor& anchor);

  SrtGroupOptions options_;
  SrtGroupBoard& board_;
  Network& network_;
  const SocketAddress local_address_;
  const uint32_t initial_sequence_;
  const Sequence max_jump_;
  const Instant choice_time_;
  Block key_{};
  SrtMemberState state_;
  std::vector<Member> others_;  // Once the caller is accepted, only those with the same group ID.
  Instant time_origin_;
  SrtSender* sender_ = nullptr;
  std::deque<HeldPacket> held_packets_;
  Instant hold_deadline_ = kNever;
  Instant send_time_ = kLongAgo;
  bool is_ready_ = false;
  bool has_conflict_ = false;
};

}  // namespace feedrelay
