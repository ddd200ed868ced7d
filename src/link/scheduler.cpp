#include "link/scheduler.h"

#include <algorithm>

#include "base/prefetch.h"

namespace feedrelay {
namespace {

// Bounds the time between two looks at the socket, and the age of `now`, to about a millisecond.
constexpr size_t kMaxBatchesPerPoll = 32;
constexpr uint64_t kMaxPacketsPerPoll = 2048;
// A slow uplink sends for up to three times kUplinkBurst, because each burst costs a wake-up.
constexpr double kSlowUplinkBurstBytes = 48e3;
constexpr Duration kReviewInterval = 100ms;
// A peer that fails over, or a subscriber that is about to join, often requests a feed again at once.
constexpr Duration kOutputLinger = 200ms;

}  // namespace

uint64_t Scheduler::add_link(LinkSender& link) {
  links_[++last_link_id_] = &link;
  return last_link_id_;
}

void Scheduler::remove_link(LinkSender& link) {
  links_.erase(link.id_);
  if (!link.is_queued_) return;
  for (LinkQueue* queue : {&paced_queue_, &guaranteed_queue_, &excess_queue_}) std::erase(*queue, &link);
}

LinkSender* Scheduler::find_link(uint64_t id) const {
  const auto entry = links_.find(id);
  return entry != links_.end() ? entry->second : nullptr;
}

Scheduler::LinkQueue& Scheduler::select_queue(Instant now, LinkSender& link) {
  if (!link.is_within_guarantee(now)) return excess_queue_;
  return link.is_paced_ ? paced_queue_ : guaranteed_queue_;
}

Scheduler::LinkQueue& Scheduler::get_first_queue() {
  if (!paced_queue_.empty()) return paced_queue_;
  return guaranteed_queue_.empty() ? excess_queue_ : guaranteed_queue_;
}

void Scheduler::wake_link(Instant now, LinkSender& link) {
  if (link.is_queued_) return;
  link.is_queued_ = true;
  select_queue(now, link).push_back(&link);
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

Instant Scheduler::poll(Instant now) {
  if (now >= pacing_end_) pacing_end_ = kLongAgo;
  if (now >= review_time_) review_outputs(now);
  run_timers(now);
  // A feed's next batch waits until the last one has left, so that all peers get the same runs.
  Instant deadline = guaranteed_queue_.size() < kMaxBatchesPerPoll ? advance_outputs(now) : kNever;
  const bool was_backlogged = guaranteed_queue_.size() >= kMaxBatchesPerPoll;
  deadline = std::min(deadline, serve_links(now));
  if (was_backlogged && guaranteed_queue_.empty()) deadline = now;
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
  for (Output& entry : outputs_) {
    announce_offer(now, entry);
    if (entry.output->advance(now)) {
      for (const FeedOutput::Reader& reader : entry.output->get_readers()) wake_link(now, *reader.link);
    }
    deadline = std::min(deadline, entry.output->get_deadline());
  }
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

Instant Scheduler::serve_links(Instant now) {
  const double burst_bytes =
      std::clamp(kSlowUplinkBurstBytes, uplink_rate_.get_bytes(kUplinkBurst), uplink_rate_.get_bytes(3 * kUplinkBurst));
  uplink_bucket_.refill(now, uplink_rate_, burst_bytes);
  const uint64_t packet_limit = counters_.fresh_packets + counters_.repair_packets + kMaxPacketsPerPoll;
  for (size_t batch_count = 0; !get_first_queue().empty();) {
    // A paced link does not wait until the uplink has sent another link's burst.
    if (uplink_bucket_.get_balance() < (paced_queue_.empty() ? 0 : -uplink_rate_.get_bytes(kUplinkBurst))) {
      const Instant ready_time = uplink_bucket_.get_ready_time(burst_bytes - uplink_rate_.get_bytes(kUplinkBurst));
      extend_pacing(ready_time);
      return align_deadline(ready_time, kUplinkBurst / 2);
    }
    if (batch_count == kMaxBatchesPerPoll || counters_.fresh_packets + counters_.repair_packets >= packet_limit)
      return now;
    // A link that waits in the excess queue earns its guarantee again meanwhile.
    if (!guaranteed_queue_.empty() && !excess_queue_.empty()) {
      LinkSender* waiting = excess_queue_.front();
      select_queue(now, *waiting).push_back(waiting);
      excess_queue_.pop_front();
    }
    LinkQueue& queue = get_first_queue();
    LinkSender* link = queue.front();
    queue.pop_front();
    // The addresses of each stage come from what the one before has loaded.
    if (queue.size() > 2) prefetch_object(*queue[2]);
    if (queue.size() > 1) queue[1]->prefetch_members();
    if (!queue.empty()) queue[0]->prefetch_buffers();
    link->is_queued_ = false;
    if (link->send_batch(now)) {
      ++batch_count;
      const bool has_work = link->has_work(now);
      link->is_paced_ &= has_work;
      if (has_work) wake_link(now, *link);
    }
    schedule_timer(*link);
  }
  return kNever;
}

void Scheduler::review_outputs(Instant now) {
  review_time_ = align_deadline(now + kReviewInterval, kReviewInterval);
  demand_ = {};
  std::vector<std::string> unused_feeds;
  for (Output& entry : outputs_) {
    Feed& feed = entry.output->get_feed();
    for (const auto& [stream, link] : entry.output->get_readers()) {
      entry.last_stream_time = now;
      if (stream->is_live()) demand_ += feed.get_wire_rate();
    }
    if (now - entry.last_stream_time > kOutputLinger) unused_feeds.push_back(feed.get_name());
    review_demand(now, entry);
    feed.expire(now);
  }
  for (const std::string& name : unused_feeds) close_output(now, name);
}

}  // namespace feedrelay
