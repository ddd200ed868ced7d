// An archive's view of its peers: compares inventories with them, and fetches what it should hold and lacks.
#pragma once

#include <deque>
#include <list>
#include <memory>

#include "archive/protocol/archive_link.h"
#include "archive/protocol/status.h"
#include "archive/protocol/transfer_monitor.h"
#include "archive/server/backfill.h"
#include "archive/server/catch_up_tracker.h"
#include "archive/server/live_recorder.h"
#include "archive/server/replay_embargo.h"

namespace feedrelay {

class ReplicaSet {
 public:
  // `store` must be open.
  ReplicaSet(Credentials credentials, Endpoint& endpoint, ArchiveStore& store, BackfillLedger& ledger,
             ReplayEmbargo& embargo, const LiveRecorder& recorder);

  // `config` must stay valid until the next call.
  void set_config(Instant now, const NetworkConfig& config);
  Instant poll(Instant now);

  // A feed need not be in the configuration: the recordings of removed feeds stay replicated. A draining archive keeps
  // its feeds, and counts as none of their replicas.
  bool is_replica(const std::string& feed) const;
  // True if working peers hold the two copies of `feed` that saving needs, and this archive the third.
  bool holds_third_copy(const std::string& feed) const;
  // True if it does, and its disk is congested.
  bool is_deferring(Instant now, const std::string& feed) const;
  CopyRole get_copy_role(Instant now, const std::string& feed) const;
  // The part of `packets` that this archive may acknowledge. Two draining archives may be removed together at any
  // time, so they acknowledge only what a peer that remains holds too.
  RangeSet select_acknowledgeable(const StreamKey& stream, RangeSet packets) const;
  // Rises whenever is_replica may have changed.
  uint64_t get_placement_version() const { return placement_version_; }
  // Every peer has sent an inventory since start-up, so the archive knows of every saved packet that it may have
  // acknowledged and lost. Fewer do not suffice: nothing tells a restored snapshot from the disk as it was left.
  bool has_compared() const { return has_compared_; }
  // Every peer has replied, and the archive holds all packets of its feeds that it knows of, but for the newest.
  bool is_caught_up() const { return is_caught_up_; }
  bool is_draining() const { return candidates_.front()->is_draining; }
  // Those that are connected and not replaced.
  size_t count_working_peers() const;
  std::vector<ArchivePeerStatus> describe_peers() const;
  // The connected peers that report one of `disk_ids`.
  std::vector<std::string> find_peers_on_disk(const DiskIds& disk_ids) const;

 private:
  struct Inventory {
    Instant arrival_time;
    std::vector<StreamSummary> streams;
  };
  // What lasts as long as a channel.
  struct Comparison {
    Comparison(ArchiveStore& store, BackfillLedger& ledger) : source(store, ledger) {}

    // By the newest inventory that lists `stream`.
    RangeSet get_latest_held(const StreamKey& stream) const;

    BackfillSource source;
    bool has_inventory = false;  // A peer that refuses this archive completes the handshake first.
    uint64_t known_version = 0;
    Instant request_time = kLongAgo;  // kNever while a request is outstanding.
    std::deque<Inventory> fresh_inventories;
    std::optional<std::map<StreamKey, RangeSet>> held;  // From the inventories that have aged.
  };
  struct Peer {
    ArchiveLink link;
    Instant contact_time;
    Instant writable_time;  // When it last replied that its disk works.
    std::unique_ptr<Comparison> comparison;
    DiskIds disk_ids;
    TransferMonitor transfer;  // Counts only the time for which an idle peer has packets that this one owes.
    Instant rate_expiry_time = kNever;
    bool has_replied = false;
    bool is_draining = false;  // By its own configuration.
    bool is_lost = false;
    bool is_replaced = false;  // It is lost, or has been unable to write for as long.
  };

  Instant poll_peer(Instant now, Peer& peer);
  void review_transfer(Instant now, Peer& peer, BulkChannel& channel);
  void process_inventory(Instant now, Peer& peer, InventoryReply reply);
  void apply_summary(Comparison& comparison, StreamSummary summary) const;
  void apply_aged_inventories(Instant now, Comparison& comparison);
  void update_placement();
  void reconsider_inventories();
  void refetch_quarantined_packets(Instant now);
  void update_progress(Instant now);

  const Credentials credentials_;
  const std::string name_;
  Endpoint& endpoint_;
  ArchiveStore& store_;
  BackfillLedger& ledger_;
  ReplayEmbargo& embargo_;
  const LiveRecorder& recorder_;
  const NetworkConfig* config_ = nullptr;
  std::list<Peer> peers_;
  std::vector<const NodeConfig*> candidates_;          // The archives that are not replaced, this one included.
  std::vector<const NodeConfig*> serving_candidates_;  // Those of them that are not draining.
  std::vector<std::pair<std::string, bool>> placement_inputs_;  // The name of each candidate, and whether it drains.
  uint64_t placement_version_ = 0;
  uint64_t damaged_block_count_ = 0;
  uint64_t read_failure_count_ = 0;
  Instant refetch_time_ = kNever;
  CatchUpTracker tracker_;
  bool has_compared_ = false;
  bool is_caught_up_ = false;
};

}  // namespace feedrelay
