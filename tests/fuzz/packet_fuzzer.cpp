// Packet::parse: no body crashes it, and an accepted packet keeps its bytes and can be decrypted.
#include <algorithm>

#include "core/base/error.h"
#include "core/wire/media_key.h"
#include "core/wire/packet.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  if (const PacketRef packet = Packet::parse({data, size})) {
    const Bytes body = packet->get_body();
    FEEDRELAY_CHECK(std::equal(body.begin(), body.end(), data, data + size));
    Buffer payload(kMaxPayloadBytes);
    FEEDRELAY_CHECK(packet->decrypt(MediaKey{}, payload).size() == size - kMediaHeaderBytes);
  }
  return 0;
}
