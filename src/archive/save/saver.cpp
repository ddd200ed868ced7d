#include "archive/save/saver.h"

#include <algorithm>

#include "archive/protocol/alarm_set.h"
#include "archive/protocol/archive_link.h"
#include "archive/protocol/fetch.h"
#include "archive/protocol/trial_disk_ids.h"
#include "archive/save/acknowledgements.h"
#include "archive/save/backlog_scheduler.h"
#include "archive/save/spool.h"
#include "core/security/revocation_list.h"
#include "core/security/rights.h"

namespace feedrelay {
namespace {

constexpr Duration kOfferInterval = 250ms;

constexpr size_t kRequiredCopies = 2;
// An archive that has answered no offer of this age, plus a round trip, leaves the backlog to others.
constexpr Duration kMaxAnswerAge = 750ms;
// From this age of its last answer on, it counts as unreachable.
constexpr Duration kMaxReportAge = 2500ms;
// While the live path carries the packets, the timers wait this long for the next frame, which polls the saver anyway.
// Together with the longest delay of an acknowledgement, it is below the bulk channel's least timeout.
constexpr Duration kTimerSlack = 25ms;
// From this save lag on, archives may fetch from the spool, and the timers pace those transfers.
constexpr Duration kMaxSlackLag = 1500ms;
constexpr Duration kAlarmLag = 5s;
// After an outage all publishers start at once, to two archives each, beside their live feeds.
constexpr double kInitialRateFraction = 0.2;
// For headers, retransmissions and the backlog that congestion has left.
constexpr double kRequiredRateFactor = 1.5;
// How much later than the second node any other may send its revocations: a handshake over a 300 ms round trip.
constexpr Duration kRevocationListTimeout = 1s;

struct ArchiveState {
  ArchiveLink link;
  FetchServer server;
  std::string refusal;
  Instant offer_time = kLongAgo;
  Instant answered_offer_time = kLongAgo;
  std::optional<Duration> clock_offset;  // A lower bound of its monotonic clock minus this one.
  std::optional<ArchiveRoster> roster;   // The last one, also of an earlier channel. Release 0.3.0 sends none.
  std::optional<DiskIds> disk_ids;       // Likewise.
  bool is_roster_current = false;        // It is of this channel.
  bool is_unlisted = false;              // It has left network.toml, so it gets no packet and counts as no copy.
};

}  // namespace

class Saver::State {
 public:
  State(const Environment& environment, SaverOptions options, std::unique_ptr<Disk> disk)
      : endpoint(environment),
        spool(options.feed, std::move(disk), options.max_spool_bytes, environment.seed, options.publication,
              AmendedIdentity(environment.credentials).get().grant.not_before),
        identity_(environment.credentials),
        environment_(environment),
        options_(std::move(options)),
        alarms_("saving " + options_.feed, options_.on_alarm),
        acknowledgements_(options_.archives.size()) {
    for (const NodeContact& contact : options_.archives)
      archives_.push_back({ArchiveLink(contact, environment.uplinks)});
    if (options_.read_spool_disk_ids) start_disk_lookup();
  }

  Instant poll(Instant now) {
    endpoint.poll(now);
    spool.set_not_before(identity_.get().grant.not_before);
    spool.run_completions(now, environment_.get_wall_time(now));
    update_trust_time(now);
    for (size_t index = 0; index < archives_.size(); ++index) process_messages(now, index);
    if (now >= alarm_time_) {
      alarm_time_ = now + kOfferInterval;
      update_alarms(now);
      spool.set_received_end(find_received_end(now));
      spool.set_disk_separate(is_spool_disk_separate());
      limit_backlog(now);
    }
    for (size_t index = 0; index < archives_.size(); ++index) {
      if (acknowledgements_.take_confirmation_request(index) || now >= archives_[index].offer_time)
        send_offer(now, index);
    }
    if (awaits_final_answers_) review_final_answers(now);
    const auto get_limits = [this](const StreamKey& stream) {
      return FetchLimits{.timestamp_correction = spool.get_timestamp_correction(stream.epoch)};
    };
    Instant deadline = kNever;
    for (ArchiveState& archive : archives_) {
      if (BulkChannel* channel = archive.link.find_channel())
        archive.server.serve_requests(*channel, spool.get_log(), get_limits);
      deadline = std::min({deadline, archive.offer_time, archive.link.poll(now)});
    }
    const Duration lag = spool.get_save_lag(now);
    if (deadline > now && deadline < kNever && lag > 0s && lag < kMaxSlackLag) deadline += kTimerSlack;
    deadline = std::min(deadline, spool.poll(now));
    if (options_.publication != nullptr) options_.publication->spool_history = spool.get_history();
    return std::min(deadline, endpoint.poll(now));
  }

