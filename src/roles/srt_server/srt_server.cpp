#include "roles/srt_server/srt_server.h"

#include <spdlog/spdlog.h>

#include "core/base/limited_log.h"
#include "core/base/random.h"
#include "core/wire/block_cipher.h"
#include "transport/srt/srt_stream_id.h"

namespace feedrelay {
namespace {

// A join costs the worker under 1 ms. Without a limit, a surge of joins would make it look saturated, and the retries
// of the refused callers would keep it so. Further requests are ignored, and their callers repeat them every 250 ms.
constexpr DataRate kJoinRate{300};
constexpr double kJoinBurst = 48;
constexpr size_t kMaxLoginCount = 64;
constexpr size_t kMaxLoginsPerAddress = 8;
// A caller that has waited this long is told why, before it gives up.
constexpr Duration kMaxRequestAge = 2s;
// After admission has refused a caller for lack of CPU time, none is admitted for this long.
constexpr Duration kSaturationPause = 250ms;
constexpr Duration kRefusalLogInterval = 1s;
constexpr Duration kReviewInterval = 250ms;
// A shorter suspension moves no receiver.
constexpr Duration kSuspensionTimeout = SrtEdgeMonitor::kIsolationTimeout;

// An IPv6 host has a whole /64.
std::array<uint8_t, 16> get_host_prefix(SocketAddress address) {
  if (!address.is_ipv4()) std::fill(address.ip.begin() + 8, address.ip.end(), 0);
  return address.ip;
}

// A caller's port changes with each connection.
uint32_t get_receiver_id(const SocketAddress& address) {
  const std::array<uint8_t, 16> prefix = get_host_prefix(address);
  return static_cast<uint32_t>(hash_text(std::string(prefix.begin(), prefix.end()))) | 1;
}

tl::expected<SrtLogin, SrtRefusal> parse_login(const SrtHandshake& handshake) {
  SrtStreamIdFields fields = parse_stream_id(handshake.stream_id).value_or(SrtStreamIdFields{});
  fields.insert({{"m", "request"}, {"t", "stream"}});
  if (!validate_name(fields["u"]) || !validate_name(fields["r"]))
    return tl::unexpected(SrtRefusal{SrtRejection::kBadRequest, "invalid_stream_id"});
  if (fields["m"] != "request" || fields["t"] != "stream")
    return tl::unexpected(SrtRefusal{SrtRejection::kBadMode, "unsupported_mode"});
  if (handshake.key_material.empty())
    return tl::unexpected(SrtRefusal{SrtRejection::kEncryptionMismatch, "no_passphrase"});
  return SrtLogin{fields["u"], fields["r"], handshake.key_material};
}

}  // namespace

void SrtServerStatus::add_counters(const SrtSendCounters& counters) {
  for (const auto member :
       {&SrtSendCounters::sent_packets, &SrtSendCounters::retransmitted_packets, &SrtSendCounters::late_payloads,
        &SrtSendCounters::blocked_payloads, &SrtSendCounters::unconfirmed_payloads})
    sent.*member += counters.*member;
}

void SrtServerStatus::merge_status(const SrtServerStatus& other) {
  caller_count += other.caller_count;
  accepted_calls += other.accepted_calls;
  ignored_datagrams += other.ignored_datagrams;
  for (const auto& [reason, count] : other.refusals) refusals[reason] += count;
  outputs.insert(other.outputs.begin(), other.outputs.end());
  std::ranges::copy(other.unconnected_outputs, std::back_inserter(unconnected_outputs));
  add_counters(other.sent);
}

SrtServer::SrtServer(Environment environment, Network& caller_network, std::shared_ptr<const NetworkConfig> config,
                     SrtServerOptions options, SrtGroupBoard& groups, SrtEdgeMonitor& edge_monitor)
    : environment_(std::move(environment)),
      caller_network_(caller_network),
      config_(std::move(config)),
      options_(std::move(options)),
      groups_(groups),
      edge_monitor_(edge_monitor),
      worker_network_(*environment_.network, subscriber_queue_),
      listener_(caller_network),
      token_key_(TokenKeys(environment_.credentials).derive_key(environment_.credentials.get_identity())),
      output_host_{caller_network, groups, edge_monitor, options_.call_address, options_.listen_address} {
  update_outputs(environment_.start_time);
}

void SrtServer::set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
  config_ = std::move(config);
  for (const auto& session : sessions_) {
    if (SrtGroupMember* member = session->get_group_member())
      member->set_other_edges(list_other_edges(session->get_grant().edges));
  }
  update_outputs(now);
}

