// TOML as JSON.
#pragma once

#include <string>
#include <string_view>

namespace feedrelay {

// `text` must be valid.
std::string convert_toml_to_json(std::string_view text);

}  // namespace feedrelay
