#include "archive/merge_window.h"

#include <algorithm>
#include <string_view>
#include <utility>
#include <vector>

namespace feedrelay {
namespace {

// 87 MB, and more than kSpan of a feed of 65 Mbit/s.
constexpr size_t kMaxPacketCount = size_t{1} << 16;
// A longer run of stuffing is located by its time.
constexpr size_t kMaxStuffingCount = 512;
// So many unique payloads in a row prove two streams the same, unless they have conflicts.
constexpr size_t kProofLength = 4;
constexpr Duration kComparisonSpan = 2s;
// Inputs of one stream conflict only where both have lost datagrams: for one of six common payloads at 30% loss.
constexpr size_t kMinConflictCount = 3;
constexpr size_t kCommonPayloadsPerConflict = 4;

size_t hash_payload(Bytes payload) {
  return std::hash<std::string_view>{}({reinterpret_cast<const char*>(payload.data()), payload.size()});
}

}  // namespace

// Finds the unique payloads of a window that does not change meanwhile. It tests each position once: in a loop, one
// search would otherwise cross thousands of recurring payloads for each of its candidates.
class MergeWindow::UniqueIndex {
 public:
  UniqueIndex(const MergeWindow& window, Duration radius) : window_(window), radius_(radius) {}

  const MergeWindow& get_window() const { return window_; }
  // Returns the window's size if there is none from `begin` on.
  size_t find_next(size_t begin) {
    while (positions_.empty() || positions_.back() < begin)
      positions_.push_back(
          window_.find_unique(positions_.empty() ? 0 : positions_.back() + 1, window_.get_size(), radius_));
    return *std::ranges::lower_bound(positions_, begin);
  }

