// RTP: no datagrams crash the parser or the reorder buffer, which neither invents packets nor lets time go back.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "base/error.h"
#include "media/rtp_reorder_buffer.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider provider(data, size);
  RtpReorderBuffer buffer(30ms);
  InputPackets output;
  size_t packet_count = 0;
  for (Instant now; provider.remaining_bytes() > 0; now += provider.ConsumeIntegral<uint8_t>() * 3ms) {
    const Buffer datagram = provider.ConsumeBytes<uint8_t>(provider.ConsumeIntegralInRange<size_t>(0, 100));
    if (const std::optional<RtpPacket> packet = RtpPacket::parse(datagram)) {
      buffer.add_packet(now, *packet, output);
      ++packet_count;
    }
    buffer.expire_holes(now, output);
    FEEDRELAY_CHECK(buffer.get_deadline() > now && output.size() <= packet_count);
  }
  FEEDRELAY_CHECK(std::is_sorted(output.begin(), output.end(), [](const InputPacket& left, const InputPacket& right) {
    return left.arrival_time < right.arrival_time;
  }));
  return 0;
}
