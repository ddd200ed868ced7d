#include "archive/server/archive_session.h"

#include "archive/server/granted_period.h"
#include "archive/server/time_search.h"
#include "core/security/revocation_list.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxOfferedEpochs = 64;
// Deleted epochs stay known, so their number has no limit. So many fit in a message with the longest air times.
constexpr size_t kMaxInventoryChanges = 2048;
constexpr size_t kMaxStreamsPerListReply = 2048;
// Room for a fetch reply, or for the deletion of all epochs of a feed. Only a publisher sends many large messages at
// once.
constexpr size_t kMaxMessageBytesFromClient = size_t{2} << 20;
// Each report makes the publisher ask the other archives for confirmation. Below the interval of its offers.
constexpr Duration kMinReportInterval = 160ms;
constexpr const char* kUnsignedDeletionReason = "the deletion is not signed by this network's authority";

void hide_earlier_times(WallTime not_before, ListedStream& listed) {
  const auto hide_time = [&](WallTime& time) {
    listed.starts_before_grant |= time < not_before;
    time = std::max(time, not_before);
  };
  StreamKnowledge& knowledge = listed.summary.knowledge;
  hide_time(knowledge.first_timestamp);
  if (knowledge.marks && knowledge.marks->first_timestamp) hide_time(*knowledge.marks->first_timestamp);
}

// Only a listing of all feeds can do without the true end, which orders the epochs of a replay.
void hide_later_times(WallTime end, ListedStream& listed) {
  const auto hide_time = [&](WallTime& time) { time = std::min(time, end - 1ns); };
  hide_time(listed.summary.knowledge.last_timestamp);
  if (listed.last_held) hide_time(listed.last_held->timestamp);
}

bool is_wholly_deleted(const StreamKnowledge& knowledge) {
  return !knowledge.deleted.is_empty() && knowledge.known.get_difference(knowledge.deleted).is_empty() &&
         (!knowledge.marks || knowledge.marks->is_settled());
}

}  // namespace

ArchiveSession::ArchiveSession(Instant now, Connection& connection, SessionContext& context)
    : context_(context),
      peer_(connection.get_peer()),
      start_time_(now),
      channel_(now, connection),
      source_(context.store, context.ledger, peer_.grant.not_before),
      verifier_(context.store.get_log()) {
  if (!is_peer_an_archive()) channel_.set_receive_limits({kMaxMessageBytesFromClient, kMaxMessageBytesFromClient});
}

void ArchiveSession::apply_amendment() {
  const RevocationList& list = context_.environment.credentials.get_revocations();
  const size_t size = list.get_size();
  if (std::exchange(list_size_, size) == size || !list.apply_amendment(peer_)) return;
  source_.set_not_before(peer_.grant.not_before);
  if (offer_ && !matches_feed(peer_.grant.publish_feeds, offer_->feed)) {
    offer_.reset();
    source_.clear_available();
  }
}

void ArchiveSession::send_roster() {
  roster_config_ = context_.config;
  ArchiveRoster roster{.config_version = roster_config_->version};
  for (const NodeConfig& node : roster_config_->nodes) {
    if (node.role == Role::kArchive) roster.names.push_back(node.name);
  }
  channel_.send(roster);
}

Instant ArchiveSession::poll(Instant now) {
  apply_amendment();
  for (const Buffer& message : channel_.take_messages()) process_message(now, message);
  if (offer_) {
    if (roster_config_ != context_.config) send_roster();
    if (verifier_.poll()) reported_version_ = 0;
    send_report(now);
    source_.send_requests(now, channel_);
  }
  if (listing_ != nullptr && listing_->reply.streams.size() == listing_->stream_count) send_listing_part();
  if (is_deleting_ && context_.store.are_deletions_synced()) {
    is_deleting_ = false;
    channel_.send(DeleteReply{});
  }
  server_.set_throttled(now, context_.store.get_log().is_congested(now));
  context_.served_packet_count += server_.serve_requests(
      channel_, context_.store.get_log(), [&](const StreamKey& stream) { return get_fetch_limits(now, stream); });
  return channel_.poll(now);
}

