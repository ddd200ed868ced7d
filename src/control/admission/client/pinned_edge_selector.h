// The edge selector of a subscriber that runs inside an edge, on behalf of a receiver that is connected to that edge.
#pragma once

#include "control/admission/protocol/admission_service.h"

namespace feedrelay {

// Claims `feed` at `edge` only, and asks no directory. Every refusal is final, and so is the loss of the connection:
// only the receiver can move to another edge. If an earlier connection with `receiver_id` has ended or failed, this one
// keeps its admission and rank.
std::unique_ptr<EdgeSelector> create_pinned_edge_selector(const Environment& environment, NodeContact edge,
                                                          std::string feed, uint32_t receiver_id, SubscriberHost& host);

}  // namespace feedrelay
