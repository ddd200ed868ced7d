// feedrelay replay: writes a part of a feed's recording to an output, or lists what is recorded.
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "app/cli/client_setup.h"
#include "app/cli/command.h"
#include "app/cli/option_checks.h"
#include "app/cli/process_setup.h"
#include "app/cli/replay_output.h"
#include "app/cli/replay_progress.h"
#include "app/cli/selection_options.h"
#include "archive/protocol/heap_tuning.h"
#include "archive/replay/replay_follower.h"
#include "media/endpoints/event_writer.h"
#include "operations/admin/credential_files.h"
#include "platform/client_network.h"
#include "platform/clock.h"
#include "platform/signal_watcher.h"

namespace feedrelay {
namespace {

constexpr uint64_t kMaxLoggedRanges = 20;
// With the usual delay of 2.5 s, it covers the 5 s in which a packet is saved, and its fetch.
constexpr Duration kDefaultFollowDistance = 8s;

struct ReplayArguments {
  std::string profile_path;
  std::string feed;
  std::string url;
  std::string events_path;
  std::vector<std::string> interfaces;
  SelectionArguments selection;
  bool starts_at_keyframe = false;
  bool is_listing_only = false;
  bool follows = false;
};

struct ReplaySetup {
  Credentials credentials;
  ReplayOptions options;
  EventWriter events;
  std::unique_ptr<ReplayOutput> output;  // Null for a listing.
  std::optional<FollowOptions> follow_options;
};

class ReplaySession final : private FollowListener {
 public:
  explicit ReplaySession(ReplaySetup& setup) : setup_(setup) {}

  ExitStatus run(ClientNetwork& network) {
    const SignalWatcher signals(loop_, list_interrupt_signals(), [this](Instant, int) {
      is_interrupted_ = true;
      loop_.stop();
    });
    if (setup_.output != nullptr) spdlog::info("replaying feed \"{}\"", setup_.options.selection.feed);
    if (setup_.follow_options) {
      follow_feed(network);
    } else {
      ReplayClient client(network.create_environment(setup_.credentials), setup_.options, *this);
      const HostedNode hosted(loop_, network.get_udp_network(), client);
      loop_.run();
    }
    if (setup_.output != nullptr && written_) written_ = setup_.output->finish([this] { return check_interrupted(); });
    progress_.clear_line();
    const ExitStatus status = report_outcome();
    const Result<> recorded = setup_.events.flush();
    return recorded ? status : report_failure(ExitStatus::kFailure, recorded.error());
  }

 private:
  void follow_feed(ClientNetwork& network) {
    ReplayFollower follower(network.create_environment(setup_.credentials), setup_.options, *setup_.follow_options,
                            *this);
    const HostedNode hosted(loop_, network.get_udp_network(), follower);
    const Poller output_poller(loop_, [this](Instant now) { return setup_.output->flush(now); });
    loop_.run();
    follower.stop(read_monotonic_clock());
    // Without --to, a signal is the only way to end, and leaves nothing short.
    is_stopped_ = !setup_.options.selection.to && std::exchange(is_interrupted_, false);
  }

  void on_distance(Duration distance) override {
    spdlog::info("following {:.1f} s behind the source", to_seconds(distance));
    setup_.events.write_event("following", {{"distance_ms", distance / 1ms}});
  }

  void on_lateness_changed(bool is_late) override {
    progress_.clear_line();
    spdlog::log(is_late ? spdlog::level::warn : spdlog::level::info, "{}",
                is_late ? "packets are late, and the replay catches up; an earlier --from gives it more time"
                        : "the replay is at its distance again");
    setup_.events.write_event(is_late ? "distance_exceeded" : "distance_restored");
  }

  void on_reachability_changed(bool has_archive) override {
    progress_.clear_line();
    spdlog::log(has_archive ? spdlog::level::info : spdlog::level::warn, "{} archive is reachable",
                has_archive ? "an" : "no");
    setup_.events.write_event(has_archive ? "archives_reachable" : "archives_unreachable");
  }

  bool check_interrupted() {
    loop_.run_once(kLongAgo);
    return is_interrupted_;
  }

