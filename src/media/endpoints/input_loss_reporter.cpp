#include "media/endpoints/input_loss_reporter.h"

#include <spdlog/spdlog.h>

namespace feedrelay {
namespace {

constexpr Duration kReportInterval = 5s;

}  // namespace

void InputLossReporter::add_packets(std::span<const InputPacket> packets) {
  for (const InputPacket& packet : packets) counters_.lost_packets += packet.lost_count;
}

void InputLossReporter::add_unknown_loss(const std::string& reason) {
  ++counters_.unknown_losses;
  unknown_loss_reason_ = reason;
}

void InputLossReporter::add_discard(uint64_t count, const std::string& reason) {
  counters_.discarded_packets += count;
  discard_reason_ = reason;
}

Instant InputLossReporter::poll(Instant now) {
  if (counters_ == reported_counters_) return kNever;
  if (now < next_report_time_) return next_report_time_;
  next_report_time_ = now + kReportInterval;
  flush();
  return kNever;
}

void InputLossReporter::flush() {
  if (counters_.lost_packets != reported_counters_.lost_packets) {
    spdlog::warn("{} packets in total were lost between the encoder and this publisher", counters_.lost_packets);
    events_.write_event("input_packets_lost", {{"lost_packets", counters_.lost_packets}});
  }
  if (counters_.unknown_losses != reported_counters_.unknown_losses) {
    spdlog::warn("an unknown number of input packets may be lost, because {}", unknown_loss_reason_);
    events_.write_event("input_loss_unknown",
                        {{"reason", unknown_loss_reason_}, {"unknown_losses", counters_.unknown_losses}});
  }
  if (counters_.discarded_packets != reported_counters_.discarded_packets) {
    spdlog::warn("{} input packets in total were discarded, the last because {}", counters_.discarded_packets,
                 discard_reason_);
    events_.write_event("input_packets_discarded",
                        {{"reason", discard_reason_}, {"discarded_packets", counters_.discarded_packets}});
  }
  reported_counters_ = counters_;
}

}  // namespace feedrelay
