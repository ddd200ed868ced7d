// The outputs of one received stream. Each is a subscription, and has a checker of its own.
#pragma once

#include <list>
#include <optional>

#include "core/base/prefetch.h"
#include "lab/check/checker.h"

namespace feedrelay::lab {

// Every `now` is true time. An output that is added to a running stream starts at its next keyframe.
class OutputSet {
 public:
  explicit OutputSet(Checker& checker) : checker_(checker) {}

  void add_output(Duration now, size_t subscription_index);
  // Tells the output's checker, and removes the output if `event` is a leave.
  void add_event(Duration now, size_t subscription_index, const PlannedEvent& event);
  // Removes all outputs.
  void finish(Duration now);

  bool is_empty() const { return outputs_.empty(); }
  void prefetch_first_output() const {
    if (!outputs_.empty()) prefetch_object(outputs_.front());
  }
  bool is_admitted(size_t subscription_index) const;

  // As those of SubscriptionChecker, for all outputs.
  void on_verdict(Duration now, const Verdict& verdict);
  void on_release(Duration now, std::span<const Packet* const> packets, const MediaKey& key);
  void on_gap(Duration now, EpochId epoch, SequenceRange range);
  void on_epoch_changed(Duration now);
  void on_signal_changed(Duration now, bool has_signal);
  void on_suspended(Duration now, const std::string& reason);
  void on_resumed(Duration now);

  // Calls `check` with the SubscriptionChecker of one output, unless that has been removed.
  template <class Function>
  void check_output(size_t subscription_index, const Function& check) {
    for (Output& output : outputs_) {
      if (output.subscription_index == subscription_index) run_check(output, check);
    }
  }

 private:
  struct Output {
    size_t subscription_index;
    SubscriptionChecker checker;
    bool awaits_keyframe;
  };

  // The stream's bytes are those of its oldest output. Those of the others are counted as repeated.
  template <class Function>
  void run_check(Output& output, const Function& check) {
    CheckTotals& totals = checker_.get_totals();
    const uint64_t previous_bytes = totals.delivered_payload_bytes + totals.undelivered_payload_bytes;
    check(output.checker);
    if (&output != &outputs_.front())
      totals.repeated_payload_bytes +=
          totals.delivered_payload_bytes + totals.undelivered_payload_bytes - previous_bytes;
  }
  void finish_output(Duration now, Output& output);

  Checker& checker_;
  std::list<Output> outputs_;
  std::vector<VerifiedRun> runs_;  // Of the current release.
  std::optional<Verdict> verdict_;
  std::optional<std::string> suspension_reason_;
  bool has_signal_ = true;
  bool has_started_ = false;
};

}  // namespace feedrelay::lab
