// The sending end of a link: serves the peer's pulls, earliest slot first, within the rates of its paths.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "transport/connection/connection.h"
#include "transport/link/catch_up_pacer.h"
#include "transport/link/path_set.h"
#include "transport/link/redundancy.h"
#include "transport/link/request_state.h"
#include "transport/link/send_stream.h"
#include "transport/link/service_terms.h"
#include "transport/link/shortage_detector.h"
#include "transport/link/uplink_meter.h"

namespace feedrelay {

class Scheduler;

class LinkSender {
 public:
  using QueueKey = std::pair<Instant, uint64_t>;

  // A peer that is a node may pull any feed. A client may pull only the feed given to set_permitted_feed.
  LinkSender(Instant now, Scheduler& scheduler, Connection& connection);
  ~LinkSender();
  LinkSender(const LinkSender&) = delete;
  LinkSender& operator=(const LinkSender&) = delete;

  // Returns false if `message` is no valid LinkReport.
  bool receive_message(Instant now, size_t path_index, Bytes message);
  void set_permitted_feed(const std::string& feed);
  // As set_permitted_feed, and sets the link's position in the scheduler's order.
  void set_service_terms(Instant now, const ServiceTerms& terms);
  void set_shared_rates(const std::vector<DataRate>& path_rates, DataRate other_demand) {
    paths_.set_shared_rates(path_rates, other_demand);
  }
  bool has_shared_rates() const { return paths_.has_shared_rates(); }
  // The peer is a relay in the region of this gateway, so bandwidth is cheaper than CPU time.
  void set_regional() { is_regional_ = true; }
  // Sends a message of another protocol on the best path.
  void send_message(Bytes message) { connection_.send_message(paths_.get_ranking().front(), message); }

  DataRate get_demand() const { return load_.demand; }
  bool has_live_streams() const { return load_.demand.bytes_per_second > 0; }
  LinkStatus get_status() const;

 private:
  friend class Scheduler;

  // For the scheduler.
  // Sends one batch, or returns false and sets send_deadline_.
  bool send_batch(Instant now, size_t max_packets);
  // Two stages of loading what send_batch reads into the CPU cache, after the link itself.
  void prefetch_members() const;
  void prefetch_buffers() const;
  // Sets next_slot_ if so.
  bool has_work(Instant now) { return find_most_urgent_stream(now, next_slot_) != nullptr; }
  // The slot up to which its fresh packets have been sent, or were skipped in an outage.
  Instant get_frontier() const { return is_queued_ ? std::max(fresh_slot_, next_slot_) : fresh_slot_; }
  // Sends due progress messages and copies.
  void handle_timers(Instant now);
  Instant get_deadline() const;
  // From when on the link has used no more than its feeds' rate and its allowance for repairs and catch-up.
  Instant get_allowance_time() const;
  ServiceRank get_queue_rank() const { return is_reference_ ? ServiceRank{.negated_priority = INT64_MIN} : rank_; }
  void remove_streams_of(const FeedOutput& output);
  // The supply of the feed of `stream` has changed.
  void announce_offer(Instant now, const SendStream& stream);

