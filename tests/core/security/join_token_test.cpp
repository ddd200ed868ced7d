#include "core/security/join_token.h"

#include <gtest/gtest.h>

#include "core/security/certificate.h"
#include "core/wire/codec.h"
#include "tests/support/test_join_token.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

TEST(JoinTokenTest, AnEdgeIsNamedAfterItsTokenAndItsKey) {
  const JoinToken token = issue_test_token(3);
  const JoinTerms terms = verify_join_token(token).value();
  EXPECT_EQ(terms.max_edge_count, 3U);
  const std::string key = generate_edge_key();
  const Identity node = certify_edge(token, key, true)->get_identity();
  const Identity client = certify_edge(token, key, false)->get_identity();
  EXPECT_EQ(node.name, "burst-" + node.serial);
  EXPECT_EQ(node.token, terms);
  EXPECT_TRUE(node.is_node);
  EXPECT_EQ(client.name, node.name);
  EXPECT_FALSE(client.is_node);
  EXPECT_NE(certify_edge(token, generate_edge_key(), true)->get_identity().name, node.name);
}

TEST(JoinTokenTest, ACertificateGetsNeitherTheNameNorTheGrantThatItStates) {
  const JoinToken token = issue_test_token(1);
  const KeyPointer key = generate_key();
  const CertificatePointer certificate = create_certificate("gateway-1", *key, 0, kNoExpiry);
  ASSERT_TRUE(add_grant_extension(*certificate, make_client_identity("gateway-1")));
  add_token_extension(*certificate, token.statement);
  sign_certificate(*certificate, *certificate, *decode_private_key(token.private_key).value());
  const Identity identity =
      Credentials::load({token.trust_anchor, encode_certificate(*certificate), encode_private_key(*key)})
          ->get_identity();
  EXPECT_EQ(identity.name, "burst-" + identity.serial);
  EXPECT_TRUE(identity.grant.subscribe_feeds.empty() && identity.grant.publish_feeds.empty() &&
              identity.grant.replay_feeds.empty());
}

TEST(JoinTokenTest, ChangedTermsAreRejected) {
  JoinToken token = issue_test_token(1);
  JoinStatement statement = decode_message<JoinStatement>(token.statement).value();
  ++statement.terms.max_edge_count;
  token.statement = encode_message(statement);
  EXPECT_FALSE(verify_join_token(token));

  const KeyPointer key = generate_key();
  const CertificatePointer certificate = create_certificate("edge", *key, 0, kNoExpiry);
  add_token_extension(*certificate, token.statement);
  sign_certificate(*certificate, *certificate, *decode_private_key(token.private_key).value());
  EXPECT_FALSE(verify_certificate(*certificate, *decode_certificate(token.trust_anchor, "anchor").value()));
}

TEST(JoinTokenTest, AStatementIsUselessWithAnotherKeyOrAuthority) {
  const JoinToken token = issue_test_token(1);
  EXPECT_FALSE(verify_join_token({token.trust_anchor, token.statement, generate_edge_key()}));
  EXPECT_FALSE(verify_join_token({Authority::generate().get_certificate_pem(), token.statement, token.private_key}));
}

TEST(JoinTokenTest, ARevocationOfTheTokenOrOfTheEdgeCoversBothCertificates) {
  const JoinToken token = issue_test_token(2);
  const std::string key = generate_edge_key();
  const Identity sibling = certify_edge(token, generate_edge_key(), true)->get_identity();
  for (const bool is_node : {false, true}) {
    const Identity edge = certify_edge(token, key, is_node)->get_identity();
    const uint64_t version = to_version(kTestStartWallTime);
    const std::pair<Revocation, bool> cases[] = {
        {{.serial = edge.token->serial}, true},
        {{.concerns_node = true, .version = version, .name = "burst"}, true},
        {{.serial = edge.serial}, false},
        {{.concerns_node = true, .version = version, .name = edge.name}, false}};
    for (const auto& [entry, covers_sibling] : cases) {
      RevocationSet entries;
      entries.add_entry(entry);
      EXPECT_EQ(entries.find_state(edge), CertificateState::kRevoked) << entry.get_subject();
      EXPECT_EQ(entries.find_state(sibling).has_value(), covers_sibling) << entry.get_subject();
    }
  }
}

}  // namespace
}  // namespace feedrelay
