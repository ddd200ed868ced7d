#include "archive/replay/replay_fetcher.h"

#include <algorithm>
#include <numeric>

namespace feedrelay {
namespace {

// How far ahead all readers together request packets: 87 MB. At 3% loss a reply is complete only after about four round
// trips, so this allows 140 MB/s across an ocean.
constexpr uint64_t kWindowPackets = kMaxOutstandingFetches * kMaxFetchPackets;
// How often to ask for packets whose slots have not come. Archives release them in blocks of this length.
constexpr Duration kWithheldRetryInterval = 100ms;
// An archive is slow once its disk has kept the channel idle for this long, beyond half the time that its replies
// cover.
constexpr Duration kMaxIdleTime = 1s;
// An archive whose link was slow is tried again after this time, because the fault may have been short. It doubles.
constexpr Duration kMinReturnDelay = 5s;

// The end of the first `count` members.
Sequence find_window_end(const RangeSet& packets, uint64_t count) {
  for (const SequenceRange& range : packets.get_ranges()) {
    if (range.get_size() >= count) return range.begin + count;
    count -= range.get_size();
  }
  return kEndOfSequences;
}

Duration measure_span(const std::vector<PacketRun>& runs) {
  if (runs.empty()) return {};
  WallTime last_time;
  for (const PacketRecord record : runs.back()) last_time = record.timestamp;
  return last_time - (*runs.front().begin()).timestamp;
}

}  // namespace

RangeSet ReplayFetcher::Reader::find_holes() const {
  RangeSet holes = missing;
  for (const Supply& supply : supplies) {
    if (supply.is_stalled) continue;
    holes.remove(supply.held.get_difference(supply.failed));
    holes.remove(supply.requested.get_difference(supply.failed));
  }
  return holes;
}

ReplayFetcher::ReplayFetcher(RecordingSurvey& survey, Duration timeout, HoleDeadline get_hole_deadline)
    : survey_(survey),
      timeout_(timeout),
      get_hole_deadline_(std::move(get_hole_deadline)),
      sources_(survey.get_archive_count()),
      preference_(sources_.size()) {
  std::iota(preference_.begin(), preference_.end(), 0);
}

ReplayFetcher::Item ReplayFetcher::take_item(Instant now, const StreamKey& stream, const RangeSet& packets,
                                             SequenceRange awaited) {
  if (!change_time_) change_time_ = now;
  read_listings(now);
  const auto [entry, is_new] = readers_.try_emplace({stream, packets.get_bounds().begin});
  Reader& reader = entry->second;
  if (is_new) {
    reader = {
        .remaining = packets, .missing = packets, .supplies = std::vector<Supply>(sources_.size()), .change_time = now};
    read_listings(now, stream, reader);
  }
  if (reader.remaining.is_empty()) {
    readers_.erase(entry);
    return End{};
  }
  if (reader.ready.empty() || reader.ready.begin()->first > reader.remaining.get_bounds().begin)
    return take_hole(now, stream, reader, awaited);
  PacketRun run = std::move(reader.ready.extract(reader.ready.begin()).mapped());
  reader.remaining.remove(run.get_range());
  return run;
}

const ReplayFetcher::StreamLimits& ReplayFetcher::get_limits(const StreamKey& stream) const {
  static const StreamLimits kNoLimits;
  const auto found = limits_.find(stream);
  return found != limits_.end() ? found->second : kNoLimits;
}

bool ReplayFetcher::is_deleted(const StreamKey& stream, Sequence sequence) const {
  return get_limits(stream).deleted.contains(sequence);
}

bool ReplayFetcher::is_unavailable(const StreamKey& stream, Sequence sequence) const {
  const StreamLimits& limits = get_limits(stream);
  return limits.deleted.contains(sequence) || limits.withheld.contains(sequence);
}

ReplayFetcher::Item ReplayFetcher::take_hole(Instant now, const StreamKey& stream, Reader& reader,
                                             SequenceRange awaited) {
  const Sequence begin = reader.remaining.get_bounds().begin;
  const StreamLimits& limits = get_limits(stream);
  const bool is_final = is_unavailable(stream, begin);
  const RangeSet holes =
      is_final ? reader.missing.get_intersection(is_deleted(stream, begin) ? limits.deleted : limits.withheld)
               : reader.find_holes();
  if (!holes.contains(begin)) return Wait{kNever};
  SequenceRange gap = *holes.find_next(begin);
  if (begin < awaited.begin) gap.end = std::min(gap.end, awaited.begin);
  if (const Instant deadline = is_final ? kLongAgo : get_hole_deadline(stream, reader, gap, awaited); now < deadline)
    return Wait{deadline};
  if (!is_final && !get_hole_deadline_ && awaited.contains(begin)) limits_[stream].timed_out.add(gap);
  reader.remaining.remove(gap);
  reader.missing.remove(gap);
  return Gap{gap};
}

Instant ReplayFetcher::get_hole_deadline(const StreamKey& stream, const Reader& reader, SequenceRange hole,
                                         SequenceRange awaited) const {
  if (get_hole_deadline_) {
    const auto next = reader.ready.find(hole.end);
    return get_hole_deadline_(next != reader.ready.end() ? std::optional((*next->second.begin()).timestamp)
                                                         : std::nullopt);
  }
  const auto has_declined = [&](const Supply& supply) { return supply.failed.contains(hole.begin); };
  if (RangeSet{hole}.get_difference(get_limits(stream).timed_out).is_empty() ||
      (!awaited.contains(hole.begin) && std::ranges::any_of(reader.supplies, has_declined)))
    return kLongAgo;
  const auto may_supply = [&](const Supply& supply) {
    return !supply.is_stalled && (supply.held.contains(hole.begin) || supply.requested.contains(hole.begin));
  };
  if (reader.is_recording || std::ranges::any_of(reader.supplies, may_supply)) return reader.change_time + timeout_;
  return survey_.get_replies().size() < sources_.size() ? *change_time_ + timeout_ : kLongAgo;
}

void ReplayFetcher::read_listings(Instant now) {
  if (std::exchange(reply_version_, survey_.get_reply_version()) == survey_.get_reply_version()) return;
  // A hold can be lifted.
  for (auto& [stream, limits] : limits_) limits.withheld.clear();
  for (const auto& [name, reply] : survey_.get_replies()) {
    for (const ListedStream& listed : reply.streams) {
      const RangeSet& deleted = listed.summary.knowledge.deleted;
      if (!deleted.is_empty()) limits_[listed.summary.stream].deleted.add(deleted);
      if (!listed.withheld.is_empty()) limits_[listed.summary.stream].withheld.add(listed.withheld);
    }
  }
  for (auto& [key, reader] : readers_) read_listings(now, key.first, reader);
}

void ReplayFetcher::read_listings(Instant now, const StreamKey& stream, Reader& reader) {
  reader.is_recording = false;
  for (size_t index = 0; index < sources_.size(); ++index) {
    Supply& supply = reader.supplies[index];
    supply.held.clear();
    // An archive whose disk hangs still lists its packets, and would be waited for forever.
    supply.is_stalled = sources_[index].stalled_time >= timeout_;
    const auto reply = survey_.get_replies().find(survey_.get_link(index).get_name());
    if (reply == survey_.get_replies().end()) continue;
    const std::vector<ListedStream>& streams = reply->second.streams;
    const auto listed = std::ranges::find(
        streams, stream, [](const ListedStream& other) -> const StreamKey& { return other.summary.stream; });
    if (listed == streams.end()) continue;
    reader.is_recording |= listed->save_lag.has_value();
    supply.held = listed->summary.held;
    supply.held.remove(get_limits(stream).deleted);
    supply.held.remove(get_limits(stream).withheld);
  }
  const uint64_t hole_size = reader.find_holes().count_members();
  if (hole_size < std::exchange(reader.hole_size, hole_size)) change_time_ = reader.change_time = now;
}

void ReplayFetcher::process_reply(Instant now, size_t archive_index, Bytes message) {
  Source& source = sources_[archive_index];
  std::optional<FetchResult> result = source.client.process_reply(now, message);
  if (!result) return;
  source.stalled_time = {};
  if (source.idle_start) source.idle_time += now - *std::exchange(source.idle_start, std::nullopt);
  source.idle_time = result->withheld.is_empty()
                         ? std::max(source.idle_time - measure_span(result->runs) / 2, Duration{})
                         : Duration{};
  source.is_slow &= source.idle_time > 0s;
  source.transfer.add_reply(now, measure_span(result->runs));
  // Readers of one stream do not interleave.
  const auto next = readers_.upper_bound({result->request.stream, result->request.range.begin});
  if (next != readers_.begin() && std::prev(next)->first.first == result->request.stream)
    add_result(now, archive_index, std::prev(next)->second, std::move(*result));
}

void ReplayFetcher::add_result(Instant now, size_t archive_index, Reader& reader, FetchResult result) {
  Supply& supply = reader.supplies[archive_index];
  supply.requested.remove(result.request.range);
  for (PacketRun& run : result.runs) {
    const RangeSet needed = reader.missing.get_intersection({run.get_range()});
    reader.missing.remove(needed);
    if (needed == RangeSet{run.get_range()}) {
      reader.ready[needed.get_bounds().begin] = std::move(run);
      continue;
    }
    for (const SequenceRange& range : needed.get_ranges()) (reader.ready[range.begin] = run).trim(range);
  }
  if (!result.withheld.is_empty()) {
    reader.withheld_begin =
        now < reader.retry_time ? std::min(reader.withheld_begin, result.withheld.begin) : result.withheld.begin;
    reader.retry_time = now + kWithheldRetryInterval;
  }
  if (result.granted_begin > get_granted_begin(result.request.stream))
    limits_[result.request.stream].granted_begin = result.granted_begin;
  const RangeSet ungranted = reader.missing.get_intersection({{0, result.granted_begin}});
  reader.remaining.remove(ungranted);
  reader.missing.remove(ungranted);
  if (!result.absent.get_difference(supply.failed).is_empty()) reader.change_time = now;
  supply.failed.add(result.absent);
  supply.held.remove(result.absent);
}

void ReplayFetcher::cancel_requests(Instant now, size_t archive_index) {
  sources_[archive_index].client.cancel_requests();
  sources_[archive_index].idle_start.reset();
  sources_[archive_index].transfer.reset_channel();
  const bool is_stalled = sources_[archive_index].stalled_time > timeout_;
  if (!is_stalled) change_time_ = now;
  for (auto& [key, reader] : readers_) {
    reader.supplies[archive_index] = {};
    if (!is_stalled) reader.change_time = now;
  }
}

Instant ReplayFetcher::send_requests(Instant now) {
  read_listings(now);
  Instant deadline = kNever;
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (BulkChannel* const channel = survey_.get_link(index).find_channel()) review_source(now, index, *channel);
    if (BulkChannel* const channel = survey_.get_link(index).find_channel()) review_link(now, index, *channel);
  }
  for (auto& [key, reader] : readers_) {
    request_packets(now, key.first, reader);
    if (now < reader.retry_time) deadline = std::min(deadline, reader.retry_time);
  }
  return deadline;
}

