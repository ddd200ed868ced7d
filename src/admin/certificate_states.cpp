#include "admin/certificate_states.h"

#include <algorithm>
#include <map>

namespace feedrelay {
namespace {

const Revocation* find_signed_entry(const NetworkConfig& config, const std::string& serial) {
  const Revocation* current = nullptr;
  for (const Revocation& entry : config.revocations) {
    if (entry.serial == serial && (current == nullptr || entry.supersedes(*current))) current = &entry;
  }
  return current;
}

}  // namespace

std::optional<CertificateState> find_certificate_state(const NetworkConfig& config, const std::string& serial) {
  if (std::ranges::count(config.revoked_serials, serial) > 0) return CertificateState::kRevoked;
  const Revocation* entry = find_signed_entry(config, serial);
  return entry != nullptr ? std::optional(entry->state) : std::nullopt;
}

std::vector<Revocation> sign_state_changes(const Authority& authority, const NetworkConfig& config,
                                           std::span<const GrantRecord> records, std::span<const std::string> targets,
                                           CertificateState state, WallTime now) {
  std::map<std::string, CertificateState> new_states;
  for (const std::string& serial : targets) new_states[serial] = state;
  for (const std::string& serial : config.revoked_serials) new_states[serial] = CertificateState::kRevoked;

  std::vector<Revocation> entries;
  for (const auto& [serial, new_state] : new_states) {
    const Revocation* current = find_signed_entry(config, serial);
    if (current != nullptr && (current->state == new_state || current->state == CertificateState::kRevoked)) continue;
    const auto record = std::ranges::find(records, serial, &GrantRecord::serial);
    // An entry without this flag would not supersede one with it.
    const bool concerns_node =
        record == records.end() || record->is_node || (current != nullptr && current->concerns_node);
    // The time also orders this entry after those of another copy of network.toml.
    const auto version = static_cast<uint64_t>(now.time_since_epoch() / 1ms);
    Revocation& entry = entries.emplace_back(
        Revocation{.serial = serial,
                   .state = new_state,
                   .concerns_node = concerns_node,
                   .version = current != nullptr ? std::max(version, current->version + 1) : version});
    entry.signature = authority.sign_bytes(entry.encode_signed_bytes());
  }
  return entries;
}

}  // namespace feedrelay
