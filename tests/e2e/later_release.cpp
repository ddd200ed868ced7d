// Linked into a copy of feedrelay with --wrap, it makes that behave like a later release of the same protocol version:
// another release name and capability, a field appended to each message, and messages of unknown types.
#include <array>

#include "core/security/software_version.h"
#include "core/wire/control_datagram.h"
#include "transport/bulk/bulk_frames.h"
#include "transport/connection/connection.h"

namespace feedrelay {

Datagram seal_real(ControlCipher* cipher, const ControlHeader& header, Bytes plaintext,
                   uint8_t* output) asm("__real_" SEAL_SYMBOL);
Datagram seal_wrapped(ControlCipher* cipher, const ControlHeader& header, Bytes plaintext,
                      uint8_t* output) asm("__wrap_" SEAL_SYMBOL);
const SoftwareVersion& get_wrapped_version() asm("__wrap_" VERSION_SYMBOL);

Datagram seal_wrapped(ControlCipher* cipher, const ControlHeader& header, Bytes plaintext, uint8_t* output) {
  constexpr uint64_t kUnknownMessageInterval = 50;
  constexpr std::array<uint8_t, 6> kUnknownTypes{0x1e, 0x3e, 0x5f, 0x67, 0x7f, 0xf0};  // One in each range.
  constexpr std::array<uint8_t, 4> kField{3, 'n', 'e', 'w'};
  // A resumption token has no connection.
  if (header.is_frame || header.connection_id == ConnectionId{}) return seal_real(cipher, header, plaintext, output);
  Buffer message(plaintext.begin(), plaintext.end());
  if (header.counter % kUnknownMessageInterval == kUnknownMessageInterval - 1) {
    message.front() = kUnknownTypes[header.counter / kUnknownMessageInterval % kUnknownTypes.size()];
  } else if (!BulkFrame::decode(plaintext) && message.size() + kField.size() <= kMaxMessageBytes) {
    message.insert(message.end(), kField.begin(), kField.end());
  }
  return seal_real(cipher, header, message, output);
}

const SoftwareVersion& get_wrapped_version() {
  static const SoftwareVersion kVersion{"99.0.0", Capabilities{1} << 63};
  return kVersion;
}

}  // namespace feedrelay
