// A certificate, its private key and the network's trust anchor.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "core/base/error.h"
#include "core/security/identity.h"
#include "core/security/signature.h"

namespace feedrelay {

struct CredentialsPem {
  std::string trust_anchor;
  std::string certificate;
  std::string private_key;
};

class RevocationList;

// Cheap to copy; threads may share it.
class Credentials {
 public:
  // Fails unless the trust anchor signed the certificate and the private key belongs to it.
  static Result<Credentials> load(const CredentialsPem& pem);

  const Identity& get_identity() const;
  // TLS 1.3 only, for both ends: requires a peer certificate that the trust anchor signed; no tickets, no early data.
  // It does not check validity periods: the caller compares Identity::expiry with its own time.
  SSL_CTX* get_tls_context() const;
  bool verify_authority_signature(Bytes bytes, const Signature& signature) const;
  // With the holder's own key. `bytes` must start with a label, which separates them from what TLS signs.
  Signature sign_bytes(Bytes bytes) const;
  // Empty after load. All copies share it, so what one endpoint learns applies to the others.
  RevocationList& get_revocations() const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

// Does not verify the signature.
Result<Identity> read_identity(const X509* certificate);

}  // namespace feedrelay
