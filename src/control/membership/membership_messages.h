// The messages with which edges join a region, and with which gateways tell each other of them. Each states its
// sender's whole state or request, so loss and repetition are harmless. docs/security.md has the design.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/address.h"
#include "core/security/signature.h"
#include "core/wire/appended_fields.h"
#include "core/wire/codec.h"

namespace feedrelay {

inline constexpr Duration kEnrollmentRenewalInterval = 500ms;
// After this silence, an edge's share of its token and its addresses go to an edge that needs them.
inline constexpr Duration kJoinedEdgeSilenceTimeout = 3s;
// After this silence of a gateway, its roster is no reason to refuse an edge.
inline constexpr Duration kOverdueRosterTimeout = 1500ms;

// One run of an edge passes through these in order.
enum class EdgeState : uint8_t { kEnrolling, kRunning, kStopped };

enum class EnrollmentVerdict : uint8_t {
  kPending,
  kAccepted,
  kWrongRegion,
  kExpired,
  kExhausted,
  kAddressInUse,
  kIdentityInUse,
  kInvalidAddress,
};

// What an edge says of itself.
struct EdgeDescription {
  uint64_t run_id = 0;  // Random.
  EdgeState state = EdgeState::kEnrolling;
  std::vector<SocketAddress> addresses;
  DataRate uplink_rate;  // Known once it runs.

  bool operator==(const EdgeDescription&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(run_id, state, addresses, uplink_rate);
  }
};

struct EnrollmentRequest {
  static constexpr uint8_t kType = kFirstMembershipMessageType;
  EdgeDescription edge;
  std::optional<Signature> receipt;  // From an earlier reply of this gateway.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(edge, receipt);
  }
};

struct EnrollmentReply {
  static constexpr uint8_t kType = kFirstMembershipMessageType + 1;
  EdgeState state = EdgeState::kEnrolling;  // Of the request.
  EnrollmentVerdict verdict = EnrollmentVerdict::kPending;
  // Both are set if it is accepted. The receipt shows this gateway later that the edge joined before the token's
  // expiry.
  Signature receipt{};
  uint64_t config_digest = 0;
  uint64_t config_version = 0;  // NetworkConfig::version. Release 0.3.0 sends none.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(state, verdict, receipt, config_digest);
    visit_appended(visit, config_version);
  }
};

struct RosterEntry {
  std::string name;
  std::string token_serial;
  uint32_t max_edge_count = 0;  // Of the token.
  EdgeDescription edge;
  WallTime enrollment_time;  // When a gateway first heard this run.
  bool is_silent = false;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(name, token_serial, max_edge_count, edge, enrollment_time, is_silent);
  }
};

// The edges that one gateway has accepted. It travels as a document.
struct Roster {
  static constexpr uint8_t kType = 1;
  std::vector<RosterEntry> entries;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(entries);
  }
};

struct RosterOffer {
  static constexpr uint8_t kType = kFirstMembershipMessageType + 2;
  uint64_t digest = 0;
  std::vector<uint64_t>
      unheard_gateways;  // Hashes of their names. The receiver relays the offers of those that it hears.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(digest, unheard_gateways);
  }
};

// The sender holds this roster of another gateway, and hears that gateway directly.
struct RelayedRosterOffer {
  static constexpr uint8_t kType = kFirstMembershipMessageType + 5;
  std::string gateway;
  uint64_t digest = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(gateway, digest);
  }
};

// Requests the next parts of a roster, or of an edge's configuration.
struct DocumentRequest {
  static constexpr uint8_t kType = kFirstMembershipMessageType + 3;
  uint64_t digest = 0;
  uint16_t first_index = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(digest, first_index);
  }
};

struct DocumentPart {
  static constexpr uint8_t kType = kFirstMembershipMessageType + 4;
  uint64_t digest = 0;
  uint16_t index = 0;
  uint16_t count = 0;
  std::string text;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(digest, index, count, text);
  }
};

}  // namespace feedrelay
