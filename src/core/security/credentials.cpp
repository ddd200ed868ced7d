#include "core/security/credentials.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "core/security/certificate.h"
#include "core/security/protocol_version.h"
#include "core/security/revocation_list.h"
#include "core/security/software_version.h"

namespace feedrelay {
namespace {

using TlsContextPointer = OpenSslPointer<SSL_CTX, SSL_CTX_free>;

// Room for one certificate with the largest grant.
constexpr size_t kMaxCertificateListBytes = kMaxGrantBytes + 1024;

// Replaces OpenSSL's chain building with a signature check against the trust anchor, the only certificate in the
// store. No other certificate is ever consulted, so a holder of an issued certificate cannot act as an authority.
int verify_peer_certificate(X509_STORE_CTX* verification, void* /*context*/) {
  X509_STORE* store = X509_STORE_CTX_get0_store(verification);
  X509* certificate = X509_STORE_CTX_get0_cert(verification);
  if (is_issued_by_trust_anchor(*certificate, *store) && read_identity(certificate)) return 1;
  X509_STORE_CTX_set_error(verification, X509_V_ERR_CERT_SIGNATURE_FAILURE);
  return 0;
}

const uint8_t* get_alpn_bytes() { return reinterpret_cast<const uint8_t*>(kAlpnList.data()); }

// A dialler of an older version completes the handshake, so that it can be told why it is refused.
int select_protocol(SSL* /*ssl*/, const uint8_t** selected, uint8_t* selected_size, const uint8_t* offered,
                    unsigned offered_size, void* /*context*/) {
  const int status = SSL_select_next_proto(const_cast<uint8_t**>(selected), selected_size, get_alpn_bytes(),
                                           kAlpnList.size(), offered, offered_size);
  return status == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

TlsContextPointer create_tls_context(X509& trust_anchor, X509& certificate, EVP_PKEY& key) {
  TlsContextPointer owner(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = owner.get();
  FEEDRELAY_CHECK(context != nullptr);
  // One choice of each algorithm keeps the flights small and rules out a HelloRetryRequest.
  FEEDRELAY_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  FEEDRELAY_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  FEEDRELAY_CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  FEEDRELAY_CHECK(SSL_CTX_set1_sigalgs_list(context, "ed25519") == 1);
  FEEDRELAY_CHECK(SSL_CTX_set_num_tickets(context, 0) == 1);
  FEEDRELAY_CHECK(SSL_CTX_set_alpn_protos(context, get_alpn_bytes(), kAlpnList.size()) == 0);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  register_version_extension(context);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListBytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(context, verify_peer_certificate, nullptr);
  FEEDRELAY_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), &trust_anchor) == 1);
  if (SSL_CTX_use_cert_and_key(context, &certificate, &key, nullptr, 1) != 1) return nullptr;
  return owner;
}

}  // namespace

struct Credentials::State {
  Identity identity;
  TlsContextPointer tls_context;
  std::shared_ptr<EVP_PKEY> authority_key;
  std::unique_ptr<RevocationList> revocations;
};

Result<Credentials> Credentials::load(const CredentialsPem& pem) {
  const Result<CertificatePointer> trust_anchor = decode_certificate(pem.trust_anchor, "trust anchor");
  if (!trust_anchor) return tl::unexpected(trust_anchor.error());
  const Result<CertificatePointer> certificate = decode_certificate(pem.certificate, "certificate");
  if (!certificate) return tl::unexpected(certificate.error());
  const Result<KeyPointer> key = decode_private_key(pem.private_key, **certificate);
  if (!key) return tl::unexpected(key.error());
  Result<Identity> identity = read_identity(certificate->get());
  if (!identity) return tl::unexpected(identity.error());

  const bool is_signed = verify_certificate(**certificate, **trust_anchor);
  TlsContextPointer tls_context = create_tls_context(**trust_anchor, **certificate, **key);
  ERR_clear_error();
  if (!is_signed) return make_error("certificate of \"{}\" was not issued by the trust anchor", identity->name);
  if (!tls_context) return make_error("certificate of \"{}\" is not usable for TLS 1.3", identity->name);
  Credentials credentials;
  const std::shared_ptr<EVP_PKEY> authority_key = KeyPointer(X509_get_pubkey(trust_anchor->get()));
  credentials.state_ = std::make_shared<const State>(State{std::move(*identity), std::move(tls_context), authority_key,
                                                           std::make_unique<RevocationList>(authority_key)});
  return credentials;
}

const Identity& Credentials::get_identity() const { return state_->identity; }

SSL_CTX* Credentials::get_tls_context() const { return state_->tls_context.get(); }

bool Credentials::verify_authority_signature(Bytes bytes, const Signature& signature) const {
  return verify_signature(*state_->authority_key, bytes, signature);
}

Signature Credentials::sign_bytes(Bytes bytes) const {
  return create_signature(*SSL_CTX_get0_privatekey(get_tls_context()), bytes);
}

RevocationList& Credentials::get_revocations() const { return *state_->revocations; }

}  // namespace feedrelay
