// A client's channels to all archives, and their current listings of one feed.
#pragma once

#include <functional>

#include "archive/protocol/archive_link.h"
#include "archive/replay/listing.h"

namespace feedrelay {

class RecordingSurvey {
 public:
  struct Callbacks {
    // Any message other than a listing or a refusal.
    std::function<void(Instant now, size_t archive_index, Bytes message)> on_message;
    // The channel has closed, after the archive had replied on it.
    std::function<void(Instant now, size_t archive_index)> on_disconnect;
  };

  RecordingSurvey(const Environment& environment, Selection selection, const std::vector<NodeContact>& archives,
                  Duration timeout, SurveyPurpose purpose, Callbacks callbacks);

  // For a deletion, before the first poll. As in ListRequest.
  void set_operator_signature(const Signature& signature) { operator_signature_ = signature; }
  // Call the first before using the survey, and the second after.
  void process_messages(Instant now);
  Instant poll(Instant now);
  // Discards the listing, and starts one of `selection`, which has the same feed. The timeout starts again.
  void restart(Instant now, Selection selection);
  // Closes all channels. The survey then does nothing more.
  void close();

  // Set once the archives vouch for it, or the timeout has passed. Only restart changes it.
  const std::optional<Listing>& get_listing() const { return listing_; }
  // Set if an archive refused the request, or none accepts the certificate.
  const std::optional<std::string>& get_refusal() const { return refusal_; }
  // The newest reply on each open channel.
  ListReplies& get_replies() { return replies_; }
  // The median of the archives' clocks at their replies, and this host's.
  WallTime estimate_wall_time(Instant now) const;
  // Rises with every change of the replies.
  uint64_t get_reply_version() const { return reply_version_; }
  size_t get_archive_count() const { return archives_.size(); }
  ArchiveLink& get_link(size_t archive_index) { return archives_[archive_index].link; }
  Endpoint& get_endpoint() { return endpoint_; }

 private:
  struct SurveyedArchive {
    ArchiveLink link;
    Instant request_time = kLongAgo;  // kNever while a request is outstanding.
    ListReply partial_reply{};
    uint64_t received_part_count = 0;
    bool is_request_outdated = false;  // It is from before a restart.
    bool is_reply_outdated = false;
  };

  void process_archive(Instant now, size_t archive_index);
  void add_reply_part(Instant now, SurveyedArchive& archive, ListReply part);
  GrantedPeriod select_period();
  void update_listing(Instant now);
  std::optional<Duration> measure_time_left(Instant now, const Listing& listing) const;
  bool lacks_recent_offer() const;
  bool may_settle(Instant now, const Listing& listing) const;

  const Environment environment_;
  Selection selection_;
  const Duration timeout_;
  const SurveyPurpose purpose_;
  const Callbacks callbacks_;
  std::optional<Signature> operator_signature_;
  Endpoint endpoint_;
  std::vector<SurveyedArchive> archives_;
  std::optional<Instant> start_time_;
  ListReplies replies_;
  uint64_t reply_version_ = 0;
  Listing newest_listing_;
  std::optional<uint64_t> listed_version_;  // Of the replies that `newest_listing_` is from.
  std::optional<Listing> listing_;
  std::optional<std::string> refusal_;
};

}  // namespace feedrelay
