#include "core/wire/block_cipher.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

namespace feedrelay {
namespace {

// Hosts without the multi-buffer library use OpenSSL.
TEST(BlockCipher, EqualsOpenSslForEveryBlockCount) {
  const CipherContext context(EVP_CIPHER_CTX_new());
  for (size_t count = 1; count < 10'000; count += count < 100 ? 1 : count) {
    const Block key = generate_secret_block();
    std::vector<Block> blocks(count + 1);
    for (size_t index = 0; index < blocks.size(); ++index) store_integer(blocks[index].data(), index);
    // The last block must stay untouched.
    std::vector<Block> expected = blocks;
    int output_size = 0;
    ASSERT_EQ(EVP_EncryptInit_ex2(context.get(), EVP_aes_128_ecb(), key.data(), nullptr, nullptr), 1);
    ASSERT_EQ(EVP_EncryptUpdate(context.get(), expected.front().data(), &output_size, blocks.front().data(),
                                static_cast<int>(count * sizeof(Block))),
              1);
    BlockCipher(key).encrypt_blocks(std::span(blocks).first(count));
    ASSERT_EQ(blocks, expected) << count << " blocks";
  }
}

}  // namespace
}  // namespace feedrelay
