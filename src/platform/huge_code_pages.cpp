#include "platform/huge_code_pages.h"

#include <link.h>
#include <sys/mman.h>

#include <cstddef>
#include <span>

namespace feedrelay {
namespace {

// MADV_COLLAPSE of Linux 6.1, which glibc defines only from 2.37 on.
constexpr int kCollapseAdvice = 25;

int collapse_code_segments(dl_phdr_info* object, size_t /*size*/, void* /*context*/) {
  for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): ELF headers hold addresses as integers.
    madvise(reinterpret_cast<void*>(object->dlpi_addr + segment.p_vaddr), segment.p_memsz, kCollapseAdvice);
  }
  // The program is the first object.
  return 1;
}

}  // namespace

void map_code_on_huge_pages() { dl_iterate_phdr(collapse_code_segments, nullptr); }

}  // namespace feedrelay
