// A publisher's connection to one ingest.
#pragma once

#include <optional>

#include "connection/dialer.h"
#include "feed/reference_clock.h"
#include "link/scheduler.h"
#include "node/publish_messages.h"
#include "routing/network_config.h"

namespace feedrelay {

class PublisherSession final : public ConnectionHandler {
 public:
  // Adds the ingest's time to `clock`, unless that is null.
  PublisherSession(Endpoint& endpoint, Scheduler& scheduler, DialOptions ingest, ReferenceClock* clock);

  // Precedes the first poll.
  void set_request(PublishRequest request);
  void set_progress(std::vector<Checkpoint> checkpoints, Instant acceptance_time) {
    request_.checkpoints = std::move(checkpoints);
    request_.acceptance_time = acceptance_time;
  }

  // The ingest's latest answer. A certificate that it rejects counts as a final refusal.
  std::optional<PublishReply> get_reply() const;
  // Whether the reply answers the request that was set last.
  bool is_reply_current() const { return reply_ && reply_->request_time >= change_time_; }
  Instant get_reply_time() const { return reply_time_; }
  // While the reply is an acceptance: the send time of the first request that was accepted on this connection.
  Instant get_acceptance_time() const { return acceptance_time_; }
  // The local time of the last packet that another publisher sent to this ingest before the acceptance, or kLongAgo.
  Instant get_predecessor_end() const { return predecessor_end_; }
  bool is_connected() const { return sender_.has_value(); }
  LinkStatus get_status(Instant now) const;
  // `is_paired`: the feed has a standby, which needs frequent requests from both publishers.
  Instant poll(Instant now, Duration delay, bool is_paired);
  void close() { dialer_.close(); }

 private:
  void on_connected(Instant now) override;
  void on_message(Instant now, size_t path_index, Bytes message) override;
  void on_closed(Instant now, CloseReason reason) override;

  Scheduler& scheduler_;
  ReferenceClock* const clock_;
  PublishRequest request_;
  Instant change_time_ = kNever;  // When request_ was first sent.
  Instant predecessor_end_ = kLongAgo;
  Instant acceptance_time_ = kNever;
  std::optional<PublishReply> reply_;
  Instant reply_time_;
  Instant next_request_time_;
  Instant failure_time_ = kLongAgo;
  Instant last_heard_time_ = kLongAgo;
  Dialer dialer_;
  std::optional<LinkSender> sender_;
};

}  // namespace feedrelay
