#include "node/publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rtp_sequence.h"
#include "node/dial_options.h"
#include "node/feed_stamper.h"
#include "node/publisher_session.h"
#include "node/standby_monitor.h"

namespace feedrelay {
namespace {

// After one ingest has accepted, another one has this long to report a rival that the first cannot hear.
constexpr Duration kSecondOpinionTimeout = 200ms;
constexpr Duration kUnreachableTimeout = 1500ms;
constexpr Duration kReviewInterval = 20ms;
// A publisher that is replaced again and again waits ever longer before it replaces one that works in part.
constexpr Duration kMinDampingTime = 500ms;
constexpr Duration kMaxDampingTime = 10min;
constexpr Duration kDampingMemory = 1min;
// Input waits this long for the ingests to name the RTP sequence number of its first packet. It is not spooled
// meanwhile.
constexpr Duration kNumberingTimeout = 500ms;

// Uplinks stay too narrow for a second copy of the feed for this many delays after the last evidence.
constexpr int kNarrowMemoryDelays = 4;

// True if a path is full, and the others have not been seen to leave room for a second copy at `rate`.
bool is_narrow(const LinkStatus& link, DataRate rate) {
  const auto is_full = [](const PathStatus& path) { return path.capacity < kUnlimitedRate; };
  DataRate total;
  for (const PathStatus& path : link.paths) total += is_full(path) ? path.capacity : path.delivery_rate * 2;
  return link.feed_count > 0 && std::ranges::any_of(link.paths, is_full) && total < rate * 2;
}

}  // namespace

class Publisher::State final : public FeedProvider {
 public:
  State(const Environment& environment, PublisherOptions options)
      : environment_(environment),
        options_(std::move(options)),
        random_(environment.seed),
        stamper_(environment_, options_, random_),
        endpoint_(environment),
        scheduler_(*this, random_.draw_bits()) {
    if (options_.is_standby) standby_.emplace();
    open_sessions();
    send_request();
  }

  // The header is empty if the input waits, or precedes the grant and is discarded.
  Result<std::optional<PacketHeader>> add_input(Instant now, PublisherInput input) {
    const Result<uint64_t> fingerprint = stamper_.admit_input(now, input, is_accepted_);
    if (!fingerprint) return tl::unexpected(fingerprint.error());
    if (stamper_.is_before_grant(input.arrival_time)) return std::nullopt;
    if (is_paired_ || awaits_numbering_) history_.add_packet(now, input, *fingerprint);
    if (standby_ || awaits_numbering_) return std::nullopt;
    return stamper_.stamp_packet(now, input, *fingerprint);
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    update_feed(now);
    endpoint_.receive(now, route, datagrams);
    for (const auto& session : sessions_) stamper_.discard_superseded_packets(session->get_predecessor_end());
    if (!is_accepted_) review_time_ = now;
  }

  Instant poll(Instant now) {
    update_feed(now);
    Instant deadline = endpoint_.poll(now);
    if (now >= review_time_) {
      review_time_ = align_deadline(now + (is_accepted_ ? 5 : 1) * kReviewInterval, kReviewInterval);
      if (!claim_) stamper_.review_clock(now);
      review_role(now);
      if (awaits_numbering_ && is_numbering_due(now)) start_numbering(now);
      announce_epoch();
      for (const auto& session : sessions_) {
        session->set_progress(stamper_.get_checkpoints(), last_acceptance_time_);
        review_time_ = std::min(review_time_, session->poll(now, feed_.get_parameters().delay, is_paired_));
      }
      review_replies(now);
      if (is_accepted_) record_air_time();
      if (environment_.uplinks.size() > 1) review_uplinks(now);
      feed_.expire(now);
      deadline = endpoint_.poll(now);
    }
    // A frame usually wakes the publisher before the review is overdue.
    return std::min({deadline, review_time_ + (is_accepted_ ? kReviewInterval : 0ms), scheduler_.poll(now)});
  }

  const FeedStamper& get_stamper() const { return stamper_; }
  void finish(Instant now) {
    if (awaits_numbering_) start_numbering(now);
    stamper_.finish();
    scheduler_.set_draining(true);
  }
  void close() {
    for (const auto& session : sessions_) session->close();
    sessions_.clear();
  }

  NodeStatus get_status(Instant now) const {
    NodeStatus status{.sent = scheduler_.get_counters(), .endpoint = endpoint_.get_counters()};
    // A standby publishes no packets, and that is no fault.
    if (!standby_) status.feeds.push_back(describe_feed(now, feed_, nullptr));
    for (const auto& session : sessions_) status.links.push_back(session->get_status(now));
    return status;
  }

