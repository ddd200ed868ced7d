#include "media/srt/srt_peers.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>

#include "core/base/limited_log.h"
#include "media/common/input.h"
#include "media/common/source_selector.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

// A decoder acknowledges every 10 ms. This covers the first round trip too.
constexpr Duration kAcknowledgementTimeout = 1s;
// Beyond the latency, for a handshake that was slower than the data, which delays all releases.
constexpr Duration kReleaseTimeout = 1s;
constexpr double kHeaderBytes = kSrtOverheadBytes;

// pktSndDropTotal of libsrt 1.5.1 counts each drop once, however many packets it has. The bytes are right.
uint64_t count_dropped_packets(const SRT_TRACEBSTATS& stats) {
  if (stats.pktSentUniqueTotal == 0) return 0;
  const double mean_payload_bytes =
      static_cast<double>(stats.byteSentUniqueTotal) / static_cast<double>(stats.pktSentUniqueTotal) - kHeaderBytes;
  const double payload_bytes = static_cast<double>(stats.byteSndDropTotal) - kHeaderBytes * stats.pktSndDropTotal;
  return static_cast<uint64_t>(std::llround(std::max(payload_bytes, 0.0) / std::max(mean_payload_bytes, 1.0)));
}

}  // namespace

SrtPeers::SrtPeers(std::string name, SrtRole role, size_t max_live_count, int epoll_id)
    : name_(std::move(name)), role_(role), max_live_count_(max_live_count), epoll_id_(epoll_id) {}

SrtPeers::~SrtPeers() {
  for (const Peer& peer : peers_) srt_close(peer.socket);
}

// Also publishes the changes of peers_ to other threads.
template <class Predicate>
void SrtPeers::remove_peers(const Predicate& should_remove) {
  std::vector<SRTSOCKET> sockets;
  peers_.remove_if([&](Peer& peer) {
    if (!should_remove(peer)) {
      sockets.push_back(peer.socket);
      return false;
    }
    if (peer.is_open())
      log_limited(spdlog::level::warn, "{}: closed the connection to {} for another one", name_,
                  peer.address.to_string());
    // A decoder that acknowledged until it closed the connection has left, and misses nothing.
    if (peer.is_silent) update_dropped_count(peer, peer.dropped_count + peer.unacknowledged_count);
    if (peer.read_bytes > 0 && peer.received_bytes > peer.read_bytes)
      unread_count_ +=
          static_cast<uint64_t>(std::llround((peer.received_bytes / peer.read_bytes - 1) * peer.read_count));
    srt_epoll_remove_usock(epoll_id_, peer.socket);
    srt_close(peer.socket);
    return true;
  });
  const std::lock_guard lock(mutex_);
  live_count_ = static_cast<size_t>(std::ranges::count_if(peers_, &Peer::is_live));
  sockets_ = std::move(sockets);
  std::erase_if(sent_timestamps_, [this](const auto& entry) { return std::ranges::count(sockets_, entry.first) == 0; });
}

void SrtPeers::add_peer(Instant now, SRTSOCKET socket, const SocketAddress& address) {
  if (!has_room()) {
    srt_close(socket);
    return;
  }
  const int events = SRT_EPOLL_IN | SRT_EPOLL_ERR;
  srt_epoll_update_usock(epoll_id_, socket, &events);
  log_limited(spdlog::level::info, "{}: connected to {}", name_, address.to_string());
  // Only enforcedencryption=0 lets such a connection be made.
  if (const int32_t state = get_srt_socket_value(socket, SRTO_RCVKMSTATE);
      state == SRT_KM_S_BADSECRET || state == SRT_KM_S_NOSECRET) {
    log_limited(spdlog::level::warn, "{}: the passphrase of {} differs, so packets cannot be decrypted", name_,
                address.to_string());
  }
  // A single connection that is silent stays beside its successor: it may resume, or still have packets to release.
  bool needs_room = count_open_peers() >= std::max<size_t>(max_live_count_, 2);
  for (Peer& peer : peers_) {
    if (peer.address.ip == address.ip && !peer.max_dropped_count)
      peer.max_dropped_count = peer.dropped_count + peer.unacknowledged_count;
  }
  peers_.push_back({socket, address, now});
  remove_peers([&](const Peer& peer) {
    return peer.is_open() && peer.is_silent && peer.socket != source_ && std::exchange(needs_room, false);
  });
}

