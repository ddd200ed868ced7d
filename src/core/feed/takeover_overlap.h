// Finds where a successor continues a stream that was released beyond the successor's cut.
#pragma once

#include "core/feed/epoch.h"

namespace feedrelay {

// `replaced` has been released or reported up to `next`, and the seamless cut of `successor` names it. `counted` is the
// result if both publishers have had the same datagrams since the cut. Either input may have lost some, so the last
// released payload decides, or else its slot.
Sequence find_continuation(const Epoch& replaced, Sequence next, const Epoch& successor, Sequence counted);

}  // namespace feedrelay
