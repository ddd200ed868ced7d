#include "operations/admin/certificate_states.h"

#include <algorithm>
#include <set>

namespace feedrelay {
namespace {

// It allows for wrong clocks.
constexpr Duration kOperatorCertificateLifetime = std::chrono::years(100);

// Unsigned entries for `target.name`.
std::vector<Revocation> list_name_entries(const StateTarget& target, CertificateState state, uint64_t version) {
  if (target.name.empty()) return {};
  std::vector<Revocation> entries;
  for (const bool is_node : {false, true}) {
    if (is_node == target.is_node || target.may_be_node)
      entries.push_back({.state = state, .concerns_node = is_node, .version = version, .name = target.name});
  }
  return entries;
}

}  // namespace

std::vector<std::string> StateTarget::list_subjects() const {
  std::set<std::string> subjects;
  for (const Identity& certificate : certificates) {
    subjects.insert(certificate.serial);
    if (certificate.name.empty()) continue;
    for (std::string& subject : feedrelay::list_subjects(certificate)) subjects.insert(std::move(subject));
  }
  if (certificates.empty()) {
    for (const Revocation& entry : list_name_entries(*this, CertificateState::kRevoked, 0))
      subjects.insert(entry.get_subject());
  }
  return {subjects.begin(), subjects.end()};
}

CertificateStates::CertificateStates(const NetworkConfig& config) : unsigned_serials_(config.revoked_serials) {
  for (const Revocation& entry : config.revocations) signed_entries_.add_entry(entry);
}

std::optional<CertificateState> CertificateStates::find_state(const Identity& certificate) const {
  if (std::ranges::count(unsigned_serials_, certificate.serial) > 0) return CertificateState::kRevoked;
  return signed_entries_.find_state(certificate);
}

uint64_t CertificateStates::choose_version(std::span<const std::string> subjects, WallTime now) const {
  uint64_t version = to_version(now);
  for (const std::string& subject : subjects) {
    if (const Revocation* entry = signed_entries_.find_entry(subject)) version = std::max(version, entry->version + 1);
  }
  return version;
}

Identity CertificateStates::get_amended_identity(const GrantRecord& record) const {
  Identity identity = record.to_identity();
  const Revocation* const entry = signed_entries_.find_entry(format_amendment_subject(record.serial));
  if (std::optional<Rights> rights = entry != nullptr ? decode_rights(entry->amendment) : std::nullopt)
    amend_identity(identity, std::make_shared<const Rights>(std::move(*rights)));
  return identity;
}

uint64_t CertificateStates::choose_amendment_version(std::span<const Identity> certificates, WallTime now) const {
  std::vector<std::string> subjects;
  for (const Identity& identity : certificates) subjects.push_back(format_amendment_subject(identity.serial));
  return choose_version(subjects, now);
}

WallTime CertificateStates::choose_issue_time(const Identity& identity, WallTime now) const {
  const std::chrono::milliseconds version(choose_version(list_subjects(identity), now));
  return WallTime{std::chrono::ceil<std::chrono::seconds>(version)};
}

std::vector<Revocation> CertificateStates::sign_changes(const Authority& authority,
                                                        std::span<const GrantRecord> records, const StateTarget& target,
                                                        CertificateState state, WallTime now) const {
  // The time also orders these entries after those of another copy of network.toml.
  const uint64_t version = choose_version(target.list_subjects(), now);
  std::vector<Revocation> entries;
  RevocationSet revised_entries = signed_entries_;
  const auto sign_entry = [&](Revocation entry) {
    entry.signature = authority.sign_bytes(entry.encode_signed_bytes());
    revised_entries.add_entry(entry);
    entries.push_back(std::move(entry));
  };
  const auto sign_serial = [&](const std::string& serial, CertificateState new_state) {
    const Revocation* const current = revised_entries.find_entry(serial);
    if (current != nullptr && current->state == CertificateState::kRevoked) return;
    const auto record = std::ranges::find(records, serial, &GrantRecord::serial);
    // An entry without this flag would not supersede one with it.
    const bool concerns_node =
        record == records.end() || record->is_node || (current != nullptr && current->concerns_node);
    sign_entry({.serial = serial, .state = new_state, .concerns_node = concerns_node, .version = version});
  };
  for (const std::string& serial : unsigned_serials_) sign_serial(serial, CertificateState::kRevoked);
  for (const Identity& certificate : target.certificates) sign_serial(certificate.serial, state);
  // Issue times are rounded up, so this also covers a certificate of the current second.
  const uint64_t name_version = std::max(version, to_version(std::chrono::ceil<std::chrono::seconds>(now)));
  for (Revocation& entry : list_name_entries(target, state, name_version)) sign_entry(std::move(entry));
  return entries;
}

Result<Revocation> sign_amendment(const Authority& authority, const Identity& client, const Rights& rights,
                                  uint64_t version) {
  return encode_rights(rights).map([&](Buffer bytes) {
    Revocation entry{.serial = client.serial,
                     .state = CertificateState::kResumed,
                     .version = version,
                     .name = client.name,
                     .amendment = std::move(bytes)};
    entry.signature = authority.sign_bytes(entry.encode_signed_bytes());
    return entry;
  });
}

void remove_replaced_certificates(std::vector<Identity>& certificates, WallTime now) {
  WallTime last_expiry;
  for (const Identity& identity : certificates) last_expiry = std::max(last_expiry, identity.expiry);
  std::erase_if(certificates,
                [&](const Identity& identity) { return identity.expiry <= now && identity.expiry < last_expiry; });
}

Credentials issue_operator_credentials(const Authority& authority, WallTime now) {
  // A client may have this name too, and an entry of a name covers no certificate with a later issue time.
  const WallTime expiry = now + kOperatorCertificateLifetime;
  return Credentials::load(authority.issue({.name = "operator", .expiry = expiry, .issue_time = expiry}).value())
      .value();
}

}  // namespace feedrelay
