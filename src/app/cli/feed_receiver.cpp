#include "app/cli/feed_receiver.h"

#include <spdlog/spdlog.h>

#include <future>

#include "media/common/write_deadline.h"
#include "platform/async_call.h"
#include "platform/real_time_priority.h"
#include "platform/system_call.h"
#include "platform/time_slice.h"
#include "platform/worker_pool.h"
#include "transport/link/timing.h"

namespace feedrelay {
namespace {

// A subscriber is unhealthy for this long after it has missed a packet.
constexpr Duration kGapMemory = 3s;

}  // namespace

LoopPool::Options create_release_pool_options() {
  return {count_available_cores(), [] {
            request_short_time_slice();
            WriteDeadline::prepare_thread();
            request_real_time_priority();
          }};
}

Result<FeedResources> FeedResources::open(const std::vector<std::string>& interfaces) {
  return catch_system_error([&] {
    return ClientNetwork::open(interfaces).map([](std::unique_ptr<ClientNetwork> network) {
      return FeedResources{std::move(network), std::make_unique<EventLoop>()};
    });
  });
}

FeedReceiver::FeedReceiver(Options options, const Credentials& credentials, const EventWriter& events,
                           FeedResources resources, NodeMonitor& monitor, LoopPool& pool)
    : feed_(options.subscriber.feed),
      finishes_outputs_at_end_(options.finishes_outputs_at_end),
      on_change_(std::move(options.on_change)),
      has_pending_profile_(std::move(options.has_pending_profile)),
      events_(events.add_field("feed", feed_)),
      resources_(std::move(resources)),
      monitor_(monitor),
      pool_(pool),
      subscriber_(resources_.network->create_environment(credentials), std::move(options.subscriber), *this),
      sampler_(loop_, [this](Instant now) { return create_sample(now); }) {
  monitor_.add_worker(loop_, resources_.network->get_udp_network(),
                      [this](Instant now) { return subscriber_.get_status(now); });
}

FeedReceiver::~FeedReceiver() {
  join();
  monitor_.remove_worker(loop_);
}

void FeedReceiver::run_task(const EventLoop::Callback& task) {
  if (!thread_.joinable()) return task(read_monotonic_clock());
  FEEDRELAY_CHECK(!is_stop_requested_);
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> future = completion->get_future();
  loop_.post([&task, completion](Instant now) {
    task(now);
    completion->set_value();
  });
  future.wait();
}

void FeedReceiver::add_destination(Destination& destination, uint64_t id) {
  run_task([&](Instant now) {
    change_entries([&] { entries_.push_back({&destination, id}); });
    if (epoch_) destination.wait_for_keyframe();
    Delivery& delivery = destination.get_delivery();
    if (!suspension_reason_.empty()) delivery.report_suspension(now, suspension_reason_);
    if (!has_signal_) delivery.on_signal_changed(now, false);
    if (is_source_silent_) delivery.on_source_changed(now, true);
  });
}

void FeedReceiver::remove_destination(Destination& destination) {
  run_task([&](Instant now) {
    if (!destination.has_ended()) destination.get_delivery().flush_queue(now);
    change_entries(
        [&] { std::erase_if(entries_, [&](const Entry& entry) { return entry.destination == &destination; }); });
  });
}

void FeedReceiver::change_entries(const std::function<void()>& change) {
  const OutputLosses losses = get_output_losses();
  const uint64_t previous_count = count_missed_packets();
  change();
  missed_count_ += count_missed_packets() - previous_count;
  loss_counter_.begin_episode(losses, list_output_losses());
}

Result<> FeedReceiver::start() {
  if (thread_.joinable() || is_stop_requested_) return {};
  return catch_system_error([this]() -> Result<> {
    hosted_subscriber_.emplace(loop_, resources_.network->get_udp_network(), subscriber_);
    // After the subscriber's poller, so that it writes in the same iteration what the subscriber releases.
    delivery_poller_.emplace(loop_, [this](Instant now) { return poll_outputs(now); });
    thread_ = std::thread([this] { wait_for_acceptance(); });
    return {};
  });
}

void FeedReceiver::apply_profile(const ProfileUpdate& update) {
  loop_.post([this, update](Instant now) {
    subscriber_.replace_gateways(now, update.gateways);
    if (update.credentials) subscriber_.replace_credentials(now, *update.credentials);
  });
}

void FeedReceiver::set_rank(size_t rank) {
  loop_.post([this, rank](Instant) { subscriber_.set_rank(rank); });
}

void FeedReceiver::request_stop() {
  is_stop_requested_ = true;
  loop_.stop();
}

void FeedReceiver::join() {
  request_stop();
  if (thread_.joinable()) thread_.join();
}

Verdict FeedReceiver::get_verdict() const {
  const std::lock_guard lock(verdict_mutex_);
  return verdict_;
}

// At normal priority, because the first handshakes would hold a core against the releases of other feeds.
void FeedReceiver::wait_for_acceptance() {
  while (!was_accepted_ && !is_ending_ && !is_stop_requested_) loop_.run_once();
  if (!was_accepted_) return end_feed();
  loop_.post([this](Instant) {
    spdlog::info("feed \"{}\" is released at {} priority", feed_,
                 request_real_time_priority() ? "real-time" : "normal");
  });
  run_in_pool();
  end_feed();
}

// This thread waits meanwhile, because the process may be unable to create another one for end_feed.
void FeedReceiver::run_in_pool() {
  const auto get_max_input_wait = [this] {
    return subscriber_.get_feed().get_parameters().delay > kLongDelay ? kLongDelayBatchingInterval : 0s;
  };
  const auto stop = std::make_shared<std::promise<void>>();
  const std::future<void> future = stop->get_future();
  try {
    pool_.add_loop(loop_, {get_max_input_wait, [stop] { stop->set_value(); }});
  } catch (const std::system_error& error) {
    spdlog::warn("feed \"{}\" stays on its own thread, because the pool cannot create one: {}", feed_, error.what());
    create_release_pool_options().prepare_thread();
    return loop_.run();
  }
  future.wait();
}

void FeedReceiver::end_feed() {
  subscriber_.stop(read_monotonic_clock());
  // The first iteration does not wait, because it sets the subscriber's deadline.
  for (Instant deadline = kLongAgo; subscriber_.is_stopping(); deadline = kNever) loop_.run_once(deadline);
  subscriber_.close();
  subscriber_.poll(read_monotonic_clock());
  delivery_poller_.reset();
  hosted_subscriber_.reset();
  has_ended_ = true;
  if ((finishes_outputs_at_end_ && !awaits_profile_) || is_stop_requested_) finish_outputs();
  on_change_();
  // The samplers and the tasks go on while other feeds run.
  while (!is_stop_requested_) loop_.run();
}

void FeedReceiver::request_end() {
  if (!is_ending_.exchange(true)) loop_.stop();
}

Instant FeedReceiver::poll_outputs(Instant now) {
  Instant deadline = kNever;
  for (Entry& entry : entries_) {
    deadline = std::min(deadline, entry.destination->poll(now, subscriber_.get_feed()));
    if (entry.destination->has_ended() && !std::exchange(entry.is_end_reported, true)) on_change_();
  }
  if (entries_.size() > 1) loss_counter_.review(now, list_output_losses());
  return deadline;
}

// Finishing an output blocks for its latency, so all are flushed first, and finish concurrently.
void FeedReceiver::finish_outputs() {
  for_each_delivery(false, [](Delivery& delivery) { delivery.flush_queue(read_monotonic_clock()); });
  std::vector<std::future<void>> completions;
  completions.reserve(entries_.size());
  for (const Entry& entry : entries_)
    completions.push_back(start_async_call([&entry] { entry.destination->finish_output(read_monotonic_clock()); }));
  for (std::future<void>& completion : completions) completion.get();
}

FeedSample FeedReceiver::create_sample(Instant now) {
  FeedSample sample;
  for (const Entry& entry : entries_)
    sample.destinations[entry.id] = {entry.destination->get_counters(), now - entry.unread_time < kGapMemory};
  sample.interim_report = subscriber_.create_interim_report();
  sample.suspension_reason = suspension_reason_;
  sample.delay = subscriber_.get_feed().get_parameters().delay;
  if (const uint64_t count = count_missed_packets(); std::exchange(missed_count_, count) != count) gap_time_ = now;
  if (verdict_.decision != Decision::kAccepted)
    sample.problems.push_back("the subscription is not accepted: " + verdict_.reason);
  if (now - gap_time_ < kGapMemory) sample.problems.emplace_back("the output has just missed packets");
  if (!suspension_reason_.empty()) sample.problems.push_back("the subscription is suspended: " + suspension_reason_);
  return sample;
}

uint64_t FeedReceiver::count_missed_packets() const {
  uint64_t count = 0;
  for (const Entry& entry : entries_)
    count += entry.destination->get_counters().gap_packets + entry.destination->get_counters().dropped_packets;
  return count;
}

template <class Function>
void FeedReceiver::for_each_delivery(bool includes_waiting, const Function& function) {
  for (const Entry& entry : entries_) {
    Destination& destination = *entry.destination;
    if (!destination.has_ended() && (includes_waiting || !destination.is_waiting()))
      function(destination.get_delivery());
  }
}

void FeedReceiver::on_verdict(Instant now, const Verdict& verdict) {
  {
    const std::lock_guard lock(verdict_mutex_);
    verdict_ = verdict;
  }
  events_.write_verdict(feed_, verdict);
  on_change_();
  if (verdict.is_final_refusal()) {
    awaits_profile_ = has_pending_profile_();
    request_end();
  }
  if (verdict.decision != Decision::kAccepted) return;
  was_accepted_ = awaits_first_release_ = true;
  if (!suspension_reason_.empty()) on_resumed(now);
}

// A subscription reports only the changes after its start, so these are the ones since the end of the previous one.
void FeedReceiver::start_releases(Instant now, EpochId epoch) {
  enter_epoch(now, epoch);
  on_signal_changed(now, true);
  on_source_changed(now, false);
}

void FeedReceiver::enter_epoch(Instant now, EpochId epoch) {
  if (std::exchange(epoch_, epoch).value_or(epoch) == epoch) return;
  on_epoch_join({});  // The feed may have had any packets and epochs between the windows.
  on_epoch_changed(now, epoch);
}

void FeedReceiver::on_release(Instant now, Instant deadline, std::span<const Packet* const> packets,
                              const MediaKey& key) {
  const auto count_bytes = [](std::span<const Packet* const> part) {
    uint64_t byte_count = 0;
    for (const Packet* packet : part) byte_count += packet->get_payload_size();
    return byte_count;
  };
  if (std::exchange(awaits_first_release_, false)) start_releases(now, packets.front()->get_header().epoch);
  absl::InlinedVector<std::span<const Packet* const>, 4> unread_parts(entries_.size());
  // One thread cannot decrypt and write a keyframe for dozens of outputs within the tolerance of its slot.
  pool_.run_tasks(entries_.size(), [&](size_t index) {
    Entry& entry = entries_[index];
    Destination& destination = *entry.destination;
    const uint64_t previous_count = destination.get_counters().unread_packets;
    if (destination.has_failed()) {
      entry.skipped_packets += packets.size();
      entry.skipped_bytes += count_bytes(packets);
    }
    const std::span<const Packet* const> part = destination.release_packets(now, deadline, packets, key);
    unread_parts[index] =
        part.first(std::min<size_t>(destination.get_counters().unread_packets - previous_count, part.size()));
    if (!part.empty() && !destination.has_ended()) destination.get_delivery().write_timely_packets(now);
  });
  const bool has_had_receiver = std::ranges::any_of(entries_, [](const Entry& entry) {
    const DeliveryCounters& counters = entry.destination->get_counters();
    return counters.released_packets + counters.unwritten_packets > 0;
  });
  auto unread_part = unread_parts.begin();
  for (Entry& entry : entries_) {
    const std::span<const Packet* const> part = *unread_part++;
    // Beside another output, one that no receiver has used yet is a spare.
    if (part.empty() || (has_had_receiver && entry.destination->get_counters().released_packets == 0)) continue;
    entry.unread_packets += part.size();
    entry.unread_bytes += count_bytes(part);
    entry.unread_time = now;
  }
}

void FeedReceiver::on_gap(Instant now, EpochId epoch, SequenceRange range) {
  if (awaits_first_release_ && epoch_) enter_epoch(now, epoch);
  for_each_delivery(false, [&](Delivery& delivery) { delivery.on_gap(now, epoch, range); });
}

void FeedReceiver::on_unknown_tail(Instant now, StreamPosition position) {
  for_each_delivery(false, [&](Delivery& delivery) { delivery.report_unknown_tail(now, position); });
}

void FeedReceiver::on_late_packet(Duration lateness) {
  for_each_delivery(false, [&](Delivery& delivery) { delivery.on_late_packet(lateness); });
}

void FeedReceiver::on_epoch_join(JoinFlags flags) {
  for_each_delivery(false, [&](Delivery& delivery) { delivery.on_epoch_join(flags); });
}

void FeedReceiver::on_epoch_changed(Instant now, EpochId epoch) {
  epoch_ = epoch;
  for_each_delivery(false, [&](Delivery& delivery) { delivery.on_epoch_changed(now, epoch); });
}

void FeedReceiver::on_signal_changed(Instant now, bool has_signal) {
  if (std::exchange(has_signal_, has_signal) == has_signal) return;
  for_each_delivery(true, [&](Delivery& delivery) { delivery.on_signal_changed(now, has_signal); });
}

void FeedReceiver::on_source_changed(Instant now, bool is_silent) {
  if (std::exchange(is_source_silent_, is_silent) == is_silent) return;
  for_each_delivery(true, [&](Delivery& delivery) { delivery.on_source_changed(now, is_silent); });
}

void FeedReceiver::on_suspended(Instant now, const std::string& reason) {
  suspension_reason_ = reason;
  for_each_delivery(true, [&](Delivery& delivery) { delivery.report_suspension(now, reason); });
}

void FeedReceiver::on_resumed(Instant /*now*/) {
  suspension_reason_.clear();
  for_each_delivery(true, [](Delivery& delivery) { delivery.report_resumption(); });
}

absl::InlinedVector<OutputLosses, 4> FeedReceiver::list_output_losses() const {
  absl::InlinedVector<OutputLosses, 4> losses;
  for (const Entry& entry : entries_) {
    const DeliveryCounters& counters = entry.destination->get_counters();
    const uint64_t lost_packets = counters.dropped_packets + entry.skipped_packets;
    // libsrt and librist report only how many packets they have given up.
    const uint64_t mean_bytes = counters.released_bytes / std::max<uint64_t>(counters.released_packets, 1);
    losses.push_back({.blocked_packets = counters.blocked_packets + lost_packets,
                      .late_packets = counters.late_packets,
                      .unwritten_packets = counters.unwritten_packets + lost_packets + entry.unread_packets,
                      .unwritten_bytes = counters.unwritten_bytes + counters.dropped_packets * mean_bytes +
                                         entry.skipped_bytes + entry.unread_bytes,
                      .unread_packets = entry.unread_packets});
  }
  return losses;
}

OutputLosses FeedReceiver::get_output_losses() const { return loss_counter_.combine_losses(list_output_losses()); }

}  // namespace feedrelay
