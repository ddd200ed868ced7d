// A publisher's connection to one ingest.
#pragma once

#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "core/config/network_config.h"
#include "core/feed/reference_clock.h"
#include "roles/protocol/publish_messages.h"
#include "transport/connection/dialer.h"
#include "transport/link/clock_estimator.h"
#include "transport/link/scheduler.h"

namespace feedrelay {

class PublisherSession final : public ConnectionHandler {
 public:
  // Adds the digests to a request that is about to be sent. `anchor_end` is that of the reply, if it is an acceptance.
  using DigestWriter = std::function<void(PublishRequest& request, std::optional<uint64_t> anchor_end)>;

  // Adds the ingest's time to `clock`, unless that is null.
  PublisherSession(Endpoint& endpoint, Scheduler& scheduler, DialOptions ingest, ReferenceClock* clock,
                   DigestWriter write_digests);

  // Precedes the first poll.
  void set_request(PublishRequest request);
  // As set_request, for a change that can wait for the next request and does not affect the verdict.
  void set_progress(const PublishRequest& request) { request_ = request; }

  // The ingest's latest answer. A certificate that it rejects counts as a final refusal.
  std::optional<PublishReply> get_reply() const;
  // That of the reply, with a local time.
  std::optional<ProbeResult> get_probe_result() const { return reply_ ? reply_->probe_result : std::nullopt; }
  // Whether the reply answers the request that was set last.
  bool is_reply_current() const { return reply_ && reply_->request_time >= change_time_; }
  Instant get_connection_time() const { return connection_time_; }
  Instant get_reply_time() const { return reply_time_; }
  // While the reply is an acceptance: the send time of the first request that was accepted on this connection.
  Instant get_acceptance_time() const { return acceptance_time_; }
  // Once after an acceptance: the local time of the last packet that another publisher had sent to this ingest.
  std::optional<Instant> take_predecessor_end() { return std::exchange(predecessor_end_, std::nullopt); }
  // On the current connection. Duration::max() before its first reply.
  Duration get_min_round_trip() const { return min_round_trip_; }
  // Since when the ingest has refused the publisher, or kNever.
  Instant get_refusal_time() const { return refusal_time_; }
  // When it was first dialled, or last answered without a refusal. kLongAgo if it has refused since.
  Instant get_response_time() const { return response_time_; }
  LinkStatus get_status(Instant now) const;
  // `is_paired`: the feed has a standby, which needs frequent requests from both publishers.
  Instant poll(Instant now, Duration delay, bool is_paired);
  void close() { dialer_.close(); }

 private:
  void on_connected(Instant now) override;
  void on_message(Instant now, size_t path_index, Bytes message) override;
  void on_closed(Instant now, CloseReason reason) override;
  std::optional<ClockEstimate> find_clock_estimate(Instant now) const;

  Scheduler& scheduler_;
  ReferenceClock* const clock_;
  const DigestWriter write_digests_;
  // Of the ingest's monotonic clock. The ingest takes no samples of a publisher that it has not accepted.
  ClockEstimator clock_estimator_;
  ClockEstimator previous_clock_estimator_;  // Of the last earlier connection with a sample.
  PublishRequest request_;
  Instant change_time_ = kNever;  // When request_ was first sent.
  std::optional<Instant> predecessor_end_;
  Duration min_round_trip_ = Duration::max();
  Instant refusal_time_ = kNever;
  Instant response_time_ = kNever;
  std::vector<Instant> path_reply_times_;  // By path index.
  Instant acceptance_time_ = kNever;
  std::optional<PublishReply> reply_;
  Instant reply_time_;
  Instant connection_time_ = kLongAgo;
  Instant next_request_time_;
  Instant failure_time_ = kLongAgo;
  Instant last_heard_time_ = kLongAgo;
  Dialer dialer_;
  std::optional<LinkSender> sender_;
};

}  // namespace feedrelay