  void on_listing(Instant now, const Listing& listing) override {
    uint64_t packet_count = 0;
    for (const RecordedEpoch& epoch : listing.epochs) packet_count += epoch.range.get_size();
    progress_.start(now, setup_.follow_options ? 0 : packet_count);
    for (const auto& [feed, epoch, latest_end_time] : listing.unconfirmed_epochs) {
      const std::string end_time = format_event_time(latest_end_time);
      spdlog::warn("no node could confirm the timestamps of epoch {} of feed {}; it may have ended as late as {}",
                   static_cast<uint64_t>(epoch), feed, end_time);
      setup_.events.write_event("time_unconfirmed",
                                {{"feed", feed}, {"epoch", static_cast<uint64_t>(epoch)}, {"latest_end", end_time}});
    }
    if (!setup_.options.is_listing_only) return;
    fmt::print("{}", format_epoch_table(listing.epochs));
    for (const RecordedEpoch& epoch : listing.epochs) {
      EventFields fields = describe_range(epoch.epoch, epoch.range);
      fields.update({{"feed", epoch.feed},
                     {"first_timestamp", format_event_time(epoch.first_timestamp)},
                     {"last_timestamp", format_event_time(epoch.last_timestamp)}});
      setup_.events.write_event("recording", fields);
      for (const SequenceRange& range : epoch.missing)
        setup_.events.write_event("gap", describe_range(epoch.epoch, range));
      for (const SequenceRange& range : epoch.withheld.get_ranges()) on_deletion_pending(epoch.epoch, range);
    }
  }

  Instant get_ready_time(Instant now, const PacketHeader& header) override {
    const Result<Instant> ready_time = setup_.output->get_ready_time(now, header);
    if (ready_time) return *ready_time;
    written_ = tl::unexpected(ready_time.error());
    loop_.stop();
    return kNever;
  }

  void on_source(const PacketHeader& header, const ReplaySource& source) override {
    EventFields fields = describe_packet(header);
    if (source.join) fields["join"] = get_join_name(*source.join);
    if (source.has_aired) fields["aired"] = *source.has_aired;
    setup_.events.write_event("started", fields);
  }

  void on_discontinuity(const PacketHeader& header) override {
    setup_.events.write_event("discontinuity", describe_packet(header));
  }

  void on_packet(Instant now, const PacketHeader& header, Bytes payload) override {
    if (!first_timestamp_) first_timestamp_ = header.timestamp;
    last_timestamp_ = header.timestamp;
    setup_.output->write(now, payload);
    progress_.add_packets(now, 1, payload.size());
  }

  void on_gap(Instant now, EpochId epoch, SequenceRange range) override {
    setup_.events.write_event("gap", describe_range(epoch, range));
    progress_.add_packets(now, range.get_size(), 0);
    log_range("gap", epoch, range);
  }

  void on_filled(EpochId epoch, SequenceRange range) override {
    setup_.events.write_event("filled", describe_range(epoch, range));
  }

  void on_deletion_pending(EpochId epoch, SequenceRange range) override {
    setup_.events.write_event("deletion_pending", describe_range(epoch, range));
    log_range("withheld for a deletion", epoch, range);
  }

  void on_alternate(const Alternate& alternate) override {
    EventFields fields = describe_range(alternate.epoch, alternate.range);
    fields["reason"] = get_reason_name(alternate.reason);
    setup_.events.write_event("alternate", fields);
    if (alternate.reason != AlternateReason::kStuffing)
      log_range(fmt::format("alternate ({})", get_reason_name(alternate.reason)), alternate.epoch, alternate.range);
  }

  void on_fork(EpochId epoch, SequenceRange range, EpochId chain_epoch) override {
    EventFields fields = describe_range(epoch, range);
    fields["chain_epoch"] = static_cast<uint64_t>(chain_epoch);
    setup_.events.write_event("fork", fields);
    log_range(fmt::format("on air beside epoch {}", static_cast<uint64_t>(chain_epoch)), epoch, range);
  }

  void log_range(std::string_view label, EpochId epoch, SequenceRange range) {
    if (++logged_range_count_ > kMaxLoggedRanges) return;
    progress_.clear_line();
    spdlog::warn("{}: packets {} to {} of epoch {}", label, range.begin, range.end - 1, static_cast<uint64_t>(epoch));
  }

  void on_finished(Instant /*now*/, const ReplayResult& result) override {
    result_ = result;
    loop_.stop();
  }

