// Counts the encoder's packets that never reach the publisher, and reports them in the log and the events file.
#pragma once

#include <span>
#include <string>

#include "media/common/input_packet.h"
#include "media/endpoints/event_writer.h"

namespace feedrelay {

struct InputLossCounters {
  uint64_t lost_packets = 0;       // Never arrived, by the sequence numbers of RTP, SRT or RIST.
  uint64_t discarded_packets = 0;  // Arrived at the host, and were not passed on by the input.
  uint64_t unknown_losses = 0;     // Interruptions in which any number of packets may have been lost.

  bool operator==(const InputLossCounters&) const = default;
};

class InputLossReporter {
 public:
  explicit InputLossReporter(EventWriter& events) : events_(events) {}

  void add_packets(std::span<const InputPacket> packets);
  void add_loss(uint64_t count) { counters_.lost_packets += count; }
  void add_unknown_loss(const std::string& reason);
  void add_discard(uint64_t count, const std::string& reason);
  // Reports what is new, at most every 5 s. Returns the deadline of the next call.
  Instant poll(Instant now);
  void flush();

  const InputLossCounters& get_counters() const { return counters_; }

 private:
  EventWriter& events_;
  InputLossCounters counters_;
  InputLossCounters reported_counters_;
  std::string discard_reason_;
  std::string unknown_loss_reason_;
  Instant next_report_time_ = kLongAgo;
};

}  // namespace feedrelay
