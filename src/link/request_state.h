// What the sending end of a link remembers of its peer's reports.
#pragma once

#include <string>

#include "base/token_bucket.h"

namespace feedrelay {

struct RequestState {
  std::string permitted_feed;
  TokenBucket report_bucket;
  Instant newest_report_send_time = kLongAgo;
};

}  // namespace feedrelay
