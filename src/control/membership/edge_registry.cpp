#include "control/membership/edge_registry.h"

#include <algorithm>

#include "core/base/loopback.h"
#include "core/base/random.h"
#include "core/security/revocation_list.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// Edges that join together cause few changes of the relay's configuration.
constexpr Duration kMinReviewInterval = 50ms;
constexpr Duration kMaxReviewInterval = 500ms;
constexpr Duration kOfferInterval = 1s;
// After this silence, a gateway's roster is taken from another one that hears it.
constexpr Duration kSourceTimeout = 2500ms;
constexpr size_t kMaxUnheardGatewayCount = 128;  // They fit one message.
constexpr Duration kRosterTimeout = 5s;
// Longer than the roster of a failed gateway lasts, so that it does not list a stopped edge again.
constexpr Duration kStoppedRetentionTime = 10s;

bool are_dialable(const std::vector<SocketAddress>& addresses) {
  return !addresses.empty() && addresses.size() <= kMaxPaths &&
         std::ranges::none_of(addresses,
                              [](const SocketAddress& address) { return address.port == 0 || is_wildcard(address); });
}

bool is_same_edge(const NodeConfig& left, const NodeConfig& right) {
  return left.name == right.name && left.region == right.region && left.addresses == right.addresses &&
         left.uplink_rate == right.uplink_rate;
}

}  // namespace

void EdgeRegistry::set_config(std::shared_ptr<const NetworkConfig> config, std::string edge_config_text) {
  config_ = std::move(config);
  edge_config_ = Document(std::move(edge_config_text));
  const NodeConfig* const self = config_->find_node(environment_.credentials.get_identity().name);
  FEEDRELAY_CHECK(self != nullptr && self->role == Role::kGateway);
  region_ = self->region;
  listed_addresses_.clear();
  std::map<std::string, Gateway> previous = std::exchange(gateways_, {});
  for (const NodeConfig& node : config_->nodes) {
    listed_addresses_.insert(node.addresses.begin(), node.addresses.end());
    listed_addresses_.insert(node.bulk_addresses.begin(), node.bulk_addresses.end());
    if (node.role != Role::kGateway || &node == self) continue;
    Gateway& held = previous[node.name];
    gateways_[node.name] = held.region == node.region ? std::move(held) : Gateway{node.region};
  }
  has_changes_ = true;
}

void EdgeRegistry::receive_edge_message(Instant now, PeerId peer, const Identity& identity, Bytes message) {
  FEEDRELAY_CHECK(identity.token.has_value());
  skip_pause(now);
  if (const auto request = decode_message<EnrollmentRequest>(message)) {
    if (request->edge.state <= EdgeState::kStopped) receive_request(now, peer, identity, *request);
  } else if (const auto document_request = decode_message<DocumentRequest>(message)) {
    const auto held = enrollments_.find(identity.name);
    if (held == enrollments_.end() || !held->second.is_accepted || held->second.peer != peer) return;
    for (Buffer& part : edge_config_.answer_request(*document_request)) host_.send_to_edge(peer, std::move(part));
  }
}

void EdgeRegistry::receive_request(Instant now, PeerId peer, const Identity& identity,
                                   const EnrollmentRequest& request) {
  const JoinTerms& token = identity.token.value();
  const auto held = enrollments_.find(identity.name);
  if (held != enrollments_.end() && held->second.entry.edge.run_id == request.edge.run_id &&
      held->second.entry.token_serial == token.serial && held->second.entry.edge.addresses == request.edge.addresses) {
    Enrollment& enrollment = held->second;
    enrollment.peer = peer;
    enrollment.heard_time = now;
    if (request.edge.state > enrollment.entry.edge.state) {
      enrollment.entry.edge = request.edge;
      has_changes_ = true;
    }
    if (!enrollment.awaits_reply) send_reply(enrollment, EnrollmentVerdict::kAccepted);
    return;
  }
  const EnrollmentVerdict verdict = check_new_run(now, identity, request);
  if (verdict != EnrollmentVerdict::kAccepted)
    return host_.send_to_edge(peer, encode_message(EnrollmentReply{request.edge.state, verdict}));
  enrollments_[identity.name] = {
      .entry = {identity.name, token.serial, token.max_edge_count, request.edge, environment_.get_wall_time(now)},
      .identity = identity,
      .peer = peer,
      .heard_time = now,
      .receipt = sign_receipt(identity),
      .awaits_reply = true};
  has_changes_ = true;
}

