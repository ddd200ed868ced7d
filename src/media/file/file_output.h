// Output to a file, a pipe or the standard output: the payloads, one after another.
#pragma once

#include <string>

#include "media/common/output.h"

namespace feedrelay {

Result<std::unique_ptr<Output>> open_file_output(const std::string& path, bool appends = false);

}  // namespace feedrelay
