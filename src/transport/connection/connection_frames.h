// What the two ends of a connection tell each other, in control datagrams that no handler sees.
#pragma once

#include "core/security/entry_exchange.h"
#include "core/security/revocation.h"
#include "core/wire/codec.h"
#include "transport/connection/connection.h"
#include "transport/connection/resumption.h"

namespace feedrelay {

// The acceptor has completed the handshake.
struct ConfirmFrame {
  static constexpr uint8_t kType = 1;
  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

struct CloseFrame {
  static constexpr uint8_t kType = 2;
  CloseReason reason{};
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(reason);
  }
};

// The acceptor sends a secret token to a new address of a path, and the dialler returns it.
struct AddressTokenFrame {
  static constexpr uint8_t kType = 3;
  Block token{};
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(token);
  }
};

// See tag_lists.h.
inline constexpr uint8_t kTagListFrameType = 5;

// Too many packets have arrived without their tag list.
struct PauseListsFrame {
  static constexpr uint8_t kType = 6;
  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

// Padded to the size in question. See path_mtu.h.
struct MtuProbeFrame {
  static constexpr uint8_t kType = 7;
  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

struct MtuRequestFrame {
  static constexpr uint8_t kType = 8;
  uint16_t limit = 0;  // The sender's, for the receiver's log.
  // The previous round has just failed. Any datagram since then counts as a probe, because a full queue drops many
  // large datagrams, but not all.
  bool is_repeat = false;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(limit, is_repeat);
  }
};

struct MtuAnswerFrame {
  static constexpr uint8_t kType = 9;
  uint16_t largest_size = 0;
  uint32_t probe_bytes = 0;  // Of all probes since the previous answer.
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(largest_size, probe_bytes);
  }
};

struct TicketFrame {
  static constexpr uint8_t kType = 10;
  ResumptionTicket ticket;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(ticket);
  }
};

// The key with which the receiver may issue tickets for the sender.
struct DelegationFrame {
  static constexpr uint8_t kType = 11;
  Block key{};
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(key);
  }
};

struct DelegationAcknowledgementFrame {
  static constexpr uint8_t kType = 12;
  template <class Visitor>
  void visit_fields(Visitor& /*visit*/) {}
};

// With its headers, such a frame passes a path with an MTU of 576. A larger one is sent in parts.
inline constexpr size_t kMaxRevocationFrameBytes = 490;

// The entries of one range of the sender's list that the peer is to be sent.
struct RevocationFrame {
  static constexpr uint8_t kType = 16;
  SequenceRange range;
  bool is_last = false;  // The peer has acknowledged all the rest of the list.
  std::vector<Revocation> entries;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(range, is_last, entries);
  }
};

struct RevocationAcknowledgementFrame {
  static constexpr uint8_t kType = 17;
  SequenceRange range;
  bool is_last = false;
  uint64_t digest = 0;  // Of the list of this frame's sender.
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(range, is_last, digest);
  }
};

// Asks a node to add `entry`, and then to say what it holds for `subject`.
struct RevocationQueryFrame {
  static constexpr uint8_t kType = 18;
  size_t query_index = 0;
  std::string subject;
  std::optional<Revocation> entry;
  uint64_t amendment_version = 0;  // If set, the question is how many amendments have this version.
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(query_index, subject, entry, amendment_version);
  }
};

struct RevocationAnswerFrame {
  static constexpr uint8_t kType = 19;
  size_t query_index = 0;
  std::optional<Revocation> entry;
  StorageState storage_state{};
  bool has_unsigned_revocation = false;  // In the node's network.toml.
  size_t amendment_count = 0;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(query_index, entry, storage_state, has_unsigned_revocation, amendment_count);
  }
};

// The next three are those of entry_offerer.h. `digest` is that of the sender's list.
struct EntryOfferFrame {
  static constexpr uint8_t kType = 21;
  uint32_t number = 0;
  uint64_t digest = 0;
  std::vector<uint64_t> entry_ids;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(number, digest, entry_ids);
  }
};

struct EntryReplyFrame {
  static constexpr uint8_t kType = 22;
  uint32_t number = 0;
  uint64_t digest = 0;
  std::vector<OfferReply> replies;  // One for each offered entry.
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(number, digest, replies);
  }
};

struct EntryFrame {
  static constexpr uint8_t kType = 23;
  Revocation entry;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(entry);
  }
};

// Of a frame from RevocationFrame on.
struct FramePart {
  static constexpr uint8_t kType = 20;
  uint64_t frame_hash = 0;
  size_t index = 0;
  size_t count = 0;
  Buffer bytes;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(frame_hash, index, count, bytes);
  }
};

}  // namespace feedrelay
