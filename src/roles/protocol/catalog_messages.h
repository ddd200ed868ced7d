// A rights-holder asks a gateway which feeds it may take, and their states. The client repeats an unanswered request.
#pragma once

#include <string>
#include <vector>

#include "core/base/units.h"
#include "core/wire/codec.h"

namespace feedrelay {

struct CatalogRequest {
  static constexpr uint8_t kType = kFirstArchiveMessageType - 3;  // Near the end of the admission range.
  std::string previous_feed;                                      // The reply continues after this name.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(previous_feed);
  }
};

// In Unix time. The encoding of a WallTime ends in 2043, and a grant may end later.
struct CatalogWindow {
  uint64_t start_ms = 0;  // Zero if there is none.
  uint64_t end_ms = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(start_ms, end_ms);
  }
};

struct CatalogEntry {
  static constexpr size_t kMaxWindowCount = 32;
  std::string feed;
  std::string state;  // Machine-readable, in snake_case.
  DataRate bitrate;
  bool may_subscribe = false;  // Now.
  bool may_replay = false;
  std::vector<CatalogWindow> windows;  // The first ones of live delivery that have not ended.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, state, bitrate, may_subscribe, may_replay, windows);
  }
};

struct CatalogReply {
  static constexpr uint8_t kType = kFirstArchiveMessageType - 2;
  std::string previous_feed;  // Of the request.
  uint32_t priority = 0;
  uint32_t max_subscriptions = 0;
  bool is_last = true;
  std::vector<CatalogEntry> entries;  // By name.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(previous_feed, priority, max_subscriptions, is_last, entries);
  }
};

}  // namespace feedrelay
