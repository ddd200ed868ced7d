#include "operations/grants/rights_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "operations/admin/grant_record.h"

namespace feedrelay {
namespace {

using WindowIndexes = std::set<size_t>;

Result<WindowIndexes> to_indexes(const Rights& rights, const std::vector<size_t>& numbers) {
  WindowIndexes indexes;
  for (const size_t number : numbers) {
    if (number == 0 || number > rights.windows.size())
      return make_error("there is no window {}; the grant has {}", number, rights.windows.size());
    indexes.insert(number - 1);
  }
  return indexes;
}

Result<WindowIndexes> select_windows(const Rights& rights, const RightsChange& change, WallTime now) {
  if (!change.window_numbers.empty()) return to_indexes(rights, change.window_numbers);
  const std::vector<RightsWindow>& windows = rights.windows;
  const bool selects_all = change.selects_all_windows || windows.size() == 1;
  WindowIndexes indexes;
  std::set<WallTime> ends;
  for (size_t index = 0; index < windows.size(); ++index) {
    if (!selects_all && (now < windows[index].get_live_start() || now >= windows[index].end)) continue;
    indexes.insert(index);
    ends.insert(windows[index].end);
  }
  if (selects_all || ends.size() == 1) return indexes;
  std::string list;
  for (size_t index = 0; index < windows.size(); ++index)
    list += fmt::format("\n  {}: {}", index + 1, describe_window(windows[index]));
  return make_error("{}; pass --window NUMBER or --all-windows:{}",
                    ends.empty() ? "no window is in progress" : "the windows in progress end at different times", list);
}

Result<> change_window(RightsWindow& window, const RightsChange& change, bool is_for_publisher) {
  if (!change.feeds.empty()) window.feeds = change.feeds;
  for (const std::string& pattern : change.added_feeds) {
    if (std::ranges::count(window.feeds, pattern) == 0) window.feeds.push_back(pattern);
  }
  for (const std::string& removed : change.removed_feeds) {
    std::erase_if(window.feeds,
                  [&](const std::string& feed) { return feed == removed || matches_feed({removed}, feed); });
    std::string example = removed;
    std::ranges::replace(example, '*', 'x');
    if (matches_feed(window.feeds, example)) {
      return make_error("--remove-feeds {} leaves it covered by {}; pass --feeds with all that remain", removed,
                        fmt::join(window.feeds, ","));
    }
  }
  if (window.feeds.empty())
    return make_error("a window would have no feed; pass --feeds or --remove-window, or use `feedrelay suspend`");
  const bool starts_at_zero = window.start == WallTime{} && (window.allows_replay || window.is_start_implicit);
  window.end = change.expiry.value_or(window.end);
  window.allows_replay = !is_for_publisher && change.allows_replay.value_or(window.allows_replay);
  if (change.not_before || starts_at_zero) set_window_start(window, change.not_before.value_or(WallTime{}));
  if (window.start < window.end) return {};
  return make_error("a window would start at {} and end at {}; pass both --not-before and --expires",
                    format_record_time(window.start), format_record_time(window.end));
}

Result<> change_windows(Rights& rights, const RightsChange& change, WallTime now) {
  const Rights previous = rights;
  Result<WindowIndexes> indexes = WindowIndexes{rights.windows.size()};
  if (change.adds_window) {
    if (change.feeds.empty() || !change.expiry) return make_error("--add-window needs --feeds and --expires");
    rights.windows.push_back({.start = now,
                              .allows_replay = std::ranges::any_of(rights.windows, &RightsWindow::allows_replay),
                              .is_start_implicit = true});
  } else {
    indexes = select_windows(rights, change, now);
  }
  if (!indexes) return tl::unexpected(indexes.error());
  for (const size_t index : *indexes) {
    RightsWindow& window = rights.windows[index];
    // A live-only grant without a start would otherwise reach every recording.
    if (change.allows_replay.value_or(false) && !window.allows_replay && window.start == WallTime{} &&
        !window.is_start_implicit) {
      window.start = now;
      window.is_start_implicit = true;
    }
    if (Result<> changed = change_window(window, change, rights.is_for_publisher); !changed) return changed;
  }
  // A mistyped name would leave the intended feed in force without notice.
  for (const std::string& removed : change.removed_feeds) {
    const auto has_feed = [&](size_t index) {
      return index < previous.windows.size() &&
             std::ranges::any_of(previous.windows[index].feeds, [&](const std::string& feed) {
               return feed == removed || matches_feed({removed}, feed);
             });
    };
    if (std::ranges::none_of(*indexes, has_feed))
      return make_error("--remove-feeds {} matches no granted feed", removed);
  }
  return {};
}

}  // namespace

Result<Rights> apply_rights_change(Rights rights, const RightsChange& change, WallTime now) {
  if (rights.is_for_publisher && (change.priority || change.max_subscriptions || change.allows_replay))
    return make_error("a venue has no priority, subscription limit or replay rights");
  rights.priority = change.priority.value_or(rights.priority);
  rights.max_subscriptions = change.max_subscriptions.value_or(rights.max_subscriptions);
  const bool changes_windows = change.adds_window || !change.feeds.empty() || !change.added_feeds.empty() ||
                               !change.removed_feeds.empty() || change.not_before || change.expiry ||
                               change.allows_replay;
  const Result<WindowIndexes> removed_indexes = to_indexes(rights, change.removed_window_numbers);
  if (!removed_indexes) return tl::unexpected(removed_indexes.error());
  if (const Result<> changed = changes_windows ? change_windows(rights, change, now) : Result<>{}; !changed)
    return tl::unexpected(changed.error());
  for (auto index = removed_indexes->rbegin(); index != removed_indexes->rend(); ++index)
    rights.windows.erase(rights.windows.begin() + static_cast<ptrdiff_t>(*index));
  if (rights.windows.empty()) return make_error("no window would remain; use `feedrelay suspend` or `revoke`");
  normalize_windows(rights);
  return rights;
}

void set_window_start(RightsWindow& window, WallTime start) {
  window.start = start;
  window.is_start_implicit = start == WallTime{} && !window.allows_replay;
}

void normalize_windows(Rights& rights) {
  std::vector<RightsWindow>& windows = rights.windows;
  for (RightsWindow& window : windows) {
    window.start = std::chrono::ceil<std::chrono::milliseconds>(window.start);
    window.end = std::chrono::floor<std::chrono::milliseconds>(window.end);
  }
  std::ranges::sort(windows, {}, [](const RightsWindow& window) {
    return std::tie(window.start, window.end, window.feeds, window.allows_replay, window.is_start_implicit);
  });
  windows.erase(std::unique(windows.begin(), windows.end()), windows.end());
}

}  // namespace feedrelay
