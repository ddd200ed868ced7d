#include "lab/run/synthetic_publisher.h"

#include "archive/save/directories.h"
#include "archive/save/saver.h"
#include "core/wire/packet_memory.h"
#include "lab/check/encoder_tap.h"
#include "lab/check/synthetic_source.h"
#include "lab/run/publisher_channel.h"
#include "operations/admin/credential_files.h"
#include "platform/host_environment.h"
#include "platform/udp_network.h"
#include "roles/protocol/publish_messages.h"
#include "roles/publisher/publisher.h"

namespace feedrelay::lab {
namespace {

// Until time zero is set, the publisher looks at the scenario clock this often.
constexpr Duration kStartPollInterval = 50ms;
// A longer delay means that the process was paused, and its encoder has discarded the frames.
constexpr Duration kMaxFrameLag = 200ms;

class SyntheticPublisher {
 public:
  SyntheticPublisher(const Plan& plan, size_t publisher_index, PublicationMemory& shared, const Profile& profile,
                     UdpNetwork& network)
      : plan_(plan),
        publisher_index_(publisher_index),
        feed_index_(plan.get_publisher_feed(publisher_index)),
        clock_(shared.clock),
        record_(shared.record.get_feed(feed_index_)),
        profile_(profile),
        environment_(create_host_environment(network, Credentials::load(profile.credentials).value())),
        publisher_(environment_, {.feed = plan.feeds[feed_index_].name,
                                  .ingests = profile.ingests,
                                  .first_sequence = plan.feeds[feed_index_].start_sequence,
                                  .on_verdict = [this](Instant, const Verdict& verdict) { handle_verdict(verdict); },
                                  .publication = publication_,
                                  .is_standby = publisher_index != feed_index_,
                                  .on_published = std::bind_front(&SyntheticPublisher::record_packet, this)}),
        hosted_publisher_(loop_, network, publisher_),
        frame_timer_(
            loop_, [this](Instant now) { return tap_ ? read_tap(now) : publish_due_frame(now); }, kLongAgo) {
    if (plan.has_standbys()) {
      tap_.emplace(plan, publisher_index, shared.record, clock_.read_time());
    } else {
      source_.emplace(plan, feed_index_, record_, publisher_.get_epoch(), std::max(Duration{}, clock_.read_time()));
    }
  }

  Result<> start_saving(const std::string& spool_directory) {
    const std::string& feed = plan_.feeds[feed_index_].name;
    auto spool = open_spool_disk(spool_directory, profile_.credentials.trust_anchor, feed);
    if (!spool) return tl::unexpected(spool.error());
    auto network = UdpNetwork::open_client();
    if (!network) return tl::unexpected(network.error());
    saver_network_ = std::move(*network);
    const auto on_saved = [this](Instant, EpochId epoch, SequenceRange range) {
      send_notice({.kind = PublisherNotice::Kind::kSaved, .epoch = epoch, .range = range});
    };
    saver_.emplace(create_host_environment(*saver_network_, environment_.credentials),
                   SaverOptions{.feed = feed,
                                .archives = profile_.archives,
                                .on_saved = on_saved,
                                .publication = publication_,
                                .ingest_count = profile_.ingests.size()},
                   std::move(*spool));
    hosted_saver_.emplace(loop_, *saver_network_, *saver_);
    return {};
  }

  Result<> run() {
    loop_.run();
    return result_;
  }

 private:
  Instant publish_due_frame(Instant now) {
    const Duration time = clock_.to_scenario_time(now);
    source_->skip_frames(std::min(time - kMaxFrameLag, plan_.scenario.duration));
    if (source_->get_next_frame_time() <= time) {
      // A step of the wall clock starts an epoch.
      if (record_.find_epoch(publisher_.get_epoch()) == nullptr)
        record_.begin_epoch(publisher_.get_epoch(), plan_.feeds[feed_index_].start_sequence);
      source_->emit_frame(time, publisher_.get_timestamp(now), [&](Bytes payload, bool is_keyframe) {
        add_input(now, {now, payload, is_keyframe});
      });
    }
    return now + std::min(source_->get_next_frame_time() - time, kStartPollInterval);
  }

  Instant read_tap(Instant now) {
    const Duration time = clock_.to_scenario_time(now);
    tap_->read_packets(time, [&](Bytes payload, bool is_keyframe, Duration age, bool follows_overflow) {
      add_input(now, {now - age, payload, is_keyframe, true, follows_overflow});
    });
    return now + std::min(tap_->get_next_time() - time, kStartPollInterval);
  }

  void add_input(Instant now, const PublisherInput& input) {
    if (const Result<> added = publisher_.add_input(now, input); !added) stop_with_error(added.error());
  }

  void record_packet(Instant now, const PacketHeader& header, Bytes payload) {
    if (tap_)
      tap_->record_stamp(header, payload,
                         clock_.to_scenario_time(now) - (publisher_.get_timestamp(now) - header.timestamp));
    if (saver_) saver_->add_packet(now, header, payload);
  }

  void handle_verdict(const Verdict& verdict) {
    if (verdict.decision == Decision::kAccepted || is_standby(verdict))
      send_notice({.kind = PublisherNotice::Kind::kAccepted});
    if (verdict.is_final_refusal()) stop_with_error({"the feed was refused: " + verdict.reason});
  }

  void send_notice(PublisherNotice notice) const {
    notice.publisher_index = publisher_index_;
    notice.feed_index = feed_index_;
    notice.time = clock_.read_time();
    FEEDRELAY_CHECK(write(STDOUT_FILENO, &notice, sizeof notice) == sizeof notice);
  }

  void stop_with_error(const Error& error) {
    result_ = tl::unexpected(error);
    loop_.stop();
  }

  const Plan& plan_;
  size_t publisher_index_;
  size_t feed_index_;
  const ScenarioClock& clock_;
  FeedRecord& record_;
  const Profile& profile_;
  EventLoop loop_;
  Environment environment_;
  std::shared_ptr<PublicationState> publication_ =
      plan_.has_standbys() ? std::make_shared<PublicationState>() : nullptr;
  Publisher publisher_;
  HostedNode hosted_publisher_;
  std::unique_ptr<UdpNetwork> saver_network_;
  std::optional<Saver> saver_;
  std::optional<HostedNode> hosted_saver_;
  // With a standby the second is set, and otherwise the first.
  std::optional<SyntheticSource> source_;
  std::optional<EncoderTap> tap_;
  Timer frame_timer_;
  Result<> result_;
};

}  // namespace

Result<> run_synthetic_publisher(const SyntheticPublisherOptions& options) {
  Result<Scenario> scenario = load_scenario(options.scenario_path);
  if (!scenario) return tl::unexpected(scenario.error());
  scenario->seed = options.seed;
  const Plan plan = make_plan(*scenario);
  const Result<Profile> profile = load_profile(options.profile_path);
  if (!profile) return tl::unexpected(profile.error());
  const auto network = UdpNetwork::open_client();
  if (!network) return tl::unexpected(network.error());

  reserve_packet_memory(plan.feeds[plan.get_publisher_feed(options.publisher_index)].bitrate, plan.scenario.delay);
  const SharedMemory memory{FileDescriptor(options.memory_descriptor)};
  PublicationMemory shared(plan, memory);
  SyntheticPublisher publisher(plan, options.publisher_index, shared, *profile, **network);
  const Result<> saving = profile->archives.empty() ? Result<>() : publisher.start_saving(options.spool_directory);
  return saving.and_then([&] { return publisher.run(); });
}

}  // namespace feedrelay::lab
