#include "core/wire/control_datagram.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "core/wire/block_cipher.h"

namespace feedrelay {
namespace {

constexpr Block kSecret{1, 2, 3};
const Buffer kPlaintext{'t', 'e', 'x', 't'};

Buffer seal_plaintext(ControlCipher& cipher, const ControlHeader& header) {
  Buffer bytes(kControlHeaderBytes + kPlaintext.size() + kTagBytes);
  EXPECT_EQ(cipher.seal(header, kPlaintext, bytes.data()).get_size(), bytes.size());
  return bytes;
}

Buffer open_datagram(ControlCipher& cipher, const Buffer& bytes) {
  const Datagram datagram = Datagram::from_bytes(bytes);
  Buffer storage(bytes.size());
  const Bytes plaintext = cipher.open(ControlHeader::parse(datagram).value(), datagram, storage.data());
  return {plaintext.begin(), plaintext.end()};
}

TEST(BlockCipherTest, MatchesTheExampleOfFips197) {
  Block key;
  std::array<Block, 3> blocks;
  for (uint8_t index = 0; index < 16; ++index) {
    key[index] = index;
    for (Block& block : blocks) block[index] = index * 0x11;
  }
  BlockCipher(key).encrypt_blocks(blocks);
  const Block expected{0x69, 0xc4, 0xe0, 0xd8, 0x6a, 0x7b, 0x04, 0x30, 0xd8, 0xcd, 0xb7, 0x80, 0x70, 0xb4, 0xc5, 0x5a};
  for (const Block& block : blocks) EXPECT_EQ(block, expected);
}

TEST(ControlDatagramTest, HeaderAndPlaintextRoundTrip) {
  ControlCipher sender(kSecret);
  ControlCipher receiver(kSecret);
  const ControlHeader header{.worker_index = 200,
                             .connection_id = ConnectionId{0x1122334455667788},
                             .path_index = 3,
                             .is_frame = true,
                             .counter = 77};
  const Buffer bytes = seal_plaintext(sender, header);
  EXPECT_EQ(ControlHeader::parse(Datagram::from_bytes(bytes)), header);
  EXPECT_EQ(open_datagram(receiver, bytes), kPlaintext);
  ControlCipher other(Block{9});
  EXPECT_TRUE(open_datagram(other, bytes).empty());
}

TEST(ControlDatagramTest, DatagramWithoutCiphertextIsMalformed) {
  Buffer bytes(kControlHeaderBytes + kTagBytes, static_cast<uint8_t>(DatagramType::kControl));
  EXPECT_FALSE(ControlHeader::parse(Datagram::from_bytes(bytes)));
  bytes.push_back(0);
  EXPECT_TRUE(ControlHeader::parse(Datagram::from_bytes(bytes)));
}

TEST(ControlDatagramTest, ReorderingAcrossAKeyUpdateIsAccepted) {
  ControlCipher sender(kSecret);
  ControlCipher receiver(kSecret);
  const Buffer before = seal_plaintext(sender, {.counter = kDatagramsPerControlKey - 1});
  const Buffer after = seal_plaintext(sender, {.counter = kDatagramsPerControlKey});
  EXPECT_EQ(open_datagram(receiver, after), kPlaintext);
  EXPECT_EQ(open_datagram(receiver, before), kPlaintext);
}

// Follows journal/connections.md with a fresh OpenSSL context, so that a key that is never updated fails.
TEST(ControlDatagramTest, KeyNonceAndAssociatedDataAreAsDocumented) {
  ControlCipher sender(kSecret);
  for (const uint64_t counter : {uint64_t{0}, uint64_t{1} << 22, (uint64_t{5} << 22) + 9}) {
    Buffer bytes = seal_plaintext(sender, {.counter = counter});
    Block key{static_cast<uint8_t>(counter >> 22)};
    BlockCipher(kSecret).encrypt_blocks({&key, 1});
    std::array<uint8_t, 12> nonce{};
    store_integer(nonce.data(), counter);

    const CipherContext context(EVP_CIPHER_CTX_new());
    Buffer plaintext(4);
    int size = 0;
    EVP_DecryptInit_ex2(context.get(), EVP_aes_128_gcm(), key.data(), nonce.data(), nullptr);
    EVP_DecryptUpdate(context.get(), nullptr, &size, bytes.data(), 19);
    EVP_DecryptUpdate(context.get(), plaintext.data(), &size, &bytes[19], 4);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, 16, &bytes[23]);
    EXPECT_EQ(EVP_DecryptFinal_ex(context.get(), plaintext.data(), &size), 1);
    EXPECT_EQ(plaintext, kPlaintext);
  }
}

}  // namespace
}  // namespace feedrelay
