// Reads every block in turn, slowly and forever, so that the log notices damage while a peer still has a good copy.
#pragma once

#include "archive/storage/segment_log.h"

namespace feedrelay {

class Scrubber {
 public:
  Scrubber(SegmentLog& log, DataRate rate) : log_(log), rate_(rate) {}

  Instant poll(Instant now);
  uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  SegmentLog& log_;
  const DataRate rate_;
  StreamKey stream_;
  Sequence sequence_ = 0;
  Instant read_time_ = kLongAgo;  // kNever during a read.
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace feedrelay
