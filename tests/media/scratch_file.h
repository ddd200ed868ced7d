// A file name that is unique to a test, and is removed after it.
#pragma once

#include <gtest/gtest.h>

#include <cstdio>
#include <fstream>
#include <sstream>
#include <string>

#include "core/base/random.h"

namespace feedrelay {

struct ScratchFile {
  std::string path = testing::TempDir() + "feedrelay-" + std::to_string(Random::draw_system_seed());

  ScratchFile() = default;
  ScratchFile(const ScratchFile&) = delete;
  ~ScratchFile() { std::remove(path.c_str()); }

  std::string read_text() const {
    std::ostringstream text;
    text << std::ifstream(path).rdbuf();
    return text.str();
  }
};

}  // namespace feedrelay
