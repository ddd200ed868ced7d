// A listener of [[outputs]] that no edge is connected to, as far as one edge knows.
#pragma once

#include <cstdint>
#include <string>

namespace feedrelay {

struct UnconnectedOutput {
  std::string client;
  std::string feed;
  std::string address;
  uint32_t receiver_id = 0;  // As in the records of its connections.
  bool has_grant = false;    // Otherwise it is not called.
  std::string reason;        // Why the last call or connection has ended, if there was one.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(client, feed, address, receiver_id, has_grant, reason);
  }
};

}  // namespace feedrelay
