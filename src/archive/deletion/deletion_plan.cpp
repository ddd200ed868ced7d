#include "archive/deletion/deletion_plan.h"

#include <algorithm>

#include "archive/replay/completeness.h"

namespace feedrelay {
namespace {

constexpr Duration kMaxClockError = 1min;

struct EpochHold {
  RangeSet packets;
  RangeSet side_packets;   // As in WithheldPackets.
  RangeSet later_packets;  // As in DeletionPlan.
};

using WithheldByEpoch = std::map<EpochId, EpochHold>;

void add_ranges(EpochId epoch, const RangeSet& packets, std::vector<EpochRange>& ranges) {
  for (const SequenceRange& range : packets.get_ranges()) ranges.push_back({epoch, range});
}

// The published packets that may still come from a spool.
RangeSet find_unsaved_packets(const MergedEpoch& epoch) {
  if (!epoch.knowledge.marks) return {};
  RangeSet unsaved{intersect_ranges(epoch.published, {epoch.knowledge.marks->first_unsaved, kEndOfSequences})};
  return unsaved.get_difference(epoch.knowledge.known).get_difference(epoch.knowledge.deleted);
}

// What all archives that have both the order and a packet withhold. They may differ until they have compared.
WithheldByEpoch find_withheld_packets(OrderId order_id, const ListReplies& replies) {
  WithheldByEpoch withheld;
  std::map<EpochId, RangeSet> served;
  for (const auto& [name, reply] : replies) {
    if (std::ranges::count(reply.orders, order_id, &DeletionOrder::get_id) == 0) continue;
    for (const ListedStream& listed : reply.streams) {
      const EpochId epoch = listed.summary.stream.epoch;
      RangeSet served_packets = listed.summary.held;
      bool is_first = true;
      for (const WithheldPackets& hold : listed.holds) {
        if (hold.order_id != order_id) continue;
        served_packets.remove(hold.packets);
        withheld[epoch].packets.add(hold.packets);
        withheld[epoch].side_packets.add(hold.side_packets);
        if (!is_first) withheld[epoch].later_packets.add(hold.packets);
        is_first = false;
      }
      served[epoch].add(served_packets);
    }
  }
  for (auto& [epoch, hold] : withheld) {
    hold.packets.remove(served[epoch]);
    hold.side_packets = hold.side_packets.get_intersection(hold.packets);
    hold.later_packets = hold.later_packets.get_intersection(hold.side_packets);
  }
  std::erase_if(withheld, [](const auto& entry) { return entry.second.packets.is_empty(); });
  return withheld;
}

class DeletionPlanner {
 public:
  DeletionPlanner(const DeletionOptions& options, const Listing& listing, const ListReplies& replies,
                  const Credentials& credentials)
      : options_(options), listing_(listing), replies_(replies), credentials_(credentials) {
    plan_.epochs = merge_replies(replies);
    plan_.order = {selection_.feed, selection_.from, selection_.to};
    plan_.result.unresolved_feeds = listing.unresolved_feeds;
  }

  DeletionPlan plan_erasure(WallTime host_time) && {
    for (const RecordedEpoch& recorded : listing_.epochs) {
      const StreamKey stream{recorded.feed, recorded.epoch};
      if (!listing_.unresolved_feeds.contains(stream.feed) && !keep_unconfirmed_epoch(stream, selection_.to))
        erase_packets(recorded, {plan_.epochs.at(stream).published});
    }
    if (!options_.min_age && !selection_.feed.empty()) add_hold(host_time);
    return std::move(plan_);
  }

