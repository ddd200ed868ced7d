// Passes packets to an archive as its relay does.
#pragma once

#include "core/wire/media_key.h"
#include "roles/relay/relay.h"

namespace feedrelay {

inline void send_to_tap(FeedTap& tap, const std::string& feed, const PacketHeader& header, Bytes payload) {
  static const MediaKey kKey = MediaKey::generate();
  PacketList packets;
  packets.add_sealed(header, payload, kKey);
  tap.on_packets({}, feed, packets.get_packets(), kKey);
}

}  // namespace feedrelay