void ArchiveSession::process_message(Instant now, Bytes message) {
  if (source_.process_reply(now, message)) return;
  if (auto fetch = decode_message<FetchRequest>(message)) {
    if (check_grant(peer_.grant.replay_feeds, fetch->stream.feed, "replay"))
      server_.add_request(channel_, std::move(*fetch));
  } else if (auto offer = decode_message<SaveOffer>(message)) {
    if (check_grant(peer_.grant.publish_feeds, offer->feed, "publish")) process_offer(now, std::move(*offer));
  } else if (const auto list = decode_message<ListRequest>(message)) {
    const bool lists_granted_feeds = list->feed.empty() && !peer_.grant.replay_feeds.empty();
    if (list->operator_signature && !check_operator(*list->operator_signature)) return;
    if (lists_granted_feeds || check_grant(peer_.grant.replay_feeds, list->feed, "replay")) start_listing(now, *list);
  } else if (const auto inventory = decode_message<InventoryRequest>(message)) {
    if (check_archive()) send_inventory(now, *inventory);
  } else if (const auto request = decode_message<DeleteRequest>(message)) {
    process_deletion(*request);
  }
}

void ArchiveSession::process_deletion(const DeleteRequest& request) {
  for (const bool is_new : {false, true}) {
    for (const DeletionOrder& order : is_new ? request.orders : request.earlier_orders) {
      has_sent_invalid_signature_ =
          has_sent_invalid_signature_ ||
          !context_.store.add_order(order, context_.environment.credentials, is_new && is_operator_);
      if (has_sent_invalid_signature_) return send_refusal(kUnsignedDeletionReason);
    }
  }
  is_deleting_ = true;
}

// A client gets no packet from before its rights, none before its slot, and none that a deletion withholds.
FetchLimits ArchiveSession::get_fetch_limits(Instant now, const StreamKey& stream) const {
  if (is_peer_an_archive()) return {};
  if (context_.embargo.is_awaiting_peer(now) && !context_.replicas.has_compared()) return {.withheld_begin = 0};
  FetchLimits limits{.not_before = peer_.grant.not_before,
                     .withheld_begin = context_.store.find_aged_end(now, stream, context_.embargo.get_duration(now))};
  if (is_operator_) return limits;
  if (peer_.amendment) {
    limits.periods = list_periods(peer_, stream.feed, FeedUse::kReplay);
    if (!limits.periods->empty()) limits.not_before = limits.periods->front().start;
  }
  const DeletionHolds& holds = context_.store.get_holds();
  limits.omitted = holds.get_withheld(stream);
  if (const RangeSet undecided = holds.get_undecided(stream); !undecided.is_empty())
    limits.withheld_begin = std::min(limits.withheld_begin, undecided.get_bounds().begin);
  return limits;
}

bool ArchiveSession::check_operator(const Signature& signature) {
  if (!is_operator_ && !has_sent_invalid_signature_) {
    is_operator_ =
        context_.environment.credentials.verify_authority_signature(encode_operator_statement(peer_.serial), signature);
    has_sent_invalid_signature_ = !is_operator_;
  }
  if (!is_operator_) send_refusal(kUnsignedDeletionReason);
  return is_operator_;
}

bool ArchiveSession::is_peer_an_archive() const {
  const NodeConfig* const node = peer_.is_node ? context_.config->find_node(peer_.name) : nullptr;
  return node != nullptr && node->role == Role::kArchive;
}

bool ArchiveSession::check_archive() {
  if (is_peer_an_archive()) return true;
  send_refusal(fmt::format("{} is not an archive of this network", peer_.name));
  return false;
}

bool ArchiveSession::check_grant(const std::vector<std::string>& patterns, const std::string& feed,
                                 std::string_view action) {
  if (peer_.is_node) return check_archive();
  if (matches_feed(patterns, feed)) return true;
  send_refusal(fmt::format("the grant of {} does not allow it to {} this feed", peer_.name, action));
  return false;
}

void ArchiveSession::send_refusal(std::string reason) {
  ++context_.refused_request_count;
  channel_.send(RequestRefusal{std::move(reason)});
}

