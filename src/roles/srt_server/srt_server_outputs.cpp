// The part of SrtServer that calls the listeners of [[outputs]].
#include <spdlog/spdlog.h>

#include "core/base/random.h"
#include "core/security/revocation_list.h"
#include "roles/srt_server/srt_server.h"

namespace feedrelay {
namespace {

// A new, revoked or expired grant takes effect on the calls within this time.
constexpr Duration kPlanInterval = 1s;

}  // namespace

// An output that is unchanged keeps its connection.
void SrtServer::update_outputs(Instant now) {
  std::erase_if(outputs_, [&](const std::shared_ptr<SrtOutput>& output) {
    if (!is_stopping_ && std::ranges::count(config_->outputs, output->get_config()) > 0) return false;
    if (SrtSession* session = find_session(output->get_socket_id())) session->close(now, "its output was removed");
    return true;
  });
  for (const OutputConfig& config : config_->outputs) {
    const auto is_same = [&](const std::shared_ptr<SrtOutput>& output) { return output->get_config() == config; };
    if (!is_stopping_ && hash_text(config.url) % options_.worker_count == options_.worker_index &&
        std::ranges::none_of(outputs_, is_same))
      outputs_.push_back(std::make_shared<SrtOutput>(config, output_host_));
  }
  plan_time_ = now;
}

void SrtServer::request_plans() {
  for (const std::shared_ptr<SrtOutput>& output : outputs_) {
    const OutputConfig& config = output->get_config();
    SrtLogin login{.holder = config.client, .feed = config.feed, .output = config};
    if (output->get_plan()) login.output_keys = output->get_plan()->authentication.keys;
    options_.login_service(login,
                           [this, weak_output = std::weak_ptr(output)](Instant now, const SrtLoginResult& result) {
                             if (const std::shared_ptr<SrtOutput> current = weak_output.lock())
                               update_plan(now, *current, result);
                           });
  }
}

void SrtServer::update_plan(Instant now, SrtOutput& output, const SrtLoginResult& result) {
  std::set<std::string> grant_edges;
  const std::vector<Revocation> entries =
      environment_.credentials.get_revocations().list_srt_grants(output.get_config().client);
  for (const Revocation& entry : entries) {
    for (std::string& name : list_srt_grant_edges(entry)) grant_edges.insert(std::move(name));
  }
  std::optional<SrtOutputPlan> plan = result ? create_plan(output.get_config(), *result) : std::nullopt;
  const SrtOutputObstacle obstacle = plan ? SrtOutputObstacle::kNone : find_obstacle(result, grant_edges);
  output.set_plan(now, std::move(plan), obstacle);
  const std::optional<SrtOutputPlan>& current = output.get_plan();
  if (SrtSession* session = find_session(output.get_socket_id()); session != nullptr && current)
    session->replace_grant(now, current->authentication.grant);
  const bool needs_queries = current ? entries.size() > 1 : obstacle == SrtOutputObstacle::kEdgeIneligible;
  output.set_edges(
      current ? list_other_edges(current->authentication.grant->edges) : std::vector<SocketAddress>(),
      needs_queries ? list_other_edges({grant_edges.begin(), grant_edges.end()}) : std::vector<SocketAddress>());
}

// `grant_edges` are those of all of the holder's grants. If the configuration has none of them, every region reports
// it.
SrtOutputObstacle SrtServer::find_obstacle(const SrtLoginResult& result,
                                           const std::set<std::string>& grant_edges) const {
  if (!result && result.error().reason == kNoGrantReason) return SrtOutputObstacle::kNoGrant;
  if (!result && result.error().code != SrtRejection::kUnauthorized) return SrtOutputObstacle::kNone;
  const NodeConfig* own = config_->find_node(environment_.credentials.get_identity().name);
  std::set<std::string> regions;
  for (const std::string& name : grant_edges) {
    if (const NodeConfig* edge = config_->find_node(name)) regions.insert(edge->region);
  }
  return regions.empty() || own == nullptr || regions.contains(own->region) ? SrtOutputObstacle::kEdgeIneligible
                                                                            : SrtOutputObstacle::kNone;
}

std::optional<SrtOutputPlan> SrtServer::create_plan(const OutputConfig& output,
                                                    const SrtAuthentication& authentication) const {
  const std::string& name = environment_.credentials.get_identity().name;
  const NodeConfig* node = config_->find_node(name);
  const FeedConfig* feed = config_->find_feed(output.feed);
  if (node == nullptr || node->is_draining || feed == nullptr) return std::nullopt;
  return SrtOutputPlan{authentication, authentication.grant->edges.front() == name,
                       std::max(output.latency, choose_min_srt_latency(config_->delay, feed->bitrate, SrtRequest{}))};
}

void SrtServer::receive_answer(Instant now, const Route& route, const SrtPacket& packet) {
  bool is_ignored = true;
  for (const std::shared_ptr<SrtOutput>& output : outputs_) {
    if (output->get_socket_id() == 0 || output->get_config().address != route.remote) continue;
    output->receive(now, packet);
    is_ignored = false;
  }
  status_.ignored_datagrams += is_ignored ? 1 : 0;
}

Instant SrtServer::poll_outputs(Instant now) {
  if (now >= plan_time_) {
    plan_time_ = outputs_.empty() ? kNever : now + kPlanInterval;
    request_plans();
  }
  Instant deadline = plan_time_;
  for (const std::shared_ptr<SrtOutput>& output : outputs_) {
    if (advance_call(now, *output)) deadline = now;
    deadline = std::min(deadline, output->poll(now));
    if (SrtSession* session =
            find_session(output->is_redundant() ? output->get_socket_id() : output->take_ended_socket_id())) {
      session->close(now, output->is_redundant() ? "the other edge is connected too" : "the call has ended");
      deadline = now;
    }
  }
  return deadline;
}

// A listener may accept only one connection in its life, so the subscription is admitted between the induction and the
// conclusion. Returns true if a session needs a poll.
bool SrtServer::advance_call(Instant now, SrtOutput& output) {
  const OutputConfig& config = output.get_config();
  SrtSession* session = find_session(output.get_socket_id());
  if (output.awaits_admission() && session == nullptr) {
    add_session(now, {.socket_id = output.get_socket_id(),
                      .request = {{.remote = config.address}, {.socket_id = output.get_socket_id()}},
                      .feed = config.feed,
                      .receiver_id = output.get_receiver_id(),
                      .authentication = output.get_plan().value().authentication,
                      .latency = output.get_plan().value().min_latency,
                      .delay = config_->delay,
                      .is_outgoing = true});
    return true;
  }
  if (session == nullptr || !session->is_admitted()) return false;
  if (output.awaits_admission()) output.conclude_call(now);
  std::optional<SrtConnectionTerms> terms = output.take_terms();
  if (!terms) return false;
  if (check_latency(config.address, config.client, terms->latency)) {
    session->connect_listener(now, std::move(*terms));
  } else {
    SrtSender(now, std::move(*terms), caller_network_).close(now);
    output.end_connection(now, "latency_too_high");
  }
  return true;
}

}  // namespace feedrelay
