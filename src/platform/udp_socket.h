// A non-blocking UDP socket with batched receiving. Its buffers belong to the thread, so a socket costs no memory.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/base/address.h"
#include "core/wire/datagram.h"
#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace feedrelay {

// Holds 100 ms at 1.3 Gbit/s, or several unpaced 2 MB keyframes. The kernel allocates only what is queued.
inline constexpr int kDefaultSocketBufferBytes = 16 << 20;

struct UdpSocketOptions {
  int buffer_bytes = kDefaultSocketBufferBytes;  // For each direction. A lower limit of the host causes a warning.
  int extra_receive_bytes = 0;                   // Added as far as the host allows.
  // On a wildcard socket, reports in Route::local the address that each datagram was sent to. If false, Route::local
  // is always the default, so that the host may change its address.
  bool reports_local_address = true;
  bool reuses_address = false;     // Lets other processes bind the address too, as receivers of a multicast group do.
  bool is_ipv6_only = false;       // [::] does not receive IPv4.
  unsigned interface_index = 0;    // If it is not 0, only this interface is used.
  bool steers_by_address = false;  // A group distributes datagrams by their source, not by select_worker.
  // The address may be assigned to the host later.
  bool allows_absent_address = false;
};

// What UdpSocket::receive learns besides the datagrams. It is current during each callback.
struct ReceiveState {
  bool has_stopped_early = false;
  // The rest needs UdpSocket::enable_arrival_reports.
  Duration wait{};  // For how long the last datagram of the callback has waited in the socket.
  uint32_t drop_count = 0;
  Instant drop_time = kLongAgo;  // When the first datagram after the newest known drop arrived.
  ClockPair empty_time;          // Every queued datagram has arrived later.
};

class UdpSocket {
 public:
  // `datagrams` are valid only during the call, which must not receive from any socket.
  using ReceiveCallback = std::function<void(Instant now, const Route& route, std::span<const Datagram> datagrams)>;

  // Hashing this many media packets takes about half a millisecond.
  static constexpr size_t kReadsPerCall = 384;

  // Port 0 selects a free port. [::] receives IPv4 too.
  static Result<UdpSocket> open(const SocketAddress& address, const UdpSocketOptions& options = {});
  // Opens `count` sockets on one port. Socket i receives the datagrams for which select_worker gives i. Fails
  // if any other socket is bound to the port, including another group.
  static Result<std::vector<UdpSocket>> open_group(const SocketAddress& address, size_t count,
                                                   const UdpSocketOptions& options = {});
  // Opens another socket on this one's port, with its buffer sizes, TTL and type of service. That socket receives the
  // datagrams of `route` from then on.
  Result<UdpSocket> open_connected(const Route& route) const;
  // Lets further sockets with SO_REUSEADDR bind the address, or stops that.
  void set_address_reuse(bool is_allowed) const;
  // Sets the TTL and the type of service of unicast datagrams, for both families.
  void set_time_to_live(int value) const;
  void set_type_of_service(int value) const;

  void enable_arrival_reports() const;

  int get_descriptor() const { return descriptor_.get(); }
  const SocketAddress& get_address() const { return address_; }
  bool is_wildcard() const { return is_wildcard_; }
  // Datagrams and GRO batches that the kernel dropped, mostly because the receive buffer was full.
  uint64_t read_drop_count() const;

  // Passes queued datagrams to `on_receive`, in runs that share a route, and returns their count. The body and the tag
  // of each are adjacent in memory. So that the caller's timers stay on time, it stops once it has passed
  // `datagram_limit` datagrams, has read kReadsPerCall single datagrams and GRO batches, or after kMaxReceiveTime. It
  // then sets state->has_stopped_early.
  size_t receive(const ReceiveCallback& on_receive, size_t datagram_limit = kReadsPerCall,
                 ReceiveState* state = nullptr) const;
  // The size of the receive buffer that the host has granted.
  size_t read_receive_buffer_bytes() const;
  // As far as the host permits. It never shrinks the buffer.
  void grow_receive_buffer(int bytes) const;

 private:
  static Result<UdpSocket> create(const SocketAddress& address, const UdpSocketOptions& options, bool joins_group);

  FileDescriptor descriptor_;
  SocketAddress address_;
  bool is_wildcard_ = false;
  bool reports_local_address_ = true;
};

}  // namespace feedrelay
