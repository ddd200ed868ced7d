// The joiner of media parts, which are not authenticated: no sequence of datagrams crashes it, and each datagram that
// it returns has consumed two well-formed parts.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/error.h"
#include "connection/media_parts.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider input(data, size);
  MediaPartJoiner joiner;
  uint64_t part_count = 0;
  uint64_t malformed_count = 0;
  uint64_t joined_count = 0;
  for (; input.remaining_bytes() > 0; ++part_count) {
    // Only the start of a part comes from the input, so that a short input holds many parts.
    Buffer bytes = input.ConsumeBytes<uint8_t>(12);
    // Endpoint passes on only datagrams that have a type and a tag.
    bytes.resize(input.ConsumeIntegralInRange<size_t>(1 + kTagBytes, 1500));
    const Datagram part = Datagram::from_bytes(bytes);
    joined_count += joiner.add_parts({&part, 1}, malformed_count).size();
  }
  FEEDRELAY_CHECK(2 * joined_count + malformed_count <= part_count);
  return 0;
}