  void close() {
    for (ArchiveState& archive : archives_) archive.link.close();
  }

  void finish() {
    spool.finish();
    if (options_.publication == nullptr || !options_.publication->standby_run) return;
    awaits_final_answers_ = true;
    for (ArchiveState& archive : archives_) archive.offer_time = kLongAgo;
  }

  bool is_drained() const { return spool.is_drained() && !awaits_final_answers_; }

  SaverStatus get_status(Instant now) const {
    return {.saved_packets = saved_count_,
            .unsaved_packets = spool.count_unsaved_packets(),
            .unspooled_packets = spool.get_unspooled_count(),
            .unwritten_packets = spool.count_unwritten_packets() + spool.count_damaged_packets(),
            .spool_bytes = spool.get_log().get_index().get_file_bytes(),
            .save_lag = spool.get_save_lag(now),
            .reachable_archives = get_usable_archives(now).size(),
            .alarms = alarms_.get_alarms(),
            .discarded_granted_packets = spool.get_discarded_granted_count()};
  }

  Endpoint endpoint;
  Spool spool;

 private:
  void start_disk_lookup() {
    spool.get_disk().submit(DiskQueue::kRead, [this, read_ids = options_.read_spool_disk_ids](FileSystem& file_system) {
      // The listing waits until the spool's directory exists.
      return [this, ids = file_system.list_files() ? read_ids() : DiskIds{}](Instant) { spool_disk_ids_ = ids; };
    });
  }

  bool is_spool_disk_separate() const {
    return !spool_disk_ids_.empty() && std::ranges::none_of(archives_, [this](const ArchiveState& archive) {
      return archive.disk_ids &&
             (has_common_disk(*archive.disk_ids, spool_disk_ids_) ||
              has_common_disk(*archive.disk_ids, make_trial_disk_ids(archive.link.get_name(), spool_disk_ids_)));
    });
  }

  // The end of a standby's run is in no file, so the archives that answer have to get it from this process.
  void review_final_answers(Instant now) {
    finish_time_ = std::min(finish_time_, now);
    awaits_final_answers_ = std::ranges::any_of(get_usable_archives(now), [&](size_t index) {
      return acknowledgements_.find_report(now, index)->offer_time < finish_time_;
    });
  }

  void add_standby_runs(SaveOffer& offer) const {
    const bool is_complete = spool.are_all_epochs_described(offer.epochs);
    if (is_complete) offer.spool_id = spool.get_history().value_or(SpoolHistory{}).spool_id;
    if (options_.publication == nullptr) return;
    offer.other_standby_runs = options_.publication->other_standby_runs;
    if (is_complete) offer.standby_run = options_.publication->standby_run;
  }

  // A revoked archive would not say so itself.
  bool is_revocation_checked(const ArchiveState& archive) const {
    return environment_.credentials.get_revocations().has_source_other_than(archive.link.get_name());
  }

  // Revoked nodes may answer first, and pass as each other's source. So packets and acknowledgements wait until every
  // node has sent its revocations, or has had the time to.
  void update_trust_time(Instant now) {
    if (trust_time_ <= now) return;
    const size_t source_count = environment_.credentials.get_revocations().count_sources();
    if (source_count >= kRequiredCopies) trust_time_ = std::min(trust_time_, now + kRevocationListTimeout);
    if (source_count >= archives_.size() + options_.ingest_count) trust_time_ = now;
  }

  // Two archives have synced or queued all packets of the current epoch below this.
  Sequence find_received_end(Instant now) const {
    std::vector<Sequence> ends(kRequiredCopies);
    for (size_t index = 0; index < archives_.size(); ++index) {
      const SaveReport* const report = acknowledgements_.find_report(now, index);
      if (report != nullptr && !report->epochs.empty() && report->epochs.front().epoch == spool.get_current_epoch())
        ends.push_back(report->received_end);
    }
    std::ranges::sort(ends, std::greater{});
    return ends[kRequiredCopies - 1];
  }

  void limit_backlog(Instant now) {
    std::vector<BacklogScheduler::ArchiveView> views;
    for (size_t index = 0; index < archives_.size(); ++index) {
      if (BulkChannel* const channel = archives_[index].link.find_channel())
        views.push_back({*channel, acknowledgements_.find_report(now, index)});
    }
    // A burst of lost reports is no outage, after which the recent packets would count as backlog.
    backlog_scheduler_.update(now, views, get_usable_archives(now, kMaxReportAge).size() >= kRequiredCopies);
  }

