#include "operations/admin/output_config.h"

#include <algorithm>

#include "media/common/url.h"
#include "operations/admin/config_values.h"
#include "platform/host_resolver.h"
#include "transport/srt/srt_packet.h"

namespace feedrelay {
namespace {

// A host name is refused: every node reads this file, and none must depend on a rights-holder's name server.
Result<OutputConfig> parse_output(OutputConfig output) {
  Result<Url> url = Url::parse(output.url);
  if (!url) return tl::unexpected(url.error());
  const std::optional<SocketAddress> host = parse_numeric_host(url->host);
  if (url->scheme != Scheme::kSrt || !host || host->ip == SocketAddress{}.ip ||
      host->ip == SocketAddress::from_ipv4(0, 0).ip)
    return make_error("{} is invalid; expected srt://IP:PORT of a listener", url->to_string());
  output.address = {host->ip, url->port};
  UrlOptions& options = url->options;
  if (options.take_text({"mode"}).value_or("caller") != "caller")
    options.add_error("URL option \"mode\" must be caller");
  output.stream_id = options.take_text({"streamid", "srt_streamid"}).value_or("");
  if (output.stream_id.size() > kSrtMaxStreamIdBytes)
    options.add_error(fmt::format("URL option \"streamid\" must have at most {} characters", kSrtMaxStreamIdBytes));
  output.passphrase = options.take_text({"passphrase"}).value_or("");
  if (!output.passphrase.empty() &&
      (output.passphrase.size() < kSrtMinPassphraseBytes || output.passphrase.size() > kSrtMaxPassphraseBytes))
    options.add_error(fmt::format("URL option \"passphrase\" must have {} to {} characters", kSrtMinPassphraseBytes,
                                  kSrtMaxPassphraseBytes));
  output.key_bytes = static_cast<size_t>(options.take_integer({"pbkeylen"}, 16, 32).value_or(16));
  if (output.key_bytes % 8 != 0) options.add_error("URL option \"pbkeylen\" must be 16, 24 or 32");
  output.latency = parse_srt_latency(options.take_integer({"latency", "peerlatency"}, 0, 60'000'000).value_or(0));
  return options.finish().map([&] { return output; });
}

}  // namespace

void read_outputs(const TomlValue& table, NetworkConfig& config) {
  OutputConfig common{.client = read_name(table["client"]), .feed = read_name(table["feed"])};
  if (config.find_feed(common.feed) == nullptr)
    table["feed"].reject(fmt::format("no feed is named \"{}\" (names are case-sensitive)", common.feed));
  if (std::ranges::none_of(config.nodes, [](const NodeConfig& node) { return node.srt_address.has_value(); }))
    table.reject("an output needs an edge with an srt_address");
  const std::vector<TomlValue> urls = table["urls"].get_elements();
  if (urls.empty()) table["urls"].reject("expected an array of at least one srt:// URL");
  for (const TomlValue& url : urls) {
    common.url = url.get_string();
    const OutputConfig output = url.check(parse_output(common));
    if (output.latency >= config.delay)
      url.reject(fmt::format("the latency of {} ms is not below delay_ms", output.latency / 1ms));
    if (std::ranges::any_of(config.outputs, [&](const OutputConfig& other) {
          return other.address == output.address && other.stream_id == output.stream_id;
        }))
      url.reject(fmt::format("another output already calls {} with the same stream ID", output.address.to_string()));
    config.outputs.push_back(output);
  }
}

std::string format_output(const OutputConfig& output) {
  return fmt::format("\n[[outputs]]\nclient = {}\nfeed = {}\nurls = [{}]\n", quote_toml_string(output.client),
                     quote_toml_string(output.feed), quote_toml_string(output.url));
}

}  // namespace feedrelay
