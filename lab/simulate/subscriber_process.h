// A simulated subscriber, whose outputs go to their checkers.
#pragma once

#include "lab/check/output_set.h"
#include "lab/simulate/world.h"
#include "roles/subscriber/subscriber.h"

namespace feedrelay::lab {

class SubscriberProcess final : private SubscriberListener {
 public:
  // Requests the subscription.
  SubscriberProcess(World& world, size_t subscription_index, std::vector<NodeContact> gateways);

  Machine& get_machine() { return machine_; }
  // False once the last output has left.
  bool is_running() const { return subscriber_ != nullptr && !has_left_; }
  void add_output(size_t subscription_index) { outputs_.add_output(machine_.get_now(), subscription_index); }
  bool is_admitted(size_t subscription_index) const { return outputs_.is_admitted(subscription_index); }
  // Empty after leave.
  NodeStatus get_status();
  void add_event(size_t subscription_index, const PlannedEvent& event);
  // Ends all outputs. Does nothing the second time.
  void leave();

 private:
  void close_when_stopped();
  void on_verdict(Instant now, const Verdict& verdict) override;
  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_suspended(Instant now, const std::string& reason) override;
  void on_resumed(Instant now) override;

  World& world_;
  Machine& machine_;
  Socket& socket_ = machine_.open_socket();
  OutputSet outputs_;
  const FeedRecord& feed_record_;
  DeliveryLog* log_ = nullptr;  // Set if the nodes keep delivery records.
  std::unique_ptr<Subscriber> subscriber_;
  bool has_left_ = false;
};

}  // namespace feedrelay::lab
