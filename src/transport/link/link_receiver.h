// The receiving end of a link: measures its paths, sends its pulls' reports, and judges the upstream's health.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/feed/feed.h"
#include "transport/connection/connection.h"
#include "transport/link/clock_estimator.h"
#include "transport/link/credit.h"
#include "transport/link/feed_pull.h"
#include "transport/link/flap_damper.h"
#include "transport/link/interruption_budget.h"
#include "transport/link/link_status.h"
#include "transport/link/loss_check.h"
#include "transport/link/parity.h"
#include "transport/link/reorder_filter.h"
#include "transport/link/train_meter.h"

namespace feedrelay {

class LinkReceiver final : public FeedSource, public MediaFilter {
 public:
  // While the link pulls nothing, it is probed every `idle_interval`.
  LinkReceiver(std::string peer_name, size_t path_count, Duration delay, Duration idle_interval);

  // Starts over on `connection`, which is established, or on none. The pulls stay.
  void attach(Instant now, Connection* connection);
  void set_timing(Duration delay, Duration idle_interval);
  // A subscriber learns the delay and the bitrate from its edge; a relay has its own configuration.
  void adopt_feed_parameters() { adopts_feed_parameters_ = true; }
  // A publisher has one epoch. Each further one would cost every node and subscriber of the feed an extra message.
  void set_permitted_epoch(EpochId epoch, std::optional<EpochId> previous = {}, std::vector<EpochId> earlier = {}) {
    earlier.insert(earlier.end(), {epoch, previous.value_or(epoch)});
    permitted_epochs_ = std::move(earlier);
  }
  // Follows attach. See ClockEstimator::set_prior_estimates.
  void set_prior_clock_estimates(std::vector<ClockEstimate> estimates) {
    clock_.set_prior_estimates(std::move(estimates));
  }
  std::optional<ClockEstimate> get_clock_estimate(Instant now) const { return clock_.get_estimate(now); }
  // For a link between relays, where each needless move opens the feed on another gateway. A stall, as
  // in InterruptionBudget, and the catch-up after it then cause no lasting hold-down.
  void tolerate_stalls() { tolerates_stalls_ = true; }
  Duration get_longest_stall(Instant now) const { return interruptions_.get_longest_stall(now, delay_); }
  // A silence of up to `duration` is no failure while it is within the link's InterruptionBudget, unless a feed of
  // the link was late when it began. Call it regularly.
  void set_stall_timeout(Instant now, Duration duration);
  void set_damping(bool damps) { damps_ = damps; }
  void set_in_large_mesh(bool is_in_large_mesh) { is_in_large_mesh_ = is_in_large_mesh; }
  // While control messages may be what overloads the upstream or the network, the link waits longer for answers, and
  // neither asks for frequent probes nor repeats its reports quickly.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }
  // The upstream shares a host with many others, which all stall together. Repetitions then back off from the first on.
  void set_on_shared_host(bool is_on_shared_host) { is_on_shared_host_ = is_on_shared_host; }
  // This end competes for cores. The time for which a message waits in its socket is then no delay of the path.
  void set_competing(bool is_competing) { is_competing_ = is_competing; }
  // A dormant link sends no reports, so its upstream stops probing it. It is not polled, and its health is unknown.
  void set_dormant(Instant now, bool is_dormant);
  bool is_dormant() const { return is_dormant_; }
  // While `is_limited`, and for a failure timeout afterwards, this end takes less than its feeds need. Their lag and
  // their loss then do not count against the link.
  void set_receiver_limited(Instant now, bool is_limited);
  // Limits the credit of all paths together.
  void set_site_rate(DataRate rate) { site_rate_ = rate; }
  // How many pulls have begun, changed or ended since the last call.
  size_t take_pull_change_count() { return std::exchange(pull_change_count_, 0); }

  const std::string& get_peer_name() const override { return peer_name_; }
  SourceState get_state(Instant now, const Feed& feed) const override;
  void set_pull(Instant now, Feed& feed, const Pull& pull) override;
  void renew_pulls() override { keepalive_time_ = kLongAgo; }
  // Returns true once after a message has changed what get_state returns.
  bool take_news() { return std::exchange(has_news_, false); }
  bool has_unanswered_pull() const { return !std::ranges::all_of(pulls_, &FeedPull::is_answered); }

