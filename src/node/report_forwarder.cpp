#include "node/report_forwarder.h"

namespace feedrelay {
namespace {

constexpr Duration kMaxWait = 200ms;
// An upper bound for the integers of a ForwardedReport.
constexpr size_t kEntryOverheadBytes = 22;
constexpr size_t kMaxBatchBytes = kMaxMessageBytes - 3;

}  // namespace

// A client that has lost its rights cannot send a final report.
void ReportForwarder::remove_client(Instant now, PeerId peer, CloseReason reason) {
  if (reason == CloseReason::kRevoked || reason == CloseReason::kExpired) add_report(now, peer, {});
  client_names_.erase(peer);
}

bool ReportForwarder::add_report(Instant now, PeerId peer, Bytes message) {
  const auto client = client_names_.find(peer);
  if (client == client_names_.end()) return false;
  const size_t entry_bytes = kEntryOverheadBytes + client->second.size() + message.size();
  if (entry_bytes > kMaxBatchBytes) return false;
  if (batch_bytes_ + entry_bytes > kMaxBatchBytes) flush(now);
  batch_.reports.push_back({peer, client->second, now.time_since_epoch(), Buffer(message.begin(), message.end())});
  batch_bytes_ += entry_bytes;
  flush_time_ = std::min(flush_time_, now + kMaxWait);
  return true;
}

Instant ReportForwarder::poll(Instant now) {
  if (now >= flush_time_) flush(now);
  return flush_time_;
}

void ReportForwarder::flush(Instant now) {
  for (ForwardedReport& report : batch_.reports) report.wait = now.time_since_epoch() - report.wait;
  send_batch_(encode_message(batch_));
  batch_.reports.clear();
  batch_bytes_ = 0;
  flush_time_ = kNever;
}

}  // namespace feedrelay
