#include "core/wire/media_key.h"

#include <openssl/rand.h>

#include <optional>

#include "core/base/error.h"
#include "core/wire/counter_cipher.h"

namespace feedrelay {

MediaKey MediaKey::generate() {
  MediaKey key;
  FEEDRELAY_CHECK(RAND_priv_bytes(key.bytes_.data(), static_cast<int>(key.bytes_.size())) == 1);
  return key;
}

void MediaKey::apply_keystream(Sequence sequence, Bytes input, uint8_t* output) const {
  if (input.empty()) return;
  thread_local CounterCipher cipher;
  thread_local std::optional<Block> loaded_key;
  if (std::exchange(loaded_key, bytes_) != bytes_) cipher.set_key(bytes_);
  // The block counter is the last eight bytes, big-endian, so it never carries into the sequence number.
  CounterCipher::Message message{.input = input, .output = output};
  store_integer(message.counter.data(), sequence);
  cipher.apply_keystream({&message, 1});
}

}  // namespace feedrelay
