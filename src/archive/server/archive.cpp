#include "archive/server/archive.h"

#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "archive/protocol/alarm_set.h"
#include "archive/protocol/trial_disk_ids.h"
#include "archive/server/archive_session.h"
#include "archive/server/live_recorder.h"
#include "archive/server/scrubber.h"
#include "core/base/loopback.h"

namespace feedrelay {
namespace {

// Bounds the memory that one certificate can take. A replay at full speed uses up to 100 MB.
constexpr size_t kMaxSessionsPerCertificate = 256;
// How far behind the live edge a stream is taken to be if its publisher is not connected.
constexpr Duration kAssumedSaveLag = 1s;
// Collections for which packets wait behind a hole. Two cover a repair across an ocean. Without a third archive every
// hole delays saving; waiting for one then cuts the save lag by 100 ms, and nearly doubles the index entries.
constexpr int kHoleWaitCount = 2;
constexpr int kShortHoleWaitCount = 1;
// Longer than the other two replicas take to save a packet, and the publisher to say so. Whichever archive is this far
// ahead of another then takes over a part of its work.
constexpr Duration kThirdCopyDelay = 1500ms;
// Longer than a publisher's first offers take, which can prove that its packets are later than a deletion.
constexpr Duration kWithheldAlarmDelay = 3s;
// Longer than the replies that a channel has queued usually take to leave.
constexpr Duration kTransferHoldTime = 5s;

bool is_trial_network(const NetworkConfig& config) {
  return std::ranges::all_of(config.nodes, [](const NodeConfig& node) {
    return std::ranges::all_of(node.addresses, is_loopback) && std::ranges::all_of(node.bulk_addresses, is_loopback);
  });
}

}  // namespace

class Archive::State {
 public:
  State(const Environment& environment, ArchiveOptions options, std::unique_ptr<Disk> disk)
      : endpoint(environment,
                 [this](Instant now, Connection& connection) { return accept_connection(now, connection); }),
        embargo(*disk),
        store(std::move(disk), options.segment_bytes, environment.seed, options.max_epochs_per_feed,
              [this](const StreamKey& stream) { return get_write_priority(stream); }),
        environment_(environment),
        name_(environment.credentials.get_identity().name),
        options_(std::move(options)),
        scrubber_(store.get_log(), options_.scrub_rate),
        alarms_(name_) {}

  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
    config_ = std::move(config);
    endpoint.set_revoked_serials(now, config_->revoked_serials);
    disk_ids_ = options_.disk_ids.empty() || is_trial_network(*config_) ? make_trial_disk_ids(name_, options_.disk_ids)
                                                                        : options_.disk_ids;
    ledger_.quotas.set_feeds(config_->feeds);
    if (replicas_) replicas_->set_config(now, *config_);
    for (ArchiveSession& session : sessions_) {
      if (is_unlisted_node(session.get_peer())) session.get_channel().close();
    }
  }

  Instant poll(Instant now) {
    embargo.set_delay(now, config_->delay);
    store.run_completions(now);
    if (!store.is_open()) {
      if (store.get_open_error() && !store.has_unknown_format())
        alarms_.set_alarm(now, "read_failed",
                          store.get_open_error()->message + "; the data directory is opened again every second");
      return store.poll(now);
    }
    if (!replicas_) start_service(now);
    endpoint.poll(now);
    if (now >= collect_time_) {
      collect_time_ = now + LiveRecorder::kCollectInterval;
      store_live_packets(now);
      update_alarms(now);
      embargo.poll(now);
    }
    // Sessions go first, so that publishers' unsaved packets are requested before rebuilding fills the log's queue.
    Instant deadline = collect_time_;
    for (ArchiveSession& session : sessions_) deadline = std::min(deadline, session.poll(now));
    sessions_.remove_if([](ArchiveSession& session) { return session.get_channel().get_close_reason().has_value(); });
    deadline = std::min({deadline, replicas_->poll(now), scrubber_.poll(now), store.poll(now), endpoint.poll(now)});
    announce_recorded_feeds(now);
    const uint64_t count = context_->served_packet_count + ledger_.fetched_packet_count;
    if (std::exchange(transferred_count_, count) != count || !ledger_.requested.empty()) transfer_time_ = now;
    return deadline;
  }

