// The exchange by which an ingest accepts a publisher. The publisher repeats its request for as long as it is
// connected: each acceptance proves that no other publisher had replaced it at that ingest when it sent the request.
#pragma once

#include <optional>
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
  std::optional<EpochId> previous_epoch;  // Of the same publisher, which may still repair its packets.
  Instant send_time;

  bool has_epoch(EpochId id) const { return id == epoch || id == previous_epoch; }

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, epoch, previous_epoch, send_time);
  }
};

struct PublishReply {
  static constexpr uint8_t kType = kFirstPublishMessageType + 1;

  Verdict verdict;
  FeedParameters parameters;
  Instant request_time;  // The request's send_time.
  WallTime wall_time;    // The ingest's clock.
  // In an acceptance: the age of the last packet that another publisher of the feed sent to this ingest.
  std::optional<Duration> predecessor_age;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(verdict, parameters, request_time, wall_time, predecessor_age);
  }
};

}  // namespace feedrelay