 private:
  // A takeover that no ingest has accepted yet. Nothing is stamped before one has.
  struct Claim {
    ptrdiff_t first_index = 0;  // Into `history_`.
    Instant start_time;
    const char* reason = "";
  };

  Feed* open_feed(Instant /*now*/, const std::string& name) override {
    return is_accepted_ && name == feed_.get_name() ? &feed_ : nullptr;
  }
  void set_demand(Instant /*now*/, Feed& feed, const Demand& demand) override { feed.demand = demand; }
  void close_feed(Instant /*now*/, Feed& feed) override { feed.demand = {}; }

  void open_sessions() {
    ReferenceClock* const clock = options_.publication != nullptr ? &stamper_.get_publication().clock : nullptr;
    for (const NodeContact& ingest : options_.ingests) {
      sessions_.push_back(std::make_unique<PublisherSession>(
          endpoint_, scheduler_, make_dial_options(ingest, 0, environment_.uplinks), clock));
    }
  }

  void update_feed(Instant now) {
    stamper_.update_feed(now);
    announce_epoch();
  }

  void announce_epoch() {
    if (request_.epoch != stamper_.get_epoch().get_id()) send_request();
  }

  void send_request() {
    request_.feed = options_.feed;
    request_.epoch = stamper_.get_epoch().get_id();
    request_.previous_epoch = stamper_.get_previous_epoch();
    request_.is_standby = standby_ && !claim_;
    for (const auto& session : sessions_) session->set_request(request_);
  }

  // The number after the last packet that any ingest has from another publisher.
  std::optional<uint16_t> find_next_rtp_sequence() const {
    std::optional<PredecessorEnd> newest;
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      if (reply && reply->predecessor && (!newest || reply->predecessor->is_after(*newest)))
        newest = reply->predecessor;
    }
    return newest ? std::optional(get_rtp_sequence(newest->epoch, newest->end)) : std::nullopt;
  }

  bool is_numbering_due(Instant now) const {
    return now - environment_.start_time >= kNumberingTimeout ||
           std::ranges::all_of(sessions_, [](const auto& session) { return session->get_reply().has_value(); });
  }

  void start_numbering(Instant now) {
    awaits_numbering_ = false;
    if (const std::optional<uint16_t> rtp_sequence = find_next_rtp_sequence())
      stamper_.renumber_epoch(now, *rtp_sequence);
    if (history_.begin() != history_.end())
      stamper_.stamp_history(now, history_, history_.begin(), history_.begin()->arrival_time);
  }

