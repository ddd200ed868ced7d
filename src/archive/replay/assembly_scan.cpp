#include "archive/replay/assembly_scan.h"

namespace feedrelay {

Instant AssemblyScan::poll(Instant now, ReplayFetcher& fetcher) {
  using Kind = ReplayAssembler::Step::Kind;
  while (!is_finished_) {
    const ReplayAssembler::Step step = assembler_.take_step();
    is_finished_ = step.kind == Kind::kDone;
    if (step.kind != Kind::kInputNeeded) {
      if (!is_finished_) callbacks_.on_step(step);
      continue;
    }
    const ReplayPart& part = parts_[step.part_index];
    ReplayFetcher::Item item = fetcher.take_item(now, part.stream, part.packets, part.selected);
    if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item))
      return std::min(wait->deadline, fetcher.send_requests(now));
    if (auto* run = std::get_if<PacketRun>(&item)) {
      assembler_.add_run(step.part_index, std::move(*run));
    } else if (const auto* gap = std::get_if<ReplayFetcher::Gap>(&item)) {
      callbacks_.on_gap(part, gap->range);
    } else {
      assembler_.end_part(step.part_index);
    }
  }
  return kNever;
}

}  // namespace feedrelay
