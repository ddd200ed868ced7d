// The two ends of an SRT or RIST link, as direct calls of the libraries. The receiver dials the sender. Setup failures
// throw.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "core/base/address.h"
#include "core/base/bytes.h"

namespace feedrelay::bench {

inline constexpr const char* kPeerPassphrase = "benchmark passphrase";

struct PeerSettings {
  std::vector<SocketAddress> addresses;  // A sender listens on one. A receiver dials one per path.
  int latency_ms = 2500;
  // Repeats repairs as fast as the library allows, which lowers the delay that it needs and costs bytes.
  bool repairs_aggressively = false;
};

// Sends to every receiver that has dialled, without blocking.
using PeerSender = std::function<void(std::span<const Bytes> payloads)>;
// Passes on what is due from all paths, without blocking. A packet may come once per path.
using PeerReceiver = std::function<void(const std::function<void(Bytes payload)>& on_payload)>;

PeerSender open_srt_sender(const PeerSettings& settings);
PeerReceiver open_srt_receiver(const PeerSettings& settings);
PeerSender open_rist_sender(const PeerSettings& settings);
PeerReceiver open_rist_receiver(const PeerSettings& settings);

}  // namespace feedrelay::bench
