#include "security/tls_library.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "security/certificate.h"

namespace feedrelay {
namespace {

using DigestContext = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;
using KeyContext = OpenSslPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;

// A null `library` is OpenSSL's default one.
Buffer sign_message(OSSL_LIB_CTX* library, EVP_PKEY& key, const Buffer& message) {
  const DigestContext context(EVP_MD_CTX_new());
  Buffer signature(64);
  size_t size = signature.size();
  const bool is_signed = EVP_DigestSignInit_ex(context.get(), nullptr, nullptr, library, nullptr, &key, nullptr) == 1 &&
                         EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) == 1;
  return is_signed ? signature : Buffer{};
}

bool verify_message(EVP_PKEY& key, const Buffer& message, const Buffer& signature) {
  const DigestContext context(EVP_MD_CTX_new());
  return EVP_DigestVerifyInit_ex(context.get(), nullptr, nullptr, get_tls_library(), nullptr, &key, nullptr) == 1 &&
         EVP_DigestVerify(context.get(), signature.data(), signature.size(), message.data(), message.size()) == 1;
}

KeyPointer generate_key(OSSL_LIB_CTX* library, const char* type) {
  return KeyPointer(EVP_PKEY_Q_keygen(library, nullptr, type));
}

Buffer derive_secret(OSSL_LIB_CTX* library, EVP_PKEY& key, EVP_PKEY& peer_key) {
  const KeyContext context(EVP_PKEY_CTX_new_from_pkey(library, &key, nullptr));
  Buffer secret(32);
  size_t size = secret.size();
  EXPECT_TRUE(EVP_PKEY_derive_init(context.get()) == 1 && EVP_PKEY_derive_set_peer(context.get(), &peer_key) == 1 &&
              EVP_PKEY_derive(context.get(), secret.data(), &size) == 1);
  return secret;
}

TEST(TlsLibrary, SignsLikeTheDefaultLibrary) {
  const KeyPointer key = generate_key(nullptr, "ED25519");
  const Buffer message{1, 2, 3};
  const Buffer signature = sign_message(get_tls_library(), *key, message);
  EXPECT_EQ(signature.size(), 64U);
  EXPECT_EQ(signature, sign_message(nullptr, *key, message));
}

TEST(TlsLibrary, RejectsAnotherMessageKeyOrSignature) {
  const KeyPointer key = generate_key(nullptr, "ED25519");
  const Buffer message{1, 2, 3};
  Buffer signature = sign_message(nullptr, *key, message);
  EXPECT_TRUE(verify_message(*key, message, signature));
  EXPECT_FALSE(verify_message(*key, {1, 2, 4}, signature));
  EXPECT_FALSE(verify_message(*generate_key(nullptr, "ED25519"), message, signature));
  EXPECT_FALSE(verify_message(*key, message, Buffer(signature.begin(), signature.end() - 1)));
  signature[7] ^= 1;
  EXPECT_FALSE(verify_message(*key, message, signature));
}

TEST(TlsLibrary, CannotSignWithAPublicKey) {
  Buffer bytes(32);
  size_t size = bytes.size();
  ASSERT_EQ(EVP_PKEY_get_raw_public_key(generate_key(nullptr, "ED25519").get(), bytes.data(), &size), 1);
  const KeyPointer key(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, bytes.data(), size));
  EXPECT_EQ(sign_message(get_tls_library(), *key, {1}), Buffer{});
}

TEST(TlsLibrary, GeneratesDistinctKeysThatAgreeWithTheDefaultLibrary) {
  const KeyPointer key = generate_key(get_tls_library(), "X25519");
  const KeyPointer peer_key = generate_key(nullptr, "X25519");
  const Buffer secret = derive_secret(get_tls_library(), *key, *peer_key);
  EXPECT_EQ(secret, derive_secret(nullptr, *peer_key, *key));
  EXPECT_NE(secret, derive_secret(get_tls_library(), *generate_key(get_tls_library(), "X25519"), *peer_key));
}

}  // namespace
}  // namespace feedrelay
