// Bulk transfers allocate and free buffers of about a megabyte, hundreds of times a second.
#pragma once

#include <malloc.h>

namespace feedrelay {

// Stops glibc from returning each such buffer to the kernel, and faulting it in again. Call it at start-up.
inline void retain_freed_buffers() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 256 << 20);
}

}  // namespace feedrelay
