#include "transport/link/epoch_announcer.h"

#include <algorithm>

#include "transport/connection/connection.h"

namespace feedrelay {
namespace {

// Leaves room for the other fields of a LinkProgress.
constexpr size_t kMaxFeedProgressBytes = kMaxMessageBytes - 80;
// The revisions and the count of a HistoryPart.
constexpr size_t kHistoryHeaderBytes = 22;
constexpr size_t kMaxSummaryBytes = 96;
// The packets of an epoch may be newer than its last heartbeat.
constexpr Duration kDescriptionGracePeriod = 500ms;

template <class Field>
size_t get_encoded_size(const Field& field) {
  Buffer encoded;
  MessageWriter{encoded}(field);
  return encoded.size();
}

}  // namespace

const EpochAnnouncer::PeerEpoch* EpochAnnouncer::find_peer_epoch(EpochId id) const {
  const auto found = std::ranges::find(peer_epochs_, id, &PeerEpoch::id);
  return found != peer_epochs_.end() ? &*found : nullptr;
}

void EpochAnnouncer::apply_request(const Feed& feed, const FeedRequest& request) {
  is_peer_joining_ = request.epochs.empty();
  std::erase_if(peer_epochs_, [&](const PeerEpoch& held) {
    return feed.find_epoch(held.id) == nullptr ||
           std::ranges::find(request.epochs, held.id, &EpochRequest::id) != request.epochs.end();
  });
  for (const EpochRequest& epoch : request.epochs) peer_epochs_.push_back({epoch.id, epoch.received_end});
  if (!request.history_revisions) return;
  if (acknowledged_revisions_.get_ranges().size() > EpochHistory::kMaxEntryCount) acknowledged_revisions_.clear();
  acknowledged_revisions_.add(*request.history_revisions);
}

EpochAnnouncer::IndexList EpochAnnouncer::select_epochs(Instant now, const Feed& feed, Instant first_slot) {
  const Feed::EpochList& epochs = feed.get_epochs();
  const Epoch* const newest = feed.find_newest_epoch();
  IndexList selected;
  IndexList candidates;
  for (size_t index = 0; index < epochs.size(); ++index) {
    // The heartbeat of the newest epoch still tells a subscriber how long its gap is.
    if (epochs[index].get() == newest) {
      selected.push_back(index);
    } else if (epochs[index]->get_last_slot() + kDescriptionGracePeriod >= now) {
      candidates.push_back(index);
    }
  }
  if (candidates.size() >= kMaxEpochsPerMessage) {
    // The oldest epoch that the peer has not completed is the most urgent. The others are drawn at random, because a
    // rotation could send an epoch on the same failed path each time.
    const auto is_incomplete = [&](size_t index) {
      const Epoch& epoch = *epochs[index];
      const PeerEpoch* const peer = find_peer_epoch(epoch.get_id());
      return epoch.get_last_slot() >= now && (peer == nullptr || epoch.get_last_slot() >= first_slot ||
                                              peer->received_end < epoch.get_ring().get_span().end);
    };
    std::ranges::stable_sort(
        candidates, {}, [&](size_t index) { return std::pair(!is_incomplete(index), epochs[index]->get_last_slot()); });
    const auto incomplete_count = static_cast<size_t>(std::ranges::count_if(candidates, is_incomplete));
    const size_t end = incomplete_count > 1 && random_.draw_bits() % 2 == 0 ? incomplete_count : candidates.size();
    candidates = {candidates.front(), candidates[1 + random_.draw_bits() % (end - 1)]};
  }
  selected.insert(selected.end(), candidates.begin(), candidates.end());
  std::ranges::sort(selected);
  return selected;
}

void EpochAnnouncer::append_history(const Feed& feed, FeedProgress& progress) const {
  const std::span entries = feed.history.get_entries();
  const bool is_acknowledged =
      entries.empty() ||
      acknowledged_revisions_.find_next(0).value_or(SequenceRange{}).get_size() > entries.back().revision;
  if (is_acknowledged && progress.epochs.size() < kMaxEpochsPerMessage) return;
  if (get_encoded_size(progress) + kHistoryHeaderBytes + kMaxSummaryBytes > kMaxFeedProgressBytes) {
    for (EpochProgress& entry : progress.epochs) entry.holes.clear();
  }
  if (is_acknowledged) return;

  size_t size = get_encoded_size(progress) + kHistoryHeaderBytes;
  HistoryPart& part = progress.history.emplace(HistoryPart{.revisions = {0, entries.back().revision + 1}});
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (acknowledged_revisions_.contains(entry->revision)) continue;
    size += get_encoded_size(entry->summary);
    if (size <= kMaxFeedProgressBytes) {
      part.epochs.push_back(entry->summary);
      continue;
    }
    part.revisions.begin = entry->revision + 1;
    // A subscriber reports the epochs that it has missed before it enters a new one, so it must learn of them first.
    std::erase_if(progress.epochs, [&](const EpochProgress& epoch) {
      return !is_peer_joining_ && find_peer_epoch(epoch.info.id) == nullptr;
    });
    return;
  }
}

}  // namespace feedrelay
