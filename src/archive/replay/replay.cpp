#include "archive/replay/replay.h"

#include <algorithm>

#include "archive/replay/replay_reporter.h"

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
      if (!assembler_) start(now);
      if (!is_finished_) deadline = deliver_packets(now);
      if (!is_finished_) deadline = std::min(deadline, fetcher_.send_requests(now));
    }
    return is_finished_ ? kNever : std::min(deadline, survey.poll(now));
  }

  RecordingSurvey survey;

 private:
  void start(Instant now) {
    const Listing& listing = *survey.get_listing();
    Selection& selection = options_.selection;
    listener_.on_listing(now, listing);
    result_.problems = listing.problems;
    if (listing.next_rights_start) {
      result_.problems.push_back(
          fmt::format("the selection spans several windows of the grant, and only the first is included; the next "
                      "needs --from {:.3f}",
                      std::chrono::duration<double>(listing.next_rights_start->time_since_epoch()).count()));
    } else if (listing.rights_end && selection.to > listing.rights_end) {
      result_.problems.emplace_back("the selection ends after the rights of the grant, and that part is left out");
      if (listing.epochs.empty()) return finish(now, ReplayOutcome::kRefused);
    }
    if (listing.rights_end) selection.to = std::min(selection.to.value_or(WallTime::max()), *listing.rights_end);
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
    epochs_ = merge_replies(survey.get_replies());
    std::erase_if(epochs_, [&](const auto& entry) { return entry.first.feed != listing.epochs.front().feed; });
    timeline_.emplace(epochs_, listing.epochs.front().feed);
    parts_ = plan_replay(selection, listing, epochs_, *timeline_);
    assembler_.emplace(parts_);
    reporter_.emplace(selection, listing, epochs_, *timeline_, parts_, fetcher_, listener_, result_);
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
    using Kind = ReplayAssembler::Step::Kind;
    for (;; step_.reset()) {
      if (!step_) step_ = assembler_->take_step();
      if (step_->kind == Kind::kDone) break;
      const Instant ready_time =
          step_->kind == Kind::kInputNeeded ? read_part(now, step_->part_index) : reporter_->report_step(now, *step_);
      if (ready_time > now) return ready_time;
    }
    reporter_->finish(now);
    const bool is_empty = result_.saved_count == 0 && result_.gap_packet_count == 0;
    finish(now, ReplayOutcome::kIncomplete, is_empty ? describe_empty_result() : "");
    return kNever;
  }

  Instant read_part(Instant now, size_t index) {
    ReplayFetcher::Item item = fetcher_.take_item(now, parts_[index].stream, parts_[index].packets);
    if (const auto* wait = std::get_if<ReplayFetcher::Wait>(&item)) return wait->deadline;
    if (const auto* gap = std::get_if<ReplayFetcher::Gap>(&item)) {
      reporter_->add_hole(index, gap->range);
    } else if (auto* run = std::get_if<PacketRun>(&item)) {
      reporter_->add_run(index, run->get_range());
      assembler_->add_run(index, std::move(*run));
    } else {
      assembler_->end_part(index);
    }
    return now;
  }

  ReplayOptions options_;
  ReplayListener& listener_;
  ReplayFetcher fetcher_;
  MergedEpochs epochs_;
  std::optional<EpochTimeline> timeline_;
  ReplayParts parts_;
  std::optional<ReplayAssembler> assembler_;
  std::optional<ReplayReporter> reporter_;
  std::optional<ReplayAssembler::Step> step_;  // Waits for the archives or the listener.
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