  // Sends a message of another protocol, on the path that was heard last.
  void send_message(Bytes message);

  // Returns false if `message` is no valid LinkProgress, or if an impossible epoch in it had to be ignored.
  bool receive_message(Instant now, size_t path_index, Bytes message);
  // Drops duplicate and expired packets, which still count as received on the path.
  std::span<const Datagram> filter_media(Instant now, size_t path_index, std::span<const Datagram> datagrams) override;
  // Returns how many packets were new to their feeds.
  size_t receive_media(Instant now, size_t path_index, std::span<const Packet* const> packets);
  Instant poll(Instant now);

  // The upstream is healthy until this time: it is heard, and it hears this end.
  Instant get_failure_time() const;
  bool is_healthy(Instant now) const { return get_input_time(now) < get_failure_time(); }
  // True once a progress message on the current connection has echoed a report.
  bool is_confirmed() const { return clock_.get_offset().has_value(); }
  // False once a progress message is overdue, which is well before the link counts as failed.
  bool is_responsive(Instant now) const {
    return get_input_time(now) - last_heard_time_ < progress_interval_ * 5 / 2 + 10ms;
  }
  // This end was not running for `lateness`, so what the upstream sent meanwhile may still wait in the socket.
  void excuse_silence(Instant now, Duration lateness);
  // The upstream is known to be up, but could not reach this end until now. Renews the pulls.
  void restart_timeouts(Instant now);
  // The clock of every timeout that waits for the upstream: `now`, less the time for which this node's input has
  // waited.
  Instant get_input_time(Instant now) const {
    return network_ != nullptr ? std::min(now, network_->get_input_time()) : now;
  }
  Instant get_last_heard_time() const { return last_heard_time_; }
  // How far the round trip exceeds the shortest one on this connection.
  Duration get_queue_delay() const { return round_trip_ - std::min(round_trip_, min_round_trip_); }
  // The longest time by which a live pull is behind what the upstream holds.
  Duration get_lag() const;
  Duration get_round_trip() const { return round_trip_; }
  // The media that the upstream has sent on this connection, and that has not arrived.
  uint64_t get_lost_bytes() const;
  // Towards this end, on the path where it is shortest. A longer route does not count.
  Duration get_inbound_queue_delay() const;
  // True if the last progress message has announced Scheduler::has_double_ticks.
  bool has_double_ticks() const;
  bool has_gateway_shortage() const { return has_gateway_shortage_; }
  Instant get_lossy_time() const { return loss_check_.get_lossy_time(); }
  LinkCondition get_condition() const { return condition_; }
  Duration get_delay() const { return delay_; }
  // The sum of the live pulls' rates, less what the link has recently left unused. Call it regularly.
  DataRate measure_load(Instant now);
  LinkStatus get_status(Instant now) const;

 private:
  struct InboundPath {
    std::optional<Echo> last_progress;
    Instant progress_arrival_time;  // Of last_progress, before Network::get_batching_wait.
    Duration settle_time{};
    PathCounts counts;         // Running.
    PathCounts echoed_counts;  // At last_progress.
    Instant last_echoed_time = kLongAgo;
    Instant arrival_time = kNever;
    Instant interruption_time = kLongAgo;  // When the last interruption ended that does not count as loss.
    Duration outbound_transit{};
    Duration outbound_wait{};  // The part of outbound_transit that was spent in the upstream's socket.
    Duration min_inbound_transit = Duration::max();
    uint16_t loss_history = 0;  // One bit per progress message.
    ReorderFilter reorder_filter;
    Duration queue_delay{};       // Of the last progress message.
    Instant input_time = kNever;  // When that message reached the socket, or earlier.
    CreditIssuer credit_issuer;
    Instant media_time = kLongAgo;
    PathStatus status;
  };

