#include "core/wire/key_wrap.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include "core/base/error.h"
#include "core/wire/block_cipher.h"

namespace feedrelay {
namespace {

std::optional<Buffer> apply_key_wrap(Bytes wrapping_key, Bytes input, bool is_wrapping) {
  const size_t size = wrapping_key.size();
  FEEDRELAY_CHECK(size == 16 || size == 24 || size == 32);
  const EVP_CIPHER* cipher = size == 16 ? EVP_aes_128_wrap() : size == 24 ? EVP_aes_192_wrap() : EVP_aes_256_wrap();
  const CipherContext context(EVP_CIPHER_CTX_new());
  FEEDRELAY_CHECK(
      EVP_CipherInit_ex2(context.get(), cipher, wrapping_key.data(), nullptr, is_wrapping ? 1 : 0, nullptr) == 1);
  Buffer output(input.size() + kKeyWrapOverheadBytes);
  int output_size = 0;
  if (EVP_CipherUpdate(context.get(), output.data(), &output_size, input.data(), static_cast<int>(input.size())) != 1 ||
      output_size <= 0) {
    ERR_clear_error();
    return std::nullopt;
  }
  output.resize(static_cast<size_t>(output_size));
  return output;
}

}  // namespace

Buffer wrap_key(Bytes wrapping_key, Bytes key) { return apply_key_wrap(wrapping_key, key, true).value(); }

std::optional<Buffer> unwrap_key(Bytes wrapping_key, Bytes wrapped_key) {
  return apply_key_wrap(wrapping_key, wrapped_key, false);
}

}  // namespace feedrelay
