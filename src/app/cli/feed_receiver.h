// One feed of `feedrelay subscribe`: receives it once, and releases it to each of its outputs.
#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <future>
#include <optional>
#include <thread>

#include "app/cli/profile_reloader.h"
#include "media/endpoints/destination.h"
#include "operations/monitoring/node_monitor.h"
#include "platform/client_network.h"
#include "platform/loop_pool.h"
#include "roles/subscriber/output_loss_counter.h"
#include "roles/subscriber/subscriber.h"

namespace feedrelay {

struct DestinationSample {
  DeliveryCounters counters;
  bool lacks_receiver = false;
};

struct FeedSample {
  std::map<uint64_t, DestinationSample> destinations;  // By ID.
  std::vector<std::string> problems;
  std::optional<UnsentReport> interim_report;
  std::string suspension_reason;
  Duration delay{};

  DestinationSample find_destination(uint64_t id) const {
    return destinations.contains(id) ? destinations.at(id) : DestinationSample{};
  }
};

// The threads that release the packets of a site's feeds.
LoopPool::Options create_release_pool_options();

// All descriptors of a FeedReceiver.
struct FeedResources {
  std::unique_ptr<ClientNetwork> network;
  std::unique_ptr<EventLoop> loop;

  static Result<FeedResources> open(const std::vector<std::string>& interfaces);
};

// "The feed's thread" is the one that runs its event loop. From the acceptance to the end, that is one of a pool's.
// Before and after, the feed has a thread of its own, for its first handshakes and for outputs that block as they
// finish. During a release, the pool's other threads may each serve one destination for it. Its owner makes one call at
// a time.
class FeedReceiver final : private SubscriberListener {
 public:
  struct Options {
    SubscriberOptions subscriber;
    bool finishes_outputs_at_end = false;  // Otherwise they stay open for another feed.
    // Is called on the feed's thread after a verdict, the end of a destination, and the end of the feed.
    std::function<void()> on_change;
    // Is called on the feed's thread after a final refusal. If it returns true, the outputs stay open.
    std::function<bool()> has_pending_profile;
  };

  // `monitor` has the feed's state for as long as the receiver exists.
  FeedReceiver(Options options, const Credentials& credentials, const EventWriter& events, FeedResources resources,
               NodeMonitor& monitor, LoopPool& pool);
  ~FeedReceiver() override;

  // Runs `task` while the feed's thread does nothing else, and returns afterwards. `task` must not block.
  void run_task(const EventLoop::Callback& task);
  // The feed's thread uses `destination` from the first call to the second.
  void add_destination(Destination& destination, uint64_t id);
  void remove_destination(Destination& destination);

  // Does nothing after a success.
  Result<> start();
  // A feed that has ended ignores both.
  void apply_profile(const ProfileUpdate& update);
  void set_rank(size_t rank);
  // Ends the subscription. Tasks and samples go on.
  void request_end();
  void request_stop();
  // Stops the thread, and waits for it.
  void join();

  const std::string& get_feed_name() const { return feed_; }
  // From a final refusal or request_end on.
  bool is_ending() const { return is_ending_; }
  // Follows that, or request_stop.
  bool has_ended() const { return has_ended_; }
  // It was refused while a new profile was pending, which may still get the feed. It is set before is_ending.
  bool awaits_profile() const { return awaits_profile_; }
  Verdict get_verdict() const;
  bool was_accepted() const { return was_accepted_; }

  // Before start, and after join.
  void add_unsent_report(const UnsentReport& report) { subscriber_.add_unsent_report(report); }
  const std::vector<UnsentReport>& get_unsent_reports() const { return subscriber_.get_unsent_reports(); }

  // Callable from any thread.
  std::shared_ptr<const FeedSample> get_sample() const { return sampler_.get_latest(); }

 private:
  struct Entry {
    Destination* destination = nullptr;
    uint64_t id = 0;
    bool is_end_reported = false;
    // Released after the failure.
    uint64_t skipped_packets = 0;
    uint64_t skipped_bytes = 0;
    // Released while it had no receiver, and was expected to have one.
    uint64_t unread_packets = 0;
    uint64_t unread_bytes = 0;
    Instant unread_time = kLongAgo;
  };

  void wait_for_acceptance();
  void run_in_pool();
  void start_releases(Instant now, EpochId epoch);
  void enter_epoch(Instant now, EpochId epoch);
  void end_feed();
  Instant poll_outputs(Instant now);
  void finish_outputs();
  void change_entries(const std::function<void()>& change);
  absl::InlinedVector<OutputLosses, 4> list_output_losses() const;
  uint64_t count_missed_packets() const;
  FeedSample create_sample(Instant now);
  // Unless `includes_waiting`, only for those that have started.
  template <class Function>
  void for_each_delivery(bool includes_waiting, const Function& function);

  void on_verdict(Instant now, const Verdict& verdict) override;
  void write_released_packets(Instant now) override { poll_outputs(now); }
  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_unknown_tail(Instant now, StreamPosition position) override;
  void on_late_packet(Duration lateness) override;
  void on_epoch_join(JoinFlags flags) override;
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_source_changed(Instant now, bool is_silent) override;
  void on_suspended(Instant now, const std::string& reason) override;
  void on_resumed(Instant now) override;
  OutputLosses get_output_losses() const override;

  const std::string feed_;
  const bool finishes_outputs_at_end_;
  const std::function<void()> on_change_;
  const std::function<bool()> has_pending_profile_;
  EventWriter events_;
  const FeedResources resources_;
  NodeMonitor& monitor_;
  LoopPool& pool_;
  EventLoop& loop_ = *resources_.loop;
  std::vector<Entry> entries_;
  OutputLossCounter loss_counter_;
  mutable std::mutex verdict_mutex_;  // Guards writes to verdict_, and reads on other threads.
  Verdict verdict_{Decision::kQueued, "no answer yet"};
  // What the outputs have been told. It outlives a subscription, and the one of the next window knows nothing of it.
  std::string suspension_reason_;
  std::optional<EpochId> epoch_;  // Empty before the first release.
  bool has_signal_ = true;
  bool is_source_silent_ = false;
  bool awaits_first_release_ = true;  // Of the current subscription.
  uint64_t missed_count_ = 0;         // At the last sample.
  Instant gap_time_ = kLongAgo;
  Subscriber subscriber_;
  Sampler<FeedSample> sampler_;
  // Both exist from start to end_feed.
  std::optional<HostedNode> hosted_subscriber_;
  std::optional<Poller> delivery_poller_;
  std::atomic<bool> is_ending_ = false;
  std::atomic<bool> is_stop_requested_ = false;
  std::atomic<bool> was_accepted_ = false;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> awaits_profile_ = false;
  std::thread thread_;
};

}  // namespace feedrelay
