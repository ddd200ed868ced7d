// One stream of the load generator: a real Subscriber with its own socket, its site's clock and emulated access link,
// and the subscriptions that are its outputs.
#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "lab/check/output_set.h"
#include "lab/emulator/delay_queue.h"
#include "lab/load/load_setup.h"
#include "lab/load/packet_cache.h"
#include "lab/load/subscription_heap.h"
#include "lab/load/timer_wheel.h"
#include "platform/udp_sender.h"
#include "roles/subscriber/subscriber.h"

namespace feedrelay::lab {

class HostedSubscription;

// What the subscriptions of one thread share.
struct LoadContext {
  explicit LoadContext(const LoadSetup& load_setup);

  // Empties readable_subscriptions. May call run_timers.
  void read_sockets();
  void run_timers();
  void poll_last_receiver();

  const LoadSetup& setup;
  const Plan& plan;
  const ScenarioClock& clock;
  EventLoop loop;
  TimerWheel<HostedSubscription> timers;
  LinkTable links;
  DelayQueue delay_queue;
  PacketCache packet_cache;
  Checker checker;
  // Work with public-key operations. The thread runs it in slices, between releases.
  std::deque<EventLoop::Callback> slow_tasks;
  std::vector<HostedSubscription*> readable_subscriptions;
  // It has received the last batch, and has not been polled since.
  HostedSubscription* last_receiver = nullptr;
  LoadCounters counters;
  UdpSendCounters send_counters;
  std::vector<Datagram> received_datagrams;
  std::vector<Datagram> sent_datagrams;
};

// It must exist for as long as the context's loop runs. Every `now` is true time.
class HostedSubscription final : private Network, private SubscriberListener {
 public:
  // Requests subscription `index`, and keeps the entries of its outputs in `is_admitted` up to date.
  HostedSubscription(LoadContext& context, size_t index, std::span<std::atomic<bool>> is_admitted, Instant now);

  void add_output(Instant now, size_t index);
  // True once the last output has left.
  bool has_finished() const { return outputs_.is_empty(); }

  // Executes a link fault, leave or change_port, and tells the checker of subscription `index`.
  void apply_event(Instant now, size_t index, const PlannedEvent& event);
  // While stalled, the subscriber does not run, and datagrams accumulate as they would in its socket.
  void set_stalled(bool is_stalled);
  void finish(Instant now);

  // For LoadContext::read_sockets. Subscriptions with the same result receive the same pages of an edge's memory.
  std::pair<size_t, size_t> get_source() const { return {planned_.feed, source_node_index_}; }
  void read_socket();

  // For LoadContext::timers.
  void poll_subscriber(Instant now);
  static constexpr size_t kPrefetchStageCount = 3;
  void prefetch_stage(size_t stage) const;
  int64_t timer_tick = TimerWheel<HostedSubscription>::kNoTick;

 private:
  struct Peer {
    RelayAddress address;
    EmulatedRoute inbound_link;
    EmulatedRoute outbound_link;
  };

  void update_admission();
  void open_socket(Instant now);
  void start_subscriber(Instant now);
  void handle_arrival(Instant now, DatagramBatch& batch);
  void deliver_held_batches(Instant now);

  Peer* find_peer(SocketAddress RelayAddress::*member, const SocketAddress& address);
  Instant to_local(Instant now) const;
  bool is_running() const { return subscriber_ && !is_stalled_; }

  void send(const Route& route, std::span<const Datagram> datagrams) override;
  void on_verdict(Instant now, const Verdict& verdict) override;
  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_suspended(Instant now, const std::string& reason) override;
  void on_resumed(Instant now) override;

  LoadContext& context_;
  size_t index_;
  PlannedSubscription planned_;
  std::span<std::atomic<bool>> is_admitted_;
  std::vector<size_t> output_indexes_;
  bool is_stalled_ = false;
  bool is_review_next_ = false;
  size_t source_node_index_ = 0;  // The last node that has sent media.
  UdpSocket socket_;
  std::optional<Watcher> watcher_;

  std::vector<Peer> peers_;
  DelayQueue::ArrivalCallback on_inbound_arrival_;
  DelayQueue::ArrivalCallback on_outbound_arrival_;
  std::vector<DatagramBatch> held_batches_;
  size_t held_datagram_count_ = 0;
  OutputSet outputs_;
  std::optional<Subscriber> subscriber_;
  SubscriptionHeap heap_;
};

}  // namespace feedrelay::lab
