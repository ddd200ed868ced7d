#include "media/rist/rist_simple_proxy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "media/rist/rist_packet_validation.h"
#include "media/rist/rist_tunnel.h"
#include "platform/udp_sender.h"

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
constexpr uint8_t kReceiverReportType = 201;
constexpr uint8_t kSourceDescriptionType = 202;

// librist signs its reports with the sender's own SSRC. A sender that follows RFC 3550, section 8.2, as GStreamer does,
// takes that for a collision, and changes its SSRC after every report. This gives the reports another one.
Buffer replace_reporter_ssrc(Bytes compound_packet) {
  Buffer result(compound_packet.begin(), compound_packet.end());
  for (size_t offset = 0; offset + 8 <= result.size();
       offset += 4 + 4 * size_t{ntohs(load_integer<uint16_t>(&result[offset + 2]))}) {
    if (result[offset + 1] == kReceiverReportType || result[offset + 1] == kSourceDescriptionType)
      result[offset + 4] ^= 0x80;
  }
  return result;
}

}  // namespace

RistSimpleProxy::RistSimpleProxy(UdpSocket rtp_socket, UdpSocket rtcp_socket, RistReceiverPool& receivers)
    : rtp_socket_(std::move(rtp_socket)),
      rtcp_socket_(std::move(rtcp_socket)),
      receivers_(receivers),
      rtp_watcher_(
          loop_, rtp_socket_.get_descriptor(),
          [this](Instant) { rtp_socket_.receive(std::bind_front(&RistSimpleProxy::forward_to_library, this, false)); }),
      rtcp_watcher_(
          loop_, rtcp_socket_.get_descriptor(),
          [this](Instant) { rtcp_socket_.receive(std::bind_front(&RistSimpleProxy::forward_to_library, this, true)); }),
      thread_([this] { loop_.run(); }) {}

void RistSimpleProxy::forward_to_library(bool is_rtcp_port, Instant now, const Route& route,
                                         std::span<const Datagram> datagrams) {
  for (const Datagram& datagram : datagrams) {
    const Bytes packet(datagram.body.data(), datagram.get_size());
    if (!is_valid_rist_packet(packet)) {
      if (warning_limiter_.try_acquire())
        spdlog::warn("the packets of the RIST peer {} are malformed, or not of this URL's profile",
                     route.remote.to_string());
      continue;
    }
    // A report with a damaged SSRC starts no flow.
    if (is_rist_rtcp(packet) && !flows_.contains(read_rist_flow_id(packet)) && !find_described_flow_id(packet))
      continue;
    const Result<Flow*> opened = open_flow(now, packet);
    if (!opened) {
      if (warning_limiter_.try_acquire())
        spdlog::warn("cannot receive from the RIST sender {}: {}", route.remote.to_string(), opened.error().message);
      continue;
    }
    Flow& flow = **opened;
    if (is_rtcp_port && is_rist_rtcp(packet)) {
      std::erase_if(flow.rtcp_times, [&](const auto& entry) { return entry.second + kIdleTimeout < now; });
      if (flow.rtcp_times.size() < kMaxRouteCount || flow.rtcp_times.contains(route)) flow.rtcp_times[route] = now;
    }
    if (const auto destination = receivers_.route_packet(now, route, packet))
      send_to_receiver(now, flow, *destination, packet);
  }
}

void RistSimpleProxy::forward_to_sender(const Flow& flow) {
  flow.loopback_socket.receive([&](Instant, const Route& source, std::span<const Datagram> datagrams) {
    const auto is_source = [&](const auto& entry) { return entry.second.library_address == source.remote; };
    if (std::ranges::none_of(flow.sessions, is_source)) return;
    reply_count_ += datagrams.size();
    for (const Datagram& datagram : datagrams) {
      const Bytes packet = remove_tunnel_header({datagram.body.data(), datagram.get_size()});
      if (packet.empty()) continue;
      const Buffer report = replace_reporter_ssrc(packet);
      const Datagram reply{report};
      for (const auto& [route, time] : flow.rtcp_times) send_until_error(rtcp_socket_, route, {&reply, 1});
    }
  });
}

Result<RistSimpleProxy::Flow*> RistSimpleProxy::open_flow(Instant now, Bytes packet) {
  const uint32_t flow_id = read_rist_flow_id(packet);
  // Stray datagrams displace no flow that is live.
  if (!flows_.contains(flow_id) && flows_.size() == kMaxFlowCount) {
    flows_.erase(std::ranges::min_element(flows_, {}, [&](const auto& entry) {
      return entry.second.datagram_time + kIdleTimeout < now ? 0 : entry.second.datagram_count;
    }));
  }
  Flow& flow = flows_[flow_id];
  if (!flow.watcher) {
    Result<UdpSocket> socket = UdpSocket::open({receivers_.get_shared_address().ip, 0});
    if (!socket) return tl::unexpected(socket.error());
    flow.loopback_socket = std::move(*socket);
    flow.watcher.emplace(loop_, flow.loopback_socket.get_descriptor(),
                         [this, &flow](Instant) { forward_to_sender(flow); });
  }
  ++flow.datagram_count;
  flow.datagram_time = now;
  return &flow;
}

void RistSimpleProxy::send_to_receiver(Instant now, Flow& flow, const RistReceiverPool::Destination& destination,
                                       Bytes packet) {
  std::erase_if(flow.sessions, [&](const auto& entry) { return entry.second.datagram_time + kSessionTimeout < now; });
  if (flow.sessions.insert_or_assign(destination.receiver_number, Session{destination.address, now}).second) {
    for (size_t count = 0; count < kSessionStartPacketCount; ++count)
      send_in_tunnel(flow, destination.address, build_source_description(read_rist_flow_id(packet)));
  }
  send_in_tunnel(flow, destination.address, packet, destination.timestamp_mask);
}

void RistSimpleProxy::send_in_tunnel(const Flow& flow, const SocketAddress& address, Bytes packet,
                                     uint32_t timestamp_mask) {
  tunnel_packet_.assign(kTunnelHeader.begin(), kTunnelHeader.end());
  tunnel_packet_.insert(tunnel_packet_.end(), packet.begin(), packet.end());
  if (timestamp_mask != 0) tunnel_packet_ = apply_timestamp_mask(tunnel_packet_, timestamp_mask);
  const Datagram datagram{tunnel_packet_};
  send_until_error(flow.loopback_socket, {.remote = address}, {&datagram, 1});
}

}  // namespace feedrelay
