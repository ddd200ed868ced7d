// Records each of a publisher's epochs for the spool: its role, its encoder switches and, once it airs, its link.
#pragma once

#include <optional>
#include <vector>

#include "core/feed/publication_state.h"

namespace feedrelay {

// A publisher's decision on where its epoch continues the feed.
struct Handover {
  std::optional<StreamPosition> parent;
  Duration clock_offset{};  // As in EpochLink.
  EpochJoin join = EpochJoin::kNewStream;
  bool is_parent_complete = false;  // As in JoinFlags.
  std::optional<GrandparentLink> grandparent{};
};

// An epoch is linked with its first packet that may air, so no link of one publisher names an empty epoch of its own.
class EpochLinker {
 public:
  static constexpr size_t kMaxSwitchRangeCount = 64;

  // `publication` outlives the linker.
  explicit EpochLinker(PublicationState& publication) : publication_(publication) {}

  // `epoch` does not continue the previous one. It is pending.
  void start_epoch(EpochId epoch, Sequence first_sequence);
  // `epoch` takes the input after the previous one's last packet. Its timestamps are later by `clock_step`.
  void continue_epoch(EpochId epoch, Sequence first_sequence, Duration clock_step, EpochJoin join);
  // For the links that follow.
  void set_term(const Term& term);
  // Applies to the epochs since start_epoch, and to those that continue them.
  void raise_role(EpochRole role);
  // The current epoch, a standby's recording, has the stream of the active publisher.
  void mark_same_stream() { publication_.epochs[epoch_].is_same_stream = true; }
  // Subscribers may enter the current epoch before its handover is decided. The argument is as in JoinFlags.
  void announce_parent(bool is_parent_complete) { early_flags_ = {EpochJoin::kEstimated, is_parent_complete}; }
  // The current epoch airs after `handover`. Has no effect if that has been decided.
  void set_handover(const Handover& handover);
  // The current epoch's packets below `end` arrived while another publisher had the feed.
  void skip_packets(Sequence end) { first_sequence_ = std::max(first_sequence_, end); }
  void add_packet(Sequence sequence, bool follows_encoder_switch);

  // Of the current epoch.
  JoinFlags get_join_flags() const;

 private:
  void begin_record(EpochId epoch, Sequence first_sequence);
  void record_link();

  PublicationState& publication_;
  std::vector<EpochId> unlinked_epochs_;  // Since start_epoch, until one is linked.
  EpochRole role_ = EpochRole::kPending;
  Term term_;
  std::optional<Handover> handover_;
  JoinFlags early_flags_;
  EpochId epoch_{};
  Sequence first_sequence_ = 0;  // That may air.
  Sequence end_ = 0;
  bool is_linked_ = false;
};

}  // namespace feedrelay
