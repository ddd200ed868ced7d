#include "archive/superseded_packets.h"

#include <algorithm>
#include <set>

#include "archive/time_search.h"

namespace feedrelay {
namespace {

using MergedEpochs = std::map<StreamKey, MergedEpoch>;

SequenceRange get_recorded_times(const StreamKnowledge& knowledge) {
  return knowledge.known.is_empty() ? SequenceRange{}
                                    : AirTime::make_range(knowledge.first_timestamp, knowledge.last_timestamp);
}

// Whether `span` lies within the air time of `stream`, which an archive may have lost in a crash, or within that of the
// epoch that `stream` replaced, whose packets after the cut do not count.
bool is_span_refuted(const SupersededSpan& span, const StreamKey& stream, const MergedEpochs& epochs) {
  const AirTime& air_time = epochs.at(stream).knowledge.air_time;
  RangeSet times = RangeSet{span.times}.get_difference(air_time.get_ranges());
  const auto replaced = air_time.get_cut() ? epochs.find({stream.feed, air_time.get_cut()->epoch}) : epochs.end();
  if (replaced != epochs.end()) times.remove(replaced->second.knowledge.air_time.get_ranges());
  return times.is_empty();
}

std::map<StreamKey, std::vector<SupersededSpan>> collect_spans(const ListReplies& replies, const MergedEpochs& epochs) {
  std::map<StreamKey, std::vector<SupersededSpan>> spans;
  for (const auto& [name, reply] : replies) {
    for (const ListedStream& stream : reply.streams) {
      const StreamKey& key = stream.summary.stream;
      std::ranges::copy_if(stream.superseded, std::back_inserter(spans[key]),
                           [&](const SupersededSpan& span) { return !is_span_refuted(span, key, epochs); });
    }
  }
  return spans;
}

// A start time for the replaced epoch's packets after the cut, which sorts them after the successor.
Sequence get_resume_time(const EpochCut& cut, WallTime successor_start) {
  return std::max(AirTime::to_position(cut.timestamp) + 1, AirTime::to_position(successor_start)) + 1;
}

// The replaced epoch was on air for a moment after the cut, and its air time may be known only until a moment before.
// The spans that the successor has caused therefore begin exactly at the cut.
// Of the packets between the cut and those spans, the ones before `end` are superseded too.
void apply_cut(const EpochCut& cut, WallTime successor_start, Sequence end, std::vector<SupersededSpan>& spans) {
  const Sequence cut_time = AirTime::to_position(cut.timestamp) + 1;
  const Sequence resume_time = get_resume_time(cut, successor_start);
  SupersededSpan rest{{resume_time, resume_time}, {cut.end, end}};
  for (SupersededSpan& span : spans) {
    if (span.times.end <= AirTime::to_position(successor_start)) continue;
    span = {{std::max(span.times.begin, cut_time), std::max(span.times.end, cut_time)},
            {std::max(span.packets.begin, cut.end), std::max(span.packets.end, cut.end)}};
    if (end == kEndOfSequences) rest.packets.end = std::min(rest.packets.end, span.packets.begin);
  }
  if (!rest.packets.is_empty()) spans.push_back(rest);
}

// Returns a splice if `replaced` may have packets beyond the end of `successor`. Neither a packet count nor a timestamp
// proves where they begin, so the spans then leave all its known packets after the cut to a SpliceFilter.
std::optional<Splice> apply_seamless_cut(const EpochCut& cut, const StreamKnowledge& replaced,
                                         const StreamKnowledge& successor, bool is_successor_replaced,
                                         std::vector<SupersededSpan>& spans) {
  // Archives do not fetch the packets before `end` from the replaced publisher, so a hole among them is not a gap.
  const SequenceRange known = successor.known.get_bounds();
  const Sequence end = cut.end + known.end - successor.epoch_start.value_or(known.begin);
  const WallTime start = successor.first_timestamp;
  const Splice splice{successor.last_timestamp, cut.successor_start - cut.timestamp};
  if (is_successor_replaced) {
    apply_cut(cut, start, end, spans);
    return {};
  }
  if (replaced.last_timestamp + splice.timestamp_offset < splice.successor_end - Splice::kSearchWindow) {
    apply_cut(cut, start, std::max(end, replaced.known.get_bounds().end), spans);
    return {};
  }
  std::erase_if(spans, [&](const SupersededSpan& span) {
    return AirTime::make_range(start, splice.successor_end).contains(span.times.end - 1);
  });
  apply_cut(cut, start, cut.end, spans);
  const Sequence resume_time = get_resume_time(cut, start);
  spans.push_back({{resume_time, resume_time}, {cut.end, cut.end}});
  const RangeSet holes = RangeSet{{cut.end, end}}.get_difference(replaced.known.get_difference(replaced.deleted));
  for (const SequenceRange& hole : holes.get_ranges()) spans.push_back({{resume_time, resume_time}, hole});
  return splice;
}

struct AppliedCut {
  EpochCut cut;
  std::optional<Splice> splice;
};

// The cuts that count, by successor. One that began after the replaced epoch's end leaves the time between to that
// epoch.
std::map<StreamKey, AppliedCut> apply_cuts(const MergedEpochs& epochs,
                                           std::map<StreamKey, std::vector<SupersededSpan>>& spans) {
  std::map<StreamKey, AppliedCut> cuts;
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
    cuts[stream].cut = *cut;
    if (cut->is_seamless) {
      cuts[stream].splice = apply_seamless_cut(*cut, replaced->second.knowledge, successor.knowledge,
                                               replaced_streams.contains(stream), spans[replaced->first]);
    }
    if (!cut->is_seamless || replaced_streams.contains(stream))
      apply_cut(*cut, successor.knowledge.first_timestamp, kEndOfSequences, spans[replaced->first]);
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

// Marks the replaced epoch's parts after the cut, except those that follow a third epoch.
void assign_splice(const StreamKey& replaced, Sequence cut_end, const Splice& splice, std::vector<ReplayPart>& parts) {
  for (ReplayPart& part : parts) {
    if (part.stream == replaced && part.range.begin >= cut_end &&
        part.start_time <= splice.successor_end + Splice::kSearchWindow) {
      part.splice = splice;
    }
  }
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
  const MergedEpochs epochs = merge_replies(replies);
  auto spans = collect_spans(replies, epochs);
  const std::map<StreamKey, AppliedCut> cuts = apply_cuts(epochs, spans);
  if (selection.epoch) spans.clear();
  std::vector<ReplayPart> parts;
  for (const RecordedEpoch& epoch : listing.epochs) {
    ReplayPart part{{epoch.feed, epoch.epoch}, epoch.range, epoch.first_timestamp};
    for (const auto& [successor, applied] : cuts) {
      const EpochCut& cut = applied.cut;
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
  for (const auto& [successor, applied] : cuts) {
    if (applied.splice && !selection.epoch)
      assign_splice({successor.feed, applied.cut.epoch}, applied.cut.end, *applied.splice, parts);
  }
  std::ranges::stable_sort(parts, {}, &ReplayPart::start_time);
  return parts;
}

}  // namespace feedrelay
