#include "node/publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/dial_options.h"
#include "node/publisher_session.h"
#include "node/source_epoch.h"
#include "node/standby_monitor.h"

namespace feedrelay {
namespace {

constexpr FeedParameters kDefaultParameters{2500ms, DataRate::from_mbps(100)};
// After one ingest has accepted, another one has this long to report a rival that the first cannot hear.
constexpr Duration kSecondOpinionTimeout = 200ms;
constexpr Duration kUnreachableTimeout = 1500ms;
constexpr Duration kReviewInterval = 20ms;
// A publisher that is replaced again and again waits ever longer before it replaces one that works in part.
constexpr Duration kMinDampingTime = 500ms;
constexpr Duration kMaxDampingTime = 10min;
constexpr Duration kDampingMemory = 1min;
// A smaller step of the host's clock is not worth a new epoch. Time services correct such errors by slewing.
constexpr Duration kMaxTimestampError = 100ms;
// Subscribers take a longer pause between packets for a silent encoder, unless the epoch ends there.
constexpr Duration kMaxUnreportedOverflow = 400ms;

WallTime to_timestamp(const Epoch& epoch, Instant time) {
  return WallTime{time.time_since_epoch() + epoch.get_info().clock_offset};
}

// RTP outputs add the top 16 bits of the epoch's ID to its sequence numbers. These make them continue across `cut`.
uint64_t align_epoch_bits(uint64_t random_bits, const EpochCut& cut, Sequence first_sequence) {
  constexpr int kShift = 48;
  return (((static_cast<uint64_t>(cut.epoch) >> kShift) + cut.end - first_sequence) << kShift) |
         (random_bits >> (64 - kShift));
}

}  // namespace

class Publisher::State final : public FeedProvider {
 public:
  State(const Environment& environment, PublisherOptions options)
      : environment_(environment),
        options_(std::move(options)),
        random_(environment.seed),
        feed_(options_.feed, kDefaultParameters),
        publication_(options_.publication != nullptr ? options_.publication : std::make_shared<PublicationState>()),
        epoch_(make_epoch_id(options_.feed, random_.draw_bits()), options_.first_sequence,
               environment.get_start_offset()),
        endpoint_(environment),
        scheduler_(*this, random_.draw_bits()) {
    publication_->are_timestamps_final = options_.publication == nullptr;
    if (options_.is_standby) standby_.emplace();
    open_sessions();
    announce_epoch(environment.start_time, std::nullopt);
  }

  // The header is empty at a standby.
  Result<std::optional<PacketHeader>> add_input(Instant now, PublisherInput input) {
    const Bytes payload = input.payload;
    if (payload.size() > kMaxPayloadBytes) {
      return make_error("a packet of {} bytes exceeds the limit of {} bytes", payload.size(), kMaxPayloadBytes);
    }
    const DataRate bitrate = feed_.get_parameters().bitrate;
    input_bucket_.refill(now, bitrate * kMaxBitrateFactor, kMaxInputBurstBytes);
    if (input_bucket_.get_balance() < 0) {
      return make_error(
          "the input, with {} bytes of headers per packet, exceeds {} times the declared bitrate of {:g} Mbit/s",
          kMediaOverheadBytes, kMaxBitrateFactor, bitrate.to_mbps());
    }
    if (get_epoch().get_ring().get_span().get_size() >= kMaxPacketsPerDelay) {
      return make_error("the input exceeds {} packets within the delay", kMaxPacketsPerDelay);
    }
    input_bucket_.consume(static_cast<double>(payload.size() + kMediaOverheadBytes));

    input.arrival_time = std::max(input_time_, std::min(input.arrival_time, now));
    if (input.follows_overflow && is_accepted_ && input.arrival_time > input_time_ + kMaxUnreportedOverflow)
      end_epoch_at_overflow(now, input.arrival_time);
    input_time_ = input.arrival_time;
    input_fingerprint_ = fingerprint_.add_payload(payload);
    if (is_paired_) history_.add_packet(now, input, input_fingerprint_);
    if (standby_) return std::nullopt;
    return stamp_packet(now, input, input_fingerprint_);
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    insert_new_packets(now);
    update_epoch(now);
    endpoint_.receive(now, route, datagrams);
    discard_superseded_packets();
    if (!is_accepted_) review_time_ = now;
  }

