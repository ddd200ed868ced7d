// Keeps the connections of an SRT input or output: accepts callers, or calls again whenever the connection is lost.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "base/units.h"
#include "media/srt_options.h"

namespace feedrelay {

// One thread calls wait_for_events and update_connections in turn. Any thread may call the rest.
class SrtConnector {
 public:
  // A listener with `max_peer_count` callers replaces the oldest one, unless that is excluded by reject_callers_until.
  static Result<std::unique_ptr<SrtConnector>> open(Url& url, size_t max_peer_count);
  SrtConnector(const SrtConnector&) = delete;
  ~SrtConnector();

  // Returns when a connection has data or changes, after 1 to 100 ms.
  void wait_for_events();
  void update_connections(Instant now);

  std::vector<SRTSOCKET> get_peers() const;
  const SrtOptions& get_options() const { return options_; }
  void reject_callers_until(Instant time) { rejection_end_time_ = time; }

 private:
  SrtConnector(SrtOptions options, std::string name, size_t max_peer_count);

  Result<> open_socket();
  void accept_caller();
  void update_call(Instant now);
  void add_peer(SRTSOCKET socket, const SocketAddress& address);
  void remove_peer(SRTSOCKET socket);
  void report_call_failure(const std::string& cause);
  static int check_caller(void* connector, SRTSOCKET socket, int version, const sockaddr* address,
                          const char* stream_id);

  SrtOptions options_;
  std::string name_;
  size_t max_peer_count_;
  int epoll_id_ = -1;
  SRTSOCKET socket_ = SRT_INVALID_SOCK;  // Listens, or is calling.
  bool is_socket_ready_ = false;
  Instant call_time_ = kLongAgo;
  std::string last_call_failure_;
  std::atomic<Instant> rejection_end_time_ = kLongAgo;
  std::atomic<Instant> next_rejection_log_time_ = kLongAgo;
  mutable std::mutex mutex_;
  std::vector<SRTSOCKET> peers_;  // Oldest first.
};

}  // namespace feedrelay
