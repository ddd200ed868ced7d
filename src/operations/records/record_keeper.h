// One node's part in the delivery records. Every node sends heartbeats to its region's gateways. Gateways write the
// records, and gateways and archives keep copies of all of them. Like other protocol code, this does no I/O.
#pragma once

#include <memory>
#include <optional>
#include <set>

#include "operations/records/backlog_tracker.h"
#include "operations/records/checkpoint_publisher.h"
#include "operations/records/event_recorder.h"
#include "operations/records/interruption_recorder.h"
#include "operations/records/join_tracker.h"
#include "operations/records/loss_recorder.h"
#include "operations/records/recording_witness.h"
#include "operations/records/replicator.h"
#include "operations/records/split_requests.h"
#include "operations/records/subscription_recorder.h"

namespace feedrelay {

// The first reachable gateway of a region is its leader, and copies from other regions. The others copy only from
// the regions that do not answer it. Two leaders at once do no harm, because their records merge.
class RecordKeeper {
 public:
  static constexpr Duration kReviewInterval = kEdgeHeartbeatInterval;
  // What a node keeps in memory.
  static constexpr Duration kMaxRecordAge = 24h;
  static constexpr size_t kMaxRecordCount = 250'000;

  RecordKeeper(const std::string& node_name, std::shared_ptr<const NetworkConfig> config, uint64_t seed, Instant now,
               SendToNode send);

  void set_config(std::shared_ptr<const NetworkConfig> config);
  void set_revocation_check(RevocationCheck is_revoked) { subscriptions_.set_revocation_check(std::move(is_revoked)); }
  // `peer` is the name of an authenticated node.
  void receive_message(const ClockReading& time, const std::string& peer, Bytes message);
  // Call these two every kReviewInterval.
  void review_supply(Instant now, const SupplySample& sample);
  void review(const ClockReading& time, const std::vector<PublisherStatus>& publishers, bool has_stalled_feeds,
              std::span<const LinkStatus> links = {});

  Ledger& get_ledger() { return ledger_; }
  ArchiveContact& get_archive_contact() { return archive_contact_; }
  InterruptionRecorder& get_interruption_recorder() { return interruptions_; }
  // At a gateway's start. The arguments are those of ArchiveContact::restore_records.
  void restore_spool(const std::vector<Record>& records, WallTime retention_start, WallTime now);
  // Set it while an archive reads its files into the ledger.
  void set_loading(bool is_loading) { replicator_.set_loading(is_loading); }
  // Set it while an archive cannot write its files, so that the gateways keep their spools.
  void set_write_failure(bool has_failed) { replicator_.set_write_failure(has_failed); }
  // Asks the gateways of all regions for the totals of the running subscriptions up to `time`.
  void request_checkpoint(WallTime time, WallTime now) { checkpoints_.request_checkpoint(time, now); }
  // Asks them to have the spans closed that contain `time`.
  void request_split(WallTime time, WallTime now) { splits_.request_split(time, now); }
  // False while a gateway's ledger may lack the current records of a region that is not known to be unreachable.
  bool is_current(Instant now) const;
  // When this node last had all records of a peer in its region.
  Instant get_synchronized_time() const;
  // Omits the feeds of which this node has no current records.
  std::set<std::string> find_off_air_feeds(Instant now) const;

 private:
  void relay_heartbeat(const RelayedHeartbeat& heartbeat);
  void send_relayed_heartbeats();
  void send_edge_heartbeats(Instant now, std::span<const LinkStatus> links);
  void detect_pause(Instant now);
  Buffer encode_heartbeat(Instant now, uint8_t skipped_count = 0) const;
  bool is_region_leaderless(const ClockReading& time) const;
  bool is_hidden_from(const std::string& gateway) const;
  void send_to_gateways(const Buffer& message);
  void send_inputs(Instant now, const std::vector<PublisherStatus>& publishers);
  void send_feed_names(Instant now, const NodeConfig& ingest, const std::function<void(FeedInputs)>& send) const;
  void announce_ingests(Instant now);
  void review_gateway(const ClockReading& time, std::span<const LinkStatus> links);
  NodeContinuity find_continuity(const ClockReading& time, const NodeConfig& node) const;
  bool is_recovering() const;
  Staleness find_staleness(Instant now) const;
  std::vector<uint32_t> list_source_regions(Instant now) const;
  void receive_inputs(Instant now, const NodeConfig& sender, const FeedInputs& inputs);
  void receive_heartbeat(Instant now, const NodeConfig& sender, Heartbeat heartbeat);
  void request_changes(const ClockReading& time);
  bool has_caught_up(Instant now) const;
  const NodeConfig& find_leader(Instant now) const;
  bool has_event(EventKind kind, const std::string& subject) const;

  NodeConfig self_;
  std::shared_ptr<const NetworkConfig> config_;
  std::map<std::string_view, const NodeConfig*> nodes_;
  std::map<std::string, std::vector<const NodeConfig*>> gateways_;  // By region.
  std::vector<const NodeConfig*> ledger_peers_;                     // In this region.
  SendToNode send_;
  Ledger ledger_;
  Replicator replicator_;
  SubscriptionRecorder subscriptions_;
  EventRecorder events_;
  ShortageTracker shortages_;
  BacklogTracker backlogs_;
  JoinTracker join_tracker_;
  CheckpointPublisher checkpoints_;
  SplitRequests splits_;
  LossRecorder losses_;
  ArchiveContact archive_contact_;
  RecordingWitness witness_;
  InterruptionRecorder interruptions_;
  RetentionRecorder retentions_;

  std::vector<std::string> gateway_names_;  // Of this region.
  Instant gateway_list_time_;               // Of their last change.
  uint32_t ingest_list_hash_ = 0;
  std::map<std::string, uint32_t> ingest_list_hashes_;  // By gateway of this region.
  // Likewise: its `resume_time_` and the start of its retention.
  std::map<std::string, std::pair<Instant, std::optional<WallTime>>> peer_continuities_;
  bool is_large_region_ = false;
  Duration dormant_interval_{};
  Instant dormant_since_ = kNever;
  Instant heartbeat_due_time_;                               // While the edge is dormant.
  std::vector<RelayedHeartbeat> relayed_heartbeats_;         // In a large region they wait for the next review.
  std::map<std::string, uint8_t> skipped_heartbeat_counts_;  // By gateway.
  size_t heartbeat_count_ = 0;
  Heartbeat heartbeat_;
  Instant heartbeat_time_ = kLongAgo;
  Instant review_time_;
  Instant run_start_time_;
  Instant pause_end_time_ = kLongAgo;
  Instant resume_time_;               // Of the start, or the end of the last pause or isolation.
  Instant catch_up_time_ = kLongAgo;  // This gateway writes no event unless it is after resume_time_.
  Instant request_time_ = kLongAgo;
  std::map<std::string, size_t> source_indexes_;  // By region: the gateway that the leader copies from.
  std::set<uint32_t> off_air_hashes_;             // As a gateway last told them.
  Instant off_air_time_ = kLongAgo;
};

}  // namespace feedrelay
