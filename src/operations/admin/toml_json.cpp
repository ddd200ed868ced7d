#include "operations/admin/toml_json.h"

#include <toml++/toml.h>

#include <sstream>

namespace feedrelay {

std::string convert_toml_to_json(std::string_view text) {
  const toml::table table = toml::parse(text);
  std::ostringstream json;
  json << toml::json_formatter(table);
  return json.str();
}

}  // namespace feedrelay
