// A publisher's connection to one ingest.
#pragma once

#include <optional>

#include "connection/dialer.h"
#include "link/scheduler.h"
#include "node/publish_messages.h"
#include "routing/network_config.h"

namespace feedrelay {

class PublisherSession final : public ConnectionHandler {
 public:
  PublisherSession(Endpoint& endpoint, Scheduler& scheduler, const NodeContact& ingest, PublishRequest request);

  // The ingest's latest answer. A certificate that it rejects counts as a final refusal.
  std::optional<PublishReply> get_reply() const;
  bool is_connected() const { return sender_.has_value(); }
  LinkStatus get_status(Instant now) const;
  Instant poll(Instant now, Duration delay);
  void close() { dialer_.close(); }

 private:
  void on_connected(Instant now) override;
  void on_message(Instant now, size_t path_index, Bytes message) override;
  void on_closed(Instant now, CloseReason reason) override;

  Scheduler& scheduler_;
  PublishRequest request_;
  std::optional<PublishReply> reply_;
  Instant next_request_time_;
  Instant failure_time_ = kLongAgo;
  Instant last_heard_time_ = kLongAgo;
  Dialer dialer_;
  std::optional<LinkSender> sender_;
};

}  // namespace feedrelay
