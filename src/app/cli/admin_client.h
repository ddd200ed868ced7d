// Requests to the admin server of a node or client.
#pragma once

#include <map>
#include <string>

#include "core/base/error.h"
#include "core/base/units.h"

namespace feedrelay {

// Returns the body. `url` is "http://HOST:PORT".
Result<std::string> fetch_admin_page(const std::string& url, const std::string& path,
                                     const std::multimap<std::string, std::string>& parameters = {},
                                     Duration read_timeout = 3s);

}  // namespace feedrelay
