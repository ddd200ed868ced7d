// Divides one subscription's time into spans of delivery and of gaps, finds each gap's cause, and encodes the reports.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/feed/feed.h"
#include "roles/protocol/report_resender.h"
#include "roles/subscriber/suspension.h"
#include "transport/link/feed_source.h"

namespace feedrelay {

// Totals of the packets that a subscription's outputs did not get.
struct OutputLosses {
  uint64_t blocked_packets = 0;
  uint64_t late_packets = 0;  // Including those of on_late_packet.
  // Of the packets of on_release, those that an output has dropped or still queues.
  uint64_t unwritten_packets = 0;
  uint64_t unwritten_bytes = 0;
  uint64_t unread_packets = 0;  // An output had no receiver for them.
};

// The receiver of early releases lacks, or may lack, packets of these slots.
struct OutputFault {
  DeliveryState state = DeliveryState::kReceiverLink;
  Instant first_slot;
  Instant last_slot;
  uint64_t packet_count = 0;  // Those that it is known to lack.
};

struct OutputEnd {
  Instant slot;                        // The receiver has output nothing after it.
  std::string_view disconnect_reason;  // Empty if the subscription has ended. Otherwise the receiver may return.
};

class OutputListener : public SuspensionListener {
 public:
  virtual OutputLosses get_output_losses() const { return {}; }
  // EarlyRelease::lead, if the subscriber runs inside an edge. Its host and its link are then the network's.
  virtual std::optional<Duration> get_release_lead() const { return std::nullopt; }
  virtual std::vector<OutputFault> take_output_faults() { return {}; }
  // The final report follows.
  virtual std::optional<OutputEnd> finish_output(Instant /*now*/) { return std::nullopt; }
  // For DeliveryReport::host_id.
  virtual uint32_t get_host_id() const { return 0; }
};

// A filter in front of the subscription's listener. It changes no event. With early releases, a packet's moment is
// its slot less their lead.
class DeliveryReporter final : public SuspensionListener {
 public:
  // `subscription_id` is random.
  DeliveryReporter(const Feed& feed, uint64_t subscription_id, OutputListener& listener)
      : feed_(feed), subscription_id_(subscription_id), listener_(listener) {}

  // The subscriber runs `lateness` after its deadline. Call it before any release at `now`.
  void note_lateness(Instant now, Duration lateness) {
    if (lateness > feed_.get_parameters().delay / 5) stall_time_ = now;
  }
  // The site withholds the feed, because its host lacks CPU time.
  void note_host_shortage(Instant now) { stall_time_ = now; }
  // Call it for each established link to an edge, before each call of poll.
  void note_link(Instant now, const FeedSource& link, bool is_current);
  // Call it several times a second from the acceptance on. Returns a message for the current edge, or for any edge if
  // there is none.
  std::optional<Buffer> poll(Instant now);
  // Returns false unless `message` is an acknowledgement for this subscription.
  bool receive_message(Bytes message);
  // An edge has closed its link because the certificate is revoked or has expired.
  void note_rejection(Instant now);
  // The last result of poll has been sent to an edge.
  void note_report_sent(Instant now);
  // Call it at a final refusal, before take_backlog.
  void discard_spans_after_rejection();
  // The losses so far belong to an earlier subscription with the same listener.
  void skip_output_losses() { counted_losses_ = listener_.get_output_losses(); }
  // Returns every unacknowledged span as if the subscription ended now, if it was accepted. Call it before
  // take_backlog.
  std::optional<UnsentReport> create_unsent_report(Instant now, WallTime wall_time) const;
  // True if a span has not been acknowledged in the time that working gateways need.
  bool has_overdue_spans() const;
  // True once no gateway has acknowledged anything for so long that the totals are about to be final.
  bool is_account_expiring(Instant now) const;
  // True once a relay has the result of finish.
  bool is_final_report_acknowledged() const { return is_final_report_acknowledged_; }
  // Returns messages with the unacknowledged spans that the result of finish has no room for. Call it before that.
  std::vector<Buffer> take_backlog();
  // Returns the last message, if the subscription was accepted.
  std::optional<Buffer> finish();

  void on_release(Instant now, Instant deadline, std::span<const Packet* const> packets, const MediaKey& key) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_late_packet(Duration lateness) override;
  void on_epoch_join(JoinFlags flags) override;
  void on_epoch_changed(Instant now, EpochId epoch) override;
  void on_signal_changed(Instant now, bool has_signal) override;
  void on_source_changed(Instant now, bool is_silent) override;
  void on_suspended(Instant now, const std::string& reason) override;
  void on_resumed(Instant now) override;

