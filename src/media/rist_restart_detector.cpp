#include "media/rist_restart_detector.h"

#include <netinet/in.h>

#include <utility>

namespace feedrelay {
namespace {

// The flags of a GRE header (RFC 2890). Each adds four bytes.
constexpr uint8_t kChecksumFlag = 0x80;
constexpr uint8_t kKeyFlag = 0x20;
constexpr uint8_t kSequenceFlag = 0x10;
constexpr uint16_t kReducedOverheadProtocol = 0x88b6;
constexpr size_t kPortBytes = 4;
constexpr size_t kRtpHeaderBytes = 12;
constexpr uint8_t kFirstRtcpType = 200;
// Over an hour at 35 Mbit/s.
constexpr uint32_t kMaxSequenceStep = 1 << 24;

}  // namespace

bool RistRestartDetector::add_datagram(const Datagram& datagram) {
  const Bytes bytes(datagram.body.data(), datagram.get_size());
  if (bytes.size() < 4 || ntohs(load_integer<uint16_t>(&bytes[2])) != kReducedOverheadProtocol) return false;
  const auto read_word = [&](size_t offset) { return ntohl(load_integer<uint32_t>(&bytes[offset])); };
  const auto count_field_bytes = [&](uint8_t flag) { return (bytes[0] & flag) != 0 ? size_t{4} : 0; };
  const size_t key_offset = 4 + count_field_bytes(kChecksumFlag);
  const size_t rtp_offset = key_offset + count_field_bytes(kKeyFlag) + count_field_bytes(kSequenceFlag) + kPortBytes;
  if (bytes.size() < rtp_offset + kRtpHeaderBytes) return false;
  if ((bytes[0] & kKeyFlag) != 0) return add_encrypted_datagram(read_word(key_offset), read_word(key_offset + 4));
  // The lowest bit of the SSRC marks a retransmission.
  const uint32_t flow_id = read_word(rtp_offset + (bytes[rtp_offset + 1] >= kFirstRtcpType ? 4 : 8)) & ~1U;
  return std::exchange(flow_id_, flow_id).value_or(flow_id) != flow_id;
}

// The flow ID is encrypted. A key rotation changes the nonce too, but continues the sequence numbers.
bool RistRestartDetector::add_encrypted_datagram(uint32_t nonce, uint32_t sequence) {
  if (nonce == previous_nonce_) return false;
  const bool is_restart = nonce_ && nonce != nonce_ && sequence - sequence_ - 1 > kMaxSequenceStep;
  if (nonce != nonce_) previous_nonce_ = std::exchange(nonce_, nonce);
  sequence_ = sequence;
  return is_restart;
}

}  // namespace feedrelay
