// A subscriber's exchange with the directories of its region: dials gateways until one answers.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_messages.h"
#include "control/admission/protocol/admission_service.h"

namespace feedrelay {

// A node that has sent its cookie is up. If its handshake is slow, it is busy, and so are the others.
inline constexpr Duration kCookieHedgeDelay = 300ms;

// True if the peer has refused this end's certificate or protocol version.
constexpr bool is_rejection(CloseReason reason) {
  return reason == CloseReason::kUntrusted || reason == CloseReason::kExpired || reason == CloseReason::kRevoked ||
         reason == CloseReason::kVersionMismatch;
}
// The reason of the verdict, if is_rejection.
std::string get_rejection_reason(CloseReason reason);

class DirectoryClient {
 public:
  // Asks the gateways in turn, starting at a random one.
  DirectoryClient(std::vector<NodeContact> gateways, uint64_t seed, SubscriberHost& host);

  // Sets the sequence number of `request`, and repeats it until a reply other than kQueued or a Refusal arrives. A
  // gradual request dials few gateways, because thousands of subscribers may make one at once.
  void start_request(Instant now, PlacementRequest request, bool is_gradual);
  bool has_request() const { return request_.has_value(); }
  // After a failover request, established connections stay for a few seconds, in case the new edge fails too.
  void end_request(Instant now);
  // Ends the request and closes all connections.
  void close();
  // Closes all connections. A pending request goes to `gateways`.
  void replace_gateways(Instant now, std::vector<NodeContact> gateways);

  // These four ignore peers other than gateways.
  void mark_reachable(Instant now, PeerId peer);
  // A node of the region has no CPU time for newcomers. Requests are gradual for a while.
  void mark_busy(Instant now);
  void add_peer(Instant now, PeerId peer);
  void remove_peer(Instant now, PeerId peer, CloseReason reason);
  std::optional<PlacementReply> receive_reply(Instant now, PeerId peer, Bytes message);
  Instant poll(Instant now);

  // True from mark_busy until a pause and the dials after it have ended. Silence says nothing about a gateway then.
  bool has_met_busy_node(Instant now) const;
  // Estimated from the last handshake.
  Duration get_round_trip() const { return round_trip_; }
  // Since when the current request has been waiting for a gateway that does not refuse it to answer, or kNever.
  Instant get_silence_start() const { return request_ ? silence_start_ : kNever; }

  // A refusal that a retry cannot change, unless the gateway's configuration, revocation list or clock is outdated.
  struct Refusal {
    std::string reason;
    bool is_unanimous = false;       // Every gateway has refused.
    bool is_uncontradicted = false;  // Every other gateway has refused, or has not answered for some seconds.
  };
  // The last refusal, if it is recent and no gateway has since given another answer.
  std::optional<Refusal> find_refusal(Instant now) const;

 private:
  struct Gateway {
    NodeContact contact;
    std::optional<PeerId> peer;
    bool is_connected = false;
    bool has_queued = false;  // Its last reply has queued the request, and no repetition has followed.
    Instant dial_time = kLongAgo;
    Instant send_time = kNever;
    uint32_t unanswered_count = 0;
    Instant refusal_time = kLongAgo;
    Instant silence_start = kNever;  // The first dial since it was last heard, or when it was last heard in this dial.
    Duration confirmed_silence{};    // The time since `silence_start` during which other gateways kept refusing.

    bool has_refused() const { return refusal_time != kLongAgo; }
  };

  Gateway* find_gateway(PeerId peer);
  void disconnect_gateway(Gateway& gateway);
  void mark_heard(Instant now, Gateway& gateway);
  void record_refusal(Instant now, Gateway& gateway, std::string reason);
  void clear_refusals();
  Duration get_gateway_hedge_delay() const;
  void dial_next_gateway(Instant now);
  void send_request(Instant now, Gateway& gateway);

  SubscriberHost& host_;
  std::vector<Gateway> gateways_;
  Random random_;
  size_t next_index_ = 0;
  Duration pause_;  // Between the attempts of a gradual request.
  Instant busy_time_ = kLongAgo;
  Instant pause_end_ = kLongAgo;
  std::optional<PlacementRequest> request_;
  bool is_queued_ = false;  // By the last reply.
  bool is_failover_ = false;
  Instant close_time_ = kNever;
  bool is_gradual_ = false;
  uint32_t sequence_ = 0;
  Instant hedge_time_ = kNever;     // When to dial another gateway.
  uint32_t dial_count_ = 0;         // Since the last reply.
  uint32_t blind_reply_count_ = 0;  // Consecutive replies with kNoEdgeAvailable.
  Duration round_trip_ = 40ms;
  Instant silence_start_ = kNever;
  std::optional<Refusal> refusal_;
  Instant refusal_time_ = kLongAgo;
};

// How long to wait for the answer to a message that has been sent `send_count` times.
Duration get_retransmit_delay(Duration round_trip, uint32_t send_count);
// Doubles `delay` for each attempt, up to `maximum` unless it is larger already.
Duration apply_backoff(Duration delay, uint32_t attempt_count, Duration maximum);
// How long to wait for a handshake before dialling another node as well.
Duration get_hedge_delay(Duration round_trip);

}  // namespace feedrelay
