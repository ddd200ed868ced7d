// An edge's exchange with the directories of its region.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "routing/admission_messages.h"
#include "routing/admission_service.h"

namespace feedrelay {

class EdgeReporter {
 public:
  explicit EdgeReporter(AdmissionHost& host) : host_(host) {}

  void add_gateway(PeerId peer, const std::string& name);
  void remove_gateway(PeerId peer);
  bool is_gateway(PeerId peer) const;
  // True if a gateway has answered recently.
  bool has_gateway(Instant now) const;

  // Brings the next report forward to `delay` after the previous one.
  void schedule_report(Duration delay);
  Instant get_report_time() const { return next_report_time_; }
  // Completes `report` and sends it to every gateway; its requests go to the coordinator only.
  void send_report(Instant now, EdgeReport report, const std::map<HolderKey, uint32_t>& holder_counts);
  void receive_reply(Instant now, PeerId peer, EdgeReportReply reply);

  // Other edges that had room in a recent reply, in random order.
  std::vector<NodeContact> draw_alternatives(Instant now, Random& random) const;

 private:
  struct Gateway {
    PeerId peer{};
    std::string name;
    EdgeReportReply reply;
    Instant reply_time = kLongAgo;
    Instant unanswered_since = kNever;

    bool is_live(Instant now) const { return now - reply_time < kEdgeReportTimeout; }
  };

  const Gateway* select_coordinator(Instant now) const;

  AdmissionHost& host_;
  std::vector<Gateway> gateways_;  // Ascending by name.
  uint64_t sequence_ = 0;
  Instant last_report_time_ = kLongAgo;
  Instant next_report_time_ = kLongAgo;
  bool has_reported_holders_ = false;
};

}  // namespace feedrelay
