// The state of the writes that replace one of a spool's small files. A failed one is repeated until one succeeds.
#pragma once

#include <spdlog/spdlog.h>

#include "core/base/error.h"
#include "core/base/units.h"

namespace feedrelay {

class FileWriteState {
 public:
  // `has_changed`: the contents differ from those of the last write, whether that has succeeded or not.
  bool is_write_due(Instant now, bool has_changed) const { return !is_writing_ && (has_changed || now >= retry_time_); }
  void start_write() { is_writing_ = true; }
  void finish_write(Instant now, const Result<>& result) {
    if (!result && !has_failed()) spdlog::warn("{}; the write is repeated every second", result.error().message);
    is_writing_ = false;
    retry_time_ = result ? kNever : now + kRetryDelay;
  }

  bool is_writing() const { return is_writing_; }
  // True from a failed write until one succeeds.
  bool has_failed() const { return retry_time_ != kNever; }

 private:
  static constexpr Duration kRetryDelay = 1s;

  bool is_writing_ = false;
  Instant retry_time_ = kNever;
};

}  // namespace feedrelay
