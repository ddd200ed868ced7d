#include "operations/monitoring/status_report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace feedrelay {
namespace {

using testing::HasSubstr;

TEST(StatusReport, ShowsEachValueInBothFormats) {
  StatusReport report;
  const StatusSection section = report.get_root().add_section("archive");
  const StatusSection first = section.add_item("feed", "a");
  section.add_item("feed", "b").add_counter("packets", "Packets.", 7);
  first.add_counter("packets", "Packets.", 5);
  section.add_flag("open", "Whether it is open.", true);
  report.add_problem("the disk is full");

  EXPECT_EQ(nlohmann::json::parse(report.format_json()), R"({
    "archive": {"feeds": [{"name": "a", "packets": 5}, {"name": "b", "packets": 7}], "open": true},
    "healthy": false, "problems": ["the disk is full"]})"_json);
  EXPECT_THAT(report.format_metrics(), HasSubstr("# TYPE feedrelay_archive_feed_packets_total counter\n"
                                                 "feedrelay_archive_feed_packets_total{feed=\"b\"} 7\n"
                                                 "feedrelay_archive_feed_packets_total{feed=\"a\"} 5\n"));
  EXPECT_THAT(report.format_metrics(), HasSubstr("\nfeedrelay_archive_open 1\n"));
  EXPECT_THAT(report.format_metrics(), HasSubstr("\nfeedrelay_healthy 0\n"));
}

TEST(StatusReport, EscapesNamesAndReplacesInvalidUtf8) {
  StatusReport report;
  report.get_root().add_item("feed", "a\"}\n\\\xff").add_gauge("margin_seconds", "Margin.", 2);
  EXPECT_THAT(report.format_metrics(), HasSubstr(R"({feed="a\"}\n\\�"} 2)"));
  EXPECT_EQ(nlohmann::json::parse(report.format_json())["feeds"][0]["name"], "a\"}\n\\�");
}

}  // namespace
}  // namespace feedrelay
