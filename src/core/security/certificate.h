// The X.509 and PEM encodings shared by the authority and by credentials.
#pragma once

#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>

#include "core/base/bytes.h"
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

// 9999-12-31T23:59:59Z, which RFC 5280 section 4.1.2.5 reserves for "no well-defined expiration date".
inline constexpr time_t kNoExpiry = 253'402'300'799;

KeyPointer generate_key();
// Sets everything but the issuer, the extensions and the signature.
CertificatePointer create_certificate(const std::string& name, EVP_PKEY& key, time_t issue_time, time_t expiry);
void sign_certificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key);

// `description` names the input in error messages.
Result<CertificatePointer> decode_certificate(const std::string& pem, std::string_view description);
// Accepts only an Ed25519 key.
Result<KeyPointer> decode_private_key(const std::string& pem);
// Fails unless the key is the one that `certificate` certifies.
Result<KeyPointer> decode_private_key(const std::string& pem, const X509& certificate);
std::string encode_certificate(const X509& certificate);
std::string encode_private_key(const EVP_PKEY& key);

// Checks only signatures: that of the trust anchor, or those of a join token's statement and key.
bool verify_certificate(X509& certificate, const X509& trust_anchor);
// The same against the one certificate in `store`, with a cache.
bool is_issued_by_trust_anchor(X509& certificate, X509_STORE& store);

// Adds the extension that holds Identity::is_node and Identity::grant.
Result<> add_grant_extension(X509& certificate, const Identity& identity);
// Adds the extension that holds the encoded JoinStatement of the signing token.
void add_token_extension(X509& certificate, Bytes statement);

}  // namespace feedrelay
