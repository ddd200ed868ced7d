// The fields of a client's certificate, apart from its name, that determine when its rights end.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "core/security/identity.h"

namespace feedrelay {

struct CertificateSummary {
  uint64_t serial = 0;
  WallTime issue_time;
  WallTime expiry;

  static CertificateSummary from_identity(const Identity& identity) {
    // A message with a later time is malformed.
    constexpr WallTime kMaxTime{kNever.time_since_epoch()};
    return {std::strtoull(identity.serial.c_str(), nullptr, 16), std::min(identity.issue_time, kMaxTime),
            std::min(identity.expiry, kMaxTime)};
  }
  // The result has no grant.
  Identity to_identity(const std::string& name) const {
    return {.name = name, .serial = fmt::format("{:016x}", serial), .expiry = expiry, .issue_time = issue_time};
  }

  bool operator==(const CertificateSummary&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(serial, issue_time, expiry);
  }
};

}  // namespace feedrelay
