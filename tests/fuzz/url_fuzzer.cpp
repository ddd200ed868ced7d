// URLs and SRT stream IDs: no text crashes a parser, and the logged form of a URL names the same endpoint.
#include <algorithm>

#include "media/common/url.h"
#include "media/rist/rist_options.h"
#include "media/srt/srt_options.h"
#include "media/srt/srt_stream_id.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  const std::string text(reinterpret_cast<const char*>(data), size);
  FEEDRELAY_CHECK(matches_stream_id(text, text));
  FEEDRELAY_CHECK(!matches_stream_id("#!::r=feed,u=secret", text) || text.find("u=secret") != std::string::npos);
  Result<Url> url = Url::parse(text);
  if (!url || url->scheme == Scheme::kFile) return 0;
  const Url logged_url = Url::parse(url->to_string()).value();
  FEEDRELAY_CHECK(logged_url.scheme == url->scheme && logged_url.host == url->host && logged_url.port == url->port);
  FEEDRELAY_CHECK(logged_url.options.finish().has_value());
  // No name may reach the resolver.
  url->host = "127.0.0.1";
  url->options.take_text({"adapter", "localip"});
  const bool is_input = text.size() % 2 == 0;
  if (url->scheme == Scheme::kRist) {
    if (const Result<RistOptions> options = RistOptions::read(*url, is_input ? RistRole::kInput : RistRole::kOutput))
      FEEDRELAY_CHECK(options->get_response_timeout() > 0s);
  } else if (const Result<SrtOptions> options = SrtOptions::read(*url, is_input ? SrtRole::kInput : SrtRole::kOutput)) {
    const auto payload_size =
        std::ranges::find(options->socket_options, std::string_view("payloadsize"), &SrtSocketOption::name);
    FEEDRELAY_CHECK(payload_size != options->socket_options.end());
    int32_t payload_bytes = 0;
    payload_size->value.copy(reinterpret_cast<char*>(&payload_bytes), sizeof(payload_bytes));
    FEEDRELAY_CHECK(payload_bytes > 0);
  }
  return 0;
}