EnrollmentVerdict EdgeRegistry::check_new_run(Instant now, const Identity& identity,
                                              const EnrollmentRequest& request) const {
  const JoinTerms& token = identity.token.value();
  if (token.region != region_) return EnrollmentVerdict::kWrongRegion;
  if (!are_dialable(request.edge.addresses)) return EnrollmentVerdict::kInvalidAddress;
  if (request.edge.state == EdgeState::kStopped) return EnrollmentVerdict::kPending;
  if (config_->find_node(identity.name) != nullptr) return EnrollmentVerdict::kIdentityInUse;
  if (const auto held = enrollments_.find(identity.name); held != enrollments_.end()) {
    // A run that has the addresses of the previous one has replaced it.
    const RosterEntry& entry = held->second.entry;
    if (entry.edge.state != EdgeState::kStopped && !entry.is_silent && entry.edge.addresses != request.edge.addresses)
      return EnrollmentVerdict::kIdentityInUse;
  }
  const bool is_expired = environment_.get_wall_time(now) >= token.get_expiry();
  const bool is_recovering = now < environment_.start_time + kRecoveryTime;
  if (!is_expired && !is_recovering) return EnrollmentVerdict::kAccepted;
  // Ed25519 signatures are deterministic.
  const bool has_joined = (request.receipt && request.receipt == sign_receipt(identity)) ||
                          is_listed_by_sibling(identity) ||
                          (host_.has_stored_enrollment && host_.has_stored_enrollment(identity));
  if (is_recovering && !(has_joined && request.edge.state == EdgeState::kRunning)) return EnrollmentVerdict::kPending;
  return has_joined ? EnrollmentVerdict::kAccepted : EnrollmentVerdict::kExpired;
}

bool EdgeRegistry::is_listed_by_sibling(const Identity& identity) const {
  const auto is_match = [&](const RosterEntry& entry) {
    return entry.name == identity.name && entry.token_serial == identity.token.value().serial;
  };
  return std::ranges::any_of(gateways_, [&](const auto& named) {
    return named.second.region == region_ && std::ranges::any_of(named.second.roster.entries, is_match);
  });
}

bool EdgeRegistry::has_overdue_roster(Instant now) const {
  return std::ranges::any_of(gateways_, [&](const auto& named) {
    const Gateway& gateway = named.second;
    return gateway.region == region_ && !gateway.roster.entries.empty() &&
           now - gateway.heard_time >= kOverdueRosterTimeout;
  });
}

Signature EdgeRegistry::sign_receipt(const Identity& identity) const {
  Buffer bytes;
  MessageWriter{bytes}(std::string("feedrelay enrollment receipt"), identity.name, identity.token.value().serial);
  return environment_.credentials.sign_bytes(bytes);
}

void EdgeRegistry::send_reply(const Enrollment& enrollment, EnrollmentVerdict verdict) const {
  EnrollmentReply reply{enrollment.entry.edge.state, verdict};
  if (verdict == EnrollmentVerdict::kAccepted) {
    reply.receipt = enrollment.receipt;
    reply.config_digest = edge_config_.get_digest();
    reply.config_version = config_->version;
  }
  host_.send_to_edge(enrollment.peer, encode_message(reply));
}

void EdgeRegistry::receive_gateway_message(Instant now, const std::string& gateway, Bytes message) {
  if (!gateways_.contains(gateway)) return;
  skip_pause(now);
  if (const auto offer = decode_message<RosterOffer>(message)) {
    receive_offer(now, gateway, *offer);
  } else if (const auto relayed = decode_message<RelayedRosterOffer>(message)) {
    const auto found = gateways_.find(relayed->gateway);
    if (found == gateways_.end() || relayed->gateway == gateway) return;
    Gateway& origin = found->second;
    if (origin.source != gateway && now - origin.heard_time < kSourceTimeout) return;
    origin.source = gateway;
    origin.heard_time = now;
    origin.fetcher.set_digest(relayed->digest);
  } else if (const auto request = decode_message<DocumentRequest>(message)) {
    const Document* document = &roster_;
    for (const auto& [name, other] : gateways_) {
      if (other.document && other.document->get_digest() == request->digest) document = &*other.document;
    }
    for (Buffer& part : document->answer_request(*request)) host_.send_to_gateway(gateway, std::move(part));
  } else if (const auto part = decode_message<DocumentPart>(message)) {
    receive_part(*part);
  }
}

