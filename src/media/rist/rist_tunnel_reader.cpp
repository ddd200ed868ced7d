#include "media/rist/rist_tunnel_reader.h"

#include <openssl/evp.h>
#include <spdlog/spdlog.h>

#include <memory>

#include "media/common/warning_limiter.h"
#include "media/rist/rist_packet_validation.h"
#include "media/rist/rist_tunnel.h"

namespace feedrelay {
namespace {

// VSF TR-06-2, section 7.
constexpr int kKeyIterationCount = 1024;
// In the second byte of the GRE header.
constexpr uint8_t kLongKeyFlag = 0x40;
constexpr uint8_t kVersionMask = 0x38;
constexpr uint8_t kVersion1 = 0x08;
constexpr size_t kVirtualPortBytes = 4;

constexpr uint16_t kKeepaliveProtocol = 0x88b5;

// Returns no packet.
Bytes warn_of_peer(std::string_view cause) {
  static WarningLimiter limiter;
  if (limiter.try_acquire()) spdlog::warn("a RIST peer's packets {}", cause);
  return {};
}

}  // namespace

Bytes RistTunnelReader::read_packet(const Datagram& datagram) {
  const Bytes packet = decode_packet(datagram);
  if (packet.empty()) return {};
  // librist replies to the virtual source port, and aborts if that is 0.
  if (is_rist_rtcp(packet) && load_integer<uint16_t>(packet.data() - kVirtualPortBytes) == 0) return {};
  if (const std::optional<uint32_t> flow_id = is_rist_rtcp(packet) ? find_described_flow_id(packet) : std::nullopt)
    flow_id_ = flow_id;
  return read_rist_flow_id(packet) == flow_id_ ? packet : Bytes();
}

bool RistTunnelReader::is_valid_rtcp(const Datagram& datagram) {
  const Bytes packet = decode_packet(datagram);
  return !packet.empty() && is_rist_rtcp(packet);
}

// Returns the plaintext of a valid RTP or RTCP packet, or nothing. librist needs no keep-alive beside RTCP.
Bytes RistTunnelReader::decode_packet(const Datagram& datagram) {
  const Bytes bytes(datagram.body.data(), datagram.get_size());
  if (bytes.size() < 4) return {};
  const uint16_t protocol = ntohs(load_integer<uint16_t>(&bytes[2]));
  if (protocol == kKeepaliveProtocol) return {};
  if (protocol != kReducedOverheadProtocol) return warn_of_peer("are not of this URL's profile");
  const bool has_key = (bytes[0] & kGreKeyFlag) != 0;
  if (remove_tunnel_header(bytes).size() < kMinRistPacketBytes || (has_key && (bytes[0] & kGreSequenceFlag) == 0))
    return warn_of_peer("are malformed");
  if (has_key && secret_.empty()) return warn_of_peer("are encrypted, and this URL has no secret");
  if (!has_key && !secret_.empty()) return warn_of_peer("are not encrypted, and this URL has a secret");
  plaintext_.assign(bytes.begin(), bytes.end());
  if (apply_cipher(plaintext_) && is_valid_rist_packet(remove_tunnel_header(plaintext_)))
    return remove_tunnel_header(plaintext_);
  return warn_of_peer(has_key ? "cannot be decrypted; secret and aes-type must be the same at both ends"
                              : "are malformed");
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

// Encrypts or decrypts, exactly as librist does.
bool RistTunnelReader::apply_cipher(Buffer& datagram) {
  if (secret_.empty()) return true;
  const size_t offset = get_tunnel_header_size(datagram[0]) - kVirtualPortBytes;
  const uint8_t* nonce = &datagram[offset - 8];
  // librist would parse the ciphertext.
  if (load_integer<uint32_t>(nonce) == 0) return false;
  if (nonce_ != load_integer<uint32_t>(nonce)) {
    if (PKCS5_PBKDF2_HMAC(secret_.data(), static_cast<int>(secret_.size()), nonce, 4, kKeyIterationCount, EVP_sha256(),
                          static_cast<int>(key_.size()), key_.data()) != 1)
      return false;
    nonce_ = load_integer<uint32_t>(nonce);
  }
  std::array<uint8_t, 16> counter{};
  std::copy_n(&datagram[offset - 4], 4, counter.begin() + ((datagram[1] & kVersionMask) == kVersion1 ? 0 : 12));
  const EVP_CIPHER* cipher = (datagram[1] & kLongKeyFlag) != 0 ? EVP_aes_256_ctr() : EVP_aes_128_ctr();
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                EVP_CIPHER_CTX_free);
  auto size = static_cast<int>(datagram.size() - offset);
  return context && EVP_EncryptInit_ex(context.get(), cipher, nullptr, key_.data(), counter.data()) == 1 &&
         EVP_EncryptUpdate(context.get(), &datagram[offset], &size, &datagram[offset], size) == 1;
}

}  // namespace feedrelay