 private:
  const MergeWindow& window_;
  Duration radius_;
  std::vector<size_t> positions_;
};

void MergeWindow::add_run(PacketRun run) {
  for (const PacketRecord record : runs_.emplace_back(std::move(run))) {
    entries_.push_back({record});
    if (is_indexed_) index_entry(entries_.size() - 1);
  }
}

void MergeWindow::index_entry(size_t position) {
  entries_[position].hash = hash_payload(get_record(position).payload);
  keys_.insert(make_key(position));
}

MergeWindow::Key MergeWindow::make_key(size_t position) const {
  return {entries_[position].hash, get_record(position).timestamp, popped_count_ + position};
}

void MergeWindow::pop_packet() {
  const PacketRecord record = get_record(0);
  if (is_indexed_) popped_keys_.push_back(make_key(0));
  entries_.pop_front();
  ++popped_count_;
  while (runs_.front().get_range().end <= record.sequence) runs_.pop_front();
  while (!popped_keys_.empty() && (popped_keys_.size() > kMaxPacketCount ||
                                   std::get<WallTime>(popped_keys_.front()) < record.timestamp - kSpan)) {
    keys_.erase(popped_keys_.front());
    popped_keys_.pop_front();
  }
}

void MergeWindow::set_indexed(bool is_indexed) {
  if (std::exchange(is_indexed_, is_indexed) == is_indexed) return;
  popped_keys_.clear();
  keys_.clear();
  for (size_t position = 0; is_indexed && position < entries_.size(); ++position) index_entry(position);
}

bool MergeWindow::is_full() const {
  return entries_.size() >= kMaxPacketCount ||
         (!entries_.empty() && entries_.back().record.timestamp - entries_.front().record.timestamp > kSpan);
}

std::optional<uint64_t> MergeWindow::find_only_number(size_t hash, WallTime time, Duration radius) const {
  const auto is_match = [&](const auto& key) {
    return key != keys_.end() && std::get<0>(*key) == hash && std::get<1>(*key) <= time + radius;
  };
  const auto first = keys_.lower_bound({hash, time - radius, 0});
  return is_match(first) && !is_match(std::next(first)) ? std::optional(std::get<2>(*first)) : std::nullopt;
}

bool MergeWindow::contains_hash(size_t hash) const {
  const auto key = keys_.lower_bound({hash, WallTime::min(), 0});
  return key != keys_.end() && std::get<0>(*key) == hash;
}

bool MergeWindow::is_unique(size_t position, Duration radius) const {
  return find_only_number(entries_[position].hash, get_record(position).timestamp, 2 * radius).has_value();
}

bool MergeWindow::has_period(Duration period, Duration radius) const {
  UniqueIndex index(*this, radius);
  const size_t position = index.find_next(0);
  if (position == get_size()) return false;
  const std::optional<size_t> copy_position = find_copy(position, *this, {period, radius});
  return copy_position > position && continues_alike(index, position, index, *copy_position);
}

std::optional<Duration> MergeWindow::find_period(Duration radius) const {
  const size_t position = find_unique(0, get_size(), radius);
  if (position == get_size()) return {};
  const auto next = keys_.upper_bound(make_key(position));
  if (next == keys_.end() || std::get<0>(*next) != entries_[position].hash) return {};
  const Duration period = std::get<WallTime>(*next) - get_record(position).timestamp;
  return has_period(period, radius) ? std::optional(period) : std::nullopt;
}

bool MergeWindow::has_same_payload(size_t position, const MergeWindow& other, size_t other_position) const {
  const Entry& entry = entries_[position];
  const Entry& other_entry = other.entries_[other_position];
  return entry.hash == other_entry.hash && std::ranges::equal(entry.record.payload, other_entry.record.payload);
}

std::optional<size_t> MergeWindow::find_copy(size_t position, const MergeWindow& other, Search search) const {
  const std::optional<uint64_t> number =
      other.find_only_number(entries_[position].hash, get_record(position).timestamp + search.offset, search.radius);
  if (!number || *number < other.popped_count_ || !is_unique(position, search.radius)) return {};
  const size_t other_position = *number - other.popped_count_;
  return has_same_payload(position, other, other_position) ? std::optional(other_position) : std::nullopt;
}

std::optional<size_t> MergeWindow::find_first_copy(const MergeWindow& other, Search search) const {
  if (get_record(0).timestamp + search.offset + search.radius < other.get_record(0).timestamp) return {};
  const size_t end = std::min(get_size(), kMaxStuffingCount);
  const size_t count = find_unique(0, end, search.radius);
  const std::optional<size_t> other_end = count < end ? find_copy(count, other, search) : std::nullopt;
  if (!other_end || *other_end < count) return {};
  for (size_t position = 0; position < count; ++position) {
    if (!has_same_payload(position, other, *other_end - count + position)) return {};
  }
  return *other_end - count;
}

// Returns `end` if there is none.
size_t MergeWindow::find_unique(size_t begin, size_t end, Duration radius) const {
  while (begin < end && !is_unique(begin, radius)) ++begin;
  return begin;
}

// One payload suffices where one stream ends and the other one begins with it.
bool MergeWindow::continues_alike(UniqueIndex& index, size_t position, UniqueIndex& other_index,
                                  size_t other_position) const {
  const MergeWindow& other = other_index.get_window();
  const bool is_first = index.find_next(0) >= position || other_index.find_next(0) >= other_position;
  for (size_t count = 1; count < kProofLength; ++count) {
    position = index.find_next(position + 1);
    other_position = other_index.find_next(other_position + 1);
    if (position == get_size() || other_position == other.get_size()) return count > 1 || is_first;
    if (!has_same_payload(position, other, other_position)) return false;
  }
  return true;
}

std::optional<std::pair<size_t, size_t>> MergeWindow::find_common_position(const MergeWindow& other,
                                                                           Search search) const {
  UniqueIndex index(*this, search.radius);
  UniqueIndex other_index(other, search.radius);
  for (size_t position = 0; position < get_size(); ++position) {
    const std::optional<size_t> other_position = find_copy(position, other, search);
    if (other_position && continues_alike(index, position, other_index, *other_position))
      return std::pair(position, *other_position);
  }
  return {};
}

std::pair<size_t, size_t> MergeWindow::find_common_start(const MergeWindow& other, std::pair<size_t, size_t> positions,
                                                         Duration radius) const {
  auto [position, other_position] = positions;
  while (position > 0 && other_position > 0 && has_same_payload(--position, other, --other_position)) {
    if (is_unique(position, radius) && other.is_unique(other_position, radius)) positions = {position, other_position};
  }
  return positions;
}

bool MergeWindow::is_split_copy(size_t position, const MergeWindow& other, size_t other_position,
                                Duration radius) const {
  if (position >= get_size() || other_position >= other.get_size()) return false;
  const Bytes first = get_record(position).payload;
  const Bytes second = position + 1 < get_size() ? get_record(position + 1).payload : Bytes{};
  const Bytes whole = other.get_record(other_position).payload;
  if (first.size() >= whole.size()) return false;
  const size_t byte_count = std::min(second.size(), whole.size() - first.size());
  return std::ranges::equal(first, whole.first(first.size())) &&
         std::ranges::equal(second.first(byte_count), whole.subspan(first.size(), byte_count)) &&
         is_unique(position, radius) && other.is_unique(other_position, radius);
}

MergeWindow::Comparison MergeWindow::compare_payloads(const MergeWindow& other, std::pair<size_t, size_t> positions,
                                                      Duration radius) const {
  auto [position, other_position] = positions;
  const WallTime start_time = get_record(position).timestamp;
  const Search search{other.get_record(other_position).timestamp - start_time, radius};
  Duration common_span{};
  bool is_reframed = false;
  size_t common_count = 1;
  size_t unshared_count = 0;  // Since the last common payload.
  size_t distant_count = 0;   // Likewise, of payloads that arrival jitter has moved beyond `radius` in `other`.
  size_t conflict_count = 0;
  size_t conflicting_payload_count = 0;
  while (++position < get_size() && get_record(position).timestamp - start_time <= kComparisonSpan) {
    is_reframed |= has_other_framing(position, other, other_position + 1, radius);
    const std::optional<size_t> copy_position = find_copy(position, other, search);
    if (!copy_position && is_unique(position, radius))
      ++(other.contains_hash(entries_[position].hash) ? distant_count : unshared_count);
    if (!copy_position || *copy_position <= other_position) continue;
    size_t other_unshared_count = 0;
    while (++other_position < *copy_position) {
      if (other.is_unique(other_position, radius) && !contains_hash(other.entries_[other_position].hash))
        ++other_unshared_count;
    }
    const size_t payload_count = std::min(std::exchange(unshared_count, 0), other_unshared_count);
    if (payload_count > 0) ++conflict_count;
    conflicting_payload_count += payload_count;
    common_count += 1 + std::exchange(distant_count, 0);
    common_span = get_record(position).timestamp - start_time;
  }
  return {conflict_count >= kMinConflictCount && conflicting_payload_count * kCommonPayloadsPerConflict > common_count,
          is_reframed, !is_reframed && conflict_count == 0, common_span};
}

}  // namespace feedrelay
