#include "media/rist/rist_restart_detector.h"

#include <netinet/in.h>

#include <utility>

#include "media/rist/rist_tunnel.h"

namespace feedrelay {
namespace {

// Over an hour at 35 Mbit/s.
constexpr uint32_t kMaxSequenceStep = 1 << 24;

}  // namespace

bool RistRestartDetector::add_datagram(const Datagram& datagram) {
  const Bytes bytes(datagram.body.data(), datagram.get_size());
  if (bytes.size() < 4 || ntohs(load_integer<uint16_t>(&bytes[2])) != kReducedOverheadProtocol) return false;
  const auto read_word = [&](size_t offset) { return ntohl(load_integer<uint32_t>(&bytes[offset])); };
  const size_t key_offset = (bytes[0] & kGreChecksumFlag) != 0 ? 8 : 4;
  const size_t rtp_offset = get_tunnel_header_size(bytes[0]);
  if (bytes.size() < rtp_offset + kMinRistPacketBytes) return false;
  if ((bytes[0] & kGreKeyFlag) != 0) return add_encrypted_datagram(read_word(key_offset), read_word(key_offset + 4));
  const uint32_t flow_id = read_rist_flow_id(bytes.subspan(rtp_offset));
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