  // The subscription of a client.
  Audience get_audience() const { return {rank_, is_guaranteed_ || is_shed_ ? 1U : 0U}; }
  void apply_request(Instant now, const FeedRequest& request, const ReportHorizon& horizon, bool is_newest);
  bool may_send_train(Instant now, const SendStream& stream);
  bool keeps_idle_interval(Instant now) const;
  void update_load(Instant now);
  void update_interval(Instant now);
  Duration get_one_way_delay() const { return paths_.get_best_path().get_round_trip() / 2; }
  // One feed on one path, as towards a subscriber.
  bool is_single_stream() const { return streams_.size() == 1 && paths_.get_count() == 1; }
  // Batches, repairs and progress leave together, at the ticks of the feed's output.
  bool follows_ticks() const { return has_time_for_ticks_ && can_append_progress(); }
  size_t get_batch_limit(Instant now, const SendStream& stream, uint8_t path_index, Duration margin) const;
  // True if a progress message should leave with a batch at `now`.
  bool is_progress_due(Instant now) const;
  // When a progress message is sent by itself, unless a batch has carried one.
  Instant get_progress_time() const;
  Duration choose_overload_interval(Instant now) const;
  Duration get_announced_interval() const { return std::max(load_.interval, overload_interval_); }
  // The least time from the last progress message to one that is sent by itself.
  Duration get_probe_delay() const { return last_batch_time_ > last_progress_time_ ? 0s : overload_interval_; }
  SendStream* find_most_urgent_stream(Instant now, Instant& slot);
  bool is_suspended(Instant now, const SendStream& stream) const;
  // True if the peer's next report is overdue by more than the interruption of a healthy path at `delay`.
  bool is_cut_off(Instant now, Duration delay) const;
  bool is_rate_available(Instant now, const SendStream& stream, Instant slot);
  bool can_afford_tag_lists(const Path& path, Duration time_left) const;
  void send_packets(Instant now, uint8_t path_index, std::span<const Packet* const> packets, bool adds_progress);
  bool can_append_progress() const;
  void send_with_copies(Instant now, const Batch& batch, bool adds_progress);
  void count_redundancy(std::span<const Packet* const> packets);
  bool may_protect(Instant now, const SendStream& stream, const Batch& batch, uint8_t path_index) const;
  void protect_batch(Instant now, const SendStream& stream, const Batch& batch, uint8_t path_index);
  void send_progress(Instant now);
  LinkProgress prepare_progress(Instant now, uint8_t path_index);
  std::vector<FeedProgress> describe_streams(Instant now, LinkProgress& progress);

  Scheduler& scheduler_;
  Connection& connection_;
  PathSet paths_;
  LinkLoad load_;
  absl::InlinedVector<std::unique_ptr<SendStream>, 1> streams_;
  RequestState requests_;
  RedundancySender redundancy_;

  CatchUpPacer catch_up_;
  ShortageDetector shortage_;
  TokenBucket pacing_bucket_;
  TokenBucket cap_bucket_;
  TokenBucket rescue_bucket_;

  Duration idle_interval_ = 1s;     // NOLINT(readability-identifier-naming): misread as public.
  Duration usual_idle_interval_{};  // The longest one that the peer has asked for.
  Duration overload_interval_{};    // As the last progress message has announced it, or 0 without an overload.
  Instant last_report_time_;
  Instant query_start_time_ = kNever;  // Since when the link has had queries, and no live stream.
  Instant last_progress_time_ = kLongAgo;
  Instant last_batch_time_ = kLongAgo;
  Instant progress_loss_time_ = kLongAgo;  // When a report last showed that several progress messages were lost.
  Instant send_deadline_ = kNever;
  Instant degraded_since_ = kNever;
  bool is_regional_ = false;
  bool has_report_ = false;
  bool needs_progress_ = false;
  bool has_time_for_ticks_ = false;

  // The scheduler's bookkeeping.
  uint64_t id_;
  ServiceRank rank_;
  bool is_guaranteed_;
  bool is_shed_ = false;
  Instant next_slot_;            // Of the most urgent packet, while the link is queued.
  Instant fresh_slot_ = kNever;  // Of the last fresh packet that was sent.
  Duration slack_floor_{};
  Duration reviewed_margin_{};       // Of its frontier, at the last review.
  Instant service_time_ = kLongAgo;  // When the allowed rate would have sent what the link has sent.
  QueueKey queue_key_;
  Instant blocked_time_ = kLongAgo;              // When the kernel last had no room for its batch.
  Instant blocked_since_ = kNever;               // The first such time in its current backlog.
  Instant enqueue_time_ = kNever;                // Since when it has waited for a turn.
  Instant loss_sample_time_ = kLongAgo;          // The send time up to which loss_ covers the reports.
  Instant loss_sample_receive_time_ = kLongAgo;  // The same on the peer's clock, which leaves out what a queue takes.
  uint64_t loss_sample_bytes_ = 0;               // What the peer had received by then.
  LinkLoss loss_;                                // Without the site.
  // In an experiment with reference sites.
  bool is_reference_ = false;
  bool is_paused_ = false;
  bool is_queued_ = false;
  bool has_backlog_ = false;  // Its last turn has left packets to send.
  bool is_paced_ = false;     // The last batch was cut short by a rate limit, and more packets wait.
  Instant timer_deadline_ = kNever;
};

}  // namespace feedrelay
