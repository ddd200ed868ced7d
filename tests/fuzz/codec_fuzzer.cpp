// The message codec: no input crashes the reader, and an accepted message survives another round trip.
#include "tests/support/sample_message.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  if (const auto message = decode_message<SampleMessage>({data, size})) {
    FEEDRELAY_CHECK(decode_message<SampleMessage>(encode_message(*message)) == message);
  }
  return 0;
}