void EdgeRegistry::receive_offer(Instant now, const std::string& sender, const RosterOffer& offer) {
  Gateway& origin = gateways_.at(sender);
  origin.source = sender;
  origin.heard_time = now;
  origin.fetcher.set_digest(offer.digest);
  if (offer.unheard_gateways.empty()) return;
  for (const auto& [name, gateway] : gateways_) {
    if (gateway.document && is_heard_directly(now, name, gateway) &&
        std::ranges::count(offer.unheard_gateways, hash_text(name)) > 0)
      host_.send_to_gateway(sender, encode_message(RelayedRosterOffer{name, gateway.document->get_digest()}));
  }
}

void EdgeRegistry::receive_part(const DocumentPart& part) {
  for (auto& [name, gateway] : gateways_) {
    std::optional<std::string> text = gateway.fetcher.receive_part(part);
    if (!text) continue;
    gateway.roster = decode_message<Roster>(Buffer(text->begin(), text->end())).value_or(Roster{});
    std::erase_if(gateway.roster.entries, [](const RosterEntry& entry) {
      return !validate_name(entry.name) || !are_dialable(entry.edge.addresses);
    });
    gateway.document.emplace(std::move(*text));
    has_changes_ = true;
  }
}

bool EdgeRegistry::is_heard_directly(Instant now, const std::string& name, const Gateway& gateway) {
  return gateway.source == name && now - gateway.heard_time < kSourceTimeout;
}

void EdgeRegistry::send_offers(Instant now) {
  offer_time_ = now + kOfferInterval;
  RosterOffer offer{roster_.get_digest()};
  for (const auto& [name, gateway] : gateways_) {
    if (!is_heard_directly(now, name, gateway) && offer.unheard_gateways.size() < kMaxUnheardGatewayCount)
      offer.unheard_gateways.push_back(hash_text(name));
  }
  for (const auto& [name, gateway] : gateways_) host_.send_to_gateway(name, encode_message(offer));
}

// The time in which this process did not run is no silence of its peers.
void EdgeRegistry::skip_pause(Instant now) {
  const Duration pause = now - std::exchange(call_time_, now) - kMaxReviewInterval;
  if (pause < kMaxReviewInterval) return;
  for (auto& [name, enrollment] : enrollments_) enrollment.heard_time += pause;
  for (auto& [name, gateway] : gateways_) gateway.heard_time += pause;
}

Instant EdgeRegistry::poll(Instant now) {
  skip_pause(now);
  const auto get_review_deadline = [this] {
    return review_time_ + (has_changes_ ? kMinReviewInterval : kMaxReviewInterval);
  };
  if (now >= get_review_deadline()) {
    review_time_ = now;
    expire_entries(now);
    if (std::exchange(has_changes_, false)) decide_edges(now);
  }
  if (now >= offer_time_) send_offers(now);
  Instant deadline = std::min(get_review_deadline(), offer_time_);
  for (auto& [name, gateway] : gateways_) {
    if (now - gateway.heard_time >= kRosterTimeout) continue;
    if (const auto request = gateway.fetcher.poll(now)) host_.send_to_gateway(gateway.source, encode_message(*request));
    deadline = std::min(deadline, gateway.fetcher.get_deadline());
  }
  return deadline;
}

