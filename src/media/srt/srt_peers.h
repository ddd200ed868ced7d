// The established connections of an SRT input or output, and which of them to keep.
//
// A connection that makes progress is never closed for another. Progress is the arrival of data or acknowledgements, so
// it does not depend on the latency. An input closes a connection that receives packets and releases none.
#pragma once

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "core/base/units.h"
#include "media/common/output.h"
#include "media/common/overdue_detector.h"
#include "media/common/stall_detector.h"
#include "media/srt/srt_drop_estimator.h"
#include "media/srt/srt_options.h"
#include "media/srt/srt_socket.h"

namespace feedrelay {

// Any thread may call get_sockets, has_room, add_sent_message, get_dropped_count, get_drop_bounds and
// has_possible_drop. One thread calls the rest.
class SrtPeers {
 public:
  // `max_live_count` connections may make progress at a time. Each socket is added to `epoll_id`.
  SrtPeers(std::string name, SrtRole role, size_t max_live_count, int epoll_id);
  SrtPeers(const SrtPeers&) = delete;
  ~SrtPeers();

  // Closes `socket` if there is no room for it.
  void add_peer(Instant now, SRTSOCKET socket, const SocketAddress& address);
  void update_peers(Instant now);
  // Makes `socket`, which has released a message, the input's source. Returns false if another source is live.
  bool select_source(SRTSOCKET socket);
  void add_read_message(SRTSOCKET socket, size_t message_bytes);
  // Returns how many messages of sources were removed unread since the last call. When a connection ends, libsrt
  // releases nothing that is behind a missing packet.
  uint64_t take_unread_count() { return std::exchange(unread_count_, 0); }
  // Whether a connection was closed for releasing nothing since the last call.
  bool take_stall_closure() { return std::exchange(has_stall_closure_, false); }
  // If an input's connection has withheld packets since the last call: how long that rules out a silent encoder.
  // Otherwise 0.
  Duration take_stall_duration() { return std::exchange(stall_duration_, {}); }

  // libsrt has taken a message of `packet_count` packets with `timestamp` for the decoder at `socket`.
  void add_sent_message(SRTSOCKET socket, Instant timestamp, size_t packet_count);
  // At the end of an output: counts them as dropped.
  void count_unacknowledged_packets();

  // Oldest first. An input's connection that has ended is listed until its buffer is read.
  std::vector<SRTSOCKET> get_sockets() const;
  // Whether another connection fits beside the live ones and those of `pending_sockets` that are not added yet.
  bool has_room(std::span<const SRTSOCKET> pending_sockets = {}) const;
  size_t count_open_peers() const;
  // A decoder has reported a loss that is not settled yet, so update_peers should be called without delay.
  bool has_pending_loss() const;
  // The only open connection has carried data, and has stalled since.
  bool is_stalled() const;
  // Packets that libsrt has given up sending, that a decoder may have given up, or that libsrt still held when a
  // decoder's connection broke.
  uint64_t get_dropped_count() const { return dropped_count_; }
  DropBounds get_drop_bounds() const { return {certain_drop_count_, possible_drop_count_}; }
  // See Output::has_possible_drop.
  bool has_possible_drop() const { return has_possible_drop_; }

 private:
  struct Peer {
    SRTSOCKET socket = SRT_INVALID_SOCK;
    SocketAddress address;
    Instant progress_time;
    int64_t progress_count = 0;  // Data packets or acknowledgements received.
    uint64_t dropped_count = 0;
    uint64_t estimated_count = 0;  // The part of dropped_count that the decoder has acknowledged.
    DropBounds drop_bounds;
    uint64_t unacknowledged_count = 0;
    // Set while another connection from this host is newer than the last progress. The decoder has then probably
    // restarted, and misses none of the later packets.
    std::optional<uint64_t> max_dropped_count;
    double received_bytes = 0;  // Of payloads.
    double read_bytes = 0;
    double read_count = 0;
    SrtDropEstimator drop_estimator;
    OverdueDetector overdue_detector;
    StallDetector stall_detector;
    bool is_silent = false;
    Instant removal_time = kNever;  // Set when the connection ends.

    bool is_open() const { return removal_time == kNever; }
    bool is_live() const { return is_open() && !is_silent; }
  };

  void update_peer(Instant now, Peer& peer);
  void check_releases(Instant now, Peer& peer, const SRT_TRACEBSTATS& stats);
  std::vector<Instant> take_sent_timestamps(SRTSOCKET socket);
  void update_dropped_count(Peer& peer, uint64_t total_count);
  const Peer* find_sending_primary() const;
  template <class Predicate>
  void remove_peers(const Predicate& should_remove);

  std::string name_;
  SrtRole role_;
  size_t max_live_count_;
  int epoll_id_;
  std::list<Peer> peers_;
  SRTSOCKET source_ = SRT_INVALID_SOCK;  // Of an input.
  uint64_t unread_count_ = 0;
  Duration stall_duration_{};
  bool has_stall_closure_ = false;
  std::atomic<uint64_t> dropped_count_ = 0;
  std::atomic<uint64_t> certain_drop_count_ = 0;
  std::atomic<uint64_t> possible_drop_count_ = 0;
  std::atomic<bool> has_possible_drop_ = false;
  mutable std::mutex mutex_;
  size_t live_count_ = 0;
  std::vector<SRTSOCKET> sockets_;                             // Of peers_, for other threads.
  std::map<SRTSOCKET, std::vector<Instant>> sent_timestamps_;  // Not yet passed to the estimators.
};

}  // namespace feedrelay
