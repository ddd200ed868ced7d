// A position in a feed that is the same for its publisher and its subscribers, whatever their clocks.
#pragma once

#include "core/base/ids.h"

namespace feedrelay {

struct StreamPosition {
  EpochId epoch{};
  Sequence end = 0;  // One past the last packet.

  bool operator==(const StreamPosition&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(epoch, end);
  }
};

}  // namespace feedrelay
