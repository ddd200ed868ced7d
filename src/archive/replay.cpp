#include "archive/replay.h"

#include <algorithm>
#include <numeric>

#include "archive/fetch.h"
#include "archive/overlap_filter.h"
#include "archive/recording_survey.h"
#include "archive/superseded_packets.h"

namespace feedrelay {
namespace {

// How far ahead of the output packets are requested: 87 MB. At 3% loss a reply is complete only after about four round
// trips, so this allows 140 MB/s across an ocean.
constexpr uint64_t kWindowPackets = kMaxOutstandingFetches * kMaxFetchPackets;
// How often to ask for packets whose slots have not come. Archives release them in blocks of this length.
constexpr Duration kWithheldRetryInterval = 100ms;

}  // namespace

class ReplayClient::State {
 public:
  State(const Environment& environment, ReplayOptions options, ReplayListener& listener)
      : survey(environment, options.selection, options.archives, options.timeout, SurveyPurpose::kReplay,
               {[this](Instant now, size_t index, Bytes message) { process_reply(now, index, message); },
                [this](Instant now, size_t index) { cancel_requests(now, index); }}),
        options_(std::move(options)),
        listener_(listener),
        clients_(options_.archives.size()),
        stalled_times_(options_.archives.size()),
        preference_(options_.archives.size()) {
    std::iota(preference_.begin(), preference_.end(), 0);
  }

  Instant poll(Instant now) {
    if (is_finished_) return kNever;
    survey.process_messages(now);
    Instant deadline = kNever;
    if (survey.get_refusal()) {
      finish(now, ReplayOutcome::kRefused, *survey.get_refusal());
    } else if (survey.get_listing()) {
      if (!part_index_) start(now);
      if (!is_finished_) deadline = deliver_parts(now);
      if (!is_finished_) send_requests(now);
      if (now < retry_time_) deadline = std::min(deadline, retry_time_);
    }
    return is_finished_ ? kNever : std::min(deadline, survey.poll(now));
  }

  RecordingSurvey survey;

 private:
  const ReplayPart& get_part() const { return parts_[*part_index_]; }
  const StreamKey& get_stream() const { return get_part().stream; }

  void start(Instant now) {
    const Listing& listing = *survey.get_listing();
    const Selection& selection = options_.selection;
    listener_.on_listing(now, listing);
    result_.problems = listing.problems;
    if (listing.is_still_growing)
      result_.problems.emplace_back("the time range is not completely recorded and saved yet");
    if (listing.starts_before_grant) {
      result_.problems.emplace_back("the selection starts before the rights of the grant, and that part is left out");
      if (listing.epochs.empty()) return finish(now, ReplayOutcome::kRefused);
    }
    if (options_.is_listing_only) return finish(now);
    if (listing.epochs.empty())
      return finish(now, ReplayOutcome::kIncomplete, survey.get_replies().empty() ? "" : describe_empty_result());
    parts_ = select_replay_parts(selection, listing, survey.get_replies());
    if (listing.epochs.size() > 1 && (selection.first_sequence || selection.last_sequence)) {
      return finish(now, ReplayOutcome::kAmbiguous,
                    fmt::format("a sequence range needs an epoch, because feed {} has {}", selection.feed,
                                listing.epochs.size()));
    }
    change_time_ = now;
    start_part(0);
  }

  std::string describe_empty_result() const {
    return fmt::format("nothing of feed {} is recorded in the selected range and the period of the grant",
                       options_.selection.feed);
  }

  // True if the part at `index` and the next one are of two publishers that ran at the same time.
  bool is_cut_by_time(size_t index) const {
    return index + 1 < parts_.size() && parts_[index].stream != parts_[index + 1].stream &&
           !parts_[index + 1].starts_at_cut && !parts_[index + 1].splice &&
           !(parts_[index].superseded_times.is_empty() && parts_[index + 1].superseded_times.is_empty());
  }

  // One filter serves the successor's part, and all parts of the replaced epoch that follow it.
  void start_splice(size_t index) {
    const std::optional<Splice>& splice = parts_[index].splice;
    if (splice) {
      if (index == 0 || (parts_[index - 1].splice && parts_[index - 1].splice != splice))
        splice_filter_.emplace(*splice);
    } else if (index + 1 < parts_.size() && parts_[index + 1].splice) {
      splice_filter_.emplace(*parts_[index + 1].splice);
    } else {
      splice_filter_.reset();
    }
  }

