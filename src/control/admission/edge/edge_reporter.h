// An edge's exchange with the directories of its region.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/admission/protocol/admission_messages.h"
#include "control/admission/protocol/admission_service.h"

namespace feedrelay {

class EdgeReporter {
 public:
  EdgeReporter(AdmissionHost& host, uint64_t seed) : host_(host), random_(seed) {}

  void add_gateway(PeerId peer, const std::string& name);
  void remove_gateway(PeerId peer);
  bool is_gateway(PeerId peer) const;
  // True if a gateway answers the reports.
  bool has_gateway(Instant now) const;
  bool is_coordinator(Instant now, PeerId peer) const;

  // The interval at which the gateways that answered last need reports if all of them consider the edge dormant, or 0.
  Duration get_dormant_interval() const { return dormant_interval_; }
  // Until a gateway answers.
  void start_dormant(Duration interval) { dormant_interval_ = interval; }

  // Brings the next report forward to `delay` after the previous one.
  void schedule_report(Duration delay);
  Instant get_report_time() const { return std::min(next_report_time_, repeat_time_); }
  // Completes `report` and sends it to every gateway. The coordinator decides its requests, and the others vote.
  void send_report(Instant now, EdgeReport report);
  void receive_reply(Instant now, PeerId peer, EdgeReportReply reply);
  // Another gateway may be the coordinator of other edges, so a share that the coordinator has granted at `grant_time`
  // needs its vote too. Returns the first objection, kNone, or nullopt while a vote is due.
  std::optional<Denial> count_votes(Instant now, uint64_t request_id, Instant grant_time) const;
  // From a gateway whose vote says that it knows the request's subscription.
  std::optional<WallTime> find_admission_time(Instant now, uint64_t request_id) const;
  void receive_vacancies(Instant now, VacancyReport report);
  void receive_request(Instant now, const ReportRequest& request);

  // Sends `notice` to each gateway with each report, until it is acknowledged or replaced. A gateway that connects
  // later gets the last notice of each claim that is still held.
  void add_notice(ClaimNotice notice);
  // Reported to each gateway that connects while a ticket of that subscription may be valid.
  void add_void_ticket(Instant now, const VoidTicket& ticket);
  void expire_void_tickets(Instant now);
  void remove_notices(PeerId peer, const std::vector<uint64_t>& acknowledged_sequences);

  // True if a gateway knows another edge that is not saturated.
  bool has_region_room(Instant now) const;
  // Other edges that had room in a recent reply, in random order.
  std::vector<NodeContact> draw_alternatives(Instant now, Random& random) const;
  // Other edges that can serve a waiting subscription. nullopt if no gateway has sent a VacancyReport recently.
  std::optional<std::vector<NodeContact>> find_vacancies(Instant now, ServiceRank rank, DataRate bitrate) const;

 private:
  struct Gateway {
    PeerId peer{};
    std::string name;
    EdgeReportReply reply;
    Instant unanswered_since = kNever;
    std::map<SubscriptionKey, ClaimNotice> notices;  // Not acknowledged.
    bool has_unreported_claims = true;               // Until the notices with a limit have first been acknowledged.

    bool is_live(Instant now) const { return reply.sequence != 0 && now - unanswered_since < kEdgeReportTimeout; }
  };

  Duration draw_interval(Instant now);
  void send_notices(const Gateway& gateway);
  // Those that answer promptly and hear nearly as many edges as any other, ascending by name.
  std::vector<const Gateway*> list_qualified_gateways(Instant now) const;
  const Gateway* select_coordinator(Instant now) const;

  AdmissionHost& host_;
  Random random_;
  std::vector<Gateway> gateways_;  // Ascending by name.
  uint64_t sequence_ = 0;
  std::map<SubscriptionKey, ClaimNotice> held_claims_;
  std::deque<std::pair<Instant, VoidTicket>> void_tickets_;  // With the time of arrival, oldest first.
  uint64_t notice_sequence_ = 0;
  Instant last_report_time_ = kLongAgo;
  Instant next_report_time_ = kLongAgo;
  Instant repeat_time_ = kNever;  // Set while a live gateway has not answered the last report.
  Duration dormant_interval_{};
  VacancyReport vacancies_;
  Instant vacancy_time_ = kLongAgo;
};

}  // namespace feedrelay