 private:
  // The state at the first of the current rejections.
  struct Rejection {
    Instant time;
    DeliverySpan span;
    uint64_t closed_packets = 0;
    uint64_t closed_bytes = 0;
  };

  // An anchor and its moment.
  struct Mark {
    Instant time;
    SpanAnchor anchor;
  };
  struct Cause {
    DeliveryState state = DeliveryState::kNetwork;
    std::string_view reason{};
  };

  bool is_feed_complete(Instant now) const;
  Duration get_fault_memory() const;
  Cause find_cause(Instant now) const;
  void add_output_losses(Instant now);
  Duration get_lead() const { return listener_.get_release_lead().value_or(0s); }
  void add_output_fault(const OutputFault& fault);
  void end_output(const OutputEnd& end);
  void expire_holder_faults(Instant now);
  void detect_first_packet(Instant now);
  void update_state(Instant now);
  bool is_summarizing(Instant now) const;
  void enter_gap(Instant now, Cause cause, uint64_t packet_count);
  void start_span(Instant time, DeliveryState state);
  std::optional<SpanAnchor> find_end_anchor() const;
  void close_gap(const Mark& mark, DeliveryState state);
  void add_pending_releases();
  void complete_last_span();
  Buffer encode_report(bool is_final);

  const Feed& feed_;
  uint64_t subscription_id_;
  OutputListener& listener_;

  // Totals of on_release, and the part of them that closed spans have.
  uint64_t released_packets_ = 0;
  uint64_t released_bytes_ = 0;
  uint64_t closed_packets_ = 0;
  uint64_t closed_bytes_ = 0;
  // Some releases are in no span yet. After a gap they wait until it is clear that the gap has ended.
  std::optional<Mark> first_pending_release_;
  std::optional<Mark> last_mark_;  // Of the last release, or of an epoch's first packet before that.
  Instant release_time_ = kLongAgo;
  Duration packet_interval_{};        // The mean of the recent releases.
  uint32_t first_release_index_ = 0;  // Up to that span, missed packets are not reported as gaps.
  Instant counted_slot_ = kNever;     // The packets of earlier slots are released, or counted as missed.
  EpochId gap_epoch_{};               // Of the last gap.
  bool has_epoch_changed_ = false;    // Since the last release.
  bool is_join_gapless_ = false;      // That was a single exact join, after no missed packet of the parent.

  // Before the first release: the newest epoch whose first packet has arrived, and that packet while its slot is ahead.
  EpochId started_epoch_{};
  std::optional<Mark> first_packet_;
  Instant keyframe_deadline_ = kNever;

  Instant acceptance_time_ = kNever;
  Instant event_time_ = kLongAgo;  // The latest `now`.
  Instant poll_time_ = kLongAgo;   // Of the last completed poll.
  Instant end_time_ = kNever;      // Set if the grant has ended before the subscription.
  DeliverySpan current_;
  std::vector<DeliverySpan> closed_;  // Unacknowledged.
  std::optional<Rejection> rejection_;
  std::string edge_;
  std::vector<std::pair<Instant, std::string>> left_edges_;  // Those whose packets may still be due, oldest first.
  std::map<std::string, Instant> failure_times_;             // When each edge's link last lost what the edge held.
  std::map<std::string, Instant> outage_times_;              // When each edge's link last did not work.
  bool has_two_failed_edges_ = false;                        // At last_mile_time_.
  bool is_in_last_mile_gap_ = false;
  Instant report_time_ = kLongAgo;
  Instant acknowledgement_time_ = kNever;  // Of the last one, or of the acceptance.
  bool is_final_report_acknowledged_ = false;
  bool has_news_ = true;
  std::optional<uint32_t> split_index_;  // Of the span whose end a gateway has last requested.

  bool has_signal_ = true;
  bool is_source_silent_ = false;
  std::optional<std::string> suspension_reason_;
  uint64_t unattributed_late_count_ = 0;  // Calls of on_late_packet since the last gap.
  OutputLosses counted_losses_;
  Instant stall_time_ = kLongAgo;
  Instant working_link_time_ = kLongAgo;
  Instant supplied_edge_time_ = kLongAgo;   // When an edge last offered the feed over a healthy chain.
  Instant upstream_fault_time_ = kLongAgo;  // When the signal was last missing on a working link.
  Instant last_mile_time_ = kLongAgo;       // When no link had worked for long enough to explain a gap.
};

}  // namespace feedrelay
