#include "media/common/remote_address.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

namespace feedrelay {
namespace {

using Answer = Result<std::vector<SocketAddress>>;

SocketAddress create_address(uint32_t number, uint16_t port = 0) { return SocketAddress::from_ipv4(number, port); }

// Refreshes at the constant time `now` until the resolver has been called `expected_count` times and has returned.
bool refresh_until_resolved(RemoteAddress& remote, Instant now, const std::shared_ptr<std::atomic<int>>& lookup_count,
                            int expected_count) {
  const auto idle_use_count = lookup_count.use_count();
  bool has_changed = remote.refresh(now);
  while (*lookup_count < expected_count || lookup_count.use_count() > idle_use_count) std::this_thread::yield();
  has_changed |= remote.refresh(now);
  return has_changed;
}

TEST(RemoteAddress, IsDestroyedWhileALookupIsPending) {
  std::promise<void> answer;
  {
    RemoteAddress remote("peer.test", 1, [is_answered = answer.get_future().share()](const std::string&) -> Answer {
      is_answered.wait();
      return make_error("timeout");
    });
    EXPECT_FALSE(remote.refresh(Instant(1s)));
    EXPECT_FALSE(remote.get_address());
  }
  answer.set_value();
}

TEST(RemoteAddress, RetriesAFailedLookupAndTriesEachAddressOfARotatingAnswerInTurn) {
  const auto lookup_count = std::make_shared<std::atomic<int>>();
  RemoteAddress remote("peer.test", 9, [lookup_count](const std::string&) -> Answer {
    const int index = (*lookup_count)++;
    if (index == 0) return make_error("timeout");
    return index % 2 == 1 ? std::vector{create_address(1), create_address(2)}
                          : std::vector{create_address(2), create_address(1)};
  });
  EXPECT_FALSE(refresh_until_resolved(remote, Instant(0s), lookup_count, 1));
  for (int second = 1; second <= 7; ++second) {
    EXPECT_EQ(refresh_until_resolved(remote, Instant(second * 1s), lookup_count, second + 1), second % 3 == 1)
        << second;
    EXPECT_EQ(remote.get_address(), create_address(second >= 4 && second < 7 ? 2 : 1, 9)) << second;
  }
}

}  // namespace
}  // namespace feedrelay
