#include "transport/connection/address_cookie.h"

#include <openssl/evp.h>

#include "core/wire/block_cipher.h"

namespace feedrelay {
namespace {

EVP_MAC_CTX* create_siphash_context() {
  static EVP_MAC* const siphash = EVP_MAC_fetch(nullptr, "SIPHASH", nullptr);
  FEEDRELAY_CHECK(siphash != nullptr);
  return EVP_MAC_CTX_new(siphash);
}

}  // namespace

CookieIssuer::CookieIssuer() : key_(generate_secret_block()), context_(create_siphash_context(), EVP_MAC_CTX_free) {}

Block CookieIssuer::issue_cookie(Instant now, ConnectionId connection_id, const SocketAddress& address) {
  std::array<uint8_t, 34> input;
  store_integer<int64_t>(input.data(), (now - kLongAgo) / kPeriod);
  store_integer(&input[8], connection_id);
  store_integer(&input[16], address.ip);
  store_integer(&input[32], address.port);
  Block cookie;
  size_t cookie_size = 0;
  FEEDRELAY_CHECK(EVP_MAC_init(context_.get(), key_.data(), key_.size(), nullptr) == 1 &&
                  EVP_MAC_update(context_.get(), input.data(), input.size()) == 1 &&
                  EVP_MAC_final(context_.get(), cookie.data(), &cookie_size, cookie.size()) == 1 &&
                  cookie_size == cookie.size());
  return cookie;
}

bool CookieIssuer::verify_cookie(Instant now, ConnectionId connection_id, const SocketAddress& address,
                                 const Block& cookie) {
  if (cookie == Block{}) return false;  // The dialler has none yet.
  return is_equal_block(issue_cookie(now, connection_id, address), cookie.data()) ||
         is_equal_block(issue_cookie(now - kPeriod, connection_id, address), cookie.data());
}

}  // namespace feedrelay
