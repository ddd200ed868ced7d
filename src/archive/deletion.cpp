#include "archive/deletion.h"

#include <algorithm>

#include "base/random.h"
#include "feed/reference_clock.h"

namespace feedrelay {
namespace {

constexpr Duration kMaxClockError = 1min;

}  // namespace

DeletionClient::DeletionClient(const Environment& environment, Authority authority, const DeletionOptions& options)
    : environment_(environment),
      authority_(std::move(authority)),
      options_(options),
      survey_(environment, options.selection, options.archives, options.timeout, SurveyPurpose::kDeletion,
              {[this](Instant now, size_t index, Bytes message) {
                 if (decode_message<DeleteReply>(message)) confirmed_archives_.insert(index);
                 if (copy_search_) copy_search_->get_fetcher().process_reply(now, index, message);
               },
               [this](Instant now, size_t index) {
                 asked_archives_.erase(index);
                 if (copy_search_) copy_search_->get_fetcher().cancel_requests(now, index);
               }}) {
  survey_.get_endpoint().set_revoked_serials(environment.start_time, options.revoked_serials);
}

void DeletionClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  survey_.get_endpoint().receive(now, route, datagrams);
}

Instant DeletionClient::poll(Instant now) {
  if (result_) return kNever;
  survey_.process_messages(now);
  if (survey_.get_refusal()) {
    finish(Error{*survey_.get_refusal()});
  } else if (survey_.get_listing() && !request_) {
    expiry_time_ = now + options_.timeout;
    const Result<DeleteRequest> request = make_request(now);
    if (request) request_ = *request;
    if (!request) finish(request.error());
  }
  const Instant deadline = copy_search_ && !result_ ? poll_copy_search(now) : kNever;
  if (request_ && !copy_search_ && !result_) options_.is_dry_run ? finish({}) : send_requests(now);
  return result_ ? kNever : std::min(deadline, survey_.poll(now));
}

Result<DeleteRequest> DeletionClient::make_request(Instant now) {
  const Listing& listing = *survey_.get_listing();
  const Selection& selection = options_.selection;
  if (!listing.problems.empty()) return make_error("nothing was deleted: {}", listing.problems.front());
  // The next run of a retention deletes what this one cannot decide.
  if (!listing.unsaved_boundary.empty() && !options_.min_age) {
    return make_error("nothing was deleted: the time range starts or ends among {}, which are not saved yet",
                      listing.unsaved_boundary);
  }
  if (listing.epochs.size() > 1 && (selection.first_sequence || selection.last_sequence)) {
    return make_error("nothing was deleted: a sequence range needs an epoch, because feed {} has {}", selection.feed,
                      listing.epochs.size());
  }
  for (const auto& [name, reply] : survey_.get_replies()) {
    const Duration lead = options_.min_age ? *selection.to + *options_.min_age - reply.wall_time : Duration{};
    if (lead > kMaxClockError)
      return make_error("nothing was deleted: this host's clock is {:.0f} s ahead of that of {}", to_seconds(lead),
                        name);
  }
  MergedEpochs epochs = merge_replies(survey_.get_replies());
  DeletionOrder order{selection.feed, selection.from, selection.to};
  for (RecordedEpoch epoch : listing.epochs) {
    if (listing.unresolved_feeds.contains(epoch.feed)) continue;
    const std::optional<EpochMarks>& marks = epochs[{epoch.feed, epoch.epoch}].knowledge.marks;
    if (selection.to && !selection.epoch && marks && marks->may_be_later_than(selection.from, *selection.to)) {
      kept_epoch_warnings_.push_back(
          fmt::format("epoch {} of feed {} is kept, because no node could confirm its timestamps and it may be newer; "
                      "select it with --epoch",
                      static_cast<uint64_t>(epoch.epoch), epoch.feed));
      continue;
    }
    // Packets that do not exist yet are not deleted.
    epoch.range = intersect_ranges(epoch.certain_range, {0, epochs[{epoch.feed, epoch.epoch}].published.end});
    if (epoch.range.is_empty()) continue;
    order.ranges.push_back({epoch.epoch, epoch.range});
    epoch.missing = RangeSet{epoch.range}.get_difference(epochs[{epoch.feed, epoch.epoch}].held).get_ranges();
    epochs_.push_back(std::move(epoch));
  }
  DeleteRequest request;
  order.scope = make_scope();
  // The order would end at the archives' time. If they are ahead it erases new packets, and this host's may spare old.
  const WallTime host_time = environment_.get_wall_time(now);
  if (order.scope && !order.scope->clock_readings.empty() && selection.to.value_or(WallTime::max()) > host_time) {
    const Duration lead = order.scope->find_median_time() - host_time;
    if (lead > ReferenceClock::kTolerance) {
      return make_error(
          "nothing was deleted: the archives' clocks are {:.0f} s ahead of this host's; correct the wrong one",
          to_seconds(lead));
    }
  }
  order.sign(authority_);
  warn_of_unmeasured_clocks(order, epochs);
  start_copy_search(order);
  if (!order.ranges.empty() || order.scope) request.orders.push_back(std::move(order));
  // Passing on the orders that too few archives have synced lets a second run finish the first.
  std::map<Signature, size_t> synced_counts;
  for (const auto& [name, reply] : survey_.get_replies()) {
    for (size_t index = 0; index < reply.orders.size(); ++index)
      synced_counts[reply.orders[index].signature] += index < reply.synced_order_count ? 1 : 0;
  }
  for (const auto& [name, reply] : survey_.get_replies()) {
    for (const DeletionOrder& earlier : reply.orders) {
      size_t& synced_count = synced_counts[earlier.signature];
      if (synced_count >= get_required_count() || !earlier.verify_signature(environment_.credentials)) continue;
      synced_count = get_required_count();
      request.orders.push_back(earlier);
      unconfirmed_feeds_.insert(earlier.feed);
    }
  }
  return request;
}

