// The part of SrtServer that calls the listeners of [[outputs]].
#include <spdlog/spdlog.h>

#include "core/base/random.h"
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
    options_.login_service(
        login, [this, weak_output = std::weak_ptr(output)](Instant now, const SrtLoginResult& result) {
          if (const std::shared_ptr<SrtOutput> current = weak_output.lock())
            current->set_plan(now, result ? create_plan(current->get_config(), *result) : std::nullopt,
                              !result && result.error().reason == kNoGrantReason);
        });
  }
}

std::optional<SrtOutputPlan> SrtServer::create_plan(const OutputConfig& output,
                                                    const SrtAuthentication& authentication) const {
  const std::string& name = environment_.credentials.get_identity().name;
  const NodeConfig* node = config_->find_node(name);
  const FeedConfig* feed = config_->find_feed(output.feed);
  if (node == nullptr || node->is_draining || feed == nullptr) return std::nullopt;
  return SrtOutputPlan{
      authentication, list_other_edges(*authentication.grant), authentication.grant->edges.front() == name,
      std::max(output.latency, choose_min_srt_latency(config_->delay, feed->bitrate, SrtHandshake{}.flow_window))};
}

void SrtServer::receive_answer(Instant now, const Route& route, const SrtPacket& packet) {
  for (const std::shared_ptr<SrtOutput>& output : outputs_) {
    if (output->get_socket_id() == packet.destination_id && output->get_config().address == route.remote)
      return output->receive(now, packet);
  }
  ++status_.ignored_datagrams;
}

Instant SrtServer::poll_outputs(Instant now) {
  if (now >= plan_time_) {
    plan_time_ = outputs_.empty() ? kNever : now + kPlanInterval;
    request_plans();
  }
  Instant deadline = plan_time_;
  for (const std::shared_ptr<SrtOutput>& output : outputs_) {
    if (std::optional<SrtConnectionTerms> terms = output->take_terms()) connect_output(now, *output, std::move(*terms));
    deadline = std::min(deadline, output->poll(now));
    if (SrtSession* session = output->is_redundant() ? find_session(output->get_socket_id()) : nullptr)
      session->close(now, "the other edge is connected too");
  }
  return deadline;
}

void SrtServer::connect_output(Instant now, SrtOutput& output, SrtConnectionTerms terms) {
  const OutputConfig& config = output.get_config();
  const CallerKey key{config.address, terms.peer_socket_id};
  const bool is_latency_covered = check_latency(config.address, config.client, terms.latency);
  if (!is_latency_covered || socket_ids_.contains(key) || find_session(output.get_socket_id()) != nullptr) {
    SrtSender(now, std::move(terms), caller_network_).close(now);
    return output.end_connection(now, is_latency_covered ? "" : "latency_too_high");
  }
  add_session(now, {.socket_id = output.get_socket_id(),
                    .request = {terms.route, {.socket_id = terms.peer_socket_id}},
                    .feed = config.feed,
                    .receiver_id = output.get_receiver_id(),
                    .authentication = output.get_plan().value().authentication,
                    .latency = terms.latency,
                    .delay = config_->delay,
                    .call_terms = terms});
}

}  // namespace feedrelay
