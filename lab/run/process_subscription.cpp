#include "lab/run/process_subscription.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "lab/run/deployment.h"
#include "runtime/native_address.h"

namespace feedrelay::lab {
namespace {

Verdict read_refusal(const nlohmann::json& event, Decision decision) {
  Verdict verdict{.decision = decision, .reason = event.at("reason")};
  if (event.contains("retry_after_ms")) verdict.retry_after = from_milliseconds(event["retry_after_ms"]);
  return verdict;
}

}  // namespace

ProcessSubscription::ProcessSubscription(RunContext& context, Checker& checker, size_t index)
    : context_(context), index_(index), checker_(checker, index, context.clock.read_time()) {
  context.record_result("lab", open_sockets().and_then([&] { return start_process(); }));
}

void ProcessSubscription::apply_event(const PlannedEvent& event) {
  if (has_finished_) return;
  checker_.add_event(event);
  if (event.action == Action::kLeave) finish();
}

void ProcessSubscription::set_paused(bool is_paused) {
  if (process_) process_->send_signal(is_paused ? SIGSTOP : SIGCONT);
}

void ProcessSubscription::finish() {
  if (has_finished_) return;
  const Duration time = context_.clock.read_time();
  read_output();
  checker_.finish(time);
  has_finished_ = true;
  watcher_.reset();
  if (!process_) return;

  const std::string name = get_subscriber_name(index_);
  if (process_->poll_exit_status())
    context_.record_result("crash", make_error("{} {}", name, process_->describe_exit()));
  if (const uint64_t drop_count = socket_.read_drop_count(); drop_count > 0) {
    context_.record_result(
        "lab", make_error("the lab's socket dropped {} datagrams from {}; raise net.core.rmem_max", drop_count, name));
  }
  process_->send_signal(SIGTERM);
}

Result<> ProcessSubscription::open_sockets() {
  for (UdpSocket* destination : {&socket_, &event_socket_}) {
    Result<UdpSocket> socket = UdpSocket::open(context_.addresses.get_launcher_address());
    if (!socket) return tl::unexpected(socket.error());
    *destination = std::move(*socket);
  }
  const int is_on = 1;
  const int is_off = 0;
  const NativeAddress address = NativeAddress::from_address(socket_.get_address());
  FEEDRELAY_CHECK(setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, &is_on, sizeof is_on) == 0 &&
                  setsockopt(socket_.get_descriptor(), SOL_UDP, UDP_GRO, &is_off, sizeof is_off) == 0 &&
                  connect(event_socket_.get_descriptor(), &address.generic, address.get_size()) == 0);
  watcher_.emplace(context_.loop, socket_.get_descriptor(), [this](Instant) { read_output(); });
  return {};
}

Result<> ProcessSubscription::start_process() {
  const std::string name = get_subscriber_name(index_);
  ProcessOptions options{
      .arguments = {get_sibling_path("feedrelay"), "subscribe", "--profile", context_.workspace.get_profile_path(name),
                    "--feed", context_.plan.feeds[context_.plan.subscriptions[index_].feed].name, "--output",
                    "udp://" + socket_.get_address().to_string(), "--events", "-"},
      .log_path = context_.workspace.get_log_path(name),
      .standard_output = event_socket_.get_descriptor()};
  options.priority = choose_subscriber_priority(context_.plan.scenario.delay);
  return context_.preload.add_clock_variables({Host::Kind::kSubscriber, index_}, options.environment)
      .and_then([&] { return ChildProcess::start(options); })
      .map([&](std::unique_ptr<ChildProcess> process) { process_ = std::move(process); });
}

void ProcessSubscription::read_output() {
  const ClockPair clocks = read_clock_pair();
  std::array<uint8_t, 2 * kMaxPayloadBytes> buffer;
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec))> control{};
  iovec vector{buffer.data(), buffer.size()};
  while (true) {
    NativeAddress source;
    msghdr message{&source, sizeof source, &vector, 1, control.data(), control.size()};
    const ssize_t size = recvmsg(socket_.get_descriptor(), &message, 0);
    if (size < 0) return;
    const auto timestamp = load_integer<timespec>(CMSG_DATA(CMSG_FIRSTHDR(&message)));
    const WallTime wall_time{std::chrono::seconds{timestamp.tv_sec} + Duration{timestamp.tv_nsec}};
    const Duration time = context_.clock.to_scenario_time(clocks.monotonic_time + (wall_time - clocks.wall_time));
    const Bytes bytes(buffer.data(), static_cast<size_t>(size));
    if (source.to_address() == event_socket_.get_address()) {
      judge_event(time, bytes);
    } else {
      checker_.on_payload(time, bytes);
    }
  }
}

void ProcessSubscription::judge_event(Duration time, Bytes line) try {
  const nlohmann::json event = nlohmann::json::parse(line.begin(), line.end());
  const std::string name = event.at("event");
  if (name == "accepted") checker_.on_verdict(time, {});
  if (name == "queued") checker_.on_verdict(time, read_refusal(event, Decision::kQueued));
  if (name == "refused") checker_.on_verdict(time, read_refusal(event, Decision::kRefused));
  if (name == "suspended") checker_.on_suspended(time, event.at("reason"));
  if (name == "resumed") checker_.on_resumed(time);
  if (name == "epoch_changed") checker_.on_epoch_changed(time);
  if (name == "signal_lost" || name == "signal_restored") checker_.on_signal_changed(time, name == "signal_restored");
  if (name == "gap") {
    checker_.on_gap(time, EpochId{event.at("epoch").get<uint64_t>()},
                    {event.at("first_sequence").get<Sequence>(), event.at("last_sequence").get<Sequence>() + 1});
  }
} catch (const nlohmann::json::exception& error) {
  context_.record_result("invalid_event", make_error("{}: {}", get_subscriber_name(index_), error.what()));
}

}  // namespace feedrelay::lab
