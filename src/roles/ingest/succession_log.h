// The recent epochs that an ingest knows to have aired in one feed, also after their publishers have left.
#pragma once

#include <optional>
#include <vector>

#include "roles/ingest/anchor_index.h"
#include "roles/protocol/publish_messages.h"

namespace feedrelay {

// All times are local.
class SuccessionLog {
 public:
  void record_publisher(const ActivePublisher& publisher);
  // When the last packet arrived that another publisher than that of `request` has announced.
  std::optional<Instant> find_predecessor_end(const PublishRequest& request) const;
  // The first packet that another publisher has aired since that of `request` lost its ingests. Empty if there is none,
  // or if that one was a standby: its cut has ended the epoch.
  std::optional<FirstPacket> find_successor_start(Instant now, const PublishRequest& request) const;
  // Sets PublishReply::announced_end and PublishReply::max_unannounced_count, for the publisher of `request`.
  void describe_predecessor(const PublishRequest& request, PublishReply& reply) const;
  std::optional<Duration> find_loop_period(EpochId epoch) const;
  // `request` is accepted, and has a term. Returns PublishReply::anchor_end.
  uint64_t record_anchors(Instant now, const PublishRequest& request);
  // Among the anchors of the predecessor of `request`, which has arrived at `now` with `probes`.
  ProbeResult search_probes(Instant now, const PublishRequest& request, const DigestList& probes) const;
  // The same for a standby, whose copy may be at a time that an earlier publisher has aired.
  ProbeResult search_standby_probes(Instant now, const PublishRequest& request, const DigestList& probes) const;
  // The other publisher than that of `request` that has aired last, or null.
  const ActivePublisher* find_predecessor(const PublishRequest& request) const;

 private:
  struct PublisherAnchors {
    uint64_t publisher_id = 0;
    AnchorIndex index;
  };

  std::vector<ActivePublisher> publishers_;  // One for each epoch with packets.
  std::vector<PublisherAnchors> anchors_;    // Of the last publishers, the oldest first.
};

}  // namespace feedrelay
