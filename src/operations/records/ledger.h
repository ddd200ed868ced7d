// The newest version of each record, and the order in which they changed.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "operations/records/record.h"
#include "operations/records/record_digests.h"

namespace feedrelay {

// Merging is idempotent and commutative, so ledgers that have seen the same records are equal.
class Ledger {
 public:
  static constexpr uint64_t kNoSource = UINT64_MAX;
  // By subject and series ID.
  using EventRecords = std::map<std::pair<std::string, uint64_t>, const Record*>;

  // `source` identifies who need not be sent the record. Returns false unless `record` is valid, and new or newer.
  bool merge(const Record& record, uint64_t source = 0);
  // As merge, but a record that has only grown longer is no change until `publish`.
  void update(const Record& record);
  void publish(const RecordKey& key);
  // Removes the least recently changed records, while they ended before `time` or more than `max_count` remain.
  void expire(WallTime time, size_t max_count, const std::function<void(const Record&)>& on_eviction = {});
  // While more than `max_count` remain, removes the least recently changed records of the client that has most, unless
  // it has no more than an eighth of `max_count`.
  void limit_client_share(size_t max_count);

  size_t get_size() const { return changes_.size(); }
  std::shared_ptr<const Record> find_record(const RecordKey& key) const;
  // The last record of each series that has not ended. A closed record is never one: its successor is still to come.
  const std::map<SeriesKey, const Record*>& get_current_records() const { return current_; }
  // Those of them that are events of `kind`.
  const EventRecords& get_current_events(EventKind kind) const { return current_events_[static_cast<size_t>(kind)]; }
  // Those of them that are silent, or in DeliveryState::kLastMile.
  const std::map<SeriesKey, const Record*>& get_link_faults() const { return link_faults_; }
  // A current record, or null. While it is open, the caller may lengthen it in place, with the effect of `update`.
  std::shared_ptr<Record> share_current_record(const SeriesKey& series);
  // In the order of their keys: the first `max_count` after `previous_key`.
  std::vector<Record> select_records(const RecordQuery& query, const std::optional<RecordKey>& previous_key = {},
                                     size_t max_count = SIZE_MAX) const;
  void visit_events(const std::function<void(const Record& record)>& visit) const;
  // The events that are open, or ended after `time`.
  std::vector<Record> select_events(WallTime time) const;

  const RecordDigests& get_digests() const { return digests_; }
  uint64_t get_last_change() const { return last_change_; }
  // Visits the records whose last change is after `change` and not from `excluded_source`, until `visit` returns false.
  // `record` is valid only during that call, which must not change the ledger.
  void visit_changes(uint64_t change, uint64_t excluded_source,
                     const std::function<bool(uint64_t change, const Record& record)>& visit) const;

 private:
  // Most records are the finished ones of subscriptions. They are rarely read, and take a fifth of the memory encoded.
  struct Entry {
    std::shared_ptr<Record> record;      // Null if it is `encoded`.
    std::unique_ptr<uint8_t[]> encoded;  // NOLINT(modernize-avoid-c-arrays)
    uint32_t encoded_size = 0;
    uint64_t change = 0;
    uint64_t source = 0;
  };
  // By series ID and index.
  using ClientEntries = absl::btree_map<std::pair<uint64_t, uint32_t>, std::unique_ptr<Entry>>;

  // The result may be `buffer`.
  static const Record& read_record(const Entry& entry, Record& buffer);
  Entry* find_entry(const RecordKey& key) const;
  void add_change(Entry& entry, uint64_t source);
  void store_record(Entry& entry, const Record& record);
  void set_current_record(const SeriesKey& series, const Record* record);
  void erase_entry(const Entry& entry, const Record& record);

  std::map<std::string, ClientEntries> entries_;  // By client.
  // Most merges repeat a version that another peer has sent, and a search of `entries_` compares a name at each level.
  absl::flat_hash_map<std::string_view, ClientEntries*> client_index_;
  absl::btree_map<uint64_t, Entry*> changes_;
  std::map<SeriesKey, const Record*> current_;
  std::array<EventRecords, static_cast<size_t>(kLastEventKind) + 1> current_events_;
  std::map<SeriesKey, const Record*> link_faults_;
  RecordDigests digests_;
  uint64_t last_change_ = 0;
  Record decoded_record_;
  Buffer encoded_record_;
};

}  // namespace feedrelay
