#include "roles/srt_server/srt_session.h"

#include "control/admission/protocol/admission_policy.h"
#include "core/base/random.h"

namespace feedrelay {
namespace {

// A caller gives up after 3 s by default.
constexpr Duration kVerdictTimeout = 2500ms;
// The subscriber is created before the round trip is known. The sender holds what is released too early.
constexpr Duration kOneWayDelayAllowance = 150ms;

constexpr std::string_view kEdgeUnreachableReason = "edge_unreachable";

const Route kEdgeRoute{.remote = make_local_address(0)};

SrtRejection to_rejection(std::string_view reason) {
  const auto is_any_of = [&](std::initializer_list<Denial> denials) {
    return std::ranges::any_of(denials, [&](Denial denial) { return get_reason_name(denial) == reason; });
  };
  if (is_any_of({Denial::kUnknownFeed})) return SrtRejection::kNotFound;
  if (is_any_of({Denial::kForbidden, Denial::kWrongRegion, Denial::kGrantNotStarted}) ||
      reason.starts_with("certificate_"))
    return SrtRejection::kForbidden;
  if (is_any_of({Denial::kEdgeDraining, Denial::kEdgeIsolated}) || reason == kEdgeUnreachableReason)
    return SrtRejection::kDown;
  return SrtRejection::kOverload;
}

Environment create_subscriber_environment(Instant now, const Environment& edge, Network& network,
                                          const SrtSessionOptions& options) {
  return {.network = &network,
          .credentials = options.authentication.grant->credentials,
          .seed = mix_bits(edge.seed + options.socket_id),
          .start_time = now,
          .start_wall_time = edge.get_wall_time(now),
          .read_host_clock = edge.read_host_clock};
}

Duration choose_release_lead(const SrtSessionOptions& options) {
  return std::min(options.latency + kOneWayDelayAllowance, options.delay);
}

EarlyRelease choose_early_release(const SrtSessionOptions& options) {
  const Duration lead = choose_release_lead(options);
  return {lead, lead / 3};
}

SubscriberOptions create_subscriber_options(const Environment& edge, const SrtSessionOptions& options) {
  return {
      .feed = options.feed,
      .release_granularity = get_srt_send_interval(options.latency),
      .pinned_edge =
          PinnedEdge{{edge.credentials.get_identity().name, {kEdgeRoute.remote}}, options.receiver_id, options.ticket},
      .early_release = choose_early_release(options),
      .defers_delivery = options.is_outgoing};
}

}  // namespace

Duration choose_min_srt_latency(Duration delay, DataRate bitrate, const SrtRequest& request) {
  const size_t capacity = get_srt_payload_capacity(request.handshake.mss_bytes, request.route.remote);
  const size_t part_count = (kSrtLivePayloadBytes + capacity - 1) / capacity;
  const size_t buffer_bytes = kSrtLivePayloadBytes * request.handshake.flow_window / part_count;
  return std::min(delay * 3 / 10, bitrate.get_duration(static_cast<double>(buffer_bytes) / 2));
}

SrtSession::SrtSession(Instant now, SrtSessionOptions options, const Environment& edge, LocalQueue& edge_queue,
                       Network& network)
    : options_(std::move(options)),
      release_lead_(choose_release_lead(options_)),
      network_(network),
      local_network_(options_.socket_id, edge_queue),
      subscriber_(create_subscriber_environment(now, edge, local_network_, options_),
                  create_subscriber_options(edge, options_), *this),
      verdict_deadline_(now + kVerdictTimeout) {}

void SrtSession::connect_listener(Instant now, SrtConnectionTerms terms) {
  options_.latency = terms.latency;
  release_lead_ = choose_release_lead(options_);
  sender_.emplace(now, std::move(terms), network_);
  subscriber_.start_delivery(now, get_srt_send_interval(options_.latency), choose_early_release(options_));
  deadline_ = subscriber_deadline_ = now;
}

void SrtSession::replace_grant(Instant now, std::shared_ptr<const SrtGrant> grant) {
  if (grant == options_.authentication.grant) return;
  subscriber_.replace_credentials(now, grant->credentials);
  options_.authentication.grant = std::move(grant);
  deadline_ = subscriber_deadline_ = now;
}

void SrtSession::receive_from_caller(Instant now, Duration wait, const SrtPacket& packet) {
  if (!sender_) return;
  sender_->receive(now, wait, packet);
  update_deadline();
}

void SrtSession::receive_from_edge(Instant now, std::span<const Datagram> datagrams) {
  subscriber_.receive(now, kEdgeRoute, datagrams);
  deadline_ = subscriber_deadline_ = now;
}

void SrtSession::repeat_acceptance(Instant now) {
  if (options_.group_member) options_.group_member->record_acceptance(now);
  const uint32_t group_id = options_.group_member ? options_.group_member->get_group_id() : 0;
  if (sender_ && !options_.is_outgoing)
    options_.request.send_acceptance(now, network_, sender_->get_terms(), options_.socket_id, group_id);
}

void SrtSession::poll(Instant now) {
  if (now >= subscriber_deadline_) subscriber_deadline_ = subscriber_.poll(now);
  if (!close_reason_.empty())
    return close(now, close_reason_, close_reason_ == kEdgeUnreachableReason ? kEdgeUnreachableReason : "");
  if (SrtGroupMember* member = options_.group_member.get()) {
    group_deadline_ = member->poll(now);
    if (member->has_conflict())
      return close(now, "another member of its group has chosen other sequence numbers", "group_conflict");
    if (!sender_ && is_admitted_ && member->is_ready()) {
      accept_caller(now);
      group_deadline_ = member->poll(now);
    }
  }
  if ((!sender_ || !is_admitted_) && now >= verdict_deadline_)
    return close(now, std::string(get_reason_name(Denial::kCapacityUnconfirmed)));
  if (sender_) {
    sender_->poll(now);
    if (const std::optional<SrtCloseReason> reason = sender_->get_close_reason())
      return close(now, std::string(describe_close_reason(*reason)), find_disconnect_reason(*reason));
  }
  update_deadline();
}

std::string_view SrtSession::find_disconnect_reason(SrtCloseReason reason) const {
  switch (reason) {
    case SrtCloseReason::kClosedLocally:
      return "";
    case SrtCloseReason::kClosedByPeer:
      return options_.is_outgoing ? kClosedByListenerReason : "";
    case SrtCloseReason::kIdleTimeout:
    case SrtCloseReason::kAcknowledgementTimeout:
      return "receiver_silent";
    case SrtCloseReason::kKeyUnconfirmed:
      return "key_unconfirmed";
    case SrtCloseReason::kTimestampWrap:
      return "timestamp_wrap";
  }
  return "";
}

void SrtSession::close(Instant now, const std::string& reason, std::string_view disconnect_reason) {
  if (std::exchange(is_closed_, true)) return;
  close_reason_ = reason;
  disconnect_reason_ = disconnect_reason;
  if (sender_) {
    sender_->close(now);
  } else if (!options_.is_outgoing) {
    options_.request.send_rejection(network_, to_rejection(reason));
  }
  subscriber_.close();
  subscriber_.poll(now);
}

void SrtSession::on_verdict(Instant now, const Verdict& verdict) {
  if (verdict.decision != Decision::kAccepted) {
    close_reason_ = verdict.reason;
    deadline_ = now;
    return;
  }
  is_admitted_ = true;
  if (options_.is_outgoing) {
    verdict_deadline_ = kNever;  // The call has its own timeout.
  } else if (!options_.group_member && !sender_) {
    accept_caller(now);
  }
}

void SrtSession::accept_caller(Instant now) {
  SrtGroupMember* member = options_.group_member.get();
  const Instant time_origin = member != nullptr ? member->get_time_origin() : now;
  sender_.emplace(now, options_.request.create_terms(options_.latency, time_origin, options_.authentication.keys),
                  network_);
  if (member != nullptr) member->attach_sender(*sender_);
  repeat_acceptance(now);
}

void SrtSession::on_release(Instant now, Instant deadline, std::span<const Packet* const> packets,
                            const MediaKey& key) {
  // With a very short delay, a member may still be choosing its group.
  if (!sender_) accept_caller(now);
  const Instant first_slot = deadline - kMaxReleaseLateness;
  const WallTime first_timestamp = packets.front()->get_header().timestamp;
  for (const Packet* packet : packets) {
    const Instant slot = first_slot + (packet->get_header().timestamp - first_timestamp);
    SrtPayload payload = options_.plaintexts->get_payload(*packet, key);
    if (options_.group_member) {
      options_.group_member->add_packet(packet->get_header(), slot, std::move(payload),
                                        subscriber_.get_feed().get_parameters().delay);
    } else {
      sender_->add_payload(now, slot, std::move(payload));
    }
    last_slot_ = slot;
  }
}

OutputLosses SrtSession::get_output_losses() const {
  if (!sender_) return {};
  const SrtSendCounters& counters = sender_->get_counters();
  return {.late_packets = late_count_,
          .unwritten_packets = counters.unwritten_payloads,
          .unwritten_bytes = counters.unwritten_bytes};
}

std::vector<OutputFault> SrtSession::take_output_faults() {
  using enum DeliveryState;
  constexpr std::array kStates{kReceiverLink, kUnconfirmed, kReceiverLink, kOutput, kNetwork};  // By SrtLoss::Kind.
  std::vector<OutputFault> faults;
  for (const SrtLoss& loss : sender_ ? sender_->take_losses() : std::vector<SrtLoss>()) {
    faults.push_back({kStates.at(static_cast<size_t>(loss.kind)), loss.first_due_time, loss.last_due_time,
                      loss.kind > SrtLoss::Kind::kUnconfirmed ? loss.payload_count : 0});
  }
  return faults;
}

// The subscriber ends by itself when its rights do.
std::optional<OutputEnd> SrtSession::finish_output(Instant now) {
  if (!sender_) return std::nullopt;
  sender_->close(now);
  return OutputEnd{sender_->get_output_end_time(), disconnect_reason_};
}

void SrtSession::update_deadline() {
  if (!close_reason_.empty() || (sender_ && sender_->get_close_reason())) {
    deadline_ = kLongAgo;
  } else {
    deadline_ =
        std::min({subscriber_deadline_, group_deadline_, sender_ ? sender_->get_deadline() : verdict_deadline_});
  }
}

}  // namespace feedrelay
