// One span of a subscription's delivery, or of an event in the network. docs/formats/records.md describes its encoding.
#pragma once

#include <algorithm>
#include <compare>
#include <string>
#include <tuple>

#include "core/base/random.h"
#include "core/security/identity.h"
#include "roles/protocol/delivery_messages.h"

namespace feedrelay {

// A subscription that stays silent for this long counts as ended.
inline constexpr Duration kMaxSilence = 1h;
// The totals that a silent subscriber or publisher can change by its return are provisional for this long.
inline constexpr Duration kMaxAccountDelay = 24h;
// Only a frozen subscriber or a step of a clock exceeds kMaxSpanDuration.
inline constexpr Duration kMaxRecordDuration = 7 * 24h;
// The `end` of an open record is at most this old at other nodes than the one that writes it.
inline constexpr Duration kMaxCheckpointInterval = 60s;
// The same for a record of EventKind::kRegionActive.
inline constexpr Duration kRegionCheckpointInterval = 2s;
// A running gateway's spool ends at most this long before its region's activity. That includes the time for which the
// leader counts a gateway as running after its crash.
inline constexpr Duration kMaxSpoolLag = 7s;

// The values are stored.
enum class EventKind : uint8_t {
  kNone,  // The record is a subscription's.
  // Of a feed.
  kOffAir,
  kEncoderSilent,
  kPublisherLost,
  kVenueUnreachable,
  // Of a node, and of all gateways of a region.
  kNodeUnreachable,
  kRegionUnreachable,
  kEdgeImpaired,  // Most subscribers of an edge lose packets on their links to it, and the edge loses heartbeats.
  // Evidence, which no report lists. Such a record never extends beyond its `end`, even while it is open.
  kOnAir,         // From a publisher's first packet to its last.
  kFeedEnded,     // The moment at which a publisher declared its feed off air.
  kRegionActive,  // The region's leader was recording. `silence` is the network's delay.
  // No evidence. One path is down while another between the same ends, or to another gateway, works. Or an archive
  // cannot write its record files.
  kPathDown,
  kRecordsLost,  // No evidence. A gateway has evicted records of this region and time before an archive had them.
  // Of a feed, and no evidence.
  kUplinkImpaired,  // Its publisher sends, and the ingests lack packets at their slots.
  kStandbyLost,     // It is off air, unless another publisher that no node hears has input.
  // Evidence about a feed.
  kAirSegment,      // An AirSegment. `start_anchor` is its first packet, and `position` its end.
  kPublisherHeard,  // Up to its end. It is abandoned if the publisher had ended by then.
  kFeedRemoved,     // The moment at which a gateway's configuration lost the feed,
  kFeedRestored,    // and at which it regained it.
  // Evidence: another node of the region has heard its leader record, while no archive could copy that.
  kRecordingWitnessed,
  // No evidence. As kEdgeImpaired, but the edge's heartbeats arrive, so the loss may be at either end of the links.
  kSharedLoss,
  // Evidence about a region.
  kRecordingInterrupted,  // An archive has had none of its activity after that of the leader `node`.
  kRecordsRetained,       // Its gateways have lost no record of this time.
  kSpoolResumed,          // The moment at which its gateway `node` started, with a spool that ended at the origin.
};

inline constexpr EventKind kLastEventKind = EventKind::kSpoolResumed;

constexpr bool is_evidence_kind(EventKind kind) {
  return (EventKind::kOnAir <= kind && kind <= EventKind::kRegionActive) ||
         (EventKind::kAirSegment <= kind && kind <= EventKind::kRecordingWitnessed) ||
         kind >= EventKind::kRecordingInterrupted;
}

// The values are stored.
enum class RecordStatus : uint8_t {
  kOpen,
  kSilent,     // The subscriber has not reported since `end`.
  kAbandoned,  // It counts as ended after `silence`.
  kClosed,     // The next index follows.
  kFinal,
};

// A subscription or an event.
struct SeriesKey {
  std::string client;  // Empty for an event.
  uint64_t id = 0;

