#include "wire/link_messages.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

LinkReport make_report(const std::vector<NodeKey>& path_vector) {
  return {.entries = {{.feed = "first", .mode = PullMode::kLive},
                      {.feed = "second", .mode = PullMode::kStandby, .path_vector = path_vector}}};
}

TEST(LinkReportTest, CarriesAPathVectorPerEntry) {
  const std::vector path_vector{make_node_key("gateway-a"), make_node_key("gateway-b")};
  const auto report = decode_message<LinkReport>(encode_message(make_report(path_vector)));
  ASSERT_TRUE(report);
  EXPECT_TRUE(report->entries.at(0).path_vector.empty());
  EXPECT_EQ(report->entries.at(1).path_vector, path_vector);
}

TEST(LinkReportTest, DecodesAReportThatEndsBeforeThePathVectors) {
  Buffer message = encode_message(make_report({}));
  message.resize(message.size() - 2);
  const auto report = decode_message<LinkReport>(message);
  ASSERT_TRUE(report);
  EXPECT_EQ(report->entries.at(1).mode, PullMode::kStandby);
}

}  // namespace
}  // namespace feedrelay
