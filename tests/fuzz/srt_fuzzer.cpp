// SRT: no datagrams crash a listener, a caller or a sender. A listener never amplifies, and no feedback makes a sender
// transmit more than twice its stream.
#include <fuzzer/FuzzedDataProvider.h>

#include "transport/srt/srt_handshake.h"
#include "transport/srt/srt_stream_id.h"

namespace feedrelay {
namespace {

struct RecordingNetwork final : Network {
  void send(const Route& /*route*/, std::span<const Datagram> datagrams) override {
    for (const Datagram& datagram : datagrams) {
      byte_count += datagram.get_size();
      last_datagram.assign(datagram.body.begin(), datagram.body.end());
    }
  }

  size_t byte_count = 0;
  Buffer last_datagram;
};

const Route kRoute{.remote = SocketAddress::from_ipv4(0x7f000001, 9000)};

// Gives the handshake a valid cookie, and returns the terms of an accepted one.
std::optional<SrtConnectionTerms> run_listener(Buffer body) {
  RecordingNetwork network;
  SrtListener listener(network);
  SrtPacket packet{static_cast<uint32_t>(SrtControl::kHandshake)};
  const Buffer induction = SrtHandshake{}.encode({});
  packet.body = induction;
  listener.receive({}, kRoute, packet);
  constexpr size_t kCookieOffset = 28;
  if (body.size() >= kCookieOffset + 4)
    std::copy_n(&network.last_datagram[kSrtHeaderBytes + kCookieOffset], 4, &body[kCookieOffset]);
  network.byte_count = 0;
  packet.body = body;
  const std::optional<SrtRequest> request = listener.receive({}, kRoute, packet);
  FEEDRELAY_CHECK(network.byte_count <= kSrtHeaderBytes + body.size());
  if (!request) return std::nullopt;
  parse_stream_id(request->handshake.stream_id);
  SrtConnectionTerms terms = request->create_terms(request->get_latency(), {}, std::nullopt);
  request->send_acceptance({}, network, terms, 1);
  return terms;
}

}  // namespace
}  // namespace feedrelay

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  FuzzedDataProvider provider(data, size);
  const Buffer handshake = provider.ConsumeBytes<uint8_t>(provider.ConsumeIntegralInRange<size_t>(0, 700));
  const SrtConnectionTerms terms =
      run_listener(handshake).value_or(SrtConnectionTerms{.route = kRoute, .latency = 120ms});
  RecordingNetwork network;
  SrtCaller caller({}, {kRoute}, network);
  SrtSender sender({}, terms, network);
  const bool is_member = provider.ConsumeBool();
  const auto payload = std::make_shared<const Buffer>(provider.ConsumeIntegralInRange<size_t>(0, kMaxPayloadBytes));
  uint32_t sequence = terms.initial_sequence;
  uint64_t poll_count = 0;
  for (Instant now; provider.remaining_bytes() > 0; now += provider.ConsumeIntegral<uint8_t>() * 1ms, ++poll_count) {
    for (int count = provider.ConsumeIntegralInRange(0, 20); count > 0; --count) {
      sequence += provider.ConsumeIntegralInRange<uint32_t>(0, 3);
      sender.add_payload(now, now + 300ms, payload,
                         is_member ? std::optional(SrtGroupPosition{sequence, now.time_since_epoch()}) : std::nullopt);
    }
    const SrtControl type = provider.PickValueInArray(
        {SrtControl::kAck, SrtControl::kLossReport, SrtControl::kHandshake, SrtControl::kKeyResponse});
    const Buffer body = provider.ConsumeBytes<uint8_t>(provider.ConsumeIntegralInRange<size_t>(0, 120));
    const SrtPacket packet{.type_word = static_cast<uint32_t>(type), .body = body};
    caller.receive(now, packet);
    caller.poll(now);
    sender.receive(now, 0s, packet);
    sender.poll(now);
    FEEDRELAY_CHECK(sender.get_deadline() >= now);
  }
  const SrtSendCounters& counters = sender.get_counters();
  FEEDRELAY_CHECK(counters.retransmitted_packets <= counters.sent_packets + 32 + 2 * poll_count);
  return 0;
}
