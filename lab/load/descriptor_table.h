// The open-file limit applies to each descriptor table, and a thread can have a table of its own.
#pragma once

#include <cstddef>

namespace feedrelay::lab {

// Gives the calling thread, and those that it starts later, a copy of the table. Descriptors that either side opens
// afterwards are invalid on the other.
void unshare_descriptor_table();
// Makes room for `descriptor_count` descriptors in the calling thread's table. Growing it on demand would block the
// thread for an RCU grace period, tens of milliseconds.
void grow_descriptor_table(size_t descriptor_count);

}  // namespace feedrelay::lab