  Instant poll(Instant now) {
    insert_new_packets(now);
    update_epoch(now);
    Instant deadline = endpoint_.poll(now);
    if (now >= review_time_) {
      review_time_ = align_deadline(now + (is_accepted_ ? 5 : 1) * kReviewInterval, kReviewInterval);
      if (!claim_) review_clock(now);
      review_role(now);
      for (const auto& session : sessions_) {
        session->set_checkpoints({first_checkpoint_, checkpoint_});
        review_time_ = std::min(review_time_, session->poll(now, feed_.get_parameters().delay, is_paired_));
      }
      review_replies(now);
      if (is_accepted_) record_air_time();
      feed_.expire(now);
      deadline = endpoint_.poll(now);
    }
    // A frame usually wakes the publisher before the review is overdue.
    return std::min({deadline, review_time_ + (is_accepted_ ? kReviewInterval : 0ms), scheduler_.poll(now)});
  }

  const Epoch& get_epoch() const { return *feed_.find_epoch(epoch_.get_id()); }
  const Feed& get_feed() const { return feed_; }
  Instant get_drain_time() const { return last_arrival_time_ + feed_.get_parameters().delay; }
  void finish() { scheduler_.set_draining(true); }
  void close() {
    for (const auto& session : sessions_) session->close();
    sessions_.clear();
  }

  NodeStatus get_status(Instant now) const {
    NodeStatus status{.feeds = {describe_feed(now, feed_, nullptr)},
                      .sent = scheduler_.get_counters(),
                      .endpoint = endpoint_.get_counters()};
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
    ReferenceClock* const clock = options_.publication != nullptr ? &publication_->clock : nullptr;
    for (const NodeContact& ingest : options_.ingests) {
      sessions_.push_back(std::make_unique<PublisherSession>(
          endpoint_, scheduler_, make_dial_options(ingest, 0, environment_.uplinks), clock));
    }
  }

  PacketHeader stamp_packet(Instant now, const PublisherInput& input, uint64_t fingerprint) {
    last_arrival_time_ = std::max(last_arrival_time_, input.arrival_time);
    if (!epoch_.has_key(epoch_.get_timestamp(last_arrival_time_))) update_epoch(now);
    const PacketHeader header = epoch_.make_header(last_arrival_time_, input.is_keyframe);
    // Without a key the packet's slot has passed. It keeps its sequence number, for the archives.
    const MediaKey* key = get_epoch().find_key(header.timestamp);
    if (key != nullptr && last_arrival_time_ >= live_start_time_) new_packets_.add_sealed(header, input.payload, *key);
    if (input.is_content)
      checkpoint_ = {header.epoch, header.sequence + 1, header.timestamp, last_arrival_time_, fingerprint};
    if (options_.on_published) options_.on_published(now, header, input.payload);
    return header;
  }

  void insert_new_packets(Instant now) {
    for (const PacketRef& packet : new_packets_.finish_packets()) feed_.insert(now, *packet);
    new_packets_.clear();
  }

  void update_epoch(Instant now) {
    epoch_.update_feed(now, feed_, environment_.get_host_clock(now), scheduler_.is_draining());
  }

  void announce_epoch(Instant now, std::optional<EpochId> previous_epoch) {
    publication_->epochs.try_emplace(epoch_.get_id());
    update_epoch(now);
    reset_checkpoints(std::max(input_time_, environment_.start_time), input_fingerprint_);
    request_.feed = options_.feed;
    request_.epoch = epoch_.get_id();
    request_.previous_epoch = previous_epoch;
    request_.is_standby = standby_ && !claim_;
    for (const auto& session : sessions_) session->set_request(request_);
  }

  void reset_checkpoints(Instant time, uint64_t fingerprint) {
    first_checkpoint_ =
        checkpoint_ = {epoch_.get_id(), options_.first_sequence, epoch_.get_timestamp(time), time, fingerprint};
  }

  // No ingest pulls the feed at this moment.
  void replace_epoch(Instant now, const std::optional<EpochCut>& cut) {
    const uint64_t bits =
        cut ? align_epoch_bits(random_.draw_bits(), *cut, options_.first_sequence) : random_.draw_bits();
    feed_ = Feed(options_.feed, feed_.get_parameters());
    epoch_ = {make_epoch_id(options_.feed, bits), options_.first_sequence, epoch_.get_clock_offset(), cut};
    announce_epoch(now, std::nullopt);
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
      if (!reply || !session->is_reply_current()) continue;
      is_paired_ |= reply->view.has_standby;
      has_acceptance |= reply->verdict.decision == Decision::kAccepted;
      if (!is_standby(reply->verdict)) continue;
      standby_reply = reply;
      standby_replies.push_back({reply->request_time, session->get_reply_time() - reply->request_time, reply->view});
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
    if (claim_) return;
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
    if (std::exchange(is_accepted_, false)) {
      spdlog::warn("another publisher has taken over feed {}; this one is now its standby", options_.feed);
      close();
      open_sessions();
    }
    replace_epoch(now, std::nullopt);
  }

