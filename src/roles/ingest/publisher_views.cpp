#include "roles/ingest/publisher_views.h"

#include <algorithm>

namespace feedrelay {
namespace {

// After this long without either publisher, the next one starts as if the feed had never had a standby.
constexpr Duration kPairTimeout = 5s;
// Without a standby, each request of the active publisher is reported, but no more often than this.
constexpr Duration kMinReportInterval = 200ms;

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

// A publisher that only sends cannot repair packets or serve new requests, so it counts as silent. After an
// interruption of both directions, it needs a round trip to be accepted again.
void PublisherViews::record_active(Instant now, const PublishRequest& request, Instant acceptance_time) {
  ActivePublisher active{
      .term = request.term,
      .epoch = request.epoch,
      .request_time = request.send_time,
      .heard_time = std::min(request.send_time, request.acceptance_time + get_standby_timeout(delay_) / 2),
      .checkpoints = request.checkpoints,
      .content_time = request.content_time,
      .round_trip = request.round_trip,
      .is_takeover = request.is_takeover,
      .final_packet = request.final_packet,
      .first_packet = request.first_packet,
      .cut = request.cut,
      .loop_period = request.loop_period,
      .is_stopping = request.is_stopping};
  active.convert_times(request.send_time, now);
  active.heard_time = std::max(active.heard_time, acceptance_time);
  FeedViews& views = feeds_[request.feed];
  views.record_publisher(active);
  views.active = std::move(active);
  if (now >= views.report_time + kMinReportInterval) send_report(now, request.feed, views);
}

void PublisherViews::record_standby(Instant now, const PublishRequest& request) {
  FeedViews& views = feeds_[request.feed];
  views.standby_time = now;
  views.standby_run = request.standby_run;
  if (request.awaits_copy) views.reservation_time = now;
}

void PublisherViews::FeedViews::restore_view(Instant now, PublisherView view) {
  if (!view.active) return;
  // A second gateway may have a later copy than the first.
  const bool is_update =
      active && active->term.publisher_id == view.active->term.publisher_id && view.active->is_newer_than(*active);
  if (highest_term.number > 0 && !is_update) return;
  view.active->convert_times(now, now);
  record_publisher(*view.active);
  active = std::move(view.active);
  if (view.has_standby) standby_time = now;
}

void PublisherViews::record_report(Instant now, const std::string& gateway, const IngestReport& report) {
  FeedViews& views = feeds_[report.feed];
  views.gateway_report_time = now;
  if (report.coverage) views.coverage.add_report(gateway, *report.coverage);
  if (report.ingest_name == host_.ingest_name) {
    if (report.needs_last_packet) views.restore_view(now, report.view);
    return;
  }
  // Each gateway delivers a copy. The first one has the most exact times.
  PeerView& peer = views.peers[report.ingest_name];
  if (report.send_time <= peer.send_time && now - peer.receive_time < kPairTimeout) return;
  peer = {report.send_time, now, report.view};
  peer.view.convert_times(report.send_time, now);
  if (peer.view.active) views.record_publisher(*peer.view.active);
  // The report's transit must not hide a stall.
  if (peer.view.missing_time)
    *peer.view.missing_time -= measure_transit(views.active, peer.view.active).value_or(Duration{});
}

PublisherView PublisherViews::get_own_view(Instant now, const std::string& feed, const FeedViews& views) const {
  PublisherView view{.has_standby = now - views.standby_time < kPairTimeout,
                     .active = views.active,
                     .is_reserved = now - views.reservation_time < 2 * get_standby_timeout(delay_)};
  if (view.has_standby) view.standby_run = views.standby_run;
  const Feed* packets = find_feed(feed);
  // An ingest that sheds the feed does not request its packets, from any publisher.
  if (packets != nullptr && packets->demand.first_slot != kNever && !is_feed_shed(feed))
    view.missing_time = packets->get_first_missing_slot(now) - delay_;
  return view;
}

PublisherView PublisherViews::get_view(Instant now, const std::string& feed) const {
  const auto views = feeds_.find(feed);
  if (views == feeds_.end()) return {};
  PublisherView view = get_own_view(now, feed, views->second);
  for (const auto& [name, peer] : views->second.peers) {
    if (now - peer.receive_time < get_standby_timeout(delay_)) {
      view.merge(peer.view);
    } else if (peer.view.active && now - peer.view.active->heard_time < kPairTimeout) {
      view.merge({.active = peer.view.active});
    }
  }
  return view;
}

Term PublisherViews::get_highest_term(const std::string& feed) const {
  const auto views = feeds_.find(feed);
  return views != feeds_.end() ? views->second.highest_term : Term{};
}

bool PublisherViews::has_gateway(Instant now, const std::string& feed) const {
  const auto views = feeds_.find(feed);
  return views != feeds_.end() && now - views->second.gateway_report_time < get_standby_timeout(delay_);
}

bool PublisherViews::is_feed_shed(const std::string& feed) const {
  const Feed* packets = find_feed(feed);
  return packets != nullptr && packets->get_offer().shortage != Shortage::kNone;
}

void PublisherViews::send_report(Instant now, const std::string& feed, FeedViews& views, bool needs_last_packet) const {
  views.report_time = now;
  const PublisherView view = get_view(now, feed);
  const bool is_paired = view.has_standby || (view.active && view.active->is_takeover);
  host_.send_to_gateways(encode_message(
      IngestReport{host_.ingest_name, feed, now, get_own_view(now, feed, views), is_paired, {}, needs_last_packet}));
}

std::optional<Coverage> PublisherViews::find_coverage(const std::string& feed, const ActivePublisher& active) const {
  if (active.checkpoints.empty()) return {};
  return feeds_.at(feed).coverage.merge_reports(active.checkpoints.back().epoch, get_standby_timeout(delay_));
}

Instant PublisherViews::poll(Instant now) {
  if (now < report_time_) return report_time_;
  bool has_reported = false;
  for (auto& [feed, views] : feeds_) {
    const PublisherView view = get_view(now, feed);
    if (!view.has_standby && views.active && now - views.active->heard_time > kPairTimeout) views.active.reset();
    if (!view.has_standby && (!views.active || !views.active->is_takeover)) continue;
    send_report(now, feed, views);
    has_reported = true;
  }
  report_time_ = now + get_standby_timeout(delay_) / 4;
  return has_reported ? report_time_ : kNever;
}

}  // namespace feedrelay
