// SRT stream IDs in the access control syntax "#!::KEY=VALUE,...".
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace feedrelay {

using SrtStreamIdFields = std::map<std::string, std::string>;

// Returns nullopt for free-form text, and if a key has several values. The syntax's punctuation may be percent-encoded.
std::optional<SrtStreamIdFields> parse_stream_id(std::string_view stream_id);

}  // namespace feedrelay
