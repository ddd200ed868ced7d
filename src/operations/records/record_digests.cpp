#include "operations/records/record_digests.h"

namespace feedrelay {
namespace {

constexpr Duration kPeriodDuration = 10min;
constexpr uint32_t kMaxListedPeriodCount = 150;

bool is_digested(const Record& record) { return record.status >= RecordStatus::kAbandoned; }

uint32_t get_period(const Record& record) {
  return static_cast<uint32_t>(record.start.time_since_epoch() / kPeriodDuration);
}

}  // namespace

void RecordDigests::toggle_record(const Record& record) {
  if (!is_digested(record)) return;
  const auto digest = digests_.try_emplace(get_period(record)).first;
  digest->second ^= static_cast<uint32_t>(record.hash_version());
  if (digest->second == 0) digests_.erase(digest);
}

PeriodDigests RecordDigests::create_list() const {
  if (digests_.empty()) return {};
  const uint32_t end_period = digests_.rbegin()->first + 1;
  const auto first = digests_.lower_bound(end_period - std::min(end_period, kMaxListedPeriodCount));
  PeriodDigests list{first->first, std::vector<uint32_t>(end_period - first->first)};
  for (auto digest = first; digest != digests_.end(); ++digest)
    list.values[digest->first - list.first_period] = digest->second;
  return list;
}

bool RecordDigests::is_included(const Record& record, const PeriodDigests& list) const {
  const uint32_t period = get_period(record);
  if (!is_digested(record) || period < list.first_period || period - list.first_period >= list.values.size())
    return false;
  const auto digest = digests_.find(period);
  return digest != digests_.end() && digest->second == list.values[period - list.first_period];
}

}  // namespace feedrelay
