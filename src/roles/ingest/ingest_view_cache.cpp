#include "roles/ingest/ingest_view_cache.h"

namespace feedrelay {
namespace {

// A view is kept for the delay, within which a cut saves packets, and for the redials after that.
constexpr Duration kRedialAllowance = 2s;

}  // namespace

void IngestViewCache::add_report(Instant now, const IngestReport& report, Duration delay) {
  if (!report.view.active) return;
  std::pair key{report.ingest_name, report.feed};
  if (!report.is_paired) {
    entries_.erase(key);
    return;
  }
  PublisherView view{.has_standby = report.view.has_standby, .active = report.view.active};
  view.convert_times(report.send_time, now);
  const Instant heard_time = to_local_time(report.view.active->heard_time, report.send_time, now);
  entries_[std::move(key)] = {std::move(view), heard_time + delay + kRedialAllowance};
}

std::optional<PublisherView> IngestViewCache::find_view(Instant now, const IngestReport& query) const {
  const auto entry = entries_.find({query.ingest_name, query.feed});
  if (entry == entries_.end() || now >= entry->second.expiry_time) return {};
  PublisherView view = entry->second.view;
  view.convert_times(now, query.send_time);
  return view;
}

}  // namespace feedrelay
