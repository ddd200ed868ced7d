// Zero-filled memory that child processes inherit as a file descriptor. It has no name, so it cannot be left behind.
#pragma once

#include <sys/mman.h>

#include <memory>

#include "core/base/error.h"
#include "platform/file_descriptor.h"

namespace feedrelay::lab {

class SharedMemory {
 public:
  explicit SharedMemory(size_t size) : descriptor_(memfd_create("feedrelay-lab", 0)), size_(size) {
    FEEDRELAY_CHECK(ftruncate(descriptor_.get(), static_cast<off_t>(size)) == 0);
    map_memory();
  }
  // In a child process.
  explicit SharedMemory(FileDescriptor inherited)
      : descriptor_(std::move(inherited)), size_(static_cast<size_t>(lseek(descriptor_.get(), 0, SEEK_END))) {
    map_memory();
  }
  SharedMemory(const SharedMemory&) = delete;
  ~SharedMemory() { munmap(data_, size_); }

  void* get_data() const { return data_; }
  int get_descriptor() const { return descriptor_.get(); }

 private:
  void map_memory() {
    data_ = mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_.get(), 0);
    FEEDRELAY_CHECK(data_ != MAP_FAILED);
  }

  FileDescriptor descriptor_;
  size_t size_;
  void* data_ = nullptr;
};

}  // namespace feedrelay::lab
