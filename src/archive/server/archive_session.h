// The archive's end of one incoming channel: from a publisher, a replay client, a peer archive or an operator.
#pragma once

#include <memory>

#include "archive/protocol/status.h"
#include "archive/server/backfill.h"
#include "archive/server/live_recorder.h"
#include "archive/server/packet_verifier.h"
#include "archive/server/replay_embargo.h"
#include "archive/server/replica_set.h"

namespace feedrelay {

struct SessionContext {
  ArchiveStore& store;
  BackfillLedger& ledger;
  const ReplicaSet& replicas;
  const std::shared_ptr<const NetworkConfig>& config;
  const Environment& environment;
  const DiskIds& disk_ids;
  const ReplayEmbargo& embargo;
  // Returns the stream's save lag, or nullopt if it is not being recorded.
  std::function<std::optional<Duration>(const StreamKey& stream)> find_save_lag;
  const LiveRecorder* recorder = nullptr;
  uint64_t served_packet_count = 0;
  uint64_t refused_request_count = 0;
  std::map<std::string, OfferedInputs> unaired_inputs{};  // By feed.
};

class ArchiveSession {
 public:
  ArchiveSession(Instant now, Connection& connection, SessionContext& context);

  Instant poll(Instant now);
  BulkChannel& get_channel() { return channel_; }
  const Identity& get_peer() const { return peer_; }
  // The newest one, if the peer is a publisher.
  const std::optional<SaveOffer>& get_offer() const { return offer_; }

 private:
  struct PendingListing {
    ListReply reply;
    size_t stream_count = 0;  // Of those that are still to be sent.
  };

  void process_message(Instant now, Bytes message);
  void apply_amendment();
  void send_roster();
  bool is_peer_an_archive() const;
  // These three send a refusal if they return false.
  bool check_archive();
  bool check_operator(const Signature& signature);
  bool check_grant(const std::vector<std::string>& patterns, const std::string& feed, std::string_view action);
  void send_refusal(std::string reason);
  void process_offer(Instant now, SaveOffer offer);
  void merge_offered_knowledge(const StreamKey& stream, const OfferedEpoch& offered);
  void process_deletion(const DeleteRequest& request);
  FetchLimits get_fetch_limits(Instant now, const StreamKey& stream) const;
  Sequence find_received_end(const OfferedEpoch& offered) const;
  void start_listing(Instant now, ListRequest request);
  void add_deletion_state(ListedStream& listed) const;
  void send_listing_part();
  void add_orders(const ListRequest& request, ListReply& reply) const;
  void send_inventory(Instant now, const InventoryRequest& request);
  void merge_standby_runs(const SaveOffer& offer);
  void send_report(Instant now);

  SessionContext& context_;
  Identity peer_;         // With its newest amendment.
  size_t list_size_ = 0;  // Of the revocation list, at the last poll.
  const Instant start_time_;
  BulkChannel channel_;
  FetchServer server_;
  BackfillSource source_;
  PacketVerifier verifier_;

  std::shared_ptr<const NetworkConfig> roster_config_;  // Of the last ArchiveRoster.
  std::optional<SaveOffer> offer_;
  SaveReport report_;  // The last one sent.
  Instant report_time_ = kLongAgo;
  uint64_t reported_version_ = 0;
  std::shared_ptr<PendingListing> listing_;  // Shared with its reads.
  bool is_deleting_ = false;
  bool is_operator_ = false;
  bool has_sent_invalid_signature_ = false;  // A peer can cause only one failed check per handshake.
};

}  // namespace feedrelay
