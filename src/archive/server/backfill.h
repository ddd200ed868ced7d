// Fetches what an archive lacks from whoever has it: a peer archive or a publisher's spool.
#pragma once

#include <deque>
#include <map>

#include "archive/protocol/fetch.h"
#include "archive/server/archive_store.h"
#include "archive/server/digest_resolver.h"
#include "archive/server/feed_quotas.h"
#include "core/base/token_bucket.h"

namespace feedrelay {

// Shared by an archive's sources, so that no packet is requested twice.
struct BackfillLedger {
  std::map<StreamKey, RangeSet> requested;
  uint64_t fetched_packet_count = 0;
  TokenBucket backlog_bucket;  // In packets, for the spools of all publishers together.
  FeedQuotas quotas;
};

// One channel over which the archive can fetch.
class BackfillSource {
 public:
  // The source's packets with a timestamp before `not_before` are refused.
  BackfillSource(ArchiveStore& store, BackfillLedger& ledger, WallTime not_before = {})
      : store_(store), ledger_(ledger), not_before_(not_before), resolver_(store) {}
  BackfillSource(const BackfillSource&) = delete;
  ~BackfillSource();

  void set_not_before(WallTime time) { not_before_ = time; }
  // Replaces what the source has of `stream`. An empty set stops fetching it.
  void set_available(const StreamKey& stream, RangeSet ranges, std::optional<Sequence> epoch_start = {});
  // The newest packets of `stream` are fetched ahead of any backlog, so that live saving goes on.
  void set_live_stream(const StreamKey& stream);
  void clear_available() { available_.clear(); }
  // Returns false if `message` is no reply to one of this source's requests.
  bool process_reply(Instant now, Bytes message);
  // Closes `channel` if it has stalled.
  void send_requests(Instant now, BulkChannel& channel);
  // The packets of `stream` below the result are known to be stamped before `not_before`.
  Sequence get_refused_end(const StreamKey& stream) const;
  bool has_requests() const { return client_.get_outstanding_count() > 0; }
  // True if this source is idle, and would request packets that `other` owes once that one's channel closes.
  bool can_replace(Instant now, const BulkChannel& channel, const BackfillSource& other) const;

 private:
  struct Availability {
    RangeSet ranges;  // Pruned of what the store holds.
    std::optional<Sequence> epoch_start;
  };

  struct DeferredPackets {
    Instant request_time;
    RangeSet packets;
  };

  void release_claim(const StreamKey& stream, const RangeSet& packets);
  void release_all_claims();
  void store_runs(Instant now, const StreamKey& stream, const std::vector<PacketRun>& runs);
  void refuse_early_packets(const StreamKey& stream, std::vector<PacketRun>& runs);
  size_t get_request_limit(Instant now, bool is_urgent) const;
  void request_packets(Instant now, BulkChannel& channel, const StreamKey& stream, const RangeSet& ranges,
                       bool is_urgent, bool ignores_other_sources = false);
  void request_live_packets(Instant now, BulkChannel& channel);

  ArchiveStore& store_;
  BackfillLedger& ledger_;
  WallTime not_before_;
  std::map<StreamKey, Sequence> refused_ends_;
  FetchClient client_;
  DigestResolver resolver_;
  std::map<StreamKey, RangeSet> claims_;  // This source's part of ledger_.requested.
  std::map<StreamKey, Availability> available_;
  std::optional<StreamKey> live_stream_;  // Set if the source is a publisher.
  std::optional<Sequence> live_begin_;    // Where its backlog ends.
  std::deque<DeferredPackets> deferred_;  // Live packets that another source was asked for first.
  Instant scan_time_ = kLongAgo;
};

}  // namespace feedrelay
