// The text and CSV forms of a delivery report.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace feedrelay {

std::string format_report_text(const nlohmann::json& report);
// RFC 4180. Every text is in quotation marks, and no number is.
std::string format_report_csv(const nlohmann::json& report);
// Empty if `complete_until` is the end of the period.
std::string describe_incomplete_period(const nlohmann::json& report);

}  // namespace feedrelay