  Result<DeletionPlan> plan_resumption() && {
    const std::map<OrderId, const DeletionOrder*> orders = list_orders_with_holds();
    if (!orders.contains(options_.resumed_order))
      return make_error("nothing was deleted: no archive that has replied lists the deletion to resume");
    const DeletionOrder& resumed = plan_.resumed_order.emplace(*orders.at(options_.resumed_order));
    std::vector<EpochRange>& resolved =
        plan_.order.releases.emplace_back(HoldRelease{options_.resumed_order}).ranges.emplace();
    const bool locates_copies = resumed.hold && !resumed.hold->epoch && (resumed.from || resumed.to);
    for (const auto& [id, withheld] : find_withheld_packets(options_.resumed_order, replies_)) {
      const StreamKey stream{selection_.feed, id};
      if (selection_.epoch.value_or(id) != id || !is_resolvable(stream, withheld.packets)) continue;
      add_ranges(id, withheld.packets, resolved);
      const RangeSet side_packets = locates_copies ? withheld.side_packets : withheld.later_packets;
      if (!withheld.later_packets.is_empty()) plan_.later_packets[id] = withheld.later_packets;
      if (!side_packets.is_empty()) plan_.side_packets[id] = side_packets;
      const auto recorded = std::ranges::find(listing_.epochs, id, &RecordedEpoch::epoch);
      if (recorded != listing_.epochs.end()) erase_packets(*recorded, withheld.packets.get_difference(side_packets));
    }
    return std::move(plan_);
  }

  DeletionPlan plan_release() && {
    std::map<EpochId, RangeSet> released;
    for (const auto& [order_id, order] : list_orders_with_holds()) {
      HoldRelease& release = plan_.order.releases.emplace_back(HoldRelease{order_id});
      if (selection_.epoch) release.ranges = {{*selection_.epoch, kAllSequences}};
      const DeletionHold hold = order->find_hold().value();
      for (const auto& [id, withheld] : find_withheld_packets(order_id, replies_)) {
        if (selection_.epoch.value_or(id) != id) continue;
        released[id].add(withheld.packets);
        plan_.result.pending_holds[order_id] = {selection_.feed, order->from, order->to,
                                                hold.epoch ? hold.epoch : selection_.epoch};
      }
    }
    for (const auto& [id, packets] : released) {
      const StreamKey stream{selection_.feed, id};
      for (const SequenceRange& range : packets.get_ranges())
        plan_.result.released_epochs.push_back(describe_range(stream, plan_.epochs.at(stream), range));
    }
    return std::move(plan_);
  }

 private:
  // Without those whose holds have ended.
  std::map<OrderId, const DeletionOrder*> list_orders_with_holds() const {
    std::map<OrderId, const DeletionOrder*> orders;
    std::set<OrderId> ended;
    std::set<Signature> verified;
    for (const auto& [name, reply] : replies_) {
      for (const DeletionOrder& order : reply.orders) {
        if (order.feed != selection_.feed || verified.contains(order.signature) ||
            !order.verify_signature(credentials_))
          continue;
        verified.insert(order.signature);
        if (order.find_hold()) orders[order.get_id()] = &order;
        for (const HoldRelease& release : order.releases) {
          if (!release.ranges) ended.insert(release.order_id);
        }
      }
    }
    std::erase_if(orders, [&](const auto& entry) { return ended.contains(entry.first); });
    return orders;
  }

  bool keep_unconfirmed_epoch(const StreamKey& stream, std::optional<WallTime> to) {
    const std::optional<EpochMarks>& marks = plan_.epochs.at(stream).knowledge.marks;
    if (!to || selection_.epoch || !marks || !marks->may_be_later_than(selection_.from, *to)) return false;
    plan_.result.kept_epoch_warnings.push_back(
        fmt::format("epoch {} of feed {} is kept, because no node could confirm its timestamps and it may be newer; "
                    "select it with --epoch",
                    static_cast<uint64_t>(stream.epoch), stream.feed));
    return true;
  }

  bool is_resolvable(const StreamKey& stream, const RangeSet& withheld) {
    const MergedEpoch& epoch = plan_.epochs.at(stream);
    const SequenceRange bounds = withheld.get_bounds();
    const SequenceRange adjacent{bounds.begin - std::min<Sequence>(bounds.begin, 1), bounds.end + 1};
    const char* problem = nullptr;
    if (epoch.save_lag && !find_unsaved_packets(epoch).get_intersection({adjacent}).is_empty()) {
      problem = "its publisher is still saving it; repeat the command afterwards";
    } else if (keep_unconfirmed_epoch(stream, get_hold_end(plan_.resumed_order->find_hold().value()))) {
      problem = "it may be later than the deletion; add --epoch to --resume or to --release";
    }
    if (problem != nullptr) {
      plan_.result.open_problems.push_back(fmt::format("epoch {} of feed {} stays withheld, because {}",
                                                       static_cast<uint64_t>(stream.epoch), stream.feed, problem));
    }
    return problem == nullptr;
  }

