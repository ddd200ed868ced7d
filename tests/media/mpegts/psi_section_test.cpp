#include "media/mpegts/psi_section.h"

#include <gtest/gtest.h>

#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

TEST(PsiSection, ReadsEverySectionOfAPacketAndOneThatContinuesInTheNext) {
  const Buffer pmt_packet = build_pmt(PMT_STREAMTYPE_VIDEO_AVC);
  const Buffer section(ts_section(const_cast<uint8_t*>(pmt_packet.data())),
                       const_cast<uint8_t*>(&pmt_packet.back()) + 1);
  const Buffer unit = concatenate({{0}, section, section, section});
  const size_t split_offset = unit.size() - 5;
  Buffer state;
  int section_count = 0;
  const auto count_section = [&](Buffer&) { ++section_count; };
  assemble_section(state, {.is_unit_start = true, .payload = Bytes(unit).first(split_offset)}, count_section);
  EXPECT_EQ(section_count, 2);
  assemble_section(state, {.payload = Bytes(unit).subspan(split_offset)}, count_section);
  EXPECT_EQ(section_count, 3);
}

}  // namespace
}  // namespace feedrelay
