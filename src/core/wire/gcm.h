// AES-128-GCM of one message. The nonce is `counter` followed by four zero bytes.
#pragma once

#include "core/wire/packet.h"

namespace feedrelay {

// Writes the ciphertext to `output`, and returns the tag.
Block seal_gcm(const Block& key, uint64_t counter, Bytes associated_data, Bytes plaintext, uint8_t* output);
// The GMAC of `message` with a nonce of zeros: a keyed hash that is collision resistant only while its key and its
// results stay secret.
Block compute_gmac(const Block& key, Bytes message);
// Returns false if `tag` is wrong; `output` must then be ignored.
bool open_gcm(const Block& key, uint64_t counter, Bytes associated_data, Bytes ciphertext, const Block& tag,
              uint8_t* output);

}  // namespace feedrelay