  bool is_transferring(Instant now) const { return now < transfer_time_ + kTransferHoldTime; }

  ArchiveStatus get_status() const {
    if (!replicas_) return {.alarms = alarms_.get_alarms()};
    const SegmentLog& log = store.get_log();
    ArchiveStatus status{.is_open = true,
                         .is_caught_up = replicas_->is_caught_up(),
                         .alarms = alarms_.get_alarms(),
                         .peers = replicas_->describe_peers(),
                         .stored_bytes = log.get_index().get_file_bytes(),
                         .index_entries = log.get_index().get_entry_count(),
                         .commits = log.get_counters().commits,
                         .write_failures = log.get_counters().write_failures,
                         .read_failures = log.get_counters().read_failures,
                         .damaged_blocks = log.get_counters().damaged_blocks,
                         .scrubbed_bytes = scrubber_.get_scrubbed_bytes(),
                         .live_packets = live_count_,
                         .dropped_live_packets = dropped_live_count_ + recorder.get_dropped_count(),
                         .fetched_packets = ledger_.fetched_packet_count,
                         .served_packets = context_->served_packet_count,
                         .refused_requests = context_->refused_request_count};
    for (const FeedConfig& feed : config_->feeds) status.feeds.push_back(describe_feed(feed.name));
    for (const auto& [version, count] : endpoint.get_counters().client_connections)
      status.client_versions.push_back(version);
    return status;
  }

  Endpoint endpoint;
  ReplayEmbargo embargo;  // Before the store, so that its read completes before the store is open.
  ArchiveStore store;
  LiveRecorder recorder;

 private:
  void start_service(Instant now) {
    replicas_.emplace(environment_.credentials, endpoint, store, ledger_, embargo, recorder);
    replicas_->set_config(now, *config_);
    context_.emplace(SessionContext{store, ledger_, *replicas_, config_, environment_, disk_ids_, embargo,
                                    [this](const StreamKey& stream) { return find_save_lag(stream); }, &recorder});
  }

  bool is_unlisted_node(const Identity& peer) const { return peer.is_node && config_->find_node(peer.name) == nullptr; }

  ConnectionHandler* accept_connection(Instant now, Connection& connection) {
    const Identity& peer = connection.get_peer();
    const auto session_count = std::ranges::count_if(
        sessions_, [&](const ArchiveSession& session) { return session.get_peer().serial == peer.serial; });
    if (!context_ || peer.token || is_unlisted_node(peer) ||
        static_cast<size_t>(session_count) >= kMaxSessionsPerCertificate)
      return nullptr;
    return &sessions_.emplace_back(now, connection, *context_).get_channel();
  }

  void store_live_packets(Instant now) {
    const int max_wait_count = replicas_->count_working_peers() >= 2 ? kHoleWaitCount : kShortHoleWaitCount;
    for (auto& [stream, run, last_timestamp, cut, epoch_start] : recorder.take_runs(max_wait_count)) {
      const uint64_t packet_count = run.get_range().get_size();
      const size_t byte_count = run.get_byte_size();
      const bool is_stored = store.admits_stream(stream) &&
                             store.store_live_packets(stream, std::move(run), last_timestamp, cut, epoch_start);
      (is_stored ? live_count_ : dropped_live_count_) += packet_count;
      if (is_stored) ledger_.quotas.charge_bytes(now, stream.feed, byte_count);
    }
  }

