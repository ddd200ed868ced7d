#include "lab/load/load_generator.h"

#include <condition_variable>
#include <latch>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "core/wire/packet_memory.h"
#include "lab/emulator/prefault.h"
#include "lab/emulator/scheduling.h"
#include "lab/emulator/thread_setup.h"
#include "lab/load/descriptor_table.h"
#include "lab/load/hosted_subscription.h"
#include "lab/load/thread_assignment.h"
#include "platform/thread_watchdog.h"
#include "platform/time_slice.h"
#include "transport/link/timing.h"

namespace feedrelay::lab {
namespace {

// A thread never waits on its sockets, because on loopback the sending edge would pay for each wake-up. Polling
// lengthens the access link, so its interval is a small fraction of the delay.
constexpr int kPollsPerDelay = 320;
constexpr int kPollsPerQueue = 8;
constexpr Duration kMinPollInterval = 250us;
constexpr Duration kMaxPollInterval = 1ms;
// Each wake-up of a real-time thread also preempts a relay.
constexpr Duration kLongDelayPollInterval = 2ms;
// After a round that read this many sockets, more may be ready.
constexpr size_t kBusySocketReadCount = 32;
// Slow tasks get as long as the rest of the round took, within these limits.
constexpr Duration kMinSlowTaskSlice = 500us;
constexpr Duration kMaxSlowTaskSlice = 2ms;
constexpr Duration kLagProbeInterval = 2ms;
constexpr Duration kProgressInterval = 1s;
// The memory of a subscription outside its SubscriptionHeap: its ciphers, and a ring of references to one delay of its
// feed.
constexpr size_t kSubscriptionBytes = 25'000;
constexpr double kRingBytesPerPacket = 20;
// What a Packet and its header add to a payload in memory.
constexpr double kPacketOverheadBytes = 130;

// What arrives in one interval enters the emulated access link as one burst, so that must be a small part of its queue.
Duration choose_poll_interval(const Scenario& scenario) {
  const Duration interval = scenario.delay > kLongDelay
                                ? kLongDelayPollInterval
                                : std::clamp(scenario.delay / kPollsPerDelay, kMinPollInterval, kMaxPollInterval);
  const auto& queue_ms = scenario.access_links[kQueueMs];
  if (!queue_ms) return interval;
  return std::clamp(from_milliseconds(queue_ms->minimum) / kPollsPerQueue, kMinPollInterval, interval);
}

}  // namespace

class LoadGenerator::Worker {
 public:
  // Returns once the thread has touched `ring_bytes`, and the rest of the memory of `stream_count` subscribers.
  Worker(const LoadSetup& setup, size_t stream_count, size_t ring_bytes)
      : context_(setup), thread_([this, stream_count, ring_bytes] {
          set_up_thread("load");
          // The open-file limit then applies to the sockets of each thread, and not to all together.
          unshare_descriptor_table();
          grow_descriptor_table(context_.setup.descriptor_count);
          request_short_time_slice();
          SubscriptionHeap::reserve_heaps(stream_count);
          prefault_heap(stream_count * kSubscriptionBytes + ring_bytes);
          set_priority(choose_subscriber_priority(context_.plan.scenario.delay));
          is_ready_.count_down();
          run();
        }) {
    is_ready_.wait();
  }
  ~Worker() {
    request_stop();
    join();
  }

  void post_request(size_t index, std::span<std::atomic<bool>> is_admitted) {
    context_.loop.post([this, index, is_admitted](Instant now) {
      HostedSubscription*& stream = streams_[context_.plan.subscriptions[index].stream];
      if (stream != nullptr && !stream->has_finished()) return stream->add_output(now, index);
      stream = &subscriptions_.try_emplace(index, context_, index, is_admitted, now).first->second;
    });
  }

  void post_task(size_t index, std::function<void(Instant now, HostedSubscription&)> task) {
    context_.loop.post([this, index, task = std::move(task)](Instant now) {
      task(now, *streams_.at(context_.plan.subscriptions[index].stream));
    });
  }

  LoadProgress get_progress() const {
    const std::lock_guard lock(progress_mutex_);
    return progress_;
  }

  void request_stop() { is_stopping_ = true; }

  const LoadResult& join() {
    if (thread_.joinable()) thread_.join();
    return result_;
  }

 private:
  void run() {
    Instant probe_time = read_monotonic_clock();
    const Timer lag_probe(
        context_.loop,
        [&](Instant now) {
          if (context_.clock.to_scenario_time(probe_time) >= 0s) {
            result_.max_timer_lag = std::max(result_.max_timer_lag, now - probe_time);
          }
          return probe_time = now + kLagProbeInterval;
        },
        probe_time);
    const Timer progress_timer(
        context_.loop, [this](Instant now) { return update_progress(now); }, probe_time + kProgressInterval);

    const ThreadWatchdog watchdog(sleep_state_, [this] { sleep_condition_.notify_one(); });
    while (!is_stopping_) run_round();

    const Instant now = read_monotonic_clock();
    result_.cpu_time = read_thread_cpu_time();
    for (auto& [index, subscription] : subscriptions_) subscription.finish(now);
    result_.totals = std::move(context_.checker.get_totals());
    result_.counters = context_.counters;
    subscriptions_.clear();
  }

