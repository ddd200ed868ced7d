#include "core/security/entry_exchange.h"

#include <algorithm>

namespace feedrelay {
namespace {

// 1,600 signature checks a second take about a fifth of a core, and a burst of 64 under 10 ms.
constexpr Duration kRequestInterval = 625us;
constexpr Duration kRequestBurst = 64 * kRequestInterval;
// Longer than a round trip between regions.
constexpr Duration kRequestTimeout = 500ms;
constexpr Duration kDeliveryMemory = 5s;
// 160 Mbit/s.
constexpr double kSentBytesPerSecond = 20e6;
constexpr Duration kSendBurst = 10ms;

}  // namespace

OfferReply EntryExchange::answer_offer(Instant now, uint64_t entry_id, const std::string& peer) {
  const std::lock_guard lock(mutex_);
  if (now - scan_time_ > kRequestTimeout) {
    scan_time_ = now;
    std::erase_if(requests_, [now](const auto& entry) { return entry.second.expiry <= now; });
  }
  if (const auto request = requests_.find(entry_id); request != requests_.end() && now < request->second.expiry) {
    if (request->second.peer.empty()) return OfferReply::kHeld;
    if (request->second.peer != peer) return OfferReply::kDeferred;
  }
  if (request_clock_ > now) return OfferReply::kDeferred;
  request_clock_ = std::max(request_clock_, now - kRequestBurst) + kRequestInterval;
  requests_[entry_id] = {peer, now + kRequestTimeout};
  return OfferReply::kRequested;
}

void EntryExchange::record_delivery(Instant now, uint64_t entry_id) {
  const std::lock_guard lock(mutex_);
  if (const auto request = requests_.find(entry_id); request != requests_.end())
    request->second = {"", now + kDeliveryMemory};
}

bool EntryExchange::can_send(Instant now) {
  const std::lock_guard lock(mutex_);
  send_clock_ = std::max(send_clock_, now - kSendBurst);
  return send_clock_ <= now;
}

void EntryExchange::charge_bytes(double byte_count) {
  const std::lock_guard lock(mutex_);
  send_clock_ += from_seconds(byte_count / kSentBytesPerSecond);
}

}  // namespace feedrelay
