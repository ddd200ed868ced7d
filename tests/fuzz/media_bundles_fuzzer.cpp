// The parser of media bundles, which are not authenticated: it returns only datagrams that lie within its input.
#include "core/base/error.h"
#include "transport/connection/media_bundles.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  const Datagram bundle = Datagram::from_bytes({data, size});
  std::vector<Datagram> storage;
  for (const Datagram& member : unbundle_datagrams({&bundle, 1}, storage))
    FEEDRELAY_CHECK(member.body.data() >= data && member.body.data() + member.get_size() <= data + size);
  return 0;
}
