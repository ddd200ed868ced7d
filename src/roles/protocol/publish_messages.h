// The exchange by which an ingest accepts a publisher. The publisher repeats its request for as long as it is
// connected: each acceptance proves that no other publisher had replaced it at that ingest when it sent the request.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "control/admission/protocol/verdict.h"
#include "core/base/clock_estimate.h"
#include "core/base/epoch_link.h"
#include "core/feed/standby_run.h"
#include "core/wire/appended_fields.h"
#include "core/wire/link_messages.h"
#include "roles/protocol/anchor_messages.h"
#include "roles/protocol/gateway_coverage.h"
#include "roles/protocol/input_history.h"
#include "roles/protocol/publisher_activity.h"
#include "transport/connection/failure_timeout.h"

namespace feedrelay {

// A publisher rejects input beyond this multiple of the declared bitrate, after this burst. Packets count with their
// headers.
inline constexpr double kMaxBitrateFactor = 4;
inline constexpr double kMaxInputBurstBytes = 16 << 20;
// It also rejects more packets than this within one delay. The rest of a packet ring covers packets that expire late.
inline constexpr uint64_t kMaxPacketsPerDelay = 1'500'000;

// Far above any oscillator's drift.
inline constexpr double kMaxClockRate = 1.001;

// The reason with which a publisher is queued as the feed's standby.
inline constexpr const char* kStandbyReason = "standby";
inline bool is_standby(const Verdict& verdict) {
  return verdict.decision == Decision::kQueued && verdict.reason == kStandbyReason;
}

// After which a standby with the same stream takes over. That is before relays count the packets as overdue.
constexpr Duration get_standby_timeout(Duration delay) { return get_failure_timeout(delay) * 5 / 3; }

// After this long without a message, another publisher may take the feed. It is longer than the interruption that a
// healthy path may have at the default delay, and short enough that a successor's first packets still meet their slots.
inline constexpr Duration kPublisherTimeout = 700ms;

// Subscribers release a packet that is this much late, so a successor's first slot may precede the boundary by that.
inline constexpr Duration kMaxBackdating = 10ms;

// The local time of `time`, from a message that was sent at `send_time` of the same clock. It is late by the transit.
constexpr Instant to_local_time(Instant time, Instant send_time, Instant receive_time) {
  return receive_time - std::clamp<Duration>(send_time - time, 0s, 24h);
}

// A position in the active publisher's stream, which a standby can find in its own input.
struct Checkpoint {
  EpochId epoch{};
  Sequence end = 0;  // The next packet. The other fields describe the one before it.
  WallTime timestamp;
  Instant time;  // Of its arrival.
  uint64_t fingerprint = 0;
  std::optional<uint64_t> payload_hash;  // Empty at the start of an epoch.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, end, timestamp, time, fingerprint, payload_hash);
  }
};

// The first packet of an epoch that may air.
struct FirstPacket {
  Instant time;  // Of its arrival.
  uint64_t payload_hash = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(time, payload_hash);
  }
};

// Where the packets end that an ingest has received from another publisher of the feed.
struct PredecessorEnd {
  EpochId epoch{};
  Sequence end = 0;
  WallTime timestamp;     // Of the packet before `end`.
  StreamTail tail;        // Ends with the same packet, or is empty.
  bool is_final = false;  // That publisher has said that no packet follows.

  bool is_after(const PredecessorEnd& other) const {
    return epoch == other.epoch ? end > other.end : timestamp > other.timestamp;
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, end, timestamp, tail, is_final);
  }
};

struct LastPacket {
  PredecessorEnd position;
  Instant time;  // Of its arrival at the publisher.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(position, time);
  }
};

struct ActivePublisher {
  Term term;
  EpochId epoch{};
  Instant request_time;  // By the publisher's clock. It orders views that took different times to arrive.
  Instant heard_time;
  std::vector<Checkpoint> checkpoints;
  // As in its PublishRequest.
  Instant content_time = kLongAgo;
  Duration round_trip{};
  bool is_takeover = false;
  std::optional<LastPacket> final_packet;
  std::optional<FirstPacket> first_packet;
  std::optional<EpochCut> cut;
  std::optional<Duration> loop_period;  // If its input is a loop.
  bool is_stopping = false;

