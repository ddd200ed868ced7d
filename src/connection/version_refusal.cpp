#include "connection/version_refusal.h"

#include <fmt/format.h>

#include "security/protocol_version.h"
#include "wire/codec.h"

namespace feedrelay {
namespace {

// The values of versions 1 and 2, which must not follow changes of the current messages.
constexpr uint8_t kPublishRequestType = 0x03;
constexpr uint8_t kPublishReplyType = 0x04;
constexpr uint8_t kPlacementRequestType = 0x20;
constexpr uint8_t kPlacementReplyType = 0x21;
constexpr uint8_t kBulkFrameType = 0x40;
constexpr uint8_t kRequestRefusalType = 0x44;
constexpr uint8_t kRefusedDecision = 2;
constexpr size_t kBulkMessageSizeOffset = 21;
constexpr size_t kBulkHeaderBytes = 29;
constexpr size_t kEmptyPublishReplyFieldCount = 7;  // In version 2, after the wall time. Each is one zero byte.

// The send time in a PublishRequest of version 2.
Instant read_request_time(Bytes request) {
  std::string feed;
  uint64_t epoch = 0;
  std::optional<uint64_t> previous_epoch;
  Instant send_time;
  MessageReader{request.subspan(1)}(feed, epoch, previous_epoch, send_time);
  return send_time;
}

}  // namespace

std::optional<Buffer> encode_version_refusal(Bytes request, int peer_version, WallTime wall_time) {
  const std::string reason =
      fmt::format("protocol_version_{}_unsupported_upgrade_to_version_{}", peer_version, kProtocolVersion);
  Buffer reply;
  MessageWriter write(reply);
  if (request.front() == kPlacementRequestType) {
    uint32_t sequence = 0;
    MessageReader{request.subspan(1)}(sequence);
    write(kPlacementReplyType, sequence, kRefusedDecision, reason, std::optional<Duration>{}, Buffer{});
  } else if (request.front() == kPublishRequestType) {
    // After a final refusal, a running publisher would stop recording to its spool.
    write(kPublishReplyType, kRefusedDecision, reason, std::optional<Duration>{1s}, Duration{}, DataRate{});
    if (peer_version == 2) {
      // The publisher takes a clock sample from every reply.
      write(read_request_time(request), wall_time);
      reply.resize(reply.size() + kEmptyPublishReplyFieldCount);
    }
  } else if (request.front() == kBulkFrameType) {
    // The only fragment of message 0.
    reply.resize(kBulkHeaderBytes);
    reply[0] = kBulkFrameType;
    write(kRequestRefusalType, reason);
    store_integer(&reply[kBulkMessageSizeOffset], static_cast<uint32_t>(reply.size() - kBulkHeaderBytes));
  } else {
    return std::nullopt;
  }
  return reply;
}

}  // namespace feedrelay
