#include "roles/publisher/feed_stamper.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "core/base/rtp_sequence.h"

namespace feedrelay {
namespace {

constexpr Duration kDefaultDelay = 2500ms;
// Until the delay is known, packets must outlast the interruption that a healthy path may have at the longest one: 12
// s.
constexpr FeedParameters kInitialParameters{15s, DataRate::from_mbps(100)};
// A smaller step of the host's clock is not worth a new epoch. Time services correct such errors by slewing.
constexpr Duration kMaxTimestampError = 100ms;
// Subscribers take a longer pause between packets for a silent encoder, unless the epoch ends there.
constexpr Duration kMaxUnreportedOverflow = 400ms;

// The input of a shorter lead over the predecessor gets one timestamp.
constexpr Duration kMinPacedLead = 50ms;

// Longer than the interval at which a publisher repeats its attempt to end an epoch.
constexpr Duration kDrainRequestTimeout = 500ms;

WallTime to_timestamp(const Epoch& epoch, Instant time) {
  return WallTime{time.time_since_epoch() + epoch.get_info().clock_offset};
}

}  // namespace

FeedStamper::FeedStamper(const Environment& environment, const PublisherOptions& options, Random& random)
    : environment_(environment),
      options_(options),
      random_(random),
      publication_(options.publication != nullptr ? options.publication : std::make_shared<PublicationState>()),
      feed_(options.feed, kInitialParameters),
      epoch_(draw_epoch_id({}), options.first_sequence, environment.get_start_offset()) {
  publication_->are_timestamps_final = options.publication == nullptr;
  input_bucket_.refill(environment.start_time, kInitialParameters.bitrate, kMaxInputBurstBytes);
  linker_.start_epoch(epoch_.get_id(), options.first_sequence);
  register_epoch(environment.start_time);
}

std::vector<EpochId> FeedStamper::list_earlier_epochs() const {
  std::vector<EpochId> epochs;
  for (const auto& epoch : feed_.get_epochs()) {
    if (epoch->get_id() != epoch_.get_id() && epoch->get_id() != previous_epoch_) epochs.push_back(epoch->get_id());
  }
  return epochs;
}

Duration FeedStamper::get_delay() const { return has_parameters_ ? feed_.get_parameters().delay : kDefaultDelay; }

void FeedStamper::set_parameters(const FeedParameters& parameters) {
  has_parameters_ = true;
  feed_.set_parameters(parameters);
}

std::optional<LastPacket> FeedStamper::find_last_packet() const {
  if (epoch_.get_first_arrival_time() == kLongAgo) return {};
  return LastPacket{
      {epoch_.get_id(), epoch_.get_published_end(), epoch_.get_timestamp(last_arrival_time_), tail_, true},
      last_arrival_time_};
}

Result<> FeedStamper::check_input_limits(const PublisherInput& input, size_t waiting_count) const {
  const Bytes payload = input.payload;
  if (payload.size() > kMaxPayloadBytes) {
    return make_error("a packet of {} bytes exceeds the limit of {} bytes", payload.size(), kMaxPayloadBytes);
  }
  const DataRate bitrate = feed_.get_parameters().bitrate;
  if (input_bucket_.get_balance() < static_cast<double>(waiting_count * (payload.size() + kMediaOverheadBytes))) {
    return make_error(
        "the input, with {} bytes of headers per packet, exceeds {} times the declared bitrate of {:g} Mbit/s",
        kMediaOverheadBytes, kMaxBitrateFactor, bitrate.to_mbps());
  }
  if (feed_.find_epoch(epoch_.get_id())->get_ring().get_span().get_size() + waiting_count >= kMaxPacketsPerDelay) {
    return make_error("the input exceeds {} packets within the delay", kMaxPacketsPerDelay);
  }
  return {};
}

Result<uint64_t> FeedStamper::admit_input(Instant now, PublisherInput& input) {
  input.arrival_time = std::max(limit_time_, std::min(input.arrival_time, now));
  limit_time_ = input.arrival_time;
  has_overflow_ |= input.follows_overflow;
  has_encoder_switch_ |= input.follows_encoder_switch;
  if (std::exchange(has_rejection_, true)) input.rtp_step = 0;
  const Bytes payload = input.payload;
  // After a stall of this process, the input of many seconds is read at once.
  input_bucket_.refill(input.arrival_time, feed_.get_parameters().bitrate * kMaxBitrateFactor, kMaxInputBurstBytes);
  // A packet that was written ahead has been checked.
  if (get_written_held_count() == 0) {
    if (const Result<> checked = check_input_limits(input, 0); !checked) return tl::unexpected(checked.error());
  }
  input_bucket_.consume(static_cast<double>(payload.size() + kMediaOverheadBytes));

  input.follows_overflow =
      std::exchange(has_overflow_, false) && input.arrival_time > input_time_ + kMaxUnreportedOverflow;
  input.follows_encoder_switch = std::exchange(has_encoder_switch_, false);
  has_rejection_ = false;
  input_time_ = input.arrival_time;
  input_fingerprint_ = fingerprint_.add_payload(payload);
  anchors_.add_payload(input.arrival_time, get_input_hash());
  tail_.append_payload(get_input_hash());
  if (const auto reference = StreamTail::find_clock_reference(payload)) tail_.clock_reference = reference;
  return input_fingerprint_;
}

bool FeedStamper::is_before_grant(Instant arrival_time) const {
  const Identity& identity = identity_.get();
  const WallTime timestamp = epoch_.get_timestamp(arrival_time);
  // A host clock that far before the issue of the certificate is wrong. The timestamps will be corrected.
  const bool is_clock_wrong =
      !publication_->are_timestamps_final && timestamp < identity.issue_time - ReferenceClock::kTolerance;
  return timestamp < identity.grant.not_before && !is_clock_wrong;
}

std::optional<PacketHeader> FeedStamper::stamp_input(Instant now, const PublisherInput& input, uint64_t fingerprint,
                                                     bool is_on_air) {
  if (pacer_ && !pacer_->is_delaying(input.arrival_time)) pacer_.reset();
  if (!pacer_) return stamp_packet(now, input, fingerprint, is_on_air);
  pacer_->add_entry({now, input, fingerprint});
  return {};
}

Instant FeedStamper::stamp_paced_input(Instant now) {
  if (!pacer_) return kNever;
  while (const std::optional<InputHistory::Entry> entry = pacer_->take_due_entry(now))
    stamp_packet(now, entry->get_input(), entry->fingerprint, true);
  write_paced_input(now);
  return pacer_->get_deadline();
}

void FeedStamper::write_paced_input(Instant now) {
  while (ahead_times_.size() < count_paced()) {
    if (!write_ahead(now, pacer_->get_entries()[ahead_times_.size()].get_input(), true)) return;
  }
}

bool FeedStamper::write_held_input(Instant now, const PublisherInput& input, bool is_keyframe_final) {
  write_paced_input(now);
  PublisherInput held = input;
  held.arrival_time = std::max(limit_time_, std::min(input.arrival_time, now));
  if (ahead_times_.size() < count_paced() || has_overflow_ || has_rejection_ || is_before_grant(held.arrival_time) ||
      !check_input_limits(held, get_written_held_count()))
    return false;
  if (pacer_) held.arrival_time = pacer_->get_due_time(held.arrival_time);
  return write_ahead(now, held, is_keyframe_final);
}

// An overflow may end the epoch.
bool FeedStamper::write_ahead(Instant now, const PublisherInput& input, bool is_keyframe_final) {
  if (!options_.on_write_ahead || input.follows_overflow || is_finished_ ||
      now < drain_request_time_ + kDrainRequestTimeout)
    return false;
  const Sequence sequence = epoch_.get_published_end() + ahead_times_.size();
  ahead_times_.push_back(std::max(input.arrival_time, ahead_times_.empty() ? last_arrival_time_ : ahead_times_.back()));
  link_packet(sequence, ahead_times_.back(), input);
  options_.on_write_ahead(
      {epoch_.get_id(), sequence, epoch_.get_timestamp(ahead_times_.back()), input.is_keyframe, input.rtp_step},
      input.payload, is_keyframe_final);
  return true;
}

bool FeedStamper::drain_ahead_packets(Instant now) {
  drain_request_time_ = now;
  return ahead_times_.empty();
}

PacketHeader FeedStamper::stamp_packet(Instant now, const PublisherInput& input, uint64_t fingerprint, bool is_on_air) {
  if (!ahead_times_.empty()) {
    last_arrival_time_ = ahead_times_.front();
    ahead_times_.pop_front();
  } else {
    if (input.follows_overflow && is_on_air) end_epoch_at_overflow(now, input.arrival_time);
    last_arrival_time_ = std::max(last_arrival_time_, input.arrival_time);
  }
  if (!epoch_.has_key(epoch_.get_timestamp(last_arrival_time_)))
    epoch_.update_feed(now, feed_, environment_.get_host_clock(now), is_finished_, options_.input_queries);
  const PacketHeader header = epoch_.make_header(last_arrival_time_, input.is_keyframe, input.rtp_step);
  // A fingerprint covers its payload, which is usually the last admitted one.
  const uint64_t hash = fingerprint == input_fingerprint_ ? get_input_hash() : hash_payload(input.payload);
  // Without a key the packet's slot has passed. It keeps its sequence number, for the archives.
  const MediaKey* key = feed_.find_epoch(header.epoch)->find_key(header.timestamp);
  if (key != nullptr && last_arrival_time_ >= live_start_time_) {
    new_packets_.add_sealed(header, input.payload, *key);
    if (!first_packet_) first_packet_ = {last_arrival_time_, hash};
  }
  stamped_fingerprint_ = fingerprint;
  if (input.is_content)
    checkpoint_ = {header.epoch, header.sequence + 1, header.timestamp, last_arrival_time_, fingerprint, hash};
  link_packet(header.sequence, last_arrival_time_, input);
  if (options_.on_published) options_.on_published(now, header, input.payload);
  return header;
}

void FeedStamper::link_packet(Sequence sequence, Instant arrival_time, const PublisherInput& input) {
  if (arrival_time < live_start_time_) linker_.skip_packets(sequence + 1);
  linker_.add_packet(sequence, input.follows_encoder_switch);
}

void FeedStamper::stamp_history(Instant now, const InputHistory& history, const InputHistory::Iterator& first,
                                Instant start_time, bool is_on_air) {
  last_arrival_time_ = start_time;
  stamped_fingerprint_ = first != history.begin() ? (first - 1)->fingerprint : 0;
  reset_checkpoints(start_time, stamped_fingerprint_);
  if (first != history.end() && first->arrival_time < start_time) {
    const Instant input_time = first != history.begin() ? (first - 1)->arrival_time : first->arrival_time;
    if (input_time < start_time - kMinPacedLead) pacer_.emplace(input_time, start_time);
  }
  for (auto entry = first; entry != history.end(); ++entry)
    stamp_input(now, entry->get_input(), entry->fingerprint, is_on_air);
  stamp_paced_input(now);
  update_feed(now);
}

InputHistory::Iterator FeedStamper::find_first_usable(Instant now, const InputHistory& history) const {
  return history.find_after(std::min(last_arrival_time_, now - get_delay()));
}

void FeedStamper::stamp_after_predecessor(Instant now, const InputHistory& history, const InputHistory::Iterator& first,
                                          const BoundaryPayload& last) {
  live_start_time_ = last.time - kMaxBackdating;
  const Instant first_time = first != history.end() ? first->arrival_time - 1ns : last.time;
  stamp_history(now, history, first, std::max(first_time, live_start_time_), true);
  // A predecessor that returns looks for this packet in its own, earlier input.
  if (first_packet_) first_packet_->time -= last.copy_lag;
}

void FeedStamper::truncate_parent(StreamPosition end, Instant last_arrival_time) {
  feed_.history.add_summary({.id = end.epoch,
                             .published = {options_.first_sequence, end.end},
                             .last_slot = last_arrival_time + get_delay(),
                             .is_truncated = true});
}

std::optional<LastPacket> FeedStamper::end_before_successor(Instant now, const BoundaryPayload& first) {
  update_feed(now);
  Epoch& epoch = *feed_.find_epoch(epoch_.get_id());
  const Packet* const last = find_handover_end(epoch, first);
  if (last == nullptr) return {};
  const PacketHeader header = last->get_header();
  epoch.truncate({epoch_.get_id(), header.sequence + 1, header.timestamp + 1ns});
  return LastPacket{
      {header.epoch, header.sequence + 1, header.timestamp, read_stream_tail(epoch, header.sequence + 1), true},
      Instant{header.timestamp.time_since_epoch() - epoch_.get_clock_offset()}};
}

void FeedStamper::update_feed(Instant now) {
  feed_.insert(now, new_packets_);
  new_packets_.clear();
  epoch_.set_join_flags(linker_.get_join_flags());
  epoch_.update_feed(now, feed_, environment_.get_host_clock(now), is_finished_, options_.input_queries);
}

EpochId FeedStamper::draw_epoch_id(std::optional<RtpPosition> rtp_position) {
  const uint64_t bits = random_.draw_bits();
  return make_epoch_id(options_.feed,
                       rtp_position ? set_rtp_position(bits, options_.first_sequence, *rtp_position) : bits);
}

void FeedStamper::start_epoch(Instant now, std::optional<RtpPosition> rtp_position, Duration clock_offset,
                              std::optional<EpochJoin> join, const std::optional<EpochCut>& cut,
                              const std::optional<EpochCut>& inherited_cut) {
  if (!feed_.get_epochs().empty()) epoch_limiter_.add_change(now);
  previous_epoch_ = epoch_.get_id();
  first_packet_.reset();
  ahead_times_.clear();
  drain_request_time_ = kLongAgo;
  const Duration clock_step = clock_offset - epoch_.get_clock_offset();
  epoch_ = {draw_epoch_id(rtp_position), options_.first_sequence, clock_offset, cut, inherited_cut};
  if (join) {
    linker_.continue_epoch(epoch_.get_id(), options_.first_sequence, clock_step, *join);
  } else {
    linker_.start_epoch(epoch_.get_id(), options_.first_sequence);
  }
  register_epoch(now);
}

void FeedStamper::register_epoch(Instant now) {
  publication_->stamped_epoch = {epoch_.get_id(), epoch_.get_clock_offset(), input_run_};
  update_feed(now);
  reset_checkpoints(std::max(last_arrival_time_, environment_.start_time), stamped_fingerprint_);
}

void FeedStamper::reset_checkpoints(Instant time, uint64_t fingerprint) {
  set_checkpoint({epoch_.get_id(), options_.first_sequence, epoch_.get_timestamp(time), time, fingerprint});
}

void FeedStamper::replace_epoch(Instant now, std::optional<RtpPosition> rtp_position,
                                const std::optional<EpochCut>& cut, const std::optional<EpochCut>& inherited_cut) {
  ++input_run_;
  last_arrival_time_ = get_input_time(last_arrival_time_);  // No epoch has the input that waits in `pacer_`.
  pacer_.reset();
  feed_ = Feed(options_.feed, feed_.get_parameters());
  start_epoch(now, rtp_position, epoch_.get_clock_offset(), std::nullopt, cut, inherited_cut);
  reset_checkpoints(std::max(input_time_, environment_.start_time), input_fingerprint_);
  previous_epoch_.reset();
}

void FeedStamper::restart_epoch(Instant now, std::optional<RtpPosition> rtp_position) {
  const EpochId restarted_epoch = epoch_.get_id();
  update_feed(now);
  replace_epoch(now, rtp_position);
  previous_epoch_ = restarted_epoch;
}

void FeedStamper::stamp_remaining_input(Instant now, const InputHistory& history) {
  const auto first = history.find_after(std::min(last_arrival_time_, std::max(live_start_time_, now - get_delay())));
  if (first != history.end()) stamp_history(now, history, first, first->arrival_time, false);
}

// Slots are computed from timestamps, so the offset of an epoch must never change.
void FeedStamper::review_clock(Instant now) {
  const Duration host_offset = environment_.get_host_clock(now).offset;
  const ReferenceClock::Selection clock = publication_->clock.select_clock(host_offset);
  publication_->host_clock_error = host_offset - clock.offset;
  const Duration step = clock.offset - epoch_.get_clock_offset();
  const Duration max_error = clock.is_host_clock ? kMaxTimestampError : ReferenceClock::kTolerance / 4;
  if (std::chrono::abs(step) > max_error && can_step_clock(now, step)) {
    if (!drain_ahead_packets(now)) return;
    step_clock(now, step);
  }
  publication_->are_timestamps_final |= clock.is_verified;
}

// The epoch's last heartbeat must follow its last packet.
bool FeedStamper::can_end_epoch(Instant now, size_t max_epoch_count) const {
  return now > last_arrival_time_ && feed_.get_epochs().size() < max_epoch_count && !is_finished_;
}

bool FeedStamper::can_step_clock(Instant now, Duration step) const {
  if (!publication_->are_timestamps_final) return true;
  // Replay orders epochs by their first timestamps, which a small step back must not reverse.
  if (step > -ReferenceClock::kTolerance && now + step <= epoch_.get_first_arrival_time()) return false;
  return can_end_epoch(now);
}

// The heartbeat has passed packets that the input still holds, and that the next epoch gets. A cut retracts it.
EpochCut FeedStamper::cut_epoch(Instant now, Duration step) {
  const Instant end_time = std::max(last_arrival_time_, now - get_delay() * 3 / 4);
  update_feed(now);
  return {.epoch = epoch_.get_id(),
          .end = epoch_.get_published_end(),
          .timestamp = epoch_.get_timestamp(end_time),
          .successor_start = epoch_.get_timestamp(end_time) + step,
          .takeover_time = epoch_.get_timestamp(now) + step};
}

bool FeedStamper::skip_rtp_sequences(Instant now, uint16_t count) {
  if (!can_end_epoch(now) || !drain_ahead_packets(now)) return false;
  start_epoch(now, get_rtp_position(epoch_.get_id(), epoch_.get_published_end() + count), epoch_.get_clock_offset(),
              EpochJoin::kExact, cut_epoch(now, 0s));
  return true;
}

// The previous epoch is repaired until its last slot, so subscribers miss nothing.
void FeedStamper::step_clock(Instant now, Duration step) {
  spdlog::warn("timestamps of feed {} are corrected by {:+.3f} s, in a new epoch", options_.feed, to_seconds(step));
  std::optional<EpochCut> cut;
  if (publication_->are_timestamps_final) {
    cut = cut_epoch(now, step);
  } else {
    // Nothing has left the host. The saver corrects the spooled packets, and those in memory must not air.
    for (auto& [id, record] : publication_->epochs) record.timestamp_correction += step;
    // Replay omits a packet that did not air if another epoch aired at its timestamp.
    if (epoch_.get_first_arrival_time() != kLongAgo) last_arrival_time_ += 1ns;
    feed_ = Feed(options_.feed, feed_.get_parameters());
  }
  start_epoch(now, get_rtp_position(epoch_.get_id(), epoch_.get_published_end()), epoch_.get_clock_offset() + step,
              EpochJoin::kExact, cut);
}

// The heartbeats since the last packet have claimed that the encoder was silent, and no sequence number is left for a
// gap. A cut retracts them, so that subscribers report a lost signal and a new epoch.
void FeedStamper::end_epoch_at_overflow(Instant now, Instant resume_time) {
  // Unlike the other changes of the epoch, this one cannot wait until the previous epoch is repaired.
  const bool can_end = can_end_epoch(now) || (epoch_limiter_.permits_change(now) &&
                                              can_end_epoch(now, 2 + PublishRequest::kMaxEarlierEpochCount));
  if (epoch_.get_first_arrival_time() == kLongAgo || !can_end) return;
  spdlog::warn("{:.3f} s of the input of feed {} overflowed the receive buffer; it continues in a new epoch",
               to_seconds(resume_time - last_arrival_time_), options_.feed);
  update_feed(now);
  const EpochCut cut{.epoch = epoch_.get_id(),
                     .end = epoch_.get_published_end(),
                     .timestamp = epoch_.get_timestamp(last_arrival_time_),
                     .successor_start = epoch_.get_timestamp(resume_time - 1ns),
                     .takeover_time = epoch_.get_timestamp(now)};
  start_epoch(now, get_rtp_position(cut.epoch, cut.end), epoch_.get_clock_offset(), EpochJoin::kNewStream, cut);
}

void FeedStamper::discard_superseded_packets(Instant time) {
  if (time <= live_start_time_) return;
  live_start_time_ = time;
  const PacketRing& ring = feed_.find_epoch(epoch_.get_id())->get_ring();
  if (last_arrival_time_ < time) {
    linker_.skip_packets(epoch_.get_published_end());
  } else if (const Packet* const last = ring.find_last_before(epoch_.get_timestamp(time))) {
    linker_.skip_packets(last->get_header().sequence + 1);
  } else if (epoch_.get_first_arrival_time() < time) {
    linker_.skip_packets(ring.get_span().begin);  // Those around `time` have expired.
  }
  for (const auto& epoch : feed_.get_epochs()) epoch->discard_before(to_timestamp(*epoch, time));
}

void FeedStamper::record_air_time(Instant first_time, Instant last_time) {
  const Instant begin = std::max(first_time - feed_.get_parameters().delay, live_start_time_);
  const WallTime not_before = identity_.get().grant.not_before;
  for (const auto& epoch : feed_.get_epochs()) {
    publication_->epochs[epoch->get_id()].air_time.add(std::max(to_timestamp(*epoch, begin), not_before),
                                                       to_timestamp(*epoch, last_time));
  }
}

}  // namespace feedrelay
