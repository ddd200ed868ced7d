#include "tests/archive/test_assembly.h"

#include <gtest/gtest.h>

#include "tests/support/test_recording.h"

namespace feedrelay {
namespace {

constexpr size_t kRunSize = 300;

MergedEpochs describe_recordings(const std::vector<TestRecording>& recordings) {
  ListReply reply;
  for (size_t index = 0; index < recordings.size(); ++index) {
    const TestRecording& recording = recordings[index];
    StreamSummary& summary = reply.streams.emplace_back().summary;
    summary.stream = {"feed", EpochId{index + 1}};
    for (const TestRecording::Packet& packet : recording.packets)
      summary.held.add(SequenceRange{packet.sequence, packet.sequence + 1});
    summary.knowledge = {.first_timestamp = recording.packets.front().timestamp,
                         .last_timestamp = recording.packets.back().timestamp,
                         .known = summary.held,
                         .air_time = recording.air_time,
                         .marks = recording.marks};
  }
  return merge_replies({{"archive", reply}});
}

// Removes them from `remaining`.
PacketRun take_first_packets(const TestRecording& recording, RangeSet& remaining) {
  PacketRun run;
  const SequenceRange range = remaining.get_ranges().front();
  auto packet = std::ranges::lower_bound(recording.packets, range.begin, {}, &TestRecording::Packet::sequence);
  for (size_t count = std::min(range.get_size(), kRunSize); count > 0; --count, ++packet)
    run.append({packet->sequence, packet->timestamp, packet->is_keyframe, packet->payload, packet->rtp_step});
  remaining.remove(run.get_range());
  return run;
}

void add_step(const ReplayAssembler::Step& step, Assembly& assembly) {
  Buffer payload(step.record.payload.begin(), step.record.payload.end());
  if (step.kind == ReplayAssembler::Step::Kind::kAlternate) assembly.alternates[step.reason].push_back(payload);
  if (step.kind != ReplayAssembler::Step::Kind::kPacket) return;
  assembly.cut_count += step.follows_cut && !assembly.payloads.empty() ? 1 : 0;
  assembly.is_estimated |= step.is_estimated;
  assembly.payloads.push_back(std::move(payload));
}

}  // namespace

std::vector<uint64_t> Assembly::list_numbers() const {
  std::vector<uint64_t> numbers;
  numbers.reserve(payloads.size());
  for (const Buffer& payload : payloads) numbers.push_back(load_integer<uint64_t>(payload.data()));
  return numbers;
}

std::string Assembly::join_payloads() const {
  std::string text;
  for (const Buffer& payload : payloads) text.append(payload.begin(), payload.end());
  return text;
}

bool Assembly::is_complete() const {
  return !is_estimated &&
         std::ranges::none_of(alternates, [](const auto& entry) { return is_content_missing(entry.first); });
}

Buffer make_number_payload(uint64_t number) {
  Buffer payload(sizeof number);
  store_integer(payload.data(), number);
  return payload;
}

Assembly assemble_recordings(const std::vector<TestRecording>& recordings) {
  using Kind = ReplayAssembler::Step::Kind;
  const MergedEpochs epochs = describe_recordings(recordings);
  std::map<EpochId, SequenceRange> ranges;
  std::map<EpochId, RangeSet> undecided;
  for (const auto& [stream, epoch] : epochs) {
    ranges[stream.epoch] = epoch.held.get_bounds();
    undecided[stream.epoch] = epoch.held;
  }
  const EpochTimeline timeline(epochs, "feed");
  ReplayParts parts = plan_parts(epochs, timeline, build_epoch_chain(epochs, timeline), ranges, {});
  std::vector<RangeSet> remaining;
  for (const ReplayPart& part : parts) remaining.push_back(part.packets.get_intersection(epochs.at(part.stream).held));
  ReplayAssembler assembler(parts);
  Assembly assembly;
  size_t buffered_count = 0;
  std::pair<size_t, Sequence> chain_end;
  for (auto step = assembler.take_step(); step.kind != Kind::kDone; step = assembler.take_step()) {
    const size_t index = step.part_index;
    const EpochId epoch = parts[index].stream.epoch;
    if (step.kind == Kind::kInputNeeded && remaining[index].is_empty()) {
      assembler.end_part(index);
    } else if (step.kind == Kind::kInputNeeded) {
      PacketRun run = take_first_packets(recordings[static_cast<size_t>(epoch) - 1], remaining[index]);
      buffered_count += run.get_range().get_size();
      assembly.max_buffered_count = std::max(assembly.max_buffered_count, buffered_count);
      assembler.add_run(index, std::move(run));
    } else {
      const Sequence sequence = step.record.sequence;
      --buffered_count;
      EXPECT_TRUE(undecided[epoch].contains(sequence)) << "decided twice";
      undecided[epoch].remove(SequenceRange{sequence, sequence + 1});
      if (!parts[index].side) {
        EXPECT_EQ(step.kind, Kind::kPacket);
        EXPECT_LE(std::exchange(chain_end, {index, sequence + 1}), std::pair(index, sequence));
      }
      add_step(step, assembly);
    }
  }
  for (const auto& [epoch, packets] : undecided) EXPECT_EQ(packets, RangeSet{});
  return assembly;
}

}  // namespace feedrelay
