#include "lab/run/process_subscription.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "lab/run/deployment.h"
#include "platform/input_timestamps.h"
#include "platform/native_address.h"

namespace feedrelay::lab {
namespace {

// Of one datagram, or of one GRO batch, which the process has sent with one call.
struct Arrival {
  WallTime time;
  size_t segment_bytes = SIZE_MAX;
};

Arrival read_arrival(msghdr& message) {
  Arrival arrival;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr; control = CMSG_NXTHDR(&message, control)) {
    arrival.time = parse_input_timestamp(*control).value_or(arrival.time);
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO)
      arrival.segment_bytes = load_integer<uint32_t>(CMSG_DATA(control));
  }
  return arrival;
}

Verdict read_refusal(const nlohmann::json& event, Decision decision) {
  Verdict verdict{.decision = decision, .reason = event.at("reason")};
  if (event.contains("retry_after_ms")) verdict.retry_after = from_milliseconds(event["retry_after_ms"]);
  return verdict;
}

void judge_output_event(Duration time, const nlohmann::json& event, SubscriptionChecker& checker) {
  const std::string name = event.at("event");
  if (name == "suspended") checker.on_suspended(time, event.at("reason"));
  if (name == "resumed") checker.on_resumed(time);
  if (name == "epoch_changed") checker.on_epoch_changed(time);
  if (name == "signal_lost" || name == "signal_restored") checker.on_signal_changed(time, name == "signal_restored");
  if (name == "gap") {
    checker.on_gap(time, EpochId{event.at("epoch").get<uint64_t>()},
                   {event.at("first_sequence").get<Sequence>(), event.at("last_sequence").get<Sequence>() + 1});
  }
}

}  // namespace

ProcessSubscription::ProcessSubscription(RunContext& context, Checker& checker, std::vector<size_t> indexes)
    : context_(context), checker_(checker), indexes_(std::move(indexes)) {}

void ProcessSubscription::add_output(size_t index) {
  if (has_finished_) return;
  const bool is_first = streams_.empty();
  const size_t feed = context_.plan.subscriptions[index].feed;
  if (!is_first) read_output();
  if (streams_.contains(feed) && streams_.at(feed).is_empty() && !written_feeds_.contains(feed)) streams_.erase(feed);
  streams_.try_emplace(feed, checker_).first->second.add_output(context_.clock.read_time(), index);
  present_indexes_.insert(index);
  has_unwritten_change_ = true;
  if (!is_first) return reload_outputs();
  context_.record_result("lab", open_sockets().and_then([&] { return start_process(); }));
}

bool ProcessSubscription::is_admitted(size_t index) const {
  const auto stream = streams_.find(context_.plan.subscriptions[index].feed);
  return stream != streams_.end() && stream->second.is_admitted(index);
}

void ProcessSubscription::apply_event(size_t index, const PlannedEvent& event) {
  if (has_finished_) return;
  const Duration time = context_.clock.read_time();
  read_output();
  get_stream(index).add_event(time, index, event);
  if (event.action != Action::kLeave || present_indexes_.erase(index) == 0) return;
  if (++left_count_ == indexes_.size()) return finish();
  has_unwritten_change_ = true;
  reload_outputs();
}

void ProcessSubscription::set_paused(bool is_paused) {
  if (process_) process_->send_signal(is_paused ? SIGSTOP : SIGCONT);
}

void ProcessSubscription::finish() {
  if (has_finished_) return;
  const Duration time = context_.clock.read_time();
  read_output();
  for (auto& [feed, stream] : streams_) stream.finish(time);
  has_finished_ = true;
  watcher_.reset();
  if (!process_) return;

  const std::string name = get_subscriber_name(indexes_.front());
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
  const int uses_gro = context_.options.uses_gro ? 1 : 0;
  const NativeAddress address = NativeAddress::from_address(socket_.get_address());
  FEEDRELAY_CHECK(setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_TIMESTAMPNS, &is_on, sizeof is_on) == 0 &&
                  setsockopt(socket_.get_descriptor(), SOL_UDP, UDP_GRO, &uses_gro, sizeof uses_gro) == 0 &&
                  connect(event_socket_.get_descriptor(), &address.generic, address.get_size()) == 0);
  watcher_.emplace(context_.loop, socket_.get_descriptor(), [this](Instant) { read_output(); });
  return {};
}

Result<> ProcessSubscription::start_process() {
  const std::string name = get_subscriber_name(indexes_.front());
  ProcessOptions options{.arguments = {get_sibling_path("feedrelay"), "subscribe", "--profile",
                                       context_.workspace.get_profile_path(name), "--events", "-"},
                         .log_path = context_.workspace.get_log_path(name),
                         .standard_output = event_socket_.get_descriptor()};
  if (indexes_.size() > 1) {
    if (Result<> written = write_outputs(); !written) return written;
    options.arguments.insert(options.arguments.end(), {"--outputs", get_outputs_path()});
  } else {
    const std::string& feed = context_.plan.feeds[context_.plan.subscriptions[indexes_.front()].feed].name;
    options.arguments.insert(options.arguments.end(),
                             {"--feed", feed, "--output", format_output_url(indexes_.front())});
  }
  options.priority = choose_subscriber_priority(context_.plan.scenario.delay);
  return context_.preload.add_clock_variables({Host::Kind::kSubscriber, indexes_.front()}, options.environment)
      .and_then([&] { return ChildProcess::start(options); })
      .map([&](std::unique_ptr<ChildProcess> process) { process_ = std::move(process); });
}

