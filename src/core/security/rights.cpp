#include "core/security/rights.h"

#include <algorithm>
#include <set>

#include "core/security/revocation_list.h"
#include "core/wire/codec.h"

namespace feedrelay {
namespace {

// The year 2200. WallTime overflows in 2262.
constexpr uint64_t kLatestMilliseconds = 7'258'118'400'000;

struct EncodedWindow {
  std::vector<std::string> feeds;
  uint64_t start_ms = 0;
  uint64_t duration_ms = 0;
  bool allows_replay = false;
  bool is_start_implicit = false;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feeds, start_ms, duration_ms, allows_replay, is_start_implicit);
  }
};

// Stored in files, so the type is a format version.
struct EncodedRights {
  static constexpr uint8_t kType = 1;
  bool is_for_publisher = false;
  uint32_t priority = 0;
  uint32_t max_subscriptions = 0;
  std::vector<EncodedWindow> windows;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(is_for_publisher, priority, max_subscriptions, windows);
  }
};

Result<> validate_rights(const EncodedRights& rights) {
  if (rights.windows.empty()) return make_error("the rights have no window");
  if (rights.is_for_publisher && rights.windows.size() > 1) return make_error("a venue has only one window");
  for (const EncodedWindow& window : rights.windows) {
    if (window.feeds.empty()) return make_error("a window has no feed");
    if (window.duration_ms == 0 || window.duration_ms > kLatestMilliseconds ||
        window.start_ms > kLatestMilliseconds - window.duration_ms)
      return make_error("a window must end after its start, and lie between the years 1970 and 2200");
    for (const std::string& pattern : window.feeds) {
      if (Result<> valid = validate_feed_pattern(pattern); !valid) return valid;
    }
  }
  return {};
}

uint64_t count_milliseconds(Duration duration) { return static_cast<uint64_t>(duration / 1ms); }

std::vector<std::string> list_patterns(const Rights& rights, FeedUse use) {
  std::set<std::string> patterns;
  for (const RightsWindow& window : rights.windows) {
    if (use == FeedUse::kLive || window.allows_replay) patterns.insert(window.feeds.begin(), window.feeds.end());
  }
  return {patterns.begin(), patterns.end()};
}

}  // namespace

WallTime Rights::get_expiry() const { return std::ranges::max_element(windows, {}, &RightsWindow::end)->end; }

Result<Buffer> encode_rights(const Rights& rights) {
  EncodedRights encoded{rights.is_for_publisher, rights.priority, rights.max_subscriptions};
  for (const RightsWindow& window : rights.windows) {
    encoded.windows.push_back({window.feeds, count_milliseconds(window.start.time_since_epoch()),
                               count_milliseconds(window.end - window.start), window.allows_replay,
                               window.is_start_implicit});
  }
  if (const Result<> valid = validate_rights(encoded); !valid) return tl::unexpected(valid.error());
  Buffer bytes = encode_message(encoded);
  if (bytes.size() <= kMaxRightsBytes) return bytes;
  return make_error("the {} windows need {} bytes; at most {} fit: use * in feed patterns, or join windows",
                    rights.windows.size(), bytes.size(), kMaxRightsBytes);
}

std::optional<Rights> decode_rights(Bytes bytes) {
  std::optional<EncodedRights> encoded = decode_message<EncodedRights>(bytes);
  if (!encoded || !validate_rights(*encoded)) return std::nullopt;
  Rights rights{{}, encoded->is_for_publisher, encoded->priority, encoded->max_subscriptions};
  for (EncodedWindow& window : encoded->windows) {
    const WallTime start{std::chrono::milliseconds(window.start_ms)};
    rights.windows.push_back({std::move(window.feeds), start, start + std::chrono::milliseconds(window.duration_ms),
                              window.allows_replay, window.is_start_implicit});
  }
  return rights;
}

Rights get_rights(const Identity& client) {
  if (client.amendment) return *client.amendment;
  const Grant& grant = client.grant;
  const bool is_for_publisher = !grant.publish_feeds.empty();
  const RightsWindow window{is_for_publisher ? grant.publish_feeds : grant.subscribe_feeds,
                            std::chrono::floor<std::chrono::milliseconds>(grant.not_before), client.expiry,
                            !grant.replay_feeds.empty(), grant.is_start_implicit};
  return {{window}, is_for_publisher, grant.priority, grant.max_subscriptions};
}

void amend_identity(Identity& client, std::shared_ptr<const Rights> rights) {
  Grant& grant = client.grant;
  grant.publish_feeds = grant.subscribe_feeds = {};
  (rights->is_for_publisher ? grant.publish_feeds : grant.subscribe_feeds) = list_patterns(*rights, FeedUse::kLive);
  grant.replay_feeds = list_patterns(*rights, FeedUse::kReplay);
  grant.priority = rights->priority;
  grant.max_subscriptions = rights->max_subscriptions;
  grant.not_before =
      std::min(std::ranges::min_element(rights->windows, {}, &RightsWindow::start)->start, kLatestEncodedTime);
  grant.is_start_implicit = std::ranges::any_of(rights->windows, &RightsWindow::is_start_implicit);
  client.expiry = rights->get_expiry();
  client.amendment = std::move(rights);
}

std::vector<Period> list_periods(const Identity& client, std::string_view feed, FeedUse use) {
  const bool is_live = use == FeedUse::kLive;
  const Grant& grant = client.grant;
  if (!matches_feed(is_live ? grant.subscribe_feeds : grant.replay_feeds, feed)) return {};
  if (!client.amendment) return {{is_live && grant.is_start_implicit ? WallTime{} : grant.not_before}};
  std::vector<Period> windows;
  for (const RightsWindow& window : client.amendment->windows) {
    if (!(is_live || window.allows_replay) || !matches_feed(window.feeds, feed)) continue;
    windows.push_back(
        {is_live ? window.get_live_start() : window.start, window.end < client.expiry ? window.end : WallTime::max()});
  }
  std::ranges::sort(windows, {}, &Period::start);
  std::vector<Period> periods;
  for (const Period& window : windows) {
    if (periods.empty() || periods.back().end < window.start) periods.push_back(window);
    periods.back().end = std::max(periods.back().end, window.end);
  }
  return periods;
}

std::optional<Period> find_period(const Identity& client, std::string_view feed, FeedUse use, WallTime time) {
  for (const Period& period : list_periods(client, feed, use)) {
    if (time < period.end) return period;
  }
  return std::nullopt;
}

const Identity& AmendedIdentity::get() const {
  const RevocationList& list = credentials_.get_revocations();
  if (const size_t size = list.get_size(); std::exchange(list_size_, size) != size) list.apply_amendment(identity_);
  return identity_;
}

}  // namespace feedrelay
