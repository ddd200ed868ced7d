// A receiving context of librist, for one run of a sender.
#pragma once

#include <functional>

#include "media/rist/rist_context.h"
#include "media/rist/rist_timestamp_mapper.h"

namespace feedrelay {

class RistReceiver final : public RistReceiverListener {
 public:
  // As in RistReceiverListener.
  struct Callbacks {
    std::function<void(const RistReceiver& receiver, const rist_data_block& block)> on_block;
    std::function<void()> on_statistics;
    // Not in RistReceiverListener: admit_packet has accepted `packet`.
    std::function<void(Bytes packet)> on_admit;
  };

  // `options` must outlive it. `run_tag` is that of a RistRunId.
  RistReceiver(const RistOptions& options, uint32_t run_tag, Callbacks callbacks)
      : options_(options), run_tag_(run_tag), callbacks_(std::move(callbacks)), timestamps_(UINT16_MAX + 1) {}

  // Listens at `address` or calls it, as options.is_listener says.
  Result<> start_receiving(const SocketAddress& address);
  // Returns the loopback address at which it listens.
  Result<SocketAddress> start_listening();

  // Returns nothing if librist must not get `packet`, which is RTP or RTCP: it is a copy, or its turn has passed.
  // librist would release it out of order, or reset the flow. Otherwise returns the argument of apply_timestamp_mask
  // for it. Only one thread calls it.
  std::optional<uint32_t> admit_packet(Instant now, Bytes packet);
  // How many packets librist has given up before `first_sequence`, which is the first that it released.
  uint32_t count_initial_losses(uint16_t first_sequence) const;
  uint32_t get_run_tag() const { return run_tag_; }

 private:
  std::optional<uint32_t> filter_packet(Instant now, Bytes packet);
  void on_block(const rist_data_block& block) override;
  void on_statistics(const rist_stats_receiver_flow& /*statistics*/) override { callbacks_.on_statistics(); }

  const RistOptions& options_;
  const uint32_t run_tag_;
  const Callbacks callbacks_;
  std::atomic<uint16_t> first_sequence_ = 0;
  std::atomic<uint64_t> sequence_count_ = 0;         // From first_sequence_ to the highest number.
  std::atomic<int32_t> released_sequence_ = -1;      // The last one, or -1.
  std::vector<std::optional<uint32_t>> timestamps_;  // By admitted sequence number.
  RistTimestampMapper timestamp_mapper_;
  RistContext context_;
};

}  // namespace feedrelay
