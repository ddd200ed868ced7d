// The subcommands that work in virtual time.
#pragma once

#include <CLI/App.hpp>

namespace feedrelay::lab {

void add_simulate_commands(CLI::App& app, int& exit_status);

}  // namespace feedrelay::lab
