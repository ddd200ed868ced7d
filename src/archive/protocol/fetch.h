// The two ends of the one bulk transfer, which serves backfill, rebuild and replay alike.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "archive/protocol/archive_messages.h"
#include "archive/storage/segment_log.h"
#include "core/base/token_bucket.h"
#include "core/security/rights.h"
#include "transport/bulk/bulk_channel.h"

namespace feedrelay {

inline constexpr Duration kFetchStallTimeout = 10s;

// What the peer may have of one stream.
struct FetchLimits {
  WallTime not_before;                         // Earlier packets are left out.
  Sequence withheld_begin = kEndOfSequences;   // The peer may ask again for the packets from here on.
  Duration timestamp_correction{};             // Added to the stored timestamps.
  RangeSet omitted;                            // Left out, as if the log lacked them.
  std::optional<std::vector<Period>> periods;  // If set, so are the packets that are stamped outside them.
};

// Removes the packets up to the last one that is stamped before `not_before`. Returns the end of those, or 0.
Sequence remove_earlier_packets(std::vector<PacketRun>& runs, WallTime not_before);

// Answers the requests of one channel from a log, reading only a little ahead of what the channel has sent.
class FetchServer {
 public:
  using LimitGetter = std::function<FetchLimits(const StreamKey& stream)>;

  // Closes `channel` if the request is invalid, or exceeds the peer's request window.
  void add_request(BulkChannel& channel, FetchRequest request);
  // While throttled, it reads only a little faster than a feed's real time. Call it before each serve_requests.
  void set_throttled(Instant now, bool is_throttled);
  // Returns the number of packets that it has passed to `channel`. Without `get_limits`, there are no limits.
  uint64_t serve_requests(BulkChannel& channel, SegmentLog& log, const LimitGetter& get_limits = {});

 private:
  struct ReadResult {
    Buffer message;
    uint64_t packet_count;
    BulkPriority priority;
  };

  static ReadResult build_reply(const FetchRequest& request, const FetchLimits& limits,
                                std::optional<Sequence> withheld_begin, std::vector<PacketRun> runs);
  void serve_from_memory(const BulkChannel& channel, const SegmentLog& log, const LimitGetter& get_limits);

  std::deque<FetchRequest> requests_;  // Urgent ones first.
  size_t read_count_ = 0;
  std::optional<TokenBucket> throttle_;  // In packets.
  // Shared with the reads, which may outlive the server.
  std::shared_ptr<std::vector<ReadResult>> replies_ = std::make_shared<std::vector<ReadResult>>();
};

struct FetchResult {
  FetchRequest request;
  std::vector<PacketRun> runs;  // Within the requested range, and disjoint.
  SequenceRange withheld;       // The end of that range, which the peer may serve later.
  Sequence granted_begin = 0;   // As in FetchReply.
  RangeSet absent;              // The rest of that range, without the skipped packets.
};

// The outstanding requests of one channel.
class FetchClient {
 public:
  size_t get_outstanding_count() const { return requests_.size(); }
  // Requests the start of `range`, and returns that part.
  SequenceRange send_request(Instant now, BulkChannel& channel, const StreamKey& stream, SequenceRange range,
                             bool needs_digests = false);
  // Requests the first of `packets`, which may be many short ranges, and returns those.
  RangeSet request_first_packets(Instant now, BulkChannel& channel, const StreamKey& stream, const RangeSet& packets,
                                 bool is_urgent, bool needs_digests = false);
  // Returns nullopt unless `message` answers an outstanding request.
  std::optional<FetchResult> process_reply(Instant now, Bytes message);
  // True if the peer keeps the channel alive and sends no data, as with a hung disk.
  bool detect_stall(Instant now, const BulkChannel& channel);
  // Forgets the outstanding requests, and returns them.
  std::vector<FetchRequest> cancel_requests();

 private:
  std::map<uint64_t, FetchRequest> requests_;
  uint64_t next_id_ = 0;
  Instant progress_time_;
};

}  // namespace feedrelay
