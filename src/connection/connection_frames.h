// What the two ends of a connection tell each other, in control datagrams that no handler sees.
#pragma once

#include "connection/connection.h"
#include "security/revocation.h"
#include "wire/codec.h"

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

// Asks which media formats the peer reads, or answers. Whoever sends it joins media parts.
struct MediaFormatsFrame {
  static constexpr uint8_t kType = 4;
  bool is_answer = false;
  bool reads_bundles = false;
  bool reads_tag_lists = false;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(is_answer);
    if (!has_ended(visit)) visit(reads_bundles);
    if (!has_ended(visit)) visit(reads_tag_lists);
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

// The sender's revocations that follow those which the peer has acknowledged.
struct RevocationFrame {
  static constexpr uint8_t kType = 16;
  size_t end_index = 0;  // In the sender's list.
  bool is_last = false;
  std::vector<Revocation> entries;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(end_index, is_last, entries);
  }
};

struct RevocationAcknowledgementFrame {
  static constexpr uint8_t kType = 17;
  size_t end_index = 0;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(end_index);
  }
};

}  // namespace feedrelay
