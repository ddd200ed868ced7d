// Writes to a file from a thread of its own, so that a slow disk never blocks the caller.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "core/base/bytes.h"
#include "core/base/error.h"
#include "platform/file_descriptor.h"

namespace feedrelay {

// Opens `path` for writing with the further `flags`, creating it if necessary. "-" is the standard output.
// For a named pipe without a reader, the descriptor is not open, and BackgroundWriter opens it when one arrives.
Result<FileDescriptor> open_for_writing(const std::string& path, int flags);

class BackgroundWriter {
 public:
  enum class Mode : uint8_t {
    kAppend,
    kRetry,    // Appends, and repeats a write that fails, because a disk may get space and a pipe a new reader.
    kReplace,  // A regular file is truncated before the first write, so that it survives a run that writes nothing.
  };

  // `path` is for messages.
  BackgroundWriter(std::string path, FileDescriptor descriptor, Mode mode);
  BackgroundWriter(const BackgroundWriter&) = delete;
  ~BackgroundWriter();

  // Queues all of `parts`, or none and returns false if the queue is full. Fails once a write has failed,
  // except in kRetry.
  Result<bool> append(std::span<const Bytes> parts);
  // Like append, but writes at once if nothing is queued and the kernel can do so without blocking, as for a socket.
  Result<bool> append_immediately(Bytes bytes);
  size_t count_unwritten_bytes() const;
  // Waits until the queue is written. Fails if that makes no progress for some seconds, or a write fails.
  Result<> flush();

 private:
  struct State;
  std::shared_ptr<State> state_;  // Shared with the thread, which is detached because a write may never return.
};

// For a recording, which replaces the contents of `path` unless it `appends`. "-" is the standard output, which must
// not be a terminal.
Result<std::unique_ptr<BackgroundWriter>> open_recording_writer(const std::string& path, bool appends = false);

}  // namespace feedrelay
