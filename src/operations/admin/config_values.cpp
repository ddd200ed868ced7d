#include "operations/admin/config_values.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "core/base/loopback.h"
#include "core/security/identity.h"
#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// The last label starts with a letter, so that no mistyped IP address is looked up.
bool is_host_name(std::string_view text) {
  if (text.ends_with('.')) text.remove_suffix(1);
  const std::string_view last_label = text.substr(text.rfind('.') + 1);
  return !last_label.empty() && absl::ascii_isalpha(last_label.front()) && std::ranges::all_of(text, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '.' || letter == '-' || letter == '_';
  });
}

// Every host must get the same result, which is unlikely for a name with several addresses or a loopback address.
Result<SocketAddress> resolve_address(const std::string& text, const HostResolver& resolver) {
  const size_t colon = text.rfind(':');
  const std::string host = text.substr(0, colon);
  if (!resolver || colon == std::string::npos || !is_host_name(host)) return SocketAddress::parse(text);
  const Result<SocketAddress> port = SocketAddress::parse("0.0.0.0" + text.substr(colon));
  if (!port) return make_error("address \"{}\" has an invalid port; expected 1 to 65535", text);
  Result<std::vector<SocketAddress>> addresses = resolver(host);
  if (!addresses) return tl::unexpected(addresses.error());
  if (std::ranges::any_of(*addresses, &SocketAddress::is_ipv4))
    std::erase_if(*addresses, [](const SocketAddress& address) { return !address.is_ipv4(); });
  if (addresses->size() != 1)
    return make_error("host \"{}\" has {} addresses; expected one, and a name per path", host, addresses->size());
  if (is_loopback(addresses->front()) && absl::AsciiStrToLower(host) != "localhost")
    return make_error("host \"{}\" has a loopback address here, which other hosts cannot dial; check /etc/hosts", host);
  return SocketAddress{addresses->front().ip, port->port};
}

Result<> check_dial_address(const SocketAddress& address) {
  if (!is_wildcard(address)) return {};
  return make_error("{} is a wildcard, which peers cannot dial; only listen addresses may be wildcards",
                    address.to_string());
}

}  // namespace

Result<SocketAddress> parse_listen_address(const std::string& text, const HostResolver& resolver) {
  Result<SocketAddress> address = resolve_address(text, resolver);
  if (address && address->port == 0) return make_error("port 0 is invalid; expected 1 to 65535");
  return address;
}

Result<SocketAddress> parse_dial_address(const std::string& text, const HostResolver& resolver) {
  return parse_listen_address(text, resolver).and_then([](const SocketAddress& address) {
    return check_dial_address(address).map([&] { return address; });
  });
}

std::string read_name(const TomlValue& value) {
  std::string name = value.get_string();
  value.check(validate_name(name));
  return name;
}

SocketAddress read_listen_address(const TomlValue& value, const HostResolver& resolver) {
  return value.check(parse_listen_address(value.get_string(), resolver));
}

std::vector<SocketAddress> read_listen_addresses(const TomlValue& value, const HostResolver& resolver) {
  if (!value) value.reject("missing key; expected an array of \"IP:PORT\" strings");
  std::vector<SocketAddress> addresses;
  for (const TomlValue& element : value.get_elements()) addresses.push_back(read_listen_address(element, resolver));
  if (addresses.empty() || addresses.size() > kMaxPaths) {
    value.reject(fmt::format("found {} addresses; expected 1 to {}, one per path", addresses.size(), kMaxPaths));
  }
  return addresses;
}

std::vector<SocketAddress> read_dial_addresses(const TomlValue& value, const HostResolver& resolver) {
  std::vector<SocketAddress> addresses = read_listen_addresses(value, resolver);
  for (const SocketAddress& address : addresses) value.check(check_dial_address(address));
  return addresses;
}

std::string format_addresses(std::string_view key, const std::vector<SocketAddress>& addresses) {
  if (addresses.empty()) return {};
  std::vector<std::string> texts;
  texts.reserve(addresses.size());
  for (const SocketAddress& address : addresses) texts.push_back(address.to_string());
  return fmt::format("{} = [\"{}\"]\n", key, fmt::join(texts, "\", \""));
}

}  // namespace feedrelay
