// The [[outputs]] tables of network.toml.
#pragma once

#include "core/config/network_config.h"
#include "operations/admin/toml_reader.h"

namespace feedrelay {

// Appends one output for each URL of `table`. `config` already has its nodes and feeds.
void read_outputs(const TomlValue& table, NetworkConfig& config);
std::string format_output(const OutputConfig& output);

}  // namespace feedrelay
