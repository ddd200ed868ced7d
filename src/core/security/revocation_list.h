// The signed revocations and amendments that one process knows, from its files and from its peers.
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

#include "core/base/error.h"
#include "core/base/ids.h"
#include "core/base/range_set.h"
#include "core/security/entry_exchange.h"
#include "core/security/list_confirmation.h"
#include "core/security/revocation.h"
#include "core/security/rights.h"

namespace feedrelay {

// Identifies a verified entry among those of one network.
uint64_t get_entry_id(const Revocation& entry);

// An append-only log, so that a peer's progress is a set of indexes. Thread-safe.
class RevocationList {
 public:
  struct Digest {
    size_t size = 0;     // Of the log.
    uint64_t value = 0;  // Equal for lists with the same current entries, whatever their order.
  };
  struct Snapshot {
    size_t size = 0;                  // Of the log.
    std::vector<Revocation> entries;  // The current ones, in the order of the log.
  };

  // What the entries from one index of the log on can change.
  struct Changes {
    size_t size = 0;  // Of the log.
    bool has_state_change = false;
    std::set<std::string> amended_serials;
  };

  struct OfferedEntry {
    size_t index = 0;
    uint64_t id = 0;
    size_t byte_count = 0;
  };

  explicit RevocationList(std::shared_ptr<EVP_PKEY> authority_key) : authority_key_(std::move(authority_key)) {}

  // Ignores the entries that are known or superseded. Stops and fails at one that the authority has not signed.
  Result<> add_entries(std::span<const Revocation> entries);

  // True if the certificate is revoked or suspended.
  bool is_denied(const Identity& identity) const;
  // The same, without regard to the entries of names.
  bool is_denied(const std::string& serial) const;
  // True if the certificate is revoked, which no later entry can undo.
  bool is_revoked(const Identity& identity) const;
  // Records the name and issue time that belong to a node's serial, for may_deny_node.
  void add_node_identity(const Identity& node);
  // is_denied for the node with `serial`. If its identity is not recorded, the entry of any node's name may cover it.
  bool may_deny_node(const std::string& serial) const;
  // Gives `client` the rights of its newest amendment. True if that has changed it.
  bool apply_amendment(Identity& client) const;
  Identity get_amended_identity(Identity client) const;
  // The current amendments with `version`, and the storage state of the last of them.
  std::pair<size_t, StorageState> count_amendments(uint64_t version) const;
  Changes get_changes(size_t first_index) const;
  std::optional<Revocation> find_entry(const std::string& subject) const;
  std::vector<Revocation> list_srt_grants(const std::string& holder) const;
  // Takes no lock.
  size_t get_size() const { return size_.load(std::memory_order_acquire); }
  Digest get_digest() const;
  Snapshot get_snapshot() const;
  // Returns the last current entries of `range` that fit `max_bytes`, and shortens `range` by those it has examined.
  // It selects only entries that change a state, and the amendment of `client_serial`.
  std::vector<Revocation> take_last_entries(SequenceRange& range, size_t max_bytes, bool selects_nodes_only,
                                            const std::string& client_serial) const;
  // Returns the last current entries of `candidates` that change no state, until one of the limits is reached. Adds the
  // other indexes that it has examined to `skipped`.
  std::vector<OfferedEntry> select_offers(const RangeSet& candidates, size_t max_count, size_t max_bytes,
                                          RangeSet& skipped) const;
  // Both nullopt once the entry is superseded.
  std::optional<size_t> find_index(uint64_t entry_id) const;
  std::optional<Revocation> find_entry_at(size_t index) const;
  EntryExchange& get_exchange() { return exchange_; }
  ListConfirmation& get_confirmation() { return confirmation_; }

  // `listener` is called on each thread that has added an entry. It has to store a snapshot and to call
  // record_storage_result. Set it before other threads use the list. Without one, every entry counts as stored.
  void set_listener(std::function<void()> listener) { listener_ = std::move(listener); }
  void record_storage_result(size_t snapshot_size, bool is_stored);
  StorageState get_storage_state(const std::string& subject) const;

  // A revoked node does not report itself, so a peer counts as checked only once another node has sent its whole list.
  void add_source(const std::string& node_name);
  size_t count_sources() const;
  bool has_source_other_than(const std::string& node_name) const;

 private:
  void append_entry(const Revocation& entry);
  StorageState get_index_state(size_t index) const;

  const std::shared_ptr<EVP_PKEY> authority_key_;
  mutable std::mutex mutex_;
  RevocationSet current_entries_;
  std::vector<const Revocation*> log_;     // Into `current_entries_`. Null once the entry is superseded.
  std::map<std::string, size_t> indexes_;  // Into `log_`, by subject.
  std::map<uint64_t, size_t> id_indexes_;  // The same, by get_entry_id.
  std::set<size_t> state_indexes_;         // Of the current entries that change a state.
  std::map<std::string, std::shared_ptr<const Rights>> amendments_;  // By serial.
  std::atomic<size_t> size_ = 0;
  uint64_t digest_ = 0;
  size_t stored_size_ = 0;
  size_t failed_size_ = 0;
  std::set<std::string> source_names_;
  std::map<std::string, Identity> node_identities_;  // By serial.
  bool has_node_name_entry_ = false;
  EntryExchange exchange_;
  ListConfirmation confirmation_;
  std::function<void()> listener_;  // Last, because it may own a thread that uses the other members.
};

}  // namespace feedrelay
