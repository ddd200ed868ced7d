// The --json output of the operator's commands.
#pragma once

#include <nlohmann/json.hpp>

#include "app/cli/command.h"
#include "archive/replay/selection.h"
#include "core/security/identity.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace feedrelay {

void add_json_flag(CLI::App& command, bool& is_json);
// As report_failure, with one log line for each line of `error`.
ExitStatus report_failure_lines(ExitStatus status, const Error& error);
std::string format_json(const nlohmann::json& document);
void print_json(const nlohmann::json& document);
// A client's has its rights, with one entry for each window.
nlohmann::json describe_identity_as_json(const Identity& identity);
nlohmann::json describe_epochs_as_json(const std::vector<RecordedEpoch>& epochs);
void print_identity(const Identity& identity, bool is_json);

}  // namespace feedrelay
