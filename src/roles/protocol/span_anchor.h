// Relates a moment of a subscription to the feed's packets, so that no gateway's or subscriber's clock has to.
#pragma once

#include "core/base/stream_position.h"
#include "core/base/units.h"

namespace feedrelay {

struct SpanAnchor {
  StreamPosition position;  // Of the first packet of its epoch that was not released before that moment.
  WallTime timestamp;       // The source timestamp whose slot is that moment.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(position, timestamp);
  }
};

}  // namespace feedrelay
