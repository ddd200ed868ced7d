#include "roles/relay/uplink_prober.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

constexpr uint64_t kHistorySize = std::numeric_limits<uint32_t>::digits;
constexpr int kMinLostCount = 3;
constexpr Duration kShortInterval = 8ms;
// Once two histories have had no loss. All edges of a region may probe at once, for as long as their sites are policed.
constexpr Duration kLongInterval = 50ms;
// A policer drops large packets first, so a probe is as large as media unless that takes more of the demand than this.
constexpr double kMaxDemandFraction = 0.03;
constexpr double kMinProbeBytes = 100;

}  // namespace

void UplinkProber::restart() {
  first_index_ = answered_end_ = next_index_;
  frequent_end_ = next_index_ + 2 * kHistorySize;
  loss_history_ = 0;
}

Duration UplinkProber::get_interval() const { return next_index_ < frequent_end_ ? kShortInterval : kLongInterval; }

// A full queue drops the ends of bursts. So a probe waits for the worker's next poll, and follows its media.
Instant UplinkProber::get_deadline() const { return send_time_ + get_interval() * 3 / 2; }

std::optional<Buffer> UplinkProber::create_probe(Instant now, DataRate demand) {
  if (now < send_time_ + get_interval()) return std::nullopt;
  send_time_ = now;
  Buffer probe = encode_message(UplinkProbe{next_index_++});
  probe.resize(static_cast<size_t>(
      std::clamp<double>((demand * kMaxDemandFraction).get_bytes(kShortInterval), kMinProbeBytes, kMaxMessageBytes)));
  return probe;
}

void UplinkProber::receive_reply(const UplinkProbeReply& reply) {
  if (reply.index < first_index_ || reply.index >= next_index_) return;
  for (; answered_end_ <= reply.index; ++answered_end_) loss_history_ = loss_history_ << 1 | 1;
  if (const uint64_t age = answered_end_ - 1 - reply.index; age < kHistorySize) loss_history_ &= ~(uint32_t{1} << age);
  if (loss_history_ != 0) frequent_end_ = std::max(frequent_end_, answered_end_ + kHistorySize);
}

double UplinkProber::get_loss() const {
  const int lost_count = std::popcount(loss_history_);
  if (lost_count < kMinLostCount) return 0;
  return lost_count / static_cast<double>(std::min(answered_end_ - first_index_, kHistorySize));
}

}  // namespace feedrelay
