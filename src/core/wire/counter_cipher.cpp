#include "core/wire/counter_cipher.h"

#include <openssl/evp.h>

#include "core/base/error.h"
#include "core/wire/block_cipher.h"

#ifdef FEEDRELAY_HAS_IPSEC_MB
#include "core/wire/multi_buffer.h"
#endif

namespace feedrelay {

#ifdef FEEDRELAY_HAS_IPSEC_MB

// Unlike OpenSSL 3.0, this library uses the vector AES instructions, and starts a message without parsing parameters.
struct CounterCipher::State {
  using RoundKeys = std::array<Block, 15>;
  alignas(16) RoundKeys round_keys{};
  IMB_KEY_SIZE_BYTES key_size{};
};

void CounterCipher::set_key(Bytes key) {
  FEEDRELAY_CHECK(key.size() == 16 || key.size() == 24 || key.size() == 32);
  const IMB_MGR& manager = get_multi_buffer_manager();
  const auto expand_key = key.size() == 16   ? manager.keyexp_128
                          : key.size() == 24 ? manager.keyexp_192
                                             : manager.keyexp_256;
  alignas(16) State::RoundKeys unused_decryption_keys;
  expand_key(key.data(), state_->round_keys.data(), unused_decryption_keys.data());
  state_->key_size = static_cast<IMB_KEY_SIZE_BYTES>(key.size());
}

void CounterCipher::apply_keystream(std::span<const Message> messages) {
  IMB_MGR* const manager = &get_multi_buffer_manager();
  IMB_JOB job{};
  job.enc_keys = state_->round_keys.data();
  job.iv_len_in_bytes = sizeof(Block);
  for (const Message& message : messages) {
    job.src = message.input.data();
    job.dst = message.output;
    job.msg_len_to_cipher_in_bytes = message.input.size();
    job.iv = message.counter.data();
    FEEDRELAY_CHECK(IMB_SUBMIT_CIPHER_BURST(manager, &job, 1, IMB_CIPHER_CNTR, IMB_DIR_ENCRYPT, state_->key_size) == 1);
  }
}

#else

struct CounterCipher::State {
  CipherContext context{EVP_CIPHER_CTX_new()};
  size_t key_size = 0;
};

void CounterCipher::set_key(Bytes key) {
  FEEDRELAY_CHECK(key.size() == 16 || key.size() == 24 || key.size() == 32);
  const EVP_CIPHER* cipher = key.size() == 16   ? EVP_aes_128_ctr()
                             : key.size() == 24 ? EVP_aes_192_ctr()
                                                : EVP_aes_256_ctr();
  // Selecting a cipher costs more than expanding a key.
  if (std::exchange(state_->key_size, key.size()) == key.size()) cipher = nullptr;
  FEEDRELAY_CHECK(EVP_EncryptInit_ex2(state_->context.get(), cipher, key.data(), nullptr, nullptr) == 1);
}

void CounterCipher::apply_keystream(std::span<const Message> messages) {
  for (const Message& message : messages) {
    int output_size = 0;
    FEEDRELAY_CHECK(EVP_EncryptInit_ex2(state_->context.get(), nullptr, nullptr, message.counter.data(), nullptr) == 1);
    FEEDRELAY_CHECK(EVP_EncryptUpdate(state_->context.get(), message.output, &output_size, message.input.data(),
                                      static_cast<int>(message.input.size())) == 1);
  }
}

#endif

CounterCipher::CounterCipher() : state_(std::make_unique<State>()) {}
CounterCipher::~CounterCipher() = default;

}  // namespace feedrelay
