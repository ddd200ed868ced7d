#include "media/rist_simple_proxy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/random.h"
#include "media/rist_tunnel.h"
#include "runtime/udp_sender.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxFlowCount = 16;
constexpr size_t kMaxRouteCount = 8;
// librist's shortest session timeout.
constexpr Duration kSessionTimeout = 250ms;
// A sender repeats its RTCP every 100 ms.
constexpr Duration kIdleTimeout = 2s;
// A GRE header without optional fields, and the virtual ports 1971 and 1968, which are librist's defaults.
constexpr std::array<uint8_t, 8> kTunnelHeader{
    0, 0x08, kReducedOverheadProtocol >> 8, kReducedOverheadProtocol & 0xff, 0x07, 0xb3, 0x07, 0xb0};
constexpr size_t kMaxPacketBytes = 9000;
// Timestamps of one run step forward by more than the elapsed time if this process has stalled.
constexpr Duration kMaxForwardStep = 10min;

// An empty receiver report, and a source description with an empty CNAME (RFC 3550).
std::array<uint8_t, 20> build_source_description(uint32_t flow_id) {
  std::array<uint8_t, 20> packet{0x80, 201, 0, 1, 0, 0, 0, 0, 0x81, 202, 0, 2, 0, 0, 0, 0, 1};
  for (const size_t offset : {4, 12}) store_integer(&packet[offset], htonl(flow_id));
  return packet;
}

// Returns nothing if `bytes` carries neither RTP nor RTCP.
Bytes remove_tunnel_header(Bytes bytes) {
  if (bytes.size() < kTunnelHeader.size() || ntohs(load_integer<uint16_t>(&bytes[2])) != kReducedOverheadProtocol)
    return {};
  return bytes.subspan(std::min(bytes.size(), get_tunnel_header_size(bytes[0])));
}

// Keeps the lowest bit, which marks a retransmission.
void replace_flow_id(uint8_t* ssrc, uint32_t old_id, uint32_t new_id) {
  const uint32_t value = ntohl(load_integer<uint32_t>(ssrc));
  if ((value & ~1U) == old_id) store_integer(ssrc, htonl(new_id | (value & 1)));
}

}  // namespace

bool RistSimpleProxy::Flow::add_packet(Instant now, Bytes packet) {
  if (is_rist_rtcp(packet) || (packet[11] & 1) != 0) return false;
  const uint16_t next_sequence = ntohs(load_integer<uint16_t>(&packet[2]));
  const uint32_t next_timestamp = ntohl(load_integer<uint32_t>(&packet[4]));
  const auto sequence_step = static_cast<uint16_t>(next_sequence - std::exchange(sequence, next_sequence));
  const RtpRunHistory::Ticks timestamp_step(
      static_cast<int32_t>(next_timestamp - std::exchange(timestamp, next_timestamp)));
  const Instant previous_time = std::exchange(packet_time, now);
  // A slower route still brings the previous run for a moment.
  if (now < restart_time + kIdleTimeout) return false;
  if (!history.add_packet(sequence, timestamp, packet.subspan(kMinRistPacketBytes))) return true;
  return previous_time != kLongAgo && sequence_step > RtpRunHistory::kMaxContinuousStep &&
         (timestamp_step < -RtpRunHistory::kMaxSkew || timestamp_step > now - previous_time + kMaxForwardStep);
}

RistSimpleProxy::RistSimpleProxy(UdpSocket rtp_socket, UdpSocket rtcp_socket, const SocketAddress& library_address)
    : rtp_socket_(std::move(rtp_socket)),
      rtcp_socket_(std::move(rtcp_socket)),
      library_route_{.remote = library_address},
      rtp_watcher_(
          loop_, rtp_socket_.get_descriptor(),
          [this](Instant) { rtp_socket_.receive(std::bind_front(&RistSimpleProxy::forward_to_library, this)); }),
      rtcp_watcher_(
          loop_, rtcp_socket_.get_descriptor(),
          [this](Instant) { rtcp_socket_.receive(std::bind_front(&RistSimpleProxy::forward_to_library, this)); }),
      thread_([this] { loop_.run(); }) {}