  void claim_feed(Instant now, const Takeover& takeover) {
    claim_ = {takeover.first_packet - history_.begin(), takeover.start_time, takeover.reason};
    claim_time_ = now;
    request_.term = std::max(request_.term, standby_->get_term()) + 1;
    request_.replaced_epoch = takeover.cut ? std::optional(takeover.cut->epoch) : std::nullopt;
    std::optional<EpochCut> cut = takeover.cut;
    if (cut) {
      cut->successor_start = epoch_.get_timestamp(takeover.start_time);
      cut->takeover_time = epoch_.get_timestamp(now);
    }
    replace_epoch(now, cut);
    // If this publisher fails before it airs, the next one cuts the same epoch.
    if (takeover.cut) first_checkpoint_ = checkpoint_ = takeover.checkpoint;
  }

  void take_over(Instant now) {
    const Claim claim = *std::exchange(claim_, std::nullopt);
    const std::optional<EpochCut>& cut = epoch_.get_cut();
    spdlog::warn("taking over feed {} ({}) {}", options_.feed, claim.reason,
                 cut && cut->is_seamless ? "in the same stream" : "at a keyframe");
    standby_.reset();
    is_accepted_ = publication_->are_timestamps_final = true;
    const InputHistory::Iterator first = history_.begin() + claim.first_index;
    last_arrival_time_ = claim.start_time;
    reset_checkpoints(last_arrival_time_, first != history_.begin() ? (first - 1)->fingerprint : 0);
    AirTime& air_time = publication_->epochs[epoch_.get_id()].air_time;
    air_time.set_cut(cut);
    air_time.add(epoch_.get_timestamp(last_arrival_time_), epoch_.get_timestamp(now));
    for (auto entry = first; entry != history_.end(); ++entry)
      stamp_packet(now, {entry->arrival_time, entry->payload, entry->is_keyframe, entry->is_content},
                   entry->fingerprint);
    insert_new_packets(now);
    update_epoch(now);
    // The next standby must cut this epoch, so the ingests need its checkpoints before its packets.
    for (const auto& session : sessions_) session->set_request(request_);
  }

  // Slots are computed from timestamps, so the offset of an epoch must never change.
  void review_clock(Instant now) {
    const Duration host_offset = environment_.get_host_clock(now).offset;
    const ReferenceClock::Selection clock = publication_->clock.select_clock(host_offset);
    publication_->host_clock_error = host_offset - clock.offset;
    const Duration step = clock.offset - epoch_.get_clock_offset();
    const Duration max_error = clock.is_host_clock ? kMaxTimestampError : ReferenceClock::kTolerance / 4;
    if (std::chrono::abs(step) > max_error && can_start_epoch(now, step)) start_epoch(now, step);
    publication_->are_timestamps_final |= clock.is_verified;
  }

  bool can_start_epoch(Instant now, Duration step) const {
    if (!publication_->are_timestamps_final) return true;
    // Replay orders epochs by their first timestamps, which a small step back must not reverse.
    if (step > -ReferenceClock::kTolerance && now + step <= epoch_.get_first_arrival_time()) return false;
    return can_end_epoch(now);
  }

  // The epoch's last heartbeat must follow its last packet, and ingests permit two epochs at a time.
  bool can_end_epoch(Instant now) const {
    return now > last_arrival_time_ && feed_.get_epochs().size() == 1 && !scheduler_.is_draining();
  }

  // The previous epoch is repaired until its last slot, so subscribers miss nothing.
  void start_epoch(Instant now, Duration step) {
    spdlog::warn("timestamps of feed {} are corrected by {:+.3f} s, in a new epoch", options_.feed, to_seconds(step));
    if (!publication_->are_timestamps_final) {
      // Nothing has left the host. The saver corrects the spooled packets, and those in memory must not air.
      for (auto& [id, record] : publication_->epochs) record.timestamp_correction += step;
      feed_ = Feed(options_.feed, feed_.get_parameters());
    }
    const EpochId previous_epoch = epoch_.get_id();
    epoch_ = {make_epoch_id(options_.feed, random_.draw_bits()), options_.first_sequence,
              epoch_.get_clock_offset() + step};
    announce_epoch(now, previous_epoch);
  }