// A channel that carries data is not idle, so a slow link of this client makes no archive slow.
void ReplayFetcher::review_source(Instant now, size_t archive_index, BulkChannel& channel) {
  Source& source = sources_[archive_index];
  if (source.idle_start) source.idle_time += now - *std::exchange(source.idle_start, std::nullopt);
  if (source.client.get_outstanding_count() > 0 && !channel.has_partial_message()) source.idle_start = now;
  const bool has_stalled = source.client.detect_stall(now, channel);
  const bool has_become_slow =
      source.idle_time > kMaxIdleTime + 2 * channel.get_round_trip() && !std::exchange(source.is_slow, true);
  if (has_stalled || has_become_slow) {
    const auto position = std::ranges::find(preference_, archive_index);
    std::rotate(position, position + 1, preference_.end());
  }
  if (!has_stalled) return;
  source.stalled_time += kFetchStallTimeout;
  channel.close();
}

// Requests move, and are not duplicated: on a slow link of this host, the copies would compete with each other and with
// live feeds.
void ReplayFetcher::review_link(Instant now, size_t archive_index, BulkChannel& channel) {
  Source& source = sources_[archive_index];
  const auto prefer_archive = [&](size_t index) {
    std::erase(preference_, index);
    preference_.insert(preference_.begin(), index);
  };
  if (now >= source.return_time) {
    source.return_time = kNever;
    if (archive_index < preference_.front() && !sources_[preference_.front()].transfer.is_lagging())
      prefer_archive(archive_index);
  }
  source.transfer.add_sample(now, source.client.get_outstanding_count() > 0 && channel.has_partial_message(),
                             channel.get_received_bytes(), channel.get_round_trip());
  if (!source.transfer.is_lagging()) return;
  const auto is_alternative = [&](size_t index) {
    const auto has_requested_packets = [&](const auto& entry) {
      const std::vector<Supply>& supplies = entry.second.supplies;
      return !supplies[index].held.get_intersection(supplies[archive_index].requested).is_empty();
    };
    return index != archive_index && !sources_[index].is_slow && sources_[index].stalled_time == 0s &&
           sources_[index].transfer.may_be_faster_than(source.transfer) &&
           std::ranges::any_of(readers_, has_requested_packets);
  };
  const auto alternative = std::ranges::find_if(preference_, is_alternative);
  if (alternative == preference_.end()) return;
  prefer_archive(*alternative);
  source.return_delay = std::max(2 * source.return_delay, kMinReturnDelay);
  source.return_time = now + source.return_delay;
  channel.close();
}