void SrtServer::receive_from_callers(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    const std::optional<SrtPacket> packet = SrtPacket::parse(datagram);
    const bool is_handshake = packet && packet->has_type(SrtControl::kHandshake);
    if (is_handshake && route.local.port == options_.call_address.port) {
      receive_answer(now, route, *packet);
    } else if (is_handshake && packet->destination_id == 0) {
      if (std::optional<SrtRequest> request = listener_.receive(now, route, *packet))
        handle_request(now, std::move(*request), packet->timestamp * 1us);
    } else if (packet && packet->type_word == SrtGroupBoard::kMessageType) {
      groups_.receive_state(now - caller_network_.get_receive_wait(), packet->body);
    } else if (packet && packet->type_word == SrtEdgeMonitor::kMessageType) {
      edge_monitor_.receive_message(now, caller_network_, route, packet->body);
    } else if (SrtSession* session = packet ? find_session(packet->destination_id) : nullptr;
               session != nullptr && session->get_request().route.remote == route.remote) {
      session->receive_from_caller(now, caller_network_.get_receive_wait(), *packet);
    } else {
      ++status_.ignored_datagrams;
    }
  }
}

// The second round lets each side answer the other without waiting for the next wake-up.
Instant SrtServer::poll(Instant now) {
  Instant deadline = kNever;
  const Instant review_deadline = review_receivers(now);
  for (int round = 0; round < 2 && (round == 0 || !worker_queue_.is_empty()); ++round) {
    worker_queue_.deliver_datagrams([&](uint32_t id, std::span<const Datagram> datagrams) {
      worker_->receive(now, {.remote = make_local_address(id)}, datagrams);
    });
    deadline = worker_->poll(now);
    subscriber_queue_.deliver_datagrams([&](uint32_t id, std::span<const Datagram> datagrams) {
      if (SrtSession* session = find_session(id)) session->receive_from_edge(now, datagrams);
    });
    deadline = std::min(deadline, poll_sessions(now));
  }
  deadline = std::min({deadline, review_deadline, poll_outputs(now)});
  return worker_queue_.is_empty() ? deadline : now;
}

void SrtServer::close_sessions(Instant now) {
  for (const auto& session : sessions_) session->close(now, "edge_draining", "edge_draining");
  is_stopping_ = true;
  update_outputs(now);
}

SrtServerStatus SrtServer::get_status() const {
  SrtServerStatus status = status_;
  for (const auto& session : sessions_) {
    if (session->get_sender() == nullptr || !session->is_admitted()) continue;
    ++status.caller_count;
    ++status.accepted_calls;
    status.add_counters(session->get_sender()->get_counters());
  }
  for (const auto& output : outputs_) {
    const OutputConfig& config = output->get_config();
    if (std::optional<UnconnectedOutput> fault = output->describe_fault())
      status.unconnected_outputs.push_back(std::move(*fault));
    if (output->get_plan())
      status.outputs[fmt::format("{} {} {}", config.client, config.feed, config.address.to_string())] =
          output->get_state_name();
  }
  return status;
}

void SrtServer::handle_request(Instant now, SrtRequest request, Duration age) {
  const CallerKey key{request.route.remote, request.handshake.socket_id};
  if (const auto known = socket_ids_.find(key); known != socket_ids_.end()) {
    if (SrtSession* session = find_session(known->second)) session->repeat_acceptance(now);
    return;
  }
  const tl::expected<SrtLogin, SrtRefusal> login = parse_login(request.handshake);
  if (!login) return refuse_request(now, request, login.error());
  join_budget_.refill(now, kJoinRate, kJoinBurst);
  if (join_budget_.get_balance() < 1 || now < pause_end_ || login_count_ >= kMaxLoginCount ||
      login_counts_[get_host_prefix(key.first)] >= kMaxLoginsPerAddress) {
    if (age >= kMaxRequestAge) return refuse_request(now, request, {SrtRejection::kOverload, "cpu_saturated"});
    ++status_.ignored_datagrams;
    return;
  }
  join_budget_.consume(1);
  ++login_count_;
  ++login_counts_[get_host_prefix(key.first)];
  socket_ids_[key] = 0;
  options_.login_service(*login,
                         [this, request = std::move(request), login = *login](Instant later, SrtLoginResult result) {
                           finish_login(later, request, login, std::move(result));
                         });
}

