#include "platform/send_queue.h"

#include "platform/clock.h"
#include "platform/socket_errors.h"

namespace feedrelay {
namespace {

// A queue that has little room refuses a large GSO batch whole, or drops a part of it without an error.
constexpr size_t kRetryBatchSize = 8;
// Per flush. The routes usually share the queue that is full.
constexpr size_t kMaxRefusalCount = 4;

}  // namespace

SendQueue::SendQueue(const UdpSocket& socket, UdpSendCounters& counters) : socket_(socket), counters_(counters) {
  enable_send_errors(socket.get_descriptor());
}

void SendQueue::send(const Route& route, std::span<const Datagram> datagrams) {
  if (!is_blocked(route)) {
    const UdpSendResult result = send_until_full(socket_, route, datagrams, counters_);
    if (result.error == 0) return;
    last_error_ = result.error;
    datagrams = datagrams.subspan(result.sent_count);
  }
  const Instant expiry_time = read_monotonic_clock() + kMaxHoldTime;
  for (const Datagram& datagram : datagrams) {
    if (held_bytes_ + datagram.get_size() > kMaxHeldBytes) {
      ++counters_.failed_datagrams;
      continue;
    }
    const auto [entry, is_new] = backlogs_.try_emplace(route.remote);
    if (is_new) remotes_.push_back(route.remote);
    Buffer bytes(datagram.body.begin(), datagram.body.end());
    if (datagram.tag != nullptr) bytes.insert(bytes.end(), datagram.tag, datagram.tag + kTagBytes);
    held_bytes_ += bytes.size();
    entry->second.push_back({expiry_time, route.local, std::move(bytes)});
  }
}

void SendQueue::flush(Instant now) {
  for (size_t refusal_count = 0; !is_empty() && refusal_count < std::min(kMaxRefusalCount, remotes_.size());) {
    const SocketAddress remote = remotes_.front();
    remotes_.pop_front();
    Backlog& backlog = backlogs_.at(remote);
    for (; !backlog.empty() && backlog.front().expiry_time <= now; ++counters_.failed_datagrams)
      remove_first_datagram(backlog);
    if (!backlog.empty() && !send_first_datagrams(remote, backlog)) ++refusal_count;
    if (backlog.empty()) {
      backlogs_.erase(remote);
    } else {
      remotes_.push_back(remote);
    }
  }
}

bool SendQueue::send_first_datagrams(const SocketAddress& remote, Backlog& backlog) {
  const Route route{backlog.front().local, remote};
  std::array<Datagram, kRetryBatchSize> datagrams;
  size_t count = 0;
  for (; count < std::min(kRetryBatchSize, backlog.size()) && backlog[count].local == route.local; ++count)
    datagrams[count] = Datagram::from_bytes(backlog[count].bytes);
  const UdpSendResult result = send_until_full(socket_, route, std::span(datagrams).first(count), counters_);
  for (size_t index = 0; index < result.sent_count; ++index) remove_first_datagram(backlog);
  if (result.error != 0) last_error_ = result.error;
  return result.error == 0;
}

void SendQueue::remove_first_datagram(Backlog& backlog) {
  held_bytes_ -= backlog.front().bytes.size();
  backlog.pop_front();
}

}  // namespace feedrelay
