#include "lab/load/descriptor_table.h"

#include <fcntl.h>

#include "core/base/error.h"
#include "platform/file_descriptor.h"

namespace feedrelay::lab {

// The range holds no descriptor. Container runtimes permit this call, unlike unshare.
void unshare_descriptor_table() { FEEDRELAY_CHECK(close_range(~0U, ~0U, CLOSE_RANGE_UNSHARE) == 0); }

void grow_descriptor_table(size_t descriptor_count) {
  const FileDescriptor last_descriptor(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(descriptor_count)));
}

}  // namespace feedrelay::lab
