#include "media/common/url.h"

#include <gmock/gmock.h>

#include "media/endpoints/factory.h"
#include "media/rist/rist_options.h"
#include "media/srt/srt_options.h"

namespace feedrelay {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string get_output_error(std::string_view text) {
  const Result<std::unique_ptr<Output>> output = Url::parse(text).and_then(open_output);
  return output ? "no error" : output.error().message;
}

SrtOptions read_srt_options(std::string_view text) {
  Url url = Url::parse(text).value();
  return SrtOptions::read(url).value();
}

TEST(Url, ParsesTheUsualForms) {
  for (const char* text : {"udp://127.0.0.1:5000", "udp://@:5000", "srt://:9000", "rtp://[::1]:5004",
                           "rist://@[::]:8000", "-", "a b.ts"}) {
    EXPECT_EQ(Url::parse(text).value().to_string(), text);
  }
  EXPECT_EQ(Url::parse("UDP://localhost:1/?TTL=3").value().options.take_integer({"ttl"}, 0, 9), 3);
  EXPECT_EQ(Url::parse("file:///tmp/a%20b.ts").value().path, "/tmp/a b.ts");
  EXPECT_EQ(Url::parse("file://con").value().path, "-");
}

TEST(Url, KeepsAStreamIdVerbatim) {
  EXPECT_EQ(read_srt_options("srt://127.0.0.1:1?streamid=#!::u=a+b,r=x%26y&latency=1").stream_id, "#!::u=a+b,r=x&y");
}

TEST(Url, NamesTheCauseOfEachError) {
  const std::map<std::string, std::string> causes{
      {"", "empty"},
      {"http://127.0.0.1:1", "unknown URL scheme"},
      {"127.0.0.1:1", "no scheme"},
      {"[::1]:1?pkt_size=1316", "no scheme"},
      {"UDP:127.0.0.1:1", "must be followed by"},
      {"file://", "no path"},
      {"udp://127.0.0.1", "port"},
      {"udp://127.0.0.1:65536", "port"},
      {"udp://::1:5000", "brackets"},
      {"udp://:5000", "needs the host"},
      {"udp://127.0.0.1:1?tll=1", "unknown URL option \"tll\""},
      {"udp://127.0.0.1:1?ttl=256", "0 to 255"},
      {"udp://127.0.0.1:1?ttl=1&ttl=2", "twice"},
      {"udp://127.0.0.1:1?reuse=maybe", "1 or 0"},
      {"rtp://127.0.0.1:1?fec=prompeg", "unknown URL option \"fec\""},
      {"srt://:1?mode=caller", "needs a host"},
      {"srt://127.0.0.1:1?mode=master", "caller, listener or rendezvous"},
      {"srt://127.0.0.1:1?transtype=file", "live mode"},
      {"srt://127.0.0.1:1?pbkeylen=17", "pbkeylen"},
      {"rist://127.0.0.1:1?profile=simple", "even port"},
      {"rist://127.0.0.1:2?aes-type=128", "needs \"secret\""},
      {"rist://127.0.0.1:2?secret=a&aes-type=192", "128 or 256"},
      {"rist://@127.0.0.1:2?profile=simple", "an output must call"},
      {"rist://127.0.0.1:2?buffer=0", "from 20"},
      {"rist://127.0.0.1:2?buffer-max=0", "from 20"},
      {"rist://127.0.0.1:2?buffer-min=500&buffer-max=400", "exceeds"},
      {"rist://127.0.0.1:2?virt-dst-port=65535", "to 65534"},
      {"rist://127.0.0.1:2?bandwidth=4294968", "to 4000000"},
      {"rist://127.0.0.1:2?max-retries=101", "2 to 100"},
      {"srt://127.0.0.1:1?sndbuf=1000", "sndbuf"},
      {"srt://127.0.0.1:1?mss=100", "mss"},
      {"srt://127.0.0.1:1?fc=2000000000", "fc"},
      {"srt://127.0.0.1:1?kmrefreshrate=2", "kmrefreshrate"},
      {"/nonexistent/feed.ts", "No such file"},
  };
  for (const auto& [text, cause] : causes) EXPECT_THAT(get_output_error(text), HasSubstr(cause)) << text;
}

TEST(Url, KeepsSecretsOutOfErrors) {
  for (const char* text : {"srt://127.0.0.1:1?passphrase=hidden", "srt://127.0.0.1:1?passphrase=0123456789&hidden",
                           "srt://127.0.0.1:1?pasphrase=hidden", "srt://127.0.0.1:1&passphrase=hidden",
                           "srt://user:hidden@127.0.0.1:1", "srtt://127.0.0.1:1?passphrase=hidden",
                           "srt:/127.0.0.1:1?passphrase=hidden", "rist://127.0.0.1:2?secret=hidden&aes-type=1"}) {
    EXPECT_THAT(get_output_error(text), testing::AllOf(Not(HasSubstr("hidden")), Not("no error"))) << text;
  }
}

TEST(Url, AHostNameWithoutASchemeIsNoFile) {
  for (const char* text : {"localhost:6000", ":6000", "decoder.lan:9000?passphrase=hidden"}) {
    const Result<Url> url = Url::parse(text);
    ASSERT_FALSE(url) << text;
    EXPECT_THAT(url.error().message, testing::AllOf(HasSubstr("no scheme"), Not(HasSubstr("hidden"))));
  }
  for (const char* text : {"./localhost:6000", "match-20:30", "match-20:30.ts"})
    EXPECT_EQ(Url::parse(text).value().path, text);
}

TEST(RistOptions, RefusesWhatAReceiverCannotServe) {
  for (const char* text : {"rist://@:2?timing-mode=1", "rist://@:2?timing-mode=2", "rist://127.0.0.1:2?profile=0"}) {
    Url url = Url::parse(text).value();
    EXPECT_FALSE(RistOptions::read(url, RistRole::kInput)) << text;
  }
}

// The label's length makes the resolver fail without a query.
TEST(Url, ACallerOpensAlthoughItsHostDoesNotResolve) {
  for (const char* scheme : {"srt", "rist"})
    EXPECT_EQ(get_output_error(fmt::format("{}://{}.invalid:2", scheme, std::string(70, 'a'))), "no error") << scheme;
}

TEST(SrtOptions, ReadsLatencyInTheUnitsOfEitherTool) {
  for (const char* text : {"srt://:1?latency=250", "srt://:1?latency=250000"}) {
    const SrtOptions options = read_srt_options(text);
    EXPECT_EQ(options.mode, SrtMode::kListener);
    EXPECT_EQ(options.socket_options.back().value, std::string("\xfa\0\0\0", 4));
  }
}

}  // namespace
}  // namespace feedrelay
