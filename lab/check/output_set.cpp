#include "lab/check/output_set.h"

#include <algorithm>

namespace feedrelay::lab {

void OutputSet::add_output(Duration now, size_t subscription_index) {
  outputs_.push_back({subscription_index, {checker_, subscription_index, now}, has_started_});
  SubscriptionChecker& checker = outputs_.back().checker;
  if (verdict_) checker.on_verdict(now, *verdict_);
  if (!has_signal_) checker.on_signal_changed(now, false);
  if (suspension_reason_) checker.on_suspended(now, *suspension_reason_);
}

void OutputSet::add_event(Duration now, size_t subscription_index, const PlannedEvent& event) {
  const auto output = std::ranges::find(outputs_, subscription_index, &Output::subscription_index);
  if (output == outputs_.end()) return;
  output->checker.add_event(event);
  if (event.action != Action::kLeave) return;
  finish_output(now, *output);
  outputs_.erase(output);
}

void OutputSet::finish(Duration now) {
  for (Output& output : outputs_) finish_output(now, output);
  outputs_.clear();
}

void OutputSet::finish_output(Duration now, Output& output) {
  run_check(output, [&](SubscriptionChecker& checker) { checker.finish(now); });
}

bool OutputSet::is_admitted(size_t subscription_index) const {
  const auto output = std::ranges::find(outputs_, subscription_index, &Output::subscription_index);
  return output != outputs_.end() && output->checker.is_accepted();
}

void OutputSet::on_verdict(Duration now, const Verdict& verdict) {
  verdict_ = verdict;
  for (Output& output : outputs_) output.checker.on_verdict(now, verdict);
}

void OutputSet::on_release(Duration now, std::span<const Packet* const> packets, const MediaKey& key) {
  has_started_ = true;
  runs_.clear();
  std::vector<VerifiedRun>* const runs = outputs_.size() > 1 ? &runs_ : nullptr;
  for (Output& output : outputs_) {
    std::span<const Packet* const> released = packets;
    if (output.awaits_keyframe) {
      released = {std::ranges::find_if(packets, [](const Packet* packet) { return packet->get_header().is_keyframe; }),
                  packets.end()};
      output.awaits_keyframe = released.empty();
    }
    run_check(output, [&](SubscriptionChecker& checker) { checker.on_release(now, released, key, runs); });
  }
}

void OutputSet::on_gap(Duration now, EpochId epoch, SequenceRange range) {
  has_started_ = true;
  for (Output& output : outputs_) {
    if (!output.awaits_keyframe)
      run_check(output, [&](SubscriptionChecker& checker) { checker.on_gap(now, epoch, range); });
  }
}

void OutputSet::on_epoch_changed(Duration now) {
  for (Output& output : outputs_) output.checker.on_epoch_changed(now);
}

void OutputSet::on_signal_changed(Duration now, bool has_signal) {
  has_signal_ = has_signal;
  for (Output& output : outputs_) output.checker.on_signal_changed(now, has_signal);
}

void OutputSet::on_suspended(Duration now, const std::string& reason) {
  suspension_reason_ = reason;
  for (Output& output : outputs_) output.checker.on_suspended(now, reason);
}

void OutputSet::on_resumed(Duration now) {
  suspension_reason_.reset();
  for (Output& output : outputs_) output.checker.on_resumed(now);
}

}  // namespace feedrelay::lab