  // A removed archive keeps its old network.toml, so only a later version that omits it shows a removal. An earlier one
  // may predate its addition. The majority decides, so that a single key cannot stop saving while two others work.
  void update_unlisted_archives() {
    for (size_t index = 0; index < archives_.size(); ++index) {
      ArchiveState& archive = archives_[index];
      int balance = 0;
      for (const ArchiveState& other : archives_) {
        if (&other == &archive || !other.roster || !archive.roster || !archive.is_roster_current) continue;
        if (std::ranges::count(other.roster->names, archive.link.get_name()) > 0) {
          ++balance;
        } else if (other.roster->config_version > archive.roster->config_version) {
          --balance;
        }
      }
      archive.is_unlisted = balance < 0;
      if (!archive.is_unlisted) continue;
      archive.server = {};
      acknowledgements_.forget_archive(index);
    }
  }

  void process_messages(Instant now, size_t archive_index) {
    ArchiveState& archive = archives_[archive_index];
    if (archive.link.replace_closed_channel(now, endpoint)) {
      archive.server = {};
      archive.clock_offset.reset();
      acknowledgements_.forget_archive(archive_index);
      // It may have restarted with a later configuration, which it reports after the next offer.
      archive.is_roster_current = false;
      // A revoked archive has no say.
      if (!archive.link.get_certificate_problem().empty()) archive.roster.reset();
      update_unlisted_archives();
    }
    for (const Buffer& message : archive.link.take_messages()) {
      // It is sent only once, and may precede the other nodes' revocations.
      if (auto roster = decode_message<ArchiveRoster>(message)) {
        archive.roster = std::move(*roster);
        archive.is_roster_current = true;
        update_unlisted_archives();
        continue;
      }
      BulkChannel* const channel = archive.link.find_channel();
      if (channel == nullptr || !is_revocation_checked(archive)) continue;
      if (archive.is_unlisted) continue;
      if (auto request = decode_message<FetchRequest>(message)) {
        backlog_scheduler_.set_priority(now, *request);
        if (now >= trust_time_) archive.server.add_request(*channel, std::move(*request));
      } else if (auto report = decode_message<SaveReport>(message)) {
        archive.refusal.clear();
        archive.disk_ids = report->disk_ids;
        archive.clock_offset = report->send_time - now;
        // Only the first report after an offer is sent at once.
        if (options_.publication != nullptr &&
            std::exchange(archive.answered_offer_time, report->offer_time) != report->offer_time)
          options_.publication->clock.add_sample(now, archive.link.get_name(), report->offer_time, report->wall_time);
        if (report->has_live_path && !report->epochs.empty())
          spool.note_live_end(now, report->epochs.front().epoch, report->received_end);
        std::vector<EpochId> ended_epochs;
        if (now < trust_time_) report->epochs.clear();
        // A copy on an archive that is about to be removed counts only if too few others remain.
        const bool is_ignored = report->role == CopyRole::kDraining && count_remaining_archives(now) >= kRequiredCopies;
        for (ReportedEpoch& epoch : report->epochs) {
          // A replay needs the lineage to find the packets, and the archive has synced only that of its last offer.
          const bool lacks_lineage = report->offer_time < spool.get_lineage_change_time(epoch.epoch);
          if (is_ignored || lacks_lineage) epoch = {.epoch = epoch.epoch, .deleted = epoch.deleted};
          release_deleted_packets(now, archive_index, epoch);
          if (epoch.has_end) ended_epochs.push_back(epoch.epoch);
          // A third copy of saved packets needs no confirmation.
          epoch.synced = spool.select_unsaved(epoch.epoch, epoch.synced);
          epoch.unverified = spool.select_unsaved(epoch.epoch, epoch.unverified);
        }
        report_saved(now,
                     acknowledgements_.add_report(now, archive_index, std::move(*report), channel->get_round_trip()));
        for (const EpochId epoch : ended_epochs) release_end(now, epoch);
      } else if (const auto refusal = decode_message<RequestRefusal>(message)) {
        archive.refusal = refusal->reason;
      }
    }
  }

  // One archive's key must not suffice to erase the only copy of a packet.
  void release_deleted_packets(Instant now, size_t archive_index, const ReportedEpoch& epoch) {
    if (archives_.size() < kRequiredCopies) spool.release_packets(epoch.epoch, epoch.deleted);
    for (size_t index = 0; index < archives_.size() && !epoch.deleted.is_empty(); ++index) {
      const SaveReport* const report = acknowledgements_.find_report(now, index);
      if (index == archive_index || report == nullptr) continue;
      for (const ReportedEpoch& other : report->epochs) {
        if (other.epoch == epoch.epoch)
          spool.release_packets(epoch.epoch, epoch.deleted.get_intersection(other.deleted));
      }
    }
  }

