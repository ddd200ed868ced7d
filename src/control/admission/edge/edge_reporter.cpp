#include "control/admission/edge/edge_reporter.h"

#include <algorithm>

#include "control/admission/protocol/admission_ticket.h"
#include "core/config/edge_activation.h"

namespace feedrelay {
namespace {

constexpr Duration kRequestRetransmitInterval = 30ms;
// A coordinator that leaves reports unanswered for this long is replaced by the next gateway.
constexpr Duration kCoordinatorTimeout = 100ms;
// A gateway that has just started, or is cut off from some edges, knows too little of the load to coordinate.
constexpr double kMinKnownEdgeFraction = 0.9;
// Bounds the burst of a report, and the memory for a gateway that does not answer.
constexpr size_t kMaxNoticesPerReport = 12 * ClaimReport::kMaxNotices;
constexpr size_t kMaxNoticeCount = 65'536;
constexpr Duration kVacancyLifetime = kEdgeReportInterval + kEdgeReportTimeout;

}  // namespace

void EdgeReporter::add_gateway(PeerId peer, const std::string& name) {
  Gateway& gateway = *gateways_.insert(std::ranges::lower_bound(gateways_, name, {}, &Gateway::name),
                                       Gateway{.peer = peer, .name = name, .notices = held_claims_});
  for (const auto& [time, ticket] : void_tickets_) {
    const ClaimNotice notice{.subscription = ticket.subscription,
                             .sequence = ++notice_sequence_,
                             .admission_time = ticket.admission_time,
                             .is_ticket_void = true};
    const auto [entry, is_new] = gateway.notices.try_emplace(ticket.subscription, notice);
    if (!is_new && entry->second.admission_time <= ticket.admission_time) entry->second.is_ticket_void = true;
  }
  schedule_report(0s);
}

void EdgeReporter::remove_gateway(PeerId peer) {
  std::erase_if(gateways_, [peer](const Gateway& gateway) { return gateway.peer == peer; });
}

bool EdgeReporter::is_gateway(PeerId peer) const { return std::ranges::count(gateways_, peer, &Gateway::peer) > 0; }

bool EdgeReporter::has_gateway(Instant now) const {
  return std::ranges::any_of(gateways_, [now](const Gateway& gateway) { return gateway.is_live(now); });
}

bool EdgeReporter::is_coordinator(Instant now, PeerId peer) const {
  const Gateway* coordinator = select_coordinator(now);
  return coordinator != nullptr && coordinator->peer == peer;
}

bool EdgeReporter::has_region_room(Instant now) const {
  return std::ranges::any_of(gateways_,
                             [now](const Gateway& gateway) { return gateway.is_live(now) && gateway.reply.has_room; });
}

void EdgeReporter::schedule_report(Duration delay) {
  next_report_time_ = std::min(next_report_time_, last_report_time_ + delay);
}

std::vector<const EdgeReporter::Gateway*> EdgeReporter::list_qualified_gateways(Instant now) const {
  const auto is_responsive = [now](const Gateway& gateway) {
    return gateway.is_live(now) && now - gateway.unanswered_since < kCoordinatorTimeout;
  };
  uint32_t most_edges = 0;
  for (const Gateway& gateway : gateways_) {
    if (is_responsive(gateway)) most_edges = std::max(most_edges, gateway.reply.live_edge_count);
  }
  std::vector<const Gateway*> qualified;
  for (const Gateway& gateway : gateways_) {
    if (is_responsive(gateway) && gateway.reply.live_edge_count >= most_edges * kMinKnownEdgeFraction)
      qualified.push_back(&gateway);
  }
  return qualified;
}

std::optional<Denial> EdgeReporter::count_votes(Instant now, uint64_t request_id, Instant grant_time) const {
  bool is_complete = true;
  Denial denial = Denial::kNone;
  for (const Gateway* gateway : list_qualified_gateways(now)) {
    const auto vote = std::ranges::find(gateway->reply.decisions, request_id, &BudgetDecision::id);
    if (vote == gateway->reply.decisions.end()) {
      is_complete = false;
    } else if (vote->denial == Denial::kCapacityUnconfirmed) {
      denial = vote->denial;  // Another gateway may know a definite reason.
    } else if (vote->denial != Denial::kNone) {
      return vote->denial;
    }
  }
  return is_complete || now - grant_time >= kCoordinatorTimeout ? std::optional(denial) : std::nullopt;
}

std::optional<WallTime> EdgeReporter::find_admission_time(Instant now, uint64_t request_id) const {
  for (const Gateway* gateway : list_qualified_gateways(now)) {
    const auto vote = std::ranges::find(gateway->reply.decisions, request_id, &BudgetDecision::id);
    if (vote != gateway->reply.decisions.end() && vote->admission_time) return vote->admission_time;
  }
  return std::nullopt;
}

// All edges choose the first suitable gateway by name, so that one gateway decides about the region's last capacity.
const EdgeReporter::Gateway* EdgeReporter::select_coordinator(Instant now) const {
  if (const std::vector<const Gateway*> qualified = list_qualified_gateways(now); !qualified.empty())
    return qualified.front();
  const auto live = std::ranges::find_if(gateways_, [now](const Gateway& gateway) { return gateway.is_live(now); });
  return live != gateways_.end() ? &*live : nullptr;
}

// Random, because an alert makes all edges report at the same time.
Duration EdgeReporter::draw_interval(Instant now) {
  Duration interval = has_gateway(now) || dormant_interval_ > 0s ? kMaxDormantInterval : kEdgeReportInterval;
  for (const Gateway& gateway : gateways_) interval = std::min(interval, gateway.reply.report_interval);
  return std::max(kEdgeReportInterval, random_.draw_duration(interval / 2, interval));
}

void EdgeReporter::send_report(Instant now, EdgeReport report) {
  report.sequence = ++sequence_;
  for (const Gateway& gateway : gateways_) {
    if (!gateway.is_live(now)) continue;
    report.waiting_priority = std::max(report.waiting_priority, gateway.reply.waiting_priority);
    report.known_edge_count = std::max(report.known_edge_count, gateway.reply.live_edge_count);
  }
  last_report_time_ = now;
  // Vacancies arrive with the replies.
  report.interval = report.waiting_load > DataRate{} ? kEdgeReportInterval : draw_interval(now);
  repeat_time_ = now + kEdgeReportInterval;
  next_report_time_ = now + (report.requests.empty() ? report.interval : kRequestRetransmitInterval);
  const Gateway* coordinator = select_coordinator(now);
  for (Gateway& gateway : gateways_) {
    const auto has_limit = [](const auto& entry) { return entry.second.max_subscriptions > 0; };
    if (gateway.has_unreported_claims) gateway.has_unreported_claims = std::ranges::any_of(gateway.notices, has_limit);
    report.has_unreported_claims = gateway.has_unreported_claims;
    report.is_for_coordinator = &gateway == coordinator;
    host_.send_message(gateway.peer, encode_message(report));
    if (gateway.is_live(now)) send_notices(gateway);
    gateway.unanswered_since = std::min(gateway.unanswered_since, now);
  }
}

void EdgeReporter::send_notices(const Gateway& gateway) {
  std::vector<const ClaimNotice*> notices;
  notices.reserve(gateway.notices.size());
  for (const auto& [subscription, notice] : gateway.notices) notices.push_back(&notice);
  // Oldest first, so that an end precedes the start that replaces it.
  std::ranges::sort(notices, {}, &ClaimNotice::sequence);
  if (notices.size() > kMaxNoticesPerReport) {
    notices.resize(kMaxNoticesPerReport);
    schedule_report(kRequestRetransmitInterval);
  }
  ClaimReport page{sequence_};
  for (const ClaimNotice* notice : notices) {
    page.notices.push_back(*notice);
    if (page.notices.size() < ClaimReport::kMaxNotices && notice != notices.back()) continue;
    host_.send_message(gateway.peer, encode_message(page));
    page.notices.clear();
  }
}

void EdgeReporter::add_notice(ClaimNotice notice) {
  notice.sequence = ++notice_sequence_;
  if (notice.kind == ClaimKind::kStandby) {
    held_claims_.erase(notice.subscription);
  } else {
    (held_claims_[notice.subscription] = notice).origin = ClaimOrigin::kEarlierNotice;
  }
  for (Gateway& gateway : gateways_) {
    if (gateway.notices.size() >= held_claims_.size() + kMaxNoticeCount) gateway.notices = held_claims_;
    ClaimNotice& pending = gateway.notices[notice.subscription];
    const ClaimNotice replaced = std::exchange(pending, notice);
    // A claim that ends before its admission is reported must not pass as an unknown ticket.
    if (replaced.origin == ClaimOrigin::kBudget || notice.origin == ClaimOrigin::kEarlierNotice)
      pending.origin = replaced.origin;
    pending.request_id = std::max(notice.request_id, replaced.request_id);
  }
}

void EdgeReporter::add_void_ticket(Instant now, const VoidTicket& ticket) {
  if (void_tickets_.size() == VoidTicket::kMaxCountPerEdge) void_tickets_.pop_front();
  void_tickets_.emplace_back(now, ticket);
}

void EdgeReporter::expire_void_tickets(Instant now) {
  while (!void_tickets_.empty() && now - void_tickets_.front().first > kTicketLifetime) void_tickets_.pop_front();
}

void EdgeReporter::remove_notices(PeerId peer, const std::vector<uint64_t>& acknowledged_sequences) {
  const auto gateway = std::ranges::find(gateways_, peer, &Gateway::peer);
  if (gateway == gateways_.end()) return;
  std::erase_if(gateway->notices, [&](const auto& entry) {
    return std::ranges::count(acknowledged_sequences, entry.second.sequence) > 0;
  });
  if (gateway->has_unreported_claims) schedule_report(kRequestRetransmitInterval);
}

void EdgeReporter::receive_reply(Instant now, PeerId peer, EdgeReportReply reply) {
  const auto gateway = std::ranges::find(gateways_, peer, &Gateway::peer);
  if (gateway == gateways_.end() || reply.sequence <= gateway->reply.sequence) return;
  // A gateway that is not live gets no notices.
  const bool has_withheld_notices = !gateway->is_live(now) && !gateway->notices.empty();
  if (has_withheld_notices || reply.waiting_priority != gateway->reply.waiting_priority)
    schedule_report(kRequestRetransmitInterval);
  reply.report_interval = std::clamp(reply.report_interval, kEdgeReportInterval, kMaxDormantInterval);
  schedule_report(reply.report_interval);
  gateway->reply = std::move(reply);
  gateway->unanswered_since = kNever;
  const auto needs_edge = [&](const Gateway& other) { return other.is_live(now) && !other.reply.is_dormant; };
  dormant_interval_ = std::ranges::any_of(gateways_, needs_edge) ? 0s : gateway->reply.report_interval;
  const auto is_behind = [&](const Gateway& other) { return other.is_live(now) && other.reply.sequence < sequence_; };
  if (std::ranges::none_of(gateways_, is_behind)) repeat_time_ = kNever;
}

void EdgeReporter::receive_vacancies(Instant now, VacancyReport report) {
  if (report.sequence <= vacancies_.sequence || report.sequence > sequence_) return;
  vacancies_ = std::move(report);
  vacancy_time_ = now;
}

void EdgeReporter::receive_request(Instant now, const ReportRequest& request) {
  // Several gateways ask at about the same time, and one report answers all.
  const bool is_in_transit = request.sequence < sequence_ && now - last_report_time_ < kRequestRetransmitInterval;
  if (!is_in_transit) schedule_report(kRequestRetransmitInterval);
}

std::vector<NodeContact> EdgeReporter::draw_alternatives(Instant now, Random& random) const {
  const size_t offset = random.draw_bits() >> 32;
  for (size_t step = 0; step < gateways_.size(); ++step) {
    const Gateway& gateway = gateways_[(offset + step) % gateways_.size()];
    if (!gateway.is_live(now) || gateway.reply.edges.empty()) continue;
    // Between two replies many subscribers may ask; rotation keeps them from all choosing the same edge.
    std::vector<NodeContact> edges = gateway.reply.edges;
    std::rotate(edges.begin(), edges.begin() + static_cast<ptrdiff_t>(random.draw_index(edges.size())), edges.end());
    return edges;
  }
  return {};
}

std::optional<std::vector<NodeContact>> EdgeReporter::find_vacancies(Instant now, ServiceRank rank,
                                                                     DataRate bitrate) const {
  if (now - vacancy_time_ >= kVacancyLifetime) return std::nullopt;
  std::vector<NodeContact> edges;
  for (const Vacancy& vacancy : vacancies_.edges) {
    const DataRate excess = get_excess_load(vacancy.uplink_rate, vacancy.load, bitrate);
    const auto is_obstacle = [&](const DisplacementStep& step) { return step.rate < excess && step.rank <= rank; };
    if (excess <= vacancy.load && std::ranges::none_of(vacancy.displacement_steps, is_obstacle))
      edges.push_back(vacancy.contact);
  }
  return edges;
}

}  // namespace feedrelay
