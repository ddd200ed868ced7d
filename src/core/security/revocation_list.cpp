#include "core/security/revocation_list.h"

#include "core/wire/codec.h"

namespace feedrelay {
namespace {

uint64_t get_digest_term(const Revocation& entry) { return load_integer<uint64_t>(entry.signature.data()); }

}  // namespace

Result<> RevocationList::add_entries(std::span<const Revocation> entries) {
  Result<> result;
  bool has_changed = false;
  for (const Revocation& entry : entries) {
    if (const std::lock_guard lock(mutex_); !current_entries_.is_new(entry)) continue;
    // Outside the lock, which the workers take for each handshake.
    if (!verify_signature(*authority_key_, entry.encode_signed_bytes(), entry.signature)) {
      result = make_error("the {} of {} {} is not signed by this network's authority",
                          entry.srt_grant.empty() ? "revocation" : "SRT grant", entry.name.empty() ? "serial" : "name",
                          quote_text(entry.name.empty() ? entry.serial : entry.name));
      break;
    }
    const std::lock_guard lock(mutex_);
    if (!current_entries_.is_new(entry)) continue;
    append_entry(entry);
    has_changed = true;
  }
  if (has_changed && listener_) listener_();
  return result;
}

void RevocationList::append_entry(const Revocation& entry) {
  const std::string subject = entry.get_subject();
  if (const auto index = indexes_.find(subject); index != indexes_.end())
    digest_ -= get_digest_term(*std::exchange(log_[index->second], nullptr));
  digest_ += get_digest_term(entry);
  current_entries_.add_entry(entry);
  has_node_name_entry_ |= entry.concerns_node && !entry.name.empty();
  indexes_[subject] = log_.size();
  log_.push_back(current_entries_.find_entry(subject));
  size_.store(log_.size(), std::memory_order_release);
}

bool RevocationList::is_denied(const Identity& identity) const {
  if (get_size() == 0) return false;
  const std::lock_guard lock(mutex_);
  return current_entries_.find_state(identity).value_or(CertificateState::kResumed) != CertificateState::kResumed;
}

bool RevocationList::is_denied(const std::string& serial) const { return is_denied(Identity{.serial = serial}); }

void RevocationList::add_node_identity(const Identity& node) {
  const std::lock_guard lock(mutex_);
  node_identities_.try_emplace(node.serial, node);
}

bool RevocationList::may_deny_node(const std::string& serial) const {
  if (get_size() == 0) return false;
  std::unique_lock lock(mutex_);
  const auto entry = node_identities_.find(serial);
  if (entry == node_identities_.end() && has_node_name_entry_) return true;
  const Identity node = entry != node_identities_.end() ? entry->second : Identity{.serial = serial};
  lock.unlock();
  return is_denied(node);
}

std::optional<Revocation> RevocationList::find_entry(const std::string& subject) const {
  const std::lock_guard lock(mutex_);
  const Revocation* const entry = current_entries_.find_entry(subject);
  return entry != nullptr ? std::optional(*entry) : std::nullopt;
}

std::vector<Revocation> RevocationList::list_srt_grants(const std::string& holder) const {
  const std::lock_guard lock(mutex_);
  return current_entries_.list_srt_grants(holder);
}

RevocationList::Digest RevocationList::get_digest() const {
  const std::lock_guard lock(mutex_);
  return {log_.size(), digest_};
}

RevocationList::Snapshot RevocationList::get_snapshot() const {
  const std::lock_guard lock(mutex_);
  Snapshot snapshot{.size = log_.size()};
  for (const Revocation* const entry : log_) {
    if (entry != nullptr) snapshot.entries.push_back(*entry);
  }
  return snapshot;
}

std::vector<Revocation> RevocationList::take_last_entries(SequenceRange& range, size_t max_bytes,
                                                          bool selects_nodes_only) const {
  const std::lock_guard lock(mutex_);
  std::vector<Revocation> entries;
  Buffer bytes;
  for (; range.end > range.begin; --range.end) {
    const Revocation* const entry = log_.at(range.end - 1);
    if (entry == nullptr || (selects_nodes_only && !entry->concerns_node)) continue;
    MessageWriter{bytes}(*entry);
    if (bytes.size() > max_bytes && !entries.empty()) break;
    entries.push_back(*entry);
  }
  return entries;
}

void RevocationList::record_storage_result(size_t snapshot_size, bool is_stored) {
  const std::lock_guard lock(mutex_);
  (is_stored ? stored_size_ : failed_size_) = snapshot_size;
}

StorageState RevocationList::get_storage_state(const std::string& subject) const {
  const std::lock_guard lock(mutex_);
  const auto index = indexes_.find(subject);
  if (!listener_ || index == indexes_.end() || index->second < stored_size_) return StorageState::kStored;
  return index->second < failed_size_ ? StorageState::kFailed : StorageState::kPending;
}

void RevocationList::add_source(const std::string& node_name) {
  const std::lock_guard lock(mutex_);
  source_names_.insert(node_name);
}

size_t RevocationList::count_sources() const {
  const std::lock_guard lock(mutex_);
  return source_names_.size();
}

bool RevocationList::has_source_other_than(const std::string& node_name) const {
  const std::lock_guard lock(mutex_);
  return source_names_.size() > source_names_.count(node_name);
}

}  // namespace feedrelay