  // Any ingest can make this publisher the standby, and any one can accept its claim. Two standbys whose claims cross
  // both withdraw, and try again after a random time.
  void review_role(Instant now) {
    std::optional<PublishReply> standby_reply;
    std::vector<StandbyReply> standby_replies;
    bool has_acceptance = false;
    bool is_awaiting_reply = false;
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      is_awaiting_reply |= reply && !session->is_reply_current();
      if (is_accepted_ && reply && reply->verdict.decision == Decision::kAccepted)
        last_acceptance_time_ = std::max(last_acceptance_time_, session->get_reply_time());
      if (!reply || !session->is_reply_current()) continue;
      is_paired_ |= reply->view.has_standby;
      has_acceptance |= reply->verdict.decision == Decision::kAccepted;
      if (!is_standby(reply->verdict)) continue;
      standby_reply = reply;
      standby_replies.push_back(
          {reply->request_time, session->get_reply_time() - reply->request_time, reply->view, reply->coverage});
    }
    const Duration timeout = get_standby_timeout(feed_.get_parameters().delay);
    if (standby_reply) {
      if (!standby_ || claim_) stand_by(now);
      feed_.set_parameters(standby_reply->parameters);
      standby_->add_replies(standby_replies, standby_reply->parameters.delay);
      report_verdict(now, standby_reply->verdict);
    } else if (claim_ && has_acceptance && (!is_awaiting_reply || now > claim_time_ + timeout / 4)) {
      take_over(now);
    } else if (claim_ && now > claim_time_ + 2 * timeout) {
      // The cut would be out of date if the claim arrived later.
      stand_by(now);
    }
    if (claim_ || awaits_numbering_) return;
    history_.discard_before(now - feed_.get_parameters().delay * 3 / 2);
    if (!standby_ || now < claim_time_ || scheduler_.is_draining()) return;
    if (const auto takeover = standby_->find_takeover(now, history_, feed_.get_parameters().delay))
      claim_feed(now, *takeover);
  }

  void stand_by(Instant now) {
    if (is_accepted_) {
      const bool is_repeated = now - std::exchange(replacement_time_, now) < 2 * damping_time_ + kDampingMemory;
      damping_time_ = is_repeated ? std::min(2 * damping_time_, kMaxDampingTime) : kMinDampingTime;
    }
    if (!standby_) standby_.emplace(replacement_time_ + damping_time_);
    if (claim_) claim_time_ = now + random_.draw_duration(0s, get_standby_timeout(feed_.get_parameters().delay));
    claim_.reset();
    is_paired_ = true;
    awaits_numbering_ = false;
    if (std::exchange(is_accepted_, false)) {
      spdlog::warn("another publisher has taken over feed {}; this one is now its standby", options_.feed);
      close();
      open_sessions();
    }
    stamper_.replace_epoch(now);
  }

  void claim_feed(Instant now, const Takeover& takeover) {
    claim_ = {takeover.first_packet - history_.begin(), takeover.start_time, takeover.reason};
    claim_time_ = now;
    request_.term = std::max(request_.term, standby_->get_term()) + 1;
    request_.replaced_epoch = takeover.cut ? std::optional(takeover.cut->epoch) : std::nullopt;
    std::optional<EpochCut> cut = takeover.cut;
    if (!cut) return stamper_.replace_epoch(now, find_next_rtp_sequence());
    cut->successor_start = stamper_.get_epoch().get_timestamp(takeover.start_time);
    cut->takeover_time = stamper_.get_epoch().get_timestamp(now);
    stamper_.replace_epoch(now, get_rtp_sequence(cut->epoch, cut->end), cut);
    // If this publisher fails before it airs, the next one cuts the same epoch.
    stamper_.set_checkpoint(takeover.checkpoint);
  }

  void take_over(Instant now) {
    const Claim claim = *std::exchange(claim_, std::nullopt);
    const SourceEpoch& epoch = stamper_.get_epoch();
    const std::optional<EpochCut>& cut = epoch.get_cut();
    spdlog::warn("taking over feed {} ({}) {}", options_.feed, claim.reason,
                 cut && cut->is_seamless ? "in the same stream" : "at a keyframe");
    standby_.reset();
    PublicationState& publication = stamper_.get_publication();
    is_accepted_ = publication.are_timestamps_final = true;
    AirTime& air_time = publication.epochs[epoch.get_id()].air_time;
    air_time.set_cut(cut);
    air_time.add(epoch.get_timestamp(claim.start_time), epoch.get_timestamp(now));
    stamper_.stamp_history(now, history_, history_.begin() + claim.first_index, claim.start_time);
    // The next standby must cut this epoch, so the ingests need its checkpoints before its packets.
    for (const auto& session : sessions_) session->set_request(request_);
  }

  // All ingests share the uplinks, so a request through another one would only add to a lag.
  void review_uplinks(Instant now) {
    for (const auto& session : sessions_) {
      if (is_narrow(session->get_status(now), feed_.get_wire_rate()))
        narrow_end_ = now + kNarrowMemoryDelays * feed_.get_parameters().delay;
    }
    feed_.set_offer(now < narrow_end_ ? Offer{.fetch_ms = Offer::kNoRoom, .is_busy = true} : Offer{});
  }

  // An ingest closes the connection of a publisher that it replaces, so none came between two acceptances on one.
  void record_air_time() {
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      if (reply && reply->verdict.decision == Decision::kAccepted)
        stamper_.record_air_time(session->get_acceptance_time(), reply->request_time);
    }
  }

  void review_replies(Instant now) {
    std::optional<PublishReply> acceptance;
    std::optional<Verdict> refusal;
    bool is_awaiting_reply = false;
    bool has_unrefusing_ingest = false;
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      const Decision decision = reply ? reply->verdict.decision : Decision::kQueued;
      if (decision == Decision::kAccepted && !standby_) acceptance = reply;
      if (decision == Decision::kRefused) refusal = reply->verdict;
      is_awaiting_reply |= !reply;
      has_unrefusing_ingest |= decision != Decision::kRefused && session->is_connected();
      // A queued request waits to see whether a rival is alive.
      if (reply && decision == Decision::kQueued && !is_accepted_ && !standby_) return;
    }
    // Any ingest can keep a rival out. Other refusals may come from an ingest that has yet to reload its configuration.
    const bool is_rival = refusal && !standby_ && refusal->reason == "feed_in_use";
    if (refusal && (is_accepted_ ? !has_unrefusing_ingest : is_rival || !has_unrefusing_ingest)) {
      if (awaits_numbering_) start_numbering(now);
      report_verdict(now, *refusal);
      if (refusal->is_final_refusal()) close();
    } else if (acceptance) {
      first_acceptance_time_ = std::min(first_acceptance_time_, now);
      if (!is_accepted_ && is_awaiting_reply && now - first_acceptance_time_ < kSecondOpinionTimeout) return;
      // A lone ingest disagrees with the host's clock. An archive's vote is worth a short wait.
      if (!stamper_.get_publication().are_timestamps_final && now - first_acceptance_time_ < kUnreachableTimeout)
        return;
      if (awaits_numbering_) start_numbering(now);
      stamper_.get_publication().are_timestamps_final = true;
      if (!std::exchange(is_accepted_, true)) feed_.set_parameters(acceptance->parameters);
      feed_.change_parameters(acceptance->parameters);
      report_verdict(now, acceptance->verdict);
    } else if (!verdict_ && now - environment_.start_time > kUnreachableTimeout) {
      report_verdict(now, {Decision::kQueued, "ingest_unreachable", kUnreachableTimeout});
    }
  }

  void report_verdict(Instant now, const Verdict& verdict) {
    if (verdict_ && verdict_->decision == verdict.decision && verdict_->reason == verdict.reason) return;
    verdict_ = verdict;
    if (options_.on_verdict) options_.on_verdict(now, verdict);
  }

  Environment environment_;
  PublisherOptions options_;
  Random random_;
  FeedStamper stamper_;
  Feed& feed_ = stamper_.get_feed();

  bool awaits_numbering_ = options_.continues_rtp_sequence && !options_.is_standby;
  bool is_paired_ = options_.is_standby;  // The feed has had a standby.
  InputHistory history_;                  // Grows only while paired, or while it awaits its numbering.
  std::optional<StandbyMonitor> standby_;
  std::optional<Claim> claim_;
  Instant claim_time_ = kLongAgo;  // Of the pending claim, or else the earliest of the next one.
  Instant replacement_time_ = kLongAgo;
  Duration damping_time_{};

  PublishRequest request_;
  bool is_accepted_ = false;
  std::optional<Verdict> verdict_;
  Instant first_acceptance_time_ = kNever;
  Instant last_acceptance_time_ = kLongAgo;
  Instant narrow_end_ = kLongAgo;
  Instant review_time_ = kLongAgo;

  Endpoint endpoint_;
  Scheduler scheduler_;
  std::vector<std::unique_ptr<PublisherSession>> sessions_;
};