  // The heartbeats since the last packet have claimed that the encoder was silent, and no sequence number is left for a
  // gap. A cut retracts them, so that subscribers report a lost signal and a new epoch.
  void end_epoch_at_overflow(Instant now, Instant resume_time) {
    if (epoch_.get_first_arrival_time() == kLongAgo || !can_end_epoch(now)) return;
    spdlog::warn("{:.3f} s of the input of feed {} overflowed the receive buffer; it continues in a new epoch",
                 to_seconds(resume_time - input_time_), options_.feed);
    insert_new_packets(now);
    update_epoch(now);
    const EpochCut cut{.epoch = epoch_.get_id(),
                       .end = get_epoch().get_info().published_end,
                       .timestamp = epoch_.get_timestamp(last_arrival_time_),
                       .successor_start = epoch_.get_timestamp(resume_time - 1ns),
                       .takeover_time = epoch_.get_timestamp(now)};
    epoch_ = {make_epoch_id(options_.feed, align_epoch_bits(random_.draw_bits(), cut, options_.first_sequence)),
              options_.first_sequence, epoch_.get_clock_offset(), cut};
    announce_epoch(now, cut.epoch);
  }

  // Another publisher has aired the time before its last packet. What this one has of that time is only saved.
  void discard_superseded_packets() {
    for (const auto& session : sessions_) {
      if (session->get_predecessor_end() <= live_start_time_) continue;
      live_start_time_ = session->get_predecessor_end();
      for (const auto& epoch : feed_.get_epochs()) epoch->discard_before(to_timestamp(*epoch, live_start_time_));
    }
  }

  // An ingest closes the connection of a publisher that it replaces, so none came between two acceptances on one.
  void record_air_time() {
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      if (!reply || reply->verdict.decision != Decision::kAccepted) continue;
      const Instant begin = std::max(session->get_acceptance_time() - feed_.get_parameters().delay, live_start_time_);
      for (const auto& epoch : feed_.get_epochs()) {
        publication_->epochs[epoch->get_id()].air_time.add(to_timestamp(*epoch, begin),
                                                           to_timestamp(*epoch, reply->request_time));
      }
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
      report_verdict(now, *refusal);
      if (refusal->is_final_refusal()) close();
    } else if (acceptance) {
      first_acceptance_time_ = std::min(first_acceptance_time_, now);
      if (!is_accepted_ && is_awaiting_reply && now - first_acceptance_time_ < kSecondOpinionTimeout) return;
      // A lone ingest disagrees with the host's clock. An archive's vote is worth a short wait.
      if (!publication_->are_timestamps_final && now - first_acceptance_time_ < kUnreachableTimeout) return;
      publication_->are_timestamps_final = true;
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
  Feed feed_;
  const std::shared_ptr<PublicationState> publication_;
  SourceEpoch epoch_;
  Instant last_arrival_time_ = kLongAgo;
  Instant live_start_time_ = kLongAgo;  // Packets that arrived earlier are not sent to the ingests.
  TokenBucket input_bucket_;
  PacketBuilder new_packets_;  // Published, but not in `feed_` yet.

  Instant input_time_ = kLongAgo;  // Of the last packet, stamped or not.
  StreamFingerprint fingerprint_;
  uint64_t input_fingerprint_ = 0;
  Checkpoint first_checkpoint_;
  Checkpoint checkpoint_;
  bool is_paired_ = options_.is_standby;  // The feed has had a standby.
  InputHistory history_;                  // Empty unless paired.
  std::optional<StandbyMonitor> standby_;
  std::optional<Claim> claim_;
  Instant claim_time_ = kLongAgo;  // Of the pending claim, or else the earliest of the next one.
  Instant replacement_time_ = kLongAgo;
  Duration damping_time_{};

  PublishRequest request_;
  bool is_accepted_ = false;
  std::optional<Verdict> verdict_;
  Instant first_acceptance_time_ = kNever;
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
  if (!*header) return make_error("a standby publishes nothing before it takes over");
  return **header;
}
EpochId Publisher::get_epoch() const { return state_->get_epoch().get_id(); }
WallTime Publisher::get_timestamp(Instant arrival_time) const {
  return to_timestamp(state_->get_epoch(), arrival_time);
}
Duration Publisher::get_delay() const { return state_->get_feed().get_parameters().delay; }
DataRate Publisher::get_bitrate() const { return state_->get_feed().get_parameters().bitrate; }
void Publisher::finish() { state_->finish(); }
Instant Publisher::get_drain_time() const { return state_->get_drain_time(); }
void Publisher::close() { state_->close(); }
void Publisher::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->receive(now, route, datagrams);
}
Instant Publisher::poll(Instant now) { return state_->poll(now); }
NodeStatus Publisher::get_status(Instant now) const { return state_->get_status(now); }

}  // namespace feedrelay
