// The receivers of a listening RIST input: one for each run of a sender, until that has ended.
//
// Within one context, librist mixes the runs of one SSRC, and never frees a flow that has had no data since its start
// or its last reset.
#pragma once

#include <mutex>

#include "media/common/silence_timer.h"
#include "media/rist/rist_receiver.h"
#include "media/rist/rist_run_tracker.h"

namespace feedrelay {

// Thread-safe after start_shared_receiver.
class RistReceiverPool {
 public:
  struct Destination {
    SocketAddress address;
    uint64_t receiver_number = 0;  // Unlike a port, it is never reused.
    uint32_t timestamp_mask = 0;   // Of the packet, for apply_timestamp_mask.
  };

  // `options` must outlive it.
  RistReceiverPool(const RistOptions& options, const RistReceiver::Callbacks& callbacks)
      : options_(options), callbacks_(callbacks), shared_receiver_(options, 0, callbacks) {}

  // The shared receiver takes the runs for which no other receiver can be started.
  Result<> start_shared_receiver();
  const SocketAddress& get_shared_address() const { return shared_address_; }

  // `packet` is RTP or RTCP, of at least kMinRistPacketBytes. Returns nothing if no receiver must get it.
  std::optional<Destination> route_packet(Instant now, const Route& route, Bytes packet);
  // Call it at least every 50 ms.
  void remove_idle_receivers(Instant now);

 private:
  struct Run {
    std::unique_ptr<RistReceiver> receiver;  // Null for the shared one.
    Destination destination;
    Instant packet_time;
    SilenceTimer silence_timer;
  };

  void start_receiver(uint32_t run_tag, Run& run);
  std::vector<std::unique_ptr<RistReceiver>> take_idle_receivers(Instant now);

  const RistOptions& options_;
  const RistReceiver::Callbacks callbacks_;
  RistReceiver shared_receiver_;
  SocketAddress shared_address_;
  std::mutex mutex_;
  RistRunTracker tracker_;
  std::map<RistRunId, Run> runs_;
  uint64_t receiver_count_ = 0;  // In total.
};

}  // namespace feedrelay