  bool is_finished() const { return final_packet.has_value(); }
  bool is_newer_than(const ActivePublisher& other) const {
    return term.publisher_id == other.term.publisher_id ? request_time > other.request_time : term.outranks(other.term);
  }
  void convert_times(Instant send_time, Instant receive_time) {
    heard_time = to_local_time(heard_time, send_time, receive_time);
    content_time = to_local_time(content_time, send_time, receive_time);
    if (first_packet) first_packet->time = to_local_time(first_packet->time, send_time, receive_time);
    if (final_packet) final_packet->time = to_local_time(final_packet->time, send_time, receive_time);
    for (Checkpoint& checkpoint : checkpoints)
      checkpoint.time = to_local_time(checkpoint.time, send_time, receive_time);
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(term, epoch, request_time, heard_time, checkpoints, content_time, round_trip, is_takeover, final_packet,
          first_packet, loop_period, is_stopping);
    if (is_takeover) visit(cut);
  }
};

struct PublisherView {
  bool has_standby = false;
  std::optional<ActivePublisher> active;
  // When the first packet was stamped that a gateway requests and the ingest lacks. Of several ingests, the earliest.
  std::optional<Instant> missing_time;
  bool is_reserved = false;                 // As PublishRequest::awaits_copy, of any standby.
  std::optional<StandbyRun> standby_run{};  // Of the standby that was heard last.

  void merge(const PublisherView& other) {
    has_standby |= other.has_standby;
    is_reserved |= other.is_reserved;
    if (!standby_run) standby_run = other.standby_run;
    if (other.active && (!active || other.active->is_newer_than(*active))) active = other.active;
    if (other.missing_time) missing_time = std::min(missing_time.value_or(kNever), *other.missing_time);
  }
  void convert_times(Instant send_time, Instant receive_time) {
    if (active) active->convert_times(send_time, receive_time);
    if (missing_time) missing_time = to_local_time(*missing_time, send_time, receive_time);
  }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(has_standby, active, missing_time, is_reserved);
    if (has_standby) visit(standby_run);
  }
};

struct PublishRequest {
  static constexpr size_t kMaxEarlierEpochCount = 3;
  static constexpr size_t kMaxCheckpointCount = 2;
  static constexpr uint8_t kType = kFirstPublishMessageType;

  std::string feed;
  EpochId epoch{};
  std::optional<EpochId> previous_epoch;  // Of the same publisher, which may still repair its packets.
  Instant send_time;
  Instant acceptance_time = kLongAgo;  // When an acceptance last arrived while the publisher was on the air.
  bool is_standby = false;             // It asks only for the ingest's view.
  Term term;
  bool is_takeover = false;  // It got `term` as a standby.
  bool is_claim = false;     // No ingest has accepted that takeover yet.
  std::optional<EpochId> replaced_epoch;
  std::vector<Checkpoint> checkpoints;  // The epoch's start, and the newest packet with content.
  Instant content_time = kLongAgo;      // When content last arrived. The publisher may still hold it.
  Duration round_trip{};                // The shortest one to any ingest.
  // Set once no packet follows. The publisher only repairs its packets, and a successor need not wait for that.
  std::optional<LastPacket> final_packet;
  PublisherActivity activity;
  std::optional<FirstPacket> first_packet;
  // The send time of the last request that was accepted while `epoch`, or one before it, was on the air.
  std::optional<Instant> confirmation_time;
  bool is_replaced = false;  // The publisher has ended `epoch` before its successor's first packet, at `final_packet`.
  bool needs_numbering = false;         // Its next epoch is to continue the RTP sequence numbers of the feed.
  bool awaits_copy = false;             // The standby will continue the same stream once its input has reached the cut.
  std::vector<EpochId> earlier_epochs;  // As `previous_epoch`, and before that one.
  std::optional<DigestList> probes;     // Of its input. The ingest looks for them among the predecessor's anchors.
  std::optional<DigestList> anchors;  // From PublishReply::anchor_end on. A request has no room for them beside probes.
  std::optional<Duration> loop_period;  // If its input is a loop.
  std::optional<EpochCut> cut;          // Of `epoch`. It is sent only with `is_takeover`.
  bool is_stopping = false;  // It publishes only what its input has received, so a successor waits and is not refused.
  std::optional<StandbyRun> standby_run{};  // It is sent only with `is_standby`.
  // The publisher's own, of this ingest's clock. It is sent only until the acceptance.
  std::optional<ClockEstimate> clock_estimate{};

