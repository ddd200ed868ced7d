// The OpenSSL library context in which handshakes and admission tickets run. journal/handshake.md has its gains.
#pragma once

#include <openssl/types.h>

namespace feedrelay {

// Has only the algorithms of the handshake, because OpenSSL 3.0 searches all of them for each certificate that it
// parses. Signatures and key generation are libsodium's. Keys of the default context may be used in it. Never freed.
OSSL_LIB_CTX* get_tls_library();

}  // namespace feedrelay
