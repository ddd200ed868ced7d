#include "core/security/authority.h"

#include <openssl/x509v3.h>

#include "core/security/certificate.h"

namespace feedrelay {
namespace {

constexpr const char* kAuthorityName = "feedrelay";

void add_standard_extension(X509& certificate, int nid, const char* value) {
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_nconf_nid(nullptr, nullptr, nid, value));
  FEEDRELAY_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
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