void RistSimpleProxy::forward_to_library(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    const Bytes packet(datagram.body.data(), datagram.get_size());
    if (packet.size() < kMinRistPacketBytes || packet.size() > kMaxPacketBytes || packet[0] >> 6 != 2) {
      if (warning_limiter_.try_acquire())
        spdlog::warn("the packets of the RIST peer {} are not of this URL's profile", route.remote.to_string());
      continue;
    }
    const Result<Flow*> opened = open_flow(now, packet);
    if (!opened) {
      if (warning_limiter_.try_acquire())
        spdlog::warn("cannot receive from the RIST sender {}: {}", route.remote.to_string(), opened.error().message);
      continue;
    }
    Flow& flow = **opened;
    if (is_rist_rtcp(packet)) {
      std::erase_if(flow.rtcp_times, [&](const auto& entry) { return entry.second + kIdleTimeout < now; });
      if (flow.rtcp_times.size() < kMaxRouteCount || flow.rtcp_times.contains(route)) flow.rtcp_times[route] = now;
    }
    send_in_tunnel(flow, packet);
  }
}

void RistSimpleProxy::forward_to_sender(const Flow& flow) const {
  flow.loopback_socket.receive([&](Instant, const Route& source, std::span<const Datagram> datagrams) {
    if (source.remote != library_route_.remote) return;
    for (const Datagram& datagram : datagrams) {
      const Bytes packet = remove_tunnel_header({datagram.body.data(), datagram.get_size()});
      if (packet.empty()) continue;
      // Reports and repair requests name the flow in different fields.
      Buffer bytes(packet.begin(), packet.end());
      for (size_t offset = 4; offset + 4 <= bytes.size(); offset += 4)
        replace_flow_id(&bytes[offset], flow.library_flow_id, flow.sender_flow_id);
      const Datagram reply{bytes};
      for (const auto& [route, time] : flow.rtcp_times) send_until_error(rtcp_socket_, route, {&reply, 1});
    }
  });
}

// Returns the flow of `packet`, for which librist has a session.
Result<RistSimpleProxy::Flow*> RistSimpleProxy::open_flow(Instant now, Bytes packet) {
  const uint32_t flow_id = read_rist_flow_id(packet);
  // Stray datagrams displace no flow that is live.
  if (!flows_.contains(flow_id) && flows_.size() == kMaxFlowCount) {
    flows_.erase(std::ranges::min_element(flows_, {}, [&](const auto& entry) {
      return entry.second.datagram_time + kIdleTimeout < now ? 0 : entry.second.datagram_count;
    }));
  }
  const auto [entry, is_new] = flows_.try_emplace(flow_id);
  Flow& flow = entry->second;
  if (is_new) flow.sender_flow_id = flow.library_flow_id = flow_id;
  if (flow.add_packet(now, packet)) {
    flow.library_flow_id = static_cast<uint32_t>(Random::draw_system_seed() << 2) | 2;
    flow.restart_time = now;
    flow.history = {};
    flow.datagram_time = kLongAgo;
    flow.watcher.reset();
  }
  if (!flow.watcher) {
    Result<UdpSocket> socket = UdpSocket::open({library_route_.remote.ip, 0});
    if (!socket) return tl::unexpected(socket.error());
    flow.loopback_socket = std::move(*socket);
    flow.watcher.emplace(loop_, flow.loopback_socket.get_descriptor(),
                         [this, &flow](Instant) { forward_to_sender(flow); });
  }
  ++flow.datagram_count;
  // librist ignores data until one RTCP packet has created its peer, and another its flow.
  if (std::exchange(flow.datagram_time, now) + kSessionTimeout < now) {
    for (int count = 0; count < 2; ++count) send_in_tunnel(flow, build_source_description(flow.library_flow_id));
  }
  return &flow;
}

void RistSimpleProxy::send_in_tunnel(const Flow& flow, Bytes packet) {
  tunnel_packet_.assign(kTunnelHeader.begin(), kTunnelHeader.end());
  tunnel_packet_.insert(tunnel_packet_.end(), packet.begin(), packet.end());
  replace_flow_id(&tunnel_packet_[kTunnelHeader.size() + get_ssrc_offset(packet)], flow.sender_flow_id,
                  flow.library_flow_id);
  const Datagram datagram{tunnel_packet_};
  send_until_error(flow.loopback_socket, library_route_, {&datagram, 1});
}

}  // namespace feedrelay
