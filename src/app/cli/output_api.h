// /outputs on a site's admin address. docs/site-outputs.md describes it.
#pragma once

#include "app/cli/site_controller.h"

namespace feedrelay {

// Fails unless the file holds one line of at least 16 visible ASCII characters.
Result<std::string> read_admin_token(const std::string& path);

ControlResponse handle_output_request(const ControlRequest& request, SiteController& controller, const Site& site);

}  // namespace feedrelay