std::string ProcessSubscription::format_output_url(size_t index) const {
  const std::string source = context_.addresses.get_subscriber_address(index).to_string();
  return fmt::format("udp://{}?localaddr={}", socket_.get_address().to_string(), source.substr(0, source.find(':')));
}

std::filesystem::path ProcessSubscription::get_outputs_path() const {
  return context_.workspace.get_profile_path(get_subscriber_name(indexes_.front()) + "-outputs");
}

Result<> ProcessSubscription::write_outputs() {
  std::string text = "outputs = [\n";
  written_feeds_.clear();
  for (size_t position = 0; position < indexes_.size(); ++position) {
    if (!present_indexes_.contains(indexes_[position])) continue;
    const size_t feed = context_.plan.subscriptions[indexes_[position]].feed;
    written_feeds_.insert(feed);
    text += fmt::format("{{name = \"{}\", feed = \"{}\", url = \"{}\"}},\n", position, context_.plan.feeds[feed].name,
                        format_output_url(indexes_[position]));
  }
  has_unwritten_change_ = false;
  return write_run_file(get_outputs_path(), text + "]\n");
}

// One reload runs at a time, so that the process reads every version of the file, and none in part.
void ProcessSubscription::reload_outputs() {
  if (!has_unwritten_change_ || is_reading_outputs_ || !process_) return;
  is_reading_outputs_ = true;
  context_.record_result("lab", write_outputs());
  process_->send_signal(SIGHUP);
}

void ProcessSubscription::read_output() {
  const ClockPair clocks = read_clock_pair();
  std::array<uint8_t, UINT16_MAX> buffer;
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(int))> control{};
  iovec vector{buffer.data(), buffer.size()};
  while (true) {
    NativeAddress source;
    msghdr message{&source, sizeof source, &vector, 1, control.data(), control.size()};
    const ssize_t size = recvmsg(socket_.get_descriptor(), &message, 0);
    if (size < 0) return;
    const Arrival arrival = read_arrival(message);
    const Duration time = context_.clock.to_scenario_time(clocks.monotonic_time + (arrival.time - clocks.wall_time));
    const Bytes bytes(buffer.data(), static_cast<size_t>(size));
    if (source.to_address() == event_socket_.get_address()) {
      judge_event(time, bytes);
    } else {
      judge_payloads(time, source.to_address(), bytes, arrival.segment_bytes);
    }
  }
}

void ProcessSubscription::judge_payloads(Duration time, const SocketAddress& source, Bytes batch,
                                         size_t segment_bytes) {
  const auto index = std::ranges::find(indexes_, source.ip, [this](size_t candidate) {
    return context_.addresses.get_subscriber_address(candidate).ip;
  });
  if (index == indexes_.end())
    return context_.record_result("lab", make_error("a payload came from {}, which is no output", source.to_string()));
  get_stream(*index).check_output(*index, [&](SubscriptionChecker& checker) {
    do {
      const Bytes payload = batch.first(std::min(segment_bytes, batch.size()));
      checker.on_payload(time, payload);
      batch = batch.subspan(payload.size());
    } while (!batch.empty());
  });
}

void ProcessSubscription::judge_event(Duration time, Bytes line) try {
  const nlohmann::json event = nlohmann::json::parse(line.begin(), line.end());
  const std::string name = event.at("event");
  if (name == "outputs_rejected")
    context_.record_result("lab", make_error("{}", event.at("reason").get<std::string>()));
  // The first file has been read once its first output is added.
  if (name == "outputs_reloaded" || (name == "output_added" && !std::exchange(has_started_, true))) {
    is_reading_outputs_ = false;
    reload_outputs();
  }
  if (name == "outputs_reloaded" || name == "outputs_rejected" || name == "profile_reloaded") return;
  const std::string feed = event.at("feed");
  const nlohmann::json label = event.value("output", nlohmann::json(indexes_.size()));
  const size_t output = label.is_string() ? std::stoul(label.get<std::string>()) : label.get<size_t>();
  for (auto& [feed_index, stream] : streams_) {
    if (context_.plan.feeds[feed_index].name != feed) continue;
    if (name == "accepted") stream.on_verdict(time, {});
    if (name == "queued") stream.on_verdict(time, read_refusal(event, Decision::kQueued));
    if (name == "refused") stream.on_verdict(time, read_refusal(event, Decision::kRefused));
    if (output < indexes_.size())
      stream.check_output(indexes_[output],
                          [&](SubscriptionChecker& checker) { judge_output_event(time, event, checker); });
  }
} catch (const nlohmann::json::exception& error) {
  context_.record_result("invalid_event", make_error("{}: {}", get_subscriber_name(indexes_.front()), error.what()));
}

}  // namespace feedrelay::lab