void ArchiveSession::process_offer(Instant now, SaveOffer offer) {
  if (offer.epochs.size() > kMaxOfferedEpochs || offer.other_standby_runs.size() > StandbyRegistry::kMaxRunsPerFeed)
    return channel_.close();
  const FeedConfig* const feed = context_.config->find_feed(offer.feed);
  if (feed == nullptr) return send_refusal("network.toml does not declare this feed");
  if (!peer_.grant.covers_venue(feed->venue))
    return send_refusal(fmt::format("the grant of {} is for another venue than this feed's", peer_.name));
  if (context_.environment.get_wall_time(now) < peer_.grant.not_before)
    return send_refusal(fmt::format("the rights of {} have not started yet", peer_.name));
  if (offer_ && offer_->send_time > offer.send_time) return;
  const auto is_open = [](const OfferedEpoch& epoch) { return epoch.marks && !epoch.marks->has_ended; };
  if (offer.unaired_input) {
    context_.unaired_inputs[offer.feed].add_offer({*offer.unaired_input, offer.send_time, now});
  } else if (std::ranges::any_of(offer.epochs, is_open)) {
    context_.unaired_inputs[offer.feed].note_aired_offer(now);
  }
  channel_.set_receive_limits({kMaxMessageBytesFromClient});
  source_.clear_available();
  if (!offer.epochs.empty()) source_.set_live_stream({offer.feed, offer.epochs.front().epoch});
  for (OfferedEpoch& epoch : offer.epochs) {
    const StreamKey stream{offer.feed, epoch.epoch};
    merge_offered_knowledge(stream, epoch);
    if (epoch.marks && offer.archive_time)
      context_.store.note_offer(stream, std::clamp(*offer.archive_time, start_time_, now), epoch.clock_time);
    if (!epoch.overdue.is_empty() && context_.store.admits_stream(stream))
      source_.set_available(stream, std::move(epoch.overdue), epoch.epoch_start);
  }
  merge_standby_runs(offer);
  verifier_.set_offer(now, offer);
  offer_ = std::move(offer);
}

void ArchiveSession::merge_standby_runs(const SaveOffer& offer) {
  ArchiveStore& store = context_.store;
  for (const StandbyRun& run : offer.other_standby_runs) store.merge_standby_run({offer.feed, run});
  if (offer.standby_run) store.merge_standby_run({offer.feed, *offer.standby_run});
  if (offer.spool_id == 0) return;
  for (const auto& [feed, run] : store.get_standbys().list_runs(offer.feed)) {
    if (run.spool_id == offer.spool_id && (!offer.standby_run || offer.standby_run->id != run.id))
      store.merge_standby_run({feed, {.id = run.id, .has_ended = true}});
  }
}

// The limit of a feed's epochs bounds the memory that offers can take.
void ArchiveSession::merge_offered_knowledge(const StreamKey& stream, const OfferedEpoch& offered) {
  ArchiveStore& store = context_.store;
  if (store.get_held(stream).is_empty() && (!offered.marks || !store.admits_stream(stream))) return;
  store.merge_knowledge(stream,
                        {.epoch_start = offered.epoch_start, .air_time = offered.air_time, .marks = offered.marks});
}