  void start_part(size_t index) {
    part_index_ = index;
    if (index == parts_.size()) return;
    if (index > 0 && is_cut_by_time(index - 1)) overlap_filter_.start_overlap();
    start_splice(index);
    cursor_ = get_part().range.begin;
    unrequested_ = {get_part().range};
    merged_version_.reset();
    missing_count_ = 0;
  }

  void finish(Instant now, ReplayOutcome outcome = ReplayOutcome::kIncomplete, const std::string& problem = {}) {
    if (result_.gap_packet_count > 0) {
      result_.problems.push_back(
          fmt::format("{} packets are deleted, or on no reachable archive", result_.gap_packet_count));
    }
    if (!problem.empty()) result_.problems.push_back(problem);
    result_.outcome = result_.problems.empty() ? ReplayOutcome::kComplete : outcome;
    is_finished_ = true;
    survey.close();
    listener_.on_finished(now, result_);
  }

  // What the archive holds of the current epoch, by its newest listing.
  RangeSet* find_held(size_t archive_index) {
    const auto reply = survey.get_replies().find(survey.get_link(archive_index).get_name());
    if (reply == survey.get_replies().end()) return nullptr;
    for (ListedStream& stream : reply->second.streams) {
      if (stream.summary.stream == get_stream()) return &stream.summary.held;
    }
    return nullptr;
  }

  void process_reply(Instant now, size_t archive_index, Bytes message) {
    std::optional<FetchResult> result = clients_[archive_index].process_reply(now, message);
    if (!result) return;
    stalled_times_[archive_index] = {};
    for (PacketRun& run : result->runs) ready_.emplace(run.get_range().begin, std::move(run));
    if (!result->withheld.is_empty()) {
      unrequested_.add(result->withheld);
      withheld_begin_ = now < retry_time_ ? std::min(withheld_begin_, result->withheld.begin) : result->withheld.begin;
      retry_time_ = now + kWithheldRetryInterval;
    }
    if (result->absent.is_empty()) return;
    unrequested_.add(result->absent);
    if (RangeSet* held = find_held(archive_index)) held->remove(result->absent);
    merged_version_.reset();
    change_time_ = now;
  }

  void cancel_requests(Instant now, size_t archive_index) {
    for (const FetchRequest& request : clients_[archive_index].cancel_requests()) unrequested_.add(request.range);
    change_time_ = now;
  }

  void merge_listings(Instant now) {
    if (std::exchange(merged_version_, survey.get_reply_version()) == survey.get_reply_version()) return;
    // An archive whose disk hangs still lists its packets, and would be asked for them forever.
    for (size_t index = 0; index < clients_.size(); ++index) {
      RangeSet* const held = stalled_times_[index] >= options_.timeout ? find_held(index) : nullptr;
      if (held != nullptr) held->clear();
    }
    merged_ = merge_replies(survey.get_replies())[get_stream()];
    const uint64_t missing_count = RangeSet{get_part().range}.get_difference(merged_.held).count_members();
    if (missing_count < std::exchange(missing_count_, missing_count)) change_time_ = now;
  }

  void send_requests(Instant now) {
    for (size_t rank = 0; rank < preference_.size(); ++rank) {
      const size_t index = preference_[rank];
      BulkChannel* const channel = survey.get_link(index).find_channel();
      const RangeSet* const held = find_held(index);
      if (channel == nullptr || held == nullptr) continue;
      if (clients_[index].detect_stall(now, *channel)) {
        stalled_times_[index] += kFetchStallTimeout;
        std::rotate(&preference_[rank], &preference_[rank] + 1, preference_.data() + preference_.size());
        return channel->close();
      }
      RangeSet needed = unrequested_.get_intersection(*held).get_difference(merged_.knowledge.deleted);
      if (now < retry_time_) needed.remove(SequenceRange{withheld_begin_, kEndOfSequences});
      while (!needed.is_empty() && needed.get_bounds().begin < cursor_ + kWindowPackets) {
        // The nearest archive keeps what it holds, even if its window is full.
        if (clients_[index].get_outstanding_count() >= kMaxOutstandingFetches) return;

        const SequenceRange range =
            clients_[index].send_request(now, *channel, get_stream(), needed.get_ranges().front());
        needed.remove(range);
        unrequested_.remove(range);
      }
    }
  }

