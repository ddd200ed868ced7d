// The messages between a RIST input or output and its worker process. Both run the same executable, so a message is a
// type byte, a structure as it is in memory, and a body. Times are of CLOCK_MONOTONIC.
#pragma once

#include <spdlog/common.h>

#include <algorithm>
#include <array>

#include "media/common/fan_out_output.h"
#include "media/common/worker_process.h"
#include "media/rist/rist_options.h"
#include "platform/clock.h"

namespace feedrelay {

inline constexpr std::string_view kRistWorkerArgument = "rist-worker";
// A worker sends RistInputBatch or RistOutputStatus at least this often, and first when it has opened its sockets.
inline constexpr Duration kRistHeartbeatInterval = 20ms;
// librist has hung if it is this much later than its options allow.
inline constexpr Duration kRistStallTimeout = 2s;

enum class RistMessageType : uint8_t {
  kStart,
  kPayload,
  kFinish,
  kError,
  kLog,
  kDiscard,
  kOverdue,
  kSessionTimeout,
  kBatch,
  kStatus
};

// The first message to a worker. It keeps the secret out of the command line. Body: the URL's host, a null
// character, and RistOptions::interface.
struct RistStartRequest {
  static constexpr auto kType = RistMessageType::kStart;
  RistRole role = RistRole::kInput;
  rist_profile profile = RIST_PROFILE_MAIN;
  rist_peer_config peer{};
  SocketAddress address;
  bool is_listener = false;
  uint16_t virtual_port = 0;
  uint16_t port = 0;
  uint32_t flow_id = 0;  // Of an output.
  spdlog::level::level_enum log_level = spdlog::level::info;
};

// Body: the payload.
struct RistPayloadRequest {
  static constexpr auto kType = RistMessageType::kPayload;
  DecoderId decoder = 0;
  uint64_t sequence = 0;
  Instant release_time;
  Instant deadline;
};

struct RistFinishRequest {
  static constexpr auto kType = RistMessageType::kFinish;
};

// The rest is from a worker, whose memory librist may have corrupted. So no field has an invalid bit pattern.

// The worker could not start, or has detected a fault of librist. It exits. Body: Error::message.
struct RistErrorReport {
  static constexpr auto kType = RistMessageType::kError;
  uint8_t is_transient = 0;
};

// Body: the text.
struct RistLogReport {
  static constexpr auto kType = RistMessageType::kLog;
  uint8_t level = 0;
};

// Body: the reason.
struct RistDiscardReport {
  static constexpr auto kType = RistMessageType::kDiscard;
  uint64_t packet_count = 0;
};

// See OverdueDetector.
struct RistOverdueReport {
  static constexpr auto kType = RistMessageType::kOverdue;
};

// See RistCallerProxy::take_session_timeout.
struct RistSessionTimeoutReport {
  static constexpr auto kType = RistMessageType::kSessionTimeout;
};

// Body: for each packet, a RistPacketHeader and the payload.
struct RistInputBatch {
  static constexpr auto kType = RistMessageType::kBatch;
};

struct RistPacketHeader {
  Instant arrival_time;
  uint32_t stream_id = 0;
  uint32_t flow_id = 0;
  uint32_t lost_count = 0;
  uint16_t sequence = 0;
  uint16_t payload_bytes = 0;
  uint8_t follows_overflow = 0;
};

// Body: the IDs of the decoders. The counts are totals of one worker's RistPayloadRequests.
struct RistOutputStatus {
  static constexpr auto kType = RistMessageType::kStatus;
  uint64_t settled_count = 0;  // This many of the first ones have left librist, or are in expired_count.
  uint64_t expired_count = 0;
  uint8_t is_finished = 0;  // The decoders are the result of DecoderTransport::finish.
};

template <class Structure>
Bytes view_structure(const Structure& structure) {
  static_assert(std::is_trivially_copyable_v<Structure>);
  return {reinterpret_cast<const uint8_t*>(&structure), sizeof structure};
}

// Removes a structure from the front of `bytes`, unless they are too short.
template <class Structure>
std::optional<Structure> take_structure(Bytes& bytes) {
  if (bytes.size() < sizeof(Structure)) return std::nullopt;
  Structure structure;
  std::memcpy(&structure, bytes.data(), sizeof structure);
  bytes = bytes.subspan(sizeof structure);
  return structure;
}

// As WorkerChannel::send_message.
template <class Message>
bool send_rist_message(const WorkerChannel& channel, const Message& message, Bytes body = {}) {
  std::array<uint8_t, 1 + sizeof message> header{static_cast<uint8_t>(Message::kType)};
  std::ranges::copy(view_structure(message), header.begin() + 1);
  return channel.send_message(header, body);
}

// If `bytes` is a message of this type, returns it and leaves its body in `bytes`.
template <class Message>
std::optional<Message> take_rist_message(Bytes& bytes) {
  if (bytes.size() <= sizeof(Message) || bytes[0] != static_cast<uint8_t>(Message::kType)) return std::nullopt;
  bytes = bytes.subspan(1);
  return take_structure<Message>(bytes);
}

inline Bytes view_text(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }

// Runs no destructor, because that of a librist context joins threads that may hang.
[[noreturn]] inline void exit_rist_worker(const WorkerChannel& channel, const Error& error) {
  send_rist_message(channel, RistErrorReport{error.is_transient}, view_text(error.message));
  _exit(1);
}

// Each process filters CLOCK_MONOTONIC by itself.
inline Instant to_message_time(Instant time) { return time == kNever ? time : time - read_monotonic_clock_lead(); }
inline Instant from_message_time(Instant time) { return time == kNever ? time : time + read_monotonic_clock_lead(); }

}  // namespace feedrelay