  FeedPull* find_pull(const std::string& feed);
  size_t find_pull_index(const Feed& feed) const;
  bool has_small_mtu() const;
  // As in SourceState.
  int count_lossy_probes() const;
  bool is_narrow() const { return last_heard_time_ - narrow_time_ < delay_; }
  // The silence after which this upstream is expected to return, or 0.
  Duration get_expected_stall() const;
  bool is_held_down(Instant now) const;
  void update_dampers(Instant now);
  bool is_changing_path(Instant now) const;
  void mark_heard(Instant now);
  InboundPath& record_arrival(Instant now, size_t path_index);
  size_t insert_packets(Instant now, Feed& feed, std::span<const Packet* const> packets);
  void measure_path(Instant now, size_t path_index, const LinkProgress& progress);
  DataRate get_site_rate(Instant now, const InboundPath& path) const;
  void issue_credit(Instant now, InboundPath& path, const LinkProgress& progress);
  size_t remove_impossible_epochs(Instant now, FeedProgress& progress);
  std::optional<FeedRequest> apply_progress(Instant now, const FeedProgress& progress, Instant send_time,
                                            bool is_renewing);
  FeedPull::LinkContext get_pull_context() const;
  void send_report(Instant now, size_t path_index, std::vector<FeedRequest> entries);
  void send_keepalive(Instant now);
  bool is_idle() const;
  Duration get_keepalive_period() const;
  Instant get_overdue_time() const;
  Duration get_requested_interval(Instant now) const;
  Duration get_overload_interval() const;
  Instant get_next_repetition_time() const;

  std::string peer_name_;
  Connection* connection_ = nullptr;
  const Network* network_ = nullptr;  // Of the last connection.
  Duration delay_;
  Duration idle_interval_;
  bool adopts_feed_parameters_ = false;
  std::vector<EpochId> permitted_epochs_;  // Empty if all are.
  std::optional<EpochId> parent_epoch_;    // The only other epoch that the peer may truncate in the history.

  absl::InlinedVector<FeedPull, 1> pulls_;
  std::vector<std::string> cancelled_feeds_;
  absl::flat_hash_map<EpochId, Feed*> feeds_by_epoch_;

  absl::InlinedVector<InboundPath, 1> paths_;
  ClockEstimator clock_;
  ParityDecoder parity_decoder_;
  Duration round_trip_{};
  Duration progress_interval_{};
  LinkCondition condition_ = LinkCondition::kGood;
  TrainMeter train_;
  LossCheck loss_check_;
  Instant interruption_time_ = kLongAgo;  // When the last silence of all paths ended.
  InterruptionBudget interruptions_;      // Empty without tolerates_stalls_.
  Duration stall_timeout_{};
  FlapDamper damper_;
  FlapDamper overload_damper_;
  bool tolerates_stalls_ = false;
  bool damps_ = true;
  bool is_in_large_mesh_ = false;
  bool has_gateway_shortage_ = false;
  bool is_throttled_ = false;
  bool is_on_shared_host_ = false;
  bool is_competing_ = false;
  bool is_dormant_ = false;
  bool is_receiver_limited_ = false;
  Instant queue_time_ = kLongAgo;  // When a progress message last showed a queue on every path.
  bool has_news_ = false;
  size_t pull_change_count_ = 0;
  uint32_t pull_count_ = 0;
  Duration min_round_trip_ = Duration::max();
  Duration active_time_{};
  uint64_t media_bytes_ = 0;
  DataRate demand_;  // Of the live pulls.
  DataRate site_rate_ = kUnlimitedRate;
  Instant narrow_time_ = kLongAgo;
  Instant overload_time_ = kLongAgo;  // When the upstream last reported kOverloaded.
  Instant overload_start_ = kNever;   // Since when it has done so in every message.
  Instant delivery_failure_time_ = kLongAgo;
  Instant receiver_limit_time_ = kLongAgo;

  Instant load_window_start_ = kLongAgo;
  uint64_t load_window_bytes_ = 0;
  DataRate load_window_demand_;
  DataRate unused_demand_;

  Instant last_heard_time_ = kLongAgo;
  Instant first_pull_time_ = kLongAgo;    // When the link last went from idle to pulling.
  Instant first_unechoed_time_ = kNever;  // Of the oldest report that no later progress message has echoed.
  Instant known_failure_time_ = kNever;   // A change of the pulls changes the timeouts, but does not undo a failure.
  Instant pull_change_time_;
  Instant recovery_time_ = kNever;
  Instant report_time_ = kLongAgo;
  Instant keepalive_time_ = kLongAgo;  // When the pulls were last renewed.
};

}  // namespace feedrelay
