// What a certificate says about its holder.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/error.h"
#include "core/base/units.h"

namespace feedrelay {

inline constexpr size_t kMaxNameBytes = 64;

// Names of nodes, clients, feeds, venues and regions start with a letter or digit and consist of letters, digits and
// `._:-`, so that they are safe in paths, URLs, metrics and logs.
Result<> validate_name(std::string_view name);
// A name that may also contain `*`.
Result<> validate_feed_pattern(std::string_view pattern);

// Each list holds feed names, in which `*` matches any text.
struct Grant {
  std::vector<std::string> publish_feeds;
  std::vector<std::string> subscribe_feeds;
  std::vector<std::string> replay_feeds;
  uint32_t priority = 0;           // Higher goes first when capacity is short.
  uint32_t max_subscriptions = 0;  // 0: unlimited.
  // Where the client may subscribe, and whose feeds it may publish and save. Empty: any, as in a version 1 grant.
  std::string region;
  std::string venue;
  // The client gets no packet, live or recorded, with an earlier timestamp, and may not publish earlier.
  WallTime not_before;
  // `not_before` is only the time of issue, and limits replay alone: a new profile must work at once for live delivery.
  bool is_start_implicit = false;

  bool covers_region(std::string_view name) const { return region.empty() || region == name; }
  bool covers_venue(std::string_view name) const { return venue.empty() || venue == name; }
};

bool matches_feed(const std::vector<std::string>& patterns, std::string_view feed);

// What the authority has signed into a join token.
struct JoinTerms {
  std::string name;
  std::string serial;
  std::string region;
  uint32_t max_edge_count = 0;  // At one time.
  // Unix time. The expiry ends new enrollments only.
  uint32_t issue_seconds = 0;
  uint32_t expiry_seconds = 0;

  WallTime get_issue_time() const { return WallTime{std::chrono::seconds(issue_seconds)}; }
  WallTime get_expiry() const { return WallTime{std::chrono::seconds(expiry_seconds)}; }
  bool operator==(const JoinTerms&) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(name, serial, region, max_edge_count, issue_seconds, expiry_seconds);
  }
};

struct Rights;

struct Identity {
  std::string name;
  bool is_node = false;  // A relay or archive, named as in network.toml. Otherwise a client, limited by `grant`.
  Grant grant;
  std::string serial;  // Lower-case hexadecimal. Revocation lists it.
  WallTime expiry;
  // In whole seconds. A revocation by name covers the certificates issued until then. Zero up to release 0.2.0.
  WallTime issue_time;
  // Set if a join token, and not the authority, has signed the certificate. Its holder is at most an edge.
  std::optional<JoinTerms> token;
  // Set by amend_identity. `grant` and `expiry` are then the bounds of its windows, and no longer the certificate's.
  std::shared_ptr<const Rights> amendment;
};

// Whether the certificate is that of a command which has the authority's key. No grant is issued at its expiry.
inline bool is_operator(const Identity& identity) {
  return !identity.is_node && identity.name == "operator" && identity.issue_time == identity.expiry;
}

// What a revocation of the token itself applies to.
Identity make_token_identity(const JoinTerms& terms);

}  // namespace feedrelay
