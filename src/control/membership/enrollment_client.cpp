#include "control/membership/enrollment_client.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>

#include "core/base/random.h"
#include "transport/connection/dial_options.h"
#include "transport/connection/dialer.h"

namespace feedrelay {
namespace {

// For a request that has no reply, or no final one.
constexpr Duration kRetryInterval = 200ms;
// After the first gateway's reply, for those of the others.
constexpr Duration kObjectionTime = 750ms;
constexpr Duration kVerdictLifetime = 2500ms;
// A crashed edge frees its share and its addresses within this time, even if a gateway fails just before it would have
// reported the edge's silence.
constexpr Duration kRefusalTimeout = kJoinedEdgeSilenceTimeout + kOverdueRosterTimeout + 1s;
// The delay from which the Dialer derives its retransmission interval.
constexpr Duration kNominalDelay = 2500ms;

bool is_rejection(std::optional<CloseReason> reason) {
  return reason == CloseReason::kRevoked || reason == CloseReason::kUntrusted || reason == CloseReason::kExpired ||
         reason == CloseReason::kVersionMismatch;
}

}  // namespace

class EnrollmentClient::Session final : public ConnectionHandler {
 public:
  Session(EnrollmentClient& client, const NodeContact& gateway)
      : client_(client), dialer_(client.endpoint_, make_dial_options(gateway, 0), *this, [this](Instant now) {
          record_closure(now, dialer_.get_dial_error());
        }) {}

  Dialer& get_dialer() { return dialer_; }
  std::optional<uint64_t> get_config_digest() const { return config_digest_; }
  // False if either version is unknown.
  bool has_earlier_config_than(const Session& other) const {
    return config_version_ > 0 && config_version_ < other.config_version_;
  }
  void repeat_request() { request_time_ = kLongAgo; }
  bool is_revoked() const { return rejection_ == CloseReason::kRevoked; }
  bool has_enrollment() const { return has_enrollment_; }

  std::optional<EnrollmentVerdict> find_verdict(Instant now) const {
    return now - reply_time_ < kVerdictLifetime ? std::optional(verdict_) : std::nullopt;
  }
  // The start of the gateway's uninterrupted refusal, or kNever.
  Instant find_refusal_time(Instant now) const { return find_verdict(now) || rejection_ ? refusal_time_ : kNever; }
  bool is_refusal_final(Instant now) const {
    const std::optional<EnrollmentVerdict> verdict = find_verdict(now);
    return rejection_ || verdict == EnrollmentVerdict::kWrongRegion || verdict == EnrollmentVerdict::kInvalidAddress ||
           verdict == EnrollmentVerdict::kExpired;
  }
  // Another network's node may answer at the former address of a gateway, so only a verdict can block an enrollment.
  bool has_objection(Instant now) const {
    const EnrollmentVerdict verdict = find_verdict(now).value_or(EnrollmentVerdict::kAccepted);
    return verdict != EnrollmentVerdict::kAccepted && verdict != EnrollmentVerdict::kWrongRegion;
  }

  std::string describe_refusal() const {
    const JoinTerms& token = client_.token_;
    const std::string token_text = fmt::format("join token {} ({})", token.name, token.serial);
    if (rejection_ == CloseReason::kRevoked)
      return fmt::format("{} or edge {} is revoked; `feedrelay grants` shows the token's state", token_text,
                         client_.name_);
    if (rejection_ == CloseReason::kVersionMismatch) return "it speaks another version of the protocol";
    if (rejection_ == CloseReason::kExpired) return "its certificate has expired; check the clocks";
    if (rejection_) return token_text + " is untrusted; it belongs to another network";
    switch (verdict_) {
      case EnrollmentVerdict::kWrongRegion:
        return fmt::format("{} is for region {}, to which that gateway does not belong", token_text, token.region);
      case EnrollmentVerdict::kExpired:
        return fmt::format("{} expired at {:%FT%TZ}", token_text, fmt::gmtime(time_t{token.expiry_seconds}));
      case EnrollmentVerdict::kExhausted:
        return fmt::format("{} is exhausted: its count is {}, and as many edges are running", token_text,
                           token.max_edge_count);
      case EnrollmentVerdict::kAddressInUse:
        return "another node of the network already uses an address of this edge";
      case EnrollmentVerdict::kIdentityInUse:
        return fmt::format("edge {} already runs at another address; give each edge its own state directory",
                           client_.name_);
      case EnrollmentVerdict::kInvalidAddress:
        return "subscribers cannot dial the addresses of this edge";
      default:
        return fmt::format("verdict {}", static_cast<int>(verdict_));
    }
  }

