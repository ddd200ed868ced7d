#include "archive/superseded_packets.h"

#include <algorithm>
#include <set>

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

// The replaced epoch was on air for a moment after the cut, and its air time may be known only until a moment before.
// The spans that the successor has caused therefore begin exactly at the cut.
// Of the packets between the cut and those spans, the ones before `end` are superseded too.
void apply_cut(const EpochCut& cut, WallTime successor_start, Sequence end, std::vector<SupersededSpan>& spans) {
  const Sequence cut_time = AirTime::to_position(cut.timestamp) + 1;
  // What follows them sorts after the successor.
  const Sequence resume_time = std::max(cut_time, AirTime::to_position(successor_start)) + 1;
  SupersededSpan rest{{resume_time, resume_time}, {cut.end, end}};
  for (SupersededSpan& span : spans) {
    if (span.times.end <= AirTime::to_position(successor_start)) continue;
    span = {{std::max(span.times.begin, cut_time), std::max(span.times.end, cut_time)},
            {std::max(span.packets.begin, cut.end), std::max(span.packets.end, cut.end)}};
    if (end == kEndOfSequences) rest.packets.end = std::min(rest.packets.end, span.packets.begin);
  }
  if (!rest.packets.is_empty()) spans.push_back(rest);
}

// The cuts that count, by successor. One that began after the replaced epoch's end leaves the time between to that
// epoch.
std::map<StreamKey, EpochCut> apply_cuts(const ListReplies& replies,
                                         std::map<StreamKey, std::vector<SupersededSpan>>& spans) {
  std::map<StreamKey, EpochCut> cuts;
  const std::map<StreamKey, MergedEpoch> epochs = merge_replies(replies);
  std::set<StreamKey> replaced_streams;
  for (const auto& [stream, epoch] : epochs) {
    if (const std::optional<EpochCut>& cut = epoch.knowledge.air_time.get_cut())
      replaced_streams.insert({stream.feed, cut->epoch});
  }
  for (const auto& [stream, successor] : epochs) {
    const std::optional<EpochCut>& cut = successor.knowledge.air_time.get_cut();
    const auto replaced = cut ? epochs.find({stream.feed, cut->epoch}) : epochs.end();
    if (replaced == epochs.end() || replaced->first == stream || successor.knowledge.known.is_empty()) continue;
    const WallTime air_end = AirTime::to_time(replaced->second.knowledge.air_time.get_ranges().get_bounds().end);
    if (!cut->is_seamless && successor.knowledge.first_timestamp > air_end) continue;
    // Archives do not fetch the same payloads from the replaced publisher, so no search by time could find their end.
    // Its later packets continue a successor that is still being stored, or that has died.
    const SequenceRange known = successor.knowledge.known.get_bounds();
    const Sequence end = cut->end + known.end - successor.knowledge.epoch_start.value_or(known.begin);
    const WallTime start = successor.knowledge.first_timestamp;
    if (cut->is_seamless) apply_cut(*cut, start, end, spans[replaced->first]);
    if (!cut->is_seamless || replaced_streams.contains(stream))
      apply_cut(*cut, start, kEndOfSequences, spans[replaced->first]);
    cuts[stream] = *cut;
  }
  return cuts;
}

void append_parts(ReplayPart rest, std::vector<SupersededSpan> spans, std::vector<ReplayPart>& parts) {
  std::ranges::sort(spans, {}, [](const SupersededSpan& span) { return span.packets.begin; });
  for (const SupersededSpan& span : spans) rest.superseded_times.add(span.times);
  for (const SupersededSpan& span : spans) {
    ReplayPart part = rest;
    part.range = intersect_ranges(rest.range, {0, span.packets.begin});
    if (!part.range.is_empty()) parts.push_back(std::move(part));
    rest.range = intersect_ranges(rest.range, {span.packets.end, kEndOfSequences});
    rest.starts_at_cut = false;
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
  const std::map<StreamKey, EpochCut> cuts = apply_cuts(replies, spans);
  if (selection.epoch) spans.clear();
  std::vector<ReplayPart> parts;
  for (const RecordedEpoch& epoch : listing.epochs) {
    ReplayPart part{{epoch.feed, epoch.epoch}, epoch.range, epoch.first_timestamp};
    for (const auto& [successor, cut] : cuts) {
      if (successor == part.stream) {
        part.starts_at_cut = true;
        part.start_time = std::max(part.start_time, cut.timestamp + 1ns);
      }
      // Packets before the cut that no archive knows of are a gap.
      const bool is_open_ended = !selection.to && !selection.epoch && !selection.last_sequence;
      if (is_open_ended && successor.feed == epoch.feed && cut.epoch == epoch.epoch)
        part.range.end = std::max(part.range.end, cut.end);
    }
    append_parts(part, spans[part.stream], parts);
  }
  std::ranges::stable_sort(parts, {}, &ReplayPart::start_time);
  return parts;
}

}  // namespace feedrelay
