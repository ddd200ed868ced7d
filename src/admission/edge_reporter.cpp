#include "admission/edge_reporter.h"

#include <algorithm>

namespace feedrelay {
namespace {

constexpr Duration kRequestRetransmitInterval = 30ms;
// A coordinator that leaves reports unanswered for this long is replaced by the next gateway.
constexpr Duration kCoordinatorTimeout = 100ms;
// A gateway that has just started, or is cut off from some edges, knows too little of the load to coordinate.
constexpr double kMinKnownEdgeFraction = 0.9;
// Bounds the burst of a report, and the memory of an edge without a gateway.
constexpr size_t kMaxNoticesPerReport = 8 * ClaimReport::kMaxNotices;
constexpr size_t kMaxNoticeCount = 65'536;

// Splits `counts` into pages that together cover every key.
std::vector<Buffer> encode_holder_reports(uint64_t sequence, const std::map<HolderKey, uint32_t>& counts) {
  std::vector<Buffer> messages;
  HolderReport page{sequence};
  for (const auto& [holder, count] : counts) {
    if (page.counts.size() == HolderReport::kMaxCounts) {
      page.last = holder - 1;
      messages.push_back(encode_message(page));
      page = {sequence, holder};
    }
    page.counts.push_back({holder, count});
  }
  page.last = std::numeric_limits<HolderKey>::max();
  messages.push_back(encode_message(page));
  return messages;
}

}  // namespace

void EdgeReporter::add_gateway(PeerId peer, const std::string& name) {
  gateways_.insert(std::ranges::lower_bound(gateways_, name, {}, &Gateway::name), Gateway{peer, name});
  schedule_report(0s);
}

void EdgeReporter::remove_gateway(PeerId peer) {
  std::erase_if(gateways_, [peer](const Gateway& gateway) { return gateway.peer == peer; });
}

bool EdgeReporter::is_gateway(PeerId peer) const { return std::ranges::count(gateways_, peer, &Gateway::peer) > 0; }

bool EdgeReporter::has_gateway(Instant now) const {
  return std::ranges::any_of(gateways_, [now](const Gateway& gateway) { return gateway.is_live(now); });
}

bool EdgeReporter::has_region_room(Instant now) const {
  return std::ranges::any_of(gateways_,
                             [now](const Gateway& gateway) { return gateway.is_live(now) && gateway.reply.has_room; });
}

void EdgeReporter::schedule_report(Duration delay) {
  next_report_time_ = std::min(next_report_time_, last_report_time_ + delay);
}

// All edges choose the first suitable gateway by name, so that one gateway decides about the region's last capacity.
const EdgeReporter::Gateway* EdgeReporter::select_coordinator(Instant now) const {
  const auto is_responsive = [now](const Gateway& gateway) {
    return gateway.is_live(now) && now - gateway.unanswered_since < kCoordinatorTimeout;
  };
  uint32_t most_edges = 0;
  for (const Gateway& gateway : gateways_) {
    if (is_responsive(gateway)) most_edges = std::max(most_edges, gateway.reply.live_edge_count);
  }
  for (const Gateway& gateway : gateways_) {
    if (is_responsive(gateway) && gateway.reply.live_edge_count >= most_edges * kMinKnownEdgeFraction) return &gateway;
  }
  const auto live = std::ranges::find_if(gateways_, [now](const Gateway& gateway) { return gateway.is_live(now); });
  return live != gateways_.end() ? &*live : nullptr;
}

// Random, because an alert makes all edges report at the same time.
Duration EdgeReporter::draw_interval(Instant now) {
  Duration interval = has_gateway(now) ? kMaxEdgeReportInterval : kEdgeReportInterval;
  for (const Gateway& gateway : gateways_) interval = std::min(interval, gateway.reply.report_interval);
  return std::max(kEdgeReportInterval, random_.draw_duration(interval / 2, interval));
}

void EdgeReporter::send_report(Instant now, EdgeReport report, const std::map<HolderKey, uint32_t>& holder_counts) {
  report.sequence = ++sequence_;
  for (const Gateway& gateway : gateways_) {
    if (gateway.is_live(now))
      report.waiting_priority = std::max(report.waiting_priority, gateway.reply.waiting_priority);
  }
  last_report_time_ = now;
  report.interval = draw_interval(now);
  repeat_time_ = now + kEdgeReportInterval;
  next_report_time_ = now + (report.requests.empty() ? report.interval : kRequestRetransmitInterval);
  has_reported_holders_ |= !holder_counts.empty() || std::ranges::any_of(report.requests, [](const auto& request) {
    return request.max_subscriptions > 0;
  });
  const std::vector<Buffer> pages =
      has_reported_holders_ ? encode_holder_reports(sequence_, holder_counts) : std::vector<Buffer>{};
  const Buffer coordinator_message = encode_message(report);
  report.requests.clear();
  const Buffer message = encode_message(report);
  const Gateway* coordinator = select_coordinator(now);
  for (Gateway& gateway : gateways_) {
    host_.send_message(gateway.peer, &gateway == coordinator ? coordinator_message : message);
    for (const Buffer& page : pages) host_.send_message(gateway.peer, page);
    gateway.unanswered_since = std::min(gateway.unanswered_since, now);
  }
  if (coordinator != nullptr) send_notices(coordinator->peer);
}

void EdgeReporter::send_notices(PeerId coordinator) {
  std::vector<const ClaimNotice*> notices;
  notices.reserve(notices_.size());
  for (const auto& [subscription, notice] : notices_) notices.push_back(&notice);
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
    host_.send_message(coordinator, encode_message(page));
    page.notices.clear();
  }
}

void EdgeReporter::add_notice(ClaimNotice notice) {
  if (notices_.size() >= kMaxNoticeCount) notices_.clear();
  ClaimNotice& pending = notices_[notice.subscription];
  // A claim that ends before its admission is reported must not pass as an unknown ticket.
  if (pending.origin == ClaimOrigin::kBudget || notice.origin == ClaimOrigin::kEarlierNotice)
    notice.origin = pending.origin;
  notice.sequence = ++notice_sequence_;
  pending = notice;
}

void EdgeReporter::remove_notices(const std::vector<uint64_t>& acknowledged_sequences) {
  std::erase_if(notices_, [&](const auto& entry) {
    return std::ranges::count(acknowledged_sequences, entry.second.sequence) > 0;
  });
}

void EdgeReporter::receive_reply(Instant now, PeerId peer, EdgeReportReply reply) {
  const auto gateway = std::ranges::find(gateways_, peer, &Gateway::peer);
  if (gateway == gateways_.end() || reply.sequence <= gateway->reply.sequence) return;
  if (reply.waiting_priority != gateway->reply.waiting_priority) schedule_report(kRequestRetransmitInterval);
  reply.report_interval = std::clamp(reply.report_interval, kEdgeReportInterval, kMaxEdgeReportInterval);
  schedule_report(reply.report_interval);
  gateway->reply = std::move(reply);
  gateway->unanswered_since = kNever;
  const auto is_behind = [&](const Gateway& other) { return other.is_live(now) && other.reply.sequence < sequence_; };
  if (std::ranges::none_of(gateways_, is_behind)) repeat_time_ = kNever;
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

}  // namespace feedrelay
