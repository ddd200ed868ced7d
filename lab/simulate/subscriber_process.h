// A simulated subscriber, whose output goes to the checker.
#pragma once

#include "lab/simulate/world.h"
#include "node/subscriber.h"

namespace feedrelay::lab {

class SubscriberProcess final : private SubscriberListener {
 public:
  // Requests the subscription.
  SubscriberProcess(World& world, size_t subscription_index, std::vector<NodeContact> gateways);

  Machine& get_machine() { return machine_; }
  bool is_admitted() const { return subscriber_ && checker_.is_accepted(); }
  // Empty after leave.
  NodeStatus get_status();
  void add_event(const PlannedEvent& event);
  // Does nothing the second time.
  void leave();

 private:
  void on_verdict(Instant now, const Verdict& verdict) override;
  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_suspended(Instant now, const std::string& reason) override;
  void on_resumed(Instant now) override;

  World& world_;
  Machine& machine_;
  SubscriptionChecker checker_;
  std::unique_ptr<Subscriber> subscriber_;
};

}  // namespace feedrelay::lab