  auto operator<=>(const SeriesKey&) const = default;
  template <class State>
  friend State AbslHashValue(State state, const SeriesKey& key) {  // NOLINT(readability-identifier-naming)
    return State::combine(std::move(state), key.client, key.id);
  }
};

using RecordKey = std::pair<SeriesKey, uint32_t>;

struct Record {
  SeriesKey series;
  uint32_t index = 0;
  RecordStatus status = RecordStatus::kOpen;
  EventKind event = EventKind::kNone;
  DeliveryState state = DeliveryState::kStarting;
  std::string subject;  // A subscription's feed. An event's feed, node, region or path.
  std::string region;   // Of the gateway that wrote the record.
  std::string node;     // A subscription's edge. The gateway that observed an event.
  WallTime start;
  Duration duration{};
  Duration silence{};  // Of a subscription that is not abandoned: DeliverySpan::gap_lead.
  uint64_t released_packets = 0;
  uint64_t released_bytes = 0;
  uint64_t gap_packets = 0;
  std::optional<CertificateSummary>
      certificate{};  // Of a subscription's last report, unless the record is closed or final.
  // The end of an EventKind::kAirSegment. In legacy records: of the release before a gap, or of an
  // EventKind::kFeedEnded.
  std::optional<StreamPosition> position{};
  // As in DeliverySpan.
  std::optional<SpanAnchor> start_anchor{};
  std::optional<SpanAnchor> end_anchor{};
  std::string reason{};
  // Of a silent subscription whose holder has another one of the feed: how long it was silent before that.
  std::optional<Duration> uncovered_silence{};
  // An edge has reported a shortage in a kNetwork span, or the links to two edges have failed in a kLastMile span.
  bool is_confirmed = false;
  bool is_legacy = false;    // Stored by a release that did not have the fields from `start_anchor` on.
  uint32_t receiver_id = 0;  // Not 0 for an SRT connection, and equal for those of one receiver.