void ReplayFetcher::request_packets(Instant now, const StreamKey& stream, Reader& reader) {
  const Sequence end = find_window_end(reader.remaining, std::max(kWindowPackets / readers_.size(), kMaxFetchPackets));
  RangeSet unassigned = reader.missing;
  if (now < reader.retry_time) unassigned.remove(SequenceRange{reader.withheld_begin, kEndOfSequences});
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (!sources_[index].is_slow && !reader.supplies[index].is_stalled)
      unassigned.remove(reader.supplies[index].requested);
  }
  for (const size_t index : preference_) {
    BulkChannel* const channel = survey_.get_link(index).find_channel();
    if (channel == nullptr) continue;
    Supply& supply = reader.supplies[index];
    FetchClient& client = sources_[index].client;
    RangeSet needed = unassigned.get_intersection(supply.held).get_difference(supply.requested);
    // The nearest archive keeps what it holds, even if its window is full. Another one may return what it has failed
    // to.
    if (!supply.is_stalled) unassigned.remove(supply.held.get_difference(supply.failed));
    while (!needed.is_empty() && needed.get_bounds().begin < end &&
           client.get_outstanding_count() < kMaxOutstandingFetches) {
      const SequenceRange range = client.send_request(now, *channel, stream, needed.get_ranges().front());
      needed.remove(range);
      supply.requested.add(range);
    }
  }
}

}  // namespace feedrelay
