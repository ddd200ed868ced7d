#include "core/wire/block_cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include "core/base/error.h"

namespace feedrelay {

void CipherContextDeleter::operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }

void BlockCipher::encrypt_blocks(std::span<Block> blocks) {
  if (blocks.empty()) return;
  if (!context_) {
    static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-ECB", nullptr);
    context_.reset(EVP_CIPHER_CTX_new());
    FEEDRELAY_CHECK(context_ && EVP_EncryptInit_ex2(context_.get(), cipher, key_.data(), nullptr, nullptr) == 1);
  }
  auto* bytes = reinterpret_cast<uint8_t*>(blocks.data());
  int output_size = 0;
  FEEDRELAY_CHECK(
      EVP_EncryptUpdate(context_.get(), bytes, &output_size, bytes, static_cast<int>(blocks.size_bytes())) == 1);
}

bool is_equal_block(const Block& expected, const uint8_t* candidate) {
  return CRYPTO_memcmp(expected.data(), candidate, expected.size()) == 0;
}

Block generate_secret_block() {
  Block block;
  FEEDRELAY_CHECK(RAND_priv_bytes(block.data(), static_cast<int>(block.size())) == 1);
  return block;
}

}  // namespace feedrelay
