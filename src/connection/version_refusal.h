// Tells a dialler of protocol version 1 or 2 why it is refused, in the only replies whose text it shows to its user.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/units.h"

namespace feedrelay {

// The refusal of `request` in the format of `peer_version`, if that is the first request of a subscriber, a publisher
// or an archive's client.
std::optional<Buffer> encode_version_refusal(Bytes request, int peer_version, WallTime wall_time);

}  // namespace feedrelay
