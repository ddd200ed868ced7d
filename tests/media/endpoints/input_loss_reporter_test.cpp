#include "media/endpoints/input_loss_reporter.h"

#include <gmock/gmock.h>

#include "tests/media/scratch_file.h"

namespace feedrelay {
namespace {

using testing::HasSubstr;

TEST(InputLossReporter, ReportsTheFirstLossAtOnceAndTheTotalAfterTheInterval) {
  const ScratchFile file;
  EventWriter events = EventWriter::open(file.path).value();
  InputLossReporter reporter(events);
  reporter.add_packets(InputPackets{{.lost_count = 3}});
  EXPECT_EQ(reporter.poll(Instant(0s)), kNever);
  reporter.add_packets(InputPackets{{.lost_count = 1}, {.lost_count = 4}});
  reporter.add_discard(2, "a second sender sends");
  EXPECT_EQ(reporter.poll(Instant(1s)), Instant(5s));
  ASSERT_TRUE(events.flush());
  EXPECT_THAT(file.read_text(), AllOf(HasSubstr(R"("lost_packets":3)"), Not(HasSubstr("discarded"))));
  reporter.poll(Instant(5s));
  ASSERT_TRUE(events.flush());
  EXPECT_THAT(file.read_text(), AllOf(HasSubstr(R"("lost_packets":8)"), HasSubstr(R"("discarded_packets":2)")));
}

}  // namespace
}  // namespace feedrelay