  // The exit status after a signal is 0, so the file's name and the events must show that the output is short.
  ExitStatus report_interruption() {
    const Result<std::string> partial_path = setup_.output != nullptr ? setup_.output->mark_partial() : std::string{};
    EventFields fields{{"problems", {"interrupted"}}};
    const bool is_renamed = partial_path && !partial_path->empty();
    if (is_renamed) fields["output"] = *partial_path;
    setup_.events.write_event("incomplete", fields);
    spdlog::warn("interrupted: the output is incomplete{}", is_renamed ? ", and was renamed to " + *partial_path : "");
    return partial_path ? ExitStatus::kSuccess : report_failure(ExitStatus::kIncompleteReplay, partial_path.error());
  }

  EventFields describe_result() const {
    EventFields fields{{"saved", result_.saved_count},
                       {"packets", result_.packet_count},
                       {"duplicates", result_.duplicate_count},
                       {"alternates", result_.alternate_count},
                       {"open_epochs", EventFields::array()}};
    for (const EpochId epoch : result_.open_epochs) fields["open_epochs"].push_back(static_cast<uint64_t>(epoch));
    if (!result_.problems.empty()) fields["problems"] = result_.problems;
    return fields;
  }

  ExitStatus report_outcome() {
    if (is_interrupted_) return report_interruption();
    if (!written_) {
      setup_.events.write_event("incomplete", {{"problems", {written_.error().message}}});
      return report_failure(ExitStatus::kFailure, written_.error());
    }
    if (first_timestamp_) {
      spdlog::info("replayed {} packets from {} to {}: {}", result_.packet_count, format_event_time(*first_timestamp_),
                   format_event_time(last_timestamp_), progress_.describe_throughput(read_monotonic_clock()));
    }
    if (const auto drops = setup_.output != nullptr ? setup_.output->describe_drops() : std::nullopt) {
      result_.problems.push_back(*drops);
      result_.outcome = ReplayOutcome::kIncomplete;
    }
    if (setup_.output != nullptr && !setup_.output->has_continuous_receiver()) {
      result_.problems.emplace_back("no decoder was connected from the first packet to the last");
      result_.outcome = ReplayOutcome::kIncomplete;
    }
    const std::string problems = fmt::format("{}", fmt::join(result_.problems, "; "));
    switch (result_.outcome) {
      case ReplayOutcome::kComplete:
        setup_.events.write_event("complete", describe_result());
        return ExitStatus::kSuccess;
      case ReplayOutcome::kRefused:
        setup_.events.write_event("refused", {{"reason", "not_authorized"}});
        return report_failure(ExitStatus::kRefused, {problems});
      case ReplayOutcome::kAmbiguous:
        setup_.events.write_event("incomplete", {{"problems", result_.problems}});
        return report_failure(ExitStatus::kBadUsage, {problems + "; pass --epoch with one that --list shows"});
      case ReplayOutcome::kIncomplete:
        break;
    }
    setup_.events.write_event("incomplete", describe_result());
    return report_failure(is_stopped_ ? ExitStatus::kSuccess : ExitStatus::kIncompleteReplay,
                          {"incomplete: " + problems});
  }

