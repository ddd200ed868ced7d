#include "core/wire/handshake_datagram.h"

#include <algorithm>

#include "core/base/error.h"

namespace feedrelay {
namespace {

constexpr size_t kPathIndexOffset = 10;
constexpr size_t kPathCountOffset = 11;
constexpr size_t kFlightOffset = 12;
constexpr size_t kFragmentIndexOffset = 13;
constexpr size_t kFragmentCountOffset = 14;
constexpr size_t kSessionIdOffset = 15;
constexpr size_t kCookieOffset = 19;
constexpr size_t kFragmentSizeOffset = 35;
// In the byte at kFlightOffset.
constexpr uint8_t kBusyFlag = 0x80;

uint8_t get_type_byte(Flight flight) {
  return static_cast<uint8_t>(flight == Flight::kCookie ? DatagramType::kCookie : DatagramType::kHandshake);
}

bool is_valid_header(const HandshakeHeader& header) {
  const bool is_from_dialler = header.flight == Flight::kClientHello || header.flight == Flight::kClientFinished;
  return header.flight <= Flight::kAlert && is_from_dialler != is_dialler_id(header.connection_id) &&
         (!header.is_busy || header.flight == Flight::kCookie) && header.path_index < header.path_count &&
         header.fragment_index < header.fragment_count &&
         header.fragment_count <= (header.flight <= Flight::kClientHello ? 1 : kMaxFragmentCount);
}

Buffer encode_datagram(const HandshakeHeader& header, Bytes fragment) {
  const size_t padded_size = header.is_small ? kMinPathDatagramBytes : kMaxHandshakeDatagramBytes;
  Buffer bytes(header.flight == Flight::kClientHello ? padded_size : kHandshakeHeaderBytes + fragment.size());
  bytes[0] = get_type_byte(header.flight);
  bytes[kWorkerByteOffset] = header.worker_index;
  store_integer(&bytes[kConnectionIdOffset], header.connection_id);
  bytes[kPathIndexOffset] = header.path_index;
  bytes[kPathCountOffset] = header.path_count;
  bytes[kFlightOffset] = static_cast<uint8_t>(header.flight) | (header.is_busy ? kBusyFlag : 0);
  bytes[kFragmentIndexOffset] = header.fragment_index;
  bytes[kFragmentCountOffset] = header.fragment_count;
  store_integer(&bytes[kSessionIdOffset], header.session_id);
  store_integer(&bytes[kCookieOffset], header.cookie);
  store_integer(&bytes[kFragmentSizeOffset], static_cast<uint16_t>(fragment.size()));
  std::copy(fragment.begin(), fragment.end(), bytes.begin() + kHandshakeHeaderBytes);
  return bytes;
}

}  // namespace

std::optional<HandshakeDatagram> HandshakeDatagram::parse(const Datagram& datagram) {
  const size_t size = datagram.get_size();
  if (datagram.tag == nullptr || size < kHandshakeHeaderBytes || size > kMaxHandshakeDatagramBytes) return std::nullopt;
  std::array<uint8_t, kMaxHandshakeDatagramBytes> bytes;
  std::copy_n(datagram.tag, kTagBytes, std::copy(datagram.body.begin(), datagram.body.end(), bytes.begin()));

  const Flight flight{static_cast<uint8_t>(bytes[kFlightOffset] & ~kBusyFlag)};
  const HandshakeHeader header{.worker_index = bytes[kWorkerByteOffset],
                               .connection_id = load_integer<ConnectionId>(&bytes[kConnectionIdOffset]),
                               .path_index = bytes[kPathIndexOffset],
                               .path_count = bytes[kPathCountOffset],
                               .flight = flight,
                               .fragment_index = bytes[kFragmentIndexOffset],
                               .fragment_count = bytes[kFragmentCountOffset],
                               .session_id = load_integer<uint32_t>(&bytes[kSessionIdOffset]),
                               .cookie = load_integer<Block>(&bytes[kCookieOffset]),
                               .is_small = flight == Flight::kClientHello && size == kMinPathDatagramBytes,
                               .is_busy = (bytes[kFlightOffset] & kBusyFlag) != 0};
  if (!is_valid_header(header) || bytes[0] != get_type_byte(header.flight)) return std::nullopt;
  if (header.flight == Flight::kClientHello && !header.is_small && size != kMaxHandshakeDatagramBytes)
    return std::nullopt;
  const size_t fragment_size = load_integer<uint16_t>(&bytes[kFragmentSizeOffset]);
  if (fragment_size > size - kHandshakeHeaderBytes) return std::nullopt;
  if ((fragment_size == 0) != (header.flight == Flight::kCookie)) return std::nullopt;
  const uint8_t* fragment = bytes.data() + kHandshakeHeaderBytes;
  return HandshakeDatagram{header, Buffer(fragment, fragment + fragment_size)};
}

void send_flight(Network& network, const Route& route, HandshakeHeader header, Bytes flight, size_t copy_count) {
  FEEDRELAY_CHECK(flight.size() <= kMaxFlightBytes);
  std::vector<Buffer> encoded;
  const size_t fragment_bytes = header.is_small ? kSmallFragmentBytes : kMaxFragmentBytes;
  header.fragment_count = static_cast<uint8_t>(flight.empty() ? 1 : (flight.size() - 1) / fragment_bytes + 1);
  for (header.fragment_index = 0; header.fragment_index < header.fragment_count; ++header.fragment_index) {
    const Bytes fragment = flight.first(std::min(flight.size(), fragment_bytes));
    encoded.push_back(encode_datagram(header, fragment));
    flight = flight.subspan(fragment.size());
  }
  std::vector<Datagram> datagrams;
  datagrams.reserve(copy_count * encoded.size());
  for (size_t index = 0; index < copy_count * encoded.size(); ++index) {
    datagrams.push_back(Datagram::from_bytes(encoded[index % encoded.size()]));
  }
  network.send(route, datagrams);
}

std::optional<Buffer> FlightAssembler::add_fragment(const HandshakeDatagram& datagram) {
  const HandshakeHeader& header = datagram.header;
  if (header.flight != flight_ || header.session_id != session_id_ || header.fragment_count != fragments_.size()) {
    flight_ = header.flight;
    session_id_ = header.session_id;
    fragments_.assign(header.fragment_count, {});
  }
  fragments_[header.fragment_index] = datagram.fragment;
  if (std::any_of(fragments_.begin(), fragments_.end(), [](const Buffer& fragment) { return fragment.empty(); })) {
    return std::nullopt;
  }
  Buffer flight;
  for (const Buffer& fragment : fragments_) flight.insert(flight.end(), fragment.begin(), fragment.end());
  fragments_.clear();
  return flight;
}

}  // namespace feedrelay