  Instant poll(Instant now) {
    Connection* const connection = dialer_.get_connection();
    if (connection != nullptr && now >= request_time_) {
      const auto receipt = client_.receipts_.find(get_name());
      connection->send_on_all_paths(encode_message(EnrollmentRequest{
          client_.edge_, receipt != client_.receipts_.end() ? std::optional(receipt->second) : std::nullopt}));
      request_time_ = now + kRetryInterval;
      failure_time_ = std::min(failure_time_, request_time_);
    }
    const Instant dial_deadline =
        dialer_.poll(now, std::min(failure_time_, now + kEnrollmentRenewalInterval), kNominalDelay);
    return std::min(dial_deadline, connection != nullptr ? request_time_ : kNever);
  }

 private:
  const std::string& get_name() const { return dialer_.get_options().peer_name; }

  void on_connected(Instant /*now*/) override {
    request_time_ = kLongAgo;
    failure_time_ = kNever;
  }
  void on_closed(Instant now, CloseReason reason) override { record_closure(now, reason); }
  void record_closure(Instant now, std::optional<CloseReason> reason) {
    if (!is_rejection(reason)) return rejection_.reset();
    rejection_ = reason;
    reply_time_ = kLongAgo;
    refusal_time_ = std::min(refusal_time_, now);
    has_enrollment_ = false;
  }

  void on_message(Instant now, size_t /*path_index*/, Bytes message) override {
    if (const auto reply = decode_message<EnrollmentReply>(message)) return receive_reply(now, *reply);
    if (const auto part = decode_message<DocumentPart>(message)) {
      if (auto text = client_.config_fetcher_.receive_part(*part)) {
        client_.config_text_ = std::move(text);
        client_.fetched_digest_ = part->digest;
      }
    }
  }

  void receive_reply(Instant now, const EnrollmentReply& reply) {
    failure_time_ = kNever;
    if (reply.state != client_.edge_.state) return;
    const bool is_refusal = reply.verdict > EnrollmentVerdict::kAccepted;
    refusal_time_ = is_refusal ? std::min(find_refusal_time(now), now) : kNever;
    rejection_.reset();
    verdict_ = reply.verdict;
    reply_time_ = now;
    client_.first_reply_time_ = std::min(client_.first_reply_time_, now);
    has_enrollment_ = verdict_ == EnrollmentVerdict::kAccepted && reply.state != EdgeState::kStopped;
    if (!has_enrollment_) return;
    request_time_ = now + kEnrollmentRenewalInterval;
    client_.receipts_[get_name()] = reply.receipt;
    if (config_digest_ && config_digest_ != reply.config_digest) client_.config_source_ = get_name();
    config_digest_ = reply.config_digest;
    config_version_ = reply.config_version;
  }

  EnrollmentClient& client_;
  Dialer dialer_;
  Instant request_time_ = kLongAgo;  // Of the next request.
  Instant failure_time_ = kNever;    // When the oldest request without a reply times out.
  Instant reply_time_ = kLongAgo;
  EnrollmentVerdict verdict_ = EnrollmentVerdict::kPending;
  std::optional<CloseReason> rejection_;
  Instant refusal_time_ = kNever;
  bool has_enrollment_ = false;
  std::optional<uint64_t> config_digest_;
  uint64_t config_version_ = 0;
};

EnrollmentClient::EnrollmentClient(const Environment& environment, std::vector<SocketAddress> addresses,
                                   EnrollmentReceipts receipts)
    : token_(environment.credentials.get_identity().token.value()),
      name_(environment.credentials.get_identity().name),
      edge_{.run_id = mix_bits(environment.seed), .addresses = std::move(addresses)},
      receipts_(std::move(receipts)),
      endpoint_(environment) {}

EnrollmentClient::~EnrollmentClient() = default;

void EnrollmentClient::set_gateways(const std::vector<NodeContact>& gateways) {
  auto previous = std::exchange(sessions_, {});
  for (const NodeContact& gateway : gateways) {
    const auto held = previous.find(gateway.name);
    if (held != previous.end() &&
        held->second->get_dialer().get_options().routes == make_dial_options(gateway, 0).routes) {
      sessions_.insert(previous.extract(held));
    } else {
      sessions_.try_emplace(gateway.name, std::make_unique<Session>(*this, gateway));
    }
  }
  for (const auto& [name, session] : previous) session->get_dialer().close();
}

void EnrollmentClient::start_running(DataRate uplink_rate) {
  edge_.uplink_rate = uplink_rate;
  set_state(EdgeState::kRunning);
}

void EnrollmentClient::stop_running() { set_state(EdgeState::kStopped); }

void EnrollmentClient::set_state(EdgeState state) {
  FEEDRELAY_CHECK(state > edge_.state);
  edge_.state = state;
  for (const auto& [name, session] : sessions_) session->repeat_request();
}

void EnrollmentClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  endpoint_.receive(now, route, datagrams);
}

