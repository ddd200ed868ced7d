// How an edge gets the credentials of a rights-holder who has only an SRT passphrase.
//
// The grant is an ordinary client certificate, from whose private key the passphrase derives. A signed entry, which
// travels and is stored like a revocation, holds the certificate and that key, wrapped for each edge that may serve it.
#pragma once

#include <span>

#include "core/security/authority.h"
#include "core/security/revocation.h"

namespace feedrelay {

struct SrtGrant {
  Credentials credentials;
  std::string passphrase;
  Buffer edge_secret;              // Shared by the grant's edges, and unknown to its holder.
  std::vector<std::string> edges;  // Their names.
};

std::string derive_srt_passphrase(const Credentials& holder);

// Fails if the certificate is too large for an entry.
Result<Revocation> seal_srt_grant(const Authority& authority, const Credentials& holder,
                                  std::span<const Credentials> edges);
// Fails unless `entry` was sealed for `edge`. The caller has verified its signature.
Result<SrtGrant> open_srt_grant(const Revocation& entry, const Credentials& edge);

// The names of the edges for which `entry` was sealed.
std::vector<std::string> list_srt_grant_edges(const Revocation& entry);

// HMAC-SHA-256.
Buffer compute_hmac(Bytes key, Bytes message);

}  // namespace feedrelay