void SrtServer::finish_login(Instant now, const SrtRequest& request, const SrtLogin& login, SrtLoginResult result) {
  const CallerKey key{request.route.remote, request.handshake.socket_id};
  socket_ids_.erase(key);
  --login_count_;
  if (--login_counts_[get_host_prefix(key.first)] == 0) login_counts_.erase(get_host_prefix(key.first));
  if (!result) join_budget_.consume(-1);
  if (!result) return refuse_request(now, request, result.error());
  if (!check_latency(key.first, login.holder, request.get_latency()))
    return request.send_rejection(caller_network_, SrtRejection::kUnacceptable);

  SrtSessionOptions options{.request = request,
                            .feed = login.feed,
                            .receiver_id = get_receiver_id(key.first),
                            .authentication = std::move(*result),
                            .latency = request.get_latency(),
                            .delay = config_->delay};
  // The ID is all that authenticates the caller's control packets, so it must not be predictable.
  while (options.socket_id == 0 || find_session(options.socket_id) != nullptr)
    options.socket_id = load_big_endian(generate_secret_block().data()) % SrtGroup::kIdFlag;
  if (const FeedConfig* feed = config_->find_feed(login.feed)) {
    options.latency = std::max(options.latency, choose_min_srt_latency(config_->delay, feed->bitrate, request));
  }
  if (request.handshake.group) options.group_member = create_group_member(now, options);
  add_session(now, std::move(options));
}

bool SrtServer::check_latency(const SocketAddress& address, const std::string& holder, Duration latency) {
  if (latency < config_->delay) return true;
  log_limited(spdlog::level::warn,
              "refused SRT receiver {} of {}: its latency of {} ms is not below the network's delay of {} ms",
              address.to_string(), holder, latency / 1ms, config_->delay / 1ms);
  ++status_.refusals["latency_too_high"];
  return false;
}

void SrtServer::add_session(Instant now, SrtSessionOptions options) {
  const std::string feed = options.feed;
  std::erase_if(plaintexts_, [](const auto& entry) { return entry.second.expired(); });
  options.plaintexts = plaintexts_[feed].lock();
  if (!options.plaintexts) plaintexts_[feed] = options.plaintexts = std::make_shared<PlaintextCache>();
  // The edge has verified the grant's certificate, so the handshake with itself need not do that again.
  const Identity& edge = environment_.credentials.get_identity();
  options.ticket = issue_ticket(edge, edge, token_key_, options.authentication.grant->credentials.get_identity(),
                                environment_.get_wall_time(now));
  const uint32_t socket_id = options.socket_id;
  socket_ids_[{options.request.route.remote, options.request.handshake.socket_id}] = socket_id;
  auto session = std::make_unique<SrtSession>(now, std::move(options), environment_, worker_queue_, caller_network_);
  sessions_by_id_[socket_id] = session.get();
  const auto position = std::ranges::upper_bound(
      sessions_, feed, {}, [](const auto& other) -> const std::string& { return other->get_feed(); });
  sessions_.insert(position, std::move(session));
}

std::unique_ptr<SrtGroupMember> SrtServer::create_group_member(Instant now, const SrtSessionOptions& session) {
  const SrtGrant& grant = *session.authentication.grant;
  SrtGroupOptions options{.feed = session.feed,
                          .secret = grant.edge_secret,
                          .other_edges = list_other_edges(grant.edges),
                          .latency = session.latency,
                          .member_id = load_integer<uint64_t>(generate_secret_block().data())};
  return std::make_unique<SrtGroupMember>(now, session.request, std::move(options), groups_, caller_network_);
}

