// The authority's statement that a certificate is revoked, suspended, or valid again after a suspension.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "security/signature.h"

namespace feedrelay {

// The values are signed, and stored in files.
enum class CertificateState : uint8_t { kResumed, kSuspended, kRevoked };

struct Revocation {
  std::string serial;
  CertificateState state = CertificateState::kRevoked;
  // True unless the certificate is known to be a client's. Clients are sent only these.
  bool concerns_node = false;
  // Orders the suspensions and resumptions of one serial.
  uint64_t version = 0;
  Signature signature{};  // The authority's, of encode_signed_bytes().

  Buffer encode_signed_bytes() const;
  // A total order for one serial, so that all holders converge: kRevoked is final, and otherwise the version decides.
  bool supersedes(const Revocation& other) const;

  bool operator==(const Revocation& other) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(serial, state, concerns_node, version, signature);
  }
};

}  // namespace feedrelay
