#include "operations/records/ledger.h"

namespace feedrelay {

Ledger::Entry* Ledger::find_entry(const RecordKey& key) const {
  const auto position = index_.find(key);
  return position != index_.end() ? position->second : nullptr;
}

bool Ledger::merge(const Record& record, uint64_t source) {
  if (!record.is_valid()) return false;
  const RecordKey key = record.get_key();
  if (const Record* held = find_record(key); held != nullptr && !record.supersedes(*held)) return false;
  const auto [position, is_new] = entries_.try_emplace(key);
  Entry& entry = position->second;
  if (is_new) {
    index_.emplace(key, &entry);
    ++counts_by_client_[record.series.client];
  }
  replace_record(entry, record);
  add_change(entry, source);
  const auto next = std::next(position);
  if (next != entries_.end() && next->first.first == record.series) return true;
  if (record.ends_series() || record.status == RecordStatus::kClosed) {
    current_.erase(record.series);
  } else {
    current_[record.series] = entry.record.get();
  }
  return true;
}

void Ledger::update(const Record& record) {
  Entry* entry = find_entry(record.get_key());
  if (entry == nullptr || entry->record->status != record.status) {
    merge(record);
  } else if (record.is_valid() && record.supersedes(*entry->record)) {
    replace_record(*entry, record);
  }
}

void Ledger::publish(const RecordKey& key) {
  if (Entry* entry = find_entry(key)) add_change(*entry, 0);
}

void Ledger::add_change(Entry& entry, uint64_t source) {
  changes_.erase(entry.change);
  entry.change = ++last_change_;
  entry.source = source;
  changes_.emplace_hint(changes_.end(), entry.change, &entry);
}

void Ledger::replace_record(Entry& entry, const Record& record) {
  digests_.toggle_record(*entry.record);
  digests_.toggle_record(record);
  *entry.record = record;
}

void Ledger::erase_entry(const Entry& entry) {
  digests_.toggle_record(*entry.record);
  const RecordKey key = entry.record->get_key();
  const auto current = current_.find(key.first);
  if (current != current_.end() && current->second == entry.record.get()) current_.erase(current);
  if (--counts_by_client_[key.first.client] == 0) counts_by_client_.erase(key.first.client);
  changes_.erase(entry.change);
  index_.erase(key);
  entries_.erase(key);
}

void Ledger::expire(WallTime time, size_t max_count, const std::function<void(const Record&)>& on_eviction) {
  while (!changes_.empty()) {
    const Entry& entry = *changes_.begin()->second;
    if (entry.record->get_end() >= time && changes_.size() <= max_count) return;
    if (on_eviction) on_eviction(*entry.record);
    erase_entry(entry);
  }
}

void Ledger::limit_client_share(size_t max_count) {
  while (get_size() > max_count) {
    const auto [client, count] = *std::ranges::max_element(
        counts_by_client_, {}, [](const auto& entry) { return entry.first.empty() ? 0 : entry.second; });
    if (client.empty() || count <= max_count / 8) return;
    // More than is necessary, because each search may visit every record.
    size_t excess_count = std::min(count - max_count / 8, get_size() - max_count + max_count / 128);
    for (auto position = changes_.begin(); excess_count > 0;) {
      const Entry& entry = *(position++)->second;
      if (entry.record->series.client != client) continue;
      erase_entry(entry);
      --excess_count;
    }
  }
}

const Record* Ledger::find_record(const RecordKey& key) const {
  const Entry* entry = find_entry(key);
  return entry != nullptr ? entry->record.get() : nullptr;
}

std::shared_ptr<Record> Ledger::share_current_record(const SeriesKey& series) {
  const auto current = current_.find(series);
  return current != current_.end() ? index_.at(current->second->get_key())->record : nullptr;
}

std::vector<Record> Ledger::select_records(const RecordQuery& query, const std::optional<RecordKey>& previous_key,
                                           size_t max_count) const {
  std::vector<Record> records;
  for (auto position = previous_key ? entries_.upper_bound(*previous_key) : entries_.begin();
       position != entries_.end() && records.size() < max_count; ++position) {
    if (query.matches(*position->second.record)) records.push_back(*position->second.record);
  }
  return records;
}

void Ledger::visit_events(const std::function<void(const Record& record)>& visit) const {
  for (auto entry = entries_.begin(); entry != entries_.end() && entry->second.record->is_event(); ++entry)
    visit(*entry->second.record);
}

std::vector<Record> Ledger::select_events(WallTime time) const {
  std::vector<Record> events;
  visit_events([&](const Record& record) {
    if (record.status == RecordStatus::kOpen || record.get_end() > time) events.push_back(record);
  });
  return events;
}

void Ledger::visit_changes(uint64_t change, uint64_t excluded_source,
                           const std::function<bool(uint64_t change, const Record& record)>& visit) const {
  for (auto position = changes_.upper_bound(change); position != changes_.end(); ++position) {
    const Entry& entry = *position->second;
    if (entry.source != excluded_source && !visit(entry.change, *entry.record)) return;
  }
}

}  // namespace feedrelay
