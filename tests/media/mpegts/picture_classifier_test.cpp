#include "media/mpegts/picture_classifier.h"

#include <gtest/gtest.h>

#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

// Also checks that the result does not depend on where the PES packet is split.
std::optional<bool> classify_picture(VideoCodec codec, std::initializer_list<Buffer> units) {
  const Buffer pes = build_pes(units);
  PictureClassifier bytewise_classifier(codec);
  std::optional<bool> result;
  for (size_t index = 0; index < pes.size() && !result; ++index)
    result = bytewise_classifier.add_bytes({&pes[index], 1});
  EXPECT_EQ(result, PictureClassifier(codec).add_bytes(pes));
  return result;
}

TEST(PictureClassifier, AcceptsH264IdrAndIntraPicturesWithParameters) {
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264IdrSlice}), true);
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264Sps, kH264IntraSlice}), true);
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264Sps, {0x41, 0xb8, 0x84}}), true);  // slice_type 2 instead of 7.
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264IntraSlice}), false);
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264Sps, kH264PredictedSlice}), false);
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264Sps}), std::nullopt);
}

TEST(PictureClassifier, FindsARecoveryPointBehindOtherSeiMessages) {
  const Buffer timing_with_escape{0x06, 0x01, 0x04, 0x00, 0x00, 0x03, 0x01, 0x06};
  const Buffer without_recovery_point = concatenate({timing_with_escape, {0x80}});
  const Buffer with_recovery_point = concatenate({timing_with_escape, {0x06, 0x01, 0xc4, 0x80}});
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264Sps, with_recovery_point, kH264PredictedSlice}), true);
  EXPECT_EQ(classify_picture(VideoCodec::kH264, {kH264Sps, without_recovery_point, kH264PredictedSlice}), false);
}

TEST(PictureClassifier, AcceptsHevcRandomAccessPictures) {
  const Buffer sps{0x42, 0x01, 0x01};
  const Buffer trailing_slice{0x02, 0x01, 0xd0};
  EXPECT_EQ(classify_picture(VideoCodec::kHevc, {sps, {0x26, 0x01, 0xaf}}), true);
  EXPECT_EQ(classify_picture(VideoCodec::kHevc, {sps, {0x2a, 0x01, 0xaf}}), true);
  EXPECT_EQ(classify_picture(VideoCodec::kHevc, {sps, {0x4e, 0x01, 0x06, 0x01, 0xc4, 0x80}, trailing_slice}), true);
  EXPECT_EQ(classify_picture(VideoCodec::kHevc, {sps, trailing_slice}), false);
}

TEST(PictureClassifier, AcceptsMpeg2IntraPicturesBehindASequenceHeader) {
  const Buffer sequence_header{0xb3, 0x14, 0x01};
  EXPECT_EQ(classify_picture(VideoCodec::kMpeg2, {sequence_header, {0x00, 0x01, 0x0f}}), true);
  EXPECT_EQ(classify_picture(VideoCodec::kMpeg2, {sequence_header, {0x00, 0x01, 0x17}}), false);
  EXPECT_EQ(classify_picture(VideoCodec::kMpeg2, {{0x00, 0x01, 0x0f}}), false);
}

}  // namespace
}  // namespace feedrelay