  void release_end(Instant now, EpochId epoch) {
    std::vector<const SaveReport*> reports;
    for (size_t index = 0; index < archives_.size(); ++index) {
      const SaveReport* const report = acknowledgements_.find_report(now, index);
      const auto has_end = [&](const ReportedEpoch& reported) { return reported.epoch == epoch && reported.has_end; };
      if (report == nullptr || std::ranges::none_of(report->epochs, has_end)) continue;
      const auto is_separate = [&](const SaveReport* other) {
        return !has_common_disk(other->disk_ids, report->disk_ids);
      };
      if (archives_.size() < kRequiredCopies || std::ranges::any_of(reports, is_separate))
        return spool.release_end(epoch);
      reports.push_back(report);
    }
  }

  void report_saved(Instant now, const EpochRanges& packets) {
    for (const auto& [epoch, ranges] : packets) {
      const RangeSet saved = spool.release_packets(epoch, ranges);
      saved_count_ += saved.count_members();
      for (const SequenceRange& range : saved.get_ranges()) {
        if (options_.on_saved) options_.on_saved(now, epoch, range);
      }
    }
  }

  // The first of `indexes`, which all have a report, whose archive is on a disk of `report`.
  std::optional<size_t> find_same_disk(Instant now, const std::vector<size_t>& indexes,
                                       const SaveReport& report) const {
    const auto found = std::ranges::find_if(indexes, [&](size_t index) {
      return has_common_disk(acknowledgements_.find_report(now, index)->disk_ids, report.disk_ids);
    });
    return found == indexes.end() ? std::nullopt : std::optional(*found);
  }

  // The indexes of the archives that answer and can write, one per disk: the feed's replicas first, and otherwise the
  // nearest first.
  std::vector<size_t> get_usable_archives(Instant now, Duration max_answer_age = kMaxAnswerAge) const {
    std::vector<size_t> usable;
    for (const CopyRole role : {CopyRole::kReplica, CopyRole::kSpare, CopyRole::kDraining}) {
      for (size_t index = 0; index < archives_.size(); ++index) {
        const SaveReport* const report = acknowledgements_.find_report(now, index);
        const BulkChannel* const channel = archives_[index].link.find_channel();
        if (report == nullptr || channel == nullptr ||
            now - report->offer_time > max_answer_age + channel->get_round_trip())
          continue;
        if (report->is_writable && report->role == role && !find_same_disk(now, usable, *report))
          usable.push_back(index);
      }
    }
    return usable;
  }

  size_t count_remaining_archives(Instant now) const {
    return static_cast<size_t>(std::ranges::count_if(get_usable_archives(now), [&](size_t index) {
      return acknowledgements_.find_report(now, index)->role != CopyRole::kDraining;
    }));
  }

  // Only two archives may fetch the backlog, which spares the venue's uplink. The third gets it from them.
  void send_offer(Instant now, size_t archive_index) {
    archives_[archive_index].offer_time = now + kOfferInterval;
    BulkChannel* const channel = archives_[archive_index].link.find_channel();
    if (channel == nullptr || archives_[archive_index].is_unlisted || !is_revocation_checked(archives_[archive_index]))
      return;
    SaveOffer offer{now, options_.feed, spool.get_save_lag(now), spool.describe_epochs(now)};
    if (options_.publication != nullptr) offer.unaired_input = options_.publication->unaired_input;
    add_standby_runs(offer);
    if (const std::optional<Duration> offset = archives_[archive_index].clock_offset)
      offer.archive_time = now + *offset;
    std::vector<size_t> fetchers = get_usable_archives(now);
    if (fetchers.size() > kRequiredCopies) fetchers.resize(kRequiredCopies);
    if (now < trust_time_ || (fetchers.size() == kRequiredCopies && std::ranges::count(fetchers, archive_index) == 0)) {
      for (OfferedEpoch& epoch : offer.epochs) epoch.overdue = {};
    }
    backlog_scheduler_.trim_offer(now, offer);
    for (OfferedEpoch& epoch : offer.epochs) {
      epoch.to_verify = spool.select_unsaved(
          epoch.epoch, acknowledgements_.select_packets_to_verify(now, archive_index, epoch.epoch));
    }
    channel->set_initial_rate(spool.get_input_rate(now) * kInitialRateFraction);
    channel->set_required_rate(
        backlog_scheduler_.is_live_path_saving() ? DataRate{} : spool.get_input_rate(now) * kRequiredRateFactor);
    channel->send(offer);
  }

