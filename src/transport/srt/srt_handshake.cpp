#include "transport/srt/srt_handshake.h"

namespace feedrelay {
namespace {

// Leaves room for one TS packet over IPv6.
constexpr uint32_t kMinMssBytes = 252;
constexpr uint32_t kMinFlowWindow = 32;
constexpr Duration kMaxLatency = std::chrono::milliseconds(UINT16_MAX);
constexpr Duration kRetransmissionInterval = 250ms;
constexpr Duration kCallTimeout = 3s;

// What keeps this end from sending to the peer that has sent `conclusion`.
std::optional<SrtRejection> check_conclusion(const SrtHandshake& conclusion) {
  if (conclusion.version < 5) return SrtRejection::kVersion;
  if (!conclusion.capabilities || conclusion.mss_bytes < kMinMssBytes || conclusion.flow_window < kMinFlowWindow)
    return SrtRejection::kMalformed;
  const uint32_t flags = conclusion.capabilities->flags;
  if ((flags & SrtCapabilities::kStreamMode) != 0) return SrtRejection::kStreamMode;
  if (!conclusion.congestion_control.empty() && conclusion.congestion_control != "live")
    return SrtRejection::kCongestionControl;
  // Such a receiver would output each packet when it arrives.
  if ((flags & SrtCapabilities::kUsesTimestamps) == 0) return SrtRejection::kUnacceptable;
  if (!conclusion.packet_filter.empty()) return SrtRejection::kPacketFilter;
  if (conclusion.group && conclusion.group->type != SrtGroup::kBroadcast && conclusion.group->type != SrtGroup::kBackup)
    return SrtRejection::kGroup;
  return std::nullopt;
}

uint16_t to_latency_field(Duration latency) { return static_cast<uint16_t>(std::min(latency, kMaxLatency) / 1ms); }

Duration get_receive_latency(const SrtHandshake& conclusion) {
  return std::chrono::milliseconds(conclusion.capabilities.value_or(SrtCapabilities{}).receive_latency_ms);
}

std::optional<SrtHandshake> parse_handshake(const SrtPacket& packet) {
  return packet.has_type(SrtControl::kHandshake) ? SrtHandshake::parse(packet.body) : std::nullopt;
}

}  // namespace

Duration SrtRequest::get_latency() const { return get_receive_latency(handshake); }

SrtConnectionTerms SrtRequest::create_terms(Duration latency, Instant time_origin, std::optional<SrtKeys> keys) const {
  return {.route = route,
          .peer_socket_id = handshake.socket_id,
          .initial_sequence = handshake.initial_sequence,
          .mss_bytes = std::min(handshake.mss_bytes, kSrtMaxMssBytes),
          .flow_window = handshake.flow_window,
          .latency = std::chrono::milliseconds(to_latency_field(latency)),
          .time_origin = time_origin,
          .keys = std::move(keys),
          .peer = handshake.capabilities.value_or(SrtCapabilities{})};
}

void SrtRequest::send_acceptance(Instant now, Network& network, const SrtConnectionTerms& terms, uint32_t socket_id,
                                 uint32_t group_id) const {
  // libsrt fails to connect if the initial sequence number is not its own.
  SrtHandshake response{
      .initial_sequence = handshake.initial_sequence,
      .mss_bytes = terms.mss_bytes,
      .type = SrtHandshake::kConclusion,
      .socket_id = socket_id,
      .cookie = handshake.cookie,
      .capabilities =
          SrtCapabilities{.receive_latency_ms = handshake.capabilities.value_or(SrtCapabilities{}).send_latency_ms,
                          .send_latency_ms = to_latency_field(terms.latency)},
      .is_response = true,
      .key_material = handshake.key_material,
      .group = handshake.group};
  if (response.capabilities && !terms.peer.has_flag(SrtCapabilities::kFlagsRetransmissions))
    response.capabilities->flags &= ~SrtCapabilities::kFlagsRetransmissions;
  if (response.group) response.group->id = group_id | SrtGroup::kIdFlag;
  response.send(network, route, to_srt_timestamp(now - terms.time_origin), handshake.socket_id);
}

void SrtRequest::send_rejection(Network& network, SrtRejection rejection) const {
  SrtHandshake{.initial_sequence = handshake.initial_sequence,
               .type = static_cast<uint32_t>(rejection),
               .cookie = handshake.cookie}
      .send(network, route, 0, handshake.socket_id);
}

std::optional<SrtRequest> SrtListener::receive(Instant now, const Route& route, const SrtPacket& packet) {
  std::optional<SrtHandshake> handshake = parse_handshake(packet);
  // A response has version 5, and must not be answered: two listeners would exchange them forever.
  if (handshake && handshake->type == SrtHandshake::kInduction && handshake->extension_field != SrtHandshake::kMagic) {
    SrtHandshake{.extension_field = SrtHandshake::kMagic,
                 .initial_sequence = handshake->initial_sequence,
                 .socket_id = handshake->socket_id,
                 .cookie = make_cookie(now, route)}
        .send(network_, route, 0, handshake->socket_id);
  }
  if (!handshake || handshake->type != SrtHandshake::kConclusion ||
      (handshake->cookie != make_cookie(now, route) &&
       handshake->cookie != make_cookie(now - CookieIssuer::kPeriod, route)))
    return std::nullopt;
  SrtRequest request{route, std::move(*handshake)};
  std::optional<SrtRejection> rejection = check_conclusion(request.handshake);
  if (!rejection && !request.handshake.key_material.empty() &&
      !is_supported_key_material(request.handshake.key_material))
    rejection = SrtRejection::kCipher;
  if (!rejection) return request;
  request.send_rejection(network_, *rejection);
  return std::nullopt;
}

uint32_t SrtListener::make_cookie(Instant time, const Route& route) {
  return load_big_endian(cookies_.issue_cookie(time, {}, route.remote).data());
}

SrtCaller::SrtCaller(Instant now, SrtCallerOptions options, Network& network)
    : options_(std::move(options)),
      network_(network),
      request_{.version = 4, .extension_field = SrtHandshake::kDatagramSocket, .socket_id = options_.socket_id},
      timeout_(now + kCallTimeout) {}

void SrtCaller::receive(Instant now, const SrtPacket& packet) {
  const std::optional<SrtHandshake> response = parse_handshake(packet);
  if (!response || terms_ || rejection_ || is_conclusion_deferred()) return;
  // libsrt 1.3.0 leaves the destination of its conclusion at 0.
  if (packet.destination_id != options_.socket_id &&
      (packet.destination_id != 0 || response->initial_sequence != get_initial_sequence()))
    return;
  if (response->type >= 1000 && response->type <= INT32_MAX) {
    rejection_ = SrtRejection{response->type};
  } else if (response->type != request_.type) {
    return;
  } else if (response->type == SrtHandshake::kConclusion) {
    conclude(*response);
  } else if (response->version < 5 || response->extension_field != SrtHandshake::kMagic) {
    rejection_ = SrtRejection::kVersion;
  } else {
    const auto index = static_cast<size_t>(get_srt_distance(get_initial_sequence(), response->initial_sequence));
    round_trip_ = now - (index < induction_times_.size() ? induction_times_[index] : send_time_);
    request_.initial_sequence = get_initial_sequence();
    request_.version = 5;
    request_.type = SrtHandshake::kConclusion;
    request_.cookie = response->cookie;
    request_.capabilities = SrtCapabilities{.send_latency_ms = to_latency_field(options_.min_latency)};
    request_.stream_id = options_.stream_id;
    request_.group = options_.group;
    if (options_.keys) request_.key_material = options_.keys->encode_key_material();
    send_time_ = kLongAgo;
  }
}

Instant SrtCaller::poll(Instant now) {
  if (is_conclusion_deferred()) return kNever;
  if (now >= timeout_ && !terms_ && !rejection_) rejection_ = SrtRejection::kTimeout;
  if (terms_ || rejection_) return kNever;
  if (now >= send_time_ + kRetransmissionInterval) {
    send_time_ = now;
    if (request_.type == SrtHandshake::kInduction) {
      // The response repeats this field, and so tells which induction it answers.
      request_.initial_sequence =
          static_cast<uint32_t>(get_initial_sequence() + induction_times_.size()) & kSrtSequenceMask;
      induction_times_.push_back(now);
    } else if (!time_origin_) {
      time_origin_ = now;
    }
    request_.send(network_, options_.route, to_srt_timestamp(now - time_origin_.value_or(now)), 0);
  }
  return std::min(timeout_, send_time_ + kRetransmissionInterval);
}

void SrtCaller::send_conclusion(Instant now) {
  options_.defers_conclusion = false;
  timeout_ = now + kCallTimeout;
  poll(now);
}

void SrtCaller::conclude(const SrtHandshake& response) {
  if (!time_origin_) return;
  rejection_ = check_conclusion(response);
  if (!rejection_ && response.key_material != request_.key_material)
    rejection_ = options_.keys ? SrtRejection::kWrongPassphrase : SrtRejection::kEncryptionMismatch;
  if (rejection_) return;
  terms_ = SrtRequest{options_.route, response}.create_terms(
      std::max(options_.min_latency, get_receive_latency(response)), *time_origin_, options_.keys);
  terms_->initial_sequence = request_.initial_sequence;
  terms_->round_trip = round_trip_;
}

}  // namespace feedrelay
