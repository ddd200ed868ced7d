#include "lab/scenario/event_driver.h"

#include <algorithm>

namespace feedrelay::lab {
namespace {

// throttle_cpu refers to the CPU time used in this long before it.
constexpr Duration kCpuReferenceTime = 2s;
// A process that did not run in that time still gets this much.
constexpr double kMinCpuLimitCores = 1e-4;

}  // namespace

size_t get_region(const Plan& plan, Host host) {
  switch (host.kind) {
    case Host::Kind::kNode:
      return plan.nodes[host.index].region;
    case Host::Kind::kPublisher:
      return plan.feeds[plan.get_publisher_feed(host.index)].region;
    case Host::Kind::kSubscriber:
      return plan.subscriptions[host.index].region;
    case Host::Kind::kViewer:
      break;
  }
  return host.index;
}

Host get_process_host(const Plan& plan, Host host) {
  return host.kind == Host::Kind::kSubscriber ? Host{host.kind, plan.subscriptions[host.index].site} : host;
}

EventDriver::EventDriver(const Plan& plan, EventHost& host)
    : plan_(plan), host_(host), has_left_(plan.subscriptions.size()) {
  for (size_t index = 0; index < plan.subscriptions.size(); ++index) {
    steps_.push_back({plan.subscriptions[index].request_time, StepKind::kRequest, index});
  }
  for (size_t index = 0; index < plan.replays.size(); ++index) {
    steps_.push_back({plan.replays[index].time, StepKind::kReplay, index});
  }
  for (const PlannedEvent& event : plan.events) {
    steps_.push_back({event.time, StepKind::kEvent, event.id});
    if (event.action == Action::kThrottleCpu)
      steps_.push_back({event.time - kCpuReferenceTime, StepKind::kCpuSample, event.id});
    if (event.duration) steps_.push_back({std::max(event.get_end_time(), event.time + 1ns), StepKind::kUndo, event.id});
  }
  std::sort(steps_.begin(), steps_.end());
}

Duration EventDriver::run_due_steps(Duration now) {
  for (; next_step_ < steps_.size(); ++next_step_) {
    const Step& step = steps_[next_step_];
    if (step.time > now) return step.time;
    switch (step.kind) {
      case StepKind::kRequest:
        request_subscription(now, step.index);
        break;
      case StepKind::kReplay:
        host_.start_replay(plan_.replays[step.index]);
        break;
      case StepKind::kCpuSample:
        sample_cpu_times(now, plan_.events[step.index]);
        break;
      case StepKind::kEvent:
        members_[step.index] = select_members(plan_.events[step.index]);
        for (const Host host : members_[step.index]) begin_event(now, plan_.events[step.index], host);
        break;
      case StepKind::kUndo:
        for (const Host host : members_[step.index]) undo_event(plan_.events[step.index], host);
        break;
    }
  }
  return kForever;
}

// A subscription becomes a member of the events that its site is already in.
void EventDriver::request_subscription(Duration now, size_t index) {
  host_.request_subscription(index);
  for (auto [entry, end] = site_events_.equal_range(plan_.subscriptions[index].site); entry != end; ++entry) {
    const PlannedEvent& event = plan_.events[entry->second];
    if (event.action == Action::kChangePort || event.get_end_time() <= plan_.subscriptions[index].request_time)
      continue;
    begin_event(now, event, members_[event.id].emplace_back(Host{Host::Kind::kSubscriber, index}));
  }
}

Duration EventDriver::draw_clock_step(const PlannedEvent& event, Host host) const {
  return plan_.draw_clock_step(
      event, host.kind == Host::Kind::kSubscriber ? plan_.subscriptions[host.index].site : host.index);
}

std::vector<Host> EventDriver::select_members(const PlannedEvent& event) {
  std::vector<Host> members;
  members.reserve(event.nodes.size());
  for (const size_t index : event.nodes) members.push_back({Host::Kind::kNode, index});
  for (const size_t index : event.publishers) members.push_back({Host::Kind::kPublisher, index});
  if (!event.targets_subscriptions()) return members;

  // `*` also covers requests that are not yet accepted.
  const bool is_wildcard = event.action != Action::kLeave && !event.target.percent;
  const auto is_present = [&](size_t index) {
    return !has_left_[index] && plan_.subscriptions[index].request_time <= event.time;
  };
  const std::vector<size_t> selected = plan_.select_subscriptions(
      event, [&](size_t index) { return is_present(index) && (is_wildcard || host_.is_admitted(index)); });
  if (event.action == Action::kLeave) {
    for (const size_t index : selected) members.push_back({Host::Kind::kSubscriber, index});
    return members;
  }
  for (const size_t site : selected) site_events_.emplace(site, event.id);
  for (size_t index = 0; index < plan_.subscriptions.size(); ++index) {
    if (is_present(index) && std::ranges::binary_search(selected, plan_.subscriptions[index].site))
      members.push_back({Host::Kind::kSubscriber, index});
  }
  return members;
}

void EventDriver::begin_event(Duration now, const PlannedEvent& event, Host host) {
  if (host.kind == Host::Kind::kSubscriber) host_.add_subscription_event(host.index, event);
  if (event.action == Action::kLeave) {
    has_left_[host.index] = true;
  } else if (event.action == Action::kClockStep) {
    host_.step_clock(host, draw_clock_step(event, host));
  } else if (event.action == Action::kThrottleCpu) {
    add_cpu_limit(now, event, get_process_host(plan_, host));
  } else if (event.stops_process()) {
    ++depths_[host].stop;
    host_.stop_process(host, event);
  } else if (event.pauses_process()) {
    Depths& depths = depths_[host];
    if (++depths.pause == 1 && depths.stop == 0) host_.set_paused(host, true);
  }
}

void EventDriver::undo_event(const PlannedEvent& event, Host host) {
  if (const Host process = get_process_host(plan_, host);
      event.action == Action::kThrottleCpu && cpu_limits_[process].erase(event.id) > 0)
    apply_cpu_limits(process);
  if (host.kind == Host::Kind::kSubscriber && has_left_[host.index]) return;
  if (event.action == Action::kClockStep) {
    host_.step_clock(host, -draw_clock_step(event, host));
  } else if (event.stops_process()) {
    Depths& depths = depths_[host];
    if (--depths.stop > 0) return;
    host_.restart_process(host);
    if (depths.pause > 0) host_.set_paused(host, true);
  } else if (event.pauses_process()) {
    Depths& depths = depths_[host];
    if (--depths.pause == 0 && depths.stop == 0) host_.set_paused(host, false);
  }
}

// The sites that an event selects are not known yet, so all of them are sampled.
void EventDriver::sample_cpu_times(Duration now, const PlannedEvent& event) {
  const auto sample = [&](Host host) { cpu_samples_[{host, event.id}] = {now, host_.read_cpu_time(host)}; };
  for (const size_t index : event.nodes) sample({Host::Kind::kNode, index});
  for (const size_t index : event.publishers) sample({Host::Kind::kPublisher, index});
  if (!event.targets_subscriptions()) return;
  for (const PlannedSubscription& subscription : plan_.subscriptions)
    sample({Host::Kind::kSubscriber, subscription.site});
}

void EventDriver::add_cpu_limit(Duration now, const PlannedEvent& event, Host host) {
  const CpuSample& sample = cpu_samples_.at({host, event.id});
  const double used_cores = to_seconds(host_.read_cpu_time(host) - sample.cpu_time) /
                            to_seconds(std::max(now - sample.time, kThrottlePeriod));
  if (cpu_limits_[host].try_emplace(event.id, std::max(kMinCpuLimitCores, used_cores * event.percent / 100)).second)
    apply_cpu_limits(host);
}

void EventDriver::apply_cpu_limits(Host host) {
  std::optional<double> limit;
  Duration end = -kForever;
  for (const auto& [event_id, cores] : cpu_limits_[host]) {
    limit = std::min(limit.value_or(cores), cores);
    end = std::max(end, plan_.events[event_id].get_end_time());
  }
  host_.set_cpu_limit(host, limit, end);
}

}  // namespace feedrelay::lab
