// A gateway's record of which edges keep which void tickets. Edges repeat them to a gateway that starts, and the
// gateway repeats them to an edge that starts, so a ticket is forgotten only if all of its holders are down together.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_messages.h"
#include "core/base/ids.h"

namespace feedrelay {

class VoidTicketReplicas {
 public:
  static constexpr size_t kEdgeCount = 3;  // Of each ticket.

  // `is_known` if `edge` has the ticket already.
  void add_ticket(Instant now, const std::string& edge, const VoidTicket& ticket, bool is_known);
  // The next tickets that the connection `peer` of `edge` has not carried. They fit one message.
  std::vector<VoidTicket> take_unsent_tickets(Instant now, const std::string& edge, PeerId peer);

 private:
  struct Entry {
    Instant time;
    VoidTicket ticket;
  };
  struct Replica {
    std::optional<PeerId> peer;
    std::deque<Entry> sent_entries;  // Oldest first.
    std::deque<Entry> unsent_entries;
  };

  std::map<std::string, Replica> replicas_;
};

}  // namespace feedrelay
