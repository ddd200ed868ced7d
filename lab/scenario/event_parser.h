// Reads one [[events]] table.
#pragma once

#include "lab/scenario/scenario.h"
#include "operations/admin/toml_reader.h"

namespace feedrelay::lab {

// `scenario` is complete apart from its events. Keys that the action doesn't take stay unread, and so are errors.
Event parse_event(TomlValue table, const Scenario& scenario);

}  // namespace feedrelay::lab