void ArchiveSession::send_report(Instant now) {
  // A reload can change the ID. The publisher has judged this channel's reports by the old one.
  if (report_.serial > 0 && report_.disk_ids != context_.disk_ids) return channel_.close();
  ArchiveStore& store = context_.store;
  const bool is_writable = store.is_writable(now);
  const bool is_due =
      report_.serial == 0 || report_.offer_time != offer_->send_time || report_.is_writable != is_writable;
  if (!is_due && now - report_time_ < kMinReportInterval) return;
  if (std::exchange(reported_version_, store.get_version()) == store.get_version() && !is_due) return;
  std::vector<ReportedEpoch> epochs;
  for (const OfferedEpoch& offered : offer_->epochs) {
    const StreamKey stream{offer_->feed, offered.epoch};
    // The epoch's first packets may have been stored since the offer.
    merge_offered_knowledge(stream, offered);
    const SequenceRange unsaved{offered.first_unsaved, kEndOfSequences};
    const RangeSet synced = context_.replicas.select_acknowledgeable(stream, store.confirm_packets(stream, unsaved));
    const RangeSet verified = store.get_log().get_verified(now, stream);
    epochs.push_back(
        {offered.epoch, offered.marks && store.confirm_end(stream, *offered.marks), synced.get_intersection(verified),
         store.get_knowledge(stream).deleted.get_intersection({unsaved}), synced.get_difference(verified)});
  }
  if (store.get_log().get_write_error()) epochs.clear();
  if (!is_due && epochs == report_.epochs) return;
  report_ = {report_.serial + 1,
             offer_->send_time,
             context_.disk_ids,
             is_writable,
             context_.replicas.get_copy_role(now, offer_->feed),
             std::move(epochs)};
  if (!offer_->epochs.empty()) {
    report_.received_end = find_received_end(offer_->epochs.front());
    report_.has_live_path =
        context_.recorder != nullptr && context_.recorder->is_receiving({offer_->feed, offer_->epochs.front().epoch});
  }
  report_.wall_time = context_.environment.get_wall_time(now);
  report_.send_time = report_time_ = now;
  channel_.send(report_);
  const auto has_refused_packets = [&](const OfferedEpoch& offered) {
    return offered.first_unsaved < source_.get_refused_end({offer_->feed, offered.epoch});
  };
  if (std::ranges::any_of(offer_->epochs, has_refused_packets))
    send_refusal(fmt::format("the spool has packets from before the rights of {} started", peer_.name));
}

Sequence ArchiveSession::find_received_end(const OfferedEpoch& offered) const {
  const StreamKey stream{offer_->feed, offered.epoch};
  return RangeSet{{offered.first_unsaved, kEndOfSequences}}
      .get_difference(context_.store.get_held(stream))
      .get_difference(context_.store.get_log().get_pending(stream))
      .get_bounds()
      .begin;
}

void ArchiveSession::start_listing(Instant now, ListRequest request) {
  if (listing_ != nullptr) return channel_.close();
  std::vector<StreamKey> streams = context_.store.list_streams(request.feed);
  std::erase_if(streams, [&](const StreamKey& stream) {
    return !is_peer_an_archive() && !matches_feed(peer_.grant.replay_feeds, stream.feed);
  });
  ListReply reply{.has_compared = context_.replicas.has_compared(),
                  .wall_time = context_.environment.get_wall_time(now),
                  .embargo = context_.embargo.get_duration(now)};
  reply.period = confine_listing(context_.store, peer_, reply.wall_time, request, streams);
  const WallTime not_before = reply.period.start;
  const auto is_before_grant = [&](const StreamKey& stream) {
    const WallTime last_timestamp = context_.store.get_knowledge(stream).get_last_published_time();
    return last_timestamp != WallTime{} && last_timestamp < not_before;
  };
  std::erase_if(streams, [&](const StreamKey& stream) {
    if (!is_before_grant(stream)) return false;
    reply.has_omitted_streams |=
        request.from && context_.store.get_knowledge(stream).get_last_published_time() >= *request.from;
    return true;
  });
  if (request.needs_orders && is_operator_) add_orders(request, reply);
  if (!request.feed.empty()) {
    for (const FeedStandbyRun& known : context_.store.get_standbys().list_runs(request.feed)) {
      reply.standby_runs.emplace_back(known.run).merge({.unknown_start = not_before,
                                                        .monitored_end = not_before,
                                                        .has_ended = context_.store.has_operator_end(known)});
    }
  }
  reply.part_count = std::max<size_t>((streams.size() + kMaxStreamsPerListReply - 1) / kMaxStreamsPerListReply, 1);
  listing_ = std::make_shared<PendingListing>(PendingListing{std::move(reply), streams.size()});
  for (const NodeConfig& node : context_.config->nodes) {
    if (node.role == Role::kArchive) listing_->reply.archive_names.push_back(node.name);
  }
  const auto add_stream = [listing = listing_](ListedStream stream) {
    stream.summary.held.remove(stream.withheld);
    listing->reply.streams.push_back(std::move(stream));
  };
  for (const StreamKey& stream : streams) {
    ListedStream listed{context_.store.summarize_stream(stream), context_.find_save_lag(stream)};
    add_deletion_state(listed);
    // A listing of all feeds has every epoch that was ever deleted, and needs only that fact.
    if (request.feed.empty() && is_wholly_deleted(listed.summary.knowledge)) {
      add_stream({.summary = {stream, {.deleted = listed.summary.knowledge.deleted}}});
      continue;
    }
    const GrantedPeriod period = request.feed.empty()
                                     ? confine_stream(context_.store, peer_, listing_->reply.wall_time, stream)
                                     : GrantedPeriod{not_before};
    hide_earlier_times(period.start, listed);
    std::optional<EpochMarks>& marks = listed.summary.knowledge.marks;
    if (marks && marks->predecessor && is_before_grant({stream.feed, *marks->predecessor})) marks->predecessor.reset();
    if (request.needs_times) {
      ListRequest confined = request;
      if (period.end) confined.to = std::min(request.to.value_or(*period.end), *period.end);
      search_times(context_.store, confined, period.start, std::move(listed), [=](ListedStream searched) {
        if (period.end) hide_later_times(*period.end, searched);
        add_stream(std::move(searched));
      });
    } else {
      add_stream(std::move(listed));
    }
  }
}

