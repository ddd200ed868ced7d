// AES-128-GCM of one message. The nonce is `counter` followed by four zero bytes.
#pragma once

#include "core/wire/packet.h"

namespace feedrelay {

// Writes the ciphertext to `output`, and returns the tag.
Block seal_gcm(const Block& key, uint64_t counter, Bytes associated_data, Bytes plaintext, uint8_t* output);
// Returns false if `tag` is wrong; `output` must then be ignored.
bool open_gcm(const Block& key, uint64_t counter, Bytes associated_data, Bytes ciphertext, const Block& tag,
              uint8_t* output);

}  // namespace feedrelay
