// A relay's link to one node that it can pull feeds from.
#pragma once

#include "base/ids.h"
#include "connection/dialer.h"
#include "link/flap_damper.h"
#include "link/link_receiver.h"

namespace feedrelay {

class Upstream;

class UpstreamListener {
 public:
  virtual ~UpstreamListener() = default;
  // `connection` replaces the upstream's previous one, if any. It is null if that has closed.
  virtual void on_connection_changed(Instant now, Upstream& upstream, const Connection* connection) = 0;
  // Messages that the link itself does not handle.
  virtual void on_upstream_message(Instant now, Upstream& upstream, Bytes message) = 0;
};

class Upstream final : public ConnectionHandler {
 public:
  Upstream(Endpoint& endpoint, const DialOptions& options, Duration delay, Duration idle_interval,
           UpstreamListener& listener)
      : listener_(listener),
        link_(options.peer_name, options.routes.size(), delay, idle_interval),
        dialer_(endpoint, options, *this) {}

  const DialOptions& get_options() const { return dialer_.get_options(); }
  Connection* get_connection() const { return dialer_.get_connection(); }
  LinkReceiver& get_link() { return link_; }
  const LinkReceiver& get_link() const { return link_; }
  // A link penalty of routing/link_state.h, as of the last call of review_health.
  uint32_t get_penalty() const { return penalty_; }

  // Dials again unless a message arrives by `deadline`, even if the link does not expect a probe yet.
  // Returns the earliest deadline since the last message.
  Instant expect_message(Instant deadline) { return message_deadline_ = std::min(message_deadline_, deadline); }
  // The upstream has sent a Withdrawal, which holds until `end`.
  void mark_withdrawn(Instant end) { withdrawal_end_ = end; }
  bool is_withdrawn(Instant now) const { return now < withdrawal_end_; }
  // As in UpstreamRanking::Candidate. Returns true if that is a change.
  bool set_bypassed(bool is_bypassed) { return std::exchange(is_bypassed_, is_bypassed) != is_bypassed; }
  bool is_bypassed() const { return is_bypassed_; }
  // Returns true if the link has failed or recovered since the last call.
  bool review_health(Instant now, bool damps);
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
  FlapDamper damper_;
  uint32_t penalty_ = 0;
  bool was_healthy_ = false;
  bool is_bypassed_ = false;
  Instant withdrawal_end_ = kLongAgo;
  Instant message_deadline_ = kNever;
  Dialer dialer_;
};

}  // namespace feedrelay
