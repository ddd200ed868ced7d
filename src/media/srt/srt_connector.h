// Makes the connections of an SRT input or output: accepts callers, or calls again whenever the connection fails.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "media/common/listener_proxy.h"
#include "media/common/remote_address.h"
#include "media/common/warning_limiter.h"
#include "media/srt/srt_options.h"
#include "media/srt/srt_peers.h"
#include "media/srt/wildcard_listener.h"

namespace feedrelay {

// One thread calls wait_for_events and update_connections in turn.
class SrtConnector {
 public:
  static Result<std::unique_ptr<SrtConnector>> open(Url& url, SrtRole role);
  SrtConnector(const SrtConnector&) = delete;
  ~SrtConnector();

  // Returns when a connection has data or changes, after 1 to 20 ms.
  void wait_for_events();
  void update_connections(Instant now);

  SrtPeers& get_peers() { return *peers_; }

 private:
  SrtConnector(SrtOptions options, const Url& url, SrtRole role);

  Result<> start();
  Result<> create_socket(SRTSOCKET& socket) const;
  Result<> listen_at(const SocketAddress& address, bool shares_port);
  Result<> start_listening(SRTSOCKET socket);
  Result<> listen_behind_proxy(const SocketAddress& address);
  std::optional<SocketAddress> find_caller(const SocketAddress& address) const;
  void accept_callers(Instant now);
  void report_failed_handshakes();
  void report_rejection(const SocketAddress& address, std::string_view cause);
  static int check_caller(void* connector, SRTSOCKET socket, int version, const sockaddr* address,
                          const char* stream_id);
  Result<> reserve_port(Instant now, const SocketAddress& remote);
  Result<> start_call(Instant now, const SocketAddress& remote);
  void update_call(Instant now);
  void report_call_failure(const std::string& cause);
  void close_socket(SRTSOCKET& socket) const;

  SrtOptions options_;
  std::string name_;
  SrtRole role_;
  int epoll_id_ = -1;
  std::optional<SrtPeers> peers_;

  std::vector<SRTSOCKET> listeners_;
  std::vector<SRTSOCKET> ready_listeners_;
  std::optional<WildcardListener> wildcard_;
  std::optional<ListenerProxy> proxy_;  // Of an output.
  WarningLimiter rejection_limiter_;
  std::mutex handshake_mutex_;
  std::map<SRTSOCKET, SocketAddress>
      handshakes_;  // Callers that check_caller has passed, and that are not accepted yet.

  RemoteAddress remote_;
  SRTSOCKET calling_socket_ = SRT_INVALID_SOCK;
  // Is only bound. It keeps a UDP socket open for successive calls, because libsrt blocks all SRT sockets of the
  // process for up to 10 ms to close one.
  SRTSOCKET port_socket_ = SRT_INVALID_SOCK;
  SocketAddress port_address_;
  Instant port_expiry_time_ = kNever;
  Instant call_time_ = kLongAgo;
  std::string last_call_failure_;
};

}  // namespace feedrelay
