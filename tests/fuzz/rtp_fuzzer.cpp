// RTP: no datagrams crash the parser or the reorder buffers and merger of two legs, which neither invent packets nor
// let time go back.
#include <fuzzer/FuzzedDataProvider.h>

#include <algorithm>

#include "core/base/error.h"
#include "media/rtp/rtp_reorder_buffer.h"
#include "media/switching/rtp_merger.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider provider(data, size);
  const auto is_earlier = [](const InputPacket& left, const InputPacket& right) {
    return left.arrival_time < right.arrival_time;
  };
  std::array buffers{RtpReorderBuffer(30ms), RtpReorderBuffer(30ms)};
  std::array<InputPackets, 2> legs;
  RtpMerger merger;
  InputPackets merged;
  size_t packet_count = 0;
  for (Instant now; provider.remaining_bytes() > 0; now += provider.ConsumeIntegral<uint8_t>() * 3ms) {
    const Buffer datagram = provider.ConsumeBytes<uint8_t>(provider.ConsumeIntegralInRange<size_t>(0, 100));
    const std::optional<RtpPacket> packet = RtpPacket::parse(datagram);
    packet_count += packet ? 1 : 0;
    for (size_t leg_index = 0; leg_index < legs.size(); ++leg_index) {
      InputPackets& leg = legs[leg_index];
      size_t index = leg.size();
      if (packet && !provider.ConsumeBool()) buffers[leg_index].add_packet(now, *packet, leg);
      buffers[leg_index].expire_holes(now, leg);
      FEEDRELAY_CHECK(buffers[leg_index].get_deadline() > now && leg.size() <= packet_count);
      for (; index < leg.size(); ++index) merger.add_packet(now, leg_index, leg[index]);
    }
    FEEDRELAY_CHECK(merger.take_packets(now, 2500ms, false, merged) > now);
  }
  FEEDRELAY_CHECK(merged.size() <= legs[0].size() + legs[1].size());
  for (const InputPackets& packets : {legs[0], legs[1], merged})
    FEEDRELAY_CHECK(std::is_sorted(packets.begin(), packets.end(), is_earlier));
  return 0;
}
