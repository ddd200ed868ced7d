#include "archive/replay.h"

#include <algorithm>

#include "archive/replay_fetcher.h"
#include "archive/replay_plan.h"

namespace feedrelay {

class ReplayClient::State {
 public:
  State(const Environment& environment, ReplayOptions options, ReplayListener& listener)
      : survey(environment, options.selection, options.archives, options.timeout, SurveyPurpose::kReplay,
               {[this](Instant now, size_t index, Bytes message) { fetcher_.process_reply(now, index, message); },
                [this](Instant now, size_t index) { fetcher_.cancel_requests(now, index); }}),
        options_(std::move(options)),
        listener_(listener),
        fetcher_(survey, options_.timeout) {}

  Instant poll(Instant now) {
    if (is_finished_) return kNever;
    survey.process_messages(now);
    Instant deadline = kNever;
    if (survey.get_refusal()) {
      finish(now, ReplayOutcome::kRefused, *survey.get_refusal());
    } else if (survey.get_listing()) {
      if (!merger_) start(now);
      if (!is_finished_) deadline = deliver_packets(now);
      if (!is_finished_) deadline = std::min(deadline, fetcher_.send_requests(now));
    }
    return is_finished_ ? kNever : std::min(deadline, survey.poll(now));
  }

  RecordingSurvey survey;

 private:
  void start(Instant now) {
    const Listing& listing = *survey.get_listing();
    const Selection& selection = options_.selection;
    listener_.on_listing(now, listing);
    result_.problems = listing.problems;
    if (selection.to || !options_.is_listing_only)
      result_.problems.insert(result_.problems.end(), listing.doubts.begin(), listing.doubts.end());
    if (listing.starts_before_grant) {
      result_.problems.emplace_back("the selection starts before the rights of the grant, and that part is left out");
      if (listing.epochs.empty()) return finish(now, ReplayOutcome::kRefused);
    }
    if (options_.is_listing_only) return finish(now);
    if (listing.epochs.empty())
      return finish(now, ReplayOutcome::kIncomplete, survey.get_replies().empty() ? "" : describe_empty_result());
    if (listing.epochs.size() > 1 && (selection.first_sequence || selection.last_sequence)) {
      return finish(now, ReplayOutcome::kAmbiguous,
                    fmt::format("a sequence range needs an epoch, because feed {} has {}", selection.feed,
                                listing.epochs.size()));
    }
    ReplayPlan plan = plan_replay(selection, listing, survey.get_replies());
    parts_ = std::move(plan.parts);
    gaps_.resize(parts_.size());
    continuous_times_.resize(parts_.size());
    uncovered_spool_times_ = std::move(plan.replaced_spool_times);
    merger_.emplace(std::move(plan.inputs));
  }

  std::string describe_empty_result() const {
    return fmt::format("nothing of feed {} is recorded in the selected range and the period of the grant",
                       options_.selection.feed);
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

  // Returns when to try again.
  Instant deliver_packets(Instant now) {
    using Kind = StreamMerger::Step::Kind;
    for (;; step_.reset()) {
      if (!step_) step_ = merger_->take_step();
      const size_t index = step_->input_index;
      if (step_->kind == Kind::kDone) break;
      if (step_->kind == Kind::kInputDone) {
        report_gaps(now, index, kEndOfSequences);
        continue;
      }
      const Instant ready_time =
          step_->kind == Kind::kPacket ? deliver_packet(now, index, step_->record) : read_part(now, index);
      if (ready_time > now) return ready_time;
    }
    // A replay fills a pause from the replaced epoch, once that is saved.
    if (std::ranges::any_of(uncovered_spool_times_.get_ranges(), is_pause)) {
      result_.problems.push_back(
          fmt::format("feed {} has a pause, for which a replaced publisher may have packets in its spool",
                      options_.selection.feed));
    }
    if (merger_->has_ambiguous_match()) {
      result_.problems.push_back(fmt::format(
          "two epochs of feed {} carry a loop, of which a pass may be left out; --epoch returns all packets of each",
          options_.selection.feed));
    }
    const bool is_empty = result_.packet_count == 0 && result_.gap_packet_count == 0;
    finish(now, ReplayOutcome::kIncomplete, is_empty ? describe_empty_result() : "");
    return kNever;
  }

  Instant read_part(Instant now, size_t index) {
    ReplayFetcher::Item item = fetcher_.take_item(now, parts_[index].stream, parts_[index].packets);
    if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item)) return wait->deadline;
    if (const auto* gap = std::get_if<ReplayFetcher::Gap>(&item)) {
      gaps_[index].add(gap->range);
    } else if (auto* run = std::get_if<PacketRun>(&item)) {
      trim_run(*run);
      cover_spool_times(index, *run);
      merger_->add_run(index, std::move(*run));
    } else {
      merger_->end_input(index);
    }
    return now;
  }