  bool has_epoch(EpochId id) const {
    return id == epoch || id == previous_epoch || std::ranges::count(earlier_epochs, id) > 0;
  }
  bool is_from(const Term& other_term, EpochId other_epoch) const {
    return has_epoch(other_epoch) || (term.number > 0 && term.publisher_id == other_term.publisher_id);
  }
  // True if the publisher may take the feed from another one that is still heard. A publisher that returns from an
  // outage may not, whatever its term: ingests that have restarted meanwhile have given out lower ones.
  // After an outage of `delay`, subscribers may have entered `other_epoch`.
  bool displaces(const Term& other_term, EpochId other_epoch, Duration delay) const {
    constexpr Duration kMaxAcceptanceInterval = 400ms;  // Without an outage.
    const bool is_on_air = acceptance_time > send_time - std::clamp(delay, kMaxAcceptanceInterval, kPublisherTimeout);
    return is_claim || (term.outranks(other_term) && (is_on_air || replaced_epoch == other_epoch));
  }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, epoch, previous_epoch, send_time, acceptance_time, is_standby, term, is_takeover, is_claim,
          replaced_epoch, checkpoints, content_time, round_trip, final_packet, activity, first_packet,
          confirmation_time, is_replaced, needs_numbering, awaits_copy, earlier_epochs, probes, anchors, loop_period,
          is_stopping);
    if (is_takeover) visit(cut);
    if (is_standby) visit(standby_run);
    if (std::is_same_v<Visitor, MessageReader> || clock_estimate) visit_appended(visit, clock_estimate);
  }
};

struct PublishReply {
  static constexpr uint8_t kType = kFirstPublishMessageType + 1;

  Verdict verdict;
  FeedParameters parameters;
  Instant request_time;  // The request's send_time.
  WallTime wall_time;    // The ingest's clock.
  // In an acceptance: the age of the last packet that another publisher of the feed sent to this ingest.
  std::optional<Duration> predecessor_age;
  std::optional<LastPacket> predecessor;  // Until the ingest has a packet of this publisher.
  Instant send_time;
  // The active publisher gets only `has_standby` and `standby_run`, and a queued one only `active`.
  PublisherView view;
  std::optional<Coverage> coverage;            // For a standby: of all gateways, in the epoch of the active publisher.
  Term highest_term;                           // That the ingest has ever known.
  std::optional<FirstPacket> successor_start;  // Set if another publisher has replaced this one during an outage.
  bool is_predecessor_pending = false;         // The ingest waits for the gateways to name the feed's last packet.
  std::optional<PredecessorEnd> drained_end;  // Of the last publisher that has repaired its packets beside a successor.
  std::optional<ProbeResult> probe_result;    // In an acceptance.
  uint64_t anchor_end = 0;                    // The index of the next anchor that the ingest needs from this publisher.
  // The predecessor's last checkpoint, until the publisher has named its own first packet.
  std::optional<LastPacket> announced_end;
  uint64_t max_unannounced_count = 0;               // An upper estimate of the packets that have followed it.
  std::optional<Duration> predecessor_loop_period;  // The last one that the publisher of `predecessor` has sent.
  bool has_gateway = false;   // For a standby: a gateway has sent a report of the feed within the standby timeout.
  bool is_feed_shed = false;  // For a standby: the ingest lacks the capacity for the feed.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(verdict, parameters, request_time, wall_time, predecessor_age, predecessor, send_time, view, coverage,
          highest_term, successor_start, is_predecessor_pending, drained_end, probe_result, anchor_end, announced_end);
    if (announced_end) visit(max_unannounced_count);
    if (predecessor) visit(predecessor_loop_period);
    visit(has_gateway);
    visit_appended(visit, is_feed_shed);
  }
};

// From an ingest to its gateways, which pass it on to all ingests of the venue.
struct IngestReport {
  static constexpr uint8_t kType = kFirstArchiveMessageType - 1;  // The last one of admission.

  std::string ingest_name;
  std::string feed;
  Instant send_time;
  PublisherView view;
  bool is_paired = false;            // The feed has a standby, or has had one.
  std::optional<Coverage> coverage;  // The gateway adds its own.
  // The ingest may have restarted. The gateway returns the report with its last packet of the feed, if it has one.
  bool needs_last_packet = false;
  std::optional<LastPacket> last_packet;  // Its time is relative to `send_time`.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(ingest_name, feed, send_time, view, is_paired, coverage, needs_last_packet, last_packet);
  }
};

}  // namespace feedrelay
