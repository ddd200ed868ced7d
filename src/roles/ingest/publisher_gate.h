// The part of an ingest that admits publishers: one per feed, within its grant, and any number of standbys. A
// publisher whose input has ended stays beside its successor, to repair its last packets.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "core/base/token_bucket.h"
#include "core/config/network_config.h"
#include "roles/ingest/activity_log.h"
#include "roles/ingest/publisher_clocks.h"
#include "roles/ingest/publisher_views.h"
#include "roles/protocol/publish_messages.h"
#include "roles/protocol/status.h"
#include "transport/link/link_receiver.h"

namespace feedrelay {

class PublisherGate {
 public:
  // `on_change` is called when a feed's publisher changes, with the link that is about to be destroyed, if any.
  PublisherGate(std::string venue, std::function<void(const LinkReceiver* removed_link)> on_change,
                PublisherViews::Host host = {});
  ~PublisherGate();

  // Drops the publishers of feeds that `config` no longer has.
  void set_config(std::shared_ptr<const NetworkConfig> config);
  ConnectionHandler* accept(Connection& connection);
  LinkReceiver* find_link(const std::string& feed) const;
  void receive_report(Instant now, const std::string& gateway, const IngestReport& report);
  // `status` has the requested feeds.
  void append_status(Instant now, NodeStatus& status) const;
  Instant poll(Instant now);

 private:
  class Session;
  struct RateLimit {
    TokenBucket bucket;
    Instant next_warning_time = kLongAgo;
  };

  struct Departure {
    bool is_orderly = false;
    Instant time;
  };

  // For the gateways' last packet of a feed, which may have aired through another ingest.
  struct PacketQuery {
    Instant start_time;
    std::set<std::string> answered_gateways;
  };

  // False if much later packets than this ingest knows have aired through another one.
  bool is_near_predecessor_end(const PublishRequest& request);
  // Returns true while the answers are worth waiting for.
  bool query_last_packet(Instant now, const Session& session);
  bool is_publisher_heard(Instant now, const std::string& feed_name, const std::vector<FeedStatus>& feeds) const;
  // `reported` is from another node.
  void merge_last_packet(const std::string& feed, const LastPacket& reported);
  void record_last_packet(Instant now, const Session& session, const PacketHeader& header);
  Session* find_publisher(const std::string& feed) const;
  void receive_media(Instant now, Session& session, size_t path_index, std::span<const Packet* const> packets);
  // True if `session` has no term, the active publisher was last heard before this ingest started, and no standby has
  // reserved the feed.
  bool is_view_unconfirmed(Instant now, const Session& session) const;
  // True while `session` waits for the publishers of an unconfirmed view to redial.
  bool is_awaiting_redial(Instant now, const Session& session) const;
  // True if a publisher of `feed` has just been accepted. No view names it until its request has a term.
  bool has_starting_publisher(Instant now, const std::string& feed) const;
  bool must_stand_by(Instant now, const Session& session) const;
  // Empty unless another publisher, at any ingest, keeps the one of `session` out.
  std::optional<Verdict> check_rivals(Instant now, const Session& session) const;
  bool may_drain(Instant now, const Session& session) const;
  void pull_from_predecessor(Instant now, Session& session) const;
  void remove_standby(const Session& session);
  void start_draining(Instant now, Session& session);
  void open_link(Instant now, Session& session);
  std::optional<Instant> find_predecessor_end(const PublishRequest& request);
  std::optional<LastPacket> find_predecessor(const PublishRequest& request);
  void read_missing_tail(const std::string& feed_name, PredecessorEnd& end) const;
  // `last` is the final packet of its epoch.
  void record_epoch_end(Instant now, const std::string& feed_name, const LastPacket& last) const;
  static std::optional<Verdict> check_rights(Instant now, const Session& session, const std::string& feed);
  Verdict decide(Instant now, Session& session, const PublishRequest& request);

  std::string venue_;
  std::function<void(const LinkReceiver*)> on_change_;
  std::shared_ptr<const NetworkConfig> config_;
  std::vector<std::unique_ptr<Session>> sessions_;
  PublisherViews views_;
  ActivityLog activities_;
  PublisherClocks clocks_;
  std::map<std::string, RateLimit> rate_limits_;        // By feed, so that reconnecting does not renew the burst.
  std::map<std::string, LastPacket> last_packets_;      // By feed.
  std::map<std::string, StreamPosition> epoch_starts_;  // By feed: of the last epoch whose publisher has ended it.
  std::map<std::string, PacketQuery> queries_;          // By feed.
  std::map<std::string, PredecessorEnd> drained_ends_;  // By feed.
  std::map<std::string, Departure> departures_;         // Of each feed's last publisher that has left.
  uint64_t invalid_message_count_ = 0;
};

}  // namespace feedrelay
