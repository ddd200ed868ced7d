// The exchange by which an ingest accepts a publisher. The publisher repeats its request until it has a reply.
#pragma once

#include <string>

#include "admission/verdict.h"
#include "wire/link_messages.h"

namespace feedrelay {

// A publisher rejects input beyond this multiple of the declared bitrate, after this burst. Packets count with their
// headers.
inline constexpr double kMaxBitrateFactor = 4;
inline constexpr double kMaxInputBurstBytes = 16 << 20;
// It also rejects more packets than this within one delay. The rest of a packet ring covers packets that expire late.
inline constexpr uint64_t kMaxPacketsPerDelay = 1'500'000;

struct PublishRequest {
  static constexpr uint8_t kType = kFirstPublishMessageType;

  std::string feed;
  EpochId epoch{};

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, epoch);
  }
};

struct PublishReply {
  static constexpr uint8_t kType = kFirstPublishMessageType + 1;

  Verdict verdict;
  FeedParameters parameters;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(verdict, parameters);
  }
};

}  // namespace feedrelay
