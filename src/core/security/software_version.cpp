#include "core/security/software_version.h"

#include <openssl/ssl.h>

#include "core/base/error.h"
#include "core/security/capabilities.h"

namespace feedrelay {
namespace {

// RFC 8446 reserves the types from 0xff00 on for private use.
constexpr unsigned kExtensionType = 0xfffd;

int get_exchange_index() {
  static const int kIndex = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return kIndex;
}

VersionExchange* find_exchange(const SSL* ssl) {
  return static_cast<VersionExchange*>(SSL_get_ex_data(ssl, get_exchange_index()));
}

int write_extension(SSL* ssl, unsigned /*type*/, unsigned /*context*/, const uint8_t** bytes, size_t* size,
                    X509* /*certificate*/, size_t /*chain_index*/, int* /*alert*/, void* /*argument*/) {
  const VersionExchange* exchange = find_exchange(ssl);
  if (exchange == nullptr) return 0;
  const Buffer message = encode_message(exchange->own_version);
  *bytes = static_cast<const uint8_t*>(OPENSSL_memdup(message.data(), message.size()));
  FEEDRELAY_CHECK(*bytes != nullptr);
  *size = message.size();
  return 1;
}

void free_extension(SSL* /*ssl*/, unsigned /*type*/, unsigned /*context*/, const uint8_t* bytes, void* /*argument*/) {
  OPENSSL_free(const_cast<uint8_t*>(bytes));
}

// A malformed extension counts as absent.
int read_extension(SSL* ssl, unsigned /*type*/, unsigned /*context*/, const uint8_t* bytes, size_t size,
                   X509* /*certificate*/, size_t /*chain_index*/, int* /*alert*/, void* /*argument*/) {
  VersionExchange* exchange = find_exchange(ssl);
  std::optional<SoftwareVersion> version = decode_message<SoftwareVersion>({bytes, size});
  if (exchange == nullptr || !version || version->release.size() > SoftwareVersion::kMaxReleaseBytes) return 1;
  version->capabilities &= exchange->own_version.capabilities;
  exchange->peer_version = std::move(*version);
  return 1;
}

}  // namespace

const SoftwareVersion& get_own_version() {
  static const SoftwareVersion kVersion{FEEDRELAY_VERSION, kOwnCapabilities};
  return kVersion;
}

void register_version_extension(SSL_CTX* context) {
  FEEDRELAY_CHECK(SSL_CTX_add_custom_ext(context, kExtensionType,
                                         SSL_EXT_CLIENT_HELLO | SSL_EXT_TLS1_3_ENCRYPTED_EXTENSIONS, write_extension,
                                         free_extension, nullptr, read_extension, nullptr) == 1);
}

void attach_version_exchange(SSL* ssl, VersionExchange& exchange) {
  FEEDRELAY_CHECK(SSL_set_ex_data(ssl, get_exchange_index(), &exchange) == 1);
}

}  // namespace feedrelay
