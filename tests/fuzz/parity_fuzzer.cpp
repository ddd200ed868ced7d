// Parity rows: no mix of rows and packets crashes the decoder, or makes it return a row.
#include "core/base/error.h"
#include "core/wire/codec.h"
#include "core/wire/datagram.h"
#include "transport/link/parity.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  PacketRing ring;
  ParityDecoder decoder;
  for (MessageReader reader(Bytes{data, size}); !reader.get_remaining().empty();) {
    uint8_t flags = 0;
    uint8_t sequence = 0;
    Buffer payload;
    reader(flags, sequence, payload);
    Buffer body(kMediaHeaderBytes);
    body[0] = static_cast<uint8_t>(DatagramType::kMedia);
    body[kMediaFlagsOffset] = flags;
    body[kMediaSequenceOffset] = sequence;
    body.insert(body.end(), payload.begin(), payload.end());
    const PacketRef packet = Packet::parse(body);
    if (!packet) continue;
    if (is_parity(*packet)) {
      decoder.add_row(*packet, ring);
    } else {
      ring.insert(*packet);
    }
    for (const PacketRef& restored : decoder.restore_packets(EpochId{}, ring, {}))
      FEEDRELAY_CHECK(!is_parity(*restored));
  }
  return 0;
}
