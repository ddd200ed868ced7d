// Completes the packets of a replaced epoch from the archive's own copy of the successor, so that a publisher that was
// cut off sends only timestamps and digests of what its standby has aired.
#pragma once

#include <map>
#include <memory>

#include "archive/server/archive_store.h"

namespace feedrelay {

class DigestResolver {
 public:
  struct Lookup {
    StreamKey stream;
    RangeSet packets;
    std::vector<PacketRun> runs;  // Those of `packets` whose payloads the successor has.
  };

  explicit DigestResolver(ArchiveStore& store) : store_(store) {}

  // The packets whose payloads a successor probably has, and for which no lookup has failed.
  RangeSet select_candidates(const StreamKey& stream) const;
  // `digest_runs` is not empty, and is the reply to a request for candidates.
  void start_lookup(const StreamKey& stream, std::vector<PacketRun> digest_runs);
  std::vector<Lookup> take_finished_lookups();
  // Those that have started, and have not been taken.
  size_t get_lookup_count() const { return lookup_count_; }

 private:
  ArchiveStore& store_;
  std::map<StreamKey, RangeSet> excluded_;
  size_t lookup_count_ = 0;
  // Shared with the reads, which may outlive this.
  std::shared_ptr<std::vector<Lookup>> finished_ = std::make_shared<std::vector<Lookup>>();
};

}  // namespace feedrelay
