#include "app/cli/publish_session.h"

#include <spdlog/spdlog.h>

#include "app/cli/process_setup.h"
#include "archive/save/directories.h"
#include "archive/storage/device_id.h"
#include "media/rtp/rtp_step.h"
#include "operations/monitoring/node_monitor.h"
#include "operations/monitoring/resource_report.h"
#include "operations/monitoring/uplink_report.h"
#include "platform/clock.h"
#include "platform/real_time_priority.h"
#include "platform/signal_watcher.h"
#include "roles/protocol/publish_messages.h"

namespace feedrelay {
namespace {

// timeout(1) signals its child and then the child's process group. That is one request.
constexpr Duration kMinSignalInterval = 100ms;
// After a signal, saving gets this long. After the end of a file, it goes on until it has made no progress this long.
constexpr Duration kSavingTimeout = 5s;
// Then a pipe is read although the feed is not accepted. Its buffer of 1 MiB holds this much at 40 Mbit/s.
constexpr Duration kAcceptanceTimeout = 200ms;
// A publisher that reaches no ingest puts its end into two offers to the archives before it exits.
constexpr Duration kEndOfferDuration = 600ms;
// Bridges lost replies and a short stall of the ingests.
constexpr Duration kPredecessorStoppingMemory = 1500ms;
constexpr Duration kDrainCheckInterval = 20ms;
constexpr Duration kRejectionLogInterval = 5s;
constexpr size_t kEthernetMtuBytes = 1500;
constexpr size_t kMaxUnsplitPayloadBytes = kEthernetMtuBytes - kMediaOverheadBytes;

// Returns false if the spool may lack some of them.
bool report_unsaved_packets(const SaverStatus& status) {
  if (status.unsaved_packets == 0) return true;
  const uint64_t unspooled_count = status.unspooled_packets + status.unwritten_packets;
  if (unspooled_count == 0) {
    spdlog::warn("{} packets are not saved yet; the next publisher of this feed with this spool directory saves them",
                 status.unsaved_packets);
    return true;
  }
  spdlog::error(
      "{} packets are not saved, and up to {} of them are lost because the spool could not take them; the next "
      "publisher of this feed with this spool directory saves the others",
      status.unsaved_packets, std::min(status.unsaved_packets, unspooled_count));
  return false;
}

void write_link_problems(std::span<const LinkStatus> links, std::span<const std::string> interfaces,
                         StatusReport& report) {
  write_uplink_status(links, interfaces, report);
  if (std::ranges::none_of(links, &LinkStatus::is_healthy)) report.add_problem("no link to an ingest is healthy");
}

void write_input_status(const InputGroupStatus& status, const StatusSection& section, StatusReport& report) {
  section.add_counter("switches", "Changes between the main and the backup encoder.", status.switch_count);
  if (status.leg_skew)
    section.add_gauge("leg_skew_seconds", "How much later leg 1 is than leg 0.", to_seconds(*status.leg_skew));
  for (size_t index = 0; index < status.inputs.size(); ++index) {
    const InputState state = status.inputs[index].state;
    const StatusSection item = section.add_item("source", std::to_string(index));
    item.add_state("state", "What the input receives.", get_state_name(state));
    item.add_flag("active", "Whether the input is on the air, or is merged.", status.inputs[index].is_active);
    for (size_t indicator = 0; indicator < kTsIndicatorNames.size(); ++indicator) {
      item.add_item("indicator", std::string(kTsIndicatorNames[indicator]))
          .add_counter("errors", "First-priority errors of ETSI TR 101 290.",
                       status.inputs[index].ts_errors[indicator]);
    }
    if (state != InputState::kHealthy)
      report.add_problem(fmt::format("input {} has no content: {}", index, get_state_name(state)));
  }
}

}  // namespace

PublishSession::PublishSession(ClientSetup& setup, const InputGroupOptions& inputs, ClientNetwork& network,
                               bool starts_as_standby)
    : setup_(setup),
      network_(network.get_udp_network()),
      inputs_(inputs, setup.events,
              {[this](Instant now, const Result<>& result) { handle_input_end(now, result); },
               [this](Instant now, size_t size) { reject_oversized_packet(now, size); }}),
      open_result_(inputs_.open_inputs(loop_)),
      publisher_(network.create_environment(setup.credentials),
                 {.feed = setup.feed,
                  .ingests = setup.profile.ingests,
                  .on_verdict = [this](Instant, const Verdict& verdict) { handle_verdict(verdict); },
                  .publication = publication_,
                  .is_standby = starts_as_standby,
                  .on_published = std::bind_front(&PublishSession::save_packet, this),
                  .continues_rtp_sequence = true,
                  .on_write_ahead = std::bind_front(&PublishSession::write_packet_ahead, this),
                  .on_tentative_packet = std::bind_front(&PublishSession::write_tentative_packet, this),
                  .input_queries = {.get_delay = [this] { return inputs_.get_receive_delay(); },
                                    .get_unread_time = [this] { return inputs_.get_unread_time(); }},
                  .airs_whole_input =
                      std::ranges::count(inputs.urls, Scheme::kFile, &Url::scheme) == std::ssize(inputs.urls)}),
      input_start_timer_(loop_, [this](Instant now) { return start_unaccepted_input(now); }),
      drain_timer_(loop_, [this](Instant now) { return check_drain(now); }) {}

Result<> PublishSession::start_saving(ClientNetwork& network, const std::filesystem::path& spool_root,
                                      uint64_t max_spool_bytes) {
  const std::string& trust_anchor = setup_.profile.credentials.trust_anchor;
  Result<std::unique_ptr<Disk>> spool = open_spool_disk(spool_root, trust_anchor, setup_.feed);
  if (!spool) return tl::unexpected(spool.error());
  const auto on_saved = [this](Instant now, EpochId epoch, SequenceRange range) {
    save_time_ = now;
    setup_.events.write_event("saved", describe_range(epoch, range));
  };
  const auto on_alarm = [this](Instant, const Alarm& alarm, bool is_raised) {
    setup_.events.write_event(is_raised ? "alarm" : "alarm_cleared", {{"name", alarm.name}, {"reason", alarm.message}});
  };
  const std::vector<std::filesystem::path> directories =
      list_spool_directories(spool_root, trust_anchor, setup_.feed).value();
  const auto read_ids = [path = directories.front().parent_path()] { return read_disk_ids(path).value_or(DiskIds{}); };
  saver_.emplace(network.create_environment(setup_.credentials),
                 SaverOptions{setup_.feed, setup_.profile.archives, max_spool_bytes, on_saved, on_alarm, publication_,
                              setup_.profile.ingests.size(), read_ids},
                 std::move(*spool));
  spool_root_ = spool_root;
  saver_network_ = &network.get_udp_network();
  input_start_timer_.set_deadline(read_monotonic_clock() + kAcceptanceTimeout);

  const auto post_saved = [this, on_saved](Instant, EpochId epoch, SequenceRange range) {
    loop_.post([=](Instant now) { on_saved(now, epoch, range); });
  };
  publication_->monotonic_clock_id = read_monotonic_clock_id();
  publication_->read_clock_lead = read_monotonic_clock_lead;
  // A copy, because it runs on another thread and collects the archives' clocks by itself.
  const auto clock_state = std::make_shared<PublicationState>(PublicationState{
      .monotonic_clock_id = publication_->monotonic_clock_id, .read_clock_lead = read_monotonic_clock_lead});
  abandoned_spool_saver_.emplace(directories, setup_.credentials, setup_.interfaces,
                                 SaverOptions{setup_.feed,
                                              setup_.profile.archives,
                                              max_spool_bytes,
                                              post_saved,
                                              {},
                                              clock_state,
                                              setup_.profile.ingests.size()});
  return {};
}

ExitStatus PublishSession::run() {
  // Before the nodes' pollers, so that they send in the same iteration what it publishes.
  const Poller input_poller(loop_, [this](Instant now) { return publish_packets(now); });
  const HostedNode hosted_publisher(loop_, network_, publisher_);
  std::optional<HostedNode> hosted_saver;
  if (saver_) hosted_saver.emplace(loop_, *saver_network_, *saver_);
  const SignalWatcher signals(loop_, list_stop_signals({SIGHUP, SIGUSR1, SIGUSR2}),
                              [this](Instant now, int number) { handle_signal(now, number); });
  NodeMonitor monitor;
  monitor.add_worker(loop_, network_, [this](Instant now) { return publisher_.get_status(now); });
  const Sampler<Sample> sampler(loop_, [this](Instant now) { return take_sample(now); });
  const auto admin_server = AdminServer::start(
      {setup_.admin_address, setup_.feed, "publisher", [&](StatusReport& report) {
         monitor.write_status(report);
         write_link_problems(monitor.get_sample().status.links, setup_.interfaces, report);
         write_status(*sampler.get_latest(), report);
         write_certificate_status(AmendedIdentity(setup_.credentials).get(), read_wall_clock(), report);
         write_revocation_status(setup_.credentials.get_revocations(), read_wall_clock(), report);
         if (!spool_root_.empty()) write_disk_status(spool_root_, report);
       }});
  if (!admin_server) return report_setup_failure(admin_server.error());
  loop_.run();
  const ExitStatus status = finish();
  schedule_exit(kSavingTimeout, static_cast<int>(status));  // What follows waits for the spool's disk, which may hang.
  abandoned_spool_saver_.reset();
  loop_.run_once(kLongAgo);  // Writes its last events.
  if (saver_) saver_->close();
  return status;
}

void PublishSession::handle_input_end(Instant now, const Result<>& result) {
  input_result_ = result;
  spdlog::info("the input has ended");
  end_input(now);
}

void PublishSession::write_status(const Sample& sample, StatusReport& report) const {
  const StatusSection input = report.get_root().add_section("input");
  input.add_counter("published_packets", "Input packets that were published.", sample.published_packets);
  input.add_counter("keyframes", "Published packets at which a subscription can start.", sample.keyframes);
  input.add_counter("rejected_packets", "Input packets that were too large or too fast.", sample.rejected_packets);
  input.add_counter("lost_packets", "Packets lost between the encoder and the publisher.",
                    sample.inputs.losses.lost_packets);
  input.add_counter("unknown_losses", "Interruptions of the input in which any number of packets may be lost.",
                    sample.inputs.losses.unknown_losses);
  input.add_counter("discarded_packets", "Packets of a second sender, invalid ones, and those that the kernel dropped.",
                    sample.inputs.losses.discarded_packets);
  write_input_status(sample.inputs, input, report);
  const auto idle_input_count = std::ranges::count_if(
      sample.inputs.inputs, [](const auto& status) { return status.state != InputState::kHealthy; });
  // An active publisher also reports that its feed does not flow.
  input.add_item("feed", setup_.feed)
      .add_gauge("idle_problems", "Problems that /health is expected to list if the feed is off air.",
                 static_cast<double>(idle_input_count + (is_standby(sample.verdict) ? 0 : 1)));
  report.get_root().add_flag("standby", "Whether the publisher waits beside the active one.",
                             is_standby(sample.verdict));
  if (sample.verdict.decision != Decision::kAccepted && !is_standby(sample.verdict)) {
    report.add_problem(fmt::format("the feed is not accepted: {}", sample.verdict.reason));
  }
  if (!sample.saving) return;
  const StatusSection saving = report.get_root().add_section("saving");
  saving.add_counter("saved_packets", "Packets that two archives have synced.", sample.saving->saved_packets);
  saving.add_counter("unspooled_packets", "Packets that the spool could not take.", sample.saving->unspooled_packets);
  saving.add_counter("discarded_granted_packets", "Packets that precede the grant only by this host's clock.",
                     sample.saving->discarded_granted_packets);
  saving.add_gauge("unsaved_packets", "Packets not saved yet.", static_cast<double>(sample.saving->unsaved_packets));
  saving.add_gauge("spool_bytes", "The spool's size.", static_cast<double>(sample.saving->spool_bytes));
  saving.add_gauge("lag_seconds", "The age of the oldest unsaved packet.", to_seconds(sample.saving->save_lag));
  saving.add_gauge("reachable_archives", "Archives that answer.",
                   static_cast<double>(sample.saving->reachable_archives));
  for (const Alarm& alarm : sample.saving->alarms) report.add_problem(alarm.message);
}

PublishSession::Sample PublishSession::take_sample(Instant now) const {
  Sample sample = sample_;
  sample.inputs = inputs_.get_status();
  if (saver_) sample.saving = saver_->get_status(now);
  return sample;
}

void PublishSession::handle_verdict(const Verdict& verdict) {
  sample_.verdict = verdict;
  if (is_standby(verdict)) {
    spdlog::info("this publisher is the standby of feed \"{}\"", setup_.feed);
    setup_.events.write_event("queued", {{"reason", verdict.reason}});
  } else {
    setup_.events.write_verdict(setup_.feed, verdict);
  }
  if (verdict.decision == Decision::kAccepted) request_real_time_priority();
  is_refused_ |= verdict.is_final_refusal() && !has_signal_arrived_;
  // Not at once: this runs inside a call on the publisher.
  if (verdict.is_final_refusal()) loop_.post([this](Instant now) { end_input(now); });
  const bool is_ready = verdict.decision == Decision::kAccepted || is_standby(verdict);
  if (!is_ready || std::exchange(was_accepted_, true) || !inputs_.is_open()) return;
  inputs_.start(publisher_.get_bitrate());
  setup_.events.write_event("ready", {{"epoch", static_cast<uint64_t>(publisher_.get_epoch())}});
}

Instant PublishSession::start_unaccepted_input(Instant now) {
  // Input that arrives before the predecessor's end does not air, and a pipe can keep it until then.
  if (publisher_.is_predecessor_stopping()) predecessor_stopping_time_ = now;
  if (now - predecessor_stopping_time_ < kPredecessorStoppingMemory) return now + kDrainCheckInterval;
  if (!was_accepted_ && !end_time_) inputs_.start_before_acceptance(publisher_.get_bitrate());
  return kNever;
}

void PublishSession::handle_signal(Instant now, int signal_number) {
  if (signal_number == SIGUSR1 || signal_number == SIGUSR2)
    return inputs_.select_input(signal_number == SIGUSR1 ? 0 : 1);
  if (signal_number == SIGHUP) return spdlog::info("SIGHUP has no effect: a publisher reads its profile at the start");
  if (now < signal_time_ + kMinSignalInterval) return;
  signal_time_ = now;
  if (std::exchange(has_signal_arrived_, true)) return loop_.stop();
  spdlog::info("stopping once the published packets are delivered; a second signal stops at once");
  end_input(now + inputs_.get_receive_delay());
}

void PublishSession::end_input(Instant end_time) {
  if (!end_time_) end_time_ = end_time;
  publisher_.announce_stop();
  drain_timer_.set_deadline(kLongAgo);
}

Instant PublishSession::publish_packets(Instant now) {
  const Instant deadline =
      inputs_.take_packets(now, publisher_.get_delay(), now >= end_time_.value_or(kNever), marked_packets_);
  if (is_publisher_finished_) marked_packets_.clear();
  publisher_.set_content_time(inputs_.get_content_time());
  for (const InputPacket& packet : marked_packets_) {
    if (packet.payload.size() > kMaxUnsplitPayloadBytes) warn_of_splitting(packet.payload.size());
    const bool is_content = packet.arrival_time <= inputs_.get_content_time();
    const Result<> added = publisher_.add_input(
        now, {packet.arrival_time, packet.payload, packet.is_keyframe, is_content, packet.follows_overflow,
              packet.follows_encoder_switch, get_rtp_step(last_rtp_header_, packet)});
    last_rtp_header_ = packet.rtp;
    if (!added) reject_packet(now, added.error().message);
  }
  marked_packets_.clear();
  if (saver_) {
    write_held_packets(now);
    for (const auto& [packet, output_time] : inputs_.list_undecided_packets(now))
      saver_->add_undecided_packet(output_time, packet->payload, packet->is_keyframe);
  }
  return std::min(deadline, report_rejections(now));
}

void PublishSession::write_held_packets(Instant now) {
  while (const std::optional<HeldPacket> held = inputs_.reserve_held_packet(publisher_.get_written_ahead_count())) {
    const InputPacket& packet = *held->packet;
    if (publisher_.get_written_ahead_count() == 0) ahead_rtp_header_ = last_rtp_header_;
    const PublisherInput input{packet.arrival_time,
                               packet.payload,
                               packet.is_keyframe,
                               true,
                               packet.follows_overflow,
                               packet.follows_encoder_switch,
                               get_rtp_step(ahead_rtp_header_, packet)};
    if (!publisher_.write_ahead(now, input, held->is_keyframe_final)) return;
    ahead_rtp_header_ = packet.rtp;
  }
}

void PublishSession::write_packet_ahead(const PacketHeader& header, Bytes payload, bool is_keyframe_final) {
  if (saver_) saver_->write_ahead(header, payload, is_keyframe_final);
}

void PublishSession::write_tentative_packet(const PacketHeader& header, Bytes payload) {
  if (saver_) saver_->add_tentative_packet(header, payload);
}

void PublishSession::save_packet(Instant now, const PacketHeader& header, Bytes payload) {
  ++sample_.published_packets;
  sample_.keyframes += header.is_keyframe ? 1 : 0;
  if (saver_) saver_->add_packet(now, header, payload);
}

void PublishSession::warn_of_splitting(size_t payload_size) {
  if (std::exchange(has_warned_of_splitting_, true)) return;
  const std::string message = fmt::format(
      "an input packet has {} bytes; above {} it exceeds an MTU of {} and travels as two datagrams, which doubles the "
      "effect of loss and costs CPU time; set the encoder's packet size to {} (ffmpeg: udp://HOST:PORT?pkt_size={})",
      payload_size, kMaxUnsplitPayloadBytes, kEthernetMtuBytes, kTsDatagramBytes, kTsDatagramBytes);
  spdlog::warn("{}", message);
  setup_.events.write_event("input_exceeds_mtu", {{"reason", message}});
}

void PublishSession::reject_oversized_packet(Instant now, size_t payload_size) {
  reject_packet(now, fmt::format("it has {} bytes or more, and the limit is {}; set the encoder's packet size to {}",
                                 payload_size, kMaxPayloadBytes, kTsDatagramBytes));
}

void PublishSession::reject_packet(Instant now, const std::string& cause) {
  ++sample_.rejected_packets;
  unreported_rejection_ = cause;
  report_rejections(now);
}

// Returns the deadline of the next call.
Instant PublishSession::report_rejections(Instant now) {
  if (!unreported_rejection_) return kNever;
  if (now < next_rejection_log_time_) return next_rejection_log_time_;
  next_rejection_log_time_ = now + kRejectionLogInterval;
  const std::string cause = *std::exchange(unreported_rejection_, std::nullopt);
  spdlog::error("an input packet was not published ({} in total): {}", sample_.rejected_packets, cause);
  setup_.events.write_event("input_rejected", {{"reason", cause}, {"rejected_packets", sample_.rejected_packets}});
  return kNever;
}

Instant PublishSession::check_drain(Instant now) {
  // The input gets one interval to read what has arrived, and what its thread has posted gets another.
  if (inputs_.is_open()) {
    // The latency of an SRT connection no longer counts once it has ended and has been read.
    end_time_ = std::min(*end_time_, now + inputs_.get_receive_delay());
    if (now >= *end_time_ + kDrainCheckInterval) inputs_.close_inputs();
    return now + kDrainCheckInterval;
  }
  if (publisher_.has_paced_input() || publisher_.has_pending_claim()) {
    end_time_ = now;
    return now + kDrainCheckInterval;
  }
  if (!std::exchange(is_publisher_finished_, true)) {
    publisher_.finish(now, !input_result_);
    if (saver_) saver_->finish();
  }
  // An input that has ended before the acceptance can still meet its slots.
  const bool is_live = (was_accepted_ || !has_signal_arrived_) && !sample_.verdict.is_final_refusal();
  if (is_live && now < publisher_.get_drain_time()) return now + kDrainCheckInterval;
  const std::optional<UnairedInput>& unaired = publication_->unaired_input;
  if (saver_ && unaired && unaired->end_time && now < *unaired->end_time + kEndOfferDuration)
    return now + kDrainCheckInterval;
  if (!std::exchange(is_publisher_closed_, true)) {
    publisher_.close();
    if (!was_accepted_ && sample_.published_packets == 0) loop_.stop();
  }
  if (is_saving_finished(now)) loop_.stop();
  return now + kDrainCheckInterval;
}

bool PublishSession::is_saving_finished(Instant now) {
  if (!saver_ || saver_->is_drained()) return true;
  return now >= (has_signal_arrived_ ? *end_time_ : std::max(*end_time_, save_time_)) + kSavingTimeout;
}

ExitStatus PublishSession::finish() {
  inputs_.flush_reports();
  report_rejections(next_rejection_log_time_);
  const Sample sample = take_sample(read_monotonic_clock());
  spdlog::info("published {} packets; rejected {}", sample.published_packets, sample.rejected_packets);
  if (sample.published_packets > 0 && sample.keyframes == 0) {
    constexpr std::string_view kReason = "the input has ended before its first keyframe with a preceding PAT and PMT";
    spdlog::warn("no subscription could start, because {}", kReason);
    setup_.events.write_event("no_start_point", {{"reason", kReason}});
  }
  const bool is_recording_safe = !sample.saving || report_unsaved_packets(*sample.saving);
  const Result<> recorded = setup_.events.flush();
  if (!input_result_ || !recorded)
    return report_failure(ExitStatus::kFailure, input_result_ ? recorded.error() : input_result_.error());
  if (is_refused_) return ExitStatus::kRefused;
  if (has_signal_arrived_) return ExitStatus::kSuccess;
  if (sample.rejected_packets == 0) return is_recording_safe ? ExitStatus::kSuccess : ExitStatus::kFailure;
  return report_failure(ExitStatus::kFailure,
                        {fmt::format("{} packets of the input were not published", sample.rejected_packets)});
}

}  // namespace feedrelay
