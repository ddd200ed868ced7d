// Which PIDs of a transport stream count as content.
#include "media/switching/input_health.h"

#include <gtest/gtest.h>

#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

constexpr uint16_t kDataPid = 0x1f4;

struct StreamEntry {
  uint8_t stream_type = 0;
  uint16_t pid = 0;
  Buffer descriptors;
};

const StreamEntry kVideo{PMT_STREAMTYPE_VIDEO_AVC, kVideoPid};

Buffer build_tables(std::initializer_list<StreamEntry> streams) {
  Buffer section(PSI_MAX_SIZE);
  pmt_init(section.data());
  pmt_set_program(section.data(), 1);
  pmt_set_desclength(section.data(), 0);
  size_t offset = PMT_HEADER_SIZE;
  for (const StreamEntry& stream : streams) {
    pmtn_set_streamtype(&section[offset], stream.stream_type);
    pmtn_set_pid(&section[offset], stream.pid);
    pmtn_set_desclength(&section[offset], static_cast<uint16_t>(stream.descriptors.size()));
    std::ranges::copy(stream.descriptors, &section[offset + PMT_ES_SIZE]);
    offset += PMT_ES_SIZE + stream.descriptors.size();
  }
  pmt_set_length(section.data(), static_cast<uint16_t>(offset - PMT_HEADER_SIZE));
  return concatenate({build_pat(), finish_section(kPmtPid, section, 176)});
}

bool is_content(const Buffer& tables, uint16_t pid) {
  Buffer datagram = concatenate({tables, build_ts_unit(pid, Buffer(20, 1))});
  while (datagram.size() < kTsDatagramBytes) datagram = concatenate({datagram, build_ts_packet({})});
  InputHealth health;
  health.add_packet({Instant{1h}, datagram});
  return health.is_healthy();
}

TEST(InputContent, IncludesVideoOnAPidThatDvbReserves) {
  EXPECT_TRUE(is_content(build_tables({{PMT_STREAMTYPE_VIDEO_AVC, 0x11}}), 0x11));
  EXPECT_FALSE(is_content(build_tables({kVideo}), 0x11));
}

TEST(InputContent, ExcludesAPidThatNoPmtLists) {
  EXPECT_FALSE(is_content(build_tables({kVideo}), kDataPid));
  EXPECT_TRUE(is_content(build_pat(), kDataPid));
  EXPECT_TRUE(is_content({}, kDataPid));
}

TEST(InputContent, ExcludesDataStreamsBesideVideo) {
  for (const StreamEntry& data : {StreamEntry{PMT_STREAMTYPE_SCTE_35, kDataPid},
                                  {PMT_STREAMTYPE_PRIVATE_PSI, kDataPid},
                                  {PMT_STREAMTYPE_META_PES, kDataPid},
                                  {PMT_STREAMTYPE_PRIVATE_PES, kDataPid, {0x56, 0}},
                                  {PMT_STREAMTYPE_PRIVATE_PES, kDataPid, {0x05, 4, 'K', 'L', 'V', 'A'}}}) {
    EXPECT_FALSE(is_content(build_tables({kVideo, data}), kDataPid)) << int{data.stream_type};
    EXPECT_TRUE(is_content(build_tables({data}), kDataPid)) << int{data.stream_type};
  }
}

TEST(InputContent, IncludesPrivateAudioAndUnknownCodecs) {
  const StreamEntry audio{PMT_STREAMTYPE_PRIVATE_PES, kAudioPid, {0x05, 4, 'B', 'S', 'S', 'D'}};
  EXPECT_TRUE(is_content(build_tables({kVideo, audio}), kAudioPid));
  EXPECT_TRUE(is_content(build_tables({kVideo, {0xea, kDataPid}}), kDataPid));
}

TEST(InputContent, FollowsAChangedPmt) {
  const Buffer tables = concatenate({build_tables({kVideo}), build_tables({{PMT_STREAMTYPE_VIDEO_AVC, kDataPid}})});
  EXPECT_TRUE(is_content(tables, kDataPid));
  EXPECT_FALSE(is_content(tables, kVideoPid));
}

TEST(InputHealth, TakesOtherDataForContentAfterAFirstDatagramThatLooksLikeMpegTs) {
  InputHealth health;
  health.add_packet({Instant{1h}, build_ts_packet({})});
  EXPECT_FALSE(health.is_healthy());
  health.add_packet({Instant{1h}, Buffer(kTsDatagramBytes, 1)});
  EXPECT_TRUE(health.is_healthy());
}

TEST(InputHealth, IsStalledAndNotSilentWhileTheInputWithholdsPackets) {
  const Instant start_time{1h};
  InputHealth health;
  health.add_packet({start_time, Buffer(100, 1)});
  health.note_input_stall(start_time + 2s);
  health.poll(start_time + 1s, 100ms);
  EXPECT_EQ(health.poll(start_time + 1100ms, 100ms), start_time + 2s);
  EXPECT_EQ(health.get_state(), InputState::kStalled);
  health.poll(start_time + 2s, 100ms);
  EXPECT_EQ(health.get_state(), InputState::kSilent);
}

TEST(InputHealth, WaitsForTheLibraryOnceAfterAStall) {
  InputHealth health;
  health.add_packet({Instant{1s}, Buffer{1}});
  const auto is_healthy_at = [&](Duration time) {
    health.poll(Instant(time), 500ms);
    health.poll(Instant(time + kInputReadTimeout), 500ms);
    return health.is_healthy();
  };
  health.note_stall(Instant(1700ms), 700ms);
  EXPECT_TRUE(is_healthy_at(1850ms));
  health.note_stall(Instant(1950ms), 90ms);
  EXPECT_FALSE(is_healthy_at(1950ms));
}

}  // namespace
}  // namespace feedrelay
