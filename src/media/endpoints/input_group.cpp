#include "media/endpoints/input_group.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "media/endpoints/factory.h"
#include "media/rtp/rtp_reorder_buffer.h"
#include "platform/port_retry.h"

namespace feedrelay {
namespace {

constexpr Duration kTsReportInterval = 5s;
constexpr Duration kStallCheckInterval = 20ms;
// A library holds a packet longer if it has travelled faster than the first one of its connection.
constexpr Duration kReceiveDelayMargin = 100ms;
// The part of the delay that is reserved for the input timeout and the delivery of the backup's packets.
constexpr Duration kFailoverMargin = 500ms;
// A wake-up costs as much as a dozen datagrams. What is unread at a SIGKILL is lost, so it is shorter than the spool's
// commit interval.
constexpr Duration kMaxReadInterval = 5ms;
constexpr int kReadsPerDelay = 500;

Result<> check_options(const InputGroupOptions& options) {
  const std::vector<Url>& urls = options.urls;
  if (urls.size() > 2) return make_error("--input is given {} times, and the limit is 2", urls.size());
  if (urls.size() == 2 && urls[0].scheme == Scheme::kFile && urls[0].path == "-" && urls[1].path == "-")
    return make_error("--input: only one input can be the standard input");
  const auto rtp_count = std::ranges::count(urls, Scheme::kRtp, &Url::scheme);
  if (options.mode == InputMode::kMerge && rtp_count != RtpMerger::kLegCount)
    return make_error("--input-mode merge needs two rtp:// inputs, and has {}", rtp_count);
  return {};
}

const char* get_reason_name(SwitchReason reason) {
  return reason == SwitchReason::kFailure ? "failure" : reason == SwitchReason::kReturn ? "return" : "command";
}

}  // namespace

InputGroup::InputGroup(InputGroupOptions options, EventWriter& events, Callbacks callbacks)
    : options_(std::move(options)),
      events_(events),
      callbacks_(std::move(callbacks)),
      healths_(options_.urls.size()),
      is_reported_lost_(options_.urls.size()),
      ts_monitors_(options_.urls.size()) {
  if (options_.mode == InputMode::kMerge) {
    merger_.emplace();
  } else {
    switcher_.emplace(healths_, options_.return_mode);
  }
}

Result<> InputGroup::open_inputs(EventLoop& loop) {
  if (Result<> checked = check_options(options_); !checked) return checked;
  for (const Url& url : options_.urls) {
    Member& member = members_.emplace_back(*this, members_.size());
    const Result<> opened = retry_while_port_is_in_use([&] {
      return open_input(url, loop, member).map([&](std::unique_ptr<Input> input) { member.input = std::move(input); });
    });
    if (!opened) {
      members_.pop_back();
      return tl::unexpected(opened.error().add_context("--input " + url.to_string()));
    }
    if (options_.urls.size() > 1) member.input->allow_restart();
  }
  return {};
}

void InputGroup::start_before_acceptance(DataRate assumed_rate) {
  for (Member& member : members_) member.input->start_before_acceptance(assumed_rate);
}

void InputGroup::start(DataRate declared_rate) {
  for (Member& member : members_) member.input->start(declared_rate);
}

Duration InputGroup::get_receive_delay() const {
  Duration delay{};
  for (const Member& member : members_) delay = std::max(delay, member.input->get_receive_delay());
  return delay > Duration{} ? delay + kReceiveDelayMargin : delay;
}

Instant InputGroup::get_unread_time() const {
  Instant time = kNever;
  for (const Member& member : members_) time = std::min(time, member.input->get_unread_time());
  for (const InputHealth& health : healths_) {
    if (health.get_state() == InputState::kStalled) time = std::min(time, health.get_content_time());
  }
  return time;
}

void InputGroup::close_inputs() { members_.clear(); }

Instant InputGroup::take_packets(Instant now, Duration delay, bool is_ending, InputPackets& output) {
  // A merge and a switch compare two inputs by the clock.
  if (healths_.size() == 1) read_interval_ = std::clamp(delay / kReadsPerDelay, kMinReadInterval, kMaxReadInterval);
  // The waiting packets keep their slots, so the network needs the other half of the delay.
  if (delay > 0s) takeover_timeout_ = std::clamp(delay / 2, get_input_timeout(delay), kTakeoverTimeout);
  const Duration stall_duration = now - std::min(now, poll_time_);
  poll_time_ = has_healthy_input() ? now + kStallCheckInterval : kNever;
  Instant deadline = poll_time_;
  const Duration max_hold_time = healths_.size() > 1 ? std::max(delay - kFailoverMargin, Duration{}) : delay;
  for (size_t index = 0; index < healths_.size() && !is_ending; ++index) {
    if (stall_duration > kInputReadTimeout) healths_[index].note_stall(now, stall_duration + kStallCheckInterval);
    // Packets that wait in an input are no silence, as long as the delay still covers a failover to another input.
    const Duration hold_time =
        is_open() ? std::next(members_.begin(), static_cast<ptrdiff_t>(index))->input->get_hold_time() : Duration{};
    const Duration timeout = get_input_timeout(delay) + std::min(hold_time, max_hold_time);
    deadline = std::min(deadline, healths_[index].poll(now, timeout));
    report_health(index);
    if (now >= ts_monitors_[index].next_report_time) report_ts_errors(now, index);
  }
  if (merger_ && stall_duration > kInputReadTimeout) merger_->note_stall(now, stall_duration + kStallCheckInterval);
  const size_t previous_count = output.size();
  deadline = std::min(deadline, get_combiner().take_packets(now, delay, is_ending, output));
  losses_.add_packets(std::span(output).subspan(previous_count));
  if (const std::optional<InputSwitch> change = switcher_ ? switcher_->take_switch() : std::nullopt)
    report_switch(*change);
  if (const uint64_t count = merger_ ? merger_->take_stray_count() : 0; count > 0)
    losses_.add_discard(count, "the two legs do not carry the same RTP stream; ST 2022-7 needs identical RTP headers");
  return std::min(deadline, losses_.poll(now));
}

void InputGroup::select_input(size_t input_index) {
  if (!switcher_ || healths_.size() < 2) return spdlog::warn("no input can be selected, because there is no backup");
  spdlog::info("input {} is selected, and is {}", input_index, get_state_name(healths_[input_index].get_state()));
  switcher_->select_input(input_index);
}

void InputGroup::flush_reports() {
  losses_.flush();
  for (size_t index = 0; index < ts_monitors_.size(); ++index) report_ts_errors(kLongAgo, index);
}

bool InputGroup::has_healthy_input() const { return std::ranges::any_of(healths_, &InputHealth::is_healthy); }

Instant InputGroup::get_content_time() const {
  return std::ranges::max_element(healths_, {}, &InputHealth::get_content_time)->get_content_time();
}

InputGroupStatus InputGroup::get_status() const {
  InputGroupStatus status{.losses = losses_.get_counters(),
                          .switch_count = switch_count_,
                          .leg_skew = merger_ ? merger_->get_skew() : std::nullopt};
  for (size_t index = 0; index < healths_.size(); ++index)
    status.inputs.push_back({healths_[index].get_state(), !switcher_ || switcher_->get_active_index() == index,
                             ts_monitors_[index].checker.get_counts()});
  return status;
}

InputCombiner& InputGroup::get_combiner() {
  if (switcher_) return *switcher_;
  return *merger_;
}

void InputGroup::report_health(size_t input_index) {
  const InputState state = healths_[input_index].get_state();
  const bool is_lost = state != InputState::kHealthy && state != InputState::kWaiting;
  if (is_lost == is_reported_lost_[input_index]) return;
  is_reported_lost_[input_index] = is_lost;
  if (is_lost) {
    spdlog::warn("input {} is lost: {}", input_index, get_state_name(state));
    events_.write_event("input_lost", {{"input", input_index}, {"reason", get_state_name(state)}});
  } else {
    spdlog::info("input {} is restored", input_index);
    events_.write_event("input_restored", {{"input", input_index}});
  }
}

void InputGroup::report_ts_errors(Instant now, size_t input_index) {
  TsMonitor& monitor = ts_monitors_[input_index];
  for (size_t index = 0; index < kTsIndicatorNames.size(); ++index) {
    const uint64_t total = monitor.checker.get_counts()[index];
    const uint64_t count = total - std::exchange(monitor.reported_counts[index], total);
    if (count == 0) continue;
    monitor.next_report_time = now + kTsReportInterval;
    spdlog::warn("input {} fails TR 101 290: {} times {}", input_index, count, kTsIndicatorNames[index]);
    events_.write_event("ts_error",
                        {{"input", input_index}, {"indicator", kTsIndicatorNames[index]}, {"count", count}});
  }
}

void InputGroup::report_switch(const InputSwitch& change) {
  ++switch_count_;
  spdlog::warn("input {} is on the air, after a {}", change.input_index, get_reason_name(change.reason));
  events_.write_event("input_switched", {{"input", change.input_index}, {"reason", get_reason_name(change.reason)}});
}

void InputGroup::Member::on_packets(Instant now, InputPackets packets) {
  has_ended = false;
  for (InputPacket& packet : packets) {
    if (packet.payload.size() > kMaxPayloadBytes) {
      group.callbacks_.on_oversized_packet(now, packet.payload.size());
      continue;
    }
    if (group.merger_) detect_restart(*packet.rtp);
    group.healths_[index].add_packet(packet);
    group.ts_monitors_[index].checker.add_datagram(packet.arrival_time, packet.payload);
    group.get_combiner().add_packet(now, index, std::move(packet));
  }
}

// The later leg would otherwise hold the new source's packets until the merger has given up their holes.
void InputGroup::Member::detect_restart(const RtpHeader& header) {
  const RtpHeader previous = std::exchange(last_header, header).value_or(header);
  const auto step = static_cast<uint16_t>(header.sequence - previous.sequence);
  if (header.source_id == previous.source_id && step <= kMaxRtpMisorder) return;
  for (Member& other : group.members_) {
    if (&other != this) other.input->note_source_end(previous);
  }
}

void InputGroup::Member::on_discard(Instant /*now*/, uint64_t count, const std::string& reason) {
  group.losses_.add_discard(count, reason);
}

void InputGroup::Member::on_end(Instant now, const Result<>& result) {
  has_ended = true;
  if (group.result_) group.result_ = result;
  if (std::ranges::all_of(group.members_, &Member::has_ended)) return group.callbacks_.on_end(now, group.result_);
  spdlog::warn("input {} has ended: {}", index, result ? "end of file" : result.error().message);
}

}  // namespace feedrelay
