// Follows a feed's recording at a constant distance behind the live feed. It delivers the chain, which is what
// subscribers got, and names the side ranges. journal/time-shift.md has the reasons.
#pragma once

#include <deque>

#include "archive/replay/keyframe_search.h"
#include "archive/replay/replay.h"
#include "archive/replay/replay_fetcher.h"
#include "core/security/rights.h"

namespace feedrelay {

struct FollowOptions {
  // From a packet's timestamp to its delivery, by the archives' clocks. It is raised to what the network allows. With
  // Selection::from, it is also raised so that the first packet is not overdue.
  Duration distance{};
};

class FollowListener : public ReplayListener {
 public:
  // Precedes the first packet.
  virtual void on_distance(Duration /*distance*/) {}
  // Packets are delivered clearly after their time, or on time again.
  virtual void on_lateness_changed(bool /*is_late*/) {}
  virtual void on_reachability_changed(bool /*has_archive*/) {}
};

// It finishes by itself only at Selection::to, after the last period of the grant, at a refusal, or if no archive
// answers at its start.
class ReplayFollower final : public Node {
 public:
  // The selection names no epoch and no sequence number.
  ReplayFollower(const Environment& environment, ReplayOptions options, FollowOptions follow_options,
                 FollowListener& listener);

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;
  // Calls on_finished with the result so far, unless it has been called.
  void stop(Instant now) { finish(now); }

 private:
  struct EpochState {
    Sequence first_sequence = 0;  // Of the selection.
    Sequence next_sequence = 0;   // To fetch.
    SequenceRange start_range;    // Not before the start, whatever its timestamps.
    // As in ChainSelection, once Selection::to is resolved.
    Sequence certain_end = 0;
    Sequence possible_end = 0;
    std::optional<Duration> shift;  // To the axis of the first epoch. Set once its segment is entered.
    ChainSegment segment;           // By the newest chain.
    RangeSet accounted;             // Delivered, or named in an event.
  };
  struct Chunk {
    EpochId epoch{};
    RangeSet packets;
    WallTime end_time;  // By the epoch's clock. No packet of the chunk is later.
  };
  struct Entry {
    EpochId epoch{};
    SequenceRange range;
    std::optional<PacketRun> run;  // Empty for a gap.
  };

  void start(Instant now);
  Instant resolve_start(Instant now);
  bool resolve_end(Instant now);
  void update_chain(Instant now);
  std::optional<Chunk> find_next_chunk(Instant now);
  Duration find_shift(EpochId epoch) const;
  void enter_segment(const ChainSegment& segment, const ChainSegment* previous);
  Instant fetch_packets(Instant now);
  Instant get_hole_deadline(std::optional<WallTime> next_timestamp);
  Instant deliver_packets(Instant now);
  Instant deliver_packet(Instant now, EpochId epoch, const PacketRecord& record);
  void report_gap(Instant now, EpochId epoch, SequenceRange range);
  bool may_gap_follow_end(Instant now) const;
  void report_skipped_packets(Instant now);
  void report_alternates();
  Instant get_due_time(WallTime time) const;
  // Searches the segments from that of `first_epoch` on, without the first `skipped_count`.
  bool has_selected_segment(std::optional<EpochId> first_epoch, ptrdiff_t skipped_count) const;
  bool has_passed_period() const;
  void end_period();
  Instant await_next_period(Instant now);
  void finish_at_end_time(Instant now);
  void finish(Instant now, ReplayOutcome outcome = ReplayOutcome::kIncomplete, const std::string& problem = {});

  Selection selection_;  // From the followed period on.
  AmendedIdentity identity_;
  const Duration timeout_;
  std::optional<WallTime> rights_end_;  // Of the followed window, once it has passed, if that is before Selection::to.
  std::optional<WallTime> previous_period_end_;  // Set between two periods.
  FollowListener& listener_;
  RecordingSurvey survey_;
  ReplayFetcher fetcher_;
  Duration distance_;
  std::optional<Duration> clock_offset_;           // Of the archives' wall clocks from Instant. Set at the start.
  std::optional<ChainSelection> start_selection_;  // Until the start is resolved.
  std::optional<KeyframeSearch> keyframe_search_;
  Instant start_time_;
  std::optional<uint64_t> reply_version_;
  size_t reply_count_ = 0;
  Instant reply_count_time_;  // When it last changed.
  MergedEpochs epochs_;
  std::optional<EpochTimeline> timeline_;
  EpochChain chain_;
  std::map<EpochId, EpochState> states_;
  std::optional<EpochId> fetched_epoch_;  // The last one that was entered.
  std::optional<EpochId> awaited_epoch_;  // The next one, while it is too early to enter it.
  std::optional<Chunk> chunk_;
  std::deque<Entry> queue_;
  uint64_t queued_count_ = 0;                  // Of fetched packets.
  std::optional<PacketRun::Iterator> cursor_;  // In the first entry.
  std::optional<EpochId> first_delivered_epoch_;
  std::optional<EpochId> delivered_epoch_;
  WallTime delivered_timestamp_;
  ReplayResult result_;
  Instant chunk_search_time_ = kNever;  // When find_next_chunk may have a result.
  bool has_period_started_ = false;
  bool is_period_ending_ = false;  // `rights_end_` is due, and final.
  bool has_requested_end_ = false;
  bool has_end_ = false;             // Selection::to, or else `rights_end_`, is resolved.
  bool has_omitted_packet_ = false;  // Since the last delivered one, because of its timestamp.
  bool has_distance_ = false;
  bool was_on_time_ = false;
  bool is_late_ = false;
  bool has_archive_ = true;
  bool is_finished_ = false;
};

}  // namespace feedrelay
