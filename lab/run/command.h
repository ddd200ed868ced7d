// The subcommands of feedrelay-lab that use real sockets: run, emulate, and the hidden synthetic publisher.
#pragma once

#include <CLI/App.hpp>

namespace feedrelay::lab {

// `exit_status` is set when one of them has run.
void add_run_commands(CLI::App& app, int& exit_status);

}  // namespace feedrelay::lab
