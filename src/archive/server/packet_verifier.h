// Reads the packets that a publisher asks to have verified, so that no copy counts that the disk has lost meanwhile.
#pragma once

#include <map>
#include <memory>

#include "archive/protocol/archive_messages.h"
#include "archive/storage/segment_log.h"

namespace feedrelay {

class PacketVerifier {
 public:
  explicit PacketVerifier(SegmentLog& log) : log_(log) {}

  // Replaces the packets to read.
  void set_offer(Instant now, const SaveOffer& offer);
  // Starts the next read. Returns true if one has finished since the last call.
  bool poll();

 private:
  enum class ReadState : uint8_t { kIdle, kReading, kFinished };

  SegmentLog& log_;
  std::map<StreamKey, RangeSet> unread_;
  std::shared_ptr<ReadState> state_ = std::make_shared<ReadState>();  // Shared with the read, which may outlive this.
};

}  // namespace feedrelay