  void cover_spool_times(size_t index, const PacketRun& run) {
    const std::optional<Duration> shift = parts_[index].aired_shift;
    if (!shift || uncovered_spool_times_.is_empty()) return;
    SequenceRange& times = continuous_times_[index];
    for (const PacketRecord record : run) {
      const Sequence position = AirTime::to_position(record.timestamp + *shift);
      if (is_pause({times.end, position})) {
        uncovered_spool_times_.remove(times);
        times.begin = position;
      }
      times.end = std::max(times.end, position + 1);
    }
    uncovered_spool_times_.remove(times);
  }

  static bool is_pause(SequenceRange times) {
    return AirTime::to_time(times.end) - AirTime::to_time(times.begin) > kMaxSeamlessPause;
  }

  // A hole at either end of the range may have been filled with packets that lie outside the time range.
  void trim_run(PacketRun& run) const {
    const Selection& selection = options_.selection;
    if (!selection.from && !selection.to) return;
    SequenceRange range = run.get_range();
    for (const PacketRecord record : run) {
      if (selection.from && record.timestamp < *selection.from && !selection.starts_at_keyframe)
        range.begin = record.sequence + 1;
      if (selection.to && record.timestamp >= *selection.to) range.end = std::min(range.end, record.sequence);
    }
    run.trim({range.begin, std::max(range.begin, range.end)});
  }

  Instant deliver_packet(Instant now, size_t index, const PacketRecord& record) {
    const StreamKey& stream = parts_[index].stream;
    // A slow output takes a packet long after it was fetched.
    if (fetcher_.is_deleted(stream, record.sequence)) {
      gaps_[index].add(SequenceRange{record.sequence, record.sequence + 1});
      return now;
    }
    report_gaps(now, index, record.sequence);
    const PacketHeader header{stream.epoch, record.sequence, record.timestamp, record.is_keyframe};
    if (const Instant ready_time = listener_.get_ready_time(now, header); ready_time > now) return ready_time;
    listener_.on_packet(now, header, record.payload);
    ++result_.packet_count;
    return now;
  }

  void report_gaps(Instant now, size_t index, Sequence end) {
    while (!gaps_[index].is_empty() && gaps_[index].get_bounds().begin < end) {
      const SequenceRange gap = gaps_[index].get_ranges().front();
      gaps_[index].remove(gap);
      result_.gap_packet_count += gap.get_size();
      listener_.on_gap(now, parts_[index].stream.epoch, gap);
    }
  }

  const ReplayOptions options_;
  ReplayListener& listener_;
  ReplayFetcher fetcher_;
  std::vector<ReplayPart> parts_;
  std::vector<RangeSet> gaps_;                   // Of each part. They are reported when the output has reached them.
  std::vector<SequenceRange> continuous_times_;  // Of each part, from its last pause to its last packet read.
  RangeSet uncovered_spool_times_;  // ReplayPlan::replaced_spool_times, without those at which an epoch has packets.
  std::optional<StreamMerger> merger_;
  std::optional<StreamMerger::Step> step_;  // Waits for the archives or the listener.
  ReplayResult result_;
  bool is_finished_ = false;
};

ReplayClient::ReplayClient(const Environment& environment, ReplayOptions options, ReplayListener& listener)
    : state_(std::make_unique<State>(environment, std::move(options), listener)) {}

ReplayClient::~ReplayClient() = default;

void ReplayClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  state_->survey.get_endpoint().receive(now, route, datagrams);
}

Instant ReplayClient::poll(Instant now) { return state_->poll(now); }

}  // namespace feedrelay
