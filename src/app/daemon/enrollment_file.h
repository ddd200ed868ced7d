// A gateway's file of the edges that it has accepted. Each line has a token's serial and an edge's name.
#pragma once

#include <deque>
#include <filesystem>
#include <set>
#include <string>

#include "core/security/identity.h"

namespace feedrelay {

// A failure to read or write is logged, because receipts and siblings usually have the same information.
class EnrollmentFile {
 public:
  // Older lines are forgotten, and leave the file at the next start.
  static constexpr size_t kMaxEdgeCount = 65536;

  explicit EnrollmentFile(std::filesystem::path path);

  // `edge` has a token.
  void add_edge(const Identity& edge);
  bool has_edge(const Identity& edge) const;

 private:
  // False if it is known.
  bool add_line(const std::string& line);

  const std::filesystem::path path_;
  std::set<std::string> lines_;
  std::deque<std::set<std::string>::iterator> order_;  // The oldest first.
};

}  // namespace feedrelay
