// The grant extension of a certificate: no value crashes read_identity, and an accepted grant holds valid patterns
// only.
#include "core/security/authority.h"
#include "core/security/certificate.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace feedrelay;
  static const CertificatePointer kCertificate =
      decode_certificate(Authority::generate().issue({.name = "client"})->certificate, "certificate").value();
  ASN1_OCTET_STRING* extension_value = X509_EXTENSION_get_data(X509_get_ext(kCertificate.get(), 0));
  FEEDRELAY_CHECK(ASN1_OCTET_STRING_set(extension_value, data, static_cast<int>(size)) == 1);
  if (const Result<Identity> identity = read_identity(kCertificate.get())) {
    for (const std::string& pattern : identity->grant.subscribe_feeds) {
      FEEDRELAY_CHECK(validate_feed_pattern(pattern).has_value());
    }
  }
  return 0;
}
