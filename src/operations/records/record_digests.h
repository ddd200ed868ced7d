// Digests of a ledger's finished records by period, with which a peer that copies a backlog omits those it has.
#pragma once

#include <map>
#include <vector>

#include "operations/records/record.h"

namespace feedrelay {

// The digests of consecutive periods, as a ChangeRequest carries them.
struct PeriodDigests {
  uint32_t first_period = 0;
  std::vector<uint32_t> values;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(first_period, values);
  }
};

class RecordDigests {
 public:
  // Adds `record`, or removes it again. A record that can still grow in place is in no digest.
  void toggle_record(const Record& record);
  // Of the newest periods. They cover a day, and fit a datagram.
  PeriodDigests create_list() const;
  // True if the ledger of `list` has the same finished records as this one in the period of `record`, which is one.
  bool is_included(const Record& record, const PeriodDigests& list) const;

 private:
  std::map<uint32_t, uint32_t> digests_;  // By period. None is zero.
};

}  // namespace feedrelay