  void run_round() {
    const Instant start_time = read_monotonic_clock();
    context_.loop.run_once(kLongAgo);
    context_.poll_last_receiver();
    const bool is_busy = context_.readable_subscriptions.size() >= kBusySocketReadCount;
    context_.read_sockets();
    context_.delay_queue.deliver_due_batches(read_monotonic_clock());
    context_.poll_last_receiver();
    context_.run_timers();

    Instant now = read_monotonic_clock();
    const Instant end_time = now + std::clamp(now - start_time, kMinSlowTaskSlice, kMaxSlowTaskSlice);
    while (!context_.slow_tasks.empty() && now < end_time) {
      context_.slow_tasks.front()(now);
      context_.slow_tasks.pop_front();
      now = read_monotonic_clock();
    }
    if (!is_busy) sleep_until(now, start_time + poll_interval_);
  }

  void sleep_until(Instant now, Instant deadline) {
    std::unique_lock lock(sleep_mutex_);
    sleep_state_.begin_sleep(deadline);
    if (now < deadline) sleep_condition_.wait_for(lock, deadline - now);
    sleep_state_.end_sleep();
  }

  Instant update_progress(Instant now) {
    const Duration cpu_time = read_thread_cpu_time();
    const double busy_fraction = to_seconds(cpu_time - result_.cpu_time) / to_seconds(kProgressInterval);
    result_.max_busy_fraction = std::max(result_.max_busy_fraction, busy_fraction);
    result_.cpu_time = cpu_time;
    const std::lock_guard lock(progress_mutex_);
    progress_ = {};
    progress_.add_totals(context_.checker.get_totals());
    return now + kProgressInterval;
  }

  LoadContext context_;
  Duration poll_interval_ = choose_poll_interval(context_.plan.scenario);
  std::map<size_t, HostedSubscription> subscriptions_;
  std::map<size_t, HostedSubscription*> streams_;  // The newest for each PlannedSubscription::stream.
  SleepState sleep_state_;
  std::mutex sleep_mutex_;
  std::condition_variable sleep_condition_;
  mutable std::mutex progress_mutex_;
  LoadProgress progress_;
  LoadResult result_;
  std::atomic<bool> is_stopping_ = false;
  std::latch is_ready_{1};
  std::thread thread_;
};

LoadGenerator::LoadGenerator(LoadSetup setup, size_t thread_count)
    : setup_(std::move(setup)),
      thread_indexes_(assign_threads(setup_.links.plan, thread_count)),
      is_admitted_(thread_indexes_.size()) {
  const Plan& plan = setup_.links.plan;
  std::vector<size_t> stream_counts(thread_count);
  std::vector<double> ring_bytes(thread_count);
  std::set<std::pair<size_t, size_t>> cached_feeds;
  DataRate cached_bitrate;
  const double payload_bytes = plan.scenario.feeds.payload_bytes.get_mean();
  for (size_t index = 0; index < plan.subscriptions.size(); ++index) {
    if (!plan.has_own_stream(index)) continue;
    const size_t feed_index = plan.subscriptions[index].feed;
    const DataRate bitrate = plan.feeds[feed_index].bitrate;
    ++stream_counts[thread_indexes_[index]];
    ring_bytes[thread_indexes_[index]] += kRingBytesPerPacket * bitrate.get_bytes(plan.scenario.delay) / payload_bytes;
    if (cached_feeds.emplace(thread_indexes_[index], feed_index).second) cached_bitrate += bitrate;
  }
  // A stalled subscription keeps the packets of its ring and of its socket, besides those that the others hold.
  const bool has_stall = std::any_of(plan.events.begin(), plan.events.end(),
                                     [](const PlannedEvent& event) { return event.action == Action::kStall; });
  reserve_packet_memory(cached_bitrate * (1 + kPacketOverheadBytes / payload_bytes),
                        plan.scenario.delay * (has_stall ? 3 : 1));
  for (size_t index = 0; index < thread_count; ++index)
    workers_.push_back(std::make_unique<Worker>(setup_, stream_counts[index], static_cast<size_t>(ring_bytes[index])));
}

LoadGenerator::~LoadGenerator() = default;

void LoadGenerator::request_subscription(size_t subscription_index) {
  get_worker(subscription_index).post_request(subscription_index, is_admitted_);
}

void LoadGenerator::apply_event(size_t subscription_index, const PlannedEvent& event) {
  get_worker(subscription_index)
      .post_task(subscription_index, [&event, subscription_index](Instant now, HostedSubscription& subscription) {
        subscription.apply_event(now, subscription_index, event);
      });
}

void LoadGenerator::set_stalled(size_t subscription_index, bool is_stalled) {
  get_worker(subscription_index)
      .post_task(subscription_index, [is_stalled](Instant /*now*/, HostedSubscription& subscription) {
        subscription.set_stalled(is_stalled);
      });
}

LoadProgress LoadGenerator::get_progress() const {
  LoadProgress progress;
  for (const auto& worker : workers_) progress += worker->get_progress();
  return progress;
}

LoadResult LoadGenerator::finish() {
  for (const auto& worker : workers_) worker->request_stop();
  LoadResult result;
  for (const auto& worker : workers_) {
    const LoadResult& part = worker->join();
    result.totals.merge(part.totals);
    result.counters += part.counters;
    result.cpu_time += part.cpu_time;
    result.max_busy_fraction = std::max(result.max_busy_fraction, part.max_busy_fraction);
    result.max_timer_lag = std::max(result.max_timer_lag, part.max_timer_lag);
  }
  return result;
}

}  // namespace feedrelay::lab
