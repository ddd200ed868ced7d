#include "operations/records/record_set.h"

#include <algorithm>

namespace feedrelay {

void RecordSet::merge(const Record& record) {
  const auto held = index_.find(&record);
  if (held == index_.end()) {
    index_.insert(&records_.emplace_back(record));
  } else if (record.supersedes(**held)) {
    **held = record;
  }
}

std::vector<Record> RecordSet::take_records() {
  index_ = {};
  // A record is too large to be moved in each step of the sort.
  std::vector<Record*> sorted;
  sorted.reserve(records_.size());
  for (Record& record : records_) sorted.push_back(&record);
  std::ranges::stable_sort(sorted, {}, [](const Record* record) { return std::tie(record->series, record->index); });
  std::vector<Record> records;
  records.reserve(sorted.size());
  for (Record* record : sorted) records.push_back(std::move(*record));
  records_.clear();
  return records;
}

}  // namespace feedrelay
