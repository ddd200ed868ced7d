#include "app/cli/feed_receiver.h"

#include <spdlog/spdlog.h>

#include "media/common/write_deadline.h"
#include "platform/real_time_priority.h"
#include "platform/time_slice.h"

namespace feedrelay {
namespace {

// A subscriber is unhealthy for this long after it has missed a packet.
constexpr Duration kGapMemory = 3s;

}  // namespace

FeedReceiver::FeedReceiver(const ClientSetup& setup, SubscriberOptions options, std::unique_ptr<ClientNetwork> network)
    : feed_(options.feed),
      events_(setup.events.add_field("feed", feed_)),
      network_(std::move(network)),
      subscriber_(network_->create_environment(setup.credentials), std::move(options), *this) {}

void FeedReceiver::add_output(size_t index, std::unique_ptr<Output> output, std::string log_prefix) {
  Destination& destination =
      destinations_.emplace_back(index, std::move(log_prefix), std::move(output), events_.add_field("output", index));
  destination.delivery.set_log_prefix(destination.log_prefix);
}

void FeedReceiver::attach_monitor(NodeMonitor& monitor) {
  monitor.add_worker(loop_, network_->get_udp_network(), [this](Instant now) { return subscriber_.get_status(now); });
  sampler_.emplace(loop_, [this](Instant now) { return create_sample(now); });
}

void FeedReceiver::start(std::function<void()> on_end) {
  thread_ = std::thread([this, on_end = std::move(on_end)] {
    receive_feed();
    has_ended_ = true;
    finish_outputs();
    on_end();
    // The samplers go on while other feeds run.
    while (!is_stop_requested_) loop_.run();
  });
}

void FeedReceiver::apply_profile(const ProfileUpdate& update) {
  loop_.post([this, update](Instant now) {
    subscriber_.replace_gateways(now, update.gateways);
    if (update.credentials) subscriber_.replace_credentials(now, *update.credentials);
  });
}

void FeedReceiver::request_stop() {
  is_stop_requested_ = true;
  loop_.stop();
}

ExitStatus FeedReceiver::join() {
  thread_.join();
  if (std::ranges::any_of(destinations_, &Destination::has_failed)) return ExitStatus::kFailure;
  return verdict_.is_final_refusal() ? ExitStatus::kRefused : ExitStatus::kSuccess;
}

void FeedReceiver::receive_feed() {
  const HostedNode hosted_subscriber(loop_, network_->get_udp_network(), subscriber_);
  // After the subscriber's poller, so that it writes in the same iteration what the subscriber releases.
  const Poller delivery_poller(loop_, [this](Instant now) { return poll_outputs(now); });
  request_short_time_slice();
  WriteDeadline::prepare_thread();
  loop_.run();
  watchdog_.reset();
  subscriber_.close();
  subscriber_.poll(read_monotonic_clock());
}

Instant FeedReceiver::poll_outputs(Instant now) {
  Instant deadline = kNever;
  for (Destination& destination : destinations_) {
    if (destination.has_failed) continue;
    deadline = std::min(deadline, destination.delivery.poll(now));
    if (destination.delivery.get_result()) continue;
    destination.delivery.finish(now);
    record_failure(destination, destination.delivery.get_result().error());
  }
  if (std::ranges::all_of(destinations_, &Destination::has_failed)) loop_.stop();
  if (destinations_.size() > 1) loss_counter_.review(now, list_output_losses());
  return deadline;
}

void FeedReceiver::finish_outputs() {
  for_each_delivery([](Delivery& delivery) { delivery.flush_queue(read_monotonic_clock()); });
  for (Destination& destination : destinations_) {
    if (destination.has_failed) continue;
    destination.delivery.finish(read_monotonic_clock());
    if (const Result<>& written = destination.delivery.get_result(); !written)
      record_failure(destination, written.error());
  }
}

void FeedReceiver::record_failure(Destination& destination, const Error& error) {
  destination.has_failed = true;
  destination.events.write_event("output_failed", {{"reason", error.message}});
  report_failure(ExitStatus::kFailure, {destination.log_prefix + error.message});
}

FeedSample FeedReceiver::create_sample(Instant now) {
  FeedSample sample;
  uint64_t missed_count = 0;
  for (const Destination& destination : destinations_) {
    const DeliveryCounters& counters = sample.counters[destination.index] = destination.delivery.get_counters();
    missed_count += counters.gap_packets + counters.dropped_packets;
    if (destination.has_failed) sample.problems.push_back(fmt::format("output {} has failed", destination.index));
    if (now - destination.unread_time < kGapMemory)
      sample.problems.push_back(fmt::format("output {} has no receiver", destination.index));
  }
  sample.interim_report = subscriber_.create_interim_report();
  if (std::exchange(missed_count_, missed_count) != missed_count) gap_time_ = now;
  if (verdict_.decision != Decision::kAccepted)
    sample.problems.push_back("the subscription is not accepted: " + verdict_.reason);
  if (now - gap_time_ < kGapMemory) sample.problems.emplace_back("the output has just missed packets");
  if (!suspension_reason_.empty()) sample.problems.push_back("the subscription is suspended: " + suspension_reason_);
  return sample;
}

template <class Function>
void FeedReceiver::for_each_delivery(const Function& function) {
  for (Destination& destination : destinations_) {
    if (!destination.has_failed) function(destination.delivery);
  }
}

void FeedReceiver::on_verdict(Instant /*now*/, const Verdict& verdict) {
  verdict_ = verdict;
  events_.write_verdict(feed_, verdict);
  if (verdict.is_final_refusal()) loop_.stop();
  if (verdict.decision != Decision::kAccepted || watchdog_) return;
  // Only now, because the first handshakes would hold a core against the releases of other subscribers.
  spdlog::info("feed \"{}\" is released at {} priority", feed_, request_real_time_priority() ? "real-time" : "normal");
  watchdog_.emplace(loop_.get_sleep_state(), [this] { loop_.post([](Instant) {}); });
}

void FeedReceiver::on_release(Instant now, Instant deadline, std::span<const Packet* const> packets,
                              const MediaKey& key) {
  const auto count_bytes = [&](size_t packet_count) {
    uint64_t byte_count = 0;
    for (const Packet* packet : packets.first(packet_count)) byte_count += packet->get_payload_size();
    return byte_count;
  };
  absl::InlinedVector<size_t, 4> unread_counts;
  bool has_had_receiver = false;
  for (Destination& destination : destinations_) {
    const DeliveryCounters& counters = destination.delivery.get_counters();
    const uint64_t previous_count = counters.unread_packets;
    if (destination.has_failed) {
      destination.skipped_packets += packets.size();
      destination.skipped_bytes += count_bytes(packets.size());
    } else {
      destination.delivery.on_release(now, deadline, packets, key);
    }
    unread_counts.push_back(std::min<size_t>(counters.unread_packets - previous_count, packets.size()));
    has_had_receiver |= counters.released_packets + counters.unwritten_packets > 0;
  }
  auto unread_count = unread_counts.begin();
  for (Destination& destination : destinations_) {
    const size_t count = *unread_count++;
    // Beside another output, one that no receiver has used yet is a spare.
    if (count == 0 || (has_had_receiver && destination.delivery.get_counters().released_packets == 0)) continue;
    destination.unread_packets += count;
    destination.unread_bytes += count_bytes(count);
    destination.unread_time = now;
  }
}

void FeedReceiver::on_gap(Instant now, EpochId epoch, SequenceRange range) {
  for_each_delivery([&](Delivery& delivery) { delivery.on_gap(now, epoch, range); });
}

void FeedReceiver::on_late_packet(Duration lateness) {
  for_each_delivery([&](Delivery& delivery) { delivery.on_late_packet(lateness); });
}

void FeedReceiver::on_epoch_join(JoinFlags flags) {
  for_each_delivery([&](Delivery& delivery) { delivery.on_epoch_join(flags); });
}

void FeedReceiver::on_epoch_changed(Instant now, EpochId epoch) {
  for_each_delivery([&](Delivery& delivery) { delivery.on_epoch_changed(now, epoch); });
}

void FeedReceiver::on_signal_changed(Instant now, bool has_signal) {
  for_each_delivery([&](Delivery& delivery) { delivery.on_signal_changed(now, has_signal); });
}

void FeedReceiver::on_source_changed(Instant now, bool is_silent) {
  for_each_delivery([&](Delivery& delivery) { delivery.on_source_changed(now, is_silent); });
}

void FeedReceiver::on_suspended(Instant now, const std::string& reason) {
  suspension_reason_ = reason;
  for_each_delivery([&](Delivery& delivery) { delivery.report_suspension(now, reason); });
}

void FeedReceiver::on_resumed(Instant /*now*/) {
  suspension_reason_.clear();
  for_each_delivery([](Delivery& delivery) { delivery.report_resumption(); });
}

absl::InlinedVector<OutputLosses, 4> FeedReceiver::list_output_losses() const {
  absl::InlinedVector<OutputLosses, 4> losses;
  for (const Destination& destination : destinations_) {
    const DeliveryCounters& counters = destination.delivery.get_counters();
    const uint64_t lost_packets = counters.dropped_packets + destination.skipped_packets;
    // libsrt and librist report only how many packets they have given up.
    const uint64_t mean_bytes = counters.released_bytes / std::max<uint64_t>(counters.released_packets, 1);
    losses.push_back({.blocked_packets = counters.blocked_packets + lost_packets,
                      .late_packets = counters.late_packets,
                      .unwritten_packets = counters.unwritten_packets + lost_packets + destination.unread_packets,
                      .unwritten_bytes = counters.unwritten_bytes + counters.dropped_packets * mean_bytes +
                                         destination.skipped_bytes + destination.unread_bytes,
                      .unread_packets = destination.unread_packets});
  }
  return losses;
}

OutputLosses FeedReceiver::get_output_losses() const { return loss_counter_.combine_losses(list_output_losses()); }

}  // namespace feedrelay