  // Only those of `packets` that are proven to be selected.
  void erase_packets(RecordedEpoch recorded, const RangeSet& packets) {
    const RangeSet erased = packets.get_intersection({recorded.certain_range});
    add_ranges(recorded.epoch, erased, plan_.order.ranges);
    for (const SequenceRange& range : erased.get_ranges()) {
      recorded.range = range;
      recorded.missing =
          RangeSet{range}.get_difference(plan_.epochs.at({recorded.feed, recorded.epoch}).held).get_ranges();
      plan_.result.epochs.push_back(recorded);
    }
  }

  // One wrong clock does not decide it. Of two middle values the later one counts, because withholding is reversible.
  WallTime find_command_time(WallTime host_time) const {
    std::vector<WallTime> times{host_time};
    for (const auto& [name, reply] : replies_) times.push_back(reply.wall_time);
    std::ranges::sort(times);
    return times[times.size() / 2];
  }

  void add_hold(WallTime host_time) {
    DeletionHold hold{
        selection_.epoch,
        {selection_.first_sequence.value_or(0), selection_.last_sequence.value_or(kEndOfSequences - 1) + 1},
        find_command_time(host_time)};
    if (!hold.epoch && (selection_.first_sequence || selection_.last_sequence)) {
      if (listing_.epochs.empty()) return;
      hold.epoch = listing_.epochs.front().epoch;
    }
    std::map<EpochId, RangeSet> erased;
    for (const auto& [id, range] : plan_.order.ranges) erased[id].add(range);
    for (const auto& [stream, epoch] : plan_.epochs) {
      if (hold.epoch.value_or(stream.epoch) != stream.epoch) continue;
      add_ranges(stream.epoch, find_exempt_packets(epoch).get_difference(erased[stream.epoch]), hold.exempt_ranges);
      if (!end_epoch(stream, epoch)) report_open_epoch(stream, epoch, hold, erased[stream.epoch]);
    }
    end_standby_run();
    if (!hold.epoch) report_open_standby_runs(hold);
    plan_.order.hold = std::move(hold);
  }

  // A run has no packets. Its end is the last time that the archives know, so that the standby's return voids it.
  void end_standby_run() {
    for (const StandbyRun& run : list_open_standby_runs(replies_)) {
      if (selection_.epoch != run.id || !selects_epoch_end()) continue;
      plan_.result.epoch_end = {run.id, 0};
      plan_.order.epoch_end = {run.id, AirTime::to_position(run.monitored_end)};
    }
  }

  // A standby saves its input if it is cut off, or finds a dropout with its later copy. The hold covers its copies up
  // to kMaxCopyOffset from the times.
  void report_open_standby_runs(const DeletionHold& hold) {
    for (const StandbyRun& run : listing_.open_standby_runs) {
      if (run.monitored_end + kMaxStandbyReportAge >= hold.command_time ||
          run.unknown_start >= get_hold_end(hold) + kMaxCopyOffset)
        continue;
      plan_.result.open_problems.push_back(fmt::format(
          "standby {0} of feed {1} is not connected or has a later copy, so it may still save selected packets; if its "
          "host is gone, end it with --epoch {0} --first-sequence 0",
          static_cast<uint64_t>(run.id), selection_.feed));
    }
  }

  bool selects_epoch_end() const {
    return selection_.epoch && !selection_.from && !selection_.to && !selection_.last_sequence;
  }

  WallTime get_hold_end(const DeletionHold& hold) const {
    return std::min(selection_.to.value_or(hold.command_time), hold.command_time);
  }

  RangeSet find_exempt_packets(const MergedEpoch& epoch) const {
    RangeSet exempt;
    if (epoch.last_time + kMaxCopyOffset >= selection_.from.value_or(WallTime{}) &&
        (!selection_.to || epoch.knowledge.first_timestamp < *selection_.to + kMaxCopyOffset)) {
      exempt = epoch.get_undeleted();
    }
    if (epoch.has_recent_offer && !epoch.knowledge.marks.value_or(EpochMarks{}).has_ended)
      exempt.add(SequenceRange{epoch.published.end, kEndOfSequences});
    return exempt;
  }

