#include "media/mpegts/keyframe_marker.h"

#include <gmock/gmock.h>

#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

using testing::ElementsAre;

enum class Indicator : uint8_t { kNever, kAlways, kAudioOnly };

// One frame every 20 ms. Frames are numbered from 0.
struct StreamShape {
  int frame_count = 250;
  int pat_period = 5;
  int keyframe_period = 50;
  int first_keyframe = 23;
  Indicator indicator = Indicator::kNever;
  uint8_t stream_type = PMT_STREAMTYPE_VIDEO_AVC;
  int pmt_period = pat_period;
  int pmt_offset = 0;
};

Buffer build_frame(const StreamShape& shape, int frame) {
  const bool is_keyframe = frame >= shape.first_keyframe && (frame - shape.first_keyframe) % shape.keyframe_period == 0;
  const Buffer tables =
      concatenate({frame % shape.pat_period == 0 ? build_pat() : Buffer(),
                   frame % shape.pmt_period == shape.pmt_offset ? build_pmt(shape.stream_type, 20) : Buffer()});
  const Buffer picture = build_pes({kH264Sps, is_keyframe ? kH264IdrSlice : kH264PredictedSlice});
  return concatenate({tables, build_ts_unit(kVideoPid, picture, shape.indicator == Indicator::kAlways, 12),
                      build_ts_unit(kAudioPid, build_pes({kH264IdrSlice}), shape.indicator != Indicator::kNever)});
}

struct MarkingResult {
  std::vector<int> marked_indexes;
  std::vector<Duration> hold_times;
};

// Passes `payloads` at intervals of `interval`, and checks that they come out unchanged and within `hold_limit`.
MarkingResult run_marker(const std::vector<Buffer>& payloads, Duration interval, Duration hold_limit) {
  KeyframeMarker marker;
  MarkingResult result;
  InputPackets output;
  Instant deadline = kNever;
  const auto take_packets = [&](Instant now) {
    deadline = marker.take_packets(now, hold_limit, output);
    while (result.hold_times.size() < output.size())
      result.hold_times.push_back(now - output[result.hold_times.size()].arrival_time);
  };
  for (size_t index = 0; index < payloads.size(); ++index) {
    const Instant now(interval * index);
    while (deadline < now) take_packets(deadline);
    marker.add_packet({now, payloads[index]});
    take_packets(now);
  }
  while (deadline != kNever) take_packets(deadline);
  EXPECT_EQ(output.size(), payloads.size());
  for (size_t index = 0; index < output.size(); ++index) {
    EXPECT_EQ(output[index].payload, payloads[index]);
    EXPECT_EQ(output[index].arrival_time, Instant(interval * index));
    EXPECT_LE(result.hold_times[index], hold_limit);
    if (output[index].is_keyframe) result.marked_indexes.push_back(static_cast<int>(index));
  }
  return result;
}

// One datagram per frame.
MarkingResult mark_frames(const StreamShape& shape, Duration hold_limit = 500ms) {
  std::vector<Buffer> payloads;
  payloads.reserve(static_cast<size_t>(shape.frame_count));
  for (int frame = 0; frame < shape.frame_count; ++frame) payloads.push_back(build_frame(shape, frame));
  return run_marker(payloads, 20ms, hold_limit);
}

TEST(KeyframeMarker, MarksTheLastPatBeforeEachKeyframeWhateverTheRandomAccessIndicatorSays) {
  for (const Indicator indicator : {Indicator::kNever, Indicator::kAlways, Indicator::kAudioOnly}) {
    EXPECT_THAT(mark_frames({.indicator = indicator}).marked_indexes, ElementsAre(20, 70, 120, 170, 220));
  }
}

TEST(KeyframeMarker, HandlesTheLongestPatInterval) {
  EXPECT_THAT(mark_frames({.pat_period = 25, .first_keyframe = 49}).marked_indexes, ElementsAre(25, 75, 125, 175, 225));
}

TEST(KeyframeMarker, PredictsKeyframesWhenTheHoldLimitIsShort) {
  const StreamShape shape{.pat_period = 25, .first_keyframe = 37};
  EXPECT_THAT(mark_frames(shape, 10ms).marked_indexes, ElementsAre(125, 175, 225));
}

