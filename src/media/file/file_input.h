// Input from a file, a pipe or the standard input, in packets of 1,316 bytes and no faster than real time.
#pragma once

#include <string>

#include "media/common/input.h"

namespace feedrelay {

Result<std::unique_ptr<Input>> open_file_input(const std::string& path, EventLoop& loop, InputListener& listener);

}  // namespace feedrelay
