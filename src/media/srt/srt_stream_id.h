// Compares SRT stream IDs, in free form or in the access control syntax "#!::KEY=VALUE,...".
#pragma once

#include <string_view>

namespace feedrelay {

// An empty `expected` matches anything. In the access control syntax, `actual` must have each key of `expected` with
// the same value, in any order and among any others. Values are compared in constant time, because they may be secrets.
bool matches_stream_id(std::string_view expected, std::string_view actual);

}  // namespace feedrelay
