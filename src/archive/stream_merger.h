// Merges the packets of a feed's epochs into the stream that a replay returns.
//
// A packet is left out only on proof: another epoch supplies the same payload, or it did not air and packets of another
// stream aired directly before and after it. An epoch that never aired is also left out while another one was on air,
// unless the two carry the same stream.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "archive/merge_window.h"

namespace feedrelay {

// Bounds the difference between two inputs' latencies: a standby keeps 1.5 delays of its input.
inline constexpr Duration kMaxInputLag = 5s;

// The selected packets of one epoch.
struct MergeInput {
  struct SeamlessCut {
    Sequence end = 0;             // The replaced epoch's packet that is the same as this epoch's first.
    Sequence first_sequence = 0;  // Of this epoch.
    Duration offset{};            // The replaced epoch's timestamp of a payload minus this epoch's.
  };

  Duration shift{};                // From its timestamps to the common time axis.
  bool is_clock_measured = false;  // `shift` includes the error of its clock.
  // Of the whole epoch, on the common axis.
  WallTime start_time;
  WallTime end_time;
  Sequence first_sequence = 0;  // Of the whole epoch.
  // As in EpochTimeline.
  RangeSet air_time;
  RangeSet rival_air_time;
  bool has_never_aired = false;
  std::optional<size_t> predecessor_index;  // It ended before this epoch began.
  std::optional<size_t> replaced_index;
  std::optional<SeamlessCut> seamless_cut;
  // The epoch has packets before, or after, the selection.
  bool is_start_trimmed = false;
  bool is_end_trimmed = false;
};

// True if a merge compares the two. `inputs` are in the order of their start times.
bool may_share_payloads(const std::vector<MergeInput>& inputs, size_t earlier_index, size_t later_index);

class StreamMerger {
 public:
  struct Step {
    enum class Kind : uint8_t { kPacket, kInputNeeded, kInputDone, kDone };

    Kind kind = Kind::kDone;
    size_t input_index = 0;
    PacketRecord record;  // Its payload is valid until the next take_step.
  };
  struct Copy {
    size_t input_index = 0;
    Sequence sequence = 0;
    WallTime timestamp;
  };

  // `inputs` are in the order of their start times.
  explicit StreamMerger(std::vector<MergeInput> inputs) : inputs_(std::move(inputs)) {}

  // After kInputNeeded, call add_run or end_input before the merge can go on.
  Step take_step();
  void add_run(size_t input_index, PacketRun run);
  void end_input(size_t input_index);
  // After kPacket: the same packet of the same stream in other inputs. They are left out.
  const std::vector<Copy>& get_copies() const { return copies_; }
  // True if two inputs of a looped stream were matched at another pass than the nearest, so that one may be left out.
  bool has_ambiguous_match() const { return has_ambiguous_match_; }

 private:
  // The last packet that aired in another epoch.
  struct RivalPacket {
    WallTime timestamp;      // By the clock of the lane that remembers it.
    bool is_shared = false;  // That lane has the same payload.
    bool is_last_selected = false;
  };
  // An input that is being read.
  struct Lane {
    size_t index = 0;
    const MergeInput* input = nullptr;
    MergeWindow window;
    bool has_ended = false;
    bool has_shared_stream = false;
    std::optional<WallTime> previous_timestamp;  // Of the last packet that it has returned or left out.
    std::optional<RivalPacket> previous_rival;
    Duration loop_period = Duration::max();      // The last one found. The end of an input is too short to show it.
    WallTime late_copy_start = WallTime::max();  // From then on, another epoch's air time proves no refusal.
    size_t unshared_count = 0;                   // Its packets since the last one that another lane had too.

    const PacketRecord& get_head() const { return window.get_record(0); }
    bool has_head_aired() const { return input->air_time.contains(AirTime::to_position(get_head().timestamp)); }
  };
  // Of two lanes that were recorded at the same time.
  struct Relation {
    Duration offset{};           // The earlier input's timestamp of an instant minus the later one's.
    bool is_before_cut = false;  // The earlier input has not reached the seamless cut at which the later one starts.
    bool is_same_stream = false;
    bool is_aligned = false;     // The two heads are the same packet, unless an input lacks some.
    size_t scan_countdown = 0;   // In packets.
    bool is_handover = false;    // The later input began after the earlier one's end, perhaps with a late copy of it.
    bool has_conflicts = false;  // As in MergeWindow::Comparison, by the last conclusive one.
    bool has_other_framing = false;  // An unshared payload is then no loss of the other input.
    // The earlier input's packet from which the last comparison has shown the same framing.
    std::optional<Sequence> same_framing_start;
  };

  bool can_open_next_input() const;
  void open_next_input();
  bool needs_packets(const Lane& lane) const;
  Lane& get_lane(size_t input_index);

  Relation* find_relation(const Lane& lane, const Lane& other);
  // The time of `timestamp` of `source` by the clock of `target`.
  WallTime convert_time(WallTime timestamp, const Lane& source, const Lane& target);
  void set_offset(const Lane& lane, WallTime timestamp, const Lane& other, WallTime other_timestamp);
  MergeWindow::Search make_search(const Lane& lane, const Lane& other, Duration radius);
  bool has_same_head(const Lane& lane, const Lane& other, Duration max_distance);
  void compare_streams(Lane& lane, Lane& other, Relation& relation);
  void compare_framing(const Lane& lane, const Lane& other, Relation& relation);
  void order_late_copy(Lane& lane, const Lane& other, Relation& relation);
  // Relation::offset at the first payload that the two windows share. `has_equal_heads`: they were aligned until now.
  std::optional<Duration> search_offset(const Lane& lane, const Lane& other, Relation& relation, bool has_equal_heads);
  // The position in `other` of the packet at the head of `lane`.
  std::optional<size_t> find_copy(const Lane& lane, const Lane& other);

  bool is_displaced(const Lane& lane);
  bool is_rejoining(const Lane& lane);
  bool precedes(const Lane& lane, const Lane& other);
  Lane& choose_lane();
  void note_returned_packet(Lane& lane);
  void pop_packet(Lane& lane);

  const std::vector<MergeInput> inputs_;
  size_t next_index_ = 0;
  std::list<Lane> lanes_;
  std::map<std::pair<size_t, size_t>, Relation> relations_;  // By input indexes, the lower one first.
  std::optional<size_t> current_index_;                      // Of the last returned packet.
  std::vector<Copy> copies_;
  bool has_ambiguous_match_ = false;
};

}  // namespace feedrelay
