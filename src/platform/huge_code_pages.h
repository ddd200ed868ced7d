// After a context switch, each page of code costs a TLB miss. With hundreds of relays on one host, that is a
// considerable part of their CPU time: journal/shared-host-edges.md.
#pragma once

namespace feedrelay {

// Asks the kernel to map the program's code on huge pages of the page cache, which all its processes share. It has no
// effect unless the code is aligned to them, and the kernel and the file system support that.
void map_code_on_huge_pages();

}  // namespace feedrelay