  std::string describe_archives(Instant now) const {
    const std::vector<size_t> usable = get_usable_archives(now);
    std::string text;
    for (size_t index = 0; index < archives_.size(); ++index) {
      const ArchiveState& archive = archives_[index];
      const SaveReport* const report = acknowledgements_.find_report(now, index);
      std::string state = report == nullptr ? "unreachable" : report->is_writable ? "reachable" : "cannot write";
      if (const size_t first = report == nullptr ? index : find_same_disk(now, usable, *report).value_or(index);
          first != index)
        state = "on the same disk as " + archives_[first].link.get_name();
      if (archive.is_unlisted) state = "not in the other archives' network.toml";
      if (!archive.link.get_certificate_problem().empty()) state = archive.link.get_certificate_problem();
      if (!archive.refusal.empty()) state = archive.refusal;
      text += fmt::format("; {}: {}", archive.link.get_name(), state);
    }
    return text;
  }

  std::string describe_clock_error() const {
    const Duration error = options_.publication != nullptr ? options_.publication->host_clock_error : Duration{};
    if (error == 0s) return {};
    return fmt::format("this host's clock is {:.0f} s {} the ingests and archives, so timestamps follow their clocks",
                       to_seconds(std::chrono::abs(error)), error < 0s ? "behind" : "ahead of");
  }

  void update_alarms(Instant now) {
    alarms_.set_alarm(now, "spool_full", spool.describe_failure(now));
    alarms_.set_alarm(now, "spool_stalled", spool.describe_stall(now));
    alarms_.set_alarm(now, "spool_unreadable", spool.describe_read_error());
    alarms_.set_alarm(now, "granted_input_discarded", spool.describe_discarded_input(now));
    alarms_.set_alarm(now, "clock_wrong", describe_clock_error());
    const uint64_t damaged_count = spool.get_log().get_counters().damaged_blocks;
    if (damaged_count > 0)
      alarms_.set_alarm(now, "spool_damaged",
                        fmt::format("{} blocks of the spool are damaged or missing", damaged_count));
    if (archives_.size() < kRequiredCopies) {
      alarms_.set_alarm(now, "too_few_archives",
                        "the profile lists one archive and saving needs two, so the spool only grows");
      return;
    }
    const Duration lag = spool.get_save_lag(now);
    alarms_.set_alarm(now, "saving_lags",
                      lag < kAlarmLag
                          ? ""
                          : fmt::format("the oldest of {} unsaved packets is {:.0f} s old{}",
                                        spool.count_unsaved_packets(), to_seconds(lag), describe_archives(now)));
  }

  AmendedIdentity identity_;
  const Environment environment_;
  const SaverOptions options_;
  AlarmSet alarms_;
  Acknowledgements acknowledgements_;
  std::vector<ArchiveState> archives_;
  BacklogScheduler backlog_scheduler_{spool};
  DiskIds spool_disk_ids_;
  Instant trust_time_ = kNever;
  Instant alarm_time_ = kLongAgo;
  uint64_t saved_count_ = 0;
  bool awaits_final_answers_ = false;
  Instant finish_time_ = kNever;
};

Saver::Saver(const Environment& environment, SaverOptions options, std::unique_ptr<Disk> spool)
    : state_(std::make_unique<State>(environment, std::move(options), std::move(spool))) {}

Saver::~Saver() = default;

void Saver::add_packet(Instant now, const PacketHeader& header, Bytes payload) {
  state_->spool.add_packet(now, header, payload);
}

void Saver::write_ahead(const PacketHeader& header, Bytes payload, bool is_keyframe_final) {
  state_->spool.write_ahead(header, payload, is_keyframe_final);
}

void Saver::add_tentative_packet(const PacketHeader& header, Bytes payload) {
  state_->spool.add_tentative_packet(header, payload);
}

void Saver::add_undecided_packet(Instant arrival_time, Bytes payload, bool is_keyframe) {
  state_->spool.add_undecided_packet(arrival_time, payload, is_keyframe);
}

void Saver::finish() { state_->finish(); }

void Saver::close() { state_->close(); }

bool Saver::is_drained() const { return state_->is_drained(); }

void Saver::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->endpoint.receive(now, route, datagrams);
}

Instant Saver::poll(Instant now) { return state_->poll(now); }

SaverStatus Saver::get_status(Instant now) const { return state_->get_status(now); }

}  // namespace feedrelay
