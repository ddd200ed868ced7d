#include "wire/control_datagram.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include "base/error.h"
#include "wire/block_cipher.h"

namespace feedrelay {
namespace {

constexpr size_t kFlagsOffset = 10;
constexpr size_t kCounterOffset = 11;
constexpr uint8_t kFrameFlag = 0x80;

// One direction of AES-128-GCM. The key schedule is kept while consecutive datagrams use the same key.
class GcmContext {
 public:
  explicit GcmContext(bool is_sealing) : context_(EVP_CIPHER_CTX_new()), is_sealing_(is_sealing ? 1 : 0) {
    FEEDRELAY_CHECK(context_ && EVP_CipherInit_ex2(context_.get(), EVP_aes_128_gcm(), key_.data(), nullptr, is_sealing_,
                                                   nullptr) == 1);
  }

  // Encrypts or decrypts `input`, and writes or verifies `tag`. Returns false if the verification fails.
  bool transform(const Block& key, uint64_t counter, Bytes header, Bytes input, uint8_t* output, uint8_t* tag) {
    std::array<uint8_t, 12> nonce{};
    store_integer(nonce.data(), counter);
    const uint8_t* new_key = is_equal_block(key_, key.data()) ? nullptr : key.data();
    key_ = key;
    std::array<OSSL_PARAM, 2> tag_parameter{
        {OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag, kTagBytes), OSSL_PARAM_END}};
    EVP_CIPHER_CTX* context = context_.get();
    int size = 0;
    FEEDRELAY_CHECK(EVP_CipherInit_ex2(context, nullptr, new_key, nonce.data(), is_sealing_, nullptr) == 1 &&
                    EVP_CipherUpdate(context, nullptr, &size, header.data(), static_cast<int>(header.size())) == 1 &&
                    EVP_CipherUpdate(context, output, &size, input.data(), static_cast<int>(input.size())) == 1);
    if (is_sealing_ == 0) FEEDRELAY_CHECK(EVP_CIPHER_CTX_set_params(context, tag_parameter.data()) == 1);
    if (EVP_CipherFinal_ex(context, output + size, &size) != 1) return false;
    return is_sealing_ == 0 || EVP_CIPHER_CTX_get_params(context, tag_parameter.data()) == 1;
  }

 private:
  CipherContext context_;
  int is_sealing_;
  Block key_{};
};

}  // namespace

std::optional<ControlHeader> ControlHeader::parse(const Datagram& datagram) {
  const Bytes body = datagram.body;
  if (datagram.tag == nullptr || body.size() <= kControlHeaderBytes) return std::nullopt;
  if (body[0] != static_cast<uint8_t>(DatagramType::kControl)) return std::nullopt;
  return ControlHeader{.worker_index = body[kWorkerByteOffset],
                       .connection_id = load_integer<ConnectionId>(&body[kConnectionIdOffset]),
                       .path_index = static_cast<uint8_t>(body[kFlagsOffset] & ~kFrameFlag),
                       .is_frame = (body[kFlagsOffset] & kFrameFlag) != 0,
                       .counter = load_integer<uint64_t>(&body[kCounterOffset])};
}

ControlCipher::Key ControlCipher::get_key(uint64_t counter) const {
  Key key{.generation = counter / kDatagramsPerControlKey};
  if (key.generation == key_.generation) return key_;
  store_integer(key.bytes.data(), key.generation);
  BlockCipher(secret_).encrypt_blocks({&key.bytes, 1});
  return key;
}

Datagram ControlCipher::seal(const ControlHeader& header, Bytes plaintext, uint8_t* output) {
  thread_local GcmContext context(true);
  output[0] = static_cast<uint8_t>(DatagramType::kControl);
  output[kWorkerByteOffset] = header.worker_index;
  store_integer(output + kConnectionIdOffset, header.connection_id);
  output[kFlagsOffset] = header.path_index | (header.is_frame ? kFrameFlag : 0);
  store_integer(output + kCounterOffset, header.counter);

  key_ = get_key(header.counter);
  uint8_t* ciphertext = output + kControlHeaderBytes;
  uint8_t* tag = ciphertext + plaintext.size();
  FEEDRELAY_CHECK(context.transform(key_.bytes, header.counter, {output, ciphertext}, plaintext, ciphertext, tag));
  return {.body = {output, tag}, .tag = tag};
}

Bytes ControlCipher::open(const ControlHeader& header, const Datagram& datagram, uint8_t* output) {
  thread_local GcmContext context(false);
  const Key key = get_key(header.counter);
  const Bytes ciphertext = datagram.body.subspan(kControlHeaderBytes);
  auto tag = load_integer<Block>(datagram.tag);
  if (!context.transform(key.bytes, header.counter, datagram.body.first(kControlHeaderBytes), ciphertext, output,
                         tag.data()))
    return {};
  key_ = key;
  return {output, ciphertext.size()};
}

}  // namespace feedrelay
