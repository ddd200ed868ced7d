#include "core/security/revocation.h"

#include <algorithm>
#include <tuple>

#include "core/wire/codec.h"

namespace feedrelay {
namespace {

std::string format_name_subject(const std::string& name, bool is_node, bool is_revocation) {
  return std::string(is_revocation ? "revoked " : "suspended ") + (is_node ? "node " : "client ") + name;
}

std::string format_srt_prefix(const std::string& holder) { return "srt " + holder + " "; }

}  // namespace

// The label separates these signatures from those of certificates, whose input starts with a DER SEQUENCE tag.
Buffer Revocation::encode_signed_bytes() const {
  Buffer bytes;
  if (is_amendment()) {
    MessageWriter{bytes}(std::string("feedrelay amendment"), serial, state, concerns_node, version, name, srt_grant,
                         amendment);
    return bytes;
  }
  MessageWriter{bytes}(std::string("feedrelay revocation"), serial, state, concerns_node, version);
  if (!name.empty()) MessageWriter{bytes}(name);
  if (!srt_grant.empty()) MessageWriter{bytes}(srt_grant);
  return bytes;
}

std::string Revocation::get_subject() const {
  if (is_amendment()) return format_amendment_subject(serial);
  if (!srt_grant.empty()) return format_srt_prefix(name) + serial;
  return name.empty() ? serial : format_name_subject(name, concerns_node, state == CertificateState::kRevoked);
}

bool Revocation::supersedes(const Revocation& other) const {
  const auto get_rank = [](const Revocation& entry) {
    return std::tuple(entry.state == CertificateState::kRevoked, entry.concerns_node, entry.version, entry.state,
                      entry.amendment);
  };
  return get_rank(*this) > get_rank(other);
}

std::vector<std::string> list_subjects(const Identity& identity) {
  // Both certificates of a joined edge are covered by the entries of its node and of its token.
  const bool is_node = identity.is_node || identity.token;
  std::vector<std::string> subjects{identity.serial, format_name_subject(identity.name, is_node, true),
                                    format_name_subject(identity.name, is_node, false)};
  if (identity.token)
    subjects.insert(subjects.end(), {identity.token->serial, format_name_subject(identity.token->name, true, true)});
  return subjects;
}

bool has_listed_serial(const std::vector<std::string>& serials, const Identity& identity) {
  return std::ranges::any_of(serials, [&](const std::string& serial) {
    return serial == identity.serial || (identity.token && serial == identity.token->serial);
  });
}

std::string format_amendment_subject(const std::string& serial) { return "amended " + serial; }

uint64_t to_version(WallTime time) { return static_cast<uint64_t>(time.time_since_epoch() / 1ms); }

bool RevocationSet::is_new(const Revocation& entry) const {
  const Revocation* const current = find_entry(entry.get_subject());
  return current == nullptr || entry.supersedes(*current);
}

void RevocationSet::add_entry(const Revocation& entry) {
  if (is_new(entry)) entries_[entry.get_subject()] = entry;
}

const Revocation* RevocationSet::find_entry(const std::string& subject) const {
  const auto current = entries_.find(subject);
  return current != entries_.end() ? &current->second : nullptr;
}

std::vector<Revocation> RevocationSet::list_srt_grants(const std::string& holder) const {
  const std::string prefix = format_srt_prefix(holder);
  std::vector<Revocation> grants;
  for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix); ++entry)
    grants.push_back(entry->second);
  return grants;
}

std::optional<CertificateState> RevocationSet::find_state(const Identity& identity) const {
  const Revocation* newest = nullptr;
  for (const std::string& subject : list_subjects(identity)) {
    const Revocation* const entry = find_entry(subject);
    if (entry == nullptr || (!entry->name.empty() && entry->version < to_version(identity.issue_time))) continue;
    if (entry->state == CertificateState::kRevoked) return entry->state;
    if (newest == nullptr || entry->version > newest->version) newest = entry;
  }
  return newest != nullptr ? std::optional(newest->state) : std::nullopt;
}

}  // namespace feedrelay
