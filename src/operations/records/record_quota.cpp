#include "operations/records/record_quota.h"

namespace feedrelay {
namespace {

// New records per connection, so that one client cannot displace the records of all others. A subscription makes two a
// second at most, and repeats a report that exceeds the limit.
constexpr DataRate kMaxRecordRate{50};
constexpr double kMaxRecordBurst = 1000;
// A connection earns records at the rate of a subscription. All connections of a client share a daily allowance beyond
// that, which covers a surge.
constexpr DataRate kEarnedRecordRate{3};
constexpr Duration kQuotaPeriod = 24h;
constexpr double kMaxUnearnedCount = 30'000;
// Beyond this daily total, a connection earns only what a subscriber makes while it summarizes its gaps.
constexpr double kMaxRecordCountPerClient = 100'000;
constexpr DataRate kSummaryRecordRate{3.0 / 60};

}  // namespace

bool RecordQuota::admit_records(Instant now, const std::string& edge, const ForwardedReport& forwarded, double count) {
  const auto [position, is_new] = record_limits_.try_emplace({edge, forwarded.peer});
  RecordLimit& limit = position->second;
  limit.use_time = now;
  limit.bucket.refill(now, kMaxRecordRate, kMaxRecordBurst);
  ClientQuota& quota = client_quotas_.try_emplace(forwarded.client, ClientQuota{now}).first->second;
  const DataRate earned_rate = quota.total_count < kMaxRecordCountPerClient ? kEarnedRecordRate : kSummaryRecordRate;
  limit.earned_bucket.refill(now, earned_rate, is_new ? 0 : kMaxRecordBurst);
  const bool is_earned = limit.earned_bucket.get_balance() >= count;
  if (limit.bucket.get_balance() < 0 || (!is_earned && quota.unearned_count + count > kMaxUnearnedCount)) return false;
  limit.bucket.consume(count);
  limit.earned_bucket.consume(is_earned ? count : 0);
  quota.unearned_count += is_earned ? 0 : count;
  quota.total_count += count;
  return true;
}

void RecordQuota::expire(Instant now) {
  const Duration timeout = 2 * kMaxRecordRate.get_duration(kMaxRecordBurst);
  // An entry is visited twice at most after its last use.
  if (now - expiry_time_ < timeout) return;
  expiry_time_ = now;
  std::erase_if(record_limits_, [&](const auto& entry) { return now - entry.second.use_time > timeout; });
  std::erase_if(client_quotas_, [&](const auto& entry) { return now - entry.second.period_start > kQuotaPeriod; });
}

}  // namespace feedrelay
