#include "archive/server/time_search.h"

#include <memory>

namespace feedrelay {
namespace {

constexpr size_t kMaxRangeBorderCount = 1024;

// What the stream's knowledge and its deletions prove about `time`, without any held packet.
TimeBoundary infer_boundary(const ArchiveStore& store, const StreamKey& stream, WallTime time) {
  TimeBoundary boundary;
  const StreamKnowledge& knowledge = store.get_knowledge(stream);
  if (!knowledge.known.is_empty()) {
    if (knowledge.last_timestamp < time) boundary.earlier_end = knowledge.known.get_bounds().end;
    if (knowledge.first_timestamp >= time) boundary.later_begin = knowledge.known.get_bounds().begin;
  }
  for (const DeletedSpan& span : store.get_deleted_spans(stream)) {
    if (span.to && *span.to <= time) boundary.merge({.earlier_end = span.range.end});
    if (span.from && *span.from >= time) boundary.merge({.later_begin = span.range.begin});
  }
  return boundary;
}

std::vector<PacketTime> list_range_borders(const StreamIndex& index, WallTime not_before) {
  std::vector<PacketTime> borders;
  for (const SequenceRange& range : index.get_held().get_ranges()) {
    if (borders.size() >= kMaxRangeBorderCount) break;
    const IndexEntry& first = *index.find_entry(range.begin);
    const IndexEntry& last = *index.find_entry(range.end - 1);
    borders.push_back(
        {range.begin, std::max(first.is_partial ? first.last_timestamp : first.first_timestamp, not_before)});
    borders.push_back(
        {range.end - 1, std::max(last.is_partial ? last.first_timestamp : last.last_timestamp, not_before)});
  }
  return borders;
}

// Each step may wait for a read, and keeps the search alive until then. A damaged block leaves the index when it is
// read, so a step that repeats itself after an empty read makes progress.
class TimeSearch : public std::enable_shared_from_this<TimeSearch> {
 public:
  TimeSearch(ArchiveStore& store, ListRequest request, WallTime not_before, ListedStream stream,
             std::function<void(ListedStream)> on_done)
      : store_(store),
        request_(std::move(request)),
        not_before_(not_before),
        stream_(std::move(stream)),
        on_done_(std::move(on_done)) {}

  void start() {
    if (!request_.to) return set_end({kEndOfSequences, kEndOfSequences});
    find_boundary(*request_.to, &TimeSearch::set_end);
  }

 private:
  using Step = void (TimeSearch::*)(TimeBoundary boundary);

  const StreamKey& get_key() const { return stream_.summary.stream; }
  const StreamIndex& get_index() const { return store_.get_log().get_index().get_stream(get_key()); }

  void read_packets(SequenceRange range, std::function<void(const std::vector<PacketRun>& runs)> callback) {
    store_.get_log().read(get_key(), range,
                          [self = shared_from_this(), callback = std::move(callback)](
                              Instant, const std::vector<PacketRun>& runs) { callback(runs); });
  }

  void find_boundary(WallTime time, Step next_step) {
    TimeBoundary boundary = infer_boundary(store_, get_key(), time);
    const IndexEntry* const entry = get_index().find_entry_at_time(time);
    boundary.merge({.earlier_end = get_index().find_held_end(entry != nullptr ? entry->range.begin : kEndOfSequences)});
    narrow_boundary(time, boundary, next_step);
  }

  // An entry's timestamps are only bounds: all of its packets may be before `time`, and the search then goes on.
  void narrow_boundary(WallTime time, TimeBoundary boundary, Step next_step) {
    const IndexEntry* const entry = get_index().find_entry(boundary.earlier_end);
    if (entry != nullptr && entry->first_timestamp >= time) boundary.merge({.later_begin = entry->range.begin});
    if (entry == nullptr || std::max(entry->range.begin, boundary.earlier_end) >= boundary.later_begin)
      return (this->*next_step)(boundary);
    read_packets(entry->range, [=, this](const std::vector<PacketRun>& runs) mutable {
      for (const PacketRun& run : runs) {
        for (const PacketRecord record : run) {
          boundary.merge(record.timestamp < time ? TimeBoundary{.earlier_end = record.sequence + 1}
                                                 : TimeBoundary{.later_begin = record.sequence});
        }
      }
      narrow_boundary(time, boundary, next_step);
    });
  }

  void set_end(TimeBoundary boundary) {
    stream_.to = boundary;
    if (!request_.from && not_before_ == WallTime{}) return set_begin({0, 0});
    find_boundary(std::max(request_.from.value_or(not_before_), not_before_), &TimeSearch::set_begin);
  }

  void set_begin(TimeBoundary boundary) {
    stream_.from = boundary;
    if (!request_.from || !request_.needs_keyframe) return find_timestamps();
    find_boundary(*request_.from + 1ns, &TimeSearch::find_keyframe);
  }

  void find_keyframe(TimeBoundary boundary) {
    const IndexEntry* const entry = get_index().find_keyframe_entry(boundary.earlier_end);
    if (entry == nullptr || entry->last_timestamp < not_before_) return find_timestamps();
    const SequenceRange range = intersect_ranges(entry->range, {0, boundary.earlier_end});
    read_packets(range, [this, range](const std::vector<PacketRun>& runs) {
      for (const PacketRun& run : runs) {
        for (const PacketRecord record : run) {
          if (record.is_keyframe && record.timestamp >= not_before_) stream_.keyframe = record.sequence;
        }
      }
      stream_.keyframe ? find_timestamps() : find_keyframe({.earlier_end = range.begin});
    });
  }

  void find_timestamps() {
    const RangeSet& held = get_index().get_held();
    if (held.is_empty()) return finish();
    const SequenceRange bounds = held.get_bounds();
    find_timestamp(bounds.begin, &IndexEntry::first_timestamp, stream_.first_held, [this, bounds] {
      find_timestamp(bounds.end - 1, &IndexEntry::last_timestamp, stream_.last_held, [this] { finish(); });
    });
  }

  // `sequence` is at the end of an entry whose `bound` is its timestamp, unless the entry is a part of a block.
  void find_timestamp(Sequence sequence, WallTime IndexEntry::*bound, std::optional<PacketTime>& result,
                      const std::function<void()>& next_step) {
    const IndexEntry* const entry = get_index().find_entry(sequence);
    if (entry == nullptr || !entry->range.contains(sequence)) return next_step();
    if (!entry->is_partial) {
      result = {sequence, std::max(entry->*bound, not_before_)};
      return next_step();
    }
    read_packets({sequence, sequence + 1}, [this, sequence, &result, next_step](const std::vector<PacketRun>& runs) {
      if (!runs.empty()) result = {sequence, std::max((*runs.front().begin()).timestamp, not_before_)};
      next_step();
    });
  }

  // The client takes the held packets to have been searched, which those in a damaged block have not.
  void finish() {
    stream_.summary.held = stream_.summary.held.get_intersection(get_index().get_held());
    stream_.range_borders = list_range_borders(get_index(), not_before_);
    on_done_(std::move(stream_));
  }

  ArchiveStore& store_;
  const ListRequest request_;
  const WallTime not_before_;
  ListedStream stream_;
  const std::function<void(ListedStream)> on_done_;
};

}  // namespace

void search_times(ArchiveStore& store, const ListRequest& request, WallTime not_before, ListedStream stream,
                  std::function<void(ListedStream)> on_done) {
  std::make_shared<TimeSearch>(store, request, not_before, std::move(stream), std::move(on_done))->start();
}

}  // namespace feedrelay
