#include "archive/saver.h"

#include <algorithm>

#include "archive/acknowledgements.h"
#include "archive/alarm_set.h"
#include "archive/archive_link.h"
#include "archive/fetch.h"
#include "archive/spool.h"

namespace feedrelay {
namespace {

constexpr Duration kOfferInterval = 250ms;

constexpr size_t kRequiredCopies = 2;
// An archive that has answered no offer of this age, plus a round trip, leaves the backlog to others.
constexpr Duration kMaxAnswerAge = 750ms;
constexpr Duration kAlarmLag = 5s;
// After an outage all publishers start at once, to two archives each, beside their live feeds.
constexpr double kInitialRateFraction = 0.2;
// For headers, retransmissions and the backlog that congestion has left.
constexpr double kRequiredRateFactor = 1.5;

struct ArchiveState {
  ArchiveLink link;
  FetchServer server;
  std::string refusal;
  Instant offer_time = kLongAgo;
};

}  // namespace

class Saver::State {
 public:
  State(const Environment& environment, SaverOptions options, std::unique_ptr<Disk> disk)
      : endpoint(environment),
        spool(options.feed, std::move(disk), options.max_spool_bytes, environment.seed),
        options_(std::move(options)),
        alarms_("saving " + options_.feed, options_.on_alarm),
        acknowledgements_(options_.archives.size()) {
    for (const NodeContact& contact : options_.archives) archives_.push_back({ArchiveLink(contact)});
  }

  Instant poll(Instant now) {
    endpoint.poll(now);
    spool.run_completions(now);
    for (size_t index = 0; index < archives_.size(); ++index) process_messages(now, index);
    if (now >= alarm_time_) {
      alarm_time_ = now + kOfferInterval;
      update_alarms(now);
    }
    for (size_t index = 0; index < archives_.size(); ++index) {
      if (acknowledgements_.take_confirmation_request(index) || now >= archives_[index].offer_time)
        send_offer(now, index);
    }
    Instant deadline = kNever;
    for (ArchiveState& archive : archives_) {
      if (BulkChannel* channel = archive.link.find_channel()) archive.server.serve_requests(*channel, spool.get_log());
      deadline = std::min({deadline, archive.offer_time, archive.link.poll(now)});
    }
    return std::min({deadline, spool.poll(now), endpoint.poll(now)});
  }

  void close() {
    for (ArchiveState& archive : archives_) archive.link.close();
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

 private:
  void process_messages(Instant now, size_t archive_index) {
    ArchiveState& archive = archives_[archive_index];
    if (archive.link.replace_closed_channel(now, endpoint)) {
      archive.server = {};
      acknowledgements_.forget_archive(archive_index);
    }
    for (const Buffer& message : archive.link.take_messages()) {
      BulkChannel* const channel = archive.link.find_channel();
      if (channel == nullptr) break;
      if (auto request = decode_message<FetchRequest>(message)) {
        archive.server.add_request(*channel, std::move(*request));
      } else if (auto report = decode_message<SaveReport>(message)) {
        archive.refusal.clear();
        for (ReportedEpoch& epoch : report->epochs) {
          spool.release_packets(epoch.epoch, epoch.deleted);
          // A third copy of saved packets needs no confirmation.
          epoch.synced = spool.select_unsaved(epoch.epoch, epoch.synced);
        }
        report_saved(now,
                     acknowledgements_.add_report(now, archive_index, std::move(*report), channel->get_round_trip()));
      } else if (const auto refusal = decode_message<RequestRefusal>(message)) {
        archive.refusal = refusal->reason;
      }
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

  // The indexes of the archives that answer and can write: the feed's replicas first, and otherwise the nearest first.
  std::vector<size_t> get_usable_archives(Instant now) const {
    std::vector<size_t> usable;
    for (const bool is_replica : {true, false}) {
      for (size_t index = 0; index < archives_.size(); ++index) {
        const SaveReport* const report = acknowledgements_.find_report(now, index);
        const BulkChannel* const channel = archives_[index].link.find_channel();
        if (report == nullptr || channel == nullptr ||
            now - report->offer_time > kMaxAnswerAge + channel->get_round_trip())
          continue;
        if (report->is_writable && report->is_replica == is_replica) usable.push_back(index);
      }
    }
    return usable;
  }

  // Only two archives may fetch the backlog, which spares the venue's uplink. The third gets it from them.
  void send_offer(Instant now, size_t archive_index) {
    archives_[archive_index].offer_time = now + kOfferInterval;
    BulkChannel* const channel = archives_[archive_index].link.find_channel();
    if (channel == nullptr) return;
    SaveOffer offer{now, options_.feed, spool.get_save_lag(now), spool.describe_epochs(now)};
    std::vector<size_t> fetchers = get_usable_archives(now);
    if (fetchers.size() > kRequiredCopies) fetchers.resize(kRequiredCopies);
    if (fetchers.size() == kRequiredCopies && std::ranges::count(fetchers, archive_index) == 0) {
      for (OfferedEpoch& epoch : offer.epochs) epoch.overdue = {};
    }
    channel->set_initial_rate(spool.get_input_rate(now) * kInitialRateFraction);
    channel->set_required_rate(spool.get_input_rate(now) * kRequiredRateFactor);
    channel->send(offer);
  }

  std::string describe_archives(Instant now) const {
    std::string text;
    for (size_t index = 0; index < archives_.size(); ++index) {
      const ArchiveState& archive = archives_[index];
      const SaveReport* const report = acknowledgements_.find_report(now, index);
      std::string_view state = report == nullptr ? "unreachable" : report->is_writable ? "reachable" : "cannot write";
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
  Acknowledgements acknowledgements_;
  std::vector<ArchiveState> archives_;
  Instant alarm_time_ = kLongAgo;
  uint64_t saved_count_ = 0;
};

Saver::Saver(const Environment& environment, SaverOptions options, std::unique_ptr<Disk> spool)
    : state_(std::make_unique<State>(environment, std::move(options), std::move(spool))) {}

Saver::~Saver() = default;

void Saver::add_packet(Instant now, const PacketHeader& header, Bytes payload) {
  state_->spool.add_packet(now, header, payload);
}

void Saver::discard_epoch(EpochId epoch) { state_->spool.release_packets(epoch, {kAllSequences}); }

void Saver::close() { state_->close(); }

bool Saver::is_drained() const { return state_->spool.is_drained(); }

void Saver::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->endpoint.receive(now, route, datagrams);
}

Instant Saver::poll(Instant now) { return state_->poll(now); }

SaverStatus Saver::get_status(Instant now) const { return state_->get_status(now); }

}  // namespace feedrelay
