// The X.509 and PEM encodings shared by the authority and by credentials.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>

#include "core/base/error.h"
#include "core/security/identity.h"

namespace feedrelay {

template <auto FreeFunction>
struct OpenSslDeleter {
  template <class Object>
  void operator()(Object* object) const {
    FreeFunction(object);
  }
};
template <class Object, auto FreeFunction>
using OpenSslPointer = std::unique_ptr<Object, OpenSslDeleter<FreeFunction>>;
using CertificatePointer = OpenSslPointer<X509, X509_free>;
using KeyPointer = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;

// Bounds the size of a certificate, and so of a handshake.
inline constexpr size_t kMaxGrantBytes = 4096;

// `description` names the input in error messages.
Result<CertificatePointer> decode_certificate(const std::string& pem, std::string_view description);
// Fails unless the key is the one that `certificate` certifies.
Result<KeyPointer> decode_private_key(const std::string& pem, const X509& certificate);
std::string encode_certificate(const X509& certificate);
std::string encode_private_key(const EVP_PKEY& key);

// Checks only the signature, against the one certificate in `store`.
bool is_issued_by_trust_anchor(X509& certificate, X509_STORE& store);

// Adds the extension that holds Identity::is_node and Identity::grant.
Result<> add_grant_extension(X509& certificate, const Identity& identity);

}  // namespace feedrelay
