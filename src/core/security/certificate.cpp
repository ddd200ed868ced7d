#include "core/security/certificate.h"

#include <fmt/format.h>
#include <openssl/bn.h>
#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <ctime>
#include <set>

#include "core/security/credentials.h"
#include "core/security/join_token.h"
#include "core/wire/codec.h"

namespace feedrelay {
namespace {

using BioPointer = OpenSslPointer<BIO, BIO_free>;
using OctetStringPointer = OpenSslPointer<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free>;

// Derived from a random UUID (ITU-T X.667), so it needs no registration.
constexpr const char* kGrantOid = "2.25.99823214500107632117577364764034761708";
constexpr const char* kTokenOid = "2.25.99823214500107632117577364764034761708.1";
// With the top bit set, a serial is a positive 8-byte DER integer: always 16 hexadecimal digits.
constexpr int kSerialBits = 63;
// The year 2200. WallTime overflows in 2262.
constexpr std::chrono::seconds kLatestExpiry{7'258'118'400};

// The value of the extension, inside a DER OCTET STRING.
template <uint8_t FormatVersion>
struct VersionedGrantMessage {
  static constexpr uint8_t kType = FormatVersion;
  bool is_node = false;
  Grant grant;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(is_node, grant.publish_feeds, grant.subscribe_feeds, grant.replay_feeds, grant.priority,
          grant.max_subscriptions);
    if constexpr (FormatVersion >= 2) visit(grant.region, grant.venue, grant.not_before, grant.is_start_implicit);
  }
};
using GrantMessage = VersionedGrantMessage<2>;

const ASN1_OBJECT* get_grant_oid() {
  static const OpenSslPointer<ASN1_OBJECT, ASN1_OBJECT_free> oid(OBJ_txt2obj(kGrantOid, 1));
  return oid.get();
}

const ASN1_OBJECT* get_token_oid() {
  static const OpenSslPointer<ASN1_OBJECT, ASN1_OBJECT_free> oid(OBJ_txt2obj(kTokenOid, 1));
  return oid.get();
}

Bytes get_bytes(const ASN1_STRING* string) {
  return {ASN1_STRING_get0_data(string), static_cast<size_t>(ASN1_STRING_length(string))};
}

BioPointer open_reader(const std::string& text) {
  return BioPointer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

std::string get_written_text(BIO& writer) {
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(&writer, &data));
  return {data, size};
}

// Keeps OpenSSL from prompting on the terminal for the passphrase of an encrypted PEM block.
int refuse_passphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) { return -1; }

Result<> validate_grant(const Grant& grant) {
  for (const auto* patterns : {&grant.publish_feeds, &grant.subscribe_feeds, &grant.replay_feeds}) {
    for (const std::string& pattern : *patterns) {
      if (Result<> valid = validate_feed_pattern(pattern); !valid) return valid;
    }
  }
  for (const std::string& name : {grant.region, grant.venue}) {
    if (Result<> valid = validate_name(name); !valid && !name.empty()) return valid;
  }
  return {};
}

// Null if the extension is absent or malformed.
OctetStringPointer read_extension(const X509* certificate, const ASN1_OBJECT* oid) {
  const int index = X509_get_ext_by_OBJ(certificate, oid, -1);
  if (index < 0) return nullptr;
  const Bytes der = get_bytes(X509_EXTENSION_get_data(X509_get_ext(certificate, index)));
  const uint8_t* cursor = der.data();
  return OctetStringPointer(d2i_ASN1_OCTET_STRING(nullptr, &cursor, std::ssize(der)));
}

void add_extension(X509& certificate, const ASN1_OBJECT* oid, Bytes message) {
  const OctetStringPointer value(ASN1_OCTET_STRING_new());
  FEEDRELAY_CHECK(ASN1_OCTET_STRING_set(value.get(), message.data(), static_cast<int>(message.size())) == 1);
  const OctetStringPointer der(ASN1_item_pack(value.get(), ASN1_ITEM_rptr(ASN1_OCTET_STRING), nullptr));
  const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509_EXTENSION_create_by_OBJ(nullptr, oid, 0, der.get()));
  FEEDRELAY_CHECK(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

std::optional<JoinStatement> read_token_extension(const X509* certificate) {
  const OctetStringPointer value = read_extension(certificate, get_token_oid());
  return value ? decode_message<JoinStatement>(get_bytes(value.get())) : std::nullopt;
}

// Whoever holds the token writes the certificate, so its name, serial, times and grant are ignored.
Result<Identity> derive_edge_identity(const X509* certificate, const JoinTerms& terms, bool is_node) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  if (X509_pubkey_digest(certificate, EVP_sha256(), digest.data(), nullptr) != 1)
    return make_error("certificate has no public key");
  std::string serial = fmt::format("{:02x}", fmt::join(std::span(digest).first<8>(), ""));
  std::string name = terms.name + "-" + serial;
  if (const Result<> valid = validate_name(name); !valid) return make_error("certificate: {}", valid.error().message);
  return Identity{.name = std::move(name),
                  .is_node = is_node,
                  .serial = std::move(serial),
                  .expiry = WallTime{kLatestExpiry},
                  .issue_time = terms.get_issue_time(),
                  .token = terms};
}

std::optional<GrantMessage> read_grant_extension(const X509* certificate) {
  const OctetStringPointer value = read_extension(certificate, get_grant_oid());
  if (!value) return std::nullopt;
  if (auto message = decode_message<VersionedGrantMessage<1>>(get_bytes(value.get())))
    return GrantMessage{message->is_node, std::move(message->grant)};
  return decode_message<GrantMessage>(get_bytes(value.get()));
}

std::string read_common_name(const X509* certificate) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, NID_commonName, -1);
  if (index < 0) return {};
  const Bytes name = get_bytes(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
  return {name.begin(), name.end()};
}

