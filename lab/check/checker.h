// Judges every packet and event of a subscription against the lab's record and clock. Every `now` is true time.
#pragma once

#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "control/admission/protocol/verdict.h"
#include "core/wire/media_key.h"
#include "lab/check/excuses.h"
#include "lab/check/publication_record.h"
#include "lab/check/totals.h"

namespace feedrelay::lab {

inline constexpr Duration kReleaseTolerance = 20ms;

// The span of one entry of CheckTotals::release_errors: a second, unless that would make more than 200 entries.
inline Duration get_error_interval(const Plan& plan) { return 1s * (1 + plan.get_end_time() / 200s); }

// What the subscriptions of one thread share.
class Checker {
 public:
  // Both arguments outlive the checker.
  Checker(const Plan& plan, const PublicationRecord& record);

  // Complete once every SubscriptionChecker has finished.
  CheckTotals& get_totals() { return totals_; }

 private:
  friend class SubscriptionChecker;
  // A packet whose header and payload equal the source's. Equal digests mean equal bytes.
  struct alignas(64) VerifiedPacket {
    Block digest{};
    MediaKey key;
    PacketIndex index = ~PacketIndex{0};
    Duration time{};
    uint64_t payload_bytes = 0;

    bool matches(const Packet& packet, const MediaKey& packet_key, PacketIndex packet_index) const {
      return index == packet_index && digest == packet.get_digest() && key == packet_key;
    }
  };

  const std::vector<ExcuseWindow>& get_network_excuses(size_t feed_index, size_t region);

  const Plan& plan_;
  const PublicationRecord& record_;
  Duration error_interval_;
  CheckTotals totals_;
  std::vector<std::vector<VerifiedPacket>> verified_packets_;  // A ring per feed.
  std::map<std::pair<size_t, size_t>, std::vector<ExcuseWindow>> network_excuses_;
};

// Consecutive packets of one release that share a slot and equal the source's.
struct VerifiedRun {
  const Packet* const* first_packet = nullptr;  // The element of the release.
  PacketIndex first_index = 0;
  uint64_t count = 0;
  uint64_t payload_bytes = 0;
};

class SubscriptionChecker {
 public:
  // Created when the subscription is requested.
  SubscriptionChecker(Checker& checker, size_t subscription_index, Duration now);

  void on_verdict(Duration now, const Verdict& verdict);
  // The outputs of one stream may share `runs` for one release and key, so that only the first compares the packets.
  void on_release(Duration now, std::span<const Packet* const> packets, const MediaKey& key,
                  std::vector<VerifiedRun>* runs = nullptr);
  // In place of on_release, for a `feedrelay subscribe` process, of which only the payloads are visible.
  void on_payload(Duration now, Bytes payload);
  void on_gap(Duration now, EpochId epoch, SequenceRange range);
  void on_epoch_changed(Duration now);
  void on_signal_changed(Duration now, bool has_signal);
  // Both come in stream order: the gap of a suspension is reported between them.
  void on_suspended(Duration now, const std::string& reason);
  void on_resumed(Duration now);
  // The subscription is a member of `event`, by Plan::select_subscriptions.
  void add_event(const PlannedEvent& event);
  // The last call: the subscription leaves, or the run has reached Plan::get_end_time.
  void finish(Duration now);

  bool is_accepted() const { return outcome_.accept_time != kForever; }

 private:
  enum class Absence : uint8_t {
    kReported,
    kUnreported,
    kImplied,  // By an epoch change, or by the end of the subscription: no later release made a report due.
  };

  void check_packet(Duration now, const Packet& packet, const MediaKey& key);
  VerifiedRun find_verified_run(std::span<const Packet* const> packets, const MediaKey& key,
                                std::vector<VerifiedRun>* runs) const;
  void check_takeover(Duration now, EpochId epoch, PacketIndex index);
  // Prepares for the release of packet `index`. False if it repeats or goes back.
  bool begin_release(Duration now, PacketIndex index, std::optional<EpochId> epoch);
  void count_released(Duration now, Duration publish_time, uint64_t count);
  void count_corrupt(Duration now);
  void count_unknown(Duration now, std::string_view description);
  void start_stream(Duration now, PacketIndex index, bool is_released);
  // `epoch` is that of packet `index`, if the subscription shows it.
  void skip_to(Duration now, PacketIndex index, std::optional<EpochId> epoch = {});
  void skip_with_standby(Duration now, PacketIndex index, std::optional<EpochId> epoch);
  void count_absent(Duration now, PacketIndex end, Absence absence);
  // Adds packet `index` to the current suspension. False if there is none, or if it began too late.
  bool add_to_suspension(PacketIndex index);
  bool is_suspended() const { return !outcome_.suspensions.empty() && outcome_.suspensions.back().end == kForever; }
  // True if its own site suspends the subscription before its start.
  bool is_start_suspended() const;
  void postpone_start(Duration now);
  bool is_muted(PacketIndex index) const;
  void end_absence(Duration now);
  void finish_without_start(Duration now);
  Duration get_start_deadline() const;
  void check_answer(Duration now, bool is_resolved);
  // Whether an excuse window overlaps the times from `begin` to `end`.
  bool is_excused(Duration begin, Duration end) const;
  // `packets`, unless empty, are named at the start of the message.
  void add_failure(const std::string& kind, Duration now, SequenceRange packets, std::string_view message);

  Checker& checker_;
  const FeedRecord& record_;
  size_t feed_index_;
  Duration delay_;
  PacketIndex next_index_ = 0;             // Every owed packet before it is counted.
  const PublishedEpoch* epoch_ = nullptr;  // Of the last packet that was released or reported. Null before the start.
  std::optional<EpochId> released_epoch_;  // Of the last packet, with a standby.
  size_t unmatched_epoch_changes_ = 0;
  std::optional<PacketIndex> absence_begin_;  // The packets from here to `next_index_` were not released.
  std::deque<SequenceRange> absent_ranges_;   // Packet indexes of the most recent absences.
  Duration request_time_;
  Duration earliest_start_time_ = -kForever;  // Set by postpone_start.
  Duration queue_time_ = kForever;
  bool has_signal_ = true;
  Duration signal_lost_time_ = kForever;  // The first report that no release with signal has followed.
  Duration resume_time_ = kForever;       // The first release since the signal was last lost.
  std::vector<ExcuseWindow> excuses_;
  std::vector<ExcuseWindow> freezes_;
  SubscriptionOutcome outcome_;
};

}  // namespace feedrelay::lab
