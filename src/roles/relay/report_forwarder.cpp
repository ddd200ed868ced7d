#include "roles/relay/report_forwarder.h"

namespace feedrelay {
namespace {

constexpr Duration kMaxWait = 200ms;
// A final report is repeated at doubling intervals between these ages.
constexpr Duration kFirstRepetitionAge = 1s;
constexpr Duration kMaxRepetitionAge = 10min;
// The connection passes on no report that is later.
constexpr Duration kLastReportTimeout = 10s;
constexpr size_t kMaxFinalReportCount = 20'000;
// An upper bound for the integers of a ForwardedReport.
constexpr size_t kEntryOverheadBytes = 52;
constexpr size_t kMaxBatchBytes = kMaxMessageBytes - 3;

size_t get_entry_bytes(const std::string& client, Bytes message) {
  return kEntryOverheadBytes + client.size() + message.size();
}

}  // namespace

void ReportForwarder::remove_client(Instant now, PeerId peer, CloseReason reason) {
  auto client = clients_.extract(peer);
  if (!client) return;
  Client& state = client.mapped();
  // These reasons also occur if this edge's certificate is at fault.
  if (reason == CloseReason::kRevoked || reason == CloseReason::kExpired) {
    rejected_clients_[peer] = {state.name, {}, now};
    rejection_time_ = now;
  }
  repeat_final_report(now, peer, state);
  if (!state.last_report.empty() && state.is_rejected && state.is_rejected(now))
    add_entry(now, peer, {state.name, {}, now});
}

// Does nothing unless the last report of `client` is final.
void ReportForwarder::repeat_final_report(Instant now, PeerId peer, const Client& client) {
  const auto report = decode_message<DeliveryReport>(client.last_report);
  if (!report || !report->is_final) return;
  if (final_reports_.size() < kMaxFinalReportCount) {
    final_reports_.emplace(now + kFirstRepetitionAge,
                           std::pair{peer, Client{client.name, client.last_report, client.report_time}});
  }
}

bool ReportForwarder::add_last_report(Instant now, PeerId peer, Bytes message) {
  const auto position = rejected_clients_.find(peer);
  if (position == rejected_clients_.end() || get_entry_bytes(position->second.name, message) > kMaxBatchBytes)
    return false;
  Client& client = position->second;
  const auto report = decode_message<DeliveryReport>(message);
  if (!report || !report->is_final || !client.last_report.empty()) return true;
  client = {client.name, {message.begin(), message.end()}, now};
  add_entry(now, peer, client);
  repeat_final_report(now, peer, client);
  return true;
}

bool ReportForwarder::add_report(Instant now, PeerId peer, Bytes message) {
  const auto position = clients_.find(peer);
  if (position == clients_.end()) return add_last_report(now, peer, message);
  if (get_entry_bytes(position->second.name, message) > kMaxBatchBytes) return false;
  Client& client = position->second;
  client.last_report.assign(message.begin(), message.end());
  client.report_time = now;
  add_entry(now, peer, client);
  return true;
}

std::optional<Buffer> ReportForwarder::acknowledge_final_report(PeerId peer) const {
  const auto client = clients_.find(peer);
  const auto report =
      client != clients_.end() ? decode_message<DeliveryReport>(client->second.last_report) : std::nullopt;
  if (!report || !report->is_final) return std::nullopt;
  return encode_message(DeliveryAcknowledgement{.subscription_id = report->subscription_id, .has_final_report = true});
}

void ReportForwarder::add_entry(Instant now, PeerId peer, const Client& client) {
  const size_t entry_bytes = get_entry_bytes(client.name, client.last_report);
  if (batch_bytes_ + entry_bytes > kMaxBatchBytes) flush(now);
  batch_.reports.push_back(
      {peer, client.name, client.report_time.time_since_epoch(), client.last_report, client.certificate});
  batch_bytes_ += entry_bytes;
  flush_time_ = std::min(flush_time_, now + kMaxWait);
}

Instant ReportForwarder::poll(Instant now) {
  if (!rejected_clients_.empty() && now - rejection_time_ > kLastReportTimeout) rejected_clients_.clear();
  while (!final_reports_.empty() && final_reports_.begin()->first <= now) {
    auto entry = final_reports_.extract(final_reports_.begin());
    const auto& [peer, client] = entry.mapped();
    add_entry(now, peer, client);
    const Duration age = now - client.report_time;
    entry.key() = now + age;
    if (age < kMaxRepetitionAge) final_reports_.insert(std::move(entry));
  }
  if (now >= flush_time_) flush(now);
  return std::min(flush_time_, final_reports_.empty() ? kNever : final_reports_.begin()->first);
}

void ReportForwarder::flush(Instant now) {
  for (ForwardedReport& report : batch_.reports) report.wait = now.time_since_epoch() - report.wait;
  send_batch_(encode_message(batch_));
  batch_.reports.clear();
  batch_bytes_ = 0;
  flush_time_ = kNever;
}

}  // namespace feedrelay
