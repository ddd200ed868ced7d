// AES key wrap (RFC 3394). A wrapping key has 16, 24 or 32 bytes.
#pragma once

#include <optional>

#include "core/base/bytes.h"

namespace feedrelay {

inline constexpr size_t kKeyWrapOverheadBytes = 8;

// The size of `key` is a multiple of 8, and at least 16.
Buffer wrap_key(Bytes wrapping_key, Bytes key);
// Fails if `wrapped_key` is malformed, or was wrapped with another key.
std::optional<Buffer> unwrap_key(Bytes wrapping_key, Bytes wrapped_key);

}  // namespace feedrelay
