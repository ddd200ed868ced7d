// The joiner of datagram parts, which are not authenticated: no sequence of datagrams crashes it, and each datagram
// that it returns has the size that its parts state.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/error.h"
#include "transport/connection/datagram_parts.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider input(data, size);
  PartJoiner joiner;
  while (input.remaining_bytes() > 0) {
    // Only the start of a part comes from the input, so that a short input holds many parts.
    Buffer bytes = input.ConsumeBytes<uint8_t>(18);
    // Endpoint passes on only datagrams that have a type and a tag.
    bytes.resize(input.ConsumeIntegralInRange<size_t>(1 + kTagBytes, 1500));
    const Datagram part = Datagram::from_bytes(bytes);
    if (!read_part_connection(part)) continue;
    const std::optional<Buffer> whole = joiner.add_part(part);
    FEEDRELAY_CHECK(!whole || whole->size() == load_integer<uint16_t>(&bytes[12]));
  }
  return 0;
}
