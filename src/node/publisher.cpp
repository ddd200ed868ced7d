#include "node/publisher.h"

#include <algorithm>

#include "node/publisher_session.h"

namespace feedrelay {
namespace {

constexpr FeedParameters kDefaultParameters{2500ms, DataRate::from_mbps(100)};
// After one ingest has accepted, another one has this long to report a rival that the first cannot hear.
constexpr Duration kSecondOpinionTimeout = 200ms;
constexpr Duration kUnreachableTimeout = 1500ms;
constexpr Duration kReviewInterval = 20ms;

}  // namespace

class Publisher::State final : public FeedProvider {
 public:
  State(const Environment& environment, PublisherOptions options)
      : environment_(environment),
        options_(std::move(options)),
        random_(environment.seed),
        feed_(options_.feed, kDefaultParameters),
        info_{.id = make_epoch_id(options_.feed, random_.draw_bits()),
              .first_sequence = options_.first_sequence,
              .published_end = options_.first_sequence,
              .clock_offset = environment.get_wall_time(Instant{}).time_since_epoch()},
        endpoint_(environment),
        scheduler_(*this, random_.draw_bits()) {
    for (const NodeContact& ingest : options_.ingests) {
      sessions_.push_back(
          std::make_unique<PublisherSession>(endpoint_, scheduler_, ingest, PublishRequest{options_.feed, info_.id}));
    }
    update_epoch(environment.start_time);
  }

  Result<PacketHeader> publish(Instant now, Instant arrival_time, Bytes payload, bool is_keyframe) {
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

    last_timestamp_ = std::max(last_timestamp_, environment_.get_wall_time(std::min(arrival_time, now)));
    const PacketHeader header{info_.id, info_.published_end, last_timestamp_, is_keyframe};
    if (get_key_generation(header.timestamp) >= key_end_) update_epoch(now);
    ++info_.published_end;
    // Without a key the packet's slot has passed. It keeps its sequence number, for the archives.
    if (const MediaKey* key = get_epoch().find_key(header.timestamp)) {
      new_packets_.add_sealed(header, payload, *key);
    }
    return header;
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
    insert_new_packets(now);
    update_epoch(now);
    endpoint_.receive(now, route, datagrams);
    if (!is_accepted_) review_time_ = now;
  }

  Instant poll(Instant now) {
    insert_new_packets(now);
    update_epoch(now);
    Instant deadline = endpoint_.poll(now);
    if (now >= review_time_) {
      review_time_ = align_deadline(now + (is_accepted_ ? 5 : 1) * kReviewInterval, kReviewInterval);
      for (const auto& session : sessions_)
        review_time_ = std::min(review_time_, session->poll(now, feed_.get_parameters().delay));
      review_replies(now);
      feed_.expire(now);
      deadline = endpoint_.poll(now);
    }
    // A frame usually wakes the publisher before the review is overdue.
    return std::min({deadline, review_time_ + (is_accepted_ ? kReviewInterval : 0ms), scheduler_.poll(now)});
  }

  const Epoch& get_epoch() const { return *feed_.get_epochs().front(); }
  const Feed& get_feed() const { return feed_; }
  Instant get_drain_time() const {
    return info_.published_end > info_.first_sequence ? get_epoch().get_slot(last_timestamp_) : kLongAgo;
  }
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
  Feed* open_feed(Instant /*now*/, const std::string& name) override {
    return is_accepted_ && name == feed_.get_name() ? &feed_ : nullptr;
  }
  void set_demand(Instant /*now*/, Feed& feed, const Demand& demand) override { feed.demand = demand; }
  void close_feed(Instant /*now*/, Feed& feed) override { feed.demand = {}; }

  void insert_new_packets(Instant now) {
    for (const PacketRef& packet : new_packets_.finish_packets()) feed_.insert(now, *packet);
    new_packets_.clear();
  }

  // Advances the heartbeat, and generates keys one period ahead so that they reach subscribers before they are needed.
  void update_epoch(Instant now) {
    const WallTime wall_time = environment_.get_wall_time(now);
    const bool is_heartbeat_final = scheduler_.is_draining() && info_.heartbeat > last_timestamp_;
    if (!is_heartbeat_final) info_.heartbeat = wall_time;
    key_end_ = std::max(key_end_, get_key_generation(wall_time - feed_.get_parameters().delay));
    for (; key_end_ <= get_key_generation(wall_time) + 1; ++key_end_)
      info_.keys.push_back({key_end_, MediaKey::generate()});
    const HostClock host_clock = environment_.get_host_clock(now);
    info_.clock_error = host_clock.max_error + std::chrono::abs(host_clock.offset - info_.clock_offset);
    feed_.merge_epoch(now, info_, false);
    info_.keys.clear();
  }

  void review_replies(Instant now) {
    std::optional<PublishReply> acceptance;
    std::optional<Verdict> refusal;
    bool is_awaiting_reply = false;
    bool has_unrefusing_ingest = false;
    for (const auto& session : sessions_) {
      const std::optional<PublishReply> reply = session->get_reply();
      const Decision decision = reply ? reply->verdict.decision : Decision::kQueued;
      if (decision == Decision::kAccepted) acceptance = reply;
      if (decision == Decision::kRefused) refusal = reply->verdict;
      is_awaiting_reply |= !reply;
      has_unrefusing_ingest |= decision != Decision::kRefused && session->is_connected();
      // A queued request waits to see whether a rival is alive.
      if (reply && decision == Decision::kQueued && !is_accepted_) return;
    }
    // Any ingest can keep a rival out. Other refusals may come from an ingest that has yet to reload its configuration.
    const bool is_rival = refusal && refusal->reason == "feed_in_use";
    if (refusal && (is_accepted_ ? !has_unrefusing_ingest : is_rival || !has_unrefusing_ingest)) {
      report_verdict(now, *refusal);
      if (refusal->is_final_refusal()) close();
    } else if (acceptance) {
      first_acceptance_time_ = std::min(first_acceptance_time_, now);
      if (!is_accepted_ && is_awaiting_reply && now - first_acceptance_time_ < kSecondOpinionTimeout) return;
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
  EpochInfo info_;
  uint64_t key_end_ = 0;
  WallTime last_timestamp_;
  TokenBucket input_bucket_;
  PacketBuilder new_packets_;  // Published, but not in `feed_` yet.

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

Result<PacketHeader> Publisher::publish(Instant now, Instant arrival_time, Bytes payload, bool is_keyframe) {
  return state_->publish(now, arrival_time, payload, is_keyframe);
}
EpochId Publisher::get_epoch() const { return state_->get_epoch().get_id(); }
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
