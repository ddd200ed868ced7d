#include "archive/replay/unrecorded_join.h"

#include <algorithm>

namespace feedrelay {

void UnrecordedJoin::add_earlier_packet(ReplayPacket packet) {
  if (std::exchange(end_, packet.record.sequence + 1) != packet.record.sequence) digests_.clear();
  packet.classify_payload();
  digests_.push_back(packet.digest);
}

SequenceRange UnrecordedJoin::find_overlap(const PacketRun& run) const {
  std::vector<uint64_t> later;
  for (const PacketRecord record : run) {
    ReplayPacket packet{.record = record};
    packet.classify_payload();
    later.push_back(packet.digest);
  }
  const auto is_unique = [&](uint64_t digest) { return std::ranges::count(digests_, digest) == 1; };
  // The first packet is excluded: a second publication of a file begins where the first one began.
  for (size_t begin = 1; begin < digests_.size(); ++begin) {
    const std::span common = std::span(digests_).subspan(begin, std::min(digests_.size() - begin, later.size()));
    if (!std::equal(common.begin(), common.end(), later.begin())) continue;
    const Sequence first = end_ - (digests_.size() - begin);
    return std::ranges::any_of(common, is_unique) ? SequenceRange{first, first + common.size()} : SequenceRange{};
  }
  return {};
}

}  // namespace feedrelay
