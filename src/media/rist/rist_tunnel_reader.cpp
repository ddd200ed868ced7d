#include "media/rist/rist_tunnel_reader.h"

#include <openssl/evp.h>

#include <memory>

#include "media/rist/rist_tunnel.h"

namespace feedrelay {
namespace {

// VSF TR-06-2, section 7.
constexpr int kKeyIterationCount = 1024;
// In the second byte of the GRE header.
constexpr uint8_t kLongKeyFlag = 0x40;
constexpr size_t kVirtualPortBytes = 4;

// The lengths of its packets add up to its size (RFC 3550, A.2).
bool is_compound_rtcp(Bytes bytes) {
  size_t offset = 0;
  while (offset + 4 <= bytes.size() && bytes[offset] >> 6 == 2)
    offset += 4 + 4 * size_t{ntohs(load_integer<uint16_t>(&bytes[offset + 2]))};
  return offset == bytes.size() && (bytes[1] == 200 || bytes[1] == 201);
}

}  // namespace

Bytes RistTunnelReader::read_packet(const Datagram& datagram) {
  const Bytes bytes(datagram.body.data(), datagram.get_size());
  if (remove_tunnel_header(bytes).size() < kMinRistPacketBytes) return {};
  plaintext_.assign(bytes.begin(), bytes.end());
  if (!apply_cipher(plaintext_)) return {};
  const Bytes packet = remove_tunnel_header(plaintext_);
  if (is_compound_rtcp(packet)) flow_id_ = read_rist_flow_id(packet);
  return read_rist_flow_id(packet) == flow_id_ ? packet : Bytes();
}

// They reuse the last datagram's key stream, and must not leave this host.
std::vector<Buffer> RistTunnelReader::build_session_start() {
  Buffer datagram = plaintext_;
  datagram.resize(get_tunnel_header_size(datagram[0]));
  const auto description = build_source_description(flow_id_.value_or(0));
  datagram.insert(datagram.end(), description.begin(), description.end());
  if (!apply_cipher(datagram)) return {};
  return std::vector(kSessionStartPacketCount, datagram);
}

// Encrypts or decrypts. Returns false if the header of `datagram` does not match the presence of a secret.
bool RistTunnelReader::apply_cipher(Buffer& datagram) {
  const bool is_encrypted = (datagram[0] & kGreKeyFlag) != 0 && (datagram[0] & kGreSequenceFlag) != 0;
  if (!is_encrypted || secret_.empty()) return !is_encrypted && secret_.empty();
  const size_t offset = get_tunnel_header_size(datagram[0]) - kVirtualPortBytes;
  const uint8_t* nonce = &datagram[offset - 8];
  if (nonce_ != load_integer<uint32_t>(nonce)) {
    if (PKCS5_PBKDF2_HMAC(secret_.data(), static_cast<int>(secret_.size()), nonce, 4, kKeyIterationCount, EVP_sha256(),
                          static_cast<int>(key_.size()), key_.data()) != 1)
      return false;
    nonce_ = load_integer<uint32_t>(nonce);
  }
  std::array<uint8_t, 16> counter{};
  std::copy_n(&datagram[offset - 4], 4, counter.begin());
  const EVP_CIPHER* cipher = (datagram[1] & kLongKeyFlag) != 0 ? EVP_aes_256_ctr() : EVP_aes_128_ctr();
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  auto size = static_cast<int>(datagram.size() - offset);
  return context && EVP_EncryptInit_ex(context.get(), cipher, nullptr, key_.data(), counter.data()) == 1 &&
         EVP_EncryptUpdate(context.get(), &datagram[offset], &size, &datagram[offset], size) == 1;
}

}  // namespace feedrelay
