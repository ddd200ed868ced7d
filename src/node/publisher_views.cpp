#include "node/publisher_views.h"

#include <algorithm>

namespace feedrelay {
namespace {

// After this long without either publisher, the next one starts as if the feed had never had a standby.
constexpr Duration kPairTimeout = 5s;

// How much later `relayed` dates the same publisher's timestamps than `own` does.
std::optional<Duration> measure_transit(const std::optional<ActivePublisher>& own,
                                        const std::optional<ActivePublisher>& relayed) {
  if (!own || !relayed || own->checkpoints.empty() || relayed->checkpoints.empty()) return {};
  const Checkpoint& first = own->checkpoints.back();
  const Checkpoint& second = relayed->checkpoints.back();
  if (first.epoch != second.epoch) return {};
  return std::clamp<Duration>((second.time - first.time) - (second.timestamp - first.timestamp), 0s, 1s);
}

}  // namespace

void PublisherViews::record_active(Instant now, const PublishRequest& request) {
  ActivePublisher active{request.term, request.epoch, request.send_time, request.send_time, request.checkpoints};
  active.convert_times(request.send_time, now);
  feeds_[request.feed].active = std::move(active);
}

void PublisherViews::record_standby(Instant now, const std::string& feed) { feeds_[feed].standby_time = now; }

// Each gateway delivers a copy. The first one has the most exact times.
void PublisherViews::record_peer(Instant now, const IngestReport& report) {
  FeedViews& views = feeds_[report.feed];
  PeerView& peer = views.peers[report.ingest_name];
  if (report.send_time <= peer.send_time && now - peer.receive_time < kPairTimeout) return;
  peer = {report.send_time, now, report.view};
  peer.view.convert_times(report.send_time, now);
  // The report's transit must not make the missing packet seem newer than a checkpoint after it.
  const Duration transit = measure_transit(views.active, peer.view.active).value_or(get_standby_timeout(delay_) / 4);
  if (peer.view.missing)
    peer.view.missing = {peer.view.missing->earliest - transit, peer.view.missing->latest - transit};
}

PublisherView PublisherViews::get_own_view(Instant now, const std::string& feed, const FeedViews& views) const {
  PublisherView view{.has_standby = now - views.standby_time < kPairTimeout, .active = views.active};
  const Feed* packets = host_.find_feed ? host_.find_feed(feed) : nullptr;
  if (packets != nullptr && packets->demand.first_slot != kNever) {
    const Instant time = packets->get_first_missing_slot(now) - delay_;
    view.missing = {time, time};
  }
  return view;
}

PublisherView PublisherViews::get_view(Instant now, const std::string& feed) const {
  const auto views = feeds_.find(feed);
  if (views == feeds_.end()) return {};
  PublisherView view = get_own_view(now, feed, views->second);
  for (const auto& [name, peer] : views->second.peers) {
    if (now - peer.receive_time < get_standby_timeout(delay_)) view.merge(peer.view);
  }
  return view;
}

Instant PublisherViews::poll(Instant now) {
  if (now < report_time_) return report_time_;
  bool has_reported = false;
  for (auto& [feed, views] : feeds_) {
    const PublisherView view = get_view(now, feed);
    if (!view.has_standby && views.active && now - views.active->heard_time > kPairTimeout) views.active.reset();
    if (!view.has_standby && (!views.active || views.active->term == 0)) continue;
    host_.send_to_gateways(encode_message(IngestReport{host_.ingest_name, feed, now, get_own_view(now, feed, views)}));
    has_reported = true;
  }
  report_time_ = now + get_standby_timeout(delay_) / 4;
  return has_reported ? report_time_ : kNever;
}

}  // namespace feedrelay
