#include "roles/publisher/publisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/rtp_sequence.h"
#include "roles/publisher/copy_detector.h"
#include "roles/publisher/feed_stamper.h"
#include "roles/publisher/narrow_uplink_detector.h"
#include "roles/publisher/predecessor_tracker.h"
#include "roles/publisher/publisher_refusal.h"
#include "roles/publisher/publisher_session.h"
#include "roles/publisher/standby_monitor.h"
#include "roles/publisher/standby_run_tracker.h"
#include "roles/publisher/tentative_input.h"
#include "roles/publisher/unaired_input_tracker.h"
#include "transport/connection/dial_options.h"

namespace feedrelay {
namespace {

// After one ingest has accepted, another one has this long to report a rival that the first cannot hear.
constexpr Duration kSecondOpinionTimeout = 200ms;
constexpr Duration kUnreachableTimeout = 1500ms;
constexpr Duration kEndAcknowledgementTimeout = 2s;
constexpr Duration kReviewInterval = 20ms;
// An ingest has few diallers, and is busy after a stall only until it has read its socket.
constexpr Duration kBusyRetransmissionInterval = 100ms;
// A publisher that is replaced again and again waits ever longer before it replaces one that works in part.
constexpr Duration kMinDampingTime = 500ms;
constexpr Duration kMaxDampingTime = 10min;
constexpr Duration kDampingMemory = 1min;
// Input waits this long for the ingests to name the RTP sequence number of its first packet. It is not spooled
// meanwhile.
constexpr Duration kNumberingTimeout = 500ms;

// Ingests accept one change of the epoch per second.
constexpr Duration kMinRenumberingTime = 1100ms;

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
    scheduler_.set_policy({.is_first_hop = true});
    if (options_.is_standby) standby_.emplace();
    if (awaits_numbering_) copy_detector_.emplace();
    open_sessions();
    send_request();
  }

  // The header is empty if the input waits, or precedes the grant.
  Result<std::optional<PacketHeader>> add_input(Instant now, PublisherInput input) {
    const bool is_written = tentative_.release_held_input();
    const Result<uint64_t> fingerprint = stamper_.admit_input(now, input);
    if (!fingerprint) return tl::unexpected(fingerprint.error());
    if (stamper_.is_before_grant(input.arrival_time)) {
      if (!standby_) tentative_.add_early_input(input);
      return std::nullopt;
    }
    if (is_waiting() && !is_written) tentative_.add_waiting_input(input);
    if (copy_detector_) copy_detector_->add_input(now, input.arrival_time, stamper_.get_input_hash());
    // The history has no holes. A publisher is replaced only by its standby, or after a silence.
    if (is_paired_ || awaits_handover_ || now - request_.acceptance_time > kPublisherTimeout * 3 / 4) {
      history_.add_packet(now, input, *fingerprint);
    } else {
      history_.clear();
    }
    if (standby_) {
      standby_->get_aligner().add_input(now, input, stamper_.get_input_hash());
      unaired_input_.note_standby_packet(now, input.arrival_time, get_unaired_timeout());
      request_.activity.standby_input_time = now;
    } else {
      request_.activity.note_packets(input.arrival_time, now);
    }
    if (!is_stamping()) return std::nullopt;
    return stamper_.stamp_input(now, input, *fingerprint, is_accepted_ && !request_.is_replaced);
  }
  bool write_ahead(Instant now, const PublisherInput& input, bool is_keyframe_final) {
    if (is_waiting()) return !stamper_.is_before_grant(input.arrival_time) && tentative_.add_held_input(input);
    return is_stamping() && stamper_.write_held_input(now, input, is_keyframe_final);
  }
  size_t get_written_ahead_count() const {
    return is_waiting() ? tentative_.get_held_count() : stamper_.get_written_held_count();
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    update_feed(now);
    endpoint_.receive(now, route, datagrams);
    review_successors(now);
    review_predecessors(now);
    if (!is_accepted_) review_time_ = now;
  }

  Instant poll(Instant now) {
    if (copy_detector_) copy_detector_->review_replies(sessions_, stamper_.get_delay());
    if (awaits_handover_ && can_complete_handover(now)) complete_handover(now);
    const Instant pacing_deadline = stamper_.stamp_paced_input(now);
    update_feed(now);
    Instant deadline = endpoint_.poll(now);
    if (now >= review_time_) {
      review_time_ =
          align_deadline(now + (is_accepted_ && !awaits_handover_ ? 5 : 1) * kReviewInterval, kReviewInterval);
      if (now >= replacement_end_time_) restart_after_replacement();
      if (!claim_ && !request_.is_replaced && now > overlap_end_time_) stamper_.review_clock(now);
      review_numbering(now);
      review_role(now);
      update_standby_run(now);
      if (awaits_numbering_ && is_numbering_due(now)) start_numbering(now);
      announce_epoch();
      update_progress(now);
      for (const auto& session : sessions_) {
        session->set_progress(request_);
        review_time_ = std::min(review_time_, session->poll(now, stamper_.get_delay(), is_paired_));
      }
      review_replies(now);
      if (is_accepted_) record_air_time();
      update_unaired_input(now);
      review_uplinks(now);
      feed_.expire(now);
      deadline = endpoint_.poll(now);
    }
    // A frame usually wakes the publisher before the review is overdue.
    return std::min(
        {deadline, pacing_deadline, review_time_ + (is_accepted_ ? kReviewInterval : 0ms), scheduler_.poll(now)});
  }

