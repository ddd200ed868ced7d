// How a later release adds a field to a message without a new protocol version.
#pragma once

#include "core/wire/codec.h"

namespace feedrelay {

// Call it last in the `visit_fields` of a whole message, never in that of a nested value. An earlier release ignores
// `fields` as trailing bytes, and a message from one leaves them at their default values.
template <class Visitor, class... Fields>
void visit_appended(Visitor& visit, Fields&... fields) {
  if constexpr (std::is_same_v<Visitor, MessageReader>) {
    if (visit.get_remaining().empty()) return;
  }
  visit(fields...);
}

}  // namespace feedrelay
