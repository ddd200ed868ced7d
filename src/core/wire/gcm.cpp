#include "core/wire/gcm.h"

#include <openssl/evp.h>

#include <optional>

#include "core/base/error.h"
#include "core/wire/block_cipher.h"

#ifdef FEEDRELAY_HAS_IPSEC_MB
#include "core/wire/multi_buffer.h"
#endif

namespace feedrelay {
namespace {

using Nonce = std::array<uint8_t, 12>;

Nonce make_nonce(uint64_t counter) {
  Nonce nonce{};
  store_integer(nonce.data(), counter);
  return nonce;
}

#ifdef FEEDRELAY_HAS_IPSEC_MB

// The implementations for this processor. They are stateless, so threads share them.
struct GcmFunctions {
  GcmFunctions() {
    const IMB_MGR* manager = &get_multi_buffer_manager();
    expand_key = manager->gcm128_pre;
    encrypt = manager->gcm128_enc;
    decrypt = manager->gcm128_dec;
  }

  aes_gcm_pre_t expand_key;
  aes_gcm_enc_dec_t encrypt;
  aes_gcm_enc_dec_t decrypt;
};

struct CachedKey {
  alignas(64) gcm_key_data expanded_key;  // The library requires this alignment, but its header omits it.
  std::optional<Block> key;
};

// Writes or verifies `tag`. OpenSSL's parameter handling would cost more than a short message does.
bool transform(bool is_sealing, const Block& key, const Nonce& nonce, Bytes associated_data, Bytes input,
               uint8_t* output, Block& tag) {
  static const GcmFunctions functions;
  // A bulk transfer uses one key for many datagrams in a row, and expanding it costs as much as one of them.
  // Between nodes, each send alternates between the key of its GMACs, which have no input, and that of its messages.
  thread_local std::array<CachedKey, 2> cached_keys;
  auto& [expanded_key, previous_key] = cached_keys[input.empty() ? 1 : 0];
  if (!previous_key || !is_equal_block(*previous_key, key.data())) functions.expand_key(key.data(), &expanded_key);
  previous_key = key;
  gcm_context_data context;
  Block computed_tag{};
  (is_sealing ? functions.encrypt : functions.decrypt)(&expanded_key, &context, output, input.data(), input.size(),
                                                       nonce.data(), associated_data.data(), associated_data.size(),
                                                       computed_tag.data(), computed_tag.size());
  if (is_sealing) tag = computed_tag;
  // The library writes no tag if it rejects an argument.
  return !is_zero_block(computed_tag.data()) && (is_sealing || is_equal_block(computed_tag, tag.data()));
}

#else

bool transform(bool is_sealing, const Block& key, const Nonce& nonce, Bytes associated_data, Bytes input,
               uint8_t* output, Block& tag) {
  static const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  thread_local const CipherContext owner(EVP_CIPHER_CTX_new());
  EVP_CIPHER_CTX* context = owner.get();
  int size = 0;
  FEEDRELAY_CHECK(EVP_CipherInit_ex2(context, EVP_CIPHER_CTX_get0_cipher(context) == nullptr ? cipher : nullptr,
                                     key.data(), nonce.data(), is_sealing ? 1 : 0, nullptr) == 1 &&
                  EVP_CipherUpdate(context, nullptr, &size, associated_data.data(),
                                   static_cast<int>(associated_data.size())) == 1 &&
                  EVP_CipherUpdate(context, output, &size, input.data(), static_cast<int>(input.size())) == 1);
  if (!is_sealing) FEEDRELAY_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag.data()) == 1);
  if (EVP_CipherFinal_ex(context, output + size, &size) != 1) return false;
  return !is_sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag.data()) == 1;
}

#endif

}  // namespace

Block seal_gcm(const Block& key, uint64_t counter, Bytes associated_data, Bytes plaintext, uint8_t* output) {
  Block tag{};
  FEEDRELAY_CHECK(transform(true, key, make_nonce(counter), associated_data, plaintext, output, tag));
  return tag;
}

Block compute_gmac(const Block& key, Bytes message) {
  uint8_t unused_output = 0;
  return seal_gcm(key, 0, message, {&unused_output, 0}, &unused_output);
}

bool open_gcm(const Block& key, uint64_t counter, Bytes associated_data, Bytes ciphertext, const Block& tag,
              uint8_t* output) {
  Block expected_tag = tag;
  return transform(false, key, make_nonce(counter), associated_data, ciphertext, output, expected_tag);
}

}  // namespace feedrelay