Publisher::Publisher(const Environment& environment, PublisherOptions options)
    : state_(std::make_unique<State>(environment, std::move(options))) {}
Publisher::~Publisher() = default;

Result<> Publisher::add_input(Instant now, const PublisherInput& input) {
  return state_->add_input(now, input).map([](const auto&) {});
}
Result<PacketHeader> Publisher::publish(Instant now, Instant arrival_time, Bytes payload, bool is_keyframe) {
  const Result<std::optional<PacketHeader>> header = state_->add_input(now, {arrival_time, payload, is_keyframe});
  if (!header) return tl::unexpected(header.error());
  if (!*header) return make_error("the input precedes the grant, or waits for a takeover or for its numbering");
  return **header;
}
EpochId Publisher::get_epoch() const { return state_->get_stamper().get_epoch().get_id(); }
WallTime Publisher::get_timestamp(Instant arrival_time) const {
  return state_->get_stamper().get_epoch().get_timestamp(arrival_time);
}
Duration Publisher::get_delay() const { return state_->get_stamper().get_feed().get_parameters().delay; }
DataRate Publisher::get_bitrate() const { return state_->get_stamper().get_feed().get_parameters().bitrate; }
void Publisher::finish(Instant now) { state_->finish(now); }
Instant Publisher::get_drain_time() const { return state_->get_stamper().get_last_arrival_time() + get_delay(); }
void Publisher::close() { state_->close(); }
void Publisher::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->receive(now, route, datagrams);
}
Instant Publisher::poll(Instant now) { return state_->poll(now); }
NodeStatus Publisher::get_status(Instant now) const { return state_->get_status(now); }

}  // namespace feedrelay
