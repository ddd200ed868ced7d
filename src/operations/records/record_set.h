// The newest version of each record, for a reader that needs no order of changes. Merging is cheaper than in a Ledger.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <vector>

#include "operations/records/record.h"

namespace feedrelay {

class RecordSet {
 public:
  // `record` is valid.
  void merge(const Record& record);
  bool is_empty() const { return records_.empty(); }
  // Returns the records in the order of their keys, and leaves the set empty.
  std::vector<Record> take_records();

 private:
  struct KeyHash {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    size_t operator()(const Record* record) const { return absl::HashOf(record->series, record->index); }
  };
  struct KeyEqual {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    bool operator()(const Record* left, const Record* right) const {
      return left->index == right->index && left->series == right->series;
    }
  };

  std::deque<Record> records_;
  absl::flat_hash_set<Record*, KeyHash, KeyEqual> index_;
};

}  // namespace feedrelay
