#include "core/security/srt_grant.h"

#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include "core/security/certificate.h"
#include "core/wire/codec.h"
#include "core/wire/key_wrap.h"

namespace feedrelay {
namespace {

// An entry has to fit in one message.
constexpr size_t kMaxSealedBytes = 1050;
constexpr size_t kPassphraseEntropyBytes = 16;

struct WrappedKey {
  std::string edge;
  Buffer bytes;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(edge, bytes);
  }
};

// Stored in network.toml, so the type is a format version.
struct SealedGrant {
  static constexpr uint8_t kType = 1;
  Buffer certificate;  // DER.
  std::vector<WrappedKey> keys;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(certificate, keys);
  }
};

Buffer get_private_key(const Credentials& credentials) {
  Buffer key(32);
  size_t size = key.size();
  FEEDRELAY_CHECK(
      EVP_PKEY_get_raw_private_key(SSL_CTX_get0_privatekey(credentials.get_tls_context()), key.data(), &size) == 1);
  return key;
}

Buffer derive_secret(const Credentials& credentials, std::string_view label) {
  return compute_hmac(get_private_key(credentials), Buffer(label.begin(), label.end()));
}

Buffer derive_wrapping_key(const Credentials& edge) { return derive_secret(edge, "feedrelay srt wrapping key"); }

std::string encode_trust_anchor(const Credentials& credentials) {
  X509_STORE* store = SSL_CTX_get_cert_store(credentials.get_tls_context());
  return encode_certificate(*X509_OBJECT_get0_X509(sk_X509_OBJECT_value(X509_STORE_get0_objects(store), 0)));
}

}  // namespace

Buffer compute_hmac(Bytes key, Bytes message) {
  Buffer result(SHA256_DIGEST_LENGTH);
  FEEDRELAY_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), message.data(), message.size(),
                       result.data(), nullptr) != nullptr);
  return result;
}

std::string derive_srt_passphrase(const Credentials& holder) {
  const Buffer secret = derive_secret(holder, "feedrelay srt passphrase");
  return fmt::format("{:02x}", fmt::join(Bytes(secret).first(kPassphraseEntropyBytes), ""));
}

Result<Revocation> seal_srt_grant(const Authority& authority, const Credentials& holder,
                                  std::span<const Credentials> edges) {
  const X509* certificate = SSL_CTX_get0_certificate(holder.get_tls_context());
  SealedGrant sealed{Buffer(static_cast<size_t>(i2d_X509(certificate, nullptr)))};
  uint8_t* cursor = sealed.certificate.data();
  i2d_X509(certificate, &cursor);
  for (const Credentials& edge : edges)
    sealed.keys.push_back({edge.get_identity().name, wrap_key(derive_wrapping_key(edge), get_private_key(holder))});
  Revocation entry{.serial = holder.get_identity().serial,
                   .state = CertificateState::kResumed,
                   .name = holder.get_identity().name,
                   .srt_grant = encode_message(sealed)};
  if (entry.srt_grant.size() > kMaxSealedBytes) {
    return make_error("the feed patterns are {} bytes too long for an SRT grant; use * in them",
                      entry.srt_grant.size() - kMaxSealedBytes);
  }
  entry.signature = authority.sign_bytes(entry.encode_signed_bytes());
  return entry;
}

Result<SrtGrant> open_srt_grant(const Revocation& entry, const Credentials& edge) {
  const std::optional<SealedGrant> sealed = decode_message<SealedGrant>(entry.srt_grant);
  if (!sealed) return make_error("SRT grant {} has an unknown format", entry.serial);
  const auto wrapped = std::ranges::find(sealed->keys, edge.get_identity().name, &WrappedKey::edge);
  if (wrapped == sealed->keys.end()) return make_error("SRT grant {} is for other edges", entry.serial);
  const std::optional<Buffer> key_bytes = unwrap_key(derive_wrapping_key(edge), wrapped->bytes);
  if (!key_bytes) return make_error("SRT grant {} is for an earlier key of this edge; issue it again", entry.serial);
  const uint8_t* cursor = sealed->certificate.data();
  const CertificatePointer certificate(d2i_X509(nullptr, &cursor, std::ssize(sealed->certificate)));
  const KeyPointer key(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key_bytes->data(), key_bytes->size()));
  if (!certificate || !key) return make_error("SRT grant {} is malformed", entry.serial);
  return Credentials::load({encode_trust_anchor(edge), encode_certificate(*certificate), encode_private_key(*key)})
      .map([&](const Credentials& holder) {
        return SrtGrant{holder, derive_srt_passphrase(holder), derive_secret(holder, "feedrelay srt edge secret"),
                        list_srt_grant_edges(entry)};
      });
}

std::vector<std::string> list_srt_grant_edges(const Revocation& entry) {
  const SealedGrant sealed = decode_message<SealedGrant>(entry.srt_grant).value_or(SealedGrant{});
  std::vector<std::string> names;
  std::ranges::transform(sealed.keys, std::back_inserter(names), &WrappedKey::edge);
  return names;
}

}  // namespace feedrelay
