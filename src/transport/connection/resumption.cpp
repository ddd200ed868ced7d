#include "transport/connection/resumption.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include "core/security/certificate.h"
#include "core/wire/block_cipher.h"
#include "core/wire/codec.h"
#include "core/wire/control_datagram.h"

namespace feedrelay {
namespace {

// Longer than any event, so that a subscriber needs no gateway for a failover.
constexpr Duration kTicketLifetime = 24h;
// With the TLS ClientHello, a token has to fit one handshake datagram.
constexpr size_t kMaxTokenBytes = 440;

struct TokenContent {
  static constexpr uint8_t kType = 1;
  Identity dialler;
  Block secret{};
  WallTime expiry;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit_identity(visit, dialler);
    visit(secret, expiry);
  }
};

// The key depends on the issuer's fields, which authenticates them.
struct Token {
  static constexpr uint8_t kType = 1;
  Identity issuer;
  Buffer sealed_content;  // In the format of a control datagram, with a random counter.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(issuer.serial, sealed_content);
    visit_certificate_time(visit, issuer.expiry);
  }
};

// HKDF-SHA-256.
Block derive_block(Bytes key, Buffer info) {
  static EVP_KDF* const hkdf = EVP_KDF_fetch(nullptr, "HKDF", nullptr);
  const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(hkdf));
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>("SHA256"), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, const_cast<uint8_t*>(key.data()), key.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()), OSSL_PARAM_construct_end()};
  Block block;
  FEEDRELAY_CHECK(context && EVP_KDF_derive(context.get(), block.data(), block.size(), parameters.data()) == 1);
  return block;
}

Block derive_root_key(const Credentials& credentials) {
  constexpr std::string_view kLabel = "feedrelay resumption";
  std::array<uint8_t, 32> private_key;
  size_t size = private_key.size();
  const EVP_PKEY* key = SSL_CTX_get0_privatekey(credentials.get_tls_context());
  FEEDRELAY_CHECK(EVP_PKEY_get_raw_private_key(key, private_key.data(), &size) == 1 && size == private_key.size());
  const Block root_key = derive_block(private_key, Buffer(kLabel.begin(), kLabel.end()));
  OPENSSL_cleanse(private_key.data(), private_key.size());
  return root_key;
}

}  // namespace

std::optional<ResumptionTicket> issue_ticket(const Identity& issuer, const Identity& node, const Block& key,
                                             const Identity& dialler, WallTime now) {
  const Block secret = generate_secret_block();
  TokenContent token_content{dialler, secret, now + kTicketLifetime};
  // The feeds of all windows would let a node that lacks the amendment serve them at any time.
  if (Grant& grant = token_content.dialler.grant; dialler.amendment)
    grant.publish_feeds = grant.subscribe_feeds = grant.replay_feeds = {};
  const Buffer content = encode_message(token_content);
  Token token{issuer, Buffer(kControlHeaderBytes + content.size() + kTagBytes)};
  ControlCipher(key).seal({.counter = load_integer<uint64_t>(generate_secret_block().data())}, content,
                          token.sealed_content.data());
  ResumptionTicket ticket{node, secret, encode_message(token)};
  return ticket.token.size() <= kMaxTokenBytes ? std::optional(std::move(ticket)) : std::nullopt;
}

TokenKeys::TokenKeys(const Credentials& credentials)
    : serial_(credentials.get_identity().serial), root_key_(derive_root_key(credentials)) {}

Block TokenKeys::derive_key(const Identity& issuer) const {
  Buffer info;
  MessageWriter{info}(issuer.serial, issuer.expiry);
  return derive_block(root_key_, std::move(info));
}

std::optional<Resumption> TokenKeys::open_token(Bytes token_bytes, WallTime now) const {
  std::optional<Token> token = token_bytes.size() <= kMaxTokenBytes ? decode_message<Token>(token_bytes) : std::nullopt;
  if (!token) return std::nullopt;
  const Datagram sealed = Datagram::from_bytes(token->sealed_content);
  const std::optional<ControlHeader> header = ControlHeader::parse(sealed);
  if (!header) return std::nullopt;
  std::array<uint8_t, kMaxTokenBytes> storage;
  std::optional<TokenContent> content =
      decode_message<TokenContent>(ControlCipher(derive_key(token->issuer)).open(*header, sealed, storage.data()));
  if (!content || content->expiry <= now) return std::nullopt;
  if (token->issuer.serial == serial_) return Resumption{std::move(content->dialler), content->secret};
  // A gateway vouches for clients only.
  if (content->dialler.is_node) return std::nullopt;
  return Resumption{std::move(content->dialler), content->secret, std::move(token->issuer)};
}

void DelegatedKeys::set_entry(Entry entry) {
  const std::lock_guard lock(mutex_);
  Entry& held = entries_[entry.node.name];
  held = std::move(entry);
}

std::optional<DelegatedKeys::Entry> DelegatedKeys::find_entry(const std::string& node_name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(node_name);
  return entry != entries_.end() ? std::optional(entry->second) : std::nullopt;
}

}  // namespace feedrelay
