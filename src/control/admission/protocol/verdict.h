// The answer to a request to publish or subscribe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "core/base/units.h"

namespace feedrelay {

enum class Decision : uint8_t { kAccepted, kQueued, kRefused };

struct Verdict {
  Decision decision = Decision::kAccepted;
  std::string reason;                   // Machine-readable, in snake_case. Empty when accepted.
  std::optional<Duration> retry_after;  // A refusal without it is final.

  bool is_final_refusal() const { return decision == Decision::kRefused && !retry_after; }
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(decision, reason, retry_after);
  }
};

}  // namespace feedrelay
