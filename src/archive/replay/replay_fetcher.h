// Reads the packets of several epochs from the archives, each epoch in order, and decides when to give up on a hole.
#pragma once

#include <variant>

#include "archive/protocol/fetch.h"
#include "archive/protocol/transfer_monitor.h"
#include "archive/replay/recording_survey.h"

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

  // Until when to wait for a hole. The argument is the timestamp of the next packet, if that has arrived.
  using HoleDeadline = std::function<Instant(std::optional<WallTime> next_timestamp)>;

  // Without `get_hole_deadline`, a hole that may still be filled is waited for until nothing has changed for `timeout`.
  ReplayFetcher(RecordingSurvey& survey, Duration timeout, HoleDeadline get_hole_deadline = {});

  // The first call starts to fetch `packets`. After End, the next call starts again. Sets of one stream that are read
  // at the same time have disjoint bounds. Outside `awaited`, a packet that the archives decline to return is a Gap at
  // once.
  Item take_item(Instant now, const StreamKey& stream, const RangeSet& packets, SequenceRange awaited = kAllSequences);
  // True if any archive has ever said so, even one that has been lost since.
  bool is_deleted(const StreamKey& stream, Sequence sequence) const;
  // True if the packet is deleted or withheld.
  bool is_unavailable(const StreamKey& stream, Sequence sequence) const;
  // The packets that an archive withholds until a deletion is resolved.
  const RangeSet& get_withheld(const StreamKey& stream) const { return get_limits(stream).withheld; }
  // An archive has said that the earlier packets are from before the grant. take_item skips them.
  Sequence get_granted_begin(const StreamKey& stream) const { return get_limits(stream).granted_begin; }
  // Returns when to call it again.
  Instant send_requests(Instant now);

  // The survey's callbacks.
  // Ends all reads. The replies to their requests are ignored.
  void discard_readers() { readers_.clear(); }
  void process_reply(Instant now, size_t archive_index, Bytes message);
  void cancel_requests(Instant now, size_t archive_index);

 private:
  // What one archive can supply of one stream.
  struct Supply {
    RangeSet held;  // By its newest listing, less what it has failed to return since.
    RangeSet requested;
    RangeSet failed;          // Listed, and yet not returned. They are requested again, and do not prolong the wait.
    bool is_stalled = false;  // The same applies to all of its packets.
  };
  struct StreamLimits {
    RangeSet deleted;
    RangeSet withheld;
    RangeSet timed_out;  // They are not waited for a second time.
    Sequence granted_begin = 0;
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
    TransferMonitor transfer;
    Instant return_time = kNever;  // When to prefer it again, after its link was left as too slow.
    Duration return_delay{};
  };

  const StreamLimits& get_limits(const StreamKey& stream) const;
  void read_listings(Instant now);
  void read_listings(Instant now, const StreamKey& stream, Reader& reader);
  Item take_hole(Instant now, const StreamKey& stream, Reader& reader, SequenceRange awaited);
  Instant get_hole_deadline(const StreamKey& stream, const Reader& reader, SequenceRange hole,
                            SequenceRange awaited) const;
  void add_result(Instant now, size_t archive_index, Reader& reader, FetchResult result);
  void review_source(Instant now, size_t archive_index, BulkChannel& channel);
  void review_link(Instant now, size_t archive_index, BulkChannel& channel);
  void request_packets(Instant now, const StreamKey& stream, Reader& reader);

  RecordingSurvey& survey_;
  const Duration timeout_;
  const HoleDeadline get_hole_deadline_;
  std::vector<Source> sources_;
  std::vector<size_t> preference_;  // Archive indexes. One that is slow or stalls moves to the end.
  std::map<std::pair<StreamKey, Sequence>, Reader> readers_;  // By their first packets.
  std::map<StreamKey, StreamLimits> limits_;
  std::optional<uint64_t> reply_version_;
  // The latest Reader::change_time that an event has set. An unreachable archive is waited for from then, for all
  // streams together.
  std::optional<Instant> change_time_;
};

}  // namespace feedrelay
