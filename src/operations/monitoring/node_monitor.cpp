#include "operations/monitoring/node_monitor.h"

#include <algorithm>
#include <deque>

#include "operations/monitoring/node_report.h"

namespace feedrelay {
namespace {

// Covers whole keyframe intervals of 0.5, 1 and 2 s, so that a constant bitrate reads as constant.
constexpr Duration kRateWindow = 2s;
constexpr Duration kMaxSampleAge = 2s;
// Of the time between two samples.
constexpr Duration kStallThreshold = 750ms;
// A request reaches the venue, and its first packets return and show in a rate, within this time.
constexpr Duration kFeedStartTime = 2s;

DataRate compute_rate(uint64_t previous_bytes, uint64_t bytes, Duration elapsed) {
  // A counter restarts from zero with its feed or connection.
  const uint64_t increase = bytes >= previous_bytes ? bytes - previous_bytes : bytes;
  return {elapsed > 0ns ? static_cast<double>(increase) / to_seconds(elapsed) : 0};
}

// The recent values of one worker's byte counters.
class RateHistory {
 public:
  void compute_rates(NodeSample& sample) {
    history_.push_back({sample.time});
    while (history_.size() > 2 && history_[1].time <= sample.time - kRateWindow) history_.pop_front();
    sample.send_rate = measure_rate({}, sample.udp.sent.bytes);
    for (const FeedStatus& feed : sample.status.feeds) {
      const DataRate bitrate = measure_rate({feed.name, kFeedIndex}, feed.received_payload_bytes);
      sample.feed_flows[feed.name] = {bitrate, feed.has_signal && bitrate > DataRate{}};
    }
    for (const LinkStatus& link : sample.status.links) {
      if (!link.is_upstream || sample.upstream_path_rates.contains(link.peer)) continue;
      std::vector<DataRate>& rates = sample.upstream_path_rates[link.peer];
      for (const PathStatus& path : link.paths)
        rates.push_back(measure_rate({link.peer, rates.size()}, path.media_bytes));
    }
  }

 private:
  static constexpr size_t kFeedIndex = SIZE_MAX;
  using CounterKey = std::pair<std::string, size_t>;  // A peer and a path index, or a feed and kFeedIndex.
  struct Reading {
    Instant time;
    std::map<CounterKey, uint64_t> byte_counts;
  };

  // Measures from the oldest reading that has the counter.
  DataRate measure_rate(const CounterKey& key, uint64_t bytes) {
    history_.back().byte_counts[key] = bytes;
    const auto oldest = std::find_if(history_.begin(), history_.end(),
                                     [&](const Reading& reading) { return reading.byte_counts.contains(key); });
    return compute_rate(oldest->byte_counts.at(key), bytes, history_.back().time - oldest->time);
  }

  std::deque<Reading> history_;
};

// Since when the worker has run, its feeds have been requested and its paths have failed.
class StateHistory {
 public:
  void add_durations(NodeSample& sample) {
    if (sample.time - std::exchange(sample_time_, sample.time) > kStallThreshold) run_start_time_ = sample.time;
    sample.run_start_time = run_start_time_;
    std::map<std::string, Instant> previous_times = std::exchange(request_times_, {});
    for (auto& [name, flow] : sample.feed_flows) {
      request_times_[name] = previous_times.try_emplace(name, sample.time).first->second;
      flow.is_starting = sample.time - request_times_[name] < kFeedStartTime;
    }
    for (const LinkStatus& link : sample.status.links) {
      if (!link.is_upstream) continue;
      const auto [position, is_new] = healthy_times_.try_emplace(link.peer);
      for (size_t index = 0; index < kMaxPaths; ++index) {
        if (is_new || (index < link.paths.size() && link.paths[index].state == PathState::kHealthy))
          position->second[index] = sample.time;
        sample.path_fault_durations[link.peer][index] = sample.time - position->second[index];
      }
    }
    std::erase_if(healthy_times_,
                  [&](const auto& entry) { return !sample.path_fault_durations.contains(entry.first); });
  }

