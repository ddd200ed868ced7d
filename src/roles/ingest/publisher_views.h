// What an ingest knows of the active publishers of its venue, at first hand and from the venue's other ingests.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "core/feed/feed.h"
#include "roles/ingest/succession_log.h"
#include "roles/protocol/publish_messages.h"

namespace feedrelay {

// Ingests exchange views through the gateways. A publisher that reaches any one ingest therefore hears of a rival at
// another, unless no gateway reaches both.
class PublisherViews {
 public:
  struct Host {
    std::string ingest_name;
    std::function<Feed*(const std::string& name)> find_feed;  // Null if it was never requested.
    std::function<void(Bytes message)> send_to_gateways;
  };

  explicit PublisherViews(Host host) : host_(std::move(host)) {}

  const std::string& get_ingest_name() const { return host_.ingest_name; }
  Feed* find_feed(const std::string& name) const { return host_.find_feed ? host_.find_feed(name) : nullptr; }
  void set_delay(Duration delay) { delay_ = delay; }
  // `request` is accepted at this ingest, since `acceptance_time`.
  void record_active(Instant now, const PublishRequest& request, Instant acceptance_time);
  void record_standby(Instant now, const PublishRequest& request);
  // The last standby of `feed` at this ingest has exited.
  void remove_standby(const std::string& feed) { feeds_[feed].standby_time = kLongAgo; }
  void record_report(Instant now, const std::string& gateway, const IngestReport& report);

  // Asks the gateways for their last packet of `feed`.
  void request_last_packet(Instant now, const std::string& feed) { send_report(now, feed, feeds_[feed], true); }

  // All views of `feed` merged, with the highest-ranking publisher as the active one.
  PublisherView get_view(Instant now, const std::string& feed) const;
  // Unlike the active publisher, it never expires.
  Term get_highest_term(const std::string& feed) const;
  // As in PublishReply. Gateways return the reports of a feed with a standby even if they do not pull it.
  bool has_gateway(Instant now, const std::string& feed) const;
  bool is_feed_shed(const std::string& feed) const;
  SuccessionLog& get_succession(const std::string& feed) { return feeds_[feed].succession; }
  // Of the epoch that a standby would cut.
  std::optional<Coverage> find_coverage(const std::string& feed, const ActivePublisher& active) const;
  Instant poll(Instant now);

 private:
  struct PeerView {
    Instant send_time;  // By the peer's clock.
    Instant receive_time = kLongAgo;
    PublisherView view;
  };
  struct FeedViews {
    std::optional<ActivePublisher> active;
    Instant standby_time = kLongAgo;
    std::optional<StandbyRun> standby_run;
    Instant reservation_time = kLongAgo;
    SuccessionLog succession;
    std::map<std::string, PeerView> peers;  // By ingest.
    GatewayCoverage coverage;
    Term highest_term;
    Instant report_time = kLongAgo;
    Instant gateway_report_time = kLongAgo;

    // `view` is this ingest's own, from a gateway's IngestViewCache.
    void restore_view(Instant now, PublisherView view);
    void record_publisher(const ActivePublisher& publisher) {
      if (publisher.term.outranks(highest_term)) highest_term = publisher.term;
      succession.record_publisher(publisher);
    }
  };

  PublisherView get_own_view(Instant now, const std::string& feed, const FeedViews& views) const;
  void send_report(Instant now, const std::string& feed, FeedViews& views, bool needs_last_packet = false) const;

  Host host_;
  Duration delay_{};
  std::map<std::string, FeedViews> feeds_;
  Instant report_time_ = kLongAgo;
};

}  // namespace feedrelay