  void announce_recorded_feeds(Instant now) {
    if (std::exchange(placement_version_, replicas_->get_placement_version()) == replicas_->get_placement_version())
      return;
    std::vector<std::string> feeds;
    for (const FeedConfig& feed : config_->feeds) {
      if (replicas_->is_replica(feed.name)) feeds.push_back(feed.name);
    }
    if (std::exchange(recorded_feeds_, feeds) != feeds && options_.on_recorded_feeds)
      options_.on_recorded_feeds(now, feeds);
  }

  WritePriority get_write_priority(const StreamKey& stream) const {
    WritePriority priority{.delay = replicas_->holds_third_copy(stream.feed) ? kThirdCopyDelay : Duration{}};
    bool is_offered = false;
    for (const ArchiveSession& session : sessions_) {
      if (!session.get_offer() || session.get_offer()->feed != stream.feed) continue;
      for (const OfferedEpoch& epoch : session.get_offer()->epochs) {
        if (epoch.epoch != stream.epoch) continue;
        is_offered = true;
        priority.unsaved.add(RangeSet{{epoch.first_unsaved, kEndOfSequences}}.get_difference(epoch.saved));
      }
    }
    if (!is_offered) priority.unsaved.add(SequenceRange{recorder.find_first_sequence(stream), kEndOfSequences});
    return priority;
  }

  std::optional<Duration> find_save_lag(const StreamKey& stream) const {
    for (const ArchiveSession& session : sessions_) {
      const std::optional<SaveOffer>& offer = session.get_offer();
      if (offer && offer->feed == stream.feed &&
          std::ranges::count(offer->epochs, stream.epoch, &OfferedEpoch::epoch) > 0) {
        return offer->save_lag;
      }
    }
    return recorder.is_receiving(stream) ? std::optional(kAssumedSaveLag) : std::nullopt;
  }

  ArchivedFeedStatus describe_feed(const std::string& feed) const {
    ArchivedFeedStatus status{.name = feed, .is_replica = replicas_->is_replica(feed)};
    for (const ArchiveSession& session : sessions_) {
      if (!session.get_offer() || session.get_offer()->feed != feed) continue;
      status.has_publisher = true;
      status.save_lag = std::max(status.save_lag, session.get_offer()->save_lag);
    }
    if (const auto input = context_->unaired_inputs.find(feed); input != context_->unaired_inputs.end())
      status.unaired_inputs = input->second;
    for (const StreamKey& stream : store.list_streams(feed)) {
      status.stored_packets += store.get_held(stream).count_members();
      if (status.is_replica) status.missing_packets += store.get_missing(stream).count_members();
    }
    return status;
  }

  void update_alarms(Instant now) {
    const SegmentLog& log = store.get_log();
    const std::optional<Error>& write_error = log.get_write_error();
    alarms_.set_alarm(now, "write_failed",
                      write_error ? write_error->message + "; no packets are acknowledged until a write succeeds" : "");
    const std::optional<Error> read_error = log.find_read_error();
    alarms_.set_alarm(now, "read_failed",
                      read_error ? read_error->message + "; the packets are read again, or fetched from peers" : "");
    alarms_.set_alarm(now, "disk_stalled", log.find_stall(now).value_or(Error{}).message);
    alarms_.set_alarm(now, "manifest_failed", store.get_manifest_error() ? store.get_manifest_error()->message : "");

    // Repair is automatic, but a disk that damages data deserves an operator's attention.
    const uint64_t damaged_count = log.get_counters().damaged_blocks + (store.was_manifest_damaged() ? 1 : 0);
    if (std::exchange(damaged_count_, damaged_count) != damaged_count) damage_time_ = now;
    alarms_.set_alarm(
        now, "damage_found",
        now - damage_time_ > 10min
            ? ""
            : fmt::format("{} damaged blocks since start-up; they are fetched again from peers that have them",
                          damaged_count));

    std::string lost_peers;
    for (const ArchivePeerStatus& peer : replicas_->describe_peers()) {
      if (peer.is_lost) lost_peers += (lost_peers.empty() ? "unreachable: " : ", ") + peer.name;
    }
    alarms_.set_alarm(now, "peer_lost", lost_peers);
    const std::string withheld = describe_withheld_packets();
    if (withheld.empty()) unwithheld_time_ = now;
    alarms_.set_alarm(now, "deletion_pending", now - unwithheld_time_ < kWithheldAlarmDelay ? "" : withheld);
    alarms_.set_alarm(now, "too_many_epochs", describe_epoch_excess());
    alarms_.set_alarm(now, "quota_exceeded", ledger_.quotas.describe_excess(now));
    const std::vector<std::string> names = replicas_->find_peers_on_disk(disk_ids_);
    alarms_.set_alarm(now, "shared_disk",
                      names.empty()
                          ? ""
                          : fmt::format("--data-dir is on the same disk as that of {}, so they count as one copy",
                                        fmt::join(names, ", ")));
  }

