// The state of each certificate according to the operator's network.toml, and changes to it.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/config/network_config.h"
#include "core/security/authority.h"
#include "core/security/rights.h"
#include "operations/admin/grant_record.h"

namespace feedrelay {

// What `revoke`, `suspend` or `resume` applies to.
struct StateTarget {
  // Each has a serial. One that has no record has no name.
  std::vector<Identity> certificates;
  std::string name;  // Unless it is empty, also all unrecorded certificates of this node or client.
  bool is_node = false;
  bool may_be_node = false;  // Nothing tells whether `name` is a client or a node, so it selects both.

  // Of all entries that can apply to the target.
  std::vector<std::string> list_subjects() const;
};

class CertificateStates {
 public:
  explicit CertificateStates(const NetworkConfig& config);

  // Nullopt if no entry applies to `certificate`.
  std::optional<CertificateState> find_state(const Identity& certificate) const;
  const RevocationSet& get_signed_entries() const { return signed_entries_; }

  // The certificate of `record`, with the rights of its amendment.
  Identity get_amended_identity(const GrantRecord& record) const;
  // For one command's amendments of any of `certificates`.
  uint64_t choose_amendment_version(std::span<const Identity> certificates, WallTime now) const;
  // For a new certificate of `identity`, which no entry of its name must cover, even if the clock is behind.
  WallTime choose_issue_time(const Identity& identity, WallTime now) const;
  // Returns the signed entries that give `target` the state `state`, and one for each unsigned entry that lacks it.
  // Revoked certificates stay revoked. Every other state is signed anew, because network.toml may be an older copy.
  std::vector<Revocation> sign_changes(const Authority& authority, std::span<const GrantRecord> records,
                                       const StateTarget& target, CertificateState state, WallTime now) const;

 private:
  // At least `now`, and above the versions of `subjects`.
  uint64_t choose_version(std::span<const std::string> subjects, WallTime now) const;

  RevocationSet signed_entries_;
  std::vector<std::string> unsigned_serials_;
};

Result<Revocation> sign_amendment(const Authority& authority, const Identity& client, const Rights& rights,
                                  uint64_t version);
// Removes the expired ones of one client's `certificates`, unless they are the last. An amendment must not revive a
// certificate that another has replaced.
void remove_replaced_certificates(std::vector<Identity>& certificates, WallTime now);

// Returns credentials with which a command connects to the nodes. They grant nothing, and no revocation covers them.
Credentials issue_operator_credentials(const Authority& authority, WallTime now);

}  // namespace feedrelay