void SrtPeers::update_peers(Instant now) {
  for (Peer& peer : peers_) update_peer(now, peer);
  const Peer* primary = find_sending_primary();
  const SRTSOCKET only_socket = primary != nullptr ? primary->socket : SRT_INVALID_SOCK;
  remove_peers([&](const Peer& peer) {
    if (peer.is_open()) return only_socket != SRT_INVALID_SOCK && peer.socket != only_socket;
    return now >= peer.removal_time || get_srt_socket_value(peer.socket, SRTO_RCVDATA) == 0;
  });
}

bool SrtPeers::select_source(SRTSOCKET socket) {
  if (socket != source_) {
    if (find_sending_primary() != nullptr) return false;
    const SRTSOCKET previous_source = std::exchange(source_, socket);
    remove_peers([&](const Peer& peer) { return peer.socket == previous_source; });
  }
  return true;
}

void SrtPeers::add_read_message(SRTSOCKET socket, size_t message_bytes) {
  if (const auto peer = std::ranges::find(peers_, socket, &Peer::socket); peer != peers_.end()) {
    peer->read_bytes += static_cast<double>(message_bytes);
    ++peer->read_count;
  }
}

void SrtPeers::add_sent_message(SRTSOCKET socket, Instant timestamp, size_t packet_count) {
  const std::lock_guard lock(mutex_);
  std::vector<Instant>& timestamps = sent_timestamps_[socket];
  timestamps.insert(timestamps.end(), packet_count, timestamp);
}

std::vector<Instant> SrtPeers::take_sent_timestamps(SRTSOCKET socket) {
  const std::lock_guard lock(mutex_);
  return std::exchange(sent_timestamps_[socket], {});
}

std::vector<SRTSOCKET> SrtPeers::get_sockets() const {
  const std::lock_guard lock(mutex_);
  return sockets_;
}

bool SrtPeers::has_room(std::span<const SRTSOCKET> pending_sockets) const {
  const std::lock_guard lock(mutex_);
  const auto is_pending = [this](SRTSOCKET socket) { return std::ranges::count(sockets_, socket) == 0; };
  return live_count_ + static_cast<size_t>(std::ranges::count_if(pending_sockets, is_pending)) < max_live_count_;
}

size_t SrtPeers::count_open_peers() const {
  return static_cast<size_t>(std::count_if(peers_.begin(), peers_.end(), std::mem_fn(&Peer::is_open)));
}

bool SrtPeers::has_pending_loss() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) { return peer.drop_estimator.has_pending_loss(); });
}

bool SrtPeers::is_stalled() const {
  return count_open_peers() == 1 && std::any_of(peers_.begin(), peers_.end(), [](const Peer& peer) {
           return peer.is_open() && peer.is_silent && peer.progress_count > 0;
         });
}

void SrtPeers::update_peer(Instant now, Peer& peer) {
  if (!peer.is_open()) return;
  const bool is_input = role_ == SrtRole::kInput;
  // Before the send buffer is read, so that no message counts as acknowledged too early.
  if (!is_input) peer.drop_estimator.add_messages(take_sent_timestamps(peer.socket));
  SRT_TRACEBSTATS stats{};
  // It is 0 once libsrt has removed a broken socket.
  const auto unacknowledged_count = static_cast<uint64_t>(get_srt_socket_value(peer.socket, SRTO_SNDDATA));
  if (srt_bstats(peer.socket, &stats, 0) != 0) {
    peer.unacknowledged_count = std::max(peer.unacknowledged_count, unacknowledged_count);
    log_limited(spdlog::level::warn, "{}: the connection to {} has ended", name_, peer.address.to_string());
    const std::chrono::milliseconds latency(get_srt_socket_value(peer.socket, SRTO_RCVLATENCY));
    peer.removal_time = is_input ? now + latency + kTakeoverTimeout : now;
    return;
  }
  const int64_t count = is_input ? stats.pktRecvTotal : stats.pktRecvACKTotal;
  peer.unacknowledged_count = unacknowledged_count;
  const bool is_idle_output = !is_input && unacknowledged_count == 0;
  if (count != peer.progress_count) peer.max_dropped_count.reset();
  peer.received_bytes =
      static_cast<double>(stats.byteRecvUniqueTotal) - kHeaderBytes * static_cast<double>(stats.pktRecvUniqueTotal);
  if (count != std::exchange(peer.progress_count, count) || is_idle_output) peer.progress_time = now;
  peer.is_silent = now - peer.progress_time > (is_input ? kTakeoverTimeout : kAcknowledgementTimeout);
  if (is_input) return check_releases(now, peer, stats);
  const uint64_t sender_drop_count = count_dropped_packets(stats);
  peer.drop_estimator.update_count(read_monotonic_clock(),
                                   {.unacknowledged_count = unacknowledged_count,
                                    .reported_loss_count = static_cast<uint64_t>(stats.pktSndLossTotal),
                                    .sender_drop_count = sender_drop_count,
                                    .latency = std::chrono::milliseconds(stats.msSndTsbPdDelay),
                                    .round_trip = from_seconds(stats.msRTT / 1000)});
  // Without a latency, a decoder waits for every packet. libsrt does not reveal the decoder's own tlpktdrop.
  const bool may_drop = stats.msSndTsbPdDelay > 0;
  peer.estimated_count = may_drop ? peer.drop_estimator.get_count() : 0;
  const uint64_t previous_dropped_count = peer.dropped_count;
  update_dropped_count(peer, sender_drop_count + peer.estimated_count);
  const uint64_t possible_count = may_drop ? peer.drop_estimator.get_possible_count() : 0;
  possible_drop_count_ += possible_count - std::exchange(peer.drop_bounds.possible_count, possible_count);
  if (may_drop && peer.drop_estimator.has_possible_drop()) has_possible_drop_ = true;
  // libsrt never probes a window of 0, so a damaged ACK, or the loss of the one that opens the window, stops it for
  // good.
  if (stats.pktFlowWindow > 0 || peer.dropped_count == previous_dropped_count) return;
  const Duration silence = now - peer.progress_time;
  if (!peer.is_silent || silence <= get_srt_socket_value(peer.socket, SRTO_PEERIDLETIMEO) * 1ms) return;
  log_limited(spdlog::level::warn, "{}: closed the connection to {}, whose flow window has been 0 for {} ms", name_,
              peer.address.to_string(), silence / 1ms);
  peer.removal_time = now;
}