  // The deletion of all that follows in a named epoch, whose publisher is not connected, also ends the epoch.
  bool end_epoch(const StreamKey& stream, const MergedEpoch& epoch) {
    const std::optional<EpochMarks>& marks = epoch.knowledge.marks;
    if (!selects_epoch_end() || !marks || marks->is_settled() || epoch.has_recent_offer) return false;
    plan_.result.epoch_end = plan_.order.epoch_end = {stream.epoch, epoch.published.end};
    return true;
  }

  void report_open_epoch(const StreamKey& stream, const MergedEpoch& epoch, const DeletionHold& hold,
                         const RangeSet& erased) {
    const std::optional<EpochMarks>& marks = epoch.knowledge.marks;
    if (!marks || marks->is_settled()) return;
    const auto id = static_cast<uint64_t>(stream.epoch);
    const bool overlaps = epoch.last_time >= selection_.from.value_or(WallTime{}) &&
                          epoch.first_time < selection_.to.value_or(WallTime::max());
    const SequenceRange undecided = find_unsaved_packets(epoch)
                                        .get_intersection({hold.sequences})
                                        .get_intersection({{epoch.from.earlier_end, epoch.to.later_begin}})
                                        .get_difference(erased)
                                        .get_bounds();
    const WallTime described_end = std::max(epoch.last_time, marks->published_time - kMaxInputHoldTime);
    if (!marks->has_ended && !epoch.has_recent_offer && hold.sequences.end > epoch.published.end &&
        described_end < selection_.to.value_or(WallTime::max())) {
      const std::string advice =
          epoch.save_lag
              ? "its publisher is on the air, so repeat the command later"
              : fmt::format("if its host is gone, end it with --epoch {} --first-sequence {}", id, epoch.published.end);
      plan_.result.open_problems.push_back(
          fmt::format("epoch {} of feed {} has no recorded end, so its spool may have further selected packets; {}", id,
                      stream.feed, advice));
    } else if (overlaps && !undecided.is_empty()) {
      plan_.result.open_problems.push_back(
          fmt::format("packets {} to {} of epoch {} of feed {} are not saved yet, and may be selected", undecided.begin,
                      undecided.end - 1, id, stream.feed));
    }
  }

  const DeletionOptions& options_;
  const Selection& selection_ = options_.selection;
  const Listing& listing_;
  const ListReplies& replies_;
  const Credentials& credentials_;
  DeletionPlan plan_;
};

}  // namespace

Result<DeletionPlan> plan_deletion(const DeletionOptions& options, const Listing& listing, const ListReplies& replies,
                                   const Credentials& credentials, WallTime host_time) {
  const Selection& selection = options.selection;
  if (!listing.problems.empty()) return make_error("nothing was deleted: {}", listing.problems.front());
  if (listing.epochs.size() > 1 && (selection.first_sequence || selection.last_sequence)) {
    return make_error("nothing was deleted: a sequence range needs an epoch, because feed {} has {}", selection.feed,
                      listing.epochs.size());
  }
  for (const auto& [name, reply] : replies) {
    const Duration lead = options.min_age ? *selection.to + *options.min_age - reply.wall_time : Duration{};
    if (lead > kMaxClockError)
      return make_error("nothing was deleted: this host's clock is {:.0f} s ahead of that of {}", to_seconds(lead),
                        name);
  }
  DeletionPlanner planner(options, listing, replies, credentials);
  if (options.action == DeletionAction::kResume) return std::move(planner).plan_resumption();
  if (options.action == DeletionAction::kRelease) return std::move(planner).plan_release();
  return std::move(planner).plan_erasure(host_time);
}

RecordedEpoch describe_range(const StreamKey& stream, const MergedEpoch& epoch, SequenceRange range) {
  return {.feed = stream.feed,
          .epoch = stream.epoch,
          .first_timestamp = epoch.first_time,
          .last_timestamp = epoch.last_time,
          .range = range,
          .missing = RangeSet{range}.get_difference(epoch.held).get_ranges(),
          .certain_range = range};
}

}  // namespace feedrelay
