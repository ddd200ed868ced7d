// The newest entries of a list of payload digests, which a publisher sends in parts.
#pragma once

#include <algorithm>
#include <deque>

#include "roles/protocol/anchor_messages.h"

namespace feedrelay {

class DigestLog {
 public:
  struct Entry {
    uint64_t hash = 0;
    Instant arrival_time;
    bool is_retraction = false;
  };

  void add_entry(const Entry& entry) { entries_.push_back(entry); }
  void discard_before(uint64_t index) {
    for (; first_index_ < index && !entries_.empty(); ++first_index_) entries_.pop_front();
  }

  size_t get_size() const { return entries_.size(); }
  bool contains(uint64_t hash) const { return std::ranges::find(entries_, hash, &Entry::hash) != entries_.end(); }
  uint64_t get_first_index() const { return first_index_; }
  uint64_t get_end_index() const { return first_index_ + entries_.size(); }
  // Null if the entry is not held.
  const Entry* find_entry(uint64_t index) const {
    return index >= first_index_ && index < get_end_index() ? &entries_[index - first_index_] : nullptr;
  }
  // As many of the held entries from `index` on as a request takes that is sent at `now`.
  DigestList list_entries(Instant now, uint64_t index = 0) const {
    DigestList list{std::clamp(index, first_index_, get_end_index())};
    while (list.entries.size() < DigestList::kMaxEntryCount && list.get_end_index() < get_end_index()) {
      const Entry& entry = entries_[list.get_end_index() - first_index_];
      const auto age_ms = static_cast<uint32_t>(std::clamp<Duration>(now - entry.arrival_time, 0s, 24h) / 1ms);
      list.entries.push_back({entry.hash, age_ms, entry.is_retraction});
    }
    return list;
  }

 private:
  std::deque<Entry> entries_;
  uint64_t first_index_ = 0;
};

}  // namespace feedrelay