// An operator's end stays out of the inventories, whose marks only grow, because the publisher's return voids it.
void ArchiveSession::add_deletion_state(ListedStream& listed) const {
  ArchiveStore& store = context_.store;
  const StreamKey& stream = listed.summary.stream;
  StreamKnowledge& knowledge = listed.summary.knowledge;
  if (!listed.save_lag && store.has_operator_end(stream))
    knowledge.marks->merge({.has_ended = true, .first_unsaved = kEndOfSequences});
  knowledge.hold_bounds.clear();
  if (is_operator_) {
    listed.holds = store.get_holds().list_withheld(stream);
    listed.has_recent_offer = store.get_offer_time(stream) > start_time_;
  } else {
    listed.withheld = store.get_holds().get_withheld(stream);
  }
}

void ArchiveSession::send_listing_part() {
  ListReply& reply = listing_->reply;
  if (reply.part_count > 1 && channel_.get_unsent_bytes() > kMaxBulkMessageBytes) return;
  std::vector<ListedStream> streams = std::exchange(reply.streams, {});
  listing_->stream_count -= std::min(streams.size(), kMaxStreamsPerListReply);
  std::ranges::move(std::span(streams).subspan(listing_->stream_count), std::back_inserter(reply.streams));
  channel_.send(reply);
  streams.resize(listing_->stream_count);
  reply.streams = std::move(streams);
  reply.orders.clear();
  if (reply.streams.empty()) listing_.reset();
}

void ArchiveSession::add_orders(const ListRequest& request, ListReply& reply) const {
  const std::vector<DeletionOrder> orders = context_.store.list_orders();
  for (size_t index = 0; index < orders.size(); ++index) {
    const std::string& feed = orders[index].feed;
    if (request.feed.empty() ? !matches_feed(peer_.grant.replay_feeds, feed) : feed != request.feed) continue;
    reply.orders.push_back(orders[index]);
    if (index < context_.store.get_synced_order_count()) ++reply.synced_order_count;
  }
}

void ArchiveSession::send_inventory(Instant now, const InventoryRequest& request) {
  const ArchiveStore& store = context_.store;
  const uint64_t version = store.limit_version(request.known_version, kMaxInventoryChanges);
  channel_.send(InventoryReply{version, store.summarize_changes(request.known_version, version),
                               store.list_orders(request.known_version, version), context_.disk_ids,
                               store.is_writable(now), context_.embargo.get_state(now), version < store.get_version(),
                               context_.replicas.is_draining(),
                               store.get_standbys().list_runs({}, request.known_version)});
}

}  // namespace feedrelay
