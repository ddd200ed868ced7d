// rist:// output, through librist. rist://@HOST:PORT listens; rist://HOST:PORT calls.
#pragma once

#include "media/common/output.h"

namespace feedrelay {

Result<std::unique_ptr<Output>> open_rist_output(Url& url);

}  // namespace feedrelay
