#include "transport/bulk/bulk_frames.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr size_t kPacketNumberOffset = 1;
constexpr size_t kSendTimeOffset = 9;
constexpr size_t kMessageIdOffset = 13;
constexpr size_t kMessageSizeOffset = 21;
constexpr size_t kFragmentIndexOffset = 25;

}  // namespace

Bytes BulkFrame::encode(uint8_t* output) const {
  output[0] = kType;
  store_integer(output + kPacketNumberOffset, packet_number);
  store_integer(output + kSendTimeOffset, send_time);
  if (fragment.empty()) return {output, kProbeBytes};
  store_integer(output + kMessageIdOffset, message_id);
  store_integer(output + kMessageSizeOffset, message_size);
  store_integer(output + kFragmentIndexOffset, fragment_index);
  std::memcpy(output + kHeaderBytes, fragment.data(), fragment.size());
  return {output, kHeaderBytes + fragment.size()};
}

std::optional<BulkFrame> BulkFrame::decode(Bytes input) {
  if (input.size() < kProbeBytes || input[0] != kType) return std::nullopt;
  BulkFrame frame{.packet_number = load_integer<uint64_t>(&input[kPacketNumberOffset]),
                  .send_time = load_integer<uint32_t>(&input[kSendTimeOffset])};
  if (frame.packet_number >= kEndOfSequences) return std::nullopt;
  if (input.size() <= kHeaderBytes) return frame;
  frame.message_id = load_integer<uint64_t>(&input[kMessageIdOffset]);
  frame.message_size = load_integer<uint32_t>(&input[kMessageSizeOffset]);
  frame.fragment_index = load_integer<uint32_t>(&input[kFragmentIndexOffset]);
  frame.fragment = input.subspan(kHeaderBytes);
  const size_t offset = frame.fragment_index * kFragmentBytes;
  if (frame.message_id >= kEndOfSequences || offset >= frame.message_size ||
      frame.fragment.size() != std::min(kFragmentBytes, frame.message_size - offset)) {
    return std::nullopt;
  }
  return frame;
}

}  // namespace feedrelay
