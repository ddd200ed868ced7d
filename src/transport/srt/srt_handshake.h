// Both roles of SRT's caller-listener handshake, for an end that only sends.
#pragma once

#include "transport/connection/address_cookie.h"
#include "transport/srt/srt_sender.h"

namespace feedrelay {

// The conclusion of a caller that receives at its address, and that asks for nothing unsupported.
struct SrtRequest {
  Route route;
  SrtHandshake handshake;

  // What the caller asks for as a receiver.
  Duration get_latency() const;
  // `latency` is at least get_latency(). `keys` are those of the handshake's key material, if it has any.
  SrtConnectionTerms create_terms(Duration latency, Instant time_origin, std::optional<SrtKeys> keys) const;
  // Repeat it for each repetition of the request. `group_id` is needed if the caller is a member of a group.
  void send_acceptance(Instant now, Network& network, const SrtConnectionTerms& terms, uint32_t socket_id,
                       uint32_t group_id = 0) const;
  void send_rejection(Network& network, SrtRejection rejection) const;
};

// Keeps no state of any caller, and sends no reply that is larger than its request.
class SrtListener {
 public:
  explicit SrtListener(Network& network) : network_(network) {}

  // `packet` has no destination socket. Answers inductions and unsupported requests itself.
  std::optional<SrtRequest> receive(Instant now, const Route& route, const SrtPacket& packet);

 private:
  uint32_t make_cookie(Instant time, const Route& route);

  Network& network_;
  CookieIssuer cookies_;
};

struct SrtCallerOptions {
  Route route;
  uint32_t socket_id = 0;  // Random, like `initial_sequence`, and below SrtGroup::kIdFlag.
  uint32_t initial_sequence = 0;
  std::string stream_id;
  Duration min_latency = 120ms;
  std::optional<SrtKeys> keys;
  std::optional<SrtGroup> group;
  bool defers_conclusion = false;  // Until SrtCaller::send_conclusion.
};

// Calls a listening receiver.
class SrtCaller {
 public:
  SrtCaller(Instant now, SrtCallerOptions options, Network& network);

  void receive(Instant now, const SrtPacket& packet);
  // Returns the next deadline.
  Instant poll(Instant now);

  // True if the listener has answered the induction, of which its application learns nothing.
  bool is_conclusion_deferred() const {
    return options_.defers_conclusion && request_.type == SrtHandshake::kConclusion;
  }
  void send_conclusion(Instant now);

  // At most one of these is ever set.
  const std::optional<SrtConnectionTerms>& get_terms() const { return terms_; }
  std::optional<SrtRejection> get_rejection() const { return rejection_; }

 private:
  uint32_t get_initial_sequence() const { return options_.initial_sequence & kSrtSequenceMask; }
  void conclude(const SrtHandshake& response);

  SrtCallerOptions options_;
  Network& network_;
  SrtHandshake request_;
  std::optional<Instant> time_origin_;  // Of the first conclusion.
  Instant timeout_;
  std::vector<Instant> induction_times_;
  Instant send_time_ = kLongAgo;
  Duration round_trip_{};
  std::optional<SrtConnectionTerms> terms_;
  std::optional<SrtRejection> rejection_;
};

}  // namespace feedrelay
