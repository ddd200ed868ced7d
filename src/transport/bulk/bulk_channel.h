// Reliable, unordered messages of any size over all paths of a connection, at a rate that yields to live traffic.
#pragma once

#include <optional>
#include <vector>

#include "transport/bulk/bulk_path.h"
#include "transport/connection/endpoint.h"

namespace feedrelay {

// Calls nothing back: its owner takes the messages, and polls it afterwards. Destruction sends nothing, so close it
// first unless its Endpoint is destroyed too.
class BulkChannel final : public ConnectionHandler {
 public:
  // Dials. The channel closes if the peer is silent for two seconds and a few round trips.
  BulkChannel(Instant now, Endpoint& endpoint, const DialOptions& options);
  // Accepts. The dialler notices failures first, so this end waits longer.
  BulkChannel(Instant now, Connection& connection);
  BulkChannel(const BulkChannel&) = delete;

  bool is_open() const { return connection_ != nullptr && connection_->is_established(); }
  const std::optional<CloseReason>& get_close_reason() const { return close_reason_; }
  void close(CloseReason reason = CloseReason::kClosedByPeer);

  template <class Message>
  void send(const Message& message) {
    send_bytes(encode_message(message), BulkPriority::kControl);
  }
  // Closes the channel if the peer lets too much pile up.
  void send_bytes(Buffer message, BulkPriority priority);
  std::vector<Buffer> take_messages() { return incoming_.take_messages(); }
  void set_receive_limits(ReceiveLimits limits) { incoming_.set_limits(limits); }
  size_t get_unsent_bytes() const { return outgoing_.get_unsent_bytes(); }
  bool has_partial_message() const { return incoming_.has_partial_message(); }
  // The rate at which the paths together begin to send a backlog.
  void set_initial_rate(DataRate rate);
  // The rate that keeps up with new data. Below it, a path regains its rate faster after congestion.
  void set_required_rate(DataRate rate);
  // For the paths together, whatever their congestion control allows.
  void set_rate_limit(BulkRateLimit limit);
  DataRate get_delivery_rate();
  // When a path last reduced its rate.
  Instant get_congestion_time();
  // The round trip of each path without a queue. A channel that is dialled into a congested path needs to be told.
  std::vector<Duration> get_base_delays();
  void set_base_delays(const std::vector<Duration>& delays);
  // When the peer last sent anything.
  Instant get_receive_time() const { return receive_time_; }
  // Of all messages' fragments.
  uint64_t get_received_bytes() const { return received_bytes_; }
  // Of the slowest path.
  Duration get_round_trip() const;
  // Returns `now` if the channel has just closed.
  Instant poll(Instant now);

  void on_connected(Instant now) override { ack_time_ = now; }
  void on_message(Instant now, size_t path_index, Bytes message) override;
  void on_closed(Instant now, CloseReason reason) override;

 private:
  struct Path {
    BulkPathSender sender;
    BulkPathReceiver receiver;
  };

  void add_paths(size_t count);
  Duration get_silence_timeout() const;
  Instant send_on_paths(Instant now);

  Connection* connection_;
  const Duration silence_timeout_;
  std::optional<CloseReason> close_reason_;
  OutgoingMessages outgoing_;
  IncomingMessages incoming_;
  std::vector<Path> paths_;
  Instant ack_time_;
  Instant receive_time_ = kLongAgo;
  uint64_t received_bytes_ = 0;
  Instant deadline_ = kLongAgo;
};

}  // namespace feedrelay
