// Recognizes a restarted sender in the datagrams of RIST's main profile (VSF TR-06-2) from one address.
//
// librist discards all that it holds of a flow when the flow's address brings another one. So a proxy gives each run
// of a sender an address of its own.
#pragma once

#include <optional>

#include "core/wire/datagram.h"

namespace feedrelay {

class RistRestartDetector {
 public:
  // `datagram` is from UdpSocket::receive. Returns true if it is the first of a new run.
  bool add_datagram(const Datagram& datagram);

 private:
  bool add_encrypted_datagram(uint32_t nonce, uint32_t sequence);

  std::optional<uint32_t> flow_id_;
  std::optional<uint32_t> nonce_;
  std::optional<uint32_t> previous_nonce_;
  uint32_t sequence_ = 0;
};

}  // namespace feedrelay
