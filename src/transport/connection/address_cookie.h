// Stateless proof that a dialler receives datagrams at its source address.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "core/base/address.h"
#include "core/base/units.h"
#include "core/wire/connection_id.h"
#include "core/wire/packet.h"

namespace feedrelay {

// A cookie is SipHash-2-4 of the time period, the connection ID and the address, under a random key.
class CookieIssuer {
 public:
  // A cookie is valid for one to two periods.
  static constexpr Duration kPeriod = 10s;

  CookieIssuer();

  Block issue_cookie(Instant now, ConnectionId connection_id, const SocketAddress& address);
  bool verify_cookie(Instant now, ConnectionId connection_id, const SocketAddress& address, const Block& cookie);

 private:
  Block key_;
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context_;
};

}  // namespace feedrelay
