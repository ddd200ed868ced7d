// The authority's statement that a certificate is revoked, suspended, or valid again after a suspension.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.h"
#include "core/security/identity.h"
#include "core/security/signature.h"

namespace feedrelay {

// The values are signed, and stored in files.
enum class CertificateState : uint8_t { kResumed, kSuspended, kRevoked };

struct Revocation {
  std::string serial;  // Only an SRT grant or an amendment has both this and `name`.
  CertificateState state = CertificateState::kRevoked;
  // True unless the certificate is known to be a client's. Clients are sent only these.
  bool concerns_node = false;
  // Orders the entries of one subject. At least the Unix time of signing, in milliseconds.
  uint64_t version = 0;
  Signature signature{};  // The authority's, of encode_signed_bytes().
  // Selects all certificates of this node or client that were issued up to `version`, whether or not the operator
  // still knows their serials.
  std::string name;
  // Unless it is empty, the entry changes no state. It hands out the certificate `serial` of `name`: see srt_grant.h.
  Buffer srt_grant;
  // Unless it is empty, the entry changes no state. It replaces the rights of the client `serial`: see rights.h.
  Buffer amendment;

  bool is_amendment() const { return !amendment.empty(); }
  bool changes_state() const { return amendment.empty() && srt_grant.empty(); }
  Buffer encode_signed_bytes() const;
  // The serial, or a text that is no serial. A name has one subject for its revocations and one for its suspensions,
  // because a revocation does not cover the certificates that follow it.
  std::string get_subject() const;
  // A total order for one subject, so that all holders converge: kRevoked is final, and otherwise the version decides.
  bool supersedes(const Revocation& other) const;

  bool operator==(const Revocation& other) const = default;
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(serial, state, concerns_node, version, signature, name, srt_grant, amendment);
  }
};

// The subjects of the entries that can apply to `identity`. The first is its serial.
std::vector<std::string> list_subjects(const Identity& identity);
// True if the unsigned revocations `serials` name the certificate or its join token.
bool has_listed_serial(const std::vector<std::string>& serials, const Identity& identity);
std::string format_amendment_subject(const std::string& serial);
// In the unit of Revocation::version.
uint64_t to_version(WallTime time);

// The current entry of each subject. It verifies no signature.
class RevocationSet {
 public:
  bool is_new(const Revocation& entry) const;
  // Does nothing unless is_new(entry).
  void add_entry(const Revocation& entry);
  const Revocation* find_entry(const std::string& subject) const;
  std::vector<Revocation> list_srt_grants(const std::string& holder) const;
  // Nullopt if no entry applies. Otherwise kRevoked if any says so, and else the state with the highest version.
  std::optional<CertificateState> find_state(const Identity& identity) const;

 private:
  std::map<std::string, Revocation> entries_;
};

// Whether a process would still have an entry after a crash.
enum class StorageState : uint8_t { kPending, kStored, kFailed };

}  // namespace feedrelay