  std::string describe_withheld_packets() {
    const std::map<std::string, uint64_t> counts = store.count_withheld_packets();
    if (counts.empty()) return {};
    std::vector<std::string> parts;
    parts.reserve(counts.size());
    for (const auto& [feed, count] : counts) parts.push_back(fmt::format("{} packets of feed {}", count, feed));
    return fmt::format(
        "{} arrived after the deletion of their times, and are withheld; erase them with `feedrelay delete --resume`, "
        "or serve them with --release",
        fmt::join(parts, ", "));
  }

  // The alarm comes at nine tenths of the limit, while new epochs are still recorded.
  std::string describe_epoch_excess() const {
    for (const auto& [feed, count] : store.get_epoch_counts()) {
      if (10 * count < 9 * options_.max_epochs_per_feed) continue;
      return fmt::format("feed {} has {} epochs, and no more than {} are recorded; delete old ones", feed, count,
                         options_.max_epochs_per_feed);
    }
    return {};
  }

  const Environment environment_;
  const std::string name_;
  const ArchiveOptions options_;
  std::shared_ptr<const NetworkConfig> config_;
  DiskIds disk_ids_;
  BackfillLedger ledger_;
  Scrubber scrubber_;
  AlarmSet alarms_;
  // These two are set once the store is open.
  std::optional<ReplicaSet> replicas_;
  std::optional<SessionContext> context_;
  std::list<ArchiveSession> sessions_;

  Instant collect_time_ = kLongAgo;
  uint64_t placement_version_ = 0;
  std::optional<std::vector<std::string>> recorded_feeds_;
  uint64_t transferred_count_ = 0;
  Instant transfer_time_ = kLongAgo;
  uint64_t live_count_ = 0;
  uint64_t dropped_live_count_ = 0;
  uint64_t damaged_count_ = 0;
  Instant damage_time_ = kLongAgo;
  Instant unwithheld_time_ = environment_.start_time;  // When it last withheld no packet.
};

Archive::Archive(const Environment& environment, std::shared_ptr<const NetworkConfig> config, ArchiveOptions options,
                 std::unique_ptr<Disk> disk)
    : state_(std::make_unique<State>(environment, std::move(options), std::move(disk))) {
  state_->set_config(environment.start_time, std::move(config));
}

Archive::~Archive() = default;

FeedTap& Archive::get_tap() { return state_->recorder; }

void Archive::set_config(Instant now, std::shared_ptr<const NetworkConfig> config) {
  state_->set_config(now, std::move(config));
}

std::optional<Error> Archive::get_open_error() const {
  return state_->store.has_unknown_format() ? state_->store.get_open_error() : std::nullopt;
}

// Until the store is open, the archive is silent, and diallers keep retransmitting their handshakes.
void Archive::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  if (state_->store.is_open()) state_->endpoint.receive(now, route, datagrams);
}

Instant Archive::poll(Instant now) { return state_->poll(now); }

bool Archive::is_transferring(Instant now) const { return state_->is_transferring(now); }

ArchiveStatus Archive::get_status(Instant /*now*/) const { return state_->get_status(); }

}  // namespace feedrelay
