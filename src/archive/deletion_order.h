// A deletion with the authority's signature. Archives pass it on whole, so that none has to trust another.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "security/authority.h"

namespace feedrelay {

struct EpochRange {
  EpochId epoch{};
  SequenceRange range;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, range);
  }
};

struct DeletionOrder {
  std::string feed;
  // Bounds of the deleted packets' timestamps, with which a later time search can exclude them. `to` is exclusive.
  std::optional<WallTime> from;
  std::optional<WallTime> to;
  std::vector<EpochRange> ranges;
  Signature signature{};

  void sign(const Authority& authority);
  // True if the trust anchor of `credentials` has signed the other fields.
  bool verify_signature(const Credentials& credentials) const;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, from, to, ranges, signature);
  }
};

}  // namespace feedrelay
