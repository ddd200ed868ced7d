#include "control/admission/protocol/admission_ticket.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <algorithm>

#include "core/security/certificate.h"
#include "core/security/revocation_list.h"
#include "core/wire/codec.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxCachedIssuers = 32;

struct Ticket {
  static constexpr uint8_t kType = 1;
  Buffer certificate_der;
  Signature signature{};
  WallTime admission_time;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(certificate_der, signature, admission_time);
  }
};

// The label separates these signatures from those that the same key makes in TLS, whose input starts with 64 spaces.
Buffer encode_signed_bytes(const TicketTerms& terms, WallTime admission_time) {
  Buffer bytes;
  MessageWriter{bytes}(std::string("feedrelay admission ticket"), terms, admission_time);
  return bytes;
}

}  // namespace

TicketAuthority::TicketAuthority(Credentials credentials) : credentials_(std::move(credentials)) {
  const X509* certificate = SSL_CTX_get0_certificate(credentials_.get_tls_context());
  certificate_der_.resize(static_cast<size_t>(i2d_X509(certificate, nullptr)));
  uint8_t* output = certificate_der_.data();
  i2d_X509(certificate, &output);
}

Buffer TicketAuthority::issue_ticket(const TicketTerms& terms, WallTime admission_time) const {
  return encode_message(
      Ticket{certificate_der_, credentials_.sign_bytes(encode_signed_bytes(terms, admission_time)), admission_time});
}

std::optional<WallTime> TicketAuthority::verify_ticket(Bytes encoded, const TicketTerms& terms,
                                                       const NetworkConfig& config) {
  const std::optional<Ticket> ticket = decode_message<Ticket>(encoded);
  const Issuer* issuer = ticket ? find_issuer(ticket->certificate_der) : nullptr;
  if (issuer == nullptr || is_revoked(*issuer, config)) return std::nullopt;
  const NodeConfig* node = config.find_node(issuer->identity.name);
  if (node != nullptr && (node->role != Role::kEdge || node->region != terms.region)) return std::nullopt;
  if (issuer->identity.token && issuer->identity.token->region != terms.region) return std::nullopt;

  const Buffer bytes = encode_signed_bytes(terms, ticket->admission_time);
  const bool is_valid = verify_signature(*issuer->key, bytes, ticket->signature);
  return is_valid ? std::optional(ticket->admission_time) : std::nullopt;
}

bool TicketAuthority::has_valid_issuer(Bytes encoded, const NetworkConfig& config) {
  const std::optional<Ticket> ticket = decode_message<Ticket>(encoded);
  const Issuer* issuer = ticket ? find_issuer(ticket->certificate_der) : nullptr;
  return issuer != nullptr && !is_revoked(*issuer, config);
}

bool TicketAuthority::is_revoked(const Issuer& issuer, const NetworkConfig& config) const {
  return has_listed_serial(config.revoked_serials, issuer.identity) ||
         credentials_.get_revocations().is_denied(issuer.identity);
}

std::optional<TicketAuthority::Issuer> TicketAuthority::load_issuer(const Buffer& certificate_der) const {
  const uint8_t* input = certificate_der.data();
  const CertificatePointer certificate(d2i_X509(nullptr, &input, std::ssize(certificate_der)));
  // Its expiry is not checked: a ticket must outlive its issuer's certificate, whose end causes a failover.
  X509_STORE* store = SSL_CTX_get_cert_store(credentials_.get_tls_context());
  if (!certificate || !is_issued_by_trust_anchor(*certificate, *store)) return std::nullopt;
  Result<Identity> identity = read_identity(certificate.get());
  if (!identity || !identity->is_node || X509_get0_pubkey(certificate.get()) == nullptr) return std::nullopt;
  return Issuer{std::move(*identity), {X509_get_pubkey(certificate.get()), EVP_PKEY_free}};
}

const TicketAuthority::Issuer* TicketAuthority::find_issuer(const Buffer& certificate_der) {
  if (const auto cached = issuers_.find(certificate_der); cached != issuers_.end()) return &cached->second;
  std::optional<Issuer> issuer = load_issuer(certificate_der);
  ERR_clear_error();
  if (!issuer) return nullptr;
  if (issuers_.size() >= kMaxCachedIssuers) issuers_.clear();
  return &issuers_.emplace(certificate_der, std::move(*issuer)).first->second;
}

}  // namespace feedrelay
