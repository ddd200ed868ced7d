#include "security/revocation.h"

#include <tuple>

#include "wire/codec.h"

namespace feedrelay {

// The label separates these signatures from those of certificates, whose input starts with a DER SEQUENCE tag.
Buffer Revocation::encode_signed_bytes() const {
  Buffer bytes;
  MessageWriter{bytes}(std::string("feedrelay revocation"), serial, state, concerns_node, version);
  return bytes;
}

bool Revocation::supersedes(const Revocation& other) const {
  const auto get_rank = [](const Revocation& entry) {
    return std::tuple(entry.state == CertificateState::kRevoked, entry.concerns_node, entry.version, entry.state);
  };
  return get_rank(*this) > get_rank(other);
}

}  // namespace feedrelay
