// AES-128 on independent blocks, used as a pseudorandom function for media tags and key derivation.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>

#include "core/wire/packet.h"

namespace feedrelay {

struct CipherContextDeleter {
  void operator()(EVP_CIPHER_CTX* context) const;
};
using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, CipherContextDeleter>;

// OpenSSL's key schedule is allocated on first use, because most connections carry media in one direction or neither.
class BlockCipher {
 public:
  explicit BlockCipher(const Block& key = {}) : key_(key) {}

  // Encrypts `blocks` in place, in one library call.
  void encrypt_blocks(std::span<Block> blocks);

 private:
  CipherContext context_;
  Block key_;
};

// Takes constant time. `candidate` points to one block.
bool is_equal_block(const Block& expected, const uint8_t* candidate);

inline bool is_zero_block(const uint8_t* block) {
  return (load_integer<uint64_t>(block) | load_integer<uint64_t>(block + sizeof(uint64_t))) == 0;
}

Block generate_secret_block();

}  // namespace feedrelay
