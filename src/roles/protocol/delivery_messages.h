// What subscribers report about their delivery, and how edges pass that on to gateways.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/ids.h"
#include "core/wire/appended_fields.h"
#include "core/wire/codec.h"
#include "roles/protocol/certificate_summary.h"
#include "roles/protocol/span_anchor.h"

namespace feedrelay {

inline constexpr uint8_t kFirstDeliveryMessageType = kFirstTelemetryMessageType + 8;
// While its state does not change, a subscriber reports this often.
inline constexpr Duration kDeliveryReportInterval = 1s;
// A longer span is split, which bounds the error of prorating its bytes.
inline constexpr Duration kMaxSpanDuration = 15min;
inline constexpr size_t kMaxReasonBytes = 32;

// The values are stored. From kVenue on, the subscriber lacks packets for that cause.
enum class DeliveryState : uint8_t {
  kStarting,  // Accepted, and before the first keyframe.
  kDelivering,
  kVenue,     // The publisher's heartbeats arrive, and announce no packet.
  kNetwork,   // A link to an edge works, or the network has suspended the subscription.
  kLastMile,  // No edge has a working link to the subscriber.
  kHost,
  kOutput,
  kBetweenEpochs,  // No publisher was heard, and the subscriber knows of no packet that it has missed.
  kKeyframeWait,   // The packets arrive again after a gap, and the first release needs a keyframe.
  // The rest is of SRT connections.
  kReceiverLink,  // Packets were lost between the edge and the receiver, or their acknowledgements are overdue.
  kUnconfirmed,   // The receiver has neither acknowledged the packets in time nor reported them as lost.
  kDisconnected,  // The last span, of no length. The receiver has not chosen to leave, and may return.
};

// The reason of a kDisconnected span of an [[outputs]] listener that has closed its connection.
inline constexpr std::string_view kClosedByListenerReason = "closed_by_listener";

// An interval with one state and one edge. The spans of a subscription are consecutive.
struct DeliverySpan {
  uint32_t index = 0;
  DeliveryState state = DeliveryState::kStarting;
  Duration start{};  // Since the acceptance, like `end`.
  Duration end{};
  std::string edge;
  uint64_t released_packets = 0;
  uint64_t released_bytes = 0;
  uint64_t gap_packets = 0;
  // The first of those was due this long before `start`: a blackout's packets are counted only when it ends.
  Duration gap_lead{};
  // The rest is set only in a gap.
  std::optional<SpanAnchor> start_anchor{};  // Unset before the subscription's first packet.
  std::optional<SpanAnchor> end_anchor{};    // Set if a packet ends the gap, or a new epoch is heard.
  std::string reason{};                      // Of a suspension, or of a loss at an output. In snake_case.
  bool has_two_failed_edges = false;         // In kLastMile: the links to at least two edges have failed.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(index, state, start, end, edge, released_packets, released_bytes, gap_packets, gap_lead, start_anchor,
          end_anchor, reason, has_two_failed_edges);
  }
};

// From a subscriber to an edge. Counts are totals, so a lost or repeated report changes nothing.
struct DeliveryReport {
  static constexpr uint8_t kType = kFirstDeliveryMessageType;
  uint64_t subscription_id = 0;
  std::string feed;
  Duration age{};                   // Since the acceptance.
  bool is_final = false;            // The subscription has ended.
  std::vector<DeliverySpan> spans;  // The oldest unacknowledged ones, and last the current one.
  uint32_t host_id = 0;             // Equal in the processes of one host. Zero if unknown.
  bool is_interrupted = false;      // With `is_final`: its process died, and the holder did not end it.
  // Set if an edge reports for an SRT receiver, which `host_id` then identifies. Each span is this much later than its
  // times say, because the receiver gets the packets before their slots.
  std::optional<Duration> release_lead{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(subscription_id, feed, age, is_final, spans, host_id, is_interrupted, release_lead);
  }
};

// How many of the closed spans from `first` on fit a ReportBatch, beside the current span and names of the maximum
// length. At least three do.
template <class Iterator>
ptrdiff_t count_fitting_spans(Iterator first, Iterator last) {
  constexpr ptrdiff_t kMaxSpanCount = 6;
  constexpr size_t kMaxSpanBytes = 800;
  Buffer encoded;
  ptrdiff_t count = 0;
  for (; first != last && count < kMaxSpanCount; ++first, ++count) {
    MessageWriter{encoded}(*first);
    if (encoded.size() > kMaxSpanBytes) break;
  }
  return count;
}

// From a gateway through an edge to a subscriber. With an `end_index` of 0 it requests an overdue report.
struct DeliveryAcknowledgement {
  static constexpr uint8_t kType = kFirstDeliveryMessageType + 1;
  PeerId peer{};  // The subscriber's connection at the edge.
  uint64_t subscription_id = 0;
  uint32_t end_index = 0;                 // The spans before it are recorded.
  std::optional<uint32_t> split_index{};  // Requests the end of that span, if it is still the current one.
  // From the relay that has received a final report, and repeats it to the gateways. Release 0.3.0 sends none.
  bool has_final_report = false;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(peer, subscription_id, end_index, split_index);
    if (std::is_same_v<Visitor, MessageReader> || has_final_report) visit_appended(visit, has_final_report);
  }
};

struct ForwardedReport {
  PeerId peer{};
  std::string client;  // From the certificate.
  Duration wait{};     // At the edge.
  Buffer message;      // A DeliveryReport, unchecked. Empty: the client's grant has expired or is revoked.
  std::optional<CertificateSummary> certificate{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(peer, client, wait, message, certificate);
  }
};

// From an edge to each gateway of its region.
struct ReportBatch {
  static constexpr uint8_t kType = kFirstDeliveryMessageType + 2;
  std::vector<ForwardedReport> reports;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(reports);
  }
};

inline constexpr uint8_t kFirstRecordMessageType = kFirstDeliveryMessageType + 3;  // records/

}  // namespace feedrelay
