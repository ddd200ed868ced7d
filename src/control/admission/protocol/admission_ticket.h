// Proof that a subscription was admitted. The admitting edge signs it with its certificate's key and attaches the
// certificate, so that any edge can verify it with the trust anchor alone.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>

#include "core/base/bytes.h"
#include "core/config/network_config.h"
#include "core/security/credentials.h"

namespace feedrelay {

// On the region's clock. A ticket outlasts an outage of minutes, but cannot be kept for another match.
inline constexpr Duration kTicketLifetime = 5min;
inline constexpr Duration kTicketRenewalAge = 1min;

// What the signature covers. The verifier supplies these values itself; they are not in the ticket.
struct TicketTerms {
  std::string client_serial;
  std::string feed;
  std::string region;
  uint64_t subscription_id = 0;
  WallTime expiry;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(client_serial, feed, region, subscription_id, expiry);
  }
};

class TicketAuthority {
 public:
  explicit TicketAuthority(Credentials credentials);

  Buffer issue_ticket(const TicketTerms& terms, WallTime admission_time = {}) const;
  // The admission time, if an edge whose certificate is not revoked has signed `terms`. The caller checks terms.expiry.
  // The issuer may have been removed from `config`: its subscribers need their tickets at just that time.
  std::optional<WallTime> verify_ticket(Bytes ticket, const TicketTerms& terms, const NetworkConfig& config);
  // False if verify_ticket would reject `ticket` because its issuer is not trusted or has been revoked.
  bool has_valid_issuer(Bytes ticket, const NetworkConfig& config);

 private:
  struct Issuer {
    Identity identity;
    std::shared_ptr<EVP_PKEY> key;
  };

  std::optional<Issuer> load_issuer(const Buffer& certificate_der) const;
  bool is_revoked(const Issuer& issuer, const NetworkConfig& config) const;
  const Issuer* find_issuer(const Buffer& certificate_der);

  Credentials credentials_;
  Buffer certificate_der_;
  // Parsing and verifying a certificate costs several signature checks.
  absl::flat_hash_map<Buffer, Issuer> issuers_;
};

}  // namespace feedrelay