  ReplaySetup& setup_;
  EventLoop loop_;
  ReplayProgress progress_;
  ReplayResult result_;
  Result<> written_;
  bool is_interrupted_ = false;
  bool is_stopped_ = false;  // A signal has ended an unlimited --follow.
  std::optional<WallTime> first_timestamp_;
  WallTime last_timestamp_;
  uint64_t logged_range_count_ = 0;
};

Result<> open_outputs(const ReplayArguments& arguments, ReplaySetup& setup) {
  // From here on, a signal is left to the session, which marks the events and the output as incomplete.
  for (const int number : list_interrupt_signals()) SignalWatcher::queue_signal(number);
  Result<EventWriter> events = EventWriter::open(arguments.events_path);
  if (!events) return tl::unexpected(events.error().add_context("--events"));
  setup.events = std::move(*events);
  const Result<Url> url = arguments.is_listing_only ? Url{} : Url::parse(arguments.url);
  if (!url) return tl::unexpected(url.error());
  if (Result<> checked = check_output_path(*url, arguments.profile_path, arguments.events_path); !checked)
    return checked;
  if (arguments.is_listing_only) return {};
  Result<std::unique_ptr<ReplayOutput>> output =
      open_replay_output(*url, from_seconds(arguments.selection.timeout_seconds), arguments.follows);
  if (!output) return tl::unexpected(output.error().add_context("--output " + url->to_string()));
  setup.output = std::move(*output);
  return {};
}

// A relative --from is a distance, and an absolute one a position. Without it, a decoder starts near the live feed, and
// a file at the start of the recording.
FollowOptions choose_follow_options(const ReplayArguments& arguments, WallTime now, Selection& selection) {
  if (selection.from)
    return {absl::StartsWithIgnoreCase(*arguments.selection.from, "now") ? now - *selection.from : Duration{}};
  if (const Result<Url> url = Url::parse(arguments.url); url && url->scheme != Scheme::kFile) {
    selection.from = now - kDefaultFollowDistance;
    selection.starts_at_keyframe = true;
  }
  return {kDefaultFollowDistance};
}

Result<ReplaySetup> load_setup(const ReplayArguments& arguments) {
  if (!arguments.is_listing_only && (arguments.feed.empty() || arguments.url.empty())) {
    return make_error("--feed and --output are required, unless --list is given");
  }
  if (const Result<> valid = check_feed_option(arguments.feed); !valid && !arguments.feed.empty())
    return tl::unexpected(valid.error());
  if (const Result<> valid = check_interfaces(arguments.interfaces); !valid) return tl::unexpected(valid.error());
  const WallTime now = read_wall_clock();
  Result<Selection> selection = parse_selection(arguments.feed, arguments.selection, now);
  if (!selection) return tl::unexpected(selection.error());
  selection->starts_at_keyframe = arguments.starts_at_keyframe;
  const Result<Profile> profile = load_profile(arguments.profile_path);
  if (!profile) return tl::unexpected(profile.error());
  if (profile->archives.empty()) return make_error("{} names no archives, so it cannot replay", arguments.profile_path);
  ReplaySetup setup{
      open_client_credentials(*profile, arguments.profile_path),
      {*selection, profile->archives, arguments.is_listing_only, from_seconds(arguments.selection.timeout_seconds)}};
  if (arguments.follows) setup.follow_options = choose_follow_options(arguments, now, setup.options.selection);
  return open_outputs(arguments, setup).map([&] { return std::move(setup); });
}

ExitStatus run_replay(const ReplayArguments& arguments) {
  exit_on_stop_signals();
  Result<ReplaySetup> setup = load_setup(arguments);
  if (!setup) return report_setup_failure(setup.error());
  const Result<std::unique_ptr<ClientNetwork>> network = ClientNetwork::open(arguments.interfaces);
  if (!network) return report_failure(ExitStatus::kFailure, network.error());
  retain_freed_buffers();
  return ReplaySession(*setup).run(**network);
}

CommandAction define_command(CLI::App& command) {
  auto arguments = std::make_shared<ReplayArguments>();
  command.add_option("--profile", arguments->profile_path, "A profile whose grant allows replay")
      ->type_name("FILE")
      ->required();
  command.add_option("--feed", arguments->feed, "The feed's name; with --list, all feeds by default")
      ->type_name("NAME");
  CLI::Option* const output =
      command
          .add_option("--output", arguments->url,
                      "A file or - at full speed; udp://, rtp://, srt:// or rist:// in real time")
          ->type_name("URL");
  command.add_flag("--list", arguments->is_listing_only, "List what is recorded instead")->excludes(output);
  add_selection_options(command, arguments->selection);
  command.add_flag("--keyframe", arguments->starts_at_keyframe, "Start at the last keyframe at or before --from")
      ->needs("--from");
  command
      .add_flag("--follow", arguments->follows,
                "Go on at a constant distance behind the live feed: that of --from, as in now-30s, or else 8 s")
      ->excludes("--list", "--epoch", "--first-sequence", "--last-sequence");
  command
      .add_option("--events", arguments->events_path,
                  "Append gaps, alternates and the outcome to this file as JSON Lines")
      ->type_name("FILE");
  add_interface_option(command, arguments->interfaces);
  command.footer(
      "Exit status 4 means that the output has gaps, is cut short, or that the archives cannot vouch for it.\n"
      "After SIGINT or SIGTERM the status is 0, and an output file is renamed to FILE.partial.");
  return [arguments] { return run_replay(*arguments); };
}

const CommandRegistration kRegistration("replay", "Fetch a recording from the archives, or list the recordings",
                                        define_command);

}  // namespace
}  // namespace feedrelay
