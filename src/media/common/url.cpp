#include "media/common/url.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <uriparser/Uri.h>

#include <algorithm>
#include <array>
#include <memory>

#include "platform/host_resolver.h"

namespace feedrelay {
namespace {

// In the order of Scheme.
constexpr std::array<std::string_view, 5> kSchemeNames{"file", "udp", "rtp", "srt", "rist"};

std::string to_text(const UriTextRangeA& range) { return {range.first, range.afterLast}; }

std::string decode_percent_escapes(std::string text) {
  text.resize(static_cast<size_t>(uriUnescapeInPlaceA(text.data()) - text.data()));
  return text;
}

// `text` is a URL without its query.
Result<> parse_authority(const std::string& text, Url& url) {
  UriUriA uri;
  const auto invalid =
      make_error("the URL is invalid; expected SCHEME://HOST:PORT[?NAME=VALUE&...], with an IPv6 HOST in brackets");
  if (uriParseSingleUriA(&uri, text.c_str(), nullptr) != URI_SUCCESS) return invalid;
  const std::unique_ptr<UriUriA, decltype(&uriFreeUriMembersA)> owner(&uri, uriFreeUriMembersA);
  const bool has_path =
      uri.pathHead != nullptr && (uri.pathHead->next != nullptr || !to_text(uri.pathHead->text).empty());
  if (has_path || uri.fragment.first != nullptr || !to_text(uri.userInfo).empty()) return invalid;
  url.host = to_text(uri.hostText);
  url.has_at_sign = uri.userInfo.first != nullptr;
  uint32_t port = 0;
  if (!absl::SimpleAtoi(to_text(uri.portText), &port) || port == 0 || port > UINT16_MAX) {
    return make_error("the URL has no valid port; expected 1 to 65535");
  }
  url.port = static_cast<uint16_t>(port);
  return {};
}

// As a file name, a mistyped URL would be created, and logged with its passphrase.
Result<Url> parse_path(const std::string& text) {
  const auto is_scheme_prefix = [&](std::string_view name) {
    return absl::StartsWithIgnoreCase(text, std::string(name) + ":");
  };
  if (std::any_of(kSchemeNames.begin(), kSchemeNames.end(), is_scheme_prefix)) {
    return make_error("the URL's scheme must be followed by \"://\"");
  }
  const std::string authority = text.substr(0, text.find('?'));
  if (const Result<SocketAddress> address = SocketAddress::parse(authority)) {
    return make_error("the URL has no scheme; write udp://{0}, for example, or ./{0} for a file", address->to_string());
  }
  const std::pair<std::string, std::string> parts = absl::StrSplit(authority, absl::MaxSplits(':', 1));
  const std::string& host = parts.first;
  if (uint32_t port = 0; !absl::StrContains(host, '/') && absl::SimpleAtoi(parts.second, &port)) {
    if (host.empty() || host == "localhost" || authority != text)
      return make_error("the URL has no scheme; write srt://{0}, for example, or ./{0} for a file", authority);
    // A name may end with a time of day.
    spdlog::warn("\"{}\" is taken as a file name; a URL needs a scheme, and a standard stream is \"-\"", text);
  }
  return Url{.path = text};
}

}  // namespace

// The query is not parsed as RFC 3986 requires, because SRT stream IDs are written with a bare "#".
Result<UrlOptions> UrlOptions::parse(std::string_view query) {
  UrlOptions options;
  const std::vector<std::string> items = absl::StrSplit(std::string(query), '&', absl::SkipEmpty());
  for (const std::string& item : items) {
    const size_t equals_sign = item.find('=');
    if (equals_sign == std::string::npos) {
      return make_error("a URL option has no value; expected NAME=VALUE, with \"&\" in a value written as %26");
    }
    const std::string name = absl::AsciiStrToLower(item.substr(0, equals_sign));
    if (!options.values_.emplace(name, decode_percent_escapes(item.substr(equals_sign + 1))).second) {
      return make_error("URL option \"{}\" is given twice", name);
    }
  }
  return options;
}

std::optional<std::string> UrlOptions::take_text(Names names) {
  std::optional<std::string> result;
  for (const std::string_view name : names) {
    const auto entry = values_.find(name);
    if (entry == values_.end()) continue;
    if (result) add_error(fmt::format("URL option \"{}\" is given twice, once as \"{}\"", *names.begin(), name));
    result = std::move(entry->second);
    values_.erase(entry);
  }
  return result;
}

std::optional<int64_t> UrlOptions::take_integer(Names names, int64_t minimum, int64_t maximum) {
  const std::optional<std::string> text = take_text(names);
  if (!text) return std::nullopt;
  int64_t value = 0;
  const bool is_number = text->starts_with("0x") ? absl::SimpleHexAtoi(*text, &value) : absl::SimpleAtoi(*text, &value);
  if (is_number && value >= minimum && value <= maximum) return value;
  add_error(fmt::format("URL option \"{}\" must be an integer from {} to {}", *names.begin(), minimum, maximum));
  return std::nullopt;
}

std::optional<bool> UrlOptions::take_boolean(Names names) {
  const std::optional<std::string> text = take_text(names);
  if (!text) return std::nullopt;
  const std::string word = absl::AsciiStrToLower(*text);
  if (word == "on" || word == "off") return word == "on";
  if (bool value = false; absl::SimpleAtob(word, &value)) return value;
  add_error(fmt::format("URL option \"{}\" must be 1 or 0, true or false, yes or no", *names.begin()));
  return std::nullopt;
}

void UrlOptions::ignore_options(Names names) {
  for (const std::string_view name : names) {
    if (take_text({name})) spdlog::info("URL option \"{}\" has no effect here", name);
  }
}

void UrlOptions::add_error(std::string message, bool is_transient) {
  if (!error_) error_ = Error{std::move(message), is_transient};
}

Result<> UrlOptions::finish() const {
  if (error_) return tl::unexpected(*error_);
  if (!values_.empty()) return make_error("unknown URL option \"{}\"", values_.begin()->first);
  return {};
}

Result<Url> Url::parse(std::string_view text) {
  if (text.empty()) return make_error("the URL is empty");
  const size_t separator = text.find("://");
  if (separator == std::string_view::npos) return parse_path(std::string(text));
  const std::string scheme_name = absl::AsciiStrToLower(std::string(text.substr(0, separator)));
  const auto* const name = std::find(kSchemeNames.begin(), kSchemeNames.end(), scheme_name);
  if (name == kSchemeNames.end()) {
    return make_error("unknown URL scheme; expected udp://, rtp://, srt://, rist://, a file path or \"-\"");
  }
  Url url{.scheme = static_cast<Scheme>(name - kSchemeNames.begin())};
  if (url.scheme == Scheme::kFile) {
    url.path = decode_percent_escapes(std::string(text.substr(separator + 3)));
    if (url.path.empty()) return make_error("the URL has no path after \"file://\"");
    if (url.path == "con") url.path = "-";  // srt-live-transmit's name for the standard streams.
    return url;
  }
  const size_t query_start = std::min(text.find('?'), text.size());
  if (Result<> parsed = parse_authority(std::string(text.substr(0, query_start)), url); !parsed) {
    return tl::unexpected(parsed.error());
  }
  return UrlOptions::parse(text.substr(std::min(query_start + 1, text.size()))).map([&](UrlOptions options) {
    url.options = std::move(options);
    return url;
  });
}

std::string Url::to_string() const {
  if (scheme == Scheme::kFile) return path;
  const std::string bracketed_host = host.find(':') == std::string::npos ? host : "[" + host + "]";
  return fmt::format("{}://{}{}:{}", kSchemeNames[static_cast<size_t>(scheme)], has_at_sign ? "@" : "", bracketed_host,
                     port);
}

Result<SocketAddress> resolve_address(const std::string& host, uint16_t port) {
  if (host.empty()) return SocketAddress::from_ipv4(INADDR_ANY, port);
  return resolve_routed_host(host).map([&](const std::vector<SocketAddress>& addresses) {
    return SocketAddress{addresses.front().ip, port};
  });
}

}  // namespace feedrelay
