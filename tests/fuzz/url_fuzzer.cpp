// URLs: no text crashes the parser, and the form that is logged names the same endpoint.
#include "media/srt_options.h"
#include "media/url.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  Result<Url> url = Url::parse({reinterpret_cast<const char*>(data), size});
  if (!url || url->scheme == Scheme::kFile) return 0;
  const Url logged_url = Url::parse(url->to_string()).value();
  FEEDRELAY_CHECK(logged_url.scheme == url->scheme && logged_url.host == url->host && logged_url.port == url->port);
  FEEDRELAY_CHECK(logged_url.options.finish().has_value());
  // No name may reach the resolver.
  url->host = "127.0.0.1";
  url->options.take_text({"adapter", "localip"});
  if (const Result<SrtOptions> options = SrtOptions::read(*url)) FEEDRELAY_CHECK(options->max_message_bytes > 0);
  return 0;
}
