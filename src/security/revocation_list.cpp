#include "security/revocation_list.h"

namespace feedrelay {

Result<> RevocationList::add_entries(std::span<const Revocation> entries) {
  Result<> result;
  bool has_changed = false;
  for (const Revocation& entry : entries) {
    if (const std::lock_guard lock(mutex_); !is_new(entry)) continue;
    // Outside the lock, which the workers take for each handshake.
    if (!verify_signature(*authority_key_, entry.encode_signed_bytes(), entry.signature)) {
      result =
          make_error("the revocation of serial {} is not signed by this network's authority", quote_text(entry.serial));
      break;
    }
    const std::lock_guard lock(mutex_);
    if (!is_new(entry)) continue;
    current_indexes_[entry.serial] = log_.size();
    log_.push_back(entry);
    size_.store(log_.size(), std::memory_order_release);
    has_changed = true;
  }
  if (const std::lock_guard lock(mutex_); has_changed && listener_) {
    std::vector<Revocation> current_entries;
    current_entries.reserve(current_indexes_.size());
    for (const auto& [serial, index] : current_indexes_) current_entries.push_back(log_[index]);
    listener_(std::move(current_entries));
  }
  return result;
}

void RevocationList::set_listener(Listener listener) {
  const std::lock_guard lock(mutex_);
  listener_ = std::move(listener);
}

bool RevocationList::is_denied(const std::string& serial) const {
  if (get_size() == 0) return false;
  const std::lock_guard lock(mutex_);
  const auto current = current_indexes_.find(serial);
  return current != current_indexes_.end() && log_[current->second].state != CertificateState::kResumed;
}

std::vector<Revocation> RevocationList::read_entries(size_t& index, size_t max_count, bool selects_nodes_only) const {
  const std::lock_guard lock(mutex_);
  std::vector<Revocation> entries;
  for (; index < log_.size(); ++index) {
    const Revocation& entry = log_[index];
    if ((selects_nodes_only && !entry.concerns_node) || current_indexes_.at(entry.serial) != index) continue;
    if (entries.size() == max_count) break;
    entries.push_back(entry);
  }
  return entries;
}

void RevocationList::add_source(const std::string& node_name) {
  const std::lock_guard lock(mutex_);
  source_names_.insert(node_name);
}

bool RevocationList::has_source_other_than(const std::string& node_name) const {
  const std::lock_guard lock(mutex_);
  return source_names_.size() > source_names_.count(node_name);
}

bool RevocationList::is_new(const Revocation& entry) const {
  const auto current = current_indexes_.find(entry.serial);
  return current == current_indexes_.end() || entry.supersedes(log_[current->second]);
}

}  // namespace feedrelay