// libsrt releases nothing while it waits for the timestamp of its first packet, however wrong that is.
void SrtPeers::check_releases(Instant now, Peer& peer, const SRT_TRACEBSTATS& stats) {
  const std::chrono::milliseconds latency(stats.msRcvTsbPdDelay);
  const auto received_count = static_cast<uint64_t>(stats.pktRecvTotal);
  const auto read_count = static_cast<uint64_t>(peer.read_count);
  if (peer.overdue_detector.update_counts(now, received_count, read_count, latency))
    stall_duration_ = std::max(stall_duration_, OverdueDetector::kEvidenceLifetime);
  const Duration duration = peer.stall_detector.update_counts(now, received_count, read_count);
  if (duration <= latency + kReleaseTimeout) return;
  // Without a latency or without tlpktdrop, libsrt waits for a retransmission for as long as that takes.
  const bool may_drop = latency > 0s && get_srt_socket_value(peer.socket, SRTO_TLPKTDROP) != 0;
  if (!may_drop && duration <= latency + get_srt_socket_value(peer.socket, SRTO_PEERIDLETIMEO) * 1ms) return;
  spdlog::warn("{}: closed the connection to {}, which has received packets for {} ms and has released none", name_,
               peer.address.to_string(), duration / 1ms);
  peer.removal_time = now;
  has_stall_closure_ = true;
  stall_duration_ = latency + kReconnectionTimeout;
}

void SrtPeers::update_dropped_count(Peer& peer, uint64_t total_count) {
  const uint64_t dropped_count =
      std::max(peer.dropped_count, std::min(total_count, peer.max_dropped_count.value_or(total_count)));
  dropped_count_ += dropped_count - std::exchange(peer.dropped_count, dropped_count);
  const uint64_t certain_count =
      std::max(peer.drop_bounds.certain_count, dropped_count - std::min(dropped_count, peer.estimated_count));
  certain_drop_count_ += certain_count - std::exchange(peer.drop_bounds.certain_count, certain_count);
}

void SrtPeers::count_unacknowledged_packets() {
  for (Peer& peer : peers_) {
    update_peer(read_monotonic_clock(), peer);
    update_dropped_count(peer, peer.dropped_count + peer.unacknowledged_count);
  }
}

// Returns the connection that excludes all others, if it carries data: an input's source, or a caller's first.
const SrtPeers::Peer* SrtPeers::find_sending_primary() const {
  if (max_live_count_ > 1) return nullptr;
  const auto primary = std::find_if(peers_.begin(), peers_.end(), [this](const Peer& peer) {
    return role_ == SrtRole::kOutput || peer.socket == source_;
  });
  return primary != peers_.end() && primary->is_live() && primary->progress_count > 0 ? &*primary : nullptr;
}

}  // namespace feedrelay
