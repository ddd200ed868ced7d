#include "core/security/revocation_list.h"

#include "core/wire/codec.h"

namespace feedrelay {
namespace {

std::string_view describe_kind(const Revocation& entry) {
  if (entry.is_amendment()) return "amendment";
  return entry.srt_grant.empty() ? "revocation" : "SRT grant";
}

}  // namespace

uint64_t get_entry_id(const Revocation& entry) { return load_integer<uint64_t>(entry.signature.data()); }

Result<> RevocationList::add_entries(std::span<const Revocation> entries) {
  Result<> result;
  bool has_changed = false;
  for (const Revocation& entry : entries) {
    if (const std::lock_guard lock(mutex_); !current_entries_.is_new(entry)) continue;
    // Outside the lock, which the workers take for each handshake.
    if (!verify_signature(*authority_key_, entry.encode_signed_bytes(), entry.signature)) {
      result = make_error("the {} of {} {} is not signed by this network's authority", describe_kind(entry),
                          entry.name.empty() ? "serial" : "name",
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
  if (const auto index = indexes_.find(subject); index != indexes_.end()) {
    const uint64_t superseded_id = get_entry_id(*std::exchange(log_[index->second], nullptr));
    digest_ -= superseded_id;
    id_indexes_.erase(superseded_id);
    state_indexes_.erase(index->second);
  }
  id_indexes_[get_entry_id(entry)] = log_.size();
  if (entry.changes_state()) state_indexes_.insert(log_.size());
  // One in the format of a later release is passed on, but not applied.
  if (std::optional<Rights> rights = decode_rights(entry.amendment))
    amendments_[entry.serial] = std::make_shared<const Rights>(std::move(*rights));
  digest_ += get_entry_id(entry);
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

bool RevocationList::is_revoked(const Identity& identity) const {
  const std::lock_guard lock(mutex_);
  return current_entries_.find_state(identity) == CertificateState::kRevoked;
}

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

bool RevocationList::apply_amendment(Identity& client) const {
  if (client.is_node || get_size() == 0) return false;
  std::unique_lock lock(mutex_);
  const auto entry = amendments_.find(client.serial);
  if (entry == amendments_.end() || entry->second == client.amendment) return false;
  std::shared_ptr<const Rights> rights = entry->second;
  lock.unlock();
  amend_identity(client, std::move(rights));
  return true;
}

Identity RevocationList::get_amended_identity(Identity client) const {
  apply_amendment(client);
  return client;
}

std::pair<size_t, StorageState> RevocationList::count_amendments(uint64_t version) const {
  const std::lock_guard lock(mutex_);
  size_t count = 0;
  size_t last_index = 0;
  for (size_t index = 0; index < log_.size(); ++index) {
    if (log_[index] == nullptr || log_[index]->version != version || !log_[index]->is_amendment()) continue;
    ++count;
    last_index = index;
  }
  return {count, get_index_state(last_index)};
}

RevocationList::Changes RevocationList::get_changes(size_t first_index) const {
  const std::lock_guard lock(mutex_);
  Changes changes{log_.size()};
  for (const Revocation* const entry : std::span(log_).subspan(first_index)) {
    if (entry == nullptr) continue;
    if (entry->is_amendment()) changes.amended_serials.insert(entry->serial);
    changes.has_state_change |= entry->changes_state();
  }
  return changes;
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
                                                          bool selects_nodes_only,
                                                          const std::string& client_serial) const {
  const std::lock_guard lock(mutex_);
  const auto own = indexes_.find(format_amendment_subject(client_serial));
  const auto skip_unselected = [&] {
    const auto later = state_indexes_.lower_bound(range.end);
    const size_t own_end = own != indexes_.end() && own->second < range.end ? own->second + 1 : 0;
    range.end = std::max({range.begin, own_end, later != state_indexes_.begin() ? *std::prev(later) + 1 : 0});
  };
  std::vector<Revocation> entries;
  Buffer bytes;
  for (skip_unselected(); range.end > range.begin; --range.end, skip_unselected()) {
    const Revocation& entry = *log_.at(range.end - 1);
    if (selects_nodes_only && !entry.concerns_node && entry.changes_state()) continue;
    MessageWriter{bytes}(entry);
    if (bytes.size() > max_bytes && !entries.empty()) break;
    entries.push_back(entry);
  }
  return entries;
}

std::vector<RevocationList::OfferedEntry> RevocationList::select_offers(const RangeSet& candidates, size_t max_count,
                                                                        size_t max_bytes, RangeSet& skipped) const {
  // A signature, a serial, a name and the headers of a datagram.
  constexpr size_t kEntryOverheadBytes = 170;
  const std::lock_guard lock(mutex_);
  std::vector<OfferedEntry> offers;
  size_t byte_count = 0;
  const std::vector<SequenceRange>& ranges = candidates.get_ranges();
  for (auto range = ranges.rbegin(); range != ranges.rend(); ++range) {
    for (size_t index = range->end; index-- > range->begin;) {
      if (offers.size() >= max_count || byte_count >= max_bytes) return offers;
      const Revocation* const entry = log_.at(index);
      if (entry == nullptr || entry->changes_state()) {
        skipped.add({index, index + 1});
        continue;
      }
      offers.push_back(
          {index, get_entry_id(*entry), kEntryOverheadBytes + entry->amendment.size() + entry->srt_grant.size()});
      byte_count += offers.back().byte_count;
    }
  }
  return offers;
}

std::optional<size_t> RevocationList::find_index(uint64_t entry_id) const {
  const std::lock_guard lock(mutex_);
  const auto index = id_indexes_.find(entry_id);
  return index != id_indexes_.end() ? std::optional(index->second) : std::nullopt;
}

std::optional<Revocation> RevocationList::find_entry_at(size_t index) const {
  const std::lock_guard lock(mutex_);
  return log_.at(index) != nullptr ? std::optional(*log_[index]) : std::nullopt;
}

void RevocationList::record_storage_result(size_t snapshot_size, bool is_stored) {
  const std::lock_guard lock(mutex_);
  (is_stored ? stored_size_ : failed_size_) = snapshot_size;
}

StorageState RevocationList::get_storage_state(const std::string& subject) const {
  const std::lock_guard lock(mutex_);
  const auto index = indexes_.find(subject);
  return index == indexes_.end() ? StorageState::kStored : get_index_state(index->second);
}

StorageState RevocationList::get_index_state(size_t index) const {
  if (!listener_ || index < stored_size_) return StorageState::kStored;
  return index < failed_size_ ? StorageState::kFailed : StorageState::kPending;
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
