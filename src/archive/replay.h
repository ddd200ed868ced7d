// Fetches a part of a feed's recording from the archives, and delivers it in order.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "archive/selection.h"
#include "connection/environment.h"
#include "routing/network_config.h"

namespace feedrelay {

enum class ReplayOutcome : uint8_t {
  kComplete,    // Every selected packet that was saved when the replay began has been delivered, without a gap.
  kIncomplete,  // There were gaps, nothing is recorded, or the archives could not vouch for the result.
  kRefused,     // The grant or the certificate does not allow it.
  kAmbiguous,   // A sequence range needs an epoch.
};

struct ReplayResult {
  ReplayOutcome outcome = ReplayOutcome::kComplete;
  std::vector<std::string> problems;  // Empty if and only if complete.
  uint64_t packet_count = 0;
  uint64_t gap_packet_count = 0;
};

// Callbacks run inside poll. They must not destroy the client.
class ReplayListener {
 public:
  virtual ~ReplayListener() = default;
  // Called once, before the first packet.
  virtual void on_listing(Instant /*now*/, const Listing& /*listing*/) {}
  // The next packet is held back, and offered again, until this returns no later than `now`.
  virtual Instant get_ready_time(Instant now, const PacketHeader& /*header*/) { return now; }
  virtual void on_packet(Instant now, const PacketHeader& header, Bytes payload) = 0;
  virtual void on_gap(Instant now, EpochId epoch, SequenceRange range) = 0;
  // The last callback. It always comes.
  virtual void on_finished(Instant now, const ReplayResult& result) = 0;
};

struct ReplayOptions {
  Selection selection;
  std::vector<NodeContact> archives;  // Nearest first.
  bool is_listing_only = false;
  // How long to wait for unreachable archives, and for a hole that may still be filled.
  Duration timeout = 15s;
};

class ReplayClient final : public Node {
 public:
  ReplayClient(const Environment& environment, ReplayOptions options, ReplayListener& listener);
  ~ReplayClient() override;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
