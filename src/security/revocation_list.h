// The signed revocations that one process knows, from its files and from its peers.
#pragma once

#include <openssl/types.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "security/revocation.h"

namespace feedrelay {

// An append-only log, so that a peer's progress is one index. Thread-safe.
class RevocationList {
 public:
  // Called with the current entry of each serial, on the thread that has added one and under the list's lock.
  using Listener = std::function<void(std::vector<Revocation> entries)>;

  explicit RevocationList(std::shared_ptr<EVP_PKEY> authority_key) : authority_key_(std::move(authority_key)) {}

  // Ignores the entries that are known or superseded. Stops and fails at one that the authority has not signed.
  Result<> add_entries(std::span<const Revocation> entries);
  void set_listener(Listener listener);

  // True if `serial` is revoked or suspended.
  bool is_denied(const std::string& serial) const;
  // Takes no lock.
  size_t get_size() const { return size_.load(std::memory_order_acquire); }
  // Returns up to `max_count` current entries from `index` on, and advances `index` past those that it has examined.
  std::vector<Revocation> read_entries(size_t& index, size_t max_count, bool selects_nodes_only) const;

  // A revoked node does not report itself, so a peer counts as checked only once another node has sent its whole list.
  void add_source(const std::string& node_name);
  bool has_source_other_than(const std::string& node_name) const;

 private:
  bool is_new(const Revocation& entry) const;

  const std::shared_ptr<EVP_PKEY> authority_key_;
  mutable std::mutex mutex_;
  std::vector<Revocation> log_;
  std::atomic<size_t> size_ = 0;
  std::map<std::string, size_t> current_indexes_;  // By serial.
  std::set<std::string> source_names_;
  Listener listener_;
};

}  // namespace feedrelay
