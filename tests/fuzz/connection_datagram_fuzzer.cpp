// The parsers of control and handshake datagrams: no input crashes them, and none opens without the key.
#include "core/base/error.h"
#include "core/wire/block_cipher.h"
#include "core/wire/control_datagram.h"
#include "core/wire/handshake_datagram.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  const Datagram datagram = Datagram::from_bytes({data, size});
  if (const auto header = ControlHeader::parse(datagram)) {
    Buffer plaintext(size - kControlHeaderBytes - kTagBytes);
    // libFuzzer observes comparisons, so under a fixed secret it would learn the expected tag.
    FEEDRELAY_CHECK(ControlCipher(generate_secret_block()).open(*header, datagram, plaintext.data()).empty());
  }
  if (const auto handshake = HandshakeDatagram::parse(datagram)) {
    const std::optional<Buffer> flight = FlightAssembler().add_fragment(*handshake);
    FEEDRELAY_CHECK(!flight || *flight == handshake->fragment);
  }
  return 0;
}
