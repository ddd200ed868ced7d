// MPEG-TS inspection: no stream crashes it, and every datagram comes out unchanged, in order.
#include <fuzzer/FuzzedDataProvider.h>

#include "core/base/error.h"
#include "core/wire/packet.h"
#include "media/file/stream_pacer.h"
#include "media/mpegts/keyframe_marker.h"
#include "media/mpegts/ts_checker.h"
#include "media/switching/input_switcher.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

// Mutation alone finds neither the sync bytes nor a table's CRC, so most datagrams are built around the fuzzer's bytes.
Buffer create_datagram(FuzzedDataProvider& provider) {
  const auto kind = provider.ConsumeIntegralInRange(0, 5);
  Buffer bytes = provider.ConsumeBytes<uint8_t>(provider.ConsumeIntegralInRange<size_t>(0, 800));
  if (kind == 0) return concatenate({build_pat(), build_pmt(provider.ConsumeIntegral<uint8_t>())});
  if (kind == 1) return build_ts_unit(kVideoPid, bytes);
  if (kind == 2) return build_ts_packet({.pid = kVideoPid, .pcr = provider.ConsumeIntegral<uint32_t>()});
  if (kind == 3 && bytes.size() >= PSI_HEADER_SIZE_SYNTAX1 + PSI_CRC_SIZE) {
    psi_set_length(bytes.data(), static_cast<uint16_t>(bytes.size() - PSI_HEADER_SIZE));
    return finish_section(provider.ConsumeBool() ? kPatPid : kPmtPid, bytes, 176);
  }
  for (size_t offset = 0; kind == 4 && offset < bytes.size(); offset += kTsPacketBytes) bytes[offset] = kTsSyncByte;
  return bytes;
}

void check_payloads(const InputPackets& packets, const std::vector<Buffer>& payloads) {
  FEEDRELAY_CHECK(packets.size() == payloads.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    FEEDRELAY_CHECK(packets[index].payload == payloads[index]);
    FEEDRELAY_CHECK(index == 0 || packets[index].arrival_time >= packets[index - 1].arrival_time);
  }
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider provider(data, size);
  KeyframeMarker marker;
  StreamPacer pacer(DataRate::from_mbps(10));
  TsChecker checker;
  std::array<InputHealth, 2> healths;
  InputSwitcher switcher(healths, ReturnMode::kAuto);
  InputPackets aired_packets;
  InputPackets marked_packets;
  InputPackets paced_packets;
  std::vector<Buffer> payloads;
  Instant now;
  while (provider.remaining_bytes() > 0) {
    Buffer payload = create_datagram(provider);
    now += provider.ConsumeIntegral<uint8_t>() * 10ms;
    if (payload.empty()) continue;
    payloads.push_back(payload);
    checker.add_datagram(now, payload);
    const size_t input_index = provider.ConsumeBool() ? 1 : 0;
    healths[input_index].add_packet({now, payload});
    switcher.add_packet(now, input_index, {now, payload});
    for (InputHealth& health : healths) health.poll(now, get_input_timeout(2500ms));
    FEEDRELAY_CHECK(switcher.take_packets(now, 2500ms, false, aired_packets) > now);
    if (const std::optional<TsLayout> layout = TsLayout::find(payload))
      FEEDRELAY_CHECK(layout->get_last_boundary(kMaxPayloadBytes) <= kMaxPayloadBytes);
    marker.add_packet({now, payload});
    FEEDRELAY_CHECK(marker.take_packets(now, 100ms, marked_packets) > now);
    pacer.add_chunk(now, std::move(payload), paced_packets);
  }
  marker.take_packets(now, {}, marked_packets);
  pacer.flush(now, paced_packets);
  FEEDRELAY_CHECK(std::ranges::is_sorted(aired_packets, {}, &InputPacket::arrival_time));
  check_payloads(marked_packets, payloads);
  check_payloads(paced_packets, payloads);
  return 0;
}
