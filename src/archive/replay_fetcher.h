// Reads the packets of several epochs from the archives, each epoch in order, and decides when to give up on a hole.
#pragma once

#include <variant>

#include "archive/fetch.h"
#include "archive/recording_survey.h"

namespace feedrelay {

class ReplayFetcher {
 public:
  struct Gap {
    SequenceRange range;
  };
  struct Wait {
    Instant deadline;
  };
  struct End {};
  using Item = std::variant<PacketRun, Gap, Wait, End>;

  // A hole that may still be filled is waited for until nothing has changed for `timeout`. `needs_digests` is that of
  // FetchRequest.
  ReplayFetcher(RecordingSurvey& survey, Duration timeout, bool needs_digests = false);

  // The first call for `stream` starts to fetch `packets`. After End, the next call starts again.
  Item take_item(Instant now, const StreamKey& stream, const RangeSet& packets);
  // True if any archive has ever said so, even one that has been lost since.
  bool is_deleted(const StreamKey& stream, Sequence sequence) const;
  // Returns when to call it again.
  Instant send_requests(Instant now);

  // The survey's callbacks.
  void process_reply(Instant now, size_t archive_index, Bytes message);
  void cancel_requests(Instant now, size_t archive_index);

 private:
  // What one archive can supply of one stream.
  struct Supply {
    RangeSet held;  // By its newest listing, less what it has failed to return since.
    RangeSet requested;
    RangeSet failed;  // Listed, and yet not returned. They are requested again, and do not prolong the wait.
  };
  struct Reader {
    RangeSet remaining;  // Not taken yet.
    RangeSet missing;    // Not received yet.
    std::map<Sequence, PacketRun> ready;
    std::vector<Supply> supplies;  // By archive index.
    bool is_recording = false;
    Sequence withheld_begin = 0;  // Nothing from here on is requested before `retry_time`.
    Instant retry_time = kLongAgo;
    uint64_t hole_size = 0;
    Instant change_time;  // When a source was last lost or a hole last shrank. Holes are waited for from then.

    RangeSet find_holes() const;
  };
  struct Source {
    FetchClient client;
    Duration stalled_time{};  // Since its last reply.
    Duration idle_time{};     // For which it had requests and sent nothing, less what its replies have made up for.
    std::optional<Instant> idle_start;
    bool is_slow = false;
  };

  void read_listings(Instant now);
  void read_listings(Instant now, const StreamKey& stream, Reader& reader);
  Item take_hole(Instant now, const StreamKey& stream, Reader& reader);
  void add_result(Instant now, size_t archive_index, FetchResult result);
  void review_source(Instant now, size_t archive_index, BulkChannel& channel);
  void request_packets(Instant now, const StreamKey& stream, Reader& reader);

  RecordingSurvey& survey_;
  const Duration timeout_;
  const bool needs_digests_;
  std::vector<Source> sources_;
  std::vector<size_t> preference_;  // Archive indexes. One that is slow or stalls moves to the end.
  std::map<StreamKey, Reader> readers_;
  std::map<StreamKey, RangeSet> deleted_;
  std::optional<uint64_t> reply_version_;
};

}  // namespace feedrelay
