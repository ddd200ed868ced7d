// A loop over thousands of peers finds each one's state in main memory. Loading its cache lines in parallel costs one
// memory latency, and not one for each line.
#pragma once

#include <cstddef>

namespace feedrelay {

inline constexpr size_t kCacheLineBytes = 64;

inline void prefetch_bytes(const void* address, size_t size) {
  const auto* bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) __builtin_prefetch(bytes + offset);
  if (size > 0) __builtin_prefetch(bytes + size - 1);
}

template <class Object>
void prefetch_object(const Object& object) {
  prefetch_bytes(&object, sizeof object);
}

}  // namespace feedrelay
