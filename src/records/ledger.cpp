#include "records/ledger.h"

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
  if (is_new) index_.emplace(key, &entry);
  *entry.record = record;
  add_change(entry, source);
  const auto next = std::next(position);
  if (next != entries_.end() && next->first.first == record.series) return true;
  if (record.ends_series()) {
    current_.erase(record.series);
  } else {
    current_[record.series] = entry.record.get();
  }
  return true;
}

void Ledger::update(const Record& record) {
  const Entry* entry = find_entry(record.get_key());
  if (entry == nullptr || entry->record->status != record.status) {
    merge(record);
  } else if (record.is_valid() && record.supersedes(*entry->record)) {
    *entry->record = record;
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

void Ledger::expire(WallTime time, size_t max_count) {
  while (!changes_.empty()) {
    const Record& record = *changes_.begin()->second->record;
    if (record.get_end() >= time && changes_.size() <= max_count) return;
    if (const auto current = current_.find(record.series); current != current_.end() && current->second == &record)
      current_.erase(current);
    changes_.erase(changes_.begin());
    index_.erase(record.get_key());
    entries_.erase(record.get_key());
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

std::vector<Record> Ledger::select_records(const RecordQuery& query) const {
  std::vector<Record> records;
  for (const auto& [key, entry] : entries_) {
    if (query.matches(*entry.record)) records.push_back(*entry.record);
  }
  return records;
}

std::vector<Record> Ledger::select_events(WallTime time) const {
  std::vector<Record> events;
  for (const auto& [key, entry] : entries_) {
    if (!entry.record->is_event()) break;
    if (entry.record->status == RecordStatus::kOpen || entry.record->get_end() > time) events.push_back(*entry.record);
  }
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
