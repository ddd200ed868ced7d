#include "core/security/credentials.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "core/security/authority.h"
#include "core/security/certificate.h"

namespace feedrelay {
namespace {

using TlsPointer = OpenSslPointer<SSL, SSL_free>;

const WallTime kExpiry{2'000'000'000s};

CredentialsPem issue_pem(const Authority& authority, const std::string& name, bool is_node = false) {
  return authority.issue({.name = name, .is_node = is_node, .expiry = kExpiry}).value();
}

TlsPointer create_session(const CredentialsPem& pem) {
  return TlsPointer(SSL_new(Credentials::load(pem).value().get_tls_context()));
}

// Returns whether both ends completed the handshake.
bool run_handshake(SSL* client, SSL* server) {
  BIO* client_bio = nullptr;
  BIO* server_bio = nullptr;
  BIO_new_bio_pair(&client_bio, 0, &server_bio, 0);
  SSL_set_bio(client, client_bio, client_bio);
  SSL_set_bio(server, server_bio, server_bio);
  for (int round = 0; round < 3; ++round) {
    SSL_connect(client);
    SSL_accept(server);
  }
  return SSL_is_init_finished(client) == 1 && SSL_is_init_finished(server) == 1;
}

// Makes `session` present `certificate`, without the checks of Credentials::load.
void replace_certificate(SSL* session, X509* certificate, const std::string& private_key_pem) {
  const KeyPointer key = decode_private_key(private_key_pem, *certificate).value();
  ASSERT_EQ(SSL_use_cert_and_key(session, certificate, key.get(), nullptr, 1), 1);
}

TEST(Credentials, CarryTheIdentityThatWasIssued) {
  const Identity issued{.name = "holder:1", .grant = {{"a"}, {"b-*", "c"}, {"*"}, 7, 300}, .expiry = kExpiry};
  const Credentials credentials = Credentials::load(Authority::generate().issue(issued).value()).value();
  const Identity& identity = credentials.get_identity();
  EXPECT_EQ(identity.name, "holder:1");
  EXPECT_FALSE(identity.is_node);
  EXPECT_EQ(identity.grant.publish_feeds, issued.grant.publish_feeds);
  EXPECT_EQ(identity.grant.subscribe_feeds, issued.grant.subscribe_feeds);
  EXPECT_EQ(identity.grant.replay_feeds, issued.grant.replay_feeds);
  EXPECT_EQ(identity.grant.priority, 7U);
  EXPECT_EQ(identity.grant.max_subscriptions, 300U);
  EXPECT_EQ(identity.expiry, kExpiry);
  EXPECT_EQ(identity.serial.size(), 16U);
  EXPECT_EQ(identity.serial.find_first_not_of("0123456789abcdef"), std::string::npos);
}

TEST(Credentials, RejectAForeignKeyAnchorOrText) {
  const Authority authority = Authority::generate();
  const CredentialsPem pem = issue_pem(authority, "a");
  EXPECT_EQ(
      Credentials::load({pem.trust_anchor, pem.certificate, issue_pem(authority, "a").private_key}).error().message,
      "private key does not belong to the certificate");
  EXPECT_EQ(Credentials::load({Authority::generate().get_certificate_pem(), pem.certificate, pem.private_key})
                .error()
                .message,
            "certificate of \"a\" was not issued by the trust anchor");
  EXPECT_EQ(Credentials::load({"", pem.certificate, pem.private_key}).error().message,
            "trust anchor is not a PEM-encoded X.509 certificate");
}

TEST(Authority, IssuesForTheSameNetworkAfterReloading) {
  const Authority original = Authority::generate();
  const Authority loaded = Authority::load(original.get_certificate_pem(), original.get_private_key_pem()).value();
  EXPECT_TRUE(
      run_handshake(create_session(issue_pem(original, "a")).get(), create_session(issue_pem(loaded, "b")).get()));
}

TEST(Authority, RejectsInvalidNamesAndOversizedGrants) {
  const Authority authority = Authority::generate();
  EXPECT_FALSE(authority.issue({.name = "../a"}));
  EXPECT_FALSE(authority.issue({.name = "a", .grant = {.subscribe_feeds = {"[a-z]"}}}));
  EXPECT_FALSE(authority.issue({.name = "a", .grant = {.subscribe_feeds = std::vector<std::string>(1000, "feed")}}));
}

TEST(Authority, CannotBeLoadedFromIssuedCredentials) {
  const CredentialsPem pem = issue_pem(Authority::generate(), "a");
  EXPECT_FALSE(Authority::load(pem.certificate, pem.private_key));
}

TEST(Handshake, TellsNodesFromClientsOfTheSameName) {
  const Authority authority = Authority::generate();
  const TlsPointer client = create_session(issue_pem(authority, "edge-1"));
  const TlsPointer server = create_session(issue_pem(authority, "edge-1", true));
  ASSERT_TRUE(run_handshake(client.get(), server.get()));
  EXPECT_TRUE(read_identity(SSL_get0_peer_certificate(client.get())).value().is_node);
  EXPECT_FALSE(read_identity(SSL_get0_peer_certificate(server.get())).value().is_node);
}

TEST(Handshake, CarriesTheLargestGrant) {
  const Authority authority = Authority::generate();
  const Grant grant{.subscribe_feeds = std::vector<std::string>(kMaxGrantBytes / 65 - 1, std::string(64, 'f'))};
  const TlsPointer client = create_session(authority.issue({.name = "a", .grant = grant}).value());
  EXPECT_TRUE(run_handshake(client.get(), create_session(issue_pem(authority, "b", true)).get()));
}

TEST(Handshake, FailsWithACertificateOfAnotherAuthority) {
  const Authority authority = Authority::generate();
  const CredentialsPem foreign = issue_pem(Authority::generate(), "a");
  const TlsPointer client = create_session(issue_pem(authority, "a"));
  replace_certificate(client.get(), decode_certificate(foreign.certificate, "").value().get(), foreign.private_key);
  EXPECT_FALSE(run_handshake(client.get(), create_session(issue_pem(authority, "b", true)).get()));
  EXPECT_FALSE(run_handshake(create_session(issue_pem(authority, "b")).get(), create_session(foreign).get()));
}

TEST(Handshake, FailsWithANodeCertificateSignedByAClient) {
  const Authority authority = Authority::generate();
  const CredentialsPem holder = issue_pem(authority, "holder");
  const CertificatePointer holder_certificate = decode_certificate(holder.certificate, "").value();
  const CredentialsPem node = issue_pem(Authority::generate(), "gateway-1", true);
  const CertificatePointer node_certificate = decode_certificate(node.certificate, "").value();
  X509_set_issuer_name(node_certificate.get(), X509_get_subject_name(holder_certificate.get()));
  const KeyPointer holder_key = decode_private_key(holder.private_key, *holder_certificate).value();
  ASSERT_GT(X509_sign(node_certificate.get(), holder_key.get(), nullptr), 0);

  const TlsPointer client = create_session(holder);
  replace_certificate(client.get(), node_certificate.get(), node.private_key);
  ASSERT_EQ(SSL_add1_chain_cert(client.get(), holder_certificate.get()), 1);
  EXPECT_FALSE(run_handshake(client.get(), create_session(issue_pem(authority, "b", true)).get()));
}

TEST(Handshake, FailsWithoutAClientCertificate) {
  const Authority authority = Authority::generate();
  const TlsPointer client = create_session(issue_pem(authority, "a"));
  SSL_certs_clear(client.get());
  EXPECT_FALSE(run_handshake(client.get(), create_session(issue_pem(authority, "b", true)).get()));
}

TEST(Handshake, InteroperatesWithTheDefaultLibraryContext) {
  const Authority authority = Authority::generate();
  const CredentialsPem pem = issue_pem(authority, "a", true);
  const OpenSslPointer<SSL_CTX, SSL_CTX_free> context(SSL_CTX_new(TLS_method()));
  const auto create_default_session = [&] {
    TlsPointer session(SSL_new(context.get()));
    replace_certificate(session.get(), decode_certificate(pem.certificate, "").value().get(), pem.private_key);
    return session;
  };
  EXPECT_TRUE(run_handshake(create_default_session().get(), create_session(pem).get()));
  EXPECT_TRUE(run_handshake(create_session(pem).get(), create_default_session().get()));
}

TEST(FeedPatterns, MatchWholeValidNames) {
  EXPECT_TRUE(matches_feed({"other", "final-*"}, "final-4k"));
  EXPECT_TRUE(matches_feed({"*"}, "a"));
  EXPECT_FALSE(matches_feed({"final"}, "final-4k"));
  EXPECT_FALSE(matches_feed({}, "a"));
  EXPECT_FALSE(matches_feed({"a"}, std::string_view("a\0b", 3)));
}

}  // namespace
}  // namespace feedrelay