Instant EnrollmentClient::poll(Instant now) {
  endpoint_.poll(now);
  // The verdicts depend on the time too.
  Instant deadline = now + (edge_.state == EdgeState::kRunning ? kEnrollmentRenewalInterval : kRetryInterval);
  for (const auto& [name, session] : sessions_) deadline = std::min(deadline, session->poll(now));
  fetch_config(now);
  if (config_fetcher_.get_deadline() > now) deadline = std::min(deadline, config_fetcher_.get_deadline());
  return std::min(deadline, endpoint_.poll(now));
}

void EnrollmentClient::fetch_config(Instant now) {
  const auto is_reachable = [now](const auto& named) {
    return named.second->find_verdict(now) == EnrollmentVerdict::kAccepted && named.second->get_config_digest() &&
           named.second->get_dialer().get_connection() != nullptr;
  };
  // A gateway that has missed a reload is no source while this edge has a later configuration, or can fetch one.
  const auto is_usable = [&](const auto& named) {
    return is_reachable(named) && std::ranges::none_of(sessions_, [&](const auto& other) {
             return named.second->has_earlier_config_than(*other.second) &&
                    (is_reachable(other) || other.second->get_config_digest() == fetched_digest_);
           });
  };
  auto source = sessions_.find(config_source_);
  if (source == sessions_.end() || !is_usable(*source)) source = std::ranges::find_if(sessions_, is_usable);
  if (source == sessions_.end()) return;
  config_source_ = source->first;
  config_fetcher_.set_digest(source->second->get_config_digest().value());
  if (const auto request = config_fetcher_.poll(now))
    source->second->get_dialer().get_connection()->send_on_all_paths(encode_message(*request));
}

bool EnrollmentClient::is_accepted(Instant now) const {
  size_t accepted_count = 0;
  for (const auto& [name, session] : sessions_) {
    if (session->has_objection(now)) return false;
    accepted_count += session->find_verdict(now) == EnrollmentVerdict::kAccepted ? 1 : 0;
  }
  return accepted_count > 0 && (accepted_count == sessions_.size() || now >= first_reply_time_ + kObjectionTime);
}

bool EnrollmentClient::is_forgotten() const {
  return std::ranges::none_of(sessions_, [](const auto& named) { return named.second->has_enrollment(); });
}

std::optional<Error> EnrollmentClient::find_refusal(Instant now) const {
  const auto is_accepting = [now](const auto& named) {
    return named.second->find_verdict(now) == EnrollmentVerdict::kAccepted;
  };
  const bool has_acceptance = std::ranges::any_of(sessions_, is_accepting);
  // A running edge is of use as long as one gateway lists it.
  if (has_acceptance && edge_.state != EdgeState::kEnrolling) return std::nullopt;
  const bool is_final =
      std::ranges::all_of(sessions_, [now](const auto& named) { return named.second->is_refusal_final(now); });
  for (const auto& [name, session] : sessions_) {
    // The gateway that knows of this edge's enrollment may be down.
    if (!is_final && !receipts_.empty() && session->find_verdict(now) == EnrollmentVerdict::kExpired) continue;
    // A running edge also outlasts an outage of the gateways that trust it.
    const bool counts = session->has_objection(now) || session->is_revoked() ||
                        (!has_acceptance && edge_.state == EdgeState::kEnrolling);
    if (is_final || (counts && now >= session->find_refusal_time(now) + kRefusalTimeout))
      return Error{fmt::format("gateway {} refuses this edge: {}", name, session->describe_refusal())};
  }
  return std::nullopt;
}

}  // namespace feedrelay
