#include "roles/publisher/epoch_linker.h"

#include <algorithm>

namespace feedrelay {

void EpochLinker::start_epoch(EpochId epoch, Sequence first_sequence) {
  unlinked_epochs_.clear();
  role_ = EpochRole::kPending;
  handover_.reset();
  early_flags_ = {};
  begin_record(epoch, first_sequence);
}

void EpochLinker::continue_epoch(EpochId epoch, Sequence first_sequence, Duration clock_step, EpochJoin join) {
  if (is_linked_) {
    handover_ = {StreamPosition{epoch_, end_}, clock_step, join, true};
  } else if (handover_) {
    handover_->clock_offset += clock_step;
    if (handover_->grandparent) handover_->grandparent->clock_offset += clock_step;
  }
  begin_record(epoch, first_sequence);
}

void EpochLinker::begin_record(EpochId epoch, Sequence first_sequence) {
  epoch_ = epoch;
  first_sequence_ = end_ = first_sequence;
  is_linked_ = false;
  unlinked_epochs_.push_back(epoch);
  publication_.epochs[epoch].role = role_;
}

void EpochLinker::set_term(const Term& term) {
  term_ = term;
  record_link();
}

void EpochLinker::raise_role(EpochRole role) {
  role_ = std::max(role_, role);
  for (const EpochId epoch : unlinked_epochs_) publication_.epochs[epoch].role = role_;
}

void EpochLinker::set_handover(const Handover& handover) {
  if (!handover_) handover_ = handover;
  record_link();
}

void EpochLinker::add_packet(Sequence sequence, bool follows_encoder_switch) {
  end_ = std::max(end_, sequence + 1);
  record_link();
  if (!follows_encoder_switch) return;
  RangeSet& switches = publication_.epochs[epoch_].encoder_switch_sequences;
  switches.add(SequenceRange{sequence, sequence + 1});
  if (const std::vector<SequenceRange>& ranges = switches.get_ranges(); ranges.size() > kMaxSwitchRangeCount)
    switches.add(SequenceRange{ranges[0].begin, ranges[1].end});
}

void EpochLinker::record_link() {
  if (is_linked_ || !handover_ || term_.number == 0 || end_ <= first_sequence_) return;
  is_linked_ = true;
  unlinked_epochs_.clear();
  EpochRecord& record = publication_.epochs[epoch_];
  record.role = EpochRole::kActive;
  record.link = {.epoch = epoch_,
                 .first_sequence = first_sequence_,
                 .term = term_,
                 .spool_id = publication_.spool_history.value_or(SpoolHistory{}).spool_id,
                 .parent = handover_->parent,
                 .clock_offset = handover_->clock_offset,
                 .join = handover_->join,
                 .grandparent = handover_->grandparent};
}

// A subscriber that changes to an epoch without a parent comes from one that the publisher did not know.
JoinFlags EpochLinker::get_join_flags() const {
  return handover_ && handover_->parent ? JoinFlags(handover_->join, handover_->is_parent_complete) : early_flags_;
}

}  // namespace feedrelay
