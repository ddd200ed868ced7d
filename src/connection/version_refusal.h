// Tells a dialler of protocol version 1 why it is refused, in the only replies whose text it shows to its user.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace feedrelay {

// The version 1 refusal of `request`, if that is the first request of a subscriber, a publisher or an archive's client.
std::optional<Buffer> encode_version_refusal(Bytes request);

}  // namespace feedrelay
