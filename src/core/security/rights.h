// A client's rights over time, and the signed amendments that replace those of its certificate.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/security/credentials.h"

namespace feedrelay {

inline constexpr size_t kMaxRightsBytes = 16000;
// The latest time that a message or Grant::not_before can hold, in 2043. No packet is stamped so late.
inline constexpr WallTime kLatestEncodedTime{kNever.time_since_epoch()};

// Covers the packets of `feeds` that are stamped from `start` until before `end`. Both are in whole milliseconds.
struct RightsWindow {
  std::vector<std::string> feeds;  // Patterns, as in Grant.
  WallTime start;
  WallTime end;
  bool allows_replay = false;
  bool is_start_implicit = false;  // As in Grant.

  WallTime get_live_start() const { return is_start_implicit ? WallTime{} : start; }
  bool operator==(const RightsWindow&) const = default;
};

// All that an amendment sets. The holder's name, region and venue remain those of the certificate.
struct Rights {
  std::vector<RightsWindow> windows;  // At least one. A publisher has exactly one.
  bool is_for_publisher = false;
  uint32_t priority = 0;
  uint32_t max_subscriptions = 0;

  WallTime get_expiry() const;
  bool operator==(const Rights&) const = default;
};

// Fails if `rights` are invalid, or need more than kMaxRightsBytes.
Result<Buffer> encode_rights(const Rights& rights);
std::optional<Rights> decode_rights(Bytes bytes);

// Those of the amendment, or else the certificate's as one window.
Rights get_rights(const Identity& client);
// Sets `client.amendment`, and makes the expiry and the grant the bounds of its windows.
void amend_identity(Identity& client, std::shared_ptr<const Rights> rights);

// `end` is WallTime::max() if the period lasts until Identity::expiry, which closes the client's connections.
struct Period {
  WallTime start;
  WallTime end = WallTime::max();

  bool operator==(const Period&) const = default;
};
enum class FeedUse : uint8_t { kLive, kReplay };

// The timestamps of `feed` that `client` may take, in order. Windows that overlap or touch are one period.
std::vector<Period> list_periods(const Identity& client, std::string_view feed, FeedUse use);
// The first of those that ends after `time`.
std::optional<Period> find_period(const Identity& client, std::string_view feed, FeedUse use, WallTime time);

// This process's own identity, as the newest amendment that it has received has left it.
class AmendedIdentity {
 public:
  explicit AmendedIdentity(Credentials credentials)
      : credentials_(std::move(credentials)), identity_(credentials_.get_identity()) {}

  // Takes no lock unless the process has received an entry since the last call.
  const Identity& get() const;

 private:
  Credentials credentials_;
  mutable Identity identity_;
  mutable size_t list_size_ = 0;
};

}  // namespace feedrelay
