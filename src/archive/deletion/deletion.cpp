#include "archive/deletion/deletion.h"

#include <algorithm>

namespace feedrelay {
namespace {

template <class Element>
void append_elements(std::vector<Element>& target, const std::vector<Element>& elements) {
  target.insert(target.end(), elements.begin(), elements.end());
}

// Those that the resumed hold releases, and that are not erased.
void list_released_packets(DeletionPlan& plan) {
  for (const auto& [epoch, range] : plan.order.releases.front().ranges.value()) {
    RangeSet released{range};
    for (const RecordedEpoch& erased : plan.result.epochs) {
      if (erased.epoch == epoch) released.remove(erased.range);
    }
    const StreamKey stream{plan.order.feed, epoch};
    for (const SequenceRange& part : released.get_ranges())
      plan.result.released_epochs.push_back(describe_range(stream, plan.epochs.at(stream), part));
  }
}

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
  survey_.set_operator_signature(
      authority_.sign_bytes(encode_operator_statement(environment.credentials.get_identity().serial)));
}

void DeletionClient::receive(Instant now, const Route& route, std::span<const Datagram> datagrams) {
  survey_.get_endpoint().receive(now, route, datagrams);
}

Instant DeletionClient::poll(Instant now) {
  if (result_) return kNever;
  survey_.process_messages(now);
  if (survey_.get_refusal()) {
    finish(Error{*survey_.get_refusal()});
  } else if (survey_.get_listing() && !plan_) {
    start_plan(now);
  }
  const Instant deadline = copy_search_ && !result_ ? poll_searches(now) : kNever;
  if (plan_ && !copy_search_ && !result_) options_.is_dry_run ? finish({}) : send_requests(now);
  return result_ ? kNever : std::min(deadline, survey_.poll(now));
}

void DeletionClient::start_plan(Instant now) {
  Result<DeletionPlan> plan = plan_deletion(options_, *survey_.get_listing(), survey_.get_replies(),
                                            environment_.credentials, environment_.get_wall_time(now));
  if (!plan) return finish(plan.error());
  plan_ = std::move(*plan);
  add_unconfirmed_orders();
  // A selection of an epoch means only that epoch's packets, and the next run of a retention deletes the copies.
  const DeletionOrder& order = plan_->order;
  const bool has_copies = order.hold && !order.hold->epoch;
  const bool has_resumed_copies =
      plan_->resumed_order && plan_->resumed_order->hold && !plan_->resumed_order->hold->epoch;
  if (!has_copies && (!has_resumed_copies || (order.ranges.empty() && plan_->side_packets.empty())))
    return complete_request(now);
  copy_search_.emplace(survey_, options_.timeout, options_.selection, *plan_);
  border_reader_.emplace(*plan_);
}

// Passing on the orders that too few archives have synced lets a second run finish the first.
void DeletionClient::add_unconfirmed_orders() {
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
      request_.earlier_orders.push_back(earlier);
      plan_->result.unconfirmed_feeds.insert(earlier.feed);
    }
  }
}

Instant DeletionClient::poll_searches(Instant now) {
  const Instant search_deadline = copy_search_->poll(now);
  if (!copy_search_->get_result()) return search_deadline;
  const Result<std::vector<CopySearch::Copies>>& found = *copy_search_->get_result();
  if (!found) {
    finish(Error{"nothing was deleted: " + found.error().message});
    return kNever;
  }
  const Instant read_deadline = border_reader_->poll(now, copy_search_->get_fetcher());
  if (!border_reader_->is_finished()) return read_deadline;
  if (plan_->resumed_order && border_reader_->has_gap()) {
    finish(Error{"nothing was deleted: no archive returns some of the withheld packets"});
    return kNever;
  }
  resolve_side_packets();
  for (const CopySearch::Copies& copies : *found) erase_copies(copies);
  if (plan_->order.hold) plan_->order.hold->borders = select_borders(plan_->order, border_reader_->get_packets());
  copy_search_.reset();
  border_reader_.reset();
  complete_request(now);
  return kNever;
}

// They get an order of their own, because an order's times bound the timestamps of its packets.
void DeletionClient::erase_copies(const CopySearch::Copies& copies) {
  const StreamKey stream{options_.selection.feed, copies.epoch};
  DeletionOrder order{stream.feed, copies.first_timestamp, copies.last_timestamp + 1ns, {{copies.epoch, copies.range}}};
  order.sign(authority_);
  request_.orders.push_back(std::move(order));
  RangeSet unlisted{copies.range};
  for (const RecordedEpoch& listed : plan_->result.epochs) {
    if (listed.epoch == copies.epoch) unlisted.remove(listed.range);
  }
  for (const SequenceRange& range : unlisted.get_ranges())
    plan_->result.epochs.push_back(describe_range(stream, plan_->epochs.at(stream), range));
}

void DeletionClient::resolve_side_packets() {
  for (const auto& [epoch, withheld] : plan_->side_packets) {
    const PacketDigests& packets = border_reader_->get_packets().at(epoch);
    RangeSet erased = withheld.get_intersection({locate_erased_times(*plan_, epoch, packets)});
    if (const auto later = plan_->later_packets.find(epoch); later != plan_->later_packets.end())
      erased.remove(later->second.get_intersection({{locate_erased_end(*plan_, epoch, packets), kEndOfSequences}}));
    for (const SequenceRange& range : erased.get_ranges()) {
      const auto first = packets.find(range.begin);
      const auto last = packets.find(range.end - 1);
      const MergedEpoch& merged = plan_->epochs.at({options_.selection.feed, epoch});
      erase_copies({epoch, range, first != packets.end() ? first->second.timestamp : merged.first_time,
                    last != packets.end() ? last->second.timestamp : merged.last_time});
    }
  }
}

// A release comes last, so that no archive serves a packet that another order of the request erases.
void DeletionClient::complete_request(Instant now) {
  expiry_time_ = now + options_.timeout;
  DeletionOrder& order = plan_->order;
  if (plan_->resumed_order) list_released_packets(*plan_);
  if (order.ranges.empty() && !order.hold && order.releases.empty()) return;
  order.sign(authority_);
  request_.orders.push_back(order);
}

void DeletionClient::send_requests(Instant now) {
  for (size_t index = 0; index < survey_.get_archive_count(); ++index) {
    ArchiveLink& link = survey_.get_link(index);
    const bool has_replied = link.find_channel() != nullptr && survey_.get_replies().contains(link.get_name());
    if (has_replied && asked_archives_.insert(index).second) link.find_channel()->send(request_);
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
  result_ = plan_ ? std::move(plan_->result) : DeletionResult{};
  result_->error = std::move(error);
  survey_.close();
}

DeletionResult resume_deletions(DeletionOptions options, const std::function<DeletionResult(DeletionOptions)>& run) {
  DeletionOptions survey_options = options;
  survey_options.action = DeletionAction::kRelease;
  survey_options.is_dry_run = true;
  const DeletionResult survey = run(survey_options);
  DeletionResult total{.error = survey.error};
  options.action = DeletionAction::kResume;
  for (const auto& [order_id, selection] : survey.pending_holds) {
    if (total.error) break;
    options.resumed_order = order_id;
    options.selection = selection;
    const DeletionResult result = run(options);
    total.error = result.error;
    append_elements(total.epochs, result.epochs);
    append_elements(total.released_epochs, result.released_epochs);
    append_elements(total.open_problems, result.open_problems);
  }
  return total;
}

}  // namespace feedrelay
