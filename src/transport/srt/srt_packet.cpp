#include "transport/srt/srt_packet.h"

#include <endian.h>

namespace feedrelay {
namespace {

constexpr size_t kHandshakeBytes = 48;

enum class Extension : uint8_t {
  kCapabilitiesRequest = 1,
  kCapabilitiesResponse,
  kKeyRequest,
  kKeyResponse,
  kStreamId,
  kCongestionControl,
  kPacketFilter,
  kGroup,
};

// The flags of a conclusion's extension field.
constexpr uint32_t kHasCapabilities = 1;
constexpr uint32_t kHasKeyMaterial = 2;
constexpr uint32_t kHasConfiguration = 4;

// Texts and addresses are sent as little-endian words.
void reverse_words(MutableBytes bytes) {
  for (size_t offset = 0; offset + 4 <= bytes.size(); offset += 4) std::ranges::reverse(bytes.subspan(offset, 4));
}

std::string parse_text(Bytes content) {
  Buffer bytes(content.begin(), content.end());
  reverse_words(bytes);
  return {bytes.begin(), std::ranges::find(bytes, 0)};
}

void append_words(Buffer& output, std::initializer_list<uint32_t> words) {
  for (const uint32_t word : words) {
    output.resize(output.size() + 4);
    store_big_endian(&output[output.size() - 4], word);
  }
}

uint32_t make_extension_header(Extension type, size_t content_bytes) {
  return static_cast<uint32_t>(static_cast<size_t>(type) << 16 | content_bytes / 4);
}

void append_extension(Buffer& output, Extension type, Bytes content) {
  if (content.empty()) return;
  append_words(output, {make_extension_header(type, content.size())});
  output.insert(output.end(), content.begin(), content.end());
}

void append_text(Buffer& output, Extension type, const std::string& text) {
  Buffer bytes(text.begin(), text.end());
  bytes.resize((text.size() + 3) / 4 * 4);
  reverse_words(bytes);
  append_extension(output, type, bytes);
}

// Returns false if `content` is malformed.
bool parse_extension(Extension type, Bytes content, SrtHandshake& handshake) {
  const auto get_word = [&](size_t index) { return load_big_endian(&content[4 * index]); };
  switch (type) {
    case Extension::kCapabilitiesRequest:
    case Extension::kCapabilitiesResponse:
      if (content.size() < 12) return false;
      handshake.is_response = type == Extension::kCapabilitiesResponse;
      handshake.capabilities = {get_word(0), get_word(1), static_cast<uint16_t>(get_word(2) >> 16),
                                static_cast<uint16_t>(get_word(2))};
      return true;
    case Extension::kKeyRequest:
    case Extension::kKeyResponse:
      handshake.key_material.assign(content.begin(), content.end());
      return true;
    case Extension::kStreamId:
      handshake.stream_id = parse_text(content);
      return content.size() <= kSrtMaxStreamIdBytes;
    case Extension::kCongestionControl:
      handshake.congestion_control = parse_text(content);
      return true;
    case Extension::kPacketFilter:
      handshake.packet_filter = parse_text(content);
      return true;
    case Extension::kGroup:
      if (content.size() < 8) return false;
      handshake.group = {get_word(0), content[4], static_cast<uint16_t>(get_word(1))};
      return true;
  }
  return true;
}

}  // namespace

uint32_t load_big_endian(const uint8_t* source) { return be32toh(load_integer<uint32_t>(source)); }
void store_big_endian(uint8_t* destination, uint32_t value) { store_integer<uint32_t>(destination, htobe32(value)); }

std::optional<SrtPacket> SrtPacket::parse(Bytes bytes) {
  if (bytes.size() < kSrtHeaderBytes || bytes.size() > kSrtMaxMssBytes) return std::nullopt;
  return SrtPacket{load_big_endian(bytes.data()), load_big_endian(&bytes[4]), load_big_endian(&bytes[8]),
                   load_big_endian(&bytes[12]), bytes.subspan(kSrtHeaderBytes)};
}

void SrtPacket::write_header(uint8_t* output) const {
  store_big_endian(output, type_word);
  store_big_endian(output + 4, info_word);
  store_big_endian(output + 8, timestamp);
  store_big_endian(output + 12, destination_id);
}

void SrtPacket::send(Network& network, const Route& route) const {
  FEEDRELAY_CHECK(body.size() <= kSrtMaxMssBytes);
  std::array<uint8_t, kSrtHeaderBytes + kSrtMaxMssBytes> bytes;
  write_header(bytes.data());
  std::ranges::copy(body, &bytes[kSrtHeaderBytes]);
  const Datagram datagram{Bytes(bytes).first(kSrtHeaderBytes + body.size())};
  network.send(route, {&datagram, 1});
}

std::optional<SrtHandshake> SrtHandshake::parse(Bytes body) {
  if (body.size() < kHandshakeBytes) return std::nullopt;
  const auto get_word = [&](size_t index) { return load_big_endian(&body[4 * index]); };
  SrtHandshake handshake{get_word(0),
                         static_cast<uint16_t>(get_word(1)),
                         get_word(2) & kSrtSequenceMask,
                         get_word(3),
                         get_word(4),
                         get_word(5),
                         get_word(6),
                         get_word(7)};
  if (handshake.type != kConclusion) return handshake;
  handshake.extension_field = 0;
  for (Bytes rest = body.subspan(kHandshakeBytes); rest.size() >= 4;) {
    const uint32_t header = load_big_endian(rest.data());
    const size_t content_bytes = size_t{4} * (header & 0xffff);
    if (content_bytes > rest.size() - 4) return std::nullopt;
    if (rest[0] == 0 && !parse_extension(Extension{rest[1]}, rest.subspan(4, content_bytes), handshake))
      return std::nullopt;
    rest = rest.subspan(4 + content_bytes);
  }
  return handshake;
}

Buffer SrtHandshake::encode(const SocketAddress& peer) const {
  const bool has_configuration = !stream_id.empty() || !congestion_control.empty() || !packet_filter.empty() || group;
  const uint32_t flags = (capabilities ? kHasCapabilities : 0) | (key_material.empty() ? 0 : kHasKeyMaterial) |
                         (has_configuration ? kHasConfiguration : 0);
  Buffer output;
  append_words(output, {version, type == kConclusion ? flags : extension_field, initial_sequence, mss_bytes,
                        flow_window, type, socket_id, cookie});
  Block address{};
  std::copy(peer.ip.begin() + (peer.is_ipv4() ? 12 : 0), peer.ip.end(), address.begin());
  reverse_words(address);
  output.insert(output.end(), address.begin(), address.end());
  if (type != kConclusion) return output;

  if (capabilities) {
    append_words(output, {make_extension_header(
                              is_response ? Extension::kCapabilitiesResponse : Extension::kCapabilitiesRequest, 12),
                          capabilities->version, capabilities->flags,
                          uint32_t{capabilities->receive_latency_ms} << 16 | capabilities->send_latency_ms});
  }
  append_text(output, Extension::kStreamId, stream_id);
  append_text(output, Extension::kCongestionControl, congestion_control);
  append_text(output, Extension::kPacketFilter, packet_filter);
  if (group)
    append_words(output,
                 {make_extension_header(Extension::kGroup, 8), group->id, uint32_t{group->type} << 24 | group->weight});
  append_extension(output, is_response ? Extension::kKeyResponse : Extension::kKeyRequest, key_material);
  return output;
}

void SrtHandshake::send(Network& network, const Route& route, uint32_t timestamp, uint32_t destination_id) const {
  SrtPacket{static_cast<uint32_t>(SrtControl::kHandshake), 0, timestamp, destination_id, encode(route.remote)}.send(
      network, route);
}

}  // namespace feedrelay
