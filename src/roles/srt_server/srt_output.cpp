#include "roles/srt_server/srt_output.h"

#include <spdlog/spdlog.h>

#include "core/base/random.h"
#include "core/wire/block_cipher.h"

namespace feedrelay {
namespace {

using Stage = SrtMemberState::Stage;

// The main edge hears the other one for this long before its first call, and the other one for twice as long.
constexpr Duration kListeningTime = 250ms;
// Long enough for the other edge to take its turn: it may reach the listener, or have room.
constexpr Duration kRetryInterval = 1s;
// An edge that cannot call reports the listener if no other edge has claimed it for this long.
constexpr Duration kCandidateTimeout = 3s;

uint64_t draw_secret_number() { return load_integer<uint64_t>(generate_secret_block().data()); }

}  // namespace

SrtOutput::SrtOutput(OutputConfig config, const SrtOutputHost& host)
    : config_(std::move(config)),
      host_(host),
      output_id_(hash_text(fmt::format("{} {} {} {}", config_.client, config_.feed, config_.address.to_string(),
                                       config_.stream_id)) |
                 1),
      state_{.member_id = draw_secret_number()} {}

SrtOutput::~SrtOutput() {
  host_.board.remove_member(key_, state_.member_id);
  host_.edge_monitor.set_output_state(output_id_, std::nullopt);
}

void SrtOutput::set_plan(Instant now, std::optional<SrtOutputPlan> plan, SrtOutputObstacle obstacle) {
  obstacle_ = obstacle;
  state_time_ = std::min(state_time_, now);
  if (state_.stage == Stage::kAccepted && !plan) end_connection(now);
  if (state_.stage == Stage::kAccepted || (state_.stage == Stage::kConfirmed && !plan)) return;
  const bool has_same_grant = plan && plan_ && plan->authentication.grant == plan_->authentication.grant;
  plan_ = std::move(plan);
  if (has_same_grant) return;
  host_.board.remove_member(key_, state_.member_id);
  call_time_ = kNever;
  if (!plan_) return;
  key_ = SrtGroupBoard::derive_key(plan_->authentication.grant->edge_secret, config_.address, config_.stream_id);
  call_time_ = now + kListeningTime * (plan_->is_main_edge ? 1 : 2);
}

void SrtOutput::set_edges(std::vector<SocketAddress> partners, std::vector<SocketAddress> other_candidates) {
  partners_ = std::move(partners);
  other_candidates_ = std::move(other_candidates);
}

Instant SrtOutput::poll(Instant now) {
  if (now >= state_time_) elect_caller(now);
  if (state_.stage == Stage::kProposed && now >= call_time_) start_call(now);
  if (!caller_) return std::min(state_time_, state_.stage == Stage::kProposed ? call_time_ : kNever);
  const Instant deadline = caller_->poll(now);
  if (const std::optional<SrtRejection> rejection = caller_->get_rejection()) {
    std::string reason = rejection == SrtRejection::kTimeout
                             ? "no answer"
                             : fmt::format("SRT rejection code {}", static_cast<uint32_t>(*rejection));
    if (std::exchange(logged_rejection_, rejection) != rejection)
      spdlog::warn("the call of {} for {} fails, and is repeated: {}", config_.address.to_string(), config_.client,
                   reason);
    end_connection(now, std::move(reason));
  }
  return std::min(deadline, state_time_);
}

void SrtOutput::receive(Instant now, const SrtPacket& packet) {
  if (caller_) caller_->receive(now, packet);
}

void SrtOutput::conclude_call(Instant now) {
  if (caller_) caller_->send_conclusion(now);
}

std::optional<SrtConnectionTerms> SrtOutput::take_terms() {
  std::optional<SrtConnectionTerms> terms = caller_ ? caller_->get_terms() : std::nullopt;
  if (!terms) return terms;
  caller_.reset();
  logged_rejection_.reset();
  set_stage(Stage::kConfirmed);
  return terms;
}

void SrtOutput::end_connection(Instant now, std::string reason) {
  if (!reason.empty()) end_reason_ = std::move(reason);
  caller_.reset();
  ended_socket_id_ = std::exchange(socket_id_, 0);
  is_redundant_ = false;
  call_time_ = now + kRetryInterval;
  set_stage(Stage::kProposed);
}

std::string_view SrtOutput::get_state_name() const {
  return state_.stage == Stage::kProposed ? "standby" : state_.stage == Stage::kAccepted ? "calling" : "connected";
}

uint32_t SrtOutput::get_receiver_id() const {
  return static_cast<uint32_t>(hash_text(config_.address.to_string() + " " + config_.stream_id)) | 1;
}

std::optional<UnconnectedOutput> SrtOutput::describe_fault() const {
  if (state_.stage == Stage::kConfirmed || is_other_edge_connected_) return std::nullopt;
  if (!plan_ && !lacks_edge_ && obstacle_ != SrtOutputObstacle::kNoGrant) return std::nullopt;
  return UnconnectedOutput{
      config_.client,
      config_.feed,
      config_.address.to_string(),
      get_receiver_id(),
      plan_ || lacks_edge_,
      lacks_edge_ ? "no edge can serve its SRT grant; start its edges, or issue it again" : end_reason_};
}

void SrtOutput::set_stage(Stage stage) {
  state_.stage = stage;
  state_time_ = kLongAgo;
}

void SrtOutput::start_call(Instant now) {
  FEEDRELAY_CHECK(plan_.has_value());
  socket_id_ = static_cast<uint32_t>(1 + draw_secret_number() % (SrtGroup::kIdFlag - 1));
  caller_.emplace(now,
                  SrtCallerOptions{{host_.call_address, config_.address},
                                   socket_id_,
                                   static_cast<uint32_t>(draw_secret_number()),
                                   config_.stream_id,
                                   plan_->min_latency,
                                   plan_->authentication.keys,
                                   std::nullopt,
                                   /*defers_conclusion=*/true},
                  host_.network);
  set_stage(Stage::kAccepted);
}

// Returns the states of the other edges that are responsible for the listener.
std::vector<SrtOutputState> SrtOutput::exchange_states(Instant now) {
  const bool is_responsible = plan_ || obstacle_ != SrtOutputObstacle::kEdgeIneligible;
  host_.edge_monitor.set_output_state(
      output_id_, is_responsible ? std::optional(SrtOutputState{state_.stage, state_.member_id}) : std::nullopt);
  std::vector<SrtOutputState> others =
      host_.edge_monitor.query_output(now, host_.network, host_.state_address, other_candidates_, output_id_);
  candidate_time_ = is_responsible || !others.empty() ? now : std::min(candidate_time_, now);
  lacks_edge_ = now - candidate_time_ >= kCandidateTimeout;
  if (!plan_) return others;
  ++state_.version;
  const Buffer& secret = plan_->authentication.grant->edge_secret;
  for (const SrtGroupBoard::Member& other : host_.board.exchange_state(now, key_, secret, state_)) {
    if (!other.is_alive(now)) continue;
    // A partner's own message is newer than its reply.
    std::erase_if(others, [&](const SrtOutputState& reply) { return reply.member_id == other.state.member_id; });
    others.push_back({other.state.stage, other.state.member_id});
  }
  for (const SocketAddress& edge : partners_)
    SrtGroupBoard::send_state(host_.network, {host_.state_address, edge}, key_, secret, state_);
  return others;
}

// Of the edges that call or are connected, the one with the highest stage and member ID continues.
void SrtOutput::elect_caller(Instant now) {
  const Instant next_time = now + SrtGroupBoard::kStateInterval;
  state_time_ = plan_ || obstacle_ == SrtOutputObstacle::kEdgeIneligible ? next_time : kNever;
  is_other_edge_connected_ = false;
  for (const SrtOutputState& other : exchange_states(now)) {
    if (other.stage == Stage::kProposed) continue;
    is_other_edge_connected_ |= other.stage == Stage::kConfirmed;
    call_time_ = std::max(call_time_, next_time + SrtGroupBoard::kStateInterval / 2);
    if (other < SrtOutputState{state_.stage, state_.member_id}) continue;
    if (state_.stage == Stage::kAccepted) end_connection(now);
    is_redundant_ = state_.stage == Stage::kConfirmed;
  }
}

}  // namespace feedrelay
