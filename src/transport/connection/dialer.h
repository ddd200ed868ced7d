// Keeps a connection to one node up.
#pragma once

#include <array>
#include <functional>
#include <optional>

#include "transport/connection/endpoint.h"

namespace feedrelay {

// A restarted node cannot say that it has lost a connection, and a cut looks the same. So while the peer is silent the
// dialer keeps the old connection and dials a new one beside it; whichever answers first stays.
class Dialer {
 public:
  // handler.on_connected is called for each connection that becomes current, and on_closed when there is none left.
  // Only poll dials again, and it has no deadline while a dial is pending. An owner that does not poll periodically
  // therefore needs `on_dial_failed`.
  Dialer(Endpoint& endpoint, DialOptions options, ConnectionHandler& handler,
         std::function<void(Instant)> on_dial_failed = {});
  Dialer(const Dialer&) = delete;
  Dialer& operator=(const Dialer&) = delete;

  // Null unless established.
  Connection* get_connection() const { return current_->connection; }
  const DialOptions& get_options() const { return options_; }
  // Why the last attempt failed.
  std::optional<CloseReason> get_dial_error() const { return dial_error_; }

  // Must precede destruction, unless the endpoint is destroyed too.
  void close();
  // While handshakes may be what overloads the peer or the network, they begin later and are repeated slowly.
  void set_throttled(bool is_throttled) { is_throttled_ = is_throttled; }
  // With a `pause`, each attempt is short, and the next one begins that much later. Setting 0 ends a running pause.
  void set_pause(Duration pause);
  void postpone_dial(Instant time) { next_dial_time_ = time; }
  // The current connection counts as silent from `failure_time` on.
  Instant poll(Instant now, Instant failure_time, Duration delay);

 private:
  struct Slot final : ConnectionHandler {
    void on_connected(Instant now) override;
    void on_message(Instant now, size_t path_index, Bytes message) override;
    void on_media(Instant now, size_t path_index, std::span<const Packet* const> packets) override;
    MediaFilter* find_media_filter() override { return dialer->handler_.find_media_filter(); }
    void on_closed(Instant now, CloseReason reason) override;
    void close();

    Dialer* dialer = nullptr;
    Connection* connection = nullptr;
  };

  Endpoint& endpoint_;
  DialOptions options_;
  ConnectionHandler& handler_;
  std::function<void(Instant)> on_dial_failed_;
  std::array<Slot, 2> slots_;
  Slot* current_ = slots_.data();
  Slot* pending_ = &slots_[1];
  bool is_throttled_ = false;
  Duration pause_{};
  Instant next_dial_time_ = kLongAgo;
  std::optional<CloseReason> dial_error_;
};

}  // namespace feedrelay
