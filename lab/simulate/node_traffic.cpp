#include "lab/simulate/node_traffic.h"

#include <algorithm>

#include "lab/simulate/cpu_model.h"

namespace feedrelay::lab {
namespace {

// The addresses of a machine share their first 24 bits.
uint32_t get_machine_key(const SocketAddress& address) {
  return __builtin_bswap32(load_integer<uint32_t>(&address.ip[12])) >> 8;
}

}  // namespace

void NodeTraffic::merge_maxima(const NodeTraffic& other) {
  for (const auto field : {&NodeTraffic::control_datagrams, &NodeTraffic::control_bytes, &NodeTraffic::control_peers,
                           &NodeTraffic::media_bytes, &NodeTraffic::media_peers})
    this->*field = std::max(this->*field, other.*field);
}

void NodeTrafficMeter::record_sent(Duration now, const SocketAddress& peer, std::span<const Datagram> datagrams) {
  record_datagrams(now, peer, datagrams, true);
}

void NodeTrafficMeter::record_received(Duration now, const SocketAddress& peer, std::span<const Datagram> datagrams) {
  record_datagrams(now, peer, datagrams, false);
}

void NodeTrafficMeter::record_datagrams(Duration now, const SocketAddress& peer, std::span<const Datagram> datagrams,
                                        bool is_sent) {
  if (now < 0s) return;
  if (now >= interval_end_) {
    peak_.merge_maxima(std::exchange(current_, {}));
    control_peers_.clear();
    media_peers_.clear();
    interval_end_ = now - now % kInterval + kInterval;
  }
  const NodeTraffic previous = current_;
  for (const Datagram& datagram : datagrams) {
    if (!is_media(datagram)) {
      ++control_datagram_count_;
      ++current_.control_datagrams;
      current_.control_bytes += datagram.get_size();
    } else if (is_sent) {
      current_.media_bytes += datagram.get_size();
    }
  }
  if (current_.control_datagrams > previous.control_datagrams) control_peers_.insert(get_machine_key(peer));
  if (current_.media_bytes > previous.media_bytes) media_peers_.insert(get_machine_key(peer));
  current_.control_peers = control_peers_.size();
  current_.media_peers = media_peers_.size();
}

NodeTraffic NodeTrafficMeter::get_peak() const {
  NodeTraffic peak = peak_;
  peak.merge_maxima(current_);
  return peak;
}

}  // namespace feedrelay::lab
