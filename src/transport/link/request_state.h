// What the sending end of a link remembers of its peer's reports.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "core/base/token_bucket.h"
#include "transport/link/send_stream.h"

namespace feedrelay {

struct RequestState {
  // A train precedes the progress message that answers a query. It is of no use unless that has an offer.
  bool is_train_due(Instant now, const SendStream& stream) const {
    return train.length > 0 && train.id != sent_train_id && !stream.is_live() &&
           stream.get_feed().get_offer().get_chain_penalty() < Offer::kNoSupply &&
           now - train_time >= get_failure_timeout(stream.get_feed().get_parameters().delay) / 2;
  }

  // `request` names a feed that this node's configuration lacks. Returns true if the peer needs a new answer.
  bool add_unknown_feed(const FeedRequest& request) {
    constexpr size_t kMaxUnknownFeedCount = 256;
    const bool is_full = unknown_feeds.size() >= kMaxUnknownFeedCount && !unknown_feeds.contains(request.feed);
    if (is_full || request.feed.size() > kMaxNameBytes) return false;
    const FeedProgress previous = std::exchange(
        unknown_feeds[request.feed],
        {.feed = request.feed, .mode = request.mode, .pull_number = request.pull_number, .offer = {Offer::kNoSupply}});
    return previous.mode != request.mode || previous.pull_number != request.pull_number;
  }

  // The answers to those requests, by feed. Without one, the peer would rate this node as an untested source with
  // supply. The peer cancels each entry that it has no pull for, so none needs a timeout.
  std::map<std::string, FeedProgress> unknown_feeds;
  std::string permitted_feed;
  // A claim and the pull that needs it arrive together, but the claim is decided on another worker.
  std::optional<FeedRequest> unpermitted_request;
  TrainRequest train;  // The newest.
  uint32_t sent_train_id = 0;
  Instant train_time = kLongAgo;
  TokenBucket report_bucket;
  Instant newest_report_send_time = kLongAgo;
};

}  // namespace feedrelay
