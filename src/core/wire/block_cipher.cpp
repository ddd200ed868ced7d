#include "core/wire/block_cipher.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/rand.h>

#include <algorithm>
#include <optional>

#include "core/base/error.h"

#ifdef FEEDRELAY_HAS_IPSEC_MB
#include "core/wire/multi_buffer.h"
#endif

namespace feedrelay {

void CipherContextDeleter::operator()(EVP_CIPHER_CTX* context) const { EVP_CIPHER_CTX_free(context); }

#ifdef FEEDRELAY_HAS_IPSEC_MB

// Unlike OpenSSL 3.0, this library uses the vector AES instructions. Expanding the key for each run of calls costs less
// than loading one of thousands of peers' key schedules from memory.
void BlockCipher::encrypt_blocks(std::span<Block> blocks) {
  if (blocks.empty()) return;
  IMB_MGR* const manager = &get_multi_buffer_manager();
  thread_local std::optional<Block> previous_key;
  alignas(16) thread_local std::array<Block, 11> round_keys;
  if (!previous_key || !is_equal_block(*previous_key, key_.data())) {
    alignas(16) std::array<Block, 11> unused_decryption_keys;
    IMB_AES_KEYEXP_128(manager, key_.data(), round_keys.data(), unused_decryption_keys.data());
    previous_key = key_;
  }
  // A job takes less than 64 KiB.
  constexpr size_t kMaxBlockCount = 2048;
  for (; !blocks.empty(); blocks = blocks.subspan(std::min(blocks.size(), kMaxBlockCount))) {
    IMB_JOB& job = *IMB_GET_NEXT_JOB(manager);
    job.cipher_mode = IMB_CIPHER_ECB;
    job.cipher_direction = IMB_DIR_ENCRYPT;
    job.chain_order = IMB_ORDER_CIPHER_HASH;
    job.hash_alg = IMB_AUTH_NULL;
    job.enc_keys = round_keys.data();
    job.key_len_in_bytes = sizeof key_;
    job.src = job.dst = blocks.front().data();
    job.cipher_start_src_offset_in_bytes = 0;
    job.msg_len_to_cipher_in_bytes = std::min(blocks.size(), kMaxBlockCount) * sizeof(Block);
    job.iv_len_in_bytes = 0;
    const IMB_JOB* const completed = IMB_SUBMIT_JOB(manager);
    FEEDRELAY_CHECK(completed == &job && job.status == IMB_STATUS_COMPLETED);
  }
}

#else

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

#endif

bool is_equal_block(const Block& expected, const uint8_t* candidate) {
  return CRYPTO_memcmp(expected.data(), candidate, expected.size()) == 0;
}

Block generate_secret_block() {
  Block block;
  FEEDRELAY_CHECK(RAND_priv_bytes(block.data(), static_cast<int>(block.size())) == 1);
  return block;
}

}  // namespace feedrelay
