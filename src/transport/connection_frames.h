// What the two ends of a connection tell each other, in control datagrams that no handler sees.
#pragma once

#include "transport/connection.h"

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

// Asks whether the peer joins media parts, or answers that it does.
struct MediaPartsFrame {
  static constexpr uint8_t kType = 4;
  bool is_answer = false;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(is_answer);
  }
};

}  // namespace feedrelay