TEST(KeyframeMarker, StopsHoldingOnceEveryKeyframeHasItsOwnPat) {
  const MarkingResult result = mark_frames({.first_keyframe = 20});
  EXPECT_THAT(result.marked_indexes, ElementsAre(20, 70, 120, 170, 220));
  EXPECT_EQ(*std::max_element(result.hold_times.begin() + 121, result.hold_times.end()), Duration{});
}

TEST(KeyframeMarker, MarksTheLastPatWhosePmtPrecedesTheKeyframe) {
  EXPECT_THAT(mark_frames({.pmt_offset = 3}).marked_indexes, ElementsAre(20, 70, 120, 170, 220));
  EXPECT_THAT(mark_frames({.pmt_offset = 4}).marked_indexes, ElementsAre(15, 65, 115, 165, 215));
  EXPECT_THAT(mark_frames({.pmt_period = 25, .pmt_offset = 11}).marked_indexes, ElementsAre(10, 60, 110, 160, 210));
}

TEST(KeyframeMarker, IgnoresAPmtThatStartedBeforeThePat) {
  const Buffer pmt = build_pmt(PMT_STREAMTYPE_VIDEO_AVC, 20);
  const std::vector<Buffer> payloads{concatenate({build_pat(), pmt}), Buffer(pmt.begin(), pmt.begin() + kTsPacketBytes),
                                     build_pat(), Buffer(pmt.begin() + kTsPacketBytes, pmt.end()), build_frame({}, 23)};
  EXPECT_THAT(run_marker(payloads, 20ms, 500ms).marked_indexes, ElementsAre(0));
}

TEST(KeyframeMarker, PredictsStartPointsWhenTheTablesAreFurtherApartThanTheHoldLimit) {
  StreamShape shape{
      .frame_count = 600, .pat_period = 50, .keyframe_period = 100, .first_keyframe = 60, .pmt_offset = 20};
  EXPECT_THAT(mark_frames(shape).marked_indexes, ElementsAre(200, 300, 400, 500));
  shape = {.frame_count = 600, .pat_period = 50, .keyframe_period = 100, .first_keyframe = 0};
  EXPECT_THAT(mark_frames(shape).marked_indexes, ElementsAre(0, 100, 200, 300, 400, 500));
}

TEST(KeyframeMarker, WaitsForTheFirstTablesOfAStreamThatIsJoinedBetweenThem) {
  std::vector<Buffer> payloads;
  payloads.reserve(150);
  for (int frame = 1; frame <= 150; ++frame)
    payloads.push_back(build_frame({.pat_period = 100, .first_keyframe = 0}, frame));
  EXPECT_THAT(run_marker(payloads, 20ms, 500ms).marked_indexes, ElementsAre(99));
}

TEST(KeyframeMarker, MarksWhereThePatStartsWhateverTheSizesOfPacketsAndDatagrams) {
  for (const size_t packet_size : {188, 192, 204, 208}) {
    for (const size_t datagram_size :
         {size_t{1472}, size_t{1000}, size_t{751}, size_t{300}, packet_size, 7 * packet_size}) {
      Buffer stream;
      std::vector<int> expected_indexes;
      for (int frame = 0; frame < 250; ++frame) {
        const size_t sync_offset = stream.size() + (packet_size == 192 ? 4 : 0);
        if (frame % 50 == 20) expected_indexes.push_back(static_cast<int>(sync_offset / datagram_size));
        const Buffer bytes = extend_ts_packets(build_frame({}, frame), packet_size);
        stream.insert(stream.end(), bytes.begin(), bytes.end());
      }
      std::vector<Buffer> payloads;
      for (Bytes rest = stream; !rest.empty(); rest = rest.subspan(payloads.back().size())) {
        const Bytes part = rest.first(std::min(datagram_size, rest.size()));
        payloads.emplace_back(part.begin(), part.end());
      }
      std::vector<int> marked_indexes = run_marker(payloads, 10ms, 500ms).marked_indexes;
      // A first datagram that is too short to be recognized as MPEG-TS is a start point, like other data.
      if (datagram_size != packet_size && datagram_size < 4 * packet_size) std::erase(marked_indexes, 0);
      EXPECT_EQ(marked_indexes, expected_indexes) << packet_size << " in " << datagram_size;
    }
  }
}

