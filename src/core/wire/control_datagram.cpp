#include "core/wire/control_datagram.h"

#include "core/wire/block_cipher.h"
#include "core/wire/gcm.h"

namespace feedrelay {
namespace {

constexpr size_t kFlagsOffset = 10;
constexpr size_t kCounterOffset = 11;
constexpr uint8_t kFrameFlag = 0x80;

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
  output[0] = static_cast<uint8_t>(DatagramType::kControl);
  output[kWorkerByteOffset] = header.worker_index;
  store_integer(output + kConnectionIdOffset, header.connection_id);
  output[kFlagsOffset] = header.path_index | (header.is_frame ? kFrameFlag : 0);
  store_integer(output + kCounterOffset, header.counter);

  key_ = get_key(header.counter);
  uint8_t* ciphertext = output + kControlHeaderBytes;
  uint8_t* tag = ciphertext + plaintext.size();
  store_integer(tag, seal_gcm(key_.bytes, header.counter, {output, ciphertext}, plaintext, ciphertext));
  return {.body = {output, tag}, .tag = tag};
}

Bytes ControlCipher::open(const ControlHeader& header, const Datagram& datagram, uint8_t* output) {
  const Key key = get_key(header.counter);
  const Bytes ciphertext = datagram.body.subspan(kControlHeaderBytes);
  if (!open_gcm(key.bytes, header.counter, datagram.body.first(kControlHeaderBytes), ciphertext,
                load_integer<Block>(datagram.tag), output))
    return {};
  key_ = key;
  return {output, ciphertext.size()};
}

}  // namespace feedrelay
