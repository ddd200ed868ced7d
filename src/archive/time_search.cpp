#include "archive/time_search.h"

#include <memory>

namespace feedrelay {
namespace {

// Each step may wait for a read, and keeps the search alive until then.
class WindowSearch : public std::enable_shared_from_this<WindowSearch> {
 public:
  WindowSearch(SegmentLog& log, ListRequest request, ListedStream stream, std::function<void(ListedStream)> on_done)
      : log_(log), request_(std::move(request)), stream_(std::move(stream)), on_done_(std::move(on_done)) {}

  void start() { find_boundary(request_.to, &WindowSearch::set_end); }

 private:
  // Takes a sequence number that separates the held packets before a time from the others.
  using Step = void (WindowSearch::*)(std::optional<Sequence> boundary);

  const StreamIndex& get_index() const { return log_.get_index().get_stream(stream_.summary.stream); }

  void find_boundary(std::optional<WallTime> time, Step next_step) {
    if (!time) return (this->*next_step)(std::nullopt);
    const IndexEntry* const entry = get_index().find_entry_at_time(*time);
    if (entry == nullptr) return (this->*next_step)(get_index().get_held().get_bounds().end);
    if (entry->first_timestamp >= *time) return (this->*next_step)(entry->range.begin);
    log_.read(stream_.summary.stream, entry->range,
              [self = shared_from_this(), time, next_step](Instant, const std::vector<PacketRun>& runs) {
                // A damaged block has left the index, so the search makes progress.
                if (runs.empty()) return self->find_boundary(time, next_step);
                Sequence boundary = runs.front().get_range().begin;
                for (const PacketRecord record : runs.front()) boundary += record.timestamp < *time ? 1 : 0;
                ((*self).*next_step)(boundary);
              });
  }

  void set_end(std::optional<Sequence> boundary) {
    if (const auto later = boundary ? get_index().get_held().find_next(*boundary) : std::nullopt)
      stream_.window.end = later->begin;
    find_boundary(request_.from, &WindowSearch::set_begin);
  }

  void set_begin(std::optional<Sequence> boundary) {
    stream_.window.begin = get_index().get_held().get_intersection({{0, boundary.value_or(0)}}).get_bounds().end;
    if (!boundary || !request_.needs_keyframe) return on_done_(std::move(stream_));
    find_boundary(*request_.from + 1ns, &WindowSearch::find_keyframe);
  }

  void find_keyframe(std::optional<Sequence> boundary) {
    const IndexEntry* const entry = get_index().find_keyframe_entry(*boundary);
    if (entry == nullptr) return on_done_(std::move(stream_));
    const SequenceRange range = intersect_ranges(entry->range, {0, *boundary});
    log_.read(stream_.summary.stream, range,
              [self = shared_from_this(), range](Instant, const std::vector<PacketRun>& runs) {
                for (const PacketRun& run : runs) {
                  for (const PacketRecord record : run) {
                    if (record.is_keyframe) self->stream_.keyframe = record.sequence;
                  }
                }
                self->stream_.keyframe ? self->on_done_(std::move(self->stream_)) : self->find_keyframe(range.begin);
              });
  }

  SegmentLog& log_;
  const ListRequest request_;
  ListedStream stream_;
  const std::function<void(ListedStream)> on_done_;
};

}  // namespace

void resolve_window(SegmentLog& log, const ListRequest& request, ListedStream stream,
                    std::function<void(ListedStream)> on_done) {
  std::make_shared<WindowSearch>(log, request, std::move(stream), std::move(on_done))->start();
}

}  // namespace feedrelay
