#include "roles/subscriber/site_budget.h"

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "transport/connection/failure_timeout.h"

namespace feedrelay {
namespace {

// What the served feeds need beyond their demand, to catch up.
constexpr double kHeadroomFactor = 1.03;
constexpr double kShortWindowHeadroomFactor = 1.1;
// A sender catches up at least this fast, so a site that takes as much may take more.
constexpr double kCatchUpFactor = 1.2;
// An edge that delivers less than this, while another one does well, is at fault itself.
constexpr double kSlowFactor = 0.6;
// In delays. A smaller difference of two margins is that of their batches.
constexpr double kMinLead = 0.02;
constexpr size_t kTrialGrowthFactor = 4;

// Of a measurement of the capacity.
Duration get_window(Duration delay) { return std::clamp<Duration>(delay / 4, 300ms, 1s); }

}  // namespace

SiteBudget::Member::Member(std::shared_ptr<SiteBudget> site, size_t rank) : site_(std::move(site)) {
  const std::lock_guard lock(site_->mutex_);
  const auto next = std::ranges::find_if(site_->entries_, [&](const Entry& entry) { return entry.rank > rank; });
  entry_ = site_->entries_.insert(next, {.rank = rank});
}

SiteBudget::Member::~Member() {
  const std::lock_guard lock(site_->mutex_);
  site_->entries_.erase(entry_);
}

void SiteBudget::Member::update(Instant now, const Usage& usage, Duration delay) {
  // The thread that holds the lock may be preempted, and this one has packets to release.
  const std::unique_lock lock(site_->mutex_, std::try_to_lock);
  if (!lock) return;
  const double elapsed = to_seconds(std::clamp<Duration>(now - entry_->update_time, 1ns, 1h));
  const DataRate rate{static_cast<double>(std::exchange(received_bytes_, 0)) / elapsed};
  entry_->receive_rate += (rate - entry_->receive_rate) * -std::expm1(-elapsed / to_seconds(get_window(delay) / 2));
  entry_->usage = usage;
  entry_->update_time = now;
  // A review reads every entry, so its interval must not shrink with their number.
  if (site_->samples_.empty() || now - site_->samples_.back().time >= get_window(delay) / 16) site_->review(now, delay);
  decision_ = entry_->decision;
}

void SiteBudget::restart_measurement(Instant now) {
  samples_.assign(1, {now, received_bytes_.load(std::memory_order_relaxed)});
}

// Slow edges make a site fall behind too. So its feeds first search as usual, and the shortage is the site's own only
// if they then find no edge that serves them well.
void SiteBudget::locate_bottleneck(Instant now, const Summary& summary, Duration delay) {
  struct Source {
    DataRate demand;
    DataRate receive_rate;
    bool is_late = false;
    bool is_limited_by_site = false;
  };
  absl::flat_hash_map<uint64_t, Source> sources;
  for (const Entry* entry : summary.served) {
    Source& source = sources[entry->usage.source];
    source.demand += entry->usage.demand;
    source.receive_rate += entry->receive_rate;
    source.is_late |= entry->usage.is_late(delay);
    source.is_limited_by_site |= now < entry->trial_end || now - entry->limit_time < get_window(delay);
  }
  bool has_good_source = false;
  bool has_slow_source = false;
  for (const auto& [key, source] : sources) {
    has_good_source |= !source.is_late || source.receive_rate > source.demand * kCatchUpFactor;
    has_slow_source |=
        source.is_late && !source.is_limited_by_site && source.receive_rate < source.demand * kSlowFactor;
  }
  // A queue that delays the spare edges too needs no search.
  const auto queued_count = std::ranges::count_if(
      summary.served, [&](const Entry* entry) { return entry->usage.common_queue_delay > delay / 16; });
  const bool has_searched = is_behind_ && !has_good_source &&
                            (now - behind_start_ > delay / 2 || 2 * queued_count > std::ssize(summary.served));
  if (has_good_source && has_slow_source && summary.suspended.empty()) {
    shortage_time_ = kLongAgo;
  } else if (has_searched || !summary.suspended.empty() || summary.has_trial || (is_behind_ && is_short(now, delay))) {
    // The searches have taken a part of the capacity.
    if (!is_short(now, delay)) restart_measurement(now);
    shortage_time_ = now;
  }
  // A search cannot mend the site's own shortage, and its trains and probes would deepen it.
  const bool keeps_sources = is_short(now, delay) && now - behind_time_ < get_window(delay);
  for (Entry& entry : entries_) {
    const bool has_slow_edge = has_good_source && entry.receive_rate < entry.usage.demand * kSlowFactor &&
                               now >= entry.trial_end && now - entry.limit_time >= get_window(delay);
    entry.decision.keeps_source = keeps_sources && !has_slow_edge;
    entry.decision.is_site_short = is_short(now, delay);
  }
  // Not even the first feed fits, so every edge that the site has tried may be faulty.
  if (summary.served.size() == 1 && summary.margin < delay / 5) summary.served.front()->decision.keeps_source = false;
}

// A bottleneck that drops packets favours some feeds by chance, and the others would run out of time first.
void SiteBudget::limit_rates(Instant now, Entries served, double capacity_share, Duration delay) {
  absl::InlinedVector<Duration, 16> margins;
  for (const Entry* entry : served) {
    if (now >= entry->trial_end) margins.push_back(entry->usage.margin);
  }
  if (margins.empty()) return;
  std::ranges::sort(margins);
  const Duration median = margins[(margins.size() - 1) / 2];
  for (Entry* entry : served) {
    const double lead = to_seconds(entry->usage.margin - median) / to_seconds(delay);
    if (lead < -3 * kMinLead && now >= entry->trial_end)
      entry->decision.rates.minimum = entry->usage.demand * (capacity_share * (kCatchUpFactor - lead));
    if (lead < kMinLead) continue;
    entry->decision.rates.maximum = entry->usage.demand * (capacity_share * std::max(1 - 3 * lead, 0.5));
    entry->limit_time = now;
  }
}

SiteBudget::Summary SiteBudget::summarize_entries(Instant now, Duration delay) {
  Summary summary{.margin = delay};
  for (Entry& entry : entries_) {
    const Usage& usage = entry.usage;
    entry.decision.rates = {};
    if (entry.decision.is_suspended) summary.suspended.push_back(&entry);
    if (entry.decision.is_suspended || usage.demand == DataRate{} || now - entry.update_time > delay) continue;
    summary.served.push_back(&entry);
    summary.demand += usage.demand;
    summary.has_trial |= now < entry.trial_end;
    if (!usage.is_late(delay)) continue;
    summary.mean_margin += (usage.margin - summary.mean_margin) / static_cast<int64_t>(++summary.late_count);
    summary.loss = std::max(summary.loss, usage.loss);
    summary.late_demand += usage.demand;
    summary.margin = std::min(summary.margin, usage.margin);
    summary.queue_delay = std::max(summary.queue_delay, usage.queue_delay);
  }
  return summary;
}

void SiteBudget::add_sample(Instant now, Duration delay) {
  const uint64_t received_bytes = received_bytes_.load(std::memory_order_relaxed);
  if (samples_.empty() || received_bytes != samples_.back().received_bytes) arrival_time_ = now;
  // An outage says nothing about the capacity.
  if (is_behind_ && now - arrival_time_ > get_failure_timeout(delay)) samples_.clear();
  samples_.push_back({now, received_bytes});
  while (samples_.size() > 2 && now - samples_[1].time >= get_window(delay)) samples_.pop_front();
}

DataRate SiteBudget::get_rate_since(const Sample& start) const {
  const Sample& end = samples_.back();
  return {static_cast<double>(end.received_bytes - start.received_bytes) /
          to_seconds(std::max<Duration>(end.time - start.time, 1ms))};
}

// The site is behind, and takes `capacity`, which is less than its demand.
void SiteBudget::handle_deficit(Instant now, const Summary& summary, DataRate capacity, Duration delay) {
  // The shortage may have just ended.
  if (get_rate_since(samples_[samples_.size() / 2]) > capacity * 1.12) return;
  // The deficit goes on until the decision has reached the edges, and what they have sent has left the queue.
  const double share = std::max(capacity / summary.demand, 0.25);
  const Duration reaction_time = scale_duration(summary.queue_delay, 1 / share) + get_window(delay) / 4;
  const Duration margin =
      std::min(summary.mean_margin, summary.margin + delay / 10) - scale_duration(reaction_time, 1 - share);
  // A small deficit leaves the margin low for longer, and heavy loss takes more repair rounds. After a
  // suspension the margin is at that floor, and a further one needs the proof that the first has not sufficed.
  const Duration repair_time =
      scale_duration(get_failure_timeout(delay), 10 * std::max(share - 0.6, 0.16 + std::min(summary.loss * 1.2, 0.24)));
  const Duration floor =
      summary.suspended.empty() ? std::clamp(repair_time, delay / 8, delay * 2 / 5) : std::min(repair_time, delay / 6);
  DataRate excess = summary.demand - capacity;
  for (size_t index = summary.served.size() - 1; index > 0 && excess > DataRate{}; --index) {
    Entry& entry = *summary.served[index];
    if (margin > floor && now >= entry.trial_end) break;
    spdlog::debug("the site suspends its feed of rank {}: it lacks {:.1f} Mbit/s", entry.rank, excess.to_mbps());
    entry.decision.is_suspended = true;
    excess -= entry.usage.demand;
    trial_size_ = 1;
    restart_measurement(now);
  }
}

// Resumes the feeds that fit `capacity`, or some on trial if the served ones do not use the site's capacity.
void SiteBudget::resume_feeds(Instant now, const Summary& summary, DataRate capacity, Duration delay) {
  const bool has_full_window = now - samples_.front().time >= get_window(delay);
  size_t count = 0;
  for (DataRate total = summary.demand; count < summary.suspended.size(); ++count) {
    total += summary.suspended[count]->usage.demand;
    if (total * (has_full_window ? kHeadroomFactor : kShortWindowHeadroomFactor) > capacity) break;
  }
  const bool catches_up_quickly = capacity > summary.demand + summary.late_demand * (kCatchUpFactor - 1) &&
                                  (!is_behind_ || summary.mean_margin > delay / 2);
  if (!summary.suspended.empty() && (summary.late_count == 0 ? has_full_window : catches_up_quickly)) {
    count = std::clamp(summary.has_trial ? trial_size_ : 1, count, summary.suspended.size());
    trial_size_ = count * kTrialGrowthFactor;
  }
  for (Entry* entry : Entries(summary.suspended).first(count)) {
    spdlog::debug("the site tries its feed of rank {}", entry->rank);
    entry->decision.is_suspended = false;
    entry->trial_end = now + delay;
    restart_measurement(now);
  }
}

void SiteBudget::log_margins(const Summary& summary, DataRate capacity) {
  std::string margins;
  for (const Entry* entry : summary.served) margins += fmt::format(" {:.0f}", to_milliseconds(entry->usage.margin));
  spdlog::trace("the site takes {:.1f} of {:.1f} Mbit/s; margins in ms:{}", capacity.to_mbps(),
                summary.demand.to_mbps(), margins);
}

void SiteBudget::review(Instant now, Duration delay) {
  const Duration window = get_window(delay);
  const Summary summary = summarize_entries(now, delay);
  // A shared bottleneck delays every feed, but one that drops packets may spare some.
  is_behind_ =
      summary.late_count > 0 && 2 * summary.late_count + (is_short(now, delay) ? 1 : 0) > summary.served.size();
  if (is_behind_ && now - behind_time_ > window / 4) restart_measurement(now);
  if (is_behind_ && now - behind_time_ > window) behind_start_ = now;
  if (is_behind_) behind_time_ = now;
  locate_bottleneck(now, summary, delay);
  add_sample(now, delay);
  const Duration elapsed = now - samples_.front().time;
  if (!is_short(now, delay) || elapsed < window / 2) return;

  const DataRate capacity = get_rate_since(samples_.front());
  if (spdlog::should_log(spdlog::level::trace)) log_margins(summary, capacity);
  if (is_behind_ && capacity < summary.demand * kCatchUpFactor && summary.margin < delay * 2 / 3)
    limit_rates(now, summary.served, capacity / summary.demand, delay);
  // Half of a window is too short to tell a small deficit from the variation of the rate.
  if (is_behind_ && capacity < summary.demand * (elapsed < window ? 0.7 : 1)) {
    handle_deficit(now, summary, capacity, delay);
  } else {
    resume_feeds(now, summary, capacity, delay);
  }
}

}  // namespace feedrelay
