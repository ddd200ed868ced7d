#include "archive/saver.h"

#include <algorithm>

#include "archive/alarm_set.h"
#include "archive/archive_link.h"
#include "archive/fetch.h"
#include "archive/spool.h"

namespace feedrelay {
namespace {

constexpr Duration kOfferInterval = 250ms;
// A report counts for this long after the offer that it answers. So an acknowledgement from a disk that has since been
// lost, or from a frozen process, cannot pair with a much later one.
constexpr Duration kReportLifetime = 2s;
constexpr size_t kRequiredCopies = 2;
constexpr Duration kAlarmLag = 5s;

struct ArchiveState {
  ArchiveLink link;
  FetchServer server;
  std::optional<SaveReport> report;
  std::string refusal;

  bool is_usable(Instant now) const {
    return report && report->is_writable && now - report->offer_time < kReportLifetime;
  }
};

}  // namespace

class Saver::State {
 public:
  State(const Environment& environment, SaverOptions options, std::unique_ptr<Disk> disk)
      : endpoint(environment),
        spool(options.feed, std::move(disk), options.max_spool_bytes, environment.seed),
        options_(std::move(options)),
        alarms_("saving " + options_.feed, options_.on_alarm) {
    for (const NodeContact& contact : options_.archives) archives_.push_back({ArchiveLink(contact)});
  }

  Instant poll(Instant now) {
    endpoint.poll(now);
    spool.run_completions(now);
    bool has_report = false;
    for (ArchiveState& archive : archives_) has_report |= process_messages(now, archive);
    if (has_report) release_saved_packets(now);
    if (now >= offer_time) {
      offer_time = now + kOfferInterval;
      send_offers(now);
      update_alarms(now);
    }
    Instant deadline = offer_time;
    for (ArchiveState& archive : archives_) {
      if (BulkChannel* channel = archive.link.find_channel()) archive.server.serve_requests(*channel, spool.get_log());
      deadline = std::min(deadline, archive.link.poll(now));
    }
    return std::min({deadline, spool.poll(now), endpoint.poll(now)});
  }

  SaverStatus get_status(Instant now) const {
    return {.saved_packets = saved_count_,
            .unsaved_packets = spool.count_unsaved_packets(),
            .unspooled_packets = spool.get_unspooled_count(),
            .spool_bytes = spool.get_log().get_index().get_file_bytes(),
            .save_lag = spool.get_save_lag(now),
            .reachable_archives = get_usable_archives(now).size(),
            .alarms = alarms_.get_alarms()};
  }

  Endpoint endpoint;
  Spool spool;
  Instant offer_time = kLongAgo;

 private:
  // Returns true if a report has arrived.
  bool process_messages(Instant now, ArchiveState& archive) {
    if (archive.link.replace_closed_channel(now, endpoint)) {
      archive.server = {};
      archive.report.reset();
    }
    bool has_report = false;
    for (const Buffer& message : archive.link.take_messages()) {
      BulkChannel* const channel = archive.link.find_channel();
      if (channel == nullptr) break;
      if (auto request = decode_message<FetchRequest>(message)) {
        archive.server.add_request(*channel, std::move(*request));
      } else if (auto report = decode_message<SaveReport>(message)) {
        if (archive.report && archive.report->serial > report->serial) continue;
        archive.report = std::move(report);
        archive.refusal.clear();
        has_report = true;
      } else if (const auto refusal = decode_message<RequestRefusal>(message)) {
        archive.refusal = refusal->reason;
      }
    }
    return has_report;
  }

  // One per disk: the feed's replicas first, and otherwise the nearest first.
  std::vector<const ArchiveState*> get_usable_archives(Instant now) const {
    std::vector<const ArchiveState*> usable;
    for (const ArchiveState& archive : archives_) {
      const auto has_same_disk = [&](const ArchiveState* other) {
        return other->report->disk_id == archive.report->disk_id;
      };
      if (archive.is_usable(now) && std::ranges::none_of(usable, has_same_disk)) usable.push_back(&archive);
    }
    std::ranges::stable_sort(usable, {}, [](const ArchiveState* archive) { return !archive->report->is_replica; });
    return usable;
  }

