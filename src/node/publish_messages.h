// The exchange by which an ingest accepts a publisher. The publisher repeats its request until it has a reply.
#pragma once

#include <string>

#include "routing/verdict.h"
#include "wire/link_messages.h"

namespace feedrelay {

// A publisher rejects input beyond this multiple of the declared bitrate, after this burst.
inline constexpr double kMaxBitrateFactor = 4;
inline constexpr double kMaxInputBurstBytes = 16 << 20;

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
