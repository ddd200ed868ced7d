#include "operations/monitoring/resource_report.h"

#include <gmock/gmock.h>

#include "tests/support/test_endpoint.h"

namespace feedrelay {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(ResourceReport, TellsTheTimeUntilACertificateExpires) {
  const WallTime now{1'800'000'000s};
  StatusReport report;
  write_certificate_status({.expiry = now + 1h}, now, report);
  EXPECT_THAT(report.format_metrics(), HasSubstr("\nfeedrelay_certificate_remaining_seconds 3600"));
}

TEST(ResourceReport, TellsHowManyNodesHaveConfirmedTheRevocations) {
  const Credentials credentials = issue_credentials(make_client_identity("client"));
  credentials.get_revocations().add_source("ingest");
  StatusReport report;
  write_revocation_status(credentials.get_revocations(), {}, report);
  EXPECT_THAT(report.format_metrics(), HasSubstr("\nfeedrelay_revocations_sources 1"));
}

TEST(ResourceReport, ANearlyFullOrMissingDiskIsAProblem) {
  StatusReport empty_report;
  write_disk_status(std::filesystem::space_info{1000, 900, 800}, empty_report);
  EXPECT_THAT(empty_report.get_problems(), IsEmpty());
  EXPECT_THAT(empty_report.format_metrics(), HasSubstr("\nfeedrelay_disk_available_bytes 800"));
  StatusReport report;
  write_disk_status(std::filesystem::space_info{1000, 60, 10}, report);
  write_disk_status(std::filesystem::path("/nonexistent"), report);
  EXPECT_THAT(report.get_problems(), ElementsAre(HasSubstr("nearly full"), HasSubstr("/nonexistent")));
}

}  // namespace
}  // namespace feedrelay
