#include "wire/media_key.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>

#include "base/error.h"

namespace feedrelay {

MediaKey MediaKey::generate() {
  MediaKey key;
  FEEDRELAY_CHECK(RAND_priv_bytes(key.bytes_.data(), static_cast<int>(key.bytes_.size())) == 1);
  return key;
}

void MediaKey::apply_keystream(Sequence sequence, Bytes input, uint8_t* output) const {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> created(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    FEEDRELAY_CHECK(EVP_EncryptInit_ex2(created.get(), EVP_aes_128_ctr(), Block{}.data(), nullptr, nullptr) == 1);
    return created;
  }();
  thread_local Block loaded_key{};

  // The block counter is the last eight bytes, big-endian, so it never carries into the sequence number.
  Block counter{};
  store_integer(counter.data(), sequence);
  const uint8_t* new_key = loaded_key == bytes_ ? nullptr : bytes_.data();
  loaded_key = bytes_;
  int output_size = 0;
  FEEDRELAY_CHECK(EVP_EncryptInit_ex2(context.get(), nullptr, new_key, counter.data(), nullptr) == 1);
  FEEDRELAY_CHECK(
      EVP_EncryptUpdate(context.get(), output, &output_size, input.data(), static_cast<int>(input.size())) == 1);
}

}  // namespace feedrelay