 private:
  Instant sample_time_ = kLongAgo;
  Instant run_start_time_;
  std::map<std::string, Instant> request_times_;                         // By feed.
  std::map<std::string, std::array<Instant, kMaxPaths>> healthy_times_;  // By upstream peer.
};

template <class Counters, class Fields>
void add_counters(Counters& total, const Counters& part, const Fields& fields) {
  for (const auto& field : fields) total.*field.member += part.*field.member;
}

void merge_sample(NodeSample& total, const NodeSample& worker) {
  total.time = std::min(total.time, worker.time);
  total.status.links.insert(total.status.links.end(), worker.status.links.begin(), worker.status.links.end());
  total.status.feeds.insert(total.status.feeds.end(), worker.status.feeds.begin(), worker.status.feeds.end());
  total.feed_flows.insert(worker.feed_flows.begin(), worker.feed_flows.end());
  total.status.subscriber_count += worker.status.subscriber_count;
  total.status.invalid_messages += worker.status.invalid_messages;
  add_counters(total.status.sent, worker.status.sent, kSendCounterFields);
  add_counters(total.status.endpoint, worker.status.endpoint, kEndpointCounterFields);
  for (const auto& [version, count] : worker.status.endpoint.client_connections)
    total.status.endpoint.client_connections[version] += count;
  for (const auto& [version, time] : worker.status.endpoint.refusal_times) {
    Instant& latest_time = total.status.endpoint.refusal_times.try_emplace(version, time).first->second;
    latest_time = std::max(latest_time, time);
  }
  add_counters(total.udp.sent, worker.udp.sent, kUdpSendCounterFields);
  total.udp.received_datagrams += worker.udp.received_datagrams;
  total.udp.receive_drops += worker.udp.receive_drops;
  total.busy_fractions.push_back(worker.busy_fractions.at(0));
  total.send_rate += worker.send_rate;
}

void merge_path_measurements(NodeSample& total, const NodeSample& worker) {
  for (const auto& [peer, rates] : worker.upstream_path_rates) {
    std::vector<DataRate>& total_rates = total.upstream_path_rates[peer];
    total_rates.resize(std::max(total_rates.size(), rates.size()));
    std::ranges::transform(rates, total_rates, total_rates.begin(), std::plus{});
  }
  for (const auto& [peer, durations] : worker.path_fault_durations) {
    auto& total_durations = total.path_fault_durations[peer];
    std::ranges::transform(durations, total_durations, total_durations.begin(), std::ranges::max);
  }
}

// The input shards of a relay each have a link to the same peer. The result has the worst state of each path. The
// links of one name at an ingest are from separate publishers instead, whose failures the records of their feeds show.
std::vector<LinkStatus> merge_links(const std::vector<LinkStatus>& links, bool has_publishers) {
  std::vector<LinkStatus> merged;
  std::map<std::pair<std::string_view, bool>, size_t> indexes;
  for (const LinkStatus& link : links) {
    const auto [entry, is_new] = indexes.try_emplace({link.peer, link.is_upstream}, merged.size());
    if (is_new) {
      merged.push_back(link);
      continue;
    }
    LinkStatus& total = merged[entry->second];
    total.is_healthy =
        has_publishers && link.is_upstream ? total.is_healthy || link.is_healthy : total.is_healthy && link.is_healthy;
    total.feed_count += link.feed_count;
    for (size_t index = 0; index < total.paths.size(); ++index) {
      PathStatus& path = total.paths[index];
      const PathStatus part = index < link.paths.size() ? link.paths[index] : PathStatus{};
      if (path.state == PathState::kHealthy || part.state == PathState::kDown) path.state = part.state;
      path.round_trip = std::max(path.round_trip, part.round_trip);
      path.loss_fraction = std::max(path.loss_fraction, part.loss_fraction);
      path.media_bytes += part.media_bytes;
      path.capacity = std::min(path.capacity + part.capacity, kUnlimitedRate);
      path.delivery_rate += part.delivery_rate;
    }
  }
  return merged;
}

}  // namespace

std::vector<std::string> find_own_problems(Instant now, const NodeSample& sample) {
  std::vector<std::string> problems;
  if (now - sample.time > kMaxSampleAge) {
    problems.push_back(fmt::format("a worker has not run for {:.0f} s", to_seconds(now - sample.time)));
  }
  const std::vector<LinkStatus>& links = sample.status.links;
  const auto is_healthy_upstream = [](const LinkStatus& link) { return link.is_upstream && link.is_healthy; };
  if (!sample.upstream_path_rates.empty() && std::none_of(links.begin(), links.end(), is_healthy_upstream)) {
    problems.emplace_back("no upstream link is healthy");
  }
  if (!sample.status.admission) return problems;
  // Without the number, so that the edges of a region with one reason are one problem of the network.
  for (const auto& [reason, count] : sample.status.admission->suspensions)
    problems.push_back(fmt::format("it has suspended subscriptions ({})", reason));
  return problems;
}

std::vector<std::string> find_problems(Instant now, const NodeSample& sample) {
  std::vector<std::string> problems = find_own_problems(now, sample);
  for (const FeedStatus& feed : sample.status.feeds) {
    const FeedFlow& flow = sample.feed_flows.at(feed.name);
    if (flow.is_flowing || flow.is_off_air || flow.is_starting) continue;
    problems.push_back(
        fmt::format("feed {} has {}", feed.name, feed.has_signal ? "a signal but no packets" : "no signal"));
  }
  return problems;
}

void NodeMonitor::add_worker(EventLoop& loop, const UdpNetwork& network, StatusFunction get_status,
                             std::function<void(const NodeSample& sample)> on_sample) {
  auto sampler = std::make_unique<Sampler<NodeSample>>(
      loop, [&loop, &network, get_status = std::move(get_status), on_sample = std::move(on_sample),
             history = RateHistory(), states = StateHistory(), is_first = true](Instant now) mutable {
        const double measured_fraction = loop.measure_busy_fraction(now);
        // The time before the first sample is start-up, not load.
        const double busy_fraction = std::exchange(is_first, false) ? 0 : measured_fraction;
        NodeSample sample{now, get_status(now), network.read_counters(), {busy_fraction}};
        history.compute_rates(sample);
        states.add_durations(sample);
        if (on_sample) on_sample(sample);
        return sample;
      });
  const std::lock_guard lock(worker_mutex_);
  workers_.emplace_back(&loop, std::move(sampler));
}

void NodeMonitor::remove_worker(const EventLoop& loop) {
  const std::lock_guard lock(worker_mutex_);
  workers_.remove_if([&](const auto& worker) { return worker.first == &loop; });
}

std::vector<std::shared_ptr<const NodeSample>> NodeMonitor::list_worker_samples() const {
  std::vector<std::shared_ptr<const NodeSample>> samples;
  const std::lock_guard lock(worker_mutex_);
  for (const auto& [loop, sampler] : workers_) samples.push_back(sampler->get_latest());
  return samples;
}

NodeSample NodeMonitor::get_sample() const {
  const std::vector<std::shared_ptr<const NodeSample>> samples = list_worker_samples();
  if (samples.empty()) return {.time = read_monotonic_clock()};
  NodeSample total = *samples.front();
  for (const std::shared_ptr<const NodeSample>& sample : std::span(samples).subspan(1)) {
    merge_sample(total, *sample);
    if (!has_feed_per_worker_) merge_path_measurements(total, *sample);
  }
  if (!has_feed_per_worker_) {
    total.status.links = merge_links(total.status.links, !total.status.publishers.empty());
    std::ranges::sort(total.status.feeds, {}, &FeedStatus::name);
  }
  const std::lock_guard lock(off_air_mutex_);
  for (auto& [name, flow] : total.feed_flows) {
    flow.is_off_air = !flow.is_flowing && off_air_feeds_.contains(name);
    flow.is_starting = is_relay_ && (flow.is_starting || air_start_times_.contains(name));
  }
  return total;
}

void NodeMonitor::set_off_air_feeds(std::set<std::string> feeds) {
  const std::lock_guard lock(off_air_mutex_);
  is_relay_ = true;
  const Instant now = read_monotonic_clock();
  std::erase_if(air_start_times_, [now](const auto& entry) { return now - entry.second >= kFeedStartTime; });
  for (const std::string& feed : off_air_feeds_) {
    if (!feeds.contains(feed)) air_start_times_[feed] = now;
  }
  off_air_feeds_ = std::move(feeds);
}

void NodeMonitor::write_off_air_feeds(const NetworkConfig& config, const StatusSection& section) const {
  const std::lock_guard lock(off_air_mutex_);
  for (const FeedConfig& feed : config.feeds) {
    section.add_item("feed", feed.name)
        .add_flag("off_air", "Whether this gateway knows that the feed is off air.",
                  off_air_feeds_.contains(feed.name));
  }
}

void NodeMonitor::write_status(StatusReport& report) const {
  const NodeSample sample = get_sample();
  write_node_sample(report.get_root(), sample);
  for (std::string& problem : find_problems(read_monotonic_clock(), sample)) report.add_problem(std::move(problem));
}

}  // namespace feedrelay
