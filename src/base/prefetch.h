// A loop over thousands of peers finds each one's state in main memory. Loading its cache lines in parallel costs one
// memory latency, and not one for each line.
#pragma once

#include <cstddef>

namespace feedrelay {

inline constexpr size_t kCacheLineBytes = 64;

template <class Object>
void prefetch_object(const Object& object) {
  const auto* bytes = reinterpret_cast<const char*>(&object);
  for (size_t offset = 0; offset < sizeof object; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + sizeof object - 1);
}

}  // namespace feedrelay