  RecordKey get_key() const { return {series, index}; }
  WallTime get_end() const { return start + duration; }
  // Of an EventKind::kRegionActive or kRecordingInterrupted: the region's gateways, as known to the leader `node`.
  uint64_t get_gateway_count() const { return released_packets; }
  void set_gateway_count(uint64_t count) { released_packets = count; }
  // Likewise: those that the leader heard, itself included. Zero if that was not recorded.
  uint64_t get_running_gateway_count() const { return gap_packets; }
  void set_running_gateway_count(uint64_t count) { gap_packets = count; }
  // From EventKind::kRecordingInterrupted on: the start of the whole period, of which the record is a part.
  WallTime get_origin() const {
    return WallTime{std::chrono::milliseconds(std::min<uint64_t>(released_bytes, kNever.time_since_epoch() / 1ms))};
  }
  void set_origin(WallTime time) { released_bytes = static_cast<uint64_t>(time.time_since_epoch() / 1ms); }
  // Of an EventKind::kOffAir: the feed's time off air is final up to the result, whatever a publisher tells later. A
  // kOnAir record has the value that its feed had when that publisher was first heard.
  WallTime get_final_time() const { return get_origin(); }
  void set_final_time(WallTime time) { set_origin(ceil<std::chrono::milliseconds>(time)); }
  // Of an EventKind::kOffAir: requests for final totals up to the result are decided. Zero in the records of 0.3.0.
  WallTime get_decided_time() const {
    return WallTime{std::chrono::milliseconds(std::min<uint64_t>(gap_packets, kNever.time_since_epoch() / 1ms))};
  }
  void set_decided_time(WallTime time) {
    gap_packets = static_cast<uint64_t>(ceil<std::chrono::milliseconds>(time).time_since_epoch() / 1ms);
  }
  bool is_event() const { return event != EventKind::kNone; }
  bool is_feed_event() const { return is_event() && event <= EventKind::kVenueUnreachable; }
  bool is_evidence() const { return is_evidence_kind(event); }
  bool ends_series() const { return status == RecordStatus::kAbandoned || status == RecordStatus::kFinal; }
  // A valid record fits a datagram, and sums of its times cannot overflow.
  bool is_valid() const {
    return status <= RecordStatus::kFinal && event <= kLastEventKind && state <= DeliveryState::kDisconnected &&
           is_event() == series.client.empty() &&
           std::max({series.client.size(), region.size(), node.size()}) <= kMaxNameBytes &&
           subject.size() <= (event == EventKind::kPathDown ? 3 : 1) * kMaxNameBytes && start >= WallTime{} &&
           0s <= duration && duration <= kMaxRecordDuration && 0s <= silence && silence <= kMaxSilence &&
           reason.size() <= kMaxReasonBytes && 0s <= uncovered_silence.value_or(0s) && uncovered_silence <= kMaxSilence;
  }
  // A total order on the versions of one key that needs no clock, so that all nodes keep the same version.
  // Gateways can differ in whether they have heard of an edge's shortage.
  bool supersedes(const Record& other) const {
    return std::pair(get_version(), state == DeliveryState::kNetwork) >
           std::pair(other.get_version(), other.state == DeliveryState::kNetwork);
  }
  // Of the key and the version. Nodes of different releases compare these.
  uint64_t hash_version() const {
    uint64_t hash = mix_bits(hash_text(series.client) + series.id);
    const auto add_field = [&hash]<class Field>(const Field& field) {
      if constexpr (std::is_same_v<Field, Duration>) {
        hash = mix_bits(hash + static_cast<uint64_t>(field.count()));
      } else {
        hash = mix_bits(hash + static_cast<uint64_t>(field));
      }
    };
    add_field(index);
    std::apply([&](const auto&... fields) { (add_field(fields), ...); }, get_version());
    return hash;
  }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit_base_fields(visit);
    visit_extension_fields(visit);
    visit_evidence_fields(visit);
  }
  // Those that the files of release 0.2.0 have.
  template <class Visitor>
  void visit_base_fields(Visitor& visit) {
    visit(series.client, series.id, index, status, event, state, subject, region, node, start, duration, silence,
          released_packets, released_bytes, gap_packets);
  }
  template <class Visitor>
  void visit_extension_fields(Visitor& visit) {
    visit(certificate, position);
  }
  template <class Visitor>
  void visit_evidence_fields(Visitor& visit) {
    visit(start_anchor, end_anchor, reason, uncovered_silence, is_confirmed, is_legacy, receiver_id);
  }

 private:
  // Of two gateways that abandon a subscription, the earlier prevails. So does the earlier date of a finished span,
  // which had the shorter transit: a period that cuts the span then has the same totals at every node.
  std::tuple<bool, Duration, RecordStatus, Duration, bool, Duration, Duration> get_version() const {
    const bool is_finished = status >= RecordStatus::kClosed;
    return {is_finished,
            duration,
            status,
            status == RecordStatus::kAbandoned ? -silence : 0s,
            is_confirmed,
            -uncovered_silence.value_or(Duration::max()),
            is_finished && !is_legacy && !is_event() ? -start.time_since_epoch() : 0s};
  }
};

// Selects all events, and the records of `client` and `feed` (empty: any), that may concern the period.
struct RecordQuery {
  WallTime from;
  WallTime to{kNever.time_since_epoch()};
  std::string client;
  std::string feed;
  bool needs_final_totals = false;  // Subscribers are to close the spans that contain `to`.
  std::string region{};             // Unless it is empty, other regions' subscriptions and evidence are left out.

  bool matches(const Record& record) const {
    if (!region.empty() && region != record.region && (!record.is_event() || record.is_evidence())) return false;
    // The neighbours of an unreported interval, and the event that explains a gap, may lie outside the period.
    // So may the last record of a subscriber that can return.
    const bool may_return = record.status == RecordStatus::kAbandoned && !record.is_event();
    if (record.get_end() + (may_return ? kMaxAccountDelay : kMaxSilence) < from || record.start - kMaxSilence > to)
      return false;
    return record.is_event() ||
           ((client.empty() || client == record.series.client) && (feed.empty() || feed == record.subject));
  }
};

}  // namespace feedrelay
