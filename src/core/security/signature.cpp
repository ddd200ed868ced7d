#include "core/security/signature.h"

#include <openssl/err.h>

#include "core/security/certificate.h"

namespace feedrelay {
namespace {

using DigestContext = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;

}  // namespace

Signature create_signature(EVP_PKEY& private_key, Bytes bytes) {
  const DigestContext context(EVP_MD_CTX_new());
  Signature signature{};
  size_t size = signature.size();
  FEEDRELAY_CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, &private_key) == 1);
  FEEDRELAY_CHECK(EVP_DigestSign(context.get(), signature.data(), &size, bytes.data(), bytes.size()) == 1);
  return signature;
}

bool verify_signature(EVP_PKEY& public_key, Bytes bytes, const Signature& signature) {
  const DigestContext context(EVP_MD_CTX_new());
  const bool is_valid =
      EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, &public_key) == 1 &&
      EVP_DigestVerify(context.get(), signature.data(), signature.size(), bytes.data(), bytes.size()) == 1;
  ERR_clear_error();  // SSL_get_error, on this thread's handshakes, would report the leftover errors.
  return is_valid;
}

}  // namespace feedrelay
