// Turns the delivery reports that reach a gateway into records, and marks the subscriptions that stop reporting.
#pragma once

#include <map>
#include <string>

#include "base/token_bucket.h"
#include "records/ledger.h"
#include "records/record_messages.h"
#include "routing/network_config.h"

namespace feedrelay {

// One moment on a node's two clocks.
struct ClockReading {
  Instant now;
  WallTime wall_time;
};

class SubscriptionRecorder {
 public:
  // Includes several requests for the overdue report, so that ordinary loss marks nobody.
  static constexpr Duration kSilenceTimeout = kDeliveryReportInterval + 2s;

  SubscriptionRecorder(Ledger& ledger, std::string region, SendToNode send)
      : ledger_(ledger), region_(std::move(region)), send_(std::move(send)) {}

  // With `publishes_all`, every report is a change of the ledger, and not only those that change a state.
  void receive_batch(const ClockReading& time, const NetworkConfig& config, const std::string& edge,
                     const ReportBatch& batch, bool publishes_all);
  // Call it several times a second. Only the region's leader acknowledges and marks silence.
  void review(const ClockReading& time, const NetworkConfig& config, bool is_leader);
  // This node could not have received reports until now.
  void restart_timeouts(Instant now) { listen_time_ = now; }

 private:
  struct Subscription {
    std::optional<WallTime> acceptance_time;  // Unset if only other gateways have heard the subscriber.
    std::string feed;
    std::string edge;
    PeerId peer{};
    Instant heard_time;
    WallTime record_end;  // At the last review.
    Instant checkpoint_time;
    // The spans before this index have been recorded since closed_time.
    uint32_t closed_end = 0;
    Instant closed_time;
    bool is_replacement = false;  // It has ended the silence of an earlier subscription.
  };

  struct RecordLimit {
    TokenBucket bucket;
    Instant use_time;
  };

  void end_subscriptions(const std::string& edge, const ForwardedReport& notice);
  void record_report(const ClockReading& time, const std::string& edge, const ForwardedReport& forwarded,
                     const DeliveryReport& report, bool publishes_all);
  void acknowledge_spans(Instant now, const DeliveryReport& report, Subscription& subscription);
  // Returns the record's next version, if its status changes.
  std::optional<Record> review_subscription(const ClockReading& time, const Record& record, Subscription& subscription);
  std::optional<WallTime> take_replacement(const Record& silent);

  Ledger& ledger_;
  std::string region_;
  SendToNode send_;
  std::map<SeriesKey, Subscription> subscriptions_;
  std::map<std::pair<std::string, PeerId>, RecordLimit> record_limits_;  // By edge and connection.
  Instant listen_time_ = kLongAgo;
  bool is_leader_ = false;
};

}  // namespace feedrelay
