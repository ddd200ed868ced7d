// What a range scheduler needs of an upstream link.
#pragma once

#include <string>

#include "core/feed/feed.h"

namespace feedrelay {

// What a link is asked for. A live pull takes the missing packets whose slots lie in [begin, end).
struct Pull {
  PullMode mode = PullMode::kNone;
  Instant begin = kLongAgo;
  Instant end = kNever;

  bool operator==(const Pull&) const = default;
};

enum class TestResult : uint8_t { kPending, kPassed, kFailed };

// A link as it concerns one feed.
struct SourceState {
  const Offer* offer = nullptr;  // Null until the upstream has answered a pull. Valid until the next message or pull.
  Instant heard_time = kLongAgo;
  Duration round_trip{};
  LinkCondition condition = LinkCondition::kGood;
  TestResult train = TestResult::kPending;
  bool is_down = false;
  bool is_silent = false;          // A message is overdue, or the link is down for that reason.
  bool is_failing = false;         // It does not deliver this feed's packets, which its upstream holds, or could not.
  bool has_failed = false;         // It has not delivered some feed within the last delay.
  bool is_suspect = false;         // It loses more, or fails more often, than a healthy link.
  int lossy_probe_count = 0;       // Of the last 16 progress messages on its best path, those that showed heavy loss.
  bool has_lossy_train = false;    // The train arrived at a sufficient rate, but with heavy loss on every path.
  bool is_held_down = false;       // It has recovered only recently.
  bool has_spare_capacity = true;  // Its paths have room for a second copy of their load.
  bool has_queue = false;          // Its messages have recently waited on their way.
  bool has_backlog = false;        // The upstream is catching up with this feed.
};

class FeedSource {
 public:
  virtual ~FeedSource() = default;
  virtual const std::string& get_peer_name() const = 0;
  virtual SourceState get_state(Instant now, const Feed& feed) const = 0;
  // `feed` must outlive the pull.
  virtual void set_pull(Instant now, Feed& feed, const Pull& pull) = 0;
  // Sends every pull at the next poll, and not only at the next keepalive.
  virtual void renew_pulls() = 0;
};

}  // namespace feedrelay