TEST(KeyframeMarker, LooksBehindAnRtpHeader) {
  std::vector<Buffer> payloads;
  payloads.reserve(100);
  for (int frame = 0; frame < 100; ++frame) {
    payloads.push_back(concatenate({Buffer(12, 0x80), build_frame({}, frame), build_ts_packet({})}));
  }
  EXPECT_THAT(run_marker(payloads, 20ms, 500ms).marked_indexes, ElementsAre(20, 70));
}

TEST(KeyframeMarker, FallsBackToPatsWhenTheVideoHasNoKeyframes) {
  EXPECT_THAT(mark_frames({.frame_count = 270, .first_keyframe = 1000}).marked_indexes, ElementsAre());
  EXPECT_THAT(mark_frames({.frame_count = 300, .first_keyframe = 1000}).marked_indexes, ElementsAre(275, 285, 295));
}

TEST(KeyframeMarker, LearnsALongKeyframeInterval) {
  const std::vector<int> marked =
      mark_frames({.frame_count = 1600, .keyframe_period = 500, .first_keyframe = 0}).marked_indexes;
  EXPECT_THAT(std::vector(std::upper_bound(marked.begin(), marked.end(), 500), marked.end()), ElementsAre(1000, 1500));
}

TEST(KeyframeMarker, WaitsForALongFirstIntervalAndForOneAfterASceneCut) {
  std::vector<Buffer> payloads;
  payloads.reserve(1100);
  for (int frame = 0; frame < 1100; ++frame)
    payloads.push_back(build_frame({.keyframe_period = 500, .first_keyframe = frame < 550 ? 0 : 550}, frame));
  EXPECT_THAT(run_marker(payloads, 20ms, 500ms).marked_indexes, ElementsAre(0, 500, 550, 1050));
}

TEST(KeyframeMarker, FallsBackToPatsWhenTheKeyframesStop) {
  EXPECT_THAT(mark_frames({.frame_count = 765, .keyframe_period = 1000, .first_keyframe = 0}).marked_indexes,
              ElementsAre(0, 750, 760));
}

TEST(KeyframeMarker, WaitsForKeyframesWhenOnlyTheyHaveAPat) {
  EXPECT_THAT(mark_frames({.pat_period = 100, .keyframe_period = 100, .first_keyframe = 0}).marked_indexes,
              ElementsAre(0, 100, 200));
}

TEST(KeyframeMarker, MarksNothingWhenAnEncoderReturnsFromAPause) {
  KeyframeMarker marker;
  for (int frame = 0; frame < 70; ++frame)
    marker.add_packet({Instant(frame * 20ms + (frame > 32 ? 60s : 0s)), build_frame({}, frame)});
  InputPackets packets;
  marker.take_packets(kNever, 500ms, packets);
  for (size_t frame = 0; frame < 70; ++frame) EXPECT_EQ(packets.at(frame).is_keyframe, frame == 20) << frame;
}

TEST(KeyframeMarker, TrustsTheRandomAccessIndicatorOfVideoThatItCannotRead) {
  const std::vector<std::pair<uint8_t, Buffer>> cases{{PMT_STREAMTYPE_VIDEO_MPEG4, build_pes({kH264IdrSlice})},
                                                      {PMT_STREAMTYPE_VIDEO_AVC, Buffer(100, 1)},
                                                      {PMT_STREAMTYPE_VIDEO_AVC, build_pes({})}};
  for (const auto& [stream_type, picture] : cases) {
    std::vector<Buffer> payloads(20);
    for (size_t frame = 0; frame < payloads.size(); ++frame) {
      payloads[frame] =
          concatenate({build_pat(), build_pmt(stream_type), build_ts_unit(kVideoPid, picture, frame % 10 == 3)});
    }
    EXPECT_THAT(run_marker(payloads, 20ms, 500ms).marked_indexes, ElementsAre(3, 13));
  }
}

