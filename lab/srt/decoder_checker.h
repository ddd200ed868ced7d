// Judges a subscription of which only an SRT decoder's output is visible. Every `now` is true time.
#pragma once

#include "lab/check/checker.h"

namespace feedrelay::lab {

// A decoder has no events, so its missing packets count as reported, and its changes of epoch as signalled.
class DecoderChecker {
 public:
  DecoderChecker(Checker& checker, const Plan& plan, const PublicationRecord& record, size_t subscription_index,
                 Duration now);

  SubscriptionChecker& get_checker() { return checker_; }
  void on_payload(Duration now, Bytes payload);
  // A single socket depends on node `edge_index` from `now` on. If the scenario stops that edge, the time that a
  // reconnection may take is excused.
  void excuse_reconnection(Duration now, size_t edge_index, bool is_connected);
  void finish(Duration now);

 private:
  void report_absence(Duration now, PacketIndex end);

  const Plan& plan_;
  const PlannedFeed& feed_;
  const FeedRecord& record_;
  SubscriptionChecker checker_;
  std::optional<PacketIndex> next_index_;
};

}  // namespace feedrelay::lab