std::vector<SocketAddress> SrtServer::list_other_edges(const std::vector<std::string>& names) const {
  std::vector<SocketAddress> addresses;
  for (const std::string& name : names) {
    const NodeConfig* edge = config_->find_node(name);
    if (edge != nullptr && edge->srt_address && name != environment_.credentials.get_identity().name)
      addresses.push_back(edge->get_srt_dial_address());
  }
  return addresses;
}

void SrtServer::refuse_request(Instant now, const SrtRequest& request, const SrtRefusal& refusal) {
  ++status_.refusals[refusal.reason];
  request.send_rejection(caller_network_, refusal.code);
  const bool is_logged = now >= next_log_time_;
  if (is_logged) next_log_time_ = now + kRefusalLogInterval;
  spdlog::log(is_logged ? spdlog::level::info : spdlog::level::debug, "refused SRT caller {} with stream ID {}: {}",
              request.route.remote.to_string(), quote_text(request.handshake.stream_id), refusal.reason);
}

SrtSession* SrtServer::find_session(uint32_t socket_id) const {
  const auto entry = sessions_by_id_.find(socket_id);
  return entry != sessions_by_id_.end() ? entry->second : nullptr;
}

// Keepalives would hold a receiver at an edge that has nothing to send. A group uses its other member anyway.
Instant SrtServer::review_receivers(Instant now) {
  if (sessions_.empty()) return kNever;
  if (now < review_time_) return review_time_;
  review_time_ = now + kReviewInterval;
  const bool is_isolated = edge_monitor_.is_isolated();
  for (const auto& session : sessions_) {
    if (!is_isolated && session->get_suspension_time() == kNever) continue;
    if (session->get_group_member() != nullptr || session->get_sender() == nullptr || session->is_closed()) continue;
    if (const std::string_view reason = find_move_reason(now, *session); !reason.empty())
      session->close(now, std::string(reason), reason);
  }
  return review_time_;
}

// Empty unless the grant's other edge would serve the receiver, because it may never call again.
std::string_view SrtServer::find_move_reason(Instant now, const SrtSession& session) {
  const std::vector<SocketAddress> edges = list_other_edges(session.get_grant().edges);
  if (edge_monitor_.has_better_edge(now, caller_network_, options_.listen_address, edges) &&
      session.get_last_slot() < now)
    return "edge_isolated";
  const FeedConfig* feed = config_->find_feed(session.get_feed());
  if (feed != nullptr && session.get_suspension_time() <= now - kSuspensionTimeout &&
      edge_monitor_.reserve_other_edge(now, caller_network_, options_.listen_address, edges, feed->bitrate))
    return "edge_overloaded";
  return "";
}

Instant SrtServer::poll_sessions(Instant now) {
  Instant deadline = kNever;
  std::erase_if(sessions_, [&](const std::unique_ptr<SrtSession>& session) {
    if (now >= session->get_deadline() && !session->is_closed()) session->poll(now);
    if (session->is_closed()) {
      record_end(now, *session);
    } else {
      deadline = std::min(deadline, session->get_deadline());
    }
    return session->is_closed();
  });
  return deadline;
}

void SrtServer::record_end(Instant now, const SrtSession& session) {
  const SrtRequest& request = session.get_request();
  const uint32_t socket_id = socket_ids_.extract({request.route.remote, request.handshake.socket_id}).mapped();
  sessions_by_id_.erase(socket_id);
  for (const auto& output : outputs_) {
    if (output->get_socket_id() == socket_id) output->end_connection(now, session.get_close_reason());
  }
  if (session.is_outgoing() && session.is_admitted() && session.get_sender() == nullptr) return;
  const SrtSender* sender = session.is_admitted() ? session.get_sender() : nullptr;
  if (sender != nullptr) {
    ++status_.accepted_calls;
    status_.add_counters(sender->get_counters());
  } else {
    ++status_.refusals[session.get_close_reason()];
    if (session.get_close_reason() == "cpu_saturated") pause_end_ = now + kSaturationPause;
  }
  const std::string description = fmt::format("{} of {} for feed {}: {}", request.route.remote.to_string(),
                                              session.get_holder(), session.get_feed(), session.get_close_reason());
  if (sender != nullptr) return log_limited(spdlog::level::info, "disconnected SRT caller {}", description);
  log_limited(spdlog::level::info, "refused SRT caller {}", description);
}

}  // namespace feedrelay