std::optional<WallTime> read_time(const ASN1_TIME* time) {
  std::tm fields{};
  if (ASN1_TIME_to_tm(time, &fields) != 1) return std::nullopt;
  return WallTime(std::clamp(std::chrono::seconds(timegm(&fields)), 0s, kLatestExpiry));
}

}  // namespace

KeyPointer generate_key() {
  KeyPointer key(EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"));
  FEEDRELAY_CHECK(key != nullptr);
  return key;
}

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

void sign_certificate(X509& certificate, const X509& issuer, EVP_PKEY& issuer_key) {
  FEEDRELAY_CHECK(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1);
  FEEDRELAY_CHECK(X509_sign(&certificate, &issuer_key, nullptr) > 0);
}

Result<CertificatePointer> decode_certificate(const std::string& pem, std::string_view description) {
  CertificatePointer certificate(PEM_read_bio_X509(open_reader(pem).get(), nullptr, refuse_passphrase, nullptr));
  ERR_clear_error();
  if (!certificate) return make_error("{} is not a PEM-encoded X.509 certificate", description);
  return certificate;
}

Result<KeyPointer> decode_private_key(const std::string& pem) {
  KeyPointer key(PEM_read_bio_PrivateKey(open_reader(pem).get(), nullptr, refuse_passphrase, nullptr));
  ERR_clear_error();
  if (!key) return make_error("private key is not an unencrypted PEM-encoded key");
  if (EVP_PKEY_is_a(key.get(), "ED25519") != 1) return make_error("private key is not an Ed25519 key");
  return key;
}

Result<KeyPointer> decode_private_key(const std::string& pem, const X509& certificate) {
  Result<KeyPointer> key = decode_private_key(pem);
  if (!key) return key;
  const bool is_matching = X509_check_private_key(&certificate, key->get()) == 1;
  ERR_clear_error();
  if (!is_matching) return make_error("private key does not belong to the certificate");
  return key;
}

std::string encode_certificate(const X509& certificate) {
  const BioPointer writer(BIO_new(BIO_s_mem()));
  FEEDRELAY_CHECK(PEM_write_bio_X509(writer.get(), &certificate) == 1);
  return get_written_text(*writer);
}

std::string encode_private_key(const EVP_PKEY& key) {
  const BioPointer writer(BIO_new(BIO_s_mem()));
  FEEDRELAY_CHECK(PEM_write_bio_PrivateKey(writer.get(), &key, nullptr, nullptr, 0, nullptr, nullptr) == 1);
  return get_written_text(*writer);
}

bool verify_certificate(X509& certificate, const X509& trust_anchor) {
  EVP_PKEY* const authority_key = X509_get0_pubkey(&trust_anchor);
  const std::optional<JoinStatement> statement = read_token_extension(&certificate);
  if (!statement) return X509_verify(&certificate, authority_key) == 1;
  const KeyPointer token_key(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, statement->public_key.data(),
                                                         statement->public_key.size()));
  return authority_key != nullptr && token_key &&
         verify_signature(*authority_key, statement->encode_signed_bytes(), statement->signature) &&
         X509_verify(&certificate, token_key.get()) == 1;
}

