#include "archive/replay/replay.h"

#include <algorithm>

#include "archive/replay/keyframe_search.h"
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
      if (!listing_) take_listing(now);
      if (!assembler_) deadline = resolve_selection(now);
      if (assembler_) deadline = deliver_packets(now);
      if (has_period_ended_) start_next_period(now);
      if (!is_finished_) deadline = std::min(deadline, fetcher_.send_requests(now));
    }
    return is_finished_ ? kNever : std::min(deadline, survey.poll(now));
  }

  RecordingSurvey survey;

 private:
  void take_listing(Instant now) {
    listing_ = survey.get_listing();
    listing_time_ = survey.estimate_wall_time(now);
    has_replies_ = !survey.get_replies().empty();
    unresolved_epochs_ = merge_replies(survey.get_replies());
  }

  // Extends the listing for one feed after the other, and then starts. Returns when to try again.
  Instant resolve_selection(Instant now) {
    for (;;) {
      if (keyframe_search_) {
        const Instant deadline = keyframe_search_->poll(now, fetcher_);
        if (!keyframe_search_->is_finished()) return deadline;
        chain_selection_->extend_listing(*listing_);
        keyframe_search_.reset();
      }
      if (unresolved_epochs_.empty()) break;
      Selection selection = options_.selection;
      selection.feed = unresolved_epochs_.begin()->first.feed;
      if (listing_->rights_end) selection.to = std::min(selection.to.value_or(WallTime::max()), *listing_->rights_end);
      chain_selection_.emplace(selection, *listing_, extract_feed(unresolved_epochs_, selection.feed));
      chain_selection_->extend_listing(*listing_);
      if (selection.starts_at_keyframe && selection.from) keyframe_search_.emplace(*chain_selection_, true);
    }
    start(now);
    return kNever;
  }

  void start(Instant now) {
    Listing& listing = *listing_;
    const Selection& selection = options_.selection;
    for (RecordedEpoch& epoch : listing.epochs) {
      if (listing.rights_end) epoch.last_timestamp = std::min(epoch.last_timestamp, *listing.rights_end - 1ns);
    }
    if (options_.is_listing_only) {
      std::ranges::copy(listing.epochs, std::back_inserter(whole_listing_.epochs));
      std::ranges::copy(listing.unconfirmed_epochs, std::back_inserter(whole_listing_.unconfirmed_epochs));
    } else {
      listener_.on_listing(now, listing);
    }
    result_.problems.insert(result_.problems.end(), listing.problems.begin(), listing.problems.end());
    const bool is_empty = listing.epochs.empty() && !listing.next_rights_start && result_.saved_count == 0;
    if (listing.rights_end && selection.to > listing.rights_end) {
      result_.problems.emplace_back(
          listing.next_rights_start
              ? "the selection includes a time between two windows of the grant, which is left out"
              : "the selection ends after the rights of the grant, and that part is left out");
      if (is_empty) return finish(now, ReplayOutcome::kRefused);
    }
    if (selection.to || listing.rights_end || !options_.is_listing_only)
      result_.problems.insert(result_.problems.end(), listing.doubts.begin(), listing.doubts.end());
    if (listing.starts_before_grant) {
      result_.problems.emplace_back("the selection starts before the rights of the grant, and that part is left out");
      if (is_empty) return finish(now, ReplayOutcome::kRefused);
    }
    if (options_.is_listing_only || !chain_selection_) return end_period(now);
    if (listing.epochs.size() > 1 && (selection.first_sequence || selection.last_sequence)) {
      return finish(now, ReplayOutcome::kAmbiguous,
                    fmt::format("a sequence range needs an epoch, because feed {} has {}", selection.feed,
                                listing.epochs.size()));
    }
    parts_ = plan_replay(*chain_selection_);
    if (parts_.empty()) return end_period(now);
    assembler_.emplace(parts_);
    reporter_.emplace(*chain_selection_, listing, listing_time_, parts_, fetcher_, listener_, result_);
  }

  void end_period(Instant now) {
    has_period_ended_ = listing_->next_rights_start > options_.selection.from;
    if (has_period_ended_) return;
    const bool is_empty = result_.saved_count == 0 && result_.gap_packet_count == 0;
    finish(now, ReplayOutcome::kIncomplete,
           is_empty && has_replies_ && !options_.is_listing_only ? describe_empty_result() : "");
  }

  // A listing covers one period of the grant.
  void start_next_period(Instant now) {
    options_.selection.from = listing_->next_rights_start;
    options_.selection.starts_at_keyframe = false;
    has_period_ended_ = false;
    step_.reset();
    reporter_.reset();
    assembler_.reset();
    chain_selection_.reset();
    listing_.reset();
    survey.restart(now, options_.selection);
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
    if (options_.is_listing_only && listing_) listener_.on_listing(now, whole_listing_);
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
    end_period(now);
    return kNever;
  }

  Instant read_part(Instant now, size_t index) {
    ReplayFetcher::Item item =
        fetcher_.take_item(now, parts_[index].stream, parts_[index].packets, parts_[index].selected);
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
  std::optional<Listing> listing_;
  Listing whole_listing_;  // The epochs of all periods so far, if only the listing is requested.
  WallTime listing_time_;
  bool has_replies_ = false;
  MergedEpochs unresolved_epochs_;
  std::optional<ChainSelection> chain_selection_;
  std::optional<KeyframeSearch> keyframe_search_;
  ReplayParts parts_;
  std::optional<ReplayAssembler> assembler_;
  std::optional<ReplayReporter> reporter_;
  std::optional<ReplayAssembler::Step> step_;  // Waits for the archives or the listener.
  ReplayResult result_;
  bool has_period_ended_ = false;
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