  // Returns when to try again.
  Instant deliver_parts(Instant now) {
    for (; *part_index_ < parts_.size(); start_part(*part_index_ + 1)) {
      merge_listings(now);
      while (cursor_ < get_part().range.end) {
        const bool is_ready = !ready_.empty() && ready_.begin()->first <= cursor_;
        const Instant ready_time = is_ready ? deliver_run(now) : deliver_gap(now);
        if (ready_time > now) return ready_time;
      }
    }
    const bool is_empty = result_.packet_count == 0 && result_.gap_packet_count == 0;
    finish(now, ReplayOutcome::kIncomplete, is_empty ? describe_empty_result() : "");
    return kNever;
  }

  Instant deliver_run(Instant now) {
    const Selection& selection = options_.selection;
    const PacketRun& run = ready_.begin()->second;
    const bool is_next_to_cut = is_cut_by_time(*part_index_) || (*part_index_ > 0 && is_cut_by_time(*part_index_ - 1));
    if (!position_) position_ = run.begin();
    for (PacketRun::Iterator& position = *position_; position != run.end(); ++position, ++cursor_) {
      const PacketRecord record = *position;
      // A hole at either end of the window may have been filled with packets that lie outside the time range.
      if (selection.to && record.timestamp >= *selection.to) continue;
      if (selection.from && record.timestamp < *selection.from && !selection.starts_at_keyframe) continue;
      if (get_part().superseded_times.contains(AirTime::to_position(record.timestamp))) continue;
      const PacketHeader header{get_stream().epoch, record.sequence, record.timestamp, record.is_keyframe};
      if (const Instant ready_time = listener_.get_ready_time(now, header); ready_time > now) return ready_time;
      if (get_part().splice && splice_filter_->is_covered(record)) continue;
      if (is_next_to_cut && overlap_filter_.is_repeat(record)) continue;
      if (splice_filter_ && !get_part().splice) splice_filter_->add_successor_packet(record);
      listener_.on_packet(now, header, record.payload);
      ++result_.packet_count;
    }
    position_.reset();
    ready_.erase(ready_.begin());
    return now;
  }

  // Gives up on the hole at the cursor, unless it may still be filled.
  Instant deliver_gap(Instant now) {
    if (!unrequested_.contains(cursor_) || merged_.held.contains(cursor_)) return kNever;
    const RangeSet holes = unrequested_.get_difference(merged_.held);
    const bool is_deleted = merged_.knowledge.deleted.contains(cursor_);
    const bool may_be_filled = merged_.save_lag || survey.get_replies().size() < survey.get_archive_count();
    if (!is_deleted && may_be_filled && now < change_time_ + options_.timeout) return change_time_ + options_.timeout;
    const SequenceRange gap =
        *(is_deleted ? holes.get_intersection(merged_.knowledge.deleted) : holes).find_next(cursor_);
    unrequested_.remove(gap);
    cursor_ = gap.end;
    result_.gap_packet_count += gap.get_size();
    listener_.on_gap(now, get_stream().epoch, gap);
    return now;
  }

  const ReplayOptions options_;
  ReplayListener& listener_;
  std::vector<FetchClient> clients_;
  std::vector<Duration> stalled_times_;  // Of each archive, since its last reply.
  std::vector<size_t> preference_;       // Archive indexes. One that stalls moves to the end.
  std::vector<ReplayPart> parts_;
  OverlapFilter overlap_filter_;
  std::optional<SpliceFilter> splice_filter_;
  ReplayResult result_;
  bool is_finished_ = false;

  // The rest describes the current part. Each packet from the cursor on is unrequested, requested or ready.
  std::optional<size_t> part_index_;
  Sequence cursor_ = 0;
  RangeSet unrequested_;
  Sequence withheld_begin_ = 0;  // Nothing from here on is requested before retry_time_.
  Instant retry_time_ = kLongAgo;
  std::map<Sequence, PacketRun> ready_;
  std::optional<PacketRun::Iterator> position_;  // In the first ready run.
  MergedEpoch merged_;
  std::optional<uint64_t> merged_version_;
  uint64_t missing_count_ = 0;
  Instant change_time_;  // When a source was last lost or a hole last shrank. Holes are waited for from then.
};

ReplayClient::ReplayClient(const Environment& environment, ReplayOptions options, ReplayListener& listener)
    : state_(std::make_unique<State>(environment, std::move(options), listener)) {}

ReplayClient::~ReplayClient() = default;

void ReplayClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->survey.get_endpoint().receive(now, route, datagrams);
}

Instant ReplayClient::poll(Instant now) { return state_->poll(now); }

}  // namespace feedrelay
