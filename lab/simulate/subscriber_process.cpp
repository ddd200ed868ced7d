#include "lab/simulate/subscriber_process.h"

#include <spdlog/spdlog.h>

namespace feedrelay::lab {
namespace {

constexpr Duration kStopCheckInterval = 20ms;

}  // namespace

SubscriberProcess::SubscriberProcess(World& world, size_t subscription_index, std::vector<NodeContact> gateways)
    : world_(world),
      machine_(world.add_machine({Host::Kind::kSubscriber, subscription_index},
                                 fmt::format("subscriber-{}", subscription_index),
                                 world.plan.subscriptions[subscription_index].clock)),
      outputs_(machine_.get_shard().get_checker()),
      feed_record_(world.record.get_feed(world.plan.subscriptions[subscription_index].feed)) {
  add_output(subscription_index);
  const PlannedSubscription& subscription = world.plan.subscriptions[subscription_index];
  if (!world.record_hosts.empty()) {
    log_ = &world.delivery_logs[subscription_index];
    log_->client = machine_.get_name();
  }
  const Identity identity = Plan::make_viewer_identity(
      log_ != nullptr ? log_->client : fmt::format("rights-holder-{}", subscription.rights_holder));
  subscriber_ = std::make_unique<Subscriber>(world.make_environment(machine_, socket_, identity),
                                             world.sites.create_options(subscription_index, std::move(gateways)),
                                             static_cast<SubscriberListener&>(*this));
  socket_.attach_node(*subscriber_);
}

NodeStatus SubscriberProcess::get_status() {
  return subscriber_ ? subscriber_->get_status(machine_.enter()) : NodeStatus{};
}

void SubscriberProcess::add_event(size_t subscription_index, const PlannedEvent& event) {
  outputs_.add_event(machine_.get_now(), subscription_index, event);
  if (log_ != nullptr) log_->event_ids.push_back(event.id);
  if (event.is_link_fault()) world_.cluster.add_subscription_fault(event, machine_.get_host().index);
  if (event.action == Action::kChangePort) machine_.rebind_ports();
  if (outputs_.is_empty()) leave();
}

void SubscriberProcess::leave() {
  if (std::exchange(has_left_, true)) return;
  const Instant now = machine_.enter();
  // Only the delivery records depend on the acknowledgement for which stop waits.
  if (!machine_.is_paused() && log_ != nullptr) subscriber_->stop(now);
  if (log_ != nullptr) log_->end_time = machine_.get_now();
  if (subscriber_->is_stopping()) socket_.request_poll();
  close_when_stopped();
  outputs_.finish(machine_.get_now());
}

void SubscriberProcess::close_when_stopped() {
  if (subscriber_->is_stopping())
    return world_.cluster.schedule_task(machine_.get_now() + kStopCheckInterval, [this] { close_when_stopped(); });
  if (!machine_.is_paused()) subscriber_->close();
  if (log_ != nullptr) log_->has_sent_final_report = !machine_.is_paused() && subscriber_->get_unsent_reports().empty();
  subscriber_.reset();
  machine_.close_sockets();
}

void SubscriberProcess::on_verdict(Instant /*now*/, const Verdict& verdict) {
  spdlog::debug("lab: verdict {} {}", static_cast<int>(verdict.decision), verdict.reason);
  outputs_.on_verdict(machine_.get_now(), verdict);
}

void SubscriberProcess::on_release(Instant /*now*/, Instant /*deadline*/, std::span<const Packet* const> packets,
                                   const MediaKey& key) {
  socket_.get_cpu().charge(machine_.get_now(), kPayload, packets.size());
  outputs_.on_release(machine_.get_now(), packets, key);
  if (log_ == nullptr) return;
  log_->released_packets += packets.size();
  for (const Packet* packet : packets) {
    log_->released_bytes += packet->get_payload_size();
    const PacketHeader& header = packet->get_header();
    if (const auto index = feed_record_.find_packet(header.epoch, header.sequence))
      log_->released_indexes.add({*index, *index + 1});
  }
}

void SubscriberProcess::on_gap(Instant /*now*/, EpochId epoch, SequenceRange range) {
  spdlog::debug("lab: gap [{}, {})", range.begin, range.end);
  outputs_.on_gap(machine_.get_now(), epoch, range);
  if (log_ != nullptr) log_->gap_packets += range.get_size();
}

void SubscriberProcess::on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) {
  spdlog::debug("lab: epoch_changed");
  outputs_.on_epoch_changed(machine_.get_now());
}

void SubscriberProcess::on_signal_changed(Instant /*now*/, bool has_signal) {
  spdlog::debug("lab: {}", has_signal ? "signal_restored" : "signal_lost");
  outputs_.on_signal_changed(machine_.get_now(), has_signal);
}

void SubscriberProcess::on_suspended(Instant /*now*/, const std::string& reason) {
  spdlog::debug("lab: suspended ({})", reason);
  outputs_.on_suspended(machine_.get_now(), reason);
}

void SubscriberProcess::on_resumed(Instant /*now*/) {
  spdlog::debug("lab: resumed");
  outputs_.on_resumed(machine_.get_now());
}

}  // namespace feedrelay::lab
