// A relay's link to one node that it can pull feeds from.
#pragma once

#include "core/base/ids.h"
#include "transport/connection/dialer.h"
#include "transport/link/link_receiver.h"

namespace feedrelay {

class Upstream;

class UpstreamListener {
 public:
  virtual ~UpstreamListener() = default;
  // `connection` replaces the upstream's previous one, if any. It is null if that has closed.
  virtual void on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) = 0;
  // A range scheduler may now decide otherwise.
  virtual void on_link_news(Instant now) = 0;
  // Messages that the link itself does not handle.
  virtual void on_upstream_message(Instant now, Upstream& upstream, Bytes message) = 0;
};

class Upstream final : public ConnectionHandler {
 public:
  Upstream(Endpoint& endpoint, const DialOptions& options, Duration delay, Duration idle_interval,
           UpstreamListener& listener)
      : listener_(listener),
        link_(options.peer_name, options.routes.size(), delay, idle_interval),
        dialer_(endpoint, options, *this, [this](Instant now) { listener_.on_link_news(now); }) {
    link_.tolerate_stalls();
  }

  const DialOptions& get_options() const { return dialer_.get_options(); }
  Connection* get_connection() const { return dialer_.get_connection(); }
  LinkReceiver& get_link() { return link_; }
  const LinkReceiver& get_link() const { return link_; }

  // Dials again unless a message arrives by `deadline`, even if the link does not expect a probe yet.
  // Returns the earliest deadline since the last message.
  Instant expect_message(Instant deadline) { return message_deadline_ = std::min(message_deadline_, deadline); }
  void set_throttled(bool is_throttled) {
    link_.set_throttled(is_throttled);
    dialer_.set_throttled(is_throttled);
  }
  // While `interval` is not 0, the link is not probed, and is dialled at most that often.
  void set_dormant_interval(Instant now, Duration interval) {
    link_.set_dormant(now, interval > 0s);
    dialer_.set_pause(interval);
  }
  void postpone_dial(Instant time) { dialer_.postpone_dial(time); }
  LinkStatus get_status(Instant now) const;
  // Returns true if the link has failed or recovered since the last call.
  bool review_health(Instant now);
  Instant poll(Instant now);
  void close() { dialer_.close(); }

  // The ID of the current connection in the admission service.
  std::optional<PeerId> peer_id;

 private:
  void on_connected(Instant now) override;
  void on_message(Instant now, size_t path_index, Bytes message) override;
  void on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) override;
  MediaFilter* find_media_filter() override { return &link_; }
  void on_closed(Instant now, CloseReason reason) override;

  UpstreamListener& listener_;
  LinkReceiver link_;
  bool was_healthy_ = false;
  Instant message_deadline_ = kNever;
  Dialer dialer_;
};

}  // namespace feedrelay
