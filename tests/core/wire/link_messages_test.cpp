#include "core/wire/link_messages.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

TEST(LinkReportTest, TellsAnOpenRangeFromAnEmptyOne) {
  const LinkReport sent{
      .entries = {{.feed = "open", .mode = PullMode::kLive}, {.feed = "empty", .mode = PullMode::kLive, .span = 0s}}};
  const auto report = decode_message<LinkReport>(encode_message(sent));
  ASSERT_TRUE(report);
  EXPECT_EQ(report->entries.at(0).span, std::nullopt);
  EXPECT_EQ(report->entries.at(1).span, 0s);
}

TEST(LinkReportTest, RejectsATruncatedReport) {
  Buffer message = encode_message(LinkReport{.entries = {{.feed = "feed", .mode = PullMode::kQuery}}});
  message.pop_back();
  EXPECT_FALSE(decode_message<LinkReport>(message));
}

}  // namespace
}  // namespace feedrelay
