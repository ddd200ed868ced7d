#include "archive/merge_window.h"

#include <algorithm>
#include <string_view>
#include <utility>

namespace feedrelay {
namespace {

// 87 MB, and more than kSpan of a feed of 65 Mbit/s.
constexpr size_t kMaxPacketCount = size_t{1} << 16;

size_t hash_payload(Bytes payload) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(payload.data()), payload.size()});
}

}  // namespace

void MergeWindow::add_run(PacketRun run) {
  for (const PacketRecord record : runs_.emplace_back(std::move(run))) {
    entries_.push_back({record});
    if (is_indexed_) index_entry(entries_.size() - 1);
  }
}

void MergeWindow::index_entry(size_t position) {
  Entry& entry = entries_[position];
  entry.hash = hash_payload(entry.record.payload);
  Occurrences& occurrences = occurrences_[entry.hash];
  occurrences = {occurrences.count + 1, popped_count_ + position};
}

void MergeWindow::pop_packet() {
  const Entry entry = entries_.front();
  entries_.pop_front();
  ++popped_count_;
  while (runs_.front().get_range().end <= entry.record.sequence) runs_.pop_front();
  if (!is_indexed_) return;
  past_entries_.push_back({entry.record.timestamp, entry.hash});
  while (past_entries_.size() > kMaxPacketCount || past_entries_.front().timestamp < entry.record.timestamp - kSpan) {
    const auto occurrences = occurrences_.find(past_entries_.front().hash);
    if (--occurrences->second.count == 0) occurrences_.erase(occurrences);
    past_entries_.pop_front();
  }
}

void MergeWindow::set_indexed(bool is_indexed) {
  if (std::exchange(is_indexed_, is_indexed) == is_indexed) return;
  past_entries_.clear();
  occurrences_.clear();
  for (size_t position = 0; is_indexed && position < entries_.size(); ++position) index_entry(position);
}

bool MergeWindow::is_full() const {
  return entries_.size() >= kMaxPacketCount ||
         (!entries_.empty() && entries_.back().record.timestamp - entries_.front().record.timestamp > kSpan);
}

bool MergeWindow::is_unique(size_t position) const { return occurrences_.at(entries_[position].hash).count == 1; }

bool MergeWindow::has_same_payload(size_t position, const MergeWindow& other, size_t other_position) const {
  const Entry& entry = entries_[position];
  const Entry& other_entry = other.entries_[other_position];
  return entry.hash == other_entry.hash && std::ranges::equal(entry.record.payload, other_entry.record.payload);
}

std::optional<size_t> MergeWindow::find_copy(size_t position, const MergeWindow& other) const {
  const auto found = other.occurrences_.find(entries_[position].hash);
  if (found == other.occurrences_.end() || found->second.count != 1 || found->second.last_number < other.popped_count_)
    return {};
  const size_t other_position = found->second.last_number - other.popped_count_;
  if (!is_unique(position) || !has_same_payload(position, other, other_position)) return {};
  return other_position;
}

size_t MergeWindow::find_next_unique(size_t position) const {
  while (++position < get_size() && !is_unique(position)) continue;
  return position;
}

std::optional<std::pair<size_t, size_t>> MergeWindow::find_common_position(const MergeWindow& other) const {
  for (size_t position = 0; position < get_size(); ++position) {
    const std::optional<size_t> other_position = find_copy(position, other);
    if (!other_position) continue;
    const size_t next = find_next_unique(position);
    const size_t other_next = other.find_next_unique(*other_position);
    if (next == get_size() || other_next == other.get_size() || has_same_payload(next, other, other_next))
      return std::pair(position, *other_position);
  }
  return {};
}

}  // namespace feedrelay
