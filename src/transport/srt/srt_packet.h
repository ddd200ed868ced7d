// The packets of SRT (draft-sharabayko-srt-01, section 3): their header, and the contents of a handshake.
#pragma once

#include <initializer_list>
#include <optional>
#include <string>

#include "core/base/units.h"
#include "core/wire/datagram.h"

namespace feedrelay {

inline constexpr size_t kSrtHeaderBytes = 16;
inline constexpr uint32_t kSrtMaxMssBytes = 1500;
inline constexpr uint32_t kSrtSequenceMask = 0x7fffffff;
inline constexpr size_t kSrtMaxStreamIdBytes = 512;
inline constexpr size_t kSrtMinPassphraseBytes = 10;
inline constexpr size_t kSrtMaxPassphraseBytes = 79;

// Of a URL. ffmpeg gives latencies in microseconds and srt-live-transmit in milliseconds, in ranges that do not
// overlap.
constexpr Duration parse_srt_latency(int64_t value) {
  return std::chrono::milliseconds(value < 10'000 ? value : value / 1000);
}

uint32_t load_big_endian(const uint8_t* source);
void store_big_endian(uint8_t* destination, uint32_t value);

// The 31-bit `sequence` minus `base`, between -2^30 and 2^30.
constexpr int32_t get_srt_distance(uint32_t base, uint32_t sequence) {
  return static_cast<int32_t>((sequence - base) << 1) / 2;
}
// Wraps after 71.6 minutes.
constexpr uint32_t to_srt_timestamp(Duration elapsed) { return static_cast<uint32_t>(elapsed / 1us); }

// The first word of a control packet: the control flag, the type and the subtype.
enum class SrtControl : uint32_t {
  kHandshake = 0x80000000,
  kKeepalive = 0x80010000,
  kAck = 0x80020000,
  kLossReport = 0x80030000,
  kShutdown = 0x80050000,
  kAckAck = 0x80060000,
  kDropRequest = 0x80070000,
  kKeyRequest = 0xffff0003,
  kKeyResponse = 0xffff0004,
};

struct SrtPacket {
  uint32_t type_word = 0;  // An SrtControl, or the sequence number of a data packet.
  uint32_t info_word = 0;
  uint32_t timestamp = 0;
  uint32_t destination_id = 0;
  Bytes body;

  // The result refers to `bytes`.
  static std::optional<SrtPacket> parse(Bytes bytes);
  // `datagram` is one that a host has received, so its tag follows its body.
  static std::optional<SrtPacket> parse(const Datagram& datagram) {
    return parse(Bytes(datagram.body.data(), datagram.get_size()));
  }

  bool has_type(SrtControl type) const { return type_word == static_cast<uint32_t>(type); }
  size_t count_words() const { return body.size() / 4; }
  uint32_t get_word(size_t index) const { return load_big_endian(&body[4 * index]); }
  void write_header(uint8_t* output) const;
  // Sends the header and the body, which has at most kSrtMaxMssBytes.
  void send(Network& network, const Route& route) const;
};

// The values on the wire. Those from 2000 on are libsrt's access control codes, which applications see less 1000.
enum class SrtRejection : uint32_t {
  kMalformed = 1004,
  kBacklog = 1005,
  kVersion = 1008,
  kWrongPassphrase = 1010,
  kEncryptionMismatch = 1011,
  kStreamMode = 1012,
  kCongestionControl = 1013,
  kPacketFilter = 1014,
  kGroup = 1015,
  kTimeout = 1016,
  kCipher = 1017,
  kBadRequest = 2400,
  kUnauthorized = 2401,
  kOverload = 2402,
  kForbidden = 2403,
  kNotFound = 2404,
  kBadMode = 2405,
  kUnacceptable = 2406,
  kDown = 2503,
};

// The HSREQ or HSRSP extension.
struct SrtCapabilities {
  static constexpr uint32_t kSendsTimestamps = 0x01;
  static constexpr uint32_t kUsesTimestamps = 0x02;
  static constexpr uint32_t kEncrypts = 0x04;
  static constexpr uint32_t kDropsLatePackets = 0x08;
  static constexpr uint32_t kRepeatsLossReports = 0x10;
  static constexpr uint32_t kFlagsRetransmissions = 0x20;
  static constexpr uint32_t kStreamMode = 0x40;

  uint32_t version = 0x010501;
  uint32_t flags =
      kSendsTimestamps | kUsesTimestamps | kEncrypts | kDropsLatePackets | kRepeatsLossReports | kFlagsRetransmissions;
  // Of the two directions, seen from the end that sends the handshake.
  uint16_t receive_latency_ms = 0;
  uint16_t send_latency_ms = 0;

  bool has_flag(uint32_t flag) const { return (flags & flag) != 0; }
  bool operator==(const SrtCapabilities&) const = default;
};

struct SrtGroup {
  static constexpr uint32_t kIdFlag = 1 << 30;  // No socket ID has it.
  static constexpr uint8_t kBroadcast = 1;
  static constexpr uint8_t kBackup = 2;

  uint32_t id = 0;
  uint8_t type = kBroadcast;
  uint16_t weight = 0;

  bool operator==(const SrtGroup&) const = default;
};

struct SrtHandshake {
  static constexpr uint32_t kInduction = 1;
  static constexpr uint32_t kConclusion = 0xffffffff;
  // In `extension_field` of an induction request and of its response.
  static constexpr uint16_t kDatagramSocket = 2;
  static constexpr uint16_t kMagic = 0x4a17;

  uint32_t version = 5;
  uint16_t extension_field = 0;  // In a conclusion, encode derives it from the extensions.
  uint32_t initial_sequence = 0;
  uint32_t mss_bytes = kSrtMaxMssBytes;
  uint32_t flow_window = 8192;  // In packets.
  uint32_t type = kInduction;   // Or an SrtRejection.
  uint32_t socket_id = 0;
  uint32_t cookie = 0;

  std::optional<SrtCapabilities> capabilities;
  bool is_response = false;  // Selects the extension types of `capabilities` and `key_material`.
  Buffer key_material;
  std::string stream_id;
  std::string congestion_control;
  std::string packet_filter;
  std::optional<SrtGroup> group;

  // Skips unknown extensions.
  static std::optional<SrtHandshake> parse(Bytes body);
  Buffer encode(const SocketAddress& peer) const;
  void send(Network& network, const Route& route, uint32_t timestamp, uint32_t destination_id) const;

  bool operator==(const SrtHandshake&) const = default;
};

}  // namespace feedrelay
