// Judges every packet and event of a subscription against the lab's record and clock. Every `now` is true time.
#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "lab/check/excuses.h"
#include "lab/check/publication_record.h"
#include "lab/check/totals.h"
#include "routing/verdict.h"
#include "wire/media_key.h"

namespace feedrelay::lab {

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
  struct VerifiedPacket {
    Block digest{};
    MediaKey key;
    Duration time{};
  };

  const std::vector<ExcuseWindow>& get_network_excuses(size_t feed_index, size_t region);

  const Plan& plan_;
  const PublicationRecord& record_;
  CheckTotals totals_;
  std::vector<std::vector<VerifiedPacket>> verified_packets_;  // A ring per feed.
  std::map<std::pair<size_t, size_t>, std::vector<ExcuseWindow>> network_excuses_;
};

class SubscriptionChecker {
 public:
  // Created when the subscription is requested.
  SubscriptionChecker(Checker& checker, size_t subscription_index, Duration now);

  void on_verdict(Duration now, const Verdict& verdict);
  void on_release(Duration now, std::span<const Packet* const> packets, const MediaKey& key);
  // In place of on_release, for a `feedrelay subscribe` process, of which only the payloads are visible.
  void on_payload(Duration now, Bytes payload);
  void on_gap(Duration now, EpochId epoch, SequenceRange range);
  void on_epoch_changed(Duration now);
  void on_signal_changed(Duration now, bool has_signal);
  // The subscription is a member of `event`, by Plan::select_subscriptions.
  void add_event(const PlannedEvent& event);
  // The last call: the subscription leaves, or the run has reached Plan::get_end_time.
  void finish(Duration now);

  bool is_accepted() const { return outcome_.accept_time_ns != kForever.count(); }

 private:
  enum class Absence : uint8_t { kReported, kUnreported, kEpochEnded };

  // False if the packet repeats or goes back.
  bool advance_to(Duration now, PacketIndex index);
  void start_stream(Duration now, PacketIndex index, bool is_released);
  void skip_to(Duration now, PacketIndex index);
  void count_absent(Duration now, PacketIndex end, Absence absence);
  void count_released(Duration now, Duration publish_time, uint64_t count);
  void count_corrupt(Duration now, std::string_view description);
  bool verify_packet(const Packet& packet, const MediaKey& key, PacketIndex index) const;
  void check_signal_loss(Duration now, PacketIndex begin, PacketIndex end);
  void check_start(Duration now, Duration start_time);
  void check_answer(Duration now);
  bool is_excused(Duration begin, Duration end) const;
  std::string describe_packets(PacketIndex begin, PacketIndex end) const;
  void add_failure(const std::string& kind, Duration now, std::string_view message);

  Checker& checker_;
  const FeedRecord& record_;
  size_t feed_index_;
  PacketIndex next_index_ = 0;  // Every owed packet before it is counted.
  bool has_started_ = false;
  const PublishedEpoch* epoch_ = nullptr;  // Of the last packet that was released or reported.
  size_t unmatched_epoch_changes_ = 0;
  PacketIndex absence_begin_ = 0;             // The packets from here to `next_index_` were not released.
  std::vector<SequenceRange> absent_ranges_;  // Packet indexes; only the most recent ranges.
  Duration request_time_;
  Duration queue_time_ = kForever;
  Duration signal_lost_time_ = kForever;
  Duration signal_restored_time_ = kForever;
  std::vector<ExcuseWindow> excuses_;
  std::vector<ExcuseWindow> freezes_;
  SubscriptionOutcome outcome_;
};

}  // namespace feedrelay::lab
