// What subscribers report about their delivery, and how edges pass that on to gateways.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/stream_position.h"
#include "node/certificate_summary.h"
#include "wire/codec.h"

namespace feedrelay {

inline constexpr uint8_t kFirstDeliveryMessageType = kFirstTelemetryMessageType + 8;
// While its state does not change, a subscriber reports this often.
inline constexpr Duration kDeliveryReportInterval = 1s;
// A longer span is split, which bounds the error of prorating its bytes.
inline constexpr Duration kMaxSpanDuration = 15min;

// The values are stored. From kVenue on, the subscriber lacks packets for that cause.
enum class DeliveryState : uint8_t {
  kStarting,  // Accepted, and before the first keyframe.
  kDelivering,
  kVenue,  // The publisher's heartbeats arrive, and announce no packet.
  kNetwork,
  kLastMile,  // No edge has a working link to the subscriber.
  kHost,
  kOutput,
  kBetweenEpochs,  // No publisher was heard, and the subscriber knows of no packet that it has missed.
};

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
  // Of the release at `start`, if the span is a gap and has no later release of that epoch.
  std::optional<StreamPosition> position{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(index, state, start, end, edge, released_packets, released_bytes, gap_packets, gap_lead, position);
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

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(subscription_id, feed, age, is_final, spans);
  }
};

// From a gateway through an edge to a subscriber. With an `end_index` of 0 it requests an overdue report.
struct DeliveryAcknowledgement {
  static constexpr uint8_t kType = kFirstDeliveryMessageType + 1;
  PeerId peer{};  // The subscriber's connection at the edge.
  uint64_t subscription_id = 0;
  uint32_t end_index = 0;  // The spans before it are recorded.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(peer, subscription_id, end_index);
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
