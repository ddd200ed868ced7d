// The outputs that a site should have, in order of rank, and the file of `subscribe --outputs`.
#pragma once

#include <string>
#include <vector>

#include "core/base/error.h"

namespace feedrelay {

struct OutputSpec {
  std::string name;
  std::string feed;
  std::string url;
  std::string location;  // Begins an error about `url`.
};

using OutputList = std::vector<OutputSpec>;

// Checks all that needs no open output. An error begins with `file_name` and the line. With `requires_key`, a text
// without the key `outputs` is an error, and not an empty list.
Result<OutputList> parse_output_list(std::string_view text, const std::string& file_name, bool requires_key);
std::string format_output_list(const OutputList& outputs);

}  // namespace feedrelay
