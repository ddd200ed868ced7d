#include "media/srt/srt_stream_id.h"

#include <gtest/gtest.h>

namespace feedrelay {
namespace {

TEST(SrtStreamId, MatchesTheExpectedKeysInAnyOrderAmongOthers) {
  EXPECT_TRUE(matches_stream_id("#!::r=match,m=publish", "#!::serial=1,m=publish,r=match"));
  EXPECT_TRUE(matches_stream_id("#!::r=match,m=request,t=stream", "#!::r=match"));
}

TEST(SrtStreamId, RejectsAMissingDifferentOrAmbiguousValue) {
  for (const char* actual : {"#!::r=match", "#!::r=match2,m=publish", "#!::r=match,m=publish,r=other", "#!::", "",
                             "r=match,m=publish", "#!::x=r=match,m=publish"}) {
    EXPECT_FALSE(matches_stream_id("#!::r=match,m=publish", actual)) << actual;
  }
}

TEST(SrtStreamId, ComparesFreeFormTextExactly) {
  EXPECT_TRUE(matches_stream_id("a,b", "a,b"));
  EXPECT_FALSE(matches_stream_id("a,b", "b,a"));
  EXPECT_TRUE(matches_stream_id("", "anything"));
}

}  // namespace
}  // namespace feedrelay
