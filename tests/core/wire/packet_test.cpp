#include "core/wire/packet.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <set>
#include <thread>

#include "core/wire/block_cipher.h"
#include "core/wire/codec.h"
#include "core/wire/media_key.h"

namespace feedrelay {
namespace {

const PacketHeader kHeader{.epoch = EpochId{0xfedcba9876543210},
                           .sequence = Sequence{1} << 40,
                           .timestamp = WallTime{1'800'000'000s},
                           .is_keyframe = true};

Buffer copy_body(const PacketRef& packet) { return {packet->get_body().begin(), packet->get_body().end()}; }

Buffer decrypt_payload(const PacketRef& packet, const MediaKey& key) {
  Buffer payload(kMaxPayloadBytes);
  payload.resize(packet->decrypt(key, payload).size());
  return payload;
}

TEST(PacketTest, HeaderAndPayloadRoundTripAtEverySize) {
  const MediaKey key = MediaKey::generate();
  for (size_t size = 0; size <= kMaxPayloadBytes; ++size) {
    const Buffer payload(size, static_cast<uint8_t>(size));
    const PacketRef sealed = Packet::seal(kHeader, payload, key);
    const PacketRef parsed = Packet::parse(sealed->get_body());
    ASSERT_TRUE(parsed);
    const PacketHeader& header = parsed->get_header();
    ASSERT_EQ(std::tie(header.epoch, header.sequence, header.timestamp, header.is_keyframe),
              std::tie(kHeader.epoch, kHeader.sequence, kHeader.timestamp, kHeader.is_keyframe));
    ASSERT_EQ(parsed->get_digest(), sealed->get_digest());
    ASSERT_EQ(decrypt_payload(parsed, key), payload);
  }
}

Block compute_expected_digest(const Packet& packet) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> hash;
  SHA256(packet.get_body().data(), packet.get_body().size(), hash.data());
  return load_integer<Block>(hash.data());
}

TEST(PacketTest, DigestIsTheStartOfTheBodysSha256InRunsOfEveryLength) {
  const MediaKey key = MediaKey::generate();
  Sequence sequence = 0;
  for (size_t run_length = 1; run_length <= 70; ++run_length) {
    PacketList list;
    for (size_t index = 0; index < run_length; ++index, ++sequence) {
      const Packet* packet =
          list.add_sealed({.sequence = sequence}, Buffer(sequence * 101 % (kMaxPayloadBytes + 1)), key);
      if (run_length % 2 == 0 && index % 5 == 0) packet->get_digest();
    }
    const std::span<const Packet* const> packets = list.get_packets();
    ASSERT_EQ(packets.size(), run_length);
    std::vector<Block> digests(run_length);
    Packet::collect_digests(packets, digests.data());
    for (size_t index = 0; index < run_length; ++index) {
      ASSERT_EQ(digests[index], compute_expected_digest(*packets[index]));
      ASSERT_EQ(packets[index]->get_digest(), digests[index]);
    }
  }
}

TEST(PacketTest, ThreadsThatHashTheSamePacketsAllGetTheirDigests) {
  PacketList list;
  std::vector<Block> expected;
  expected.reserve(5000);
  for (Sequence sequence = 0; sequence < 5000; ++sequence)
    expected.push_back(compute_expected_digest(*list.add_sealed({.sequence = sequence}, Buffer(1316), MediaKey{})));
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      std::vector<Block> digests(expected.size());
      Packet::collect_digests(list.get_packets(), digests.data());
      EXPECT_EQ(digests, expected);
    });
  }
}

TEST(PacketTest, ListRetainsItsPacketsAndReturnsTheirMemory) {
  std::set<const Packet*> addresses;
  for (int round = 0; round < 20; ++round) {
    PacketList list;
    {
      PacketList source;
      for (Sequence sequence = 0; sequence < 600; ++sequence)
        addresses.insert(source.add_sealed({.sequence = sequence}, Buffer(1316), MediaKey{}));
      // Two runs in each chunk.
      list.add_packets(source.get_packets());
      list.add_packets(source.get_packets());
    }
    for (int index = 0; index < 1000; ++index) Packet::seal(kHeader, Buffer(1316), MediaKey{});
    for (size_t index = 0; index < 1200; ++index)
      ASSERT_EQ(list.get_packets()[index]->get_header().sequence, index % 600);
  }
  EXPECT_LT(addresses.size(), 3000);
}

// Released programs encrypt with OpenSSL.
TEST(PacketTest, KeystreamEqualsOpenSslsForEveryPayloadSize) {
  const CipherContext context(EVP_CIPHER_CTX_new());
  for (size_t size = 1; size <= kMaxPayloadBytes; ++size) {
    const MediaKey key = MediaKey::generate();
    Buffer key_bytes;
    MessageWriter{key_bytes}(key);
    const Sequence sequence = ~Sequence{size};
    Block counter{};
    store_integer(counter.data(), sequence);
    const Buffer input(size, 0x5a);
    Buffer expected(size);
    int output_size = 0;
    ASSERT_EQ(EVP_EncryptInit_ex2(context.get(), EVP_aes_128_ctr(), key_bytes.data(), counter.data(), nullptr), 1);
    ASSERT_EQ(EVP_EncryptUpdate(context.get(), expected.data(), &output_size, input.data(), static_cast<int>(size)), 1);
    // The last byte must stay untouched.
    expected.push_back(0);
    Buffer output(size + 1);
    key.apply_keystream(sequence, input, output.data());
    ASSERT_EQ(output, expected) << size << " bytes";
  }
}

TEST(PacketTest, NoKeystreamBlockRepeatsAcrossSequenceNumbersOrKeys) {
  std::set<Block> blocks;
  for (const MediaKey& key : {MediaKey::generate(), MediaKey::generate()}) {
    for (Sequence sequence = 0; sequence < 100; ++sequence) {
      const Buffer body = copy_body(Packet::seal({.sequence = sequence}, Buffer(kMaxPayloadBytes), key));
      for (size_t offset = kMediaHeaderBytes; offset < body.size(); offset += sizeof(Block)) {
        ASSERT_TRUE(blocks.insert(load_integer<Block>(&body[offset])).second);
      }
    }
  }
}

TEST(PacketTest, MalformedBodiesAreRejected) {
  const MediaKey key = MediaKey::generate();
  Buffer body = copy_body(Packet::seal(kHeader, Buffer(kMaxPayloadBytes), key));
  EXPECT_FALSE(Packet::parse(Bytes(body).first(kMediaHeaderBytes - 1)));
  body.push_back(0);
  EXPECT_FALSE(Packet::parse(body));
  body.pop_back();
  body[0] = 0x20;
  EXPECT_FALSE(Packet::parse(body));
  EXPECT_FALSE(Packet::parse(Packet::seal({.sequence = UINT64_MAX}, {}, key)->get_body()));
  EXPECT_FALSE(Packet::parse(Packet::seal({.timestamp = WallTime{-1ns}}, {}, key)->get_body()));
  EXPECT_FALSE(Packet::parse(Packet::seal({.timestamp = WallTime::max()}, {}, key)->get_body()));
}

TEST(PacketTest, RetainedPacketOutlivesItsThreadAndTheReuseOfOtherChunks) {
  const MediaKey key = MediaKey::generate();
  PacketRef retained;
  std::thread([&] { retained = Packet::seal(kHeader, Buffer(1316, 1), key); }).join();
  for (int index = 0; index < 10'000; ++index) Packet::seal(kHeader, Buffer(1316, 2), key);
  EXPECT_EQ(decrypt_payload(retained, key), Buffer(1316, 1));
}

}  // namespace
}  // namespace feedrelay
