// Turns a publisher's input into the packets of a feed, and decides where its epochs begin.
#pragma once

#include "core/base/random.h"
#include "core/base/rtp_sequence.h"
#include "core/base/token_bucket.h"
#include "core/security/rights.h"
#include "roles/protocol/epoch_limiter.h"
#include "roles/protocol/handover.h"
#include "roles/protocol/publish_messages.h"
#include "roles/publisher/anchor_sampler.h"
#include "roles/publisher/epoch_linker.h"
#include "roles/publisher/input_pacer.h"
#include "roles/publisher/publisher.h"
#include "roles/publisher/source_epoch.h"

namespace feedrelay {

class FeedStamper {
 public:
  // The arguments outlive the stamper.
  FeedStamper(const Environment& environment, const PublisherOptions& options, Random& random);

  Feed& get_feed() { return feed_; }
  const Feed& get_feed() const { return feed_; }
  const SourceEpoch& get_epoch() const { return epoch_; }
  // The epoch before the current one, if this publisher may still repair its packets.
  std::optional<EpochId> get_previous_epoch() const { return previous_epoch_; }
  // The epochs before that one whose packets it still repairs.
  std::vector<EpochId> list_earlier_epochs() const;
  std::vector<Checkpoint> get_checkpoints() const { return {first_checkpoint_, checkpoint_}; }
  Instant get_last_arrival_time() const { return last_arrival_time_; }
  // The network's, or a default until set_parameters. Meanwhile the feed keeps its packets for longer.
  Duration get_delay() const;
  void set_parameters(const FeedParameters& parameters);
  // Empty without packets in the current epoch.
  std::optional<LastPacket> find_last_packet() const;
  const std::optional<FirstPacket>& get_first_packet() const { return first_packet_; }
  AnchorSampler& get_anchors() { return anchors_; }
  // As hash_payload, of the last admitted input.
  uint64_t get_input_hash() const { return fingerprint_.get_last_payload_hash(); }
  // Packets that arrived earlier do not air.
  Instant get_live_start_time() const { return live_start_time_; }
  PublicationState& get_publication() { return *publication_; }
  EpochLinker& get_linker() { return linker_; }

  // Checks the limits in publish_messages.h, and makes the arrival time monotonic. Returns the fingerprint after
  // `input`. Only an overflow that is long enough to end an epoch leaves `input.follows_overflow` set.
  Result<uint64_t> admit_input(Instant now, PublisherInput& input);
  // True if input of this time would be stamped before the start of the publisher's rights.
  bool is_before_grant(Instant arrival_time) const;
  // Empty if `input` waits in an InputPacer. With `is_on_air`, an overflow before it may end the epoch.
  std::optional<PacketHeader> stamp_input(Instant now, const PublisherInput& input, uint64_t fingerprint,
                                          bool is_on_air);
  // Stamps the input that is due in the InputPacer. Returns when to call it again, or kNever if none waits.
  Instant stamp_paced_input(Instant now);
  bool has_paced_input() const { return pacer_ && !pacer_->is_empty(); }
  // The arrival time of the input that is stamped at `time`.
  Instant get_input_time(Instant time) const { return pacer_ ? pacer_->get_input_time(time) : time; }
  // As Publisher::write_ahead and Publisher::get_written_ahead_count.
  bool write_held_input(Instant now, const PublisherInput& input, bool is_keyframe_final);
  size_t get_written_held_count() const { return ahead_times_.size() - std::min(ahead_times_.size(), count_paced()); }
  // Stamps input that has waited. `start_time` is a lower bound for its timestamps.
  void stamp_history(Instant now, const InputHistory& history, const InputHistory::Iterator& first, Instant start_time,
                     bool is_on_air);
  // The first entry of `history` that can still air, or that no epoch has.
  InputHistory::Iterator find_first_usable(Instant now, const InputHistory& history) const;
  // Stamps `history` from `first` on in the empty current epoch. `last` is the predecessor's last payload.
  void stamp_after_predecessor(Instant now, const InputHistory& history, const InputHistory::Iterator& first,
                               const BoundaryPayload& last);
  // Tells the relays and subscribers that the current epoch has the predecessor's payloads from `end` on.
  void truncate_parent(StreamPosition end, Instant last_arrival_time);
  // Ends the current epoch on the live path before `first`, a successor's first payload. Later input is only saved.
  // Returns its last packet, or nothing if it holds none before `first`.
  std::optional<LastPacket> end_before_successor(Instant now, const BoundaryPayload& first);
  // Inserts the new packets into the feed, and advances its heartbeat.
  void update_feed(Instant now);
  // No packet follows.
  void finish() { is_finished_ = true; }