  void release_saved_packets(Instant now) {
    struct Copies {
      RangeSet on_one_disk;
      RangeSet on_two_disks;
    };
    std::map<EpochId, Copies> epochs;
    for (const ArchiveState* archive : get_usable_archives(now)) {
      std::map<EpochId, RangeSet> synced;
      for (const ReportedEpoch& reported : archive->report->epochs) {
        spool.release_packets(reported.epoch, reported.deleted);
        synced[reported.epoch].add(reported.synced);
      }
      for (const auto& [epoch, ranges] : synced) {
        Copies& copies = epochs[epoch];
        copies.on_two_disks.add(copies.on_one_disk.get_intersection(ranges));
        copies.on_one_disk.add(ranges);
      }
    }
    for (const auto& [epoch, copies] : epochs) {
      const RangeSet saved = spool.release_packets(epoch, copies.on_two_disks);
      saved_count_ += saved.count_members();
      for (const SequenceRange& range : saved.get_ranges()) {
        if (options_.on_saved) options_.on_saved(now, epoch, range);
      }
    }
  }

  // Only two archives may fetch the backlog, which spares the venue's uplink. The third gets it from them.
  void send_offers(Instant now) {
    std::vector<const ArchiveState*> fetchers = get_usable_archives(now);
    fetchers.resize(std::min(fetchers.size(), kRequiredCopies));
    const SaveOffer full_offer{now, options_.feed, spool.get_save_lag(now), spool.describe_epochs(now)};
    SaveOffer query = full_offer;
    for (OfferedEpoch& epoch : query.epochs) epoch.overdue = {};
    for (const ArchiveState& archive : archives_) {
      BulkChannel* const channel = archive.link.find_channel();
      if (channel != nullptr) channel->send(std::ranges::count(fetchers, &archive) > 0 ? full_offer : query);
    }
  }

  std::string describe_archives(Instant now) const {
    std::string text;
    for (const ArchiveState& archive : archives_) {
      std::string_view state = archive.is_usable(now) ? "is reachable" : "is unreachable";
      if (archive.report && !archive.report->is_writable) state = "cannot write";
      if (!archive.link.get_certificate_problem().empty()) state = archive.link.get_certificate_problem();
      if (!archive.refusal.empty()) state = archive.refusal;
      text += fmt::format("; {}: {}", archive.link.get_name(), state);
    }
    return text;
  }

  void update_alarms(Instant now) {
    alarms_.set_alarm(now, "spool_full", spool.describe_failure(now));
    const uint64_t damaged_count = spool.get_log().get_counters().damaged_blocks;
    if (damaged_count > 0)
      alarms_.set_alarm(now, "spool_damaged", fmt::format("{} blocks of the spool are unreadable", damaged_count));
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

  const SaverOptions options_;
  AlarmSet alarms_;
  std::vector<ArchiveState> archives_;
  uint64_t saved_count_ = 0;
};

Saver::Saver(const Environment& environment, SaverOptions options, std::unique_ptr<Disk> spool)
    : state_(std::make_unique<State>(environment, std::move(options), std::move(spool))) {}

Saver::~Saver() = default;

void Saver::add_packet(Instant now, const PacketHeader& header, Bytes payload) {
  state_->spool.add_packet(now, header, payload);
}

void Saver::discard_epoch(EpochId epoch) { state_->spool.release_packets(epoch, {kAllSequences}); }

bool Saver::is_drained() const { return state_->spool.is_drained(); }

void Saver::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->endpoint.receive(now, route, datagrams);
}

Instant Saver::poll(Instant now) { return state_->poll(now); }

SaverStatus Saver::get_status(Instant now) const { return state_->get_status(now); }

}  // namespace feedrelay