  const FeedStamper& get_stamper() const { return stamper_; }
  Instant get_drain_time() const {
    const std::optional<Instant>& end_time = request_.activity.end_time;
    return std::max(stamper_.get_last_arrival_time() + stamper_.get_delay(),
                    (is_accepted_ || standby_) && end_time && !sessions_.empty() && !is_request_acknowledged()
                        ? *end_time + kEndAcknowledgementTimeout
                        : kLongAgo);
  }
  bool has_pending_claim() const { return claim_.has_value(); }
  void announce_stop() {
    request_.is_stopping = true;
    send_request();
    review_time_ = kLongAgo;
  }
  bool is_predecessor_stopping() const { return predecessor_.is_stopping(); }
  void finish(Instant now, bool has_input_failed) {
    if (awaits_numbering_) start_numbering(now);
    if (awaits_handover_) complete_handover(now);
    if (standby_ && !claim_ && !scheduler_.is_draining()) review_recording(now, 0s);
    standby_runs_.end_run();
    request_.standby_run = standby_runs_.get_announcement();
    stamper_.finish();
    scheduler_.set_draining(true);
    finish_time_ = std::min(finish_time_, now);
    replacement_end_time_ = kNever;
    if (!has_input_failed) request_.activity.end_time = now;
    // Without further input there is no new epoch, and the old one must not air again.
    request_.is_replaced |= needs_new_epoch_;
    if (!request_.is_replaced) request_.final_packet = stamper_.find_last_packet();
    update_unaired_input(now);
    send_request();
    review_time_ = kLongAgo;
  }
  void set_content_time(Instant time) { request_.content_time = time; }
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
    Handover handover;
  };

  Feed* open_feed(Instant /*now*/, const std::string& name) override {
    return is_accepted_ && name == feed_.get_name() ? &feed_ : nullptr;
  }
  void set_demand(Instant /*now*/, Feed& feed, const Demand& demand) override { feed.demand = demand; }
  void close_feed(Instant /*now*/, Feed& feed) override { feed.demand = {}; }

  bool is_waiting() const { return awaits_numbering_ || awaits_handover_; }
  bool is_stamping() const { return (!standby_ || is_recording_) && !is_waiting(); }

  void open_sessions() {
    ReferenceClock* const clock = options_.publication != nullptr ? &stamper_.get_publication().clock : nullptr;
    for (const NodeContact& ingest : options_.ingests) {
      DialOptions options = make_dial_options(ingest, 0, environment_.uplinks);
      options.busy_retransmission_interval = kBusyRetransmissionInterval;
      sessions_.push_back(std::make_unique<PublisherSession>(endpoint_, scheduler_, std::move(options), clock,
                                                             std::bind_front(&State::write_digests, this)));
    }
  }

  void write_digests(PublishRequest& request, std::optional<uint64_t> anchor_end) {
    request.probes = copy_detector_ ? copy_detector_->list_probes(request.send_time) : std::nullopt;
    if (standby_ && !claim_) request.probes = standby_->get_aligner().list_probes(request.send_time);
    request.anchors.reset();
    if (!is_accepted_ || !anchor_end || request.probes) return;
    DigestList anchors = stamper_.get_anchors().get_log().list_entries(request.send_time, *anchor_end);
    if (!anchors.entries.empty()) request.anchors = std::move(anchors);
  }

  void update_feed(Instant now) {
    stamper_.update_feed(now);
    announce_epoch();
  }

  void announce_epoch() {
    // The ingests have to know of the first packet before the publisher can fail.
    if (request_.epoch != stamper_.get_epoch().get_id() ||
        (is_accepted_ && !request_.first_packet && stamper_.get_first_packet()))
      send_request();
  }

  void send_request() {
    request_.feed = options_.feed;
    request_.epoch = stamper_.get_epoch().get_id();
    request_.previous_epoch = stamper_.get_previous_epoch();
    request_.earlier_epochs = stamper_.list_earlier_epochs();
    request_.cut = stamper_.get_epoch().get_cut();
    update_activity();
    request_.is_standby = standby_ && !claim_;
    request_.is_claim = claim_.has_value();
    request_.first_packet = stamper_.get_first_packet();
    request_.checkpoints = stamper_.get_checkpoints();
    for (const auto& session : sessions_) session->set_request(request_);
  }

  // By at least one ingest, and by each one that is connected.
  bool is_request_acknowledged() const {
    const auto is_pending = [](const auto& session) { return session->get_reply() && !session->is_reply_current(); };
    return std::ranges::any_of(sessions_, &PublisherSession::is_reply_current) &&
           std::ranges::none_of(sessions_, is_pending);
  }

  void update_activity() {
    PublisherActivity& activity = request_.activity;
    activity.process_id = mix_bits(environment_.seed);
    if (const std::optional<SpoolHistory>& spool = stamper_.get_publication().spool_history)
      activity.spool_id = spool->spool_id;
    if (!standby_) activity.update_segments(feed_, stamper_.get_epoch().get_id());
  }

  void update_progress(Instant now) {
    update_activity();
    request_.needs_numbering = options_.continues_rtp_sequence && !is_accepted_;
    request_.loop_period = stamper_.get_anchors().get_loop_period();
    request_.awaits_copy = standby_ && standby_->is_awaiting_copy(now, stamper_.get_delay());
    request_.checkpoints = stamper_.get_checkpoints();
    Duration round_trip = Duration::max();
    for (const auto& session : sessions_) round_trip = std::min(round_trip, session->get_min_round_trip());
    if (round_trip != Duration::max()) request_.round_trip = round_trip;
  }

  void update_standby_run(Instant now) {
    if (!standby_ || scheduler_.is_draining()) return;
    const SourceEpoch& epoch = stamper_.get_epoch();
    const Instant held_time = std::max(now - kMaxInputHoldTime, environment_.start_time);
    const auto unstamped = history_.find_after(stamper_.get_last_arrival_time());
    const Instant unknown_time = unstamped != history_.end() ? std::min(unstamped->arrival_time, held_time) : held_time;
    const Instant monitored_time = (is_recording_ ? now : std::max(standby_->get_view_time(), unknown_time)) -
                                   standby_->get_dropout_review_lag(now, history_, stamper_.get_delay());
    standby_runs_.update_run(epoch.get_timestamp(unknown_time), epoch.get_timestamp(monitored_time));
    request_.standby_run = standby_runs_.get_announcement();
  }

  // After this timeout, packets miss their slots.
  Duration get_unaired_timeout() const { return std::max(kUnreachableTimeout, stamper_.get_delay()); }

  void update_unaired_input(Instant now) {
    std::optional<UnairedInput>& input = stamper_.get_publication().unaired_input;
    if (verdict_ && verdict_->is_final_refusal()) return input.reset();
    unaired_input_.update_input(now, get_unaired_timeout(), request_, standby_.has_value(), input);
  }

  void start_term(Instant now, uint64_t number) {
    const SourceEpoch& epoch = stamper_.get_epoch();
    request_.term = {number, epoch.get_timestamp(now), static_cast<uint64_t>(epoch.get_id())};
    request_.activity.run_id = request_.term.publisher_id;
  }

  // An ingest that accepts this publisher although it knows a higher term has lost the publisher of that term.
  void review_term(Instant now) {
    Term highest;
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      if (reply && reply->verdict.decision == Decision::kAccepted && reply->highest_term.outranks(highest))
        highest = reply->highest_term;
    }
    if (request_.term.number == 0) {
      start_term(now, highest.number + 1);
    } else if (highest.outranks(request_.term) && !scheduler_.is_draining()) {
      request_.term.number = highest.number + 1;
    } else {
      return;
    }
    linker_.set_term(request_.term);
    send_request();
  }

  // Another publisher has aired the feed during an outage of this one. This epoch ends where that one begins, and gets
  // some time to repair the packets before that, unless their slots have passed.
  void review_successors(Instant now) {
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      if (!is_accepted_ || request_.is_replaced || !reply || !reply->successor_start) continue;
      spdlog::warn("another publisher has aired feed {} meanwhile", options_.feed);
      const FirstPacket& first = *reply->successor_start;
      request_.is_replaced = true;
      request_.final_packet = stamper_.end_before_successor(now, {first.time, first.payload_hash});
      finish_time_ = std::min(finish_time_, first.time);
      const Duration delay = stamper_.get_delay();
      if (!scheduler_.is_draining())
        replacement_end_time_ =
            request_.final_packet ? std::min(request_.final_packet->time + delay, now + delay / 4) : now;
      send_request();
      review_time_ = now;
    }
  }

  // Subscribers have left this epoch, and it must not air again.
  void restart_after_replacement() {
    needs_new_epoch_ = true;
    first_acceptance_time_ = kNever;
    leave_air();
  }

  // An acceptance names the end of the packets that another publisher has aired. That one may have come after this one
  // although review_successors knows nothing of it: as a standby, or in a partition.
  void review_predecessors(Instant now) {
    bool was_replaced = false;
    for (const auto& session : sessions_) {
      const std::optional<Instant> end_time = session->take_predecessor_end();
      const std::optional<PublishReply> reply = session->get_reply();
      if (!end_time || !reply || standby_ || request_.is_replaced) continue;
      const bool follows_outage = now - request_.acceptance_time > kPublisherTimeout &&
                                  *end_time > request_.acceptance_time + kPublisherTimeout;
      const bool is_successor = is_accepted_ && *end_time > air_start_time_ &&
                                (follows_outage || reply->highest_term.outranks(request_.term));
      // Another estimate of a known end must not move the start of this epoch.
      const bool is_later_end = predecessor_.has_later_end(*reply);
      if (is_successor || !is_accepted_ || (!request_.is_takeover && *end_time < air_start_time_ && is_later_end))
        stamper_.discard_superseded_packets(*end_time);
      was_replaced |= is_successor;
    }
    if (!was_replaced || scheduler_.is_draining()) return;
    spdlog::warn("another publisher has aired feed {} meanwhile; this one continues in a new epoch", options_.feed);
    restart_after_replacement();
  }

  // The epoch can be replaced only while no ingest pulls it.
  void leave_air() {
    is_accepted_ = awaits_handover_ = false;
    tentative_.discard_waiting_input();
    copy_detector_.reset();
    request_.confirmation_time.reset();
    if (!scheduler_.is_draining()) {
      request_.is_replaced = false;
      request_.final_packet.reset();
      finish_time_ = replacement_end_time_ = kNever;
    }
    request_.activity.first_packet_time.reset();
    close();
    open_sessions();
    send_request();
  }

  void enter_air(Instant now, const FeedParameters& parameters) {
    stamper_.get_publication().are_timestamps_final = true;
    stamper_.set_parameters(parameters);
    const bool needs_comparison = copy_detector_ && has_recent_predecessor(now);
    if (awaits_numbering_ && !needs_comparison) start_numbering(now);
    awaits_numbering_ = false;
    // The numbering may have timed out, or the predecessor has sent more packets since.
    const std::optional<RtpPosition> rtp_position = predecessor_.find_next_rtp_position();
    const bool is_misnumbered = options_.continues_rtp_sequence && rtp_position && rtp_position != first_rtp_position_;
    // A restarted ingest learns of the predecessor only after its acceptance.
    const std::optional<LastPacket> last = predecessor_.find_last_packet();
    predecessor_.follow_packet(last);
    if (last) stamper_.discard_superseded_packets(last->time);
    // Input that another publisher has aired must not use up sequence numbers of the epoch that airs.
    const bool has_overlap =
        needs_comparison || ((options_.continues_rtp_sequence || needs_new_epoch_) && has_run_beside_predecessor());
    if ((std::exchange(needs_new_epoch_, false) || is_misnumbered || has_overlap) && !scheduler_.is_draining()) {
      stamper_.restart_epoch(now, rtp_position);
      awaits_handover_ = has_overlap;
      if (!has_overlap) stamper_.stamp_remaining_input(now, history_);
      announce_epoch();
    }
    if (awaits_handover_) {
      linker_.announce_parent(estimate_handover(now).is_parent_complete);
    } else {
      copy_detector_.reset();
      const Instant first_time = stamper_.get_epoch().get_first_arrival_time();
      linker_.set_handover(estimate_handover(first_time != kLongAgo ? first_time : now));
    }
    is_accepted_ = true;
    request_.confirmation_time = air_start_time_ = now;
  }

  Handover estimate_handover(Instant first_time) const {
    return predecessor_.estimate_handover(first_time, stamper_.get_epoch().get_clock_offset());
  }

  bool has_run_beside_predecessor() const {
    return stamper_.get_live_start_time() + get_max_copy_lag(stamper_.get_delay()) > environment_.start_time;
  }

  // The input may be a copy of what that one has aired.
  bool has_recent_predecessor(Instant now) const { return predecessor_.has_aired_since(now - kMaxInputLag); }

  BoundaryPayload get_predecessor_payload() const {
    BoundaryPayload last = predecessor_.get_boundary(stamper_.get_live_start_time());
    if (copy_detector_) copy_detector_->describe_copy(last);
    return last;
  }

  bool can_complete_handover(Instant now) const {
    const BoundaryPayload last = get_predecessor_payload();
    return (!copy_detector_ || !copy_detector_->is_pending(now, last.time, stamper_.get_delay())) &&
           is_handover_due(now, history_, last, stamper_.get_delay());
  }

  void complete_handover(Instant now) {
    awaits_handover_ = false;
    BoundaryPayload last = get_predecessor_payload();
    const std::optional<TailMatch> match = match_tail(history_, last);
    if (match) {
      last.copy_lag = std::max((match->start - 1)->arrival_time - last.time, Duration{});
    } else if (!copy_detector_ || !copy_detector_->is_confirmed()) {
      last.copy_lag = {};
      if (!has_run_beside_predecessor()) last.hash.reset();
    }
    const auto start = match ? match->start : find_handover_start(history_, last);
    auto first = std::max(start, stamper_.find_first_usable(now, history_));
    const bool is_other_input =
        !match && copy_detector_ && copy_detector_->is_other_input(last.time, stamper_.get_delay());
    if (options_.airs_whole_input && !match && !last.is_lag_measured && first == start) first = history_.begin();
    Handover handover = estimate_handover(first != history_.end() ? first->arrival_time : now);
    if (match && match->is_exact) {
      handover.join = first == start ? EpochJoin::kExact : EpochJoin::kNewStream;
      if (first == start) handover.clock_offset += (start - 1)->arrival_time - last.time;
    } else if (is_other_input && !may_repeat_tail(history_, first, last.tail)) {
      handover.join = EpochJoin::kNewStream;
    }
    // No other epoch has the input that is skipped only for its time.
    if (!match && first != history_.begin() && (first - 1)->arrival_time > stamper_.get_last_arrival_time())
      tentative_.keep_waiting_input();
    if (handover.join == EpochJoin::kExact && handover.parent && !handover.is_parent_complete)
      stamper_.truncate_parent(*handover.parent, last.time);
    linker_.set_handover(handover);
    stamper_.stamp_after_predecessor(now, history_, first, last);
    tentative_.discard_waiting_input();
    copy_detector_.reset();
  }

  bool is_numbering_due(Instant now) const {
    if (now - environment_.start_time >= kNumberingTimeout) return true;
    return !has_recent_predecessor(now) && std::ranges::all_of(sessions_, [](const auto& session) {
      const std::optional<PublishReply> reply = session->get_reply();
      return reply && !reply->is_predecessor_pending;
    });
  }

  // A predecessor that returns from an outage supplies packets whose RTP sequence numbers this epoch has used too.
  // Running subscribers then renumber it, and later ones would not. They all agree again from the next epoch on.
  void review_numbering(Instant now) {
    if (!is_accepted_ || request_.is_replaced || now < air_start_time_ + kMinRenumberingTime) return;
    const uint64_t count = options_.continues_rtp_sequence ? predecessor_.count_drained_packets() : 0;
    if (count > 0 && stamper_.skip_rtp_sequences(now, static_cast<uint16_t>(count))) predecessor_.skip_packets(count);
  }

  void start_numbering(Instant now) {
    awaits_numbering_ = false;
    first_rtp_position_ = predecessor_.find_next_rtp_position();
    if (first_rtp_position_) stamper_.restart_epoch(now, first_rtp_position_);
    if (predecessor_.is_on_air()) linker_.raise_role(EpochRole::kRefused);
    stamper_.stamp_remaining_input(now, history_);
    tentative_.discard_waiting_input();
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
      if (is_accepted_ && !request_.is_replaced && reply && reply->verdict.decision == Decision::kAccepted) {
        request_.acceptance_time = std::max(request_.acceptance_time, session->get_reply_time());
        request_.confirmation_time = std::max(request_.confirmation_time.value_or(kLongAgo), reply->request_time);
      }
      if (!reply || !session->is_reply_current()) continue;
      is_paired_ |= reply->view.has_standby;
      if (reply->view.standby_run && !standby_) standby_runs_.add_other_run(*reply->view.standby_run);
      has_acceptance |= reply->verdict.decision == Decision::kAccepted;
      if (!is_standby(reply->verdict)) continue;
      standby_reply = reply;
      unaired_input_.note_standby_reply(session->get_reply_time(), reply->view);
      standby_replies.push_back({reply->request_time, session->get_reply_time() - reply->request_time,
                                 session->get_min_round_trip(), reply->view, reply->coverage,
                                 reply->highest_term.number, session->get_connection_time(), reply->has_gateway,
                                 reply->probe_result, reply->is_feed_shed});
    }
    const Duration timeout = get_standby_timeout(stamper_.get_delay());
    if (standby_reply) {
      if (!standby_ || claim_) stand_by(now);
      stamper_.set_parameters(standby_reply->parameters);
      standby_->add_replies(standby_replies, standby_reply->parameters.delay);
      report_verdict(now, standby_reply->verdict);
    } else if (claim_ && has_acceptance && (!is_awaiting_reply || now > claim_time_ + timeout / 4)) {
      take_over(now);
    } else if (claim_ && now > claim_time_ + std::max(2 * timeout, request_.round_trip + timeout)) {
      // The cut would be out of date if the claim arrived later.
      stand_by(now);
    }
    if (claim_ || awaits_numbering_) return;
    if (standby_ && !scheduler_.is_draining()) review_recording(now, stamper_.get_delay());
    history_.discard_before(find_covered_time(now) -
                            std::max(stamper_.get_delay() * 3 / 2, feed_.get_parameters().delay));
    if (!standby_ || now < claim_time_ || scheduler_.is_draining()) return;
    if (const auto takeover = standby_->find_takeover(now, history_, stamper_.get_delay())) claim_feed(now, *takeover);
  }

  // No takeover needs the input before this time, apart from what the gateways lack. A publisher with a standby may
  // have been replaced since its last acceptance, and then is that one's standby.
  Instant find_covered_time(Instant now) {
    if (standby_) return standby_->get_aligner().get_covered_time(now, stamper_.get_last_arrival_time());
    if (!is_paired_) return now;
    return std::max(stamper_.get_input_time(request_.acceptance_time), now - kInputComparisonWindow);
  }

  // A standby saves the input that the feed may lack in an epoch that never airs. `timeout` is zero at the input's end.
  void review_recording(Instant now, Duration timeout) {
    if (standby_)
      standby_->review_dropouts(now, history_, stamper_.get_last_arrival_time(), stamper_.get_delay(), timeout == 0s);
    const bool needs_recording = standby_ && standby_->needs_recording(now, stamper_.get_delay(), timeout);
    if (needs_recording && standby_->get_aligner().has_same_stream()) linker_.mark_same_stream();
    if (std::exchange(is_recording_, needs_recording) == needs_recording) return;
    if (!needs_recording) return stamper_.replace_epoch(now);
    record_input(now, {history_.find_after(stamper_.get_last_arrival_time()), history_.end()});
  }

  void record_input(Instant now, const InputRange& input) {
    spdlog::warn("the standby of feed {} records input that the active publisher may lack", options_.feed);
    linker_.raise_role(EpochRole::kStandby);
    standby_runs_.note_recording();
    for (auto entry = input.begin; entry != input.end; ++entry)
      stamper_.stamp_input(now, entry->get_input(), entry->fingerprint, false);
    stamper_.update_feed(now);
  }

  void stand_by(Instant now) {
    if (is_accepted_) {
      const bool is_repeated = now - std::exchange(replacement_time_, now) < 2 * damping_time_ + kDampingMemory;
      damping_time_ = is_repeated ? std::min(2 * damping_time_, kMaxDampingTime) : kMinDampingTime;
    }
    if (!standby_) standby_.emplace(replacement_time_ + damping_time_);
    if (claim_) claim_time_ = now + random_.draw_duration(0s, get_standby_timeout(stamper_.get_delay()));
    claim_.reset();
    is_paired_ = true;
    awaits_numbering_ = needs_new_epoch_ = false;
    tentative_.discard_waiting_input();
    copy_detector_.reset();
    if (is_accepted_) {
      spdlog::warn("another publisher has taken over feed {}; this one is now its standby", options_.feed);
      leave_air();
    }
    linker_.raise_role(EpochRole::kStandby);
    stamper_.replace_epoch(now);
  }

  // Subscribers may have released packets after an old cut. Only in the same stream can they skip as many of this
  // epoch.
  std::optional<RtpPosition> choose_rtp_position(Instant now, const Takeover& takeover) const {
    const std::optional<EpochCut>& cut = takeover.cut;
    const std::optional<LastPacket> predecessor = predecessor_.find_last_packet();
    const bool is_past_cut = cut && !cut->is_seamless &&
                             now - takeover.checkpoint.time > stamper_.get_delay() * 2 / 3 && predecessor &&
                             predecessor->position.epoch == cut->epoch && predecessor->position.end > cut->end;
    return cut && !is_past_cut ? get_rtp_position(cut->epoch, cut->end) : predecessor_.find_next_rtp_position();
  }

  Handover describe_takeover(const Takeover& takeover) const {
    const std::optional<EpochCut>& cut = takeover.cut;
    if (!cut) return estimate_handover(takeover.start_time);
    const Instant cut_time = cut->is_seamless ? takeover.start_time : takeover.checkpoint.time;
    const WallTime timestamp = stamper_.get_epoch().get_timestamp(cut_time);
    Handover handover{.parent = StreamPosition{cut->epoch, cut->end},
                      .clock_offset = timestamp - takeover.checkpoint.timestamp,
                      .join = takeover.join,
                      .is_parent_complete = takeover.is_parent_complete};
    if (const std::optional<EpochCut> bypassing = standby_.value().find_bypassing_cut(*cut)) {
      handover.grandparent = {{bypassing->epoch, bypassing->end},
                              timestamp - bypassing->timestamp,
                              bypassing->is_seamless ? takeover.join : EpochJoin::kEstimated};
    }
    return handover;
  }

  void claim_feed(Instant now, const Takeover& takeover) {
    const InputRange unaired = standby_->find_unaired_input(takeover, history_, stamper_.get_last_arrival_time());
    if (unaired.begin != unaired.end) {
      if (takeover.cut->is_seamless) linker_.mark_same_stream();
      record_input(now, unaired);
    }
    claim_ = {takeover.first_packet - history_.begin(), takeover.start_time, takeover.reason,
              describe_takeover(takeover)};
    claim_time_ = now;
    overlap_end_time_ = takeover.overlap_end_time;
    is_recording_ = false;
    request_.is_takeover = true;
    request_.activity = {.first_packet_time = takeover.start_time, .last_packet_time = now};
    request_.replaced_epoch = takeover.cut ? std::optional(takeover.cut->epoch) : std::nullopt;
    std::optional<EpochCut> cut = takeover.cut;
    if (cut) {
      cut->successor_start = stamper_.get_epoch().get_timestamp(takeover.start_time);
      cut->takeover_time = stamper_.get_epoch().get_timestamp(now);
    }
    stamper_.replace_epoch(now, choose_rtp_position(now, takeover), cut,
                           cut ? standby_->find_inherited_cut(*cut) : std::nullopt);
    // If this publisher fails before it airs, the next one cuts the same epoch.
    if (cut) stamper_.set_checkpoint(takeover.checkpoint);
    start_term(now, std::max(request_.term.number, standby_->get_term()) + 1);
  }

  void take_over(Instant now) {
    const Claim claim = *std::exchange(claim_, std::nullopt);
    const SourceEpoch& epoch = stamper_.get_epoch();
    const std::optional<EpochCut>& cut = epoch.get_cut();
    spdlog::warn("taking over feed {} ({}) {}", options_.feed, claim.reason,
                 cut && cut->is_seamless ? "in the same stream" : "at a keyframe");
    standby_.reset();
    standby_runs_.end_run();
    predecessor_.follow_packet({});
    const auto first_packet = history_.begin() + claim.first_index;
    stamper_.get_anchors().discard_log_until(first_packet != history_.end() ? first_packet->arrival_time - 1ns : now);
    PublicationState& publication = stamper_.get_publication();
    is_accepted_ = publication.are_timestamps_final = true;
    request_.confirmation_time = request_.acceptance_time = air_start_time_ = now;
    const EpochId claimed_epoch = epoch.get_id();
    AirTime& air_time = publication.epochs[claimed_epoch].air_time;
    air_time.set_cut(cut);
    air_time.add(epoch.get_timestamp(claim.start_time), epoch.get_timestamp(now));
    linker_.set_term(request_.term);
    linker_.set_handover(claim.handover);
    stamper_.stamp_history(now, history_, first_packet, claim.start_time, true);
    // Overflows in the history have started further epochs.
    for (const auto& later : feed_.get_epochs()) {
      if (const std::optional<EpochCut>& later_cut = later->get_info().cut;
          later_cut && later->get_id() != claimed_epoch)
        publication.epochs[later->get_id()].air_time.add(later_cut->successor_start, later_cut->takeover_time);
    }
    // The next standby must cut this epoch, so the ingests need its checkpoints before its packets.
    send_request();
  }

  // All ingests share the uplinks, so a request through another one would only add to a lag.
  void review_uplinks(Instant now) {
    std::vector<LinkStatus> links;
    links.reserve(sessions_.size());
    for (const auto& session : sessions_) links.push_back(session->get_status(now));
    const bool is_narrow = narrow_uplinks_.review_links(now, links, environment_.uplinks.size(), feed_.get_wire_rate(),
                                                        stamper_.get_delay());
    feed_.set_offer(is_narrow ? Offer{.fetch_ms = Offer::kNoRoom, .is_busy = true} : Offer{});
  }

  // An ingest closes the connection of a publisher that it replaces, so none came between two acceptances on one.
  void record_air_time() {
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      if (reply && reply->verdict.decision == Decision::kAccepted)
        stamper_.record_air_time(session->get_acceptance_time(), std::min(reply->request_time, finish_time_));
    }
  }

  void review_replies(Instant now) {
    if (request_.is_replaced) return;
    std::optional<PublishReply> acceptance;
    Instant acceptance_time = kLongAgo;
    std::optional<Verdict> refusal =
        find_refusal(now, sessions_, std::max(kUnreachableTimeout, stamper_.get_delay() / 4));
    bool is_awaiting_reply = false;
    bool is_predecessor_pending = false;
    bool has_final_answer = false;
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      is_awaiting_reply |= !reply;
      if (!reply || standby_) continue;
      const Verdict& verdict = reply->verdict;
      // The parameters of an ingest that has gone silent may be out of date.
      if (verdict.decision == Decision::kAccepted && session->get_reply_time() > acceptance_time - kPublisherTimeout) {
        acceptance = reply;
        acceptance_time = std::max(acceptance_time, session->get_reply_time());
      }
      if (is_accepted_) continue;
      // An ingest that names a predecessor meanwhile waits only briefly.
      is_predecessor_pending |=
          reply->is_predecessor_pending && (reply->predecessor || !predecessor_.find_last_packet());
      has_final_answer |= !reply->is_predecessor_pending;
      // A queued request waits to see whether a rival is alive.
      if (verdict.decision == Decision::kQueued) return;
      // Any ingest can keep a newcomer out.
      if (verdict.reason == "feed_in_use") refusal = verdict;
    }
    if (refusal) {
      if (awaits_numbering_) start_numbering(now);
      if (refusal->reason == "feed_in_use" && !is_accepted_) linker_.raise_role(EpochRole::kRefused);
      report_verdict(now, *refusal);
      if (refusal->is_final_refusal()) close();
    } else if (acceptance) {
      first_acceptance_time_ = std::min(first_acceptance_time_, now);
      if (!is_accepted_ && is_awaiting_reply && now - first_acceptance_time_ < kSecondOpinionTimeout) return;
      // An ingest with a final answer would know of a rival, so the others only have to improve the numbering.
      const Duration pending_timeout =
          has_final_answer ? std::min(kNumberingTimeout, acceptance->parameters.delay / 5) : kUnreachableTimeout;
      if (is_predecessor_pending && now - first_acceptance_time_ < pending_timeout) return;
      // A lone ingest disagrees with the host's clock. An archive's vote is worth a short wait.
      if (!stamper_.get_publication().are_timestamps_final && now - first_acceptance_time_ < kUnreachableTimeout)
        return;
      // Final timestamps would discard the input, although the grant has started by that ingest's clock.
      if (!stamper_.get_publication().are_timestamps_final && stamper_.is_before_grant(now))
        return report_verdict(now, {Decision::kRefused, "grant_not_started", kUnreachableTimeout});
      if (!is_accepted_) enter_air(now, acceptance->parameters);
      review_term(now);
      feed_.change_parameters(acceptance->parameters);
      report_verdict(now, acceptance->verdict);
    } else if (!verdict_ && now - environment_.start_time > kUnreachableTimeout + 2 * kReviewInterval) {
      report_verdict(now, {Decision::kQueued, "ingest_unreachable", kUnreachableTimeout});
    }
  }

  void report_verdict(Instant now, const Verdict& verdict) {
    if (verdict_ && verdict_->decision == verdict.decision && verdict_->reason == verdict.reason &&
        verdict_->is_final_refusal() == verdict.is_final_refusal())
      return;
    verdict_ = verdict;
    if (options_.on_verdict) options_.on_verdict(now, verdict);
  }

  Environment environment_;
  PublisherOptions options_;
  Random random_;
  FeedStamper stamper_;
  Feed& feed_ = stamper_.get_feed();
  EpochLinker& linker_ = stamper_.get_linker();

  bool awaits_numbering_ = options_.continues_rtp_sequence && !options_.is_standby;
  std::optional<RtpPosition> first_rtp_position_;  // If the ingests have named one.
  bool needs_new_epoch_ = false;
  bool awaits_handover_ = false;           // The epoch is empty until the input is known to have passed it.
  Instant replacement_end_time_ = kNever;  // Until then, a replaced epoch is repaired.
  bool is_paired_ = options_.is_standby;   // The feed has had a standby.
  UnairedInputTracker unaired_input_{environment_.seed};
  StandbyRunTracker standby_runs_{stamper_.get_publication(), environment_.seed};
  InputHistory history_;
  TentativeInput tentative_{options_, random_};
  std::optional<CopyDetector> copy_detector_;  // Until the first packet airs.
  std::optional<StandbyMonitor> standby_;
  bool is_recording_ = false;  // As the standby.
  std::optional<Claim> claim_;
  Instant claim_time_ = kLongAgo;        // Of the pending claim, or else the earliest of the next one.
  Instant overlap_end_time_ = kLongAgo;  // As in Takeover, of the last claim.
  Instant replacement_time_ = kLongAgo;
  Duration damping_time_{};

  PublishRequest request_;
  bool is_accepted_ = false;
  std::optional<Verdict> verdict_;
  Instant first_acceptance_time_ = kNever;
  Instant air_start_time_ = kNever;
  Instant finish_time_ = kNever;  // Or that of a successor's first packet.
  NarrowUplinkDetector narrow_uplinks_;
  Instant review_time_ = kLongAgo;

  Endpoint endpoint_;
  Scheduler scheduler_;
  std::vector<std::unique_ptr<PublisherSession>> sessions_;
  PredecessorTracker predecessor_{sessions_, stamper_.get_publication()};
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
bool Publisher::write_ahead(Instant now, const PublisherInput& input, bool is_keyframe_final) {
  return state_->write_ahead(now, input, is_keyframe_final);
}
size_t Publisher::get_written_ahead_count() const { return state_->get_written_ahead_count(); }
void Publisher::set_content_time(Instant time) { state_->set_content_time(time); }
EpochId Publisher::get_epoch() const { return state_->get_stamper().get_epoch().get_id(); }
WallTime Publisher::get_timestamp(Instant arrival_time) const {
  return state_->get_stamper().get_epoch().get_timestamp(arrival_time);
}
Duration Publisher::get_delay() const { return state_->get_stamper().get_delay(); }
DataRate Publisher::get_bitrate() const { return state_->get_stamper().get_feed().get_parameters().bitrate; }
bool Publisher::has_paced_input() const { return state_->get_stamper().has_paced_input(); }
bool Publisher::has_pending_claim() const { return state_->has_pending_claim(); }

void Publisher::announce_stop() { state_->announce_stop(); }
bool Publisher::is_predecessor_stopping() const { return state_->is_predecessor_stopping(); }
void Publisher::finish(Instant now, bool has_input_failed) { state_->finish(now, has_input_failed); }
Instant Publisher::get_drain_time() const { return state_->get_drain_time(); }
void Publisher::close() { state_->close(); }
void Publisher::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->receive(now, route, datagrams);
}
Instant Publisher::poll(Instant now) { return state_->poll(now); }
NodeStatus Publisher::get_status(Instant now) const { return state_->get_status(now); }

}  // namespace feedrelay
