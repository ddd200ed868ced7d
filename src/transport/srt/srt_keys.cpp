#include "transport/srt/srt_keys.h"

#include <openssl/evp.h>

#include "core/wire/block_cipher.h"
#include "core/wire/key_wrap.h"
#include "transport/srt/srt_packet.h"

namespace feedrelay {
namespace {

// Version 1, type "key material" and the signature "HAI", followed by one flag for each key.
constexpr uint32_t kFirstWord = 0x12202900;
// AES-CTR, no authentication, SRT encapsulation.
constexpr uint32_t kCipherWord = 0x02000200;
constexpr size_t kSaltOffset = 16;
constexpr size_t kWrapOffset = kSaltOffset + sizeof(Block);
constexpr size_t kDerivationSaltBytes = 8;
constexpr int kDerivationRoundCount = 2048;

size_t get_key_bytes(Bytes key_material) { return size_t{4} * key_material[15]; }

Buffer derive_wrapping_key(std::string_view passphrase, const Block& salt, size_t key_bytes) {
  Buffer key(key_bytes);
  FEEDRELAY_CHECK(PKCS5_PBKDF2_HMAC_SHA1(passphrase.data(), static_cast<int>(passphrase.size()),
                                         &salt[salt.size() - kDerivationSaltBytes], kDerivationSaltBytes,
                                         kDerivationRoundCount, static_cast<int>(key.size()), key.data()) == 1);
  return key;
}

}  // namespace

bool is_supported_key_material(Bytes key_material) {
  if (key_material.size() < kWrapOffset) return false;
  const size_t key_bytes = get_key_bytes(key_material);
  const auto key_count = static_cast<size_t>(std::popcount(key_material[3] & 3U));
  return load_big_endian(key_material.data()) >> 8 == kFirstWord >> 8 && key_count > 0 &&
         load_big_endian(&key_material[8]) == kCipherWord && key_material[14] == sizeof(Block) / 4 &&
         (key_bytes == 16 || key_bytes == 24 || key_bytes == 32) &&
         key_material.size() == kWrapOffset + key_count * key_bytes + kKeyWrapOverheadBytes;
}

SrtKeys SrtKeys::generate(std::string_view passphrase, size_t key_bytes) {
  SrtKeys keys{generate_secret_block()};
  keys.wrapping_key = derive_wrapping_key(passphrase, keys.salt, key_bytes);
  keys.replace_key(SrtKeyIndex::kEven);
  return keys;
}

std::optional<SrtKeys> SrtKeys::unwrap(Bytes key_material, std::string_view passphrase) {
  if (!is_supported_key_material(key_material)) return std::nullopt;
  const size_t key_bytes = get_key_bytes(key_material);
  return unwrap_with_key(key_material,
                         derive_wrapping_key(passphrase, load_integer<Block>(&key_material[kSaltOffset]), key_bytes));
}

std::optional<SrtKeys> SrtKeys::unwrap_with_key(Bytes key_material, Buffer wrapping_key) {
  if (!is_supported_key_material(key_material)) return std::nullopt;
  const size_t key_bytes = get_key_bytes(key_material);
  SrtKeys keys{load_integer<Block>(&key_material[kSaltOffset]), std::move(wrapping_key)};
  const std::optional<Buffer> plaintext = unwrap_key(keys.wrapping_key, key_material.subspan(kWrapOffset));
  if (!plaintext) return std::nullopt;
  const uint8_t* key = plaintext->data();
  for (size_t index = 0; index < keys.stream_keys.size(); ++index) {
    if ((key_material[3] >> index & 1) == 0) continue;
    keys.stream_keys[index].assign(key, key + key_bytes);
    key += key_bytes;
  }
  return keys;
}

void SrtKeys::replace_key(SrtKeyIndex index) {
  const std::array blocks{generate_secret_block(), generate_secret_block()};
  const auto* bytes = reinterpret_cast<const uint8_t*>(blocks.data());
  stream_keys[static_cast<size_t>(index)].assign(bytes, bytes + wrapping_key.size());
}

Buffer SrtKeys::encode_key_material() const {
  Buffer message(kWrapOffset);
  store_big_endian(message.data(), kFirstWord | (stream_keys[0].empty() ? 0 : 1) | (stream_keys[1].empty() ? 0 : 2));
  store_big_endian(&message[8], kCipherWord);
  message[14] = sizeof(Block) / 4;
  message[15] = static_cast<uint8_t>(wrapping_key.size() / 4);
  store_integer(&message[kSaltOffset], salt);
  Buffer plaintext = stream_keys[0];
  plaintext.insert(plaintext.end(), stream_keys[1].begin(), stream_keys[1].end());
  const Buffer wrapped = wrap_key(wrapping_key, plaintext);
  message.insert(message.end(), wrapped.begin(), wrapped.end());
  return message;
}

Block make_srt_counter(const Block& salt, uint32_t sequence) {
  Block counter = salt;
  store_big_endian(&counter[10], load_big_endian(&salt[10]) ^ sequence);
  counter[14] = counter[15] = 0;
  return counter;
}

}  // namespace feedrelay
