// Container algorithms that Abseil lacks.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace feedrelay {

template <class Element, size_t kInlineCount, class Predicate>
void erase_if(absl::InlinedVector<Element, kInlineCount>& elements, const Predicate& predicate) {
  elements.erase(std::remove_if(elements.begin(), elements.end(), predicate), elements.end());
}

}  // namespace feedrelay
