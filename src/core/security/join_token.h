// A join token: the authority's statement that the holder of one key may certify edges of one region. Each edge has a
// key of its own, from which its name and serial derive, so no holder of the token can pose as another one.
#pragma once

#include <array>
#include <string>

#include "core/security/authority.h"

namespace feedrelay {

// An edge's name is its token's, a hyphen and the 16 digits of its serial.
inline constexpr size_t kMaxTokenNameBytes = kMaxNameBytes - 17;

struct JoinStatement {
  static constexpr uint8_t kType = 1;
  JoinTerms terms;
  std::array<uint8_t, 32> public_key{};
  Signature signature{};  // The authority's, of encode_signed_bytes().

  Buffer encode_signed_bytes() const;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(terms, public_key, signature);
  }
};

struct JoinToken {
  std::string trust_anchor;  // PEM.
  Buffer statement;          // An encoded JoinStatement.
  std::string private_key;   // PEM.
};

// The serial is random; terms.serial is ignored.
Result<JoinToken> issue_join_token(const Authority& authority, JoinTerms terms);
// Fails unless the trust anchor has signed the statement and the private key belongs to it.
Result<JoinTerms> verify_join_token(const JoinToken& token);

// PEM.
std::string generate_edge_key();
// Certifies `edge_key`. With `is_node`, the credentials are those of the relay. Otherwise they are those of a client
// without a grant, with which the edge enrolls.
Result<Credentials> certify_edge(const JoinToken& token, const std::string& edge_key, bool is_node);

}  // namespace feedrelay