bool is_issued_by_trust_anchor(X509& certificate, X509_STORE& store) {
  const X509* trust_anchor = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(X509_STORE_get0_objects(&store), 0));
  // Valid signatures are cached per thread: the same certificates recur, and a check takes a sixth of a handshake.
  constexpr size_t kMaxCachedSignatures = 4096;
  using Fingerprints = std::array<uint8_t, size_t{2} * SHA256_DIGEST_LENGTH>;
  thread_local std::set<Fingerprints> valid_signatures;
  Fingerprints fingerprints{};
  if (X509_digest(&certificate, EVP_sha256(), fingerprints.data(), nullptr) != 1 ||
      X509_pubkey_digest(trust_anchor, EVP_sha256(), &fingerprints[SHA256_DIGEST_LENGTH], nullptr) != 1) {
    return false;
  }
  if (valid_signatures.contains(fingerprints)) return true;
  if (!verify_certificate(certificate, *trust_anchor)) return false;
  if (valid_signatures.size() >= kMaxCachedSignatures) valid_signatures.clear();
  valid_signatures.insert(fingerprints);
  return true;
}

Result<> add_grant_extension(X509& certificate, const Identity& identity) {
  if (Result<> valid = validate_grant(identity.grant); !valid) return valid;
  const Buffer message = encode_message(GrantMessage{identity.is_node, identity.grant});
  if (message.size() > kMaxGrantBytes) {
    return make_error("grant needs {} bytes; at most {} fit in a certificate: use * in feed patterns", message.size(),
                      kMaxGrantBytes);
  }
  add_extension(certificate, get_grant_oid(), message);
  return {};
}

void add_token_extension(X509& certificate, Bytes statement) { add_extension(certificate, get_token_oid(), statement); }

Result<Identity> read_identity(const X509* certificate) {
  if (certificate == nullptr) return make_error("certificate is missing");
  std::optional<GrantMessage> message = read_grant_extension(certificate);
  if (!message) return make_error("certificate has no valid feedrelay grant extension");
  if (const std::optional<JoinStatement> statement = read_token_extension(certificate))
    return derive_edge_identity(certificate, statement->terms, message->is_node);
  const std::optional<WallTime> expiry = read_time(X509_get0_notAfter(certificate));
  if (!expiry) return make_error("certificate has an invalid expiry time");
  const std::optional<WallTime> issue_time = read_time(X509_get0_notBefore(certificate));
  if (!issue_time) return make_error("certificate has an invalid issue time");
  Identity identity{
      .name = read_common_name(certificate),
      .is_node = message->is_node,
      .grant = std::move(message->grant),
      .serial = fmt::format("{:02x}", fmt::join(get_bytes(X509_get0_serialNumber(certificate)), "")),
      .expiry = *expiry,
      .issue_time = *issue_time,
  };
  const Result<> valid = validate_name(identity.name).and_then([&] { return validate_grant(identity.grant); });
  if (!valid) return make_error("certificate: {}", valid.error().message);
  return identity;
}

}  // namespace feedrelay
