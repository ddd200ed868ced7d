// One feed of `feedrelay subscribe`: receives it once, and releases it to each of its outputs.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <list>
#include <optional>
#include <thread>

#include "app/cli/client_setup.h"
#include "app/cli/command.h"
#include "app/cli/profile_reloader.h"
#include "media/endpoints/delivery.h"
#include "operations/monitoring/node_monitor.h"
#include "platform/client_network.h"
#include "platform/thread_watchdog.h"
#include "roles/subscriber/output_loss_counter.h"
#include "roles/subscriber/subscriber.h"

namespace feedrelay {

struct FeedSample {
  std::map<size_t, DeliveryCounters> counters;  // By the index of the --output option.
  std::vector<std::string> problems;
  std::optional<UnsentReport> interim_report;
};

// Each has a thread of its own, so that a handshake or a catch-up never delays the releases of another feed.
class FeedReceiver final : private SubscriberListener {
 public:
  FeedReceiver(const ClientSetup& setup, SubscriberOptions options, std::unique_ptr<ClientNetwork> network);

  // Both precede start. `index` is that of the --output option.
  void add_output(size_t index, std::unique_ptr<Output> output, std::string log_prefix);
  void attach_monitor(NodeMonitor& monitor);

  // Calls `on_end` on the new thread, after a final refusal, the failure of all outputs, or request_stop.
  void start(std::function<void()> on_end);
  // These two are callable from any thread. A feed that has ended ignores the update.
  void apply_profile(const ProfileUpdate& update);
  bool has_ended() const { return has_ended_; }
  void request_stop();
  // Follows request_stop. The status is kFailure if any output has failed.
  ExitStatus join();

  // Before start, and after join.
  void add_unsent_report(const UnsentReport& report) { subscriber_.add_unsent_report(report); }
  const std::vector<UnsentReport>& get_unsent_reports() const { return subscriber_.get_unsent_reports(); }

  // Callable from any thread, after attach_monitor.
  FeedSample get_sample() const { return *sampler_->get_latest(); }

 private:
  struct Destination {
    size_t index;
    std::string log_prefix;
    std::unique_ptr<Output> output;
    EventWriter events;
    Delivery delivery{*output, events};
    bool has_failed = false;
    // Released after the failure.
    uint64_t skipped_packets = 0;
    uint64_t skipped_bytes = 0;
    // Released while it had no receiver, and was expected to have one.
    uint64_t unread_packets = 0;
    uint64_t unread_bytes = 0;
    Instant unread_time = kLongAgo;

    Destination(size_t output_index, std::string prefix, std::unique_ptr<Output> opened_output, EventWriter writer)
        : index(output_index),
          log_prefix(std::move(prefix)),
          output(std::move(opened_output)),
          events(std::move(writer)) {}
  };

  void receive_feed();
  Instant poll_outputs(Instant now);
  void finish_outputs();
  static void record_failure(Destination& destination, const Error& error);
  absl::InlinedVector<OutputLosses, 4> list_output_losses() const;
  FeedSample create_sample(Instant now);
  template <class Function>
  void for_each_delivery(const Function& function);

  void on_verdict(Instant now, const Verdict& verdict) override;
  void write_released_packets(Instant now) override { poll_outputs(now); }
  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_late_packet(Duration lateness) override;
  void on_epoch_join(JoinFlags flags) override;
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_source_changed(Instant now, bool is_silent) override;
  void on_suspended(Instant now, const std::string& reason) override;
  void on_resumed(Instant now) override;
  OutputLosses get_output_losses() const override;
  uint32_t get_host_id() const override { return host_id_; }

  std::string feed_;
  uint32_t host_id_ = static_cast<uint32_t>(read_monotonic_clock_id());
  EventWriter events_;
  std::unique_ptr<ClientNetwork> network_;
  EventLoop loop_;
  std::list<Destination> destinations_;
  OutputLossCounter loss_counter_;
  Verdict verdict_{Decision::kQueued, "no answer yet"};
  std::string suspension_reason_;
  uint64_t missed_count_ = 0;  // At the last sample.
  Instant gap_time_ = kLongAgo;
  Subscriber subscriber_;
  std::optional<Sampler<FeedSample>> sampler_;
  std::optional<ThreadWatchdog> watchdog_;
  std::atomic<bool> is_stop_requested_ = false;
  std::atomic<bool> has_ended_ = false;
  std::thread thread_;
};

}  // namespace feedrelay
