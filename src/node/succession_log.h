// The recent epochs that an ingest knows to have aired in one feed, also after their publishers have left.
#pragma once

#include <optional>
#include <vector>

#include "node/publish_messages.h"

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
  // True if an epoch has begun with a payload of `hash`.
  bool has_first_payload(uint64_t hash) const;
  // The default rules out no period.
  LoopStatus get_loop_status(EpochId epoch) const;

 private:
  const ActivePublisher* find_predecessor(const PublishRequest& request) const;

  std::vector<ActivePublisher> publishers_;  // One for each epoch with packets.
};

}  // namespace feedrelay
