#include "transport/connection/media_tags.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <set>

#include "core/wire/gcm.h"
#include "core/wire/media_key.h"

namespace feedrelay {
namespace {

TEST(MediaTags, PacketsWithOneDigestHaveDifferentTagsInAnotherEpochOrPosition) {
  const MediaKey key = MediaKey::generate();
  PacketList list;
  const std::array packets{list.add_sealed({EpochId{1}, 1}, {}, key), list.add_sealed({EpochId{2}, 1}, {}, key),
                           list.add_sealed({EpochId{1}, 2}, {}, key)};
  std::array<Block, packets.size()> blocks{};  // Equal digests, as after a collision.
  BlockCipher cipher(Block{1});
  encrypt_digests(cipher, packets, blocks.data());
  EXPECT_EQ(std::set(blocks.begin(), blocks.end()).size(), packets.size());
}

TEST(MediaTags, TagDependsOnEveryByteAndOnTheKeys) {
  const PacketRef original = Packet::seal({EpochId{1}, 1, WallTime{1s}}, Buffer(1316), MediaKey{});
  const auto compute_tag = [](MediaTagger tagger, const PacketRef& packet) {
    Block tag;
    tagger.compute_tags(std::array{packet.get()}, &tag);
    return tag;
  };
  std::set<Block> tags;
  for (const bool is_receiver_node : {false, true}) {
    EXPECT_TRUE(tags.insert(compute_tag({Block{1}, Block{2}, is_receiver_node}, original)).second);
    EXPECT_TRUE(tags.insert(compute_tag({Block{3}, Block{2}, is_receiver_node}, original)).second);
    EXPECT_EQ(tags.insert(compute_tag({Block{1}, Block{3}, is_receiver_node}, original)).second, is_receiver_node);
    for (size_t index = 1; index < original->get_body().size(); ++index) {
      Buffer body(original->get_body().begin(), original->get_body().end());
      body[index] ^= 1;
      ASSERT_TRUE(tags.insert(compute_tag({Block{1}, Block{2}, is_receiver_node}, Packet::parse(body))).second)
          << "byte " << index;
    }
  }
}

// Hosts without the multi-buffer library use OpenSSL.
TEST(MediaTags, GmacEqualsOpenSslsForEverySize) {
  const CipherContext context(EVP_CIPHER_CTX_new());
  const std::array<uint8_t, 12> nonce{};
  Buffer message;
  while (message.size() < kMediaHeaderBytes + kMaxPayloadBytes) {
    message.push_back(static_cast<uint8_t>(message.size() * 7));
    const Block key = generate_secret_block();
    Block expected{};
    int size = 0;
    ASSERT_EQ(EVP_EncryptInit_ex2(context.get(), EVP_aes_128_gcm(), key.data(), nonce.data(), nullptr), 1);
    ASSERT_EQ(EVP_EncryptUpdate(context.get(), nullptr, &size, message.data(), static_cast<int>(message.size())), 1);
    ASSERT_EQ(EVP_EncryptFinal_ex(context.get(), expected.data(), &size), 1);
    ASSERT_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, expected.data()), 1);
    ASSERT_EQ(compute_gmac(key, message), expected) << message.size() << " bytes";
  }
}

}  // namespace
}  // namespace feedrelay