TEST(KeyframeMarker, MarksPatsOfAStreamWithoutVideo) {
  const StreamShape shape{.frame_count = 30, .stream_type = PMT_STREAMTYPE_AUDIO_MPEG2};
  EXPECT_THAT(mark_frames(shape).marked_indexes, ElementsAre(0, 10, 20));
}

TEST(KeyframeMarker, MarksOtherDataByTimeAndNeverHoldsIt) {
  const MarkingResult result = run_marker(std::vector(50, Buffer(1316, 1)), 10ms, 500ms);
  EXPECT_THAT(result.marked_indexes, ElementsAre(0, 20, 40));
  EXPECT_THAT(result.hold_times, testing::Each(Duration{}));
}

TEST(KeyframeMarker, IsNotMisledByDataThatOnlyStartsLikeAPat) {
  std::vector payloads(50, Buffer(1316, 1));
  payloads[10] = build_ts_unit(kPatPid, Buffer(100, 0));
  EXPECT_THAT(run_marker(payloads, 10ms, 500ms).marked_indexes, ElementsAre(0, 20, 40));
}

TEST(KeyframeMarker, StartsAtTheFirstPacketOfAStreamWithoutTables) {
  EXPECT_THAT(run_marker(std::vector(30, build_ts_packet({})), 30ms, 500ms).marked_indexes, ElementsAre(0, 17, 24));
}

TEST(KeyframeMarker, LimitsTheHoldByTheDelay) {
  EXPECT_EQ(get_hold_limit(10s), 500ms);
  EXPECT_EQ(get_hold_limit(2500ms), 500ms);
  EXPECT_EQ(get_hold_limit(1s), 125ms);
  EXPECT_EQ(get_hold_limit(320ms), 10ms);
}

// Two programs, with a PAT every 5 frames. Keyframes are at frame 20 and 45 of every 50. The first program has video
// while `has_first_video(frame)`, and its PMT from `first_pmt_frame` on.
std::vector<int> mark_two_programs(int frame_count, int first_pmt_frame,
                                   const std::function<bool(int frame)>& has_first_video) {
  std::vector<Buffer> payloads(static_cast<size_t>(frame_count));
  for (int frame = 0; frame < frame_count; ++frame) {
    Buffer& payload = payloads[static_cast<size_t>(frame)];
    if (frame % 5 == 0) {
      payload = concatenate({build_pat(2), build_pmt(PMT_STREAMTYPE_VIDEO_AVC, 176, 1),
                             frame >= first_pmt_frame ? build_pmt(PMT_STREAMTYPE_VIDEO_AVC) : Buffer()});
    }
    const auto build_picture = [&](uint16_t pid, int keyframe_offset) {
      return build_ts_unit(pid,
                           build_pes({kH264Sps, frame % 50 == keyframe_offset ? kH264IdrSlice : kH264PredictedSlice}));
    };
    payload = concatenate({payload, build_picture(kVideoPid + kProgramPidStep, 45),
                           has_first_video(frame) ? build_picture(kVideoPid, 20) : Buffer()});
  }
  return run_marker(payloads, 20ms, 500ms).marked_indexes;
}

TEST(KeyframeMarker, FollowsTheFirstProgramOfThePatWhicheverPmtArrivesFirst) {
  const auto has_video = [](int) { return true; };
  EXPECT_THAT(mark_two_programs(150, 0, has_video), ElementsAre(20, 70, 120));
  EXPECT_THAT(mark_two_programs(150, 50, has_video), ElementsAre(45, 70, 120));
}

TEST(KeyframeMarker, FollowsTheNextProgramWhileTheFirstOnesVideoIsAbsent) {
  EXPECT_THAT(mark_two_programs(200, 0, [](int frame) { return frame >= 110; }), ElementsAre(45, 95, 120, 170));
  EXPECT_THAT(mark_two_programs(350, 0, [](int frame) { return frame < 30; }), ElementsAre(20, 295, 345));
}

}  // namespace
}  // namespace feedrelay
