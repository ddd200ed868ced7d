#include "admin/config_values.h"

#include <fmt/format.h>

#include "connection/connection.h"
#include "security/identity.h"

namespace feedrelay {

std::string read_name(const TomlValue& value) {
  std::string name = value.get_string();
  value.check(validate_name(name));
  return name;
}

SocketAddress read_listen_address(const TomlValue& value) {
  const SocketAddress address = value.check(SocketAddress::parse(value.get_string()));
  if (address.port == 0) value.reject("port 0 is invalid; expected 1 to 65535");
  return address;
}

std::vector<SocketAddress> read_listen_addresses(const TomlValue& value) {
  if (!value) value.reject("missing key; expected an array of \"IP:PORT\" strings");
  std::vector<SocketAddress> addresses;
  for (const TomlValue& element : value.get_elements()) addresses.push_back(read_listen_address(element));
  if (addresses.empty() || addresses.size() > kMaxPaths) {
    value.reject(fmt::format("found {} addresses; expected 1 to {}, one per path", addresses.size(), kMaxPaths));
  }
  return addresses;
}

std::vector<SocketAddress> read_dial_addresses(const TomlValue& value) {
  std::vector<SocketAddress> addresses = read_listen_addresses(value);
  for (const SocketAddress& address : addresses) {
    if (address.ip == SocketAddress{}.ip || address.ip == SocketAddress::from_ipv4(0, 0).ip) {
      value.reject(fmt::format("{} is a wildcard, which peers cannot dial; only listen addresses may be wildcards",
                               address.to_string()));
    }
  }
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
