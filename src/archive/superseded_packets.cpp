#include "archive/superseded_packets.h"

#include <algorithm>

#include "archive/time_search.h"

namespace feedrelay {
namespace {

SequenceRange get_recorded_times(const StreamKnowledge& knowledge) {
  return knowledge.known.is_empty() ? SequenceRange{}
                                    : AirTime::make_range(knowledge.first_timestamp, knowledge.last_timestamp);
}

std::map<StreamKey, std::vector<SupersededSpan>> collect_spans(const ListReplies& replies) {
  std::map<StreamKey, std::vector<SupersededSpan>> spans;
  for (const auto& [name, reply] : replies) {
    for (const ListedStream& stream : reply.streams)
      std::ranges::copy(stream.superseded, std::back_inserter(spans[stream.summary.stream]));
  }
  return spans;
}

void append_parts(const RecordedEpoch& epoch, std::vector<SupersededSpan> spans, std::vector<ReplayPart>& parts) {
  std::ranges::sort(spans, {}, [](const SupersededSpan& span) { return span.packets.begin; });
  ReplayPart rest{{epoch.feed, epoch.epoch}, epoch.range, epoch.first_timestamp};
  for (const SupersededSpan& span : spans) rest.superseded_times.add(span.times);
  for (const SupersededSpan& span : spans) {
    ReplayPart part = rest;
    part.range = intersect_ranges(rest.range, {0, span.packets.begin});
    if (!part.range.is_empty()) parts.push_back(std::move(part));
    rest.range = intersect_ranges(rest.range, {span.packets.end, kEndOfSequences});
    rest.start_time = std::max(rest.start_time, AirTime::to_time(span.times.end));
  }
  if (!rest.range.is_empty()) parts.push_back(std::move(rest));
}

}  // namespace

SupersededSearch::SupersededSearch(ArchiveStore& store, const std::vector<StreamKey>& streams) : store_(store) {
  for (const StreamKey& stream : streams) {
    const StreamKnowledge& knowledge = store.get_knowledge(stream);
    const RangeSet air_time = knowledge.air_time.get_ranges().get_intersection({get_recorded_times(knowledge)});
    for (const SequenceRange& times : air_time.get_ranges()) air_times_[stream.feed].add(times);
  }
}

void SupersededSearch::search_stream(ListedStream stream, const std::function<void(ListedStream)>& on_done) const {
  const StreamKnowledge& knowledge = stream.summary.knowledge;
  const SequenceRange recorded = get_recorded_times(knowledge);
  RangeSet times;
  if (const auto feed = air_times_.find(stream.summary.stream.feed); feed != air_times_.end()) {
    for (auto next = feed->second.find_next(recorded.begin); next && next->begin < recorded.end;
         next = feed->second.find_next(next->end)) {
      times.add(intersect_ranges(*next, recorded));
    }
  }
  times.remove(knowledge.air_time.get_ranges());
  if (times.is_empty()) return on_done(std::move(stream));

  const size_t span_count = times.get_ranges().size();
  const auto result = std::make_shared<ListedStream>(std::move(stream));
  for (const SequenceRange& span : times.get_ranges()) {
    const ListRequest request{.from = AirTime::to_time(span.begin), .to = AirTime::to_time(span.end)};
    search_times(store_, request, {}, {result->summary}, [=](const ListedStream& found) {
      const Sequence begin = found.from.later_begin;
      result->superseded.push_back({span, {begin, std::max(begin, found.to.earlier_end)}});
      if (result->superseded.size() == span_count) on_done(std::move(*result));
    });
  }
}

std::vector<ReplayPart> select_replay_parts(const Selection& selection, const Listing& listing,
                                            const ListReplies& replies) {
  auto spans = collect_spans(replies);
  if (selection.epoch) spans.clear();
  std::vector<ReplayPart> parts;
  for (const RecordedEpoch& epoch : listing.epochs) append_parts(epoch, spans[{epoch.feed, epoch.epoch}], parts);
  std::ranges::stable_sort(parts, {}, &ReplayPart::start_time);
  return parts;
}

}  // namespace feedrelay
