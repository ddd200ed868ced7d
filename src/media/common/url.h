// The URL of an input or output. URLs carry passphrases, so no message repeats one whole, or a text option's value.
#pragma once

#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "core/base/address.h"

namespace feedrelay {

enum class Scheme : uint8_t { kFile, kUdp, kRtp, kSrt, kRist };

// The query of a URL. Each reader removes the option that it reads; finish reports the first error, or what is left.
class UrlOptions {
 public:
  // The spellings of one option, in lower case.
  using Names = std::initializer_list<std::string_view>;

  static Result<UrlOptions> parse(std::string_view query);

  std::optional<std::string> take_text(Names names);
  std::optional<int64_t> take_integer(Names names, int64_t minimum, int64_t maximum);
  std::optional<bool> take_boolean(Names names);
  // For options that tune what other programs do and this one does not. Logs each that is present.
  void ignore_options(Names names);
  void add_error(std::string message, bool is_transient = false);
  Result<> finish() const;

 private:
  std::map<std::string, std::string, std::less<>> values_;
  std::optional<Error> error_;
};

struct Url {
  Scheme scheme = Scheme::kFile;
  std::string path;  // Of a file; "-" is the standard input or output.
  std::string host;  // Without brackets; may be empty.
  uint16_t port = 0;
  bool has_at_sign = false;  // As in rist://@:9000, which listens.
  UrlOptions options;

  static Result<Url> parse(std::string_view text);
  // Without the options.
  std::string to_string() const;
};

// An empty `host` is the IPv4 wildcard. A name is resolved once, which may block.
Result<SocketAddress> resolve_address(const std::string& host, uint16_t port);

}  // namespace feedrelay