void EdgeRegistry::expire_entries(Instant now) {
  for (auto next = enrollments_.begin(); next != enrollments_.end();) {
    Enrollment& enrollment = next->second;
    const Duration silence = now - enrollment.heard_time;
    const bool is_silent = silence >= kJoinedEdgeSilenceTimeout;
    has_changes_ |= std::exchange(enrollment.entry.is_silent, is_silent) != is_silent;
    const bool is_ended =
        silence >= (enrollment.entry.edge.state == EdgeState::kStopped ? kStoppedRetentionTime : kRetentionTime) ||
        has_listed_serial(config_->revoked_serials, enrollment.identity) ||
        environment_.credentials.get_revocations().is_denied(enrollment.identity);
    has_changes_ |= is_ended;
    next = is_ended ? enrollments_.erase(next) : std::next(next);
  }
  // A region that is cut off keeps its last rosters, so that status shows its edges as unreachable.
  std::set<std::string_view> heard_regions{region_};
  for (const auto& [name, gateway] : gateways_) {
    if (now - gateway.heard_time < kRosterTimeout) heard_regions.insert(gateway.region);
  }
  for (auto& [name, gateway] : gateways_) {
    if (now - gateway.heard_time < kRosterTimeout || !heard_regions.contains(gateway.region)) continue;
    has_changes_ |= !std::exchange(gateway.roster, {}).entries.empty();
    gateway.document.reset();
    gateway.fetcher = {};
  }
}

void EdgeRegistry::decide_edges(Instant now) {
  std::map<std::string, std::vector<const RosterEntry*>> regions{{region_, {}}};
  for (const auto& [name, enrollment] : enrollments_) regions[region_].push_back(&enrollment.entry);
  for (const auto& [name, gateway] : gateways_) {
    for (const RosterEntry& entry : gateway.roster.entries) regions[gateway.region].push_back(&entry);
  }
  std::set<std::string> names;
  for (const NodeConfig& node : config_->nodes) names.insert(node.name);
  std::vector<NodeConfig> edges;
  for (const auto& [region, entries] : regions) {
    const std::map<std::string, RosterDecision> decisions = merge_rosters(entries, listed_addresses_);
    if (region == region_) apply_decisions(now, decisions);
    for (const auto& [name, decision] : decisions) {
      const EdgeDescription& edge = decision.entry.edge;
      if (decision.verdict != EnrollmentVerdict::kAccepted || edge.state != EdgeState::kRunning ||
          !names.insert(name).second)
        continue;
      edges.push_back({.name = name,
                       .role = Role::kEdge,
                       .region = region,
                       .addresses = edge.addresses,
                       .uplink_rate = std::clamp(edge.uplink_rate, DataRate{1}, kUnlimitedRate)});
    }
  }
  publish_roster(now);
  if (std::ranges::equal(edges, edges_, is_same_edge)) return;
  edges_ = std::move(edges);
  host_.on_edges_changed(edges_);
}

void EdgeRegistry::apply_decisions(Instant now, const std::map<std::string, RosterDecision>& decisions) {
  for (auto next = enrollments_.begin(); next != enrollments_.end();) {
    Enrollment& enrollment = next->second;
    const auto decision = decisions.find(next->first);
    EnrollmentVerdict verdict = EnrollmentVerdict::kAccepted;
    if (decision == decisions.end() || enrollment.entry.edge.state == EdgeState::kStopped) {
      enrollment.entry.edge.state = EdgeState::kStopped;
    } else if (decision->second.entry.edge.run_id != enrollment.entry.edge.run_id) {
      verdict = EnrollmentVerdict::kIdentityInUse;
    } else {
      verdict = decision->second.verdict;
      enrollment.entry.enrollment_time = decision->second.entry.enrollment_time;
    }
    // The edges that this one conflicts with may have failed together with that roster's gateway.
    if (verdict != EnrollmentVerdict::kAccepted && has_overdue_roster(now)) verdict = EnrollmentVerdict::kPending;
    const bool was_accepted = std::exchange(enrollment.is_accepted, verdict == EnrollmentVerdict::kAccepted);
    if (enrollment.is_accepted && !was_accepted && host_.store_enrollment) host_.store_enrollment(enrollment.identity);
    if (std::exchange(enrollment.awaits_reply, false) || !enrollment.is_accepted) send_reply(enrollment, verdict);
    next = enrollment.is_accepted ? std::next(next) : enrollments_.erase(next);
  }
}

void EdgeRegistry::publish_roster(Instant now) {
  Roster roster;
  for (const auto& [name, enrollment] : enrollments_) roster.entries.push_back(enrollment.entry);
  const Buffer bytes = encode_message(roster);
  const uint64_t previous_digest = roster_.get_digest();
  roster_ = Document({bytes.begin(), bytes.end()});
  if (roster_.get_digest() != previous_digest) offer_time_ = now;
}

}  // namespace feedrelay
