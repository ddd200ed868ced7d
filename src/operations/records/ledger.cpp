#include "operations/records/ledger.h"

namespace feedrelay {
namespace {

bool is_link_fault(const Record& record) {
  return record.status == RecordStatus::kSilent || record.state == DeliveryState::kLastMile;
}

}  // namespace

const Record& Ledger::read_record(const Entry& entry, Record& buffer) {
  if (entry.record != nullptr) return *entry.record;
  MessageReader({entry.encoded.get(), entry.encoded_size})(buffer);
  return buffer;
}

Ledger::Entry* Ledger::find_entry(const RecordKey& key) const {
  const auto client = client_index_.find(key.first.client);
  if (client == client_index_.end()) return nullptr;
  const auto position = client->second->find({key.first.id, key.second});
  return position != client->second->end() ? position->second.get() : nullptr;
}

bool Ledger::merge(const Record& record, uint64_t source) {
  if (!record.is_valid()) return false;
  auto client = client_index_.find(record.series.client);
  if (client == client_index_.end()) {
    auto& [name, entries] = *entries_.try_emplace(record.series.client).first;
    client = client_index_.emplace(name, &entries).first;
  }
  const auto [position, is_new] = client->second->try_emplace({record.series.id, record.index});
  if (is_new) position->second = std::make_unique<Entry>();
  Entry& entry = *position->second;
  if (!is_new) {
    const Record& held = read_record(entry, decoded_record_);
    if (!record.supersedes(held)) return false;
    digests_.toggle_record(held);
  }
  digests_.toggle_record(record);
  const auto next = std::next(position);
  const bool is_last = next == client->second->end() || next->first.first != record.series.id;
  if (is_last) set_current_record(record.series, nullptr);
  store_record(entry, record);
  add_change(entry, source);
  if (is_last && record.status < RecordStatus::kAbandoned) set_current_record(record.series, entry.record.get());
  return true;
}

void Ledger::update(const Record& record) {
  const Entry* entry = find_entry(record.get_key());
  if (entry == nullptr || entry->record == nullptr || entry->record->status != record.status) {
    merge(record);
  } else if (Record& held = *entry->record; record.is_valid() && record.supersedes(held)) {
    const bool is_reindexed =
        (record.state != held.state || record.event != held.event || record.subject != held.subject) &&
        share_current_record(record.series) == entry->record;
    if (is_reindexed) set_current_record(record.series, nullptr);
    digests_.toggle_record(held);
    digests_.toggle_record(record);
    held = record;
    if (is_reindexed) set_current_record(record.series, &held);
  }
}

void Ledger::publish(const RecordKey& key) {
  if (Entry* entry = find_entry(key)) add_change(*entry, 0);
}

void Ledger::add_change(Entry& entry, uint64_t source) {
  if (entry.change != 0) changes_.erase(entry.change);
  entry.change = ++last_change_;
  entry.source = source;
  changes_.emplace_hint(changes_.end(), entry.change, &entry);
}

void Ledger::store_record(Entry& entry, const Record& record) {
  // Those who share it see the version that finishes it too.
  if (entry.record != nullptr) *entry.record = record;
  if (record.is_event() || record.status < RecordStatus::kAbandoned) {
    if (entry.record == nullptr) entry.record = std::make_shared<Record>(record);
    entry.encoded.reset();
    return;
  }
  encoded_record_.clear();
  MessageWriter{encoded_record_}(record);
  entry.encoded = std::make_unique<uint8_t[]>(encoded_record_.size());  // NOLINT(modernize-avoid-c-arrays)
  entry.encoded_size = static_cast<uint32_t>(encoded_record_.size());
  std::ranges::copy(encoded_record_, entry.encoded.get());
  entry.record.reset();
}

// Null removes the current record of `series`, if it has one. Any other `record` follows that.
void Ledger::set_current_record(const SeriesKey& series, const Record* record) {
  if (record != nullptr) {
    current_.emplace(series, record);
    if (is_link_fault(*record)) link_faults_.emplace(series, record);
    if (record->is_event())
      current_events_[static_cast<size_t>(record->event)].emplace(std::pair(record->subject, series.id), record);
  } else if (const auto current = current_.find(series); current != current_.end()) {
    const Record& held = *current->second;
    if (is_link_fault(held)) link_faults_.erase(series);
    if (held.is_event()) current_events_[static_cast<size_t>(held.event)].erase({held.subject, series.id});
    current_.erase(current);
  }
}

// `record` is that of `entry`.
void Ledger::erase_entry(const Entry& entry, const Record& record) {
  digests_.toggle_record(record);
  const RecordKey key = record.get_key();
  const auto current = entry.record != nullptr ? current_.find(key.first) : current_.end();
  if (current != current_.end() && current->second == entry.record.get()) set_current_record(key.first, nullptr);
  changes_.erase(entry.change);
  ClientEntries& entries = *client_index_.at(key.first.client);
  entries.erase({key.first.id, key.second});
  if (!entries.empty()) return;
  client_index_.erase(key.first.client);
  entries_.erase(key.first.client);
}

void Ledger::expire(WallTime time, size_t max_count, const std::function<void(const Record&)>& on_eviction) {
  while (!changes_.empty()) {
    const Entry& entry = *changes_.begin()->second;
    const Record& record = read_record(entry, decoded_record_);
    if (record.get_end() >= time && changes_.size() <= max_count) return;
    if (on_eviction) on_eviction(record);
    erase_entry(entry, record);
  }
}

void Ledger::limit_client_share(size_t max_count) {
  while (get_size() > max_count) {
    const auto& [client, entries] = *std::ranges::max_element(
        entries_, {}, [](const auto& entry) { return entry.first.empty() ? 0 : entry.second.size(); });
    if (client.empty() || entries.size() <= max_count / 8) return;
    // More than is necessary, because each search visits every record of the client.
    const size_t excess_count = std::min(entries.size() - max_count / 8, get_size() - max_count + max_count / 128);
    std::vector<const Entry*> oldest;
    oldest.reserve(entries.size());
    for (const auto& [position, entry] : entries) oldest.push_back(entry.get());
    std::ranges::partial_sort(oldest, oldest.begin() + static_cast<ptrdiff_t>(excess_count), {}, &Entry::change);
    oldest.resize(excess_count);
    for (const Entry* entry : oldest) erase_entry(*entry, read_record(*entry, decoded_record_));
  }
}

std::shared_ptr<const Record> Ledger::find_record(const RecordKey& key) const {
  const Entry* entry = find_entry(key);
  if (entry == nullptr) return nullptr;
  if (entry->record != nullptr) return entry->record;
  const auto record = std::make_shared<Record>();
  read_record(*entry, *record);
  return record;
}

std::shared_ptr<Record> Ledger::share_current_record(const SeriesKey& series) {
  const auto current = current_.find(series);
  return current != current_.end() ? find_entry(current->second->get_key())->record : nullptr;
}

std::vector<Record> Ledger::select_records(const RecordQuery& query, const std::optional<RecordKey>& previous_key,
                                           size_t max_count) const {
  std::vector<Record> records;
  Record buffer;
  for (auto client = previous_key ? entries_.lower_bound(previous_key->first.client) : entries_.begin();
       client != entries_.end(); ++client) {
    const auto& [name, entries] = *client;
    if (!name.empty() && !query.client.empty() && name != query.client) continue;
    const bool is_resumed = previous_key && name == previous_key->first.client;
    for (auto position = is_resumed ? entries.upper_bound({previous_key->first.id, previous_key->second})
                                    : entries.begin();
         position != entries.end(); ++position) {
      if (records.size() == max_count) return records;
      if (const Record& record = read_record(*position->second, buffer); query.matches(record))
        records.push_back(record);
    }
  }
  return records;
}

void Ledger::visit_events(const std::function<void(const Record& record)>& visit) const {
  const auto events = client_index_.find("");
  if (events == client_index_.end()) return;
  for (const auto& [position, entry] : *events->second) visit(*entry->record);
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
  Record buffer;
  for (auto position = changes_.upper_bound(change); position != changes_.end(); ++position) {
    const Entry& entry = *position->second;
    if (entry.source != excluded_source && !visit(entry.change, read_record(entry, buffer))) return;
  }
}

}  // namespace feedrelay
