// The part of LinkSender that applies the peer's requests and describes its streams.
#include <algorithm>

#include "core/base/containers.h"
#include "transport/link/link_sender.h"
#include "transport/link/scheduler.h"

namespace feedrelay {
namespace {

constexpr Duration kAnnouncementPause = 4ms;
// Ten times what a receiver with 64 feeds on four paths sends at the shortest progress interval.
constexpr DataRate kMaxNodeReportRate{200'000};
constexpr DataRate kMaxClientReportRate{2'000};
// The best path may have a limit that an idle link has not noticed.
constexpr size_t kTrainPathCount = 2;
// A feed is scheduled for its most distant subscriber, so one that overstates its distance would cost the others their
// batching, and the links upstream their spare capacity.
constexpr Duration kMaxClientReserve = 500ms;

// The rate limit counts reports, so the work per report must be bounded too. A client pulls one feed.
bool is_possible_report(const LinkReport& report, const Identity& peer) {
  return (peer.is_node || report.entries.size() <= 1) &&
         std::all_of(report.entries.begin(), report.entries.end(),
                     [&](const FeedRequest& request) { return request.epochs.size() <= kMaxEpochsPerMessage; });
}

}  // namespace

void LinkSender::set_permitted_feed(const std::string& feed) {
  requests_.permitted_feed = feed;
  erase_if(streams_, [&](const auto& stream) {
    return stream->get_feed().get_name() != feed && (stream->is_live() || !feed.empty());
  });
  const std::optional<FeedRequest> request = std::exchange(requests_.unpermitted_request, std::nullopt);
  if (request && request->feed == feed) {
    apply_request(last_report_time_, *request, {}, true);
    scheduler_.wake_link(last_report_time_, *this);
  }
  scheduler_.schedule_timer(*this);
}

void LinkSender::remove_streams_of(const FeedOutput& output) {
  erase_if(streams_, [&](const auto& stream) { return &stream->get_output() == &output; });
  scheduler_.schedule_timer(*this);
}

bool LinkSender::is_cut_off(Instant now, Duration delay) const {
  const Duration interval = get_keepalive_interval(delay);
  const Duration report_interval = usual_idle_interval_ > interval ? get_relaxed_keepalive_interval(delay) : interval;
  return now - scheduler_.get_input_wait() - last_report_time_ > report_interval + delay / 5;
}

bool LinkSender::may_send_train(Instant now, const SendStream& stream) {
  return requests_.is_train_due(now, stream) && !scheduler_.has_late_input(now) &&
         (!connection_.get_peer().is_node || scheduler_.has_train_budget(now, stream.get_feed().get_wire_rate()));
}

void LinkSender::announce_offer(Instant now, const SendStream& stream) {
  // An edge has too many live subscribers to tell them all at once. They hear it with their next batch.
  if (stream.is_live() && !connection_.get_peer().is_node) return;
  const bool sends_train = may_send_train(now, stream);
  // A progress message describes every stream, so news would otherwise cost the square of their number. The regular one
  // follows soon.
  if (!sends_train && now - last_progress_time_ < kAnnouncementPause * (std::ssize(streams_) - 1)) return;
  needs_progress_ = true;
  scheduler_.wake_link(now, *this);
  if (!sends_train) return;
  requests_.train_time = now;
  requests_.sent_train_id = requests_.train.id;
  // All subscribers of a slow sibling ask at once. An edge that reports kOverloaded is not chosen for its train.
  const size_t max_length = !is_guaranteed_ && scheduler_.lacks_capacity() ? 1 : kPacketsPerSend;
  std::vector<Buffer> train(std::min<size_t>(requests_.train.length, max_length));
  for (size_t index = 0; index < train.size(); ++index) {
    train[index] = encode_message(
        LinkProgress{.send_time = now, .sent_count = index, .train_id = requests_.train.id, .is_train = true});
    train[index].resize(kMaxMessageBytes);
  }
  const std::vector<Bytes> messages(train.begin(), train.end());
  for (size_t rank = 0; rank < std::min(kTrainPathCount, paths_.get_ranking().size()); ++rank) {
    const uint8_t path_index = paths_.get_ranking()[rank];
    connection_.send_messages(path_index, messages);
    scheduler_.charge_uplink(messages.size() * kMaxMessageBytes);
    if (connection_.get_peer().is_node) scheduler_.charge_train(messages.size() * kMaxMessageBytes);
  }
}

bool LinkSender::receive_message(Instant now, size_t path_index, Bytes message) {
  const DataRate report_rate = connection_.get_peer().is_node ? kMaxNodeReportRate : kMaxClientReportRate;
  requests_.report_bucket.refill(now, report_rate, report_rate.get_bytes(200ms));
  if (requests_.report_bucket.get_balance() < 0) return false;
  requests_.report_bucket.consume(1);
  const auto report = decode_message<LinkReport>(message);
  if (!report || !is_possible_report(*report, connection_.get_peer())) return false;

  last_report_time_ = now;
  const Duration idle_interval = std::clamp<Duration>(report->idle_interval, 5ms, kMaxProgressInterval);
  // Until the peer has echoed a progress message it has no clock offset, and this end no round trip. A worker that
  // limits its probes answers each request for frequent probes with a single one.
  needs_progress_ |=
      !has_report_ || idle_interval < (scheduler_.limits_probes(now) ? usual_idle_interval_ : idle_interval_);
  has_report_ = true;
  idle_interval_ = idle_interval;
  if (idle_interval > get_fast_probe_interval(Duration::max())) usual_idle_interval_ = idle_interval;
  const bool had_round_trip = paths_.get_best_path().has_round_trip();
  const auto is_limited = [&] {
    return path_index < paths_.get_count() && paths_.get_path(path_index).get_capacity() < kUnlimitedRate;
  };
  const bool was_limited = is_limited();
  // The echo of the arrival time is the peer's sample of this clock.
  const Duration message_wait = connection_.get_message_wait();
  const Network* network = connection_.get_environment().network;
  const Duration socket_wait = network != nullptr ? network->get_receive_wait() : 0s;
  paths_.receive_report(now - message_wait, path_index, *report, load_,
                        std::max<Duration>(socket_wait - message_wait, 0s));
  shortage_.add_report(now, paths_.get_received_bytes(), load_.demand, load_.slack);
  // The report that shows a full queue also requests what it has dropped, which must not leave at the previous rate.
  if (!had_round_trip || (!was_limited && is_limited())) update_load(now);
  const Path& path = paths_.get_path(path_index);
  // A stall of a shared host would otherwise double the sends of all its edges.
  const bool follows_stall = scheduler_.has_double_ticks() && scheduler_.has_late_input(now);
  if (had_round_trip && has_live_streams() && !follows_stall &&
      now - path.get_confirmed_time() >
          path.get_round_trip() + get_announced_interval() * 5 / 2 + connection_.get_message_wait())
    progress_loss_time_ = now;

  // A report that was overtaken may still list holes, but must not undo a newer change of mode.
  const bool is_newest = report->send_time >= requests_.newest_report_send_time;
  requests_.newest_report_send_time = std::max(requests_.newest_report_send_time, report->send_time);
  const ReportHorizon horizon = paths_.get_report_horizon(now, path_index, *report, load_);
  for (const FeedRequest& request : report->entries) {
    // A stream that started now would send its oldest packets to the peer's previous address.
    const bool must_wait = request.mode == PullMode::kLive && connection_.is_address_pending(path_index);
    apply_request(now, request, horizon, is_newest && !must_wait);
  }
  if (is_newest) requests_.train = report->train;
  for (const auto& stream : streams_) {
    if (may_send_train(now, *stream)) announce_offer(now, *stream);
  }
  // A worker that is behind reads many reports of the peer in a row, and answers only the last.
  if (needs_progress_ && !scheduler_.is_input_late()) send_progress(now);
  if (!report->entries.empty() || needs_progress_) scheduler_.wake_link(now, *this);
  scheduler_.schedule_timer(*this);
  return true;
}

void LinkSender::apply_request(Instant now, const FeedRequest& request, const ReportHorizon& horizon, bool is_newest) {
  auto stream = std::find_if(streams_.begin(), streams_.end(),
                             [&](const auto& held) { return held->get_feed().get_name() == request.feed; });
  const bool is_same_pull = stream != streams_.end() && request.mode != PullMode::kNone &&
                            request.pull_number == (*stream)->get_pull_number();
  if (!is_newest && !is_same_pull) return;
  requests_.unpermitted_request.reset();
  if (request.mode != PullMode::kLive && request.mode != PullMode::kQuery) {
    if (stream != streams_.end()) streams_.erase(stream);
    requests_.unknown_feeds.erase(request.feed);
    return;
  }
  // A query moves no media, so it needs no admission.
  const Identity& peer = connection_.get_peer();
  const bool may_query = request.mode == PullMode::kQuery && matches_feed(peer.grant.subscribe_feeds, request.feed) &&
                         (streams_.empty() || stream != streams_.end());
  if (!peer.is_node && request.feed != requests_.permitted_feed && !may_query) {
    requests_.unpermitted_request = request;
    return;
  }
  if (stream == streams_.end()) {
    FeedOutput* output = scheduler_.open_output(now, request.feed);
    if (output == nullptr) {
      needs_progress_ |= peer.is_node && requests_.add_unknown_feed(request);
      return;
    }
    requests_.unknown_feeds.erase(request.feed);
    stream = streams_.insert(stream, std::make_unique<SendStream>(*output, *this, scheduler_.get_counters()));
  }
  needs_progress_ |= (*stream)->apply_request(now, request, horizon, get_one_way_delay(), scheduler_.get_input_wait());
  if (!peer.is_node) {
    (*stream)->limit_reserve(std::min(get_one_way_delay(), kMaxClientReserve));
    (*stream)->set_audience(get_audience());
    // The first report after an outage requests packets that are about to expire, and a batch follows it at once.
    (*stream)->defer_backlog(now, shortage_.get_shortage_time());
  }
  // Receiving a feed would take its time from the subscriptions that are served.
  if (!is_shed_) scheduler_.extend_demand(now, (*stream)->get_output(), (*stream)->get_demand());
}

std::vector<FeedProgress> LinkSender::describe_streams(Instant now, LinkProgress& progress) {
  progress.train_id = requests_.sent_train_id;
  std::vector<FeedProgress> entries;
  entries.reserve(streams_.size());
  const Instant reachable_slot = now + 3 * get_one_way_delay() + 3ms;
  for (const auto& stream : streams_) {
    entries.push_back(stream->describe_progress(now, now - progress.settle_time, reachable_slot,
                                                scheduler_.get_policy().suppresses_reports));
  }
  for (const auto& [feed, answer] : requests_.unknown_feeds) entries.push_back(answer);
  return entries;
}

}  // namespace feedrelay
