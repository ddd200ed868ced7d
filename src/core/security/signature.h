// Ed25519 signatures by the authority's key. Each kind of signed statement starts with a label of its own.
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>

#include "core/base/bytes.h"

namespace feedrelay {

using Signature = std::array<uint8_t, 64>;

Signature create_signature(EVP_PKEY& private_key, Bytes bytes);
bool verify_signature(EVP_PKEY& public_key, Bytes bytes, const Signature& signature);

}  // namespace feedrelay
