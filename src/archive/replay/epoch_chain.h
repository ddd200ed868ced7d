// Divides the packets of a feed's epochs into the chain, which the epochs' links define, and side ranges.
#pragma once

#include "archive/replay/epoch_timeline.h"

namespace feedrelay {

// The part of an epoch that belongs to the feed: from its link to its child's.
struct ChainSegment {
  EpochId epoch{};
  SequenceRange packets;
  EpochJoin join = EpochJoin::kNewStream;  // To the previous segment.
  // On the common axis.
  WallTime start_time;
  WallTime end_time;
  // It follows another spool's segment closely, and no link or seamless cut records where. See UnrecordedJoin.
  bool is_join_unrecorded = false;
  Duration lag{};  // After an exact join: its time of a payload minus the previous segment's.
  // Set if the previous segment's epoch goes on with copies of its packets. That one was on the air until then, by its
  // own clock.
  std::optional<WallTime> takeover_time;
  // No link names the packets from here on, so only the epoch's air time tells whether subscribers got them.
  Sequence linked_end = kEndOfSequences;
};

// What has been recorded about the stream of a side range, compared with the chain's at that time.
enum class StreamRelation : uint8_t { kUnknown, kSame, kOther };

// Packets outside the chain: of an epoch before its link, after a child's link, without a link, or of a fork.
struct SideRange {
  EpochId epoch{};
  SequenceRange packets;
  EpochRole role = EpochRole::kUnknown;
  StreamRelation relation = StreamRelation::kUnknown;
  Duration offset{};                           // The chain's time of a payload minus this range's, by an exact link.
  std::optional<WallTime> takeover_time;       // Of a replaced epoch's tail, as in the successor's ChainSegment.
  std::optional<StreamPosition> exact_parent;  // Of a segment that a rival has displaced, by an exact link.
  // Its spool has recorded the packets before this position first, so it fills no break between them.
  std::optional<StreamPosition> predecessor_end;
  // The segment that a link puts directly after the range: its epoch and first packet.
  std::optional<std::pair<EpochId, Sequence>> next_packet;
  bool is_next_packet_exact = false;  // It continues the range's stream.
  // It has aired, and overlaps another epoch, perhaps only by the error of a clock. No terms are recorded that would
  // rank the two.
  bool is_rival = false;
  std::optional<EpochId> fork_epoch;  // The chain's epoch that was on air at the same time.
  // Both as in AirTime, by the epoch's own clock.
  RangeSet air_time;
  RangeSet refused_time;  // Another epoch had the feed, and this one was no standby.
};

// Each sequence number of each epoch is in exactly one element.
struct EpochChain {
  std::vector<ChainSegment> segments;  // In the order of the feed.
  std::vector<SideRange> side_ranges;  // In the order of their precedence in a break.
};

// True if subscribers got `record`, which is in `segment` of `epoch`.
bool has_aired(const ChainSegment& segment, const MergedEpoch& epoch, const PacketRecord& record);

// `timeline` is that of `epochs`, which has only one feed.
EpochChain build_epoch_chain(const MergedEpochs& epochs, const EpochTimeline& timeline);

}  // namespace feedrelay