  // Starts an epoch in an empty feed, which no ingest may be pulling. `rtp_position` is that of its first packet.
  void replace_epoch(Instant now, std::optional<RtpPosition> rtp_position = {}, const std::optional<EpochCut>& cut = {},
                     const std::optional<EpochCut>& inherited_cut = {});
  // As replace_epoch, for an epoch that ingests may have accepted.
  void restart_epoch(Instant now, std::optional<RtpPosition> rtp_position);
  // Starts the empty current epoch with the entries of `history` that can still air, and those that no epoch has.
  void stamp_remaining_input(Instant now, const InputHistory& history);
  void set_checkpoint(const Checkpoint& checkpoint) { first_checkpoint_ = checkpoint_ = checkpoint; }
  // Continues in a new epoch whose RTP sequence numbers skip `count`. False if the current one cannot end yet.
  bool skip_rtp_sequences(Instant now, uint16_t count);
  // Starts an epoch if the clock has stepped.
  void review_clock(Instant now);
  // Another publisher has aired the time before `time`. What this one has of that time is only saved.
  void discard_superseded_packets(Instant time);
  // The publisher was accepted from `first_time` to `last_time`.
  void record_air_time(Instant first_time, Instant last_time);

 private:
  PacketHeader stamp_packet(Instant now, const PublisherInput& input, uint64_t fingerprint, bool is_on_air);
  size_t count_paced() const { return pacer_ ? pacer_->get_entries().size() : 0; }
  Result<> check_input_limits(const PublisherInput& input, size_t waiting_count) const;
  bool write_ahead(Instant now, const PublisherInput& input, bool is_keyframe_final);
  void write_paced_input(Instant now);
  // False until the packets that were written ahead are stamped. No more are written meanwhile.
  bool drain_ahead_packets(Instant now);
  EpochId draw_epoch_id(std::optional<RtpPosition> rtp_position);
  // `join` is empty if the epoch does not continue the current one's input.
  void start_epoch(Instant now, std::optional<RtpPosition> rtp_position, Duration clock_offset,
                   std::optional<EpochJoin> join, const std::optional<EpochCut>& cut,
                   const std::optional<EpochCut>& inherited_cut = {});
  void link_packet(Sequence sequence, Instant arrival_time, const PublisherInput& input);
  void register_epoch(Instant now);
  void reset_checkpoints(Instant time, uint64_t fingerprint);
  // `max_epoch_count` includes the next epoch.
  bool can_end_epoch(Instant now, size_t max_epoch_count = 2) const;
  bool can_step_clock(Instant now, Duration step) const;
  EpochCut cut_epoch(Instant now, Duration step);
  void step_clock(Instant now, Duration step);
  void end_epoch_at_overflow(Instant now, Instant resume_time);

  const Environment& environment_;
  AmendedIdentity identity_{environment_.credentials};
  const PublisherOptions& options_;
  Random& random_;
  const std::shared_ptr<PublicationState> publication_;
  Feed feed_;
  SourceEpoch epoch_;
  EpochLinker linker_{*publication_};
  uint64_t input_run_ = 0;  // As in StampedEpoch.
  std::optional<EpochId> previous_epoch_;
  EpochLimiter epoch_limiter_;
  PacketList new_packets_;  // Published, but not in `feed_` yet.
  Instant last_arrival_time_ = kLongAgo;
  Instant live_start_time_ = kLongAgo;  // Packets that arrived earlier are not sent to the ingests.
  std::optional<FirstPacket> first_packet_;
  std::optional<InputPacer> pacer_;
  // The arrival times of the packets that were written ahead: those of `pacer_`, then those that the input holds. Each
  // has its sequence number and timestamp, so the epoch continues until they are stamped, unless it is replaced.
  std::deque<Instant> ahead_times_;
  Instant drain_request_time_ = kLongAgo;
  bool is_finished_ = false;
  bool has_parameters_ = false;

  TokenBucket input_bucket_;
  Instant limit_time_ = kLongAgo;    // Of the last packet, admitted or not.
  Instant input_time_ = kLongAgo;    // Of the last packet, stamped or not.
  bool has_overflow_ = false;        // Since that packet.
  bool has_rejection_ = false;       // The same.
  bool has_encoder_switch_ = false;  // The same.
  StreamFingerprint fingerprint_;
  AnchorSampler anchors_;
  StreamTail tail_;  // Of the admitted input.
  uint64_t input_fingerprint_ = 0;
  uint64_t stamped_fingerprint_ = 0;
  Checkpoint first_checkpoint_;
  Checkpoint checkpoint_;
};

}  // namespace feedrelay
