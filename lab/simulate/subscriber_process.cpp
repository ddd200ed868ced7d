#include "lab/simulate/subscriber_process.h"

#include <spdlog/spdlog.h>

namespace feedrelay::lab {

SubscriberProcess::SubscriberProcess(World& world, size_t subscription_index, std::vector<NodeContact> gateways)
    : world_(world),
      machine_(world.add_machine({Host::Kind::kSubscriber, subscription_index},
                                 fmt::format("subscriber-{}", subscription_index),
                                 world.plan.subscriptions[subscription_index].clock)),
      outputs_(machine_.get_shard().get_checker()) {
  add_output(subscription_index);
  const PlannedSubscription& subscription = world.plan.subscriptions[subscription_index];
  const Identity identity = Plan::make_viewer_identity(fmt::format("rights-holder-{}", subscription.rights_holder));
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
  if (event.is_link_fault()) world_.cluster.add_subscription_fault(event, machine_.get_host().index);
  if (event.action == Action::kChangePort) machine_.rebind_ports();
  if (outputs_.is_empty()) leave();
}

void SubscriberProcess::leave() {
  if (!subscriber_) return;
  machine_.enter();
  if (!machine_.is_paused()) subscriber_->close();
  outputs_.finish(machine_.get_now());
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
}

void SubscriberProcess::on_gap(Instant /*now*/, EpochId epoch, SequenceRange range) {
  spdlog::debug("lab: gap [{}, {})", range.begin, range.end);
  outputs_.on_gap(machine_.get_now(), epoch, range);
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