std::optional<DeletionScope> DeletionClient::make_scope() {
  const Selection& selection = options_.selection;
  DeletionScope scope{
      selection.epoch,
      {selection.first_sequence.value_or(0), selection.last_sequence.value_or(kEndOfSequences - 1) + 1}};
  const bool needs_epoch = selection.first_sequence || selection.last_sequence;
  if (needs_epoch && !epochs_.empty()) scope.epoch = epochs_.front().epoch;
  if (selection.feed.empty() || (needs_epoch && !scope.epoch)) return std::nullopt;
  for (const auto& [name, reply] : survey_.get_replies())
    scope.clock_readings.push_back({hash_text(name), reply.wall_time});
  return scope;
}

// Of the recordings of release 0.2.0, which have no marks, only the last one is likely to go on in a spool.
void DeletionClient::warn_of_unmeasured_clocks(const DeletionOrder& order, const MergedEpochs& epochs) {
  if (!order.scope || order.ranges.empty() || order.to.value_or(WallTime::max()) <= order.scope->find_median_time())
    return;
  const EpochTimeline timeline(epochs, order.feed);
  for (const auto& [id, range] : order.ranges) {
    const std::optional<EpochMarks>& marks = epochs.at({order.feed, id}).knowledge.marks;
    if (marks ? marks->has_ended || !marks->get_archive_leads().empty() : timeline.has_later_epoch(id)) continue;
    spool_warnings_.push_back(fmt::format(
        "no archive has measured the clock of epoch {}, so any packets of the last {:.0f} s in its spool are kept",
        static_cast<uint64_t>(id), to_seconds(ReferenceClock::kTolerance)));
  }
}

// A selection of an epoch means only that epoch's packets, and the next run of a retention deletes the copies.
void DeletionClient::start_copy_search(const DeletionOrder& order) {
  const Selection& selection = options_.selection;
  if (!order.scope || order.scope->epoch || order.ranges.empty() || options_.min_age || !(order.from || order.to))
    return;
  const MergedEpochs epochs = merge_replies(survey_.get_replies());
  unsaved_copy_search_.emplace(selection, epochs, order.ranges, *order.scope, survey_.get_replies());
  copy_search_.emplace(survey_, options_.timeout, selection, epochs, order.ranges);
}

Instant DeletionClient::poll_copy_search(Instant now) {
  const Instant deadline = copy_search_->poll(now);
  if (!copy_search_->get_result()) return deadline;
  const Result<std::vector<CopySearch::Copies>> found = *copy_search_->get_result();
  if (found) {
    const Instant unsaved_deadline = unsaved_copy_search_->poll(now, copy_search_->get_fetcher());
    if (!unsaved_copy_search_->is_finished()) return unsaved_deadline;
  }
  copy_search_.reset();
  expiry_time_ = now + options_.timeout;
  if (!found) {
    finish(Error{"nothing was deleted: " + found.error().message});
    return kNever;
  }
  for (DeletionOrder order : unsaved_copy_search_->get_orders()) {
    order.sign(authority_);
    request_->orders.push_back(std::move(order));
  }
  for (const EpochId id : unsaved_copy_search_->get_unresolved_epochs()) {
    spool_warnings_.push_back(
        fmt::format("the spool of the replaced epoch {} may have copies of selected payloads with timestamps just "
                    "outside the range; check with replay once it is saved",
                    static_cast<uint64_t>(id)));
  }
  const std::string& feed = options_.selection.feed;
  for (const CopySearch::Copies& copies : *found) {
    DeletionOrder order{feed, copies.first_timestamp, copies.last_timestamp + 1ns, {{copies.epoch, copies.range}}};
    order.sign(authority_);
    request_->orders.push_back(std::move(order));
    epochs_.push_back({.feed = feed,
                       .epoch = copies.epoch,
                       .first_timestamp = copies.first_timestamp,
                       .last_timestamp = copies.last_timestamp,
                       .range = copies.range,
                       .certain_range = copies.range});
  }
  return kNever;
}

void DeletionClient::send_requests(Instant now) {
  for (size_t index = 0; index < survey_.get_archive_count(); ++index) {
    ArchiveLink& link = survey_.get_link(index);
    const bool has_replied = link.find_channel() != nullptr && survey_.get_replies().contains(link.get_name());
    if (has_replied && asked_archives_.insert(index).second) link.find_channel()->send(*request_);
  }
  const size_t required_count = get_required_count();
  const bool has_quorum = confirmed_archives_.size() >= required_count;
  if (has_quorum && (now >= expiry_time_ || std::ranges::includes(confirmed_archives_, asked_archives_)))
    return finish({});
  if (now < expiry_time_) return;
  finish(Error{
      fmt::format("{} of the required {} archives confirmed the deletion; it may take effect, but repeat it to be sure",
                  confirmed_archives_.size(), required_count)});
}

void DeletionClient::finish(std::optional<Error> error) {
  const Listing listing = survey_.get_listing().value_or(Listing{});
  result_ = {epochs_,
             std::move(error),
             listing.doubts,
             unconfirmed_feeds_,
             kept_epoch_warnings_,
             listing.unresolved_feeds,
             spool_warnings_};
  survey_.close();
}

}  // namespace feedrelay
