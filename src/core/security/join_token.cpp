#include "core/security/join_token.h"

#include <fmt/format.h>
#include <openssl/rand.h>

#include "core/security/certificate.h"
#include "core/wire/codec.h"

namespace feedrelay {

Buffer JoinStatement::encode_signed_bytes() const {
  Buffer bytes;
  MessageWriter{bytes}(std::string("feedrelay join token"), terms, public_key);
  return bytes;
}

Result<JoinToken> issue_join_token(const Authority& authority, JoinTerms terms) {
  if (terms.name.size() > kMaxTokenNameBytes)
    return make_error("a token's name has {} bytes; expected at most {}", terms.name.size(), kMaxTokenNameBytes);
  const Result<> valid = validate_name(terms.name).and_then([&] { return validate_name(terms.region); });
  if (!valid) return tl::unexpected(valid.error());
  std::array<uint8_t, 8> serial{};
  FEEDRELAY_CHECK(RAND_bytes(serial.data(), serial.size()) == 1);
  terms.serial = fmt::format("{:02x}", fmt::join(serial, ""));

  const KeyPointer key = generate_key();
  JoinStatement statement{std::move(terms)};
  size_t size = statement.public_key.size();
  FEEDRELAY_CHECK(EVP_PKEY_get_raw_public_key(key.get(), statement.public_key.data(), &size) == 1);
  statement.signature = authority.sign_bytes(statement.encode_signed_bytes());
  return JoinToken{authority.get_certificate_pem(), encode_message(statement), encode_private_key(*key)};
}

Result<JoinTerms> verify_join_token(const JoinToken& token) {
  return certify_edge(token, generate_edge_key(), true).map([](const Credentials& credentials) {
    return credentials.get_identity().token.value();
  });
}

std::string generate_edge_key() { return encode_private_key(*generate_key()); }

Result<Credentials> certify_edge(const JoinToken& token, const std::string& edge_key, bool is_node) {
  const Result<CertificatePointer> trust_anchor = decode_certificate(token.trust_anchor, "the token's trust anchor");
  if (!trust_anchor) return tl::unexpected(trust_anchor.error());
  const std::optional<JoinStatement> statement = decode_message<JoinStatement>(token.statement);
  EVP_PKEY* const authority_key = X509_get0_pubkey(trust_anchor->get());
  if (!statement || authority_key == nullptr ||
      !verify_signature(*authority_key, statement->encode_signed_bytes(), statement->signature)) {
    return make_error("the token's statement is damaged, or is not signed by its trust anchor");
  }
  const Result<KeyPointer> token_key = decode_private_key(token.private_key);
  if (!token_key) return tl::unexpected(token_key.error().add_context("the token"));
  const Result<KeyPointer> key = decode_private_key(edge_key);
  if (!key) return tl::unexpected(key.error());

  // read_identity takes the name, the serial and the times from the key and the statement.
  const CertificatePointer certificate = create_certificate(statement->terms.name, **key, 0, kNoExpiry);
  FEEDRELAY_CHECK(add_grant_extension(*certificate, {.is_node = is_node}));
  add_token_extension(*certificate, token.statement);
  sign_certificate(*certificate, *certificate, **token_key);
  if (!verify_certificate(*certificate, **trust_anchor))
    return make_error("the token's private key does not belong to its statement");
  return Credentials::load({token.trust_anchor, encode_certificate(*certificate), edge_key});
}

}  // namespace feedrelay
