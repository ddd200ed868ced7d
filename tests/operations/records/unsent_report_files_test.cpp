#include "operations/records/unsent_report_files.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "operations/admin/text_file.h"
#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class UnsentReportFilesTest : public testing::Test {
 protected:
  UnsentReportFiles open_files(const std::string& serial = "1") const {
    return {directory_.get_path() / "holder.toml", serial, "feed-0"};
  }

  TemporaryDirectory directory_;
  UnsentReport report_{{7, "feed-0", 1s, true, {{.reason = "no_receiver"}}}, {}};
};

TEST_F(UnsentReportFilesTest, OnlyTheInterimReportOfADeadProcessIsLoaded) {
  std::optional<UnsentReportFiles> running = open_files();
  running->store_interim_report(report_);
  EXPECT_THAT(open_files().get_loaded_reports(), IsEmpty());
  running.reset();
  UnsentReportFiles next = open_files();
  EXPECT_EQ(next.get_loaded_reports().at(0).report.spans.at(0).reason, "no_receiver");
  next.store_reports({});
  EXPECT_TRUE(is_empty(directory_.get_path()));
}

TEST_F(UnsentReportFilesTest, AnAcknowledgementRemovesTheInterimReport) {
  UnsentReportFiles files = open_files();
  files.store_interim_report(report_);
  EXPECT_FALSE(is_empty(directory_.get_path()));
  files.store_interim_report(std::nullopt);
  EXPECT_TRUE(is_empty(directory_.get_path()));
}

// Its subscriber had released 1,482 packets when both edges died.
TEST_F(UnsentReportFilesTest, AFileOfCommit7e57decIsLoaded) {
  const std::string content = absl::HexStringToBytes(
      "46526631c895f515700000008a07d66f1037386566646634393430326336646533ec8d88a9b69eaacfae0106666565642d30e6f385ad56"
      "01020101f0f0cba513f8a6bebb4a06656467652d32ca0be884770000000204f8a6bebb4ae6f385ad5606656467652d320000000001c395"
      "e5c8cb918e8b48ca0bfca5cbc19cde9bf931");
  ASSERT_TRUE(create_text_file(directory_.get_path() / "holder.toml.ae9ea8f3652206ec.report", content));
  const UnsentReportFiles files = open_files("78efdf49402c6de3");
  const std::vector<DeliverySpan>& spans = files.get_loaded_reports().at(0).report.spans;
  ASSERT_THAT(spans, SizeIs(2));
  EXPECT_EQ(spans[0].released_packets, 1482);
  EXPECT_EQ(spans[1].state, DeliveryState::kLastMile);
}

}  // namespace
}  // namespace feedrelay
