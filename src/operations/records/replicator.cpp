#include "operations/records/replicator.h"

#include <utility>

#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// Per round trip, which paces a backlog.
constexpr size_t kMaxPartCount = 16;
constexpr Duration kContinuationTimeout = 400ms;
// Leaves room for the other fields of a ChangeReply.
constexpr size_t kMaxPartBytes = kMaxMessageBytes - 48;

}  // namespace

void Replicator::request_changes(Instant now, const std::string& peer, const std::string& excluded_region,
                                 WallTime excluded_time) {
  Cursor& cursor = cursors_[peer];
  if (cursor.synchronized_time != kLongAgo) cursor.excluded_region = excluded_region;
  cursor.excluded_time = excluded_time;
  if (now - cursor.continuation_time > kContinuationTimeout) send_request(peer, cursor);
}

void Replicator::send_request(const std::string& peer, Cursor& cursor) {
  send_(peer, encode_message(ChangeRequest{
                  ledger_id_, cursor.ledger_id, cursor.change, ++cursor.request_number, cursor.excluded_region,
                  cursor.excluded_time, checkpoint_time_, split_time_, has_write_failure_,
                  cursor.has_backlog ? ledger_.get_digests().create_list() : PeriodDigests{}}));
}

bool Replicator::receive_message(Instant now, const std::string& peer, Bytes message) {
  if (const auto request = decode_message<ChangeRequest>(message)) {
    send_changes(peer, *request);
  } else if (const auto reply = decode_message<ChangeReply>(message)) {
    apply_changes(now, peer, *reply);
  } else {
    return false;
  }
  return true;
}

void Replicator::send_changes(const std::string& peer, const ChangeRequest& request) const {
  const uint64_t first = request.ledger_id == ledger_id_ ? request.change : 0;
  ChangeReply part{ledger_id_, first, first, ledger_.get_last_change()};
  part.is_loading = is_loading_;
  part.staleness = staleness_;
  Buffer encoded;  // The records of `part`, and the next one.
  size_t part_count = 1;
  bool is_truncated = false;
  ledger_.visit_changes(first, request.requester_ledger_id, [&](uint64_t change, const Record& record) {
    if (record.region == request.excluded_region && record.get_end() > request.excluded_time) return true;
    if (ledger_.get_digests().is_included(record, request.digests)) return true;
    const auto previous_size = static_cast<ptrdiff_t>(encoded.size());
    MessageWriter{encoded}(record);
    if (encoded.size() > kMaxPartBytes) {
      is_truncated = ++part_count > kMaxPartCount;
      if (is_truncated) return false;
      send_(peer, encode_message(part));
      part.begin = part.end;
      part.records.clear();
      encoded.erase(encoded.begin(), encoded.begin() + previous_size);
    }
    part.records.push_back(record);
    part.end = change;
    return true;
  });
  if (!is_truncated) part.end = part.last_change;
  part.request_number = request.number;
  send_(peer, encode_message(part));
}

void Replicator::apply_changes(Instant now, const std::string& peer, const ChangeReply& reply) {
  Cursor& cursor = cursors_[peer];
  if (std::exchange(cursor.ledger_id, reply.ledger_id) != reply.ledger_id) cursor.change = 0;
  cursor.reply_time = now;
  for (const Record& record : reply.records) {
    const bool is_unreported = record.status == RecordStatus::kSilent || record.status == RecordStatus::kAbandoned;
    if (ledger_.merge(record, reply.ledger_id) || !is_unreported || record.is_event()) continue;
    // This node may have heard the subscriber later than the peer has.
    const auto own = ledger_.find_record(record.get_key());
    if (own != nullptr && own->supersedes(record)) ledger_.publish(record.get_key());
  }
  if (reply.begin <= cursor.change) cursor.change = std::max(cursor.change, reply.end);
  const bool is_synchronized = cursor.change >= reply.last_change && !reply.is_loading;
  if (is_synchronized) cursor.synchronized_time = now;
  // Staleness ends only with the last of the changes that have ended it.
  if (is_synchronized) cursor.staleness = {};
  cursor.staleness.of_own_region |= reply.staleness.of_own_region;
  cursor.staleness.of_other_region |= reply.staleness.of_other_region;
  cursor.has_backlog = cursor.change < reply.last_change;
  if (reply.request_number != cursor.request_number || !cursor.has_backlog) return;
  cursor.continuation_time = now;
  send_request(peer, cursor);
}

Instant Replicator::get_reply_time(const std::string& peer) const {
  const auto cursor = cursors_.find(peer);
  return cursor != cursors_.end() ? cursor->second.reply_time : kLongAgo;
}

Staleness Replicator::get_staleness(const std::string& peer) const {
  const auto cursor = cursors_.find(peer);
  return cursor != cursors_.end() ? cursor->second.staleness : Staleness{};
}

Instant Replicator::get_synchronized_time(const std::string& peer) const {
  const auto cursor = cursors_.find(peer);
  return cursor != cursors_.end() ? cursor->second.synchronized_time : kLongAgo;
}

}  // namespace feedrelay
