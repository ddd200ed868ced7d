#include "link/scheduler.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/prefetch.h"

namespace feedrelay {
namespace {

// Bounds the time between two looks at the socket, and the age of `now`, to about a millisecond.
constexpr size_t kMaxBatchesPerPoll = 32;
// The first links get their next turn before the last ones, however few there are.
constexpr size_t kMaxBatchesPerLatePoll = 8;
constexpr uint64_t kMaxPacketsPerPoll = 2048;
// A slow uplink sends for up to three times kUplinkBurst, because each burst costs a wake-up.
constexpr double kSlowUplinkBurstBytes = 48e3;
// A host's queue holds at least this.
constexpr Duration kMaxUplinkLateness = 10ms;
constexpr Duration kReviewInterval = 100ms;
// Per review, of the loss of a link.
constexpr double kLossDecay = 0.7;
constexpr Duration kLossMemory = 1s;
// A peer that fails over, or a subscriber that is about to join, often requests a feed again at once.
constexpr Duration kOutputLinger = 200ms;
// A brief stall costs no packet, and must not keep subscribers from leaving a faulty edge.
constexpr Duration kMinGatewayShortageDuration = 1s;

// A rights-holder's profile may be used at several sites, and one address may be that of several rights-holders' NAT.
uint64_t hash_site(const Connection& connection) {
  const Route* route = connection.find_route(0);
  const SocketAddress address = route != nullptr ? route->remote : SocketAddress{};
  return hash_text(connection.get_peer().serial,
                   mix_bits(load_integer<uint64_t>(address.ip.data())) + load_integer<uint64_t>(&address.ip[8]));
}

}  // namespace

uint64_t Scheduler::add_link(LinkSender& link) {
  links_[++last_link_id_] = &link;
  return last_link_id_;
}

void Scheduler::remove_link(LinkSender& link) {
  links_.erase(link.id_);
  dequeue_link(link);
}

void Scheduler::dequeue_link(LinkSender& link) {
  if (!std::exchange(link.is_queued_, false)) return;
  for (LinkQueue* queue : {&overdue_queue_, &paced_queue_, &guaranteed_queue_, &excess_queue_, &best_effort_queue_})
    std::erase(*queue, &link);
}

void Scheduler::set_rank(Instant now, LinkSender& link, ServiceRank rank, bool is_guaranteed) {
  const bool was_queued = link.is_queued_;
  dequeue_link(link);
  link.rank_ = rank;
  link.is_guaranteed_ = is_guaranteed;
  if (was_queued) wake_link(now, link);
}

LinkSender* Scheduler::find_link(uint64_t id) const {
  const auto entry = links_.find(id);
  return entry != links_.end() ? entry->second : nullptr;
}

void Scheduler::enqueue_link(Instant now, LinkSender& link) {
  link.is_queued_ = true;
  if (!link.is_guaranteed_) {
    best_effort_queue_.push_back(&link);
  } else if (!link.is_within_guarantee(now)) {
    excess_queue_.push_back(&link);
  } else if (detector_.is_late()) {
    guaranteed_queue_.insert(
        std::ranges::upper_bound(guaranteed_queue_, link.service_time_, {}, &LinkSender::service_time_), &link);
  } else {
    (link.is_paced_ ? paced_queue_ : guaranteed_queue_).push_back(&link);
  }
}

void Scheduler::promote_overdue_links(Instant now) {
  while (!guaranteed_queue_.empty() && now - guaranteed_queue_.front()->service_time_ > get_max_lag()) {
    LinkSender* link = guaranteed_queue_.front();
    guaranteed_queue_.pop_front();
    overdue_queue_.insert(std::ranges::upper_bound(overdue_queue_, link->rank_, {}, &LinkSender::rank_), link);
  }
}

Scheduler::LinkQueue& Scheduler::get_first_queue() {
  if (!overdue_queue_.empty()) return overdue_queue_;
  if (!paced_queue_.empty()) return paced_queue_;
  if (!guaranteed_queue_.empty()) return guaranteed_queue_;
  return excess_queue_.empty() ? best_effort_queue_ : excess_queue_;
}

void Scheduler::wake_link(Instant now, LinkSender& link) {
  if (link.is_queued_) return;
  // A link that has waited for its own rate limit keeps its lag, or it would get one small batch per round of the
  // queue.
  const Duration kept_lag = link.has_backlog_ && detector_.is_late() ? get_max_lag() : 0s;
  link.service_time_ = std::max(link.service_time_, now - kept_lag);
  enqueue_link(now, link);
}

void Scheduler::schedule_timer(LinkSender& link) {
  const Instant deadline = link.get_deadline();
  if (deadline == link.timer_deadline_ || (deadline > link.timer_deadline_ && !has_few_links())) return;
  link.timer_deadline_ = deadline;
  if (deadline != kNever) timers_.emplace(deadline, link.id_);
}

FeedOutput* Scheduler::open_output(Instant now, const std::string& name) {
  for (const Output& entry : outputs_) {
    if (entry.output->get_feed().get_name() == name) return entry.output.get();
  }
  Feed* feed = provider_.open_feed(now, name);
  if (feed == nullptr) return nullptr;
  return outputs_.emplace_back(Output{std::make_unique<FeedOutput>(now, *feed, policy_.is_last_hop, tick_phase_), now})
      .output.get();
}

void Scheduler::close_output(Instant now, const std::string& name) {
  const auto entry = std::find_if(outputs_.begin(), outputs_.end(),
                                  [&](const Output& held) { return held.output->get_feed().get_name() == name; });
  if (entry == outputs_.end()) return;
  FeedOutput& output = *entry->output;
  while (!output.get_readers().empty()) output.get_readers().back().link->remove_streams_of(output);
  Feed& feed = output.get_feed();
  outputs_.erase(entry);
  provider_.close_feed(now, feed);
}

void Scheduler::record_input_wait(Instant now, Duration wait) {
  input_wait_ = wait;
  if (is_input_late()) late_input_time_ = shortage_time_ = now;
}

bool Scheduler::has_gateway_shortage(Instant now) const {
  return policy_.is_last_hop ? has_gateway_shortage_
                             : lacks_cpu_time(now) && now - spare_cpu_time_ > kMinGatewayShortageDuration;
}

bool Scheduler::lacks_cpu_time(Instant now) const {
  return has_late_input(now) || !has_time_for_another_stream() ||
         (is_late() && !is_pacing() && !(is_overloaded() && detector_.is_uplink_limited()));
}

Instant Scheduler::poll(Instant now, Input input) {
  if (!lacks_cpu_time(now)) spare_cpu_time_ = now;
  if ((is_overloaded() && !detector_.is_uplink_limited()) || !has_time_for_another_stream()) shortage_time_ = now;
  const bool is_overdue = utilization_ >= kFullUtilization && now - deadline_ > kLongDelayBatchingInterval;
  lateness_ = std::clamp(now - deadline_, is_running_ ? lateness_ : 0ms, kMaxCompensatedLateness);
  deadline_ =
      std::max(now, run_poll(now, input.is_partial ? std::max<size_t>(input.datagram_count, 1) : kMaxPacketsPerPoll));
  is_running_ = deadline_ == now;
  detect_overload(now, input, is_overdue);
  return deadline_;
}

void Scheduler::detect_overload(Instant now, Input input, bool is_overdue) {
  using Backlog = OverloadDetector::Backlog;
  Backlog backlog = input.is_partial ? Backlog::kInput : Backlog::kNone;
  if (!overdue_queue_.empty() || !guaranteed_queue_.empty() || !paced_queue_.empty() || is_advance_pending_)
    backlog = uplink_bucket_.get_balance() < 0 ? Backlog::kUplink : Backlog::kOutput;
  // A paced link may be overdue for a moment on a worker that keeps up.
  const bool exceeds_max_lag =
      !overdue_queue_.empty() && now - overdue_queue_.back()->service_time_ > get_max_lag() + tick_period_ / 2;
  const bool was_late = detector_.is_late();
  detector_.record_poll(
      now, {backlog, sent_bytes_, uplink_sample_.demand, tick_period_, is_overdue, exceeds_max_lag, input_wait_});
  if (was_late || !detector_.is_late()) return;
  guaranteed_queue_.insert(guaranteed_queue_.end(), paced_queue_.begin(), paced_queue_.end());
  paced_queue_.clear();
  std::ranges::stable_sort(guaranteed_queue_, {}, &LinkSender::service_time_);
}

Instant Scheduler::run_poll(Instant now, size_t max_packets) {
  if (now >= pacing_end_) pacing_end_ = kLongAgo;
  if (now >= review_time_) review_outputs(now);
  run_timers(now);
  if (now >= probe_time_) probe_waiting_links(now);
  // A feed's next batch waits until the last one has left, so that all peers get the same runs. A late worker may never
  // reach its last links.
  const auto is_backlogged = [this] { return guaranteed_queue_.size() >= kMaxBatchesPerPoll && !detector_.is_late(); };
  Instant deadline = is_backlogged() ? kNever : advance_outputs(now);
  const bool was_backlogged = is_backlogged();
  deadline = std::min(deadline, serve_links(now, max_packets));
  is_advance_pending_ = was_backlogged && guaranteed_queue_.empty();
  if (is_advance_pending_) deadline = now;
  while (has_few_links() && !timers_.empty() && find_timer_link(timers_.top()) == nullptr) timers_.pop();
  if (!timers_.empty()) deadline = std::min(deadline, timers_.top().first);
  // A packet usually wakes the worker before the review is overdue.
  return outputs_.empty() ? deadline : std::min(deadline, review_time_ + kReviewInterval / 3);
}

LinkSender* Scheduler::find_timer_link(const Timer& timer) const {
  LinkSender* link = find_link(timer.second);
  return link != nullptr && link->timer_deadline_ == timer.first ? link : nullptr;
}

Instant Scheduler::advance_outputs(Instant now) {
  Instant deadline = kNever;
  bool has_advanced = false;
  for (Output& entry : outputs_) {
    announce_offer(now, entry);
    if (entry.output->advance(now, !is_short_of_cpu(now) && !is_late())) {
      has_advanced = true;
      for (const FeedOutput::Reader& reader : entry.output->get_readers()) wake_link(now, *reader.link);
    }
    deadline = std::min(deadline, entry.output->get_deadline());
  }
  if (has_advanced && now - loss_time_ < kLossMemory && !detector_.is_late()) rotate_tick_order();
  return deadline;
}

void Scheduler::run_timers(Instant now) {
  while (!timers_.empty() && timers_.top().first <= now) {
    LinkSender* link = find_timer_link(timers_.top());
    timers_.pop();
    if (link == nullptr) continue;
    link->timer_deadline_ = kNever;
    link->handle_timers(now);
    if (link->send_deadline_ <= now) {
      link->send_deadline_ = kNever;
      wake_link(now, *link);
    }
    schedule_timer(*link);
  }
}

Instant Scheduler::serve_links(Instant now, size_t max_packets) {
  const double burst_bytes =
      std::clamp(kSlowUplinkBurstBytes, uplink_rate_.get_bytes(kUplinkBurst), uplink_rate_.get_bytes(3 * kUplinkBurst));
  uplink_bucket_.refill(now, uplink_rate_,
                        burst_bytes + uplink_rate_.get_bytes(std::min(lateness_, kMaxUplinkLateness)));
  const uint64_t packet_limit = counters_.fresh_packets + counters_.repair_packets + max_packets;
  for (size_t batch_count = 0; !get_first_queue().empty();) {
    if (detector_.is_late()) promote_overdue_links(now);
    // A paced link does not wait until the uplink has sent another link's burst.
    if (uplink_bucket_.get_balance() < (paced_queue_.empty() ? 0 : -uplink_rate_.get_bytes(kUplinkBurst))) {
      const Instant ready_time = uplink_bucket_.get_ready_time(burst_bytes - uplink_rate_.get_bytes(kUplinkBurst));
      extend_pacing(ready_time);
      return align_deadline(ready_time, kUplinkBurst / 2);
    }
    if (batch_count == (detector_.is_late() ? kMaxBatchesPerLatePoll : kMaxBatchesPerPoll) ||
        counters_.fresh_packets + counters_.repair_packets >= packet_limit)
      return now;
    // A link that waits in the excess queue earns its guarantee again meanwhile.
    if ((!overdue_queue_.empty() || !guaranteed_queue_.empty()) && !excess_queue_.empty()) {
      LinkSender* waiting = excess_queue_.front();
      excess_queue_.pop_front();
      enqueue_link(now, *waiting);
    }
    LinkQueue& queue = get_first_queue();
    LinkSender* link = queue.front();
    queue.pop_front();
    // The addresses of each stage come from what the one before has loaded.
    if (queue.size() > 2) prefetch_object(*queue[2]);
    if (queue.size() > 1) queue[1]->prefetch_members();
    if (!queue.empty()) queue[0]->prefetch_buffers();
    link->is_queued_ = false;
    const uint64_t previous_bytes = sent_bytes_;
    if (link->send_batch(now)) {
      if (!link->is_guaranteed_) spare_bytes_ += sent_bytes_ - previous_bytes;
      ++batch_count;
      const bool has_work = link->has_work(now);
      link->is_paced_ &= has_work;
      link->has_backlog_ = has_work;
      if (has_work && !link->is_queued_) enqueue_link(now, *link);
    } else {
      link->has_backlog_ = link->send_deadline_ != kNever;
    }
    schedule_timer(*link);
  }
  return kNever;
}

void Scheduler::review_outputs(Instant now) {
  review_time_ = align_deadline(now + kReviewInterval, kReviewInterval);
  demand_ = uplink_sample_.demand = {};
  stream_count_ = 0;
  uplink_sample_.time = now;
  uplink_sample_.sent_packets = static_cast<double>(sent_packets_);
  uplink_sample_.spare_bytes = static_cast<double>(spare_bytes_);
  uplink_sample_.sent_bytes = static_cast<double>(sent_bytes_);
  std::vector<std::string> unused_feeds;
  std::vector<LinkSender*> live_links;
  for (Output& entry : outputs_) {
    Feed& feed = entry.output->get_feed();
    for (const auto& [stream, link] : entry.output->get_readers()) {
      entry.last_stream_time = now;
      if (!stream->is_live()) continue;
      ++stream_count_;
      demand_ += feed.get_wire_rate();
      if (link->is_guaranteed_) uplink_sample_.demand += feed.get_wire_rate();
      live_links.push_back(link);
    }
    tick_period_ = get_edge_tick_period(feed.get_parameters().delay);
    if (now - entry.last_stream_time > kOutputLinger) unused_feeds.push_back(feed.get_name());
    review_demand(now, entry);
    feed.expire(now);
  }
  sample_loss(std::move(live_links));
  for (const std::string& name : unused_feeds) close_output(now, name);
}

void Scheduler::sample_loss(std::vector<LinkSender*> links) {
  // A link is listed once per feed.
  std::ranges::sort(links, {}, &LinkSender::id_);
  links.erase(std::unique(links.begin(), links.end()), links.end());
  double lost_count = 0;
  for (LinkSender* link : links) {
    // A full uplink affects the best path too, and the loss of a worse one is that path's own.
    const auto [reported_packets, lost_packets] =
        link->paths_.get_path(link->paths_.get_ranking().front()).take_loss_sample();
    uplink_sample_.reported_packets += reported_packets;
    link->loss_.reported_packets = (link->loss_.reported_packets + reported_packets) * kLossDecay;
    lost_count += lost_packets;
    link->loss_.lost_packets += lost_packets;
    link->loss_.lost_packets *= kLossDecay;
    link->loss_.sent_packets *= kLossDecay;
    uplink_sample_.round_trip_seconds += to_seconds(link->paths_.get_best_path().get_round_trip());
  }
  uplink_sample_.lost_packets += lost_count;
  uplink_sample_.reviewed_links += static_cast<double>(links.size());
  uplink_sample_.links.clear();
  // A worker without loss lists its links too: they show that the loss on other workers is not the uplink's.
  for (const LinkSender* link : links) {
    // The peers beyond the region may all share one path.
    const bool has_own_path = policy_.is_last_hop || link->is_regional_;
    LinkLoss& loss = uplink_sample_.links.emplace_back(link->loss_);
    loss.site = has_own_path ? hash_site(link->connection_) : 0;
    loss.is_guaranteed = link->is_guaranteed_;
  }
  if (lost_count <= uplink_sample_.demand.get_bytes(kReviewInterval) / kFullPacketBytes * kCongestionLoss / 2) {
    uplink_sample_.lossy_review_count = 0;
    return;
  }
  ++uplink_sample_.lossy_review_count;
  loss_time_ = uplink_sample_.time;
}

// A full uplink drops the end of each tick. If the same links came last every time, they would receive nothing, and
// their loss would look like that of their own last miles.
void Scheduler::rotate_tick_order() {
  rotation_ = std::fmod(rotation_ + std::numbers::phi, 1);
  const auto offset = static_cast<ptrdiff_t>(rotation_ * static_cast<double>(guaranteed_queue_.size()));
  std::rotate(guaranteed_queue_.begin(), guaranteed_queue_.begin() + offset, guaranteed_queue_.end());
}

// The peer of a link that gets no turn must not take the worker for dead.
void Scheduler::probe_waiting_links(Instant now) {
  probe_time_ = now + tick_period_ / 4;
  for (const LinkQueue* queue : {&overdue_queue_, &guaranteed_queue_, &excess_queue_, &best_effort_queue_}) {
    for (LinkSender* link : *queue) {
      if (detector_.is_late() && now - link->service_time_ > tick_period_) link->lag_time_ = now;
      if (link->follows_ticks() &&
          now - link->last_progress_time_ > std::max(tick_period_ * 9 / 8, link->get_probe_delay()))
        link->send_progress(now);
    }
  }
}

void Scheduler::forget_congestion() {
  for (const auto& [id, link] : links_) {
    for (size_t index = 0; index < link->paths_.get_count(); ++index) link->paths_.get_path(index).forget_congestion();
  }
}

}  // namespace feedrelay
