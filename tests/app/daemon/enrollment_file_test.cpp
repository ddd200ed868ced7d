#include "app/daemon/enrollment_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

Identity make_edge(const std::string& name, const std::string& token_serial = "0123456789abcdef") {
  Identity edge{.name = name};
  edge.token.emplace().serial = token_serial;
  return edge;
}

TEST(EnrollmentFile, KeepsTheEdgesOfEachTokenAcrossRestartsAndATruncatedWrite) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "gateway.joined";
  EnrollmentFile(path).add_edge(make_edge("first"));
  std::ofstream(path, std::ios::app) << "0123";
  EnrollmentFile(path).add_edge(make_edge("second"));
  const EnrollmentFile file(path);
  EXPECT_TRUE(file.has_edge(make_edge("first")));
  EXPECT_TRUE(file.has_edge(make_edge("second")));
  EXPECT_FALSE(file.has_edge(make_edge("third")));
  EXPECT_FALSE(file.has_edge(make_edge("first", "fedcba9876543210")));
}

}  // namespace
}  // namespace feedrelay
