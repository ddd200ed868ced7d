#include "archive/deletion.h"

#include <algorithm>

namespace feedrelay {

DeletionClient::DeletionClient(const Environment& environment, const DeletionOptions& options)
    : options_(options),
      survey_(environment, options.selection, options.archives, options.timeout,
              {[this](Instant, size_t index, Bytes message) {
                 if (decode_message<DeleteReply>(message)) confirmed_archives_.insert(index);
               },
               [this](Instant, size_t index) { asked_archives_.erase(index); }}) {}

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
    const Result<DeleteRequest> request = make_request();
    if (request) request_ = *request;
    if (!request || options_.is_dry_run) finish(request ? std::nullopt : std::optional(request.error()));
  }
  if (request_ && !result_) send_requests(now);
  return result_ ? kNever : survey_.poll(now);
}

Result<DeleteRequest> DeletionClient::make_request() {
  const Listing& listing = *survey_.get_listing();
  const Selection& selection = options_.selection;
  if (!listing.problems.empty()) return make_error("nothing was deleted: {}", listing.problems.front());
  if (listing.epochs.size() > 1 && (selection.first_sequence || selection.last_sequence)) {
    return make_error("nothing was deleted: a sequence range needs an epoch, because feed {} has {}", selection.feed,
                      listing.epochs.size());
  }
  std::map<StreamKey, MergedEpoch> epochs = merge_replies(survey_.get_replies());
  DeleteRequest request;
  for (const RecordedEpoch& epoch : listing.epochs) {
    // Packets that do not exist yet are not deleted. Nor is a hole at either end of a time range, which may lie
    // outside.
    const StreamKey stream{epoch.feed, epoch.epoch};
    const MergedEpoch& merged = epochs[stream];
    const SequenceRange held = merged.held.get_intersection({epoch.range}).get_bounds();
    const SequenceRange limits{selection.from ? held.begin : 0,
                               selection.to ? held.end : merged.knowledge.known.get_bounds().end};
    request.deletions.push_back({stream, {intersect_ranges(epoch.range, limits)}});
  }
  // Repeating earlier deletions lets a second run finish one that too few archives confirmed.
  for (const auto& [stream, merged] : epochs) {
    if (!merged.knowledge.deleted.is_empty()) request.deletions.push_back({stream, merged.knowledge.deleted});
  }
  return request;
}

void DeletionClient::send_requests(Instant now) {
  for (size_t index = 0; index < survey_.get_archive_count(); ++index) {
    ArchiveLink& link = survey_.get_link(index);
    const bool has_replied = link.find_channel() != nullptr && survey_.get_replies().contains(link.get_name());
    if (has_replied && asked_archives_.insert(index).second) link.find_channel()->send(*request_);
  }
  const size_t required_count = std::min<size_t>(2, survey_.get_archive_count());
  const bool has_quorum = confirmed_archives_.size() >= required_count;
  if (has_quorum && (now >= expiry_time_ || std::ranges::includes(confirmed_archives_, asked_archives_)))
    return finish({});
  if (now < expiry_time_) return;
  finish(Error{
      fmt::format("{} of the required {} archives confirmed the deletion; it may take effect, but repeat it to be sure",
                  confirmed_archives_.size(), required_count)});
}

void DeletionClient::finish(std::optional<Error> error) {
  result_ = {survey_.get_listing().value_or(Listing{}).epochs, std::move(error)};
  survey_.close();
}

}  // namespace feedrelay
