#include "lab/simulate/publisher_process.h"

namespace feedrelay::lab {

PublisherProcess::PublisherProcess(World& world, size_t publisher_index)
    : Process(
          world.add_machine({Host::Kind::kPublisher, publisher_index}, fmt::format("publisher-{}", publisher_index))),
      world_(world),
      publisher_index_(publisher_index),
      feed_index_(world.plan.get_publisher_feed(publisher_index)),
      spool_(machine_.get_shard().draw_seed()) {}

void PublisherProcess::start() {
  kill_publisher();
  const PlannedFeed& feed = world_.plan.feeds[feed_index_];
  const Profile profile = make_profile(world_.plan, *world_.config, feed.region, feed.venue);
  socket_ = &machine_.open_socket();
  const Identity identity = world_.plan.make_venue_identity(feed.venue);
  environment_ = world_.make_environment(machine_, *socket_, identity);
  // The deadline monitor takes no epoch while shards run, so a step reaches only this publisher's successors.
  environment_.read_host_clock = [clock = environment_.get_host_clock(environment_.start_time)] { return clock; };
  const auto check_verdict = [this](Instant, const Verdict& verdict) {
    if (verdict.is_final_refusal()) machine_.add_failure("publisher_refused", verdict.reason);
    if (tap_ && verdict.decision == Decision::kAccepted)
      world_.record.get_feed(feed_index_)
          .add_acceptance(publisher_index_ == feed_index_ ? 0 : 1, publisher_->get_epoch());
  };
  if (world_.plan.has_standbys()) publication_ = std::make_shared<PublicationState>();
  publisher_ = std::make_unique<Publisher>(
      environment_, PublisherOptions{.feed = feed.name,
                                     .ingests = profile.ingests,
                                     .first_sequence = feed.start_sequence,
                                     .on_verdict = check_verdict,
                                     .publication = publication_,
                                     .is_standby = publisher_index_ != feed_index_,
                                     .on_published = std::bind_front(&PublisherProcess::record_packet, this)});
  socket_->attach_node(*publisher_);
  if (!profile.archives.empty()) start_saver(profile, identity);

  const Duration now = machine_.get_now();
  if (world_.plan.has_standbys()) {
    tap_.emplace(world_.plan, publisher_index_, world_.record, now);
    return schedule_frame();
  }
  world_.cluster.get_deadline_monitor().add_epoch(publisher_->get_epoch(), feed_index_,
                                                  environment_.start_wall_time - now);
  source_.emplace(world_.plan, feed_index_, world_.record.get_feed(feed_index_), publisher_->get_epoch(),
                  std::max(now, Duration{}));
  schedule_frame();
}

void PublisherProcess::start_saver(const Profile& profile, const Identity& identity) {
  const auto record_saved = [this](Instant, EpochId epoch, SequenceRange range) {
    const std::lock_guard lock(world_.archive_checker_mutex);
    world_.archive_checker.on_saved(machine_.get_now(), feed_index_, epoch, range);
  };
  saver_socket_ = &machine_.open_socket(0, socket_);
  saver_ = std::make_unique<Saver>(world_.make_environment(machine_, *saver_socket_, identity),
                                   SaverOptions{.feed = world_.plan.feeds[feed_index_].name,
                                                .archives = profile.archives,
                                                .on_saved = record_saved,
                                                .publication = publication_,
                                                .ingest_count = profile.ingests.size()},
                                   spool_.open_disk());
  saver_socket_->attach_node(*saver_);
}

void PublisherProcess::stop(const Event& event) {
  kill_publisher();
  spool_.apply_stop(event);
}

void PublisherProcess::kill_publisher() {
  frame_time_ = kForever;
  source_.reset();
  tap_.reset();
  saver_.reset();
  publisher_.reset();
  machine_.close_sockets();
}

void PublisherProcess::schedule_frame() {
  const Duration earliest = machine_.get_now() + (machine_.is_paused() ? kFrameInterval : 0ms);
  frame_time_ = tap_ ? std::max(tap_->get_next_time(), earliest) : source_->get_next_frame_time();
  machine_.get_shard().get_time().schedule(frame_time_, *this);
}

void PublisherProcess::record_packet(Instant now, const PacketHeader& header, Bytes payload) {
  if (tap_)
    tap_->record_stamp(header, payload, machine_.get_now() - (publisher_->get_timestamp(now) - header.timestamp));
  if (saver_) saver_->add_packet(now, header, payload);
}

void PublisherProcess::on_time() {
  const Duration time = machine_.get_now();
  // The event may belong to an instance that was killed.
  if (frame_time_ != time) return;
  if (machine_.is_paused()) {
    if (source_) source_->skip_frames(time + 1ns);
    return schedule_frame();
  }
  const Instant now = machine_.enter();
  const auto add_input = [&](Bytes payload, bool is_keyframe, Duration age = {}, bool follows_overflow = false) {
    socket_->get_cpu().charge(time, kPayload, 1);
    const Result<> added = publisher_->add_input(now, {now - age, payload, is_keyframe, true, follows_overflow});
    if (!added) machine_.add_failure("publish_error", added.error().message);
  };
  socket_->get_cpu().charge_wake_up(time);
  if (tap_) tap_->read_packets(time, add_input);
  if (source_) source_->emit_frame(time, publisher_->get_timestamp(now), add_input);
  socket_->request_poll();
  if (saver_) saver_socket_->request_poll();
  schedule_frame();
}

}  // namespace feedrelay::lab
