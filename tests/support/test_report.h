// Expectations about a report of the lab.
#pragma once

#include <gtest/gtest.h>

#include "lab/check/report.h"

namespace feedrelay::lab {

inline void expect_failure(const Report& report, const std::string& expected_part) {
  EXPECT_FALSE(report["passed"].get<bool>());
  EXPECT_NE(report["failures"].dump().find(expected_part), std::string::npos) << report["failures"].dump(1);
}

inline void expect_pass(const Report& report) { EXPECT_TRUE(report["passed"].get<bool>()) << format_verdict(report); }

}  // namespace feedrelay::lab
