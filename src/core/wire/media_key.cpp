#include "core/wire/media_key.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <memory>
#include <optional>

#include "core/base/error.h"

#ifdef FEEDRELAY_HAS_IPSEC_MB
#include "core/wire/multi_buffer.h"
#endif

namespace feedrelay {
namespace {

#ifdef FEEDRELAY_HAS_IPSEC_MB

// Unlike OpenSSL 3.0, it uses the vector AES instructions, and starts a message without parsing parameters.
void apply_counter_mode(const Block& key, const Block& counter, Bytes input, uint8_t* output) {
  constexpr size_t kRoundKeyCount = 11;
  alignas(16) thread_local std::array<Block, kRoundKeyCount> round_keys;
  thread_local std::optional<Block> loaded_key;
  IMB_MGR* const manager = &get_multi_buffer_manager();
  if (loaded_key != key) {
    alignas(16) std::array<Block, kRoundKeyCount> unused_decryption_keys;
    IMB_AES_KEYEXP_128(manager, key.data(), round_keys.data(), unused_decryption_keys.data());
    loaded_key = key;
  }
  IMB_JOB job{};
  job.enc_keys = round_keys.data();
  job.src = input.data();
  job.dst = output;
  job.msg_len_to_cipher_in_bytes = input.size();
  job.iv = counter.data();
  job.iv_len_in_bytes = counter.size();
  FEEDRELAY_CHECK(IMB_SUBMIT_CIPHER_BURST(manager, &job, 1, IMB_CIPHER_CNTR, IMB_DIR_ENCRYPT, IMB_KEY_128_BYTES) == 1);
}

#else

void apply_counter_mode(const Block& key, const Block& counter, Bytes input, uint8_t* output) {
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context = [] {
    std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> created(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    FEEDRELAY_CHECK(EVP_EncryptInit_ex2(created.get(), EVP_aes_128_ctr(), Block{}.data(), nullptr, nullptr) == 1);
    return created;
  }();
  thread_local Block loaded_key{};
  const uint8_t* new_key = loaded_key == key ? nullptr : key.data();
  loaded_key = key;
  int output_size = 0;
  FEEDRELAY_CHECK(EVP_EncryptInit_ex2(context.get(), nullptr, new_key, counter.data(), nullptr) == 1);
  FEEDRELAY_CHECK(
      EVP_EncryptUpdate(context.get(), output, &output_size, input.data(), static_cast<int>(input.size())) == 1);
}

#endif

}  // namespace

MediaKey MediaKey::generate() {
  MediaKey key;
  FEEDRELAY_CHECK(RAND_priv_bytes(key.bytes_.data(), static_cast<int>(key.bytes_.size())) == 1);
  return key;
}

void MediaKey::apply_keystream(Sequence sequence, Bytes input, uint8_t* output) const {
  // The block counter is the last eight bytes, big-endian, so it never carries into the sequence number.
  Block counter{};
  store_integer(counter.data(), sequence);
  if (!input.empty()) apply_counter_mode(bytes_, counter, input, output);
}

}  // namespace feedrelay
