#include "core/security/authority.h"

#include <openssl/bn.h>
#include <openssl/x509v3.h>

#include "core/security/certificate.h"

namespace feedrelay {
namespace {

constexpr const char* kAuthorityName = "feedrelay";
// With the top bit set, a serial is a positive 8-byte DER integer: always 16 hexadecimal digits.
constexpr int kSerialBits = 63;
// 9999-12-31T23:59:59Z, which RFC 5280 section 4.1.2.5 reserves for "no well-defined expiration date".
constexpr time_t kNoExpiry = 253'402'300'799;

KeyPointer generate_key() {
  KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  FEEDRELAY_CHECK(key != nullptr);
  return key;
}

// Sets everything but the issuer, the extensions and the signature.
CertificatePointer create_certificate(const std::string& name, EVP_PKEY& key, time_t issue_time, time_t expiry) {
  CertificatePointer certificate(X509_new());
  const OpenSslPointer<BIGNUM, BN_free> serial(BN_new());
  FEEDRELAY_CHECK(BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1);
  FEEDRELAY_CHECK(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate.get())) != nullptr);
  FEEDRELAY_CHECK(X509_set_version(certificate.get(), X509_VERSION_3) == 1);
  // No peer compares this with its clock, so a host whose clock is behind accepts a new certificate.
  FEEDRELAY_CHECK(ASN1_TIME_set(X509_getm_notBefore(certificate.get()), issue_time) != nullptr);
  FEEDRELAY_CHECK(ASN1_TIME_set(X509_getm_notAfter(certificate.get()), expiry) != nullptr);
  FEEDRELAY_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), NID_commonName, MBSTRING_ASC,
                                             reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1, 0) == 1);
  FEEDRELAY_CHECK(X509_set_pubkey(certificate.get(), &key) == 1);
  return certificate;
}

void add_standard_extension(X509& certificate, int nid, const char* value) {
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_nconf_nid(nullptr, nullptr, nid, value));
  FEEDRELAY_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

void sign_certificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  FEEDRELAY_CHECK(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  FEEDRELAY_CHECK(X509_sign(&certificate, &issuer_key, nullptr) > 0);
}

}  // namespace

struct Authority::State {
  CertificatePointer certificate;
  KeyPointer key;
};

Authority Authority::generate() {
  KeyPointer key = generate_key();
  CertificatePointer certificate = create_certificate(kAuthorityName, *key, 0, kNoExpiry);
  add_standard_extension(*certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_standard_extension(*certificate, NID_key_usage, "critical,keyCertSign");
  sign_certificate(*certificate, *certificate, *key);
  Authority authority;
  authority.state_ = std::make_shared<const State>(State{std::move(certificate), std::move(key)});
  return authority;
}

Result<Authority> Authority::load(const std::string& certificate_pem, const std::string& private_key_pem) {
  Result<CertificatePointer> certificate = decode_certificate(certificate_pem, "authority certificate");
  if (!certificate) return tl::unexpected(certificate.error());
  if (X509_check_ca(certificate->get()) != 1) return make_error("certificate is not that of an authority");
  Result<KeyPointer> key = decode_private_key(private_key_pem, **certificate);
  if (!key) return tl::unexpected(key.error());
  Authority authority;
  authority.state_ = std::make_shared<const State>(State{std::move(*certificate), std::move(*key)});
  return authority;
}

std::string Authority::get_certificate_pem() const { return encode_certificate(*state_->certificate); }

std::string Authority::get_private_key_pem() const { return encode_private_key(*state_->key); }

Result<CredentialsPem> Authority::issue(const Identity& identity) const {
  if (const Result<> valid = validate_name(identity.name); !valid) return tl::unexpected(valid.error());
  const KeyPointer key = generate_key();
  const CertificatePointer certificate =
      create_certificate(identity.name, *key, std::chrono::system_clock::to_time_t(identity.issue_time),
                         std::chrono::system_clock::to_time_t(identity.expiry));
  if (const Result<> added = add_grant_extension(*certificate, identity); !added) return tl::unexpected(added.error());
  sign_certificate(*certificate, *state_->certificate, *state_->key);
  return CredentialsPem{.trust_anchor = get_certificate_pem(),
                        .certificate = encode_certificate(*certificate),
                        .private_key = encode_private_key(*key)};
}

Signature Authority::sign_bytes(Bytes bytes) const { return create_signature(*state_->key, bytes); }

}  // namespace feedrelay
