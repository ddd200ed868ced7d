#include "roles/srt_server/srt_edge_monitor.h"

#include "core/base/random.h"
#include "core/wire/appended_fields.h"
#include "core/wire/block_cipher.h"

namespace feedrelay {
namespace {

constexpr size_t kQueryBytes = 64;
constexpr Duration kReplyTimeout = 5 * SrtEdgeMonitor::kQueryInterval;
// An inquiry that is not repeated for this long is deleted.
constexpr Duration kInquiryLifetime = 5s;
// A receiver that was disconnected counts in the other edge's replies within this time.
constexpr Duration kReservationTime = 3s;

struct EdgeQuery {
  static constexpr uint8_t kType = 1;
  Block nonce{};
  uint64_t output_id = 0;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(nonce, output_id);
  }
};

struct EdgeReply {
  static constexpr uint8_t kType = 2;
  EdgeQuery query;
  bool has_gateway = false;
  std::optional<SrtOutputState> output;
  DataRate spare_rate;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(query, has_gateway, output);
    visit_appended(visit, spare_rate);
  }
};

}  // namespace

void SrtEdgeMonitor::set_has_gateway(Instant now, bool has_gateway) {
  const std::lock_guard lock(mutex_);
  isolation_start_ = has_gateway ? kNever : std::min(isolation_start_, now);
}

bool SrtEdgeMonitor::is_isolated() {
  const std::lock_guard lock(mutex_);
  return isolation_start_ != kNever;
}

void SrtEdgeMonitor::set_spare_rate(DataRate spare_rate) {
  const std::lock_guard lock(mutex_);
  spare_rate_ = spare_rate;
}

void SrtEdgeMonitor::set_output_state(uint64_t output_id, std::optional<SrtOutputState> state) {
  const std::lock_guard lock(mutex_);
  if (state) {
    outputs_[output_id] = *state;
  } else {
    outputs_.erase(output_id);
  }
}

std::vector<SrtOutputState> SrtEdgeMonitor::query_output(Instant now, Network& network,
                                                         const SocketAddress& local_address,
                                                         std::span<const SocketAddress> edges, uint64_t output_id) {
  const std::lock_guard lock(mutex_);
  std::vector<SrtOutputState> states;
  for (const SocketAddress& edge : edges) {
    const Inquiry& inquiry = send_query(now, network, {local_address, edge}, output_id);
    if (inquiry.output && now - inquiry.reply_time < kReplyTimeout) states.push_back(*inquiry.output);
  }
  return states;
}

bool SrtEdgeMonitor::has_better_edge(Instant now, Network& network, const SocketAddress& local_address,
                                     std::span<const SocketAddress> edges) {
  const std::lock_guard lock(mutex_);
  if (isolation_start_ == kNever) return false;
  bool has_better = false;
  for (const SocketAddress& edge : edges) {
    const Inquiry& inquiry = send_query(now, network, {local_address, edge}, 0);
    has_better |= now - std::max({isolation_start_, inquiry.start_time, inquiry.isolation_time}) >= kIsolationTimeout;
  }
  return has_better;
}

bool SrtEdgeMonitor::reserve_other_edge(Instant now, Network& network, const SocketAddress& local_address,
                                        std::span<const SocketAddress> edges, DataRate bitrate) {
  const std::lock_guard lock(mutex_);
  if (spare_rate_ >= bitrate) return false;
  for (const SocketAddress& edge : edges) {
    Inquiry& inquiry = send_query(now, network, {local_address, edge}, 0);
    if (now >= inquiry.reservation_end) inquiry.reserved_rate = {};
    if (now - inquiry.reply_time >= kReplyTimeout || inquiry.spare_rate < inquiry.reserved_rate + bitrate) continue;
    inquiry.reserved_rate += bitrate;
    inquiry.reservation_end = now + kReservationTime;
    return true;
  }
  return false;
}

void SrtEdgeMonitor::receive_message(Instant now, Network& network, const Route& route, Bytes message) {
  const std::lock_guard lock(mutex_);
  if (const std::optional<EdgeQuery> query = decode_message<EdgeQuery>(message);
      query && message.size() >= kQueryBytes) {
    EdgeReply reply{*query, isolation_start_ == kNever, std::nullopt, spare_rate_};
    if (const auto output = outputs_.find(query->output_id); output != outputs_.end()) reply.output = output->second;
    const Buffer body = encode_message(reply);
    SrtPacket{.type_word = kMessageType, .body = body}.send(network, route);
  } else if (const std::optional<EdgeReply> reply = decode_message<EdgeReply>(message)) {
    // Behind NAT, the reply's source need not be the query's destination.
    for (auto entry = inquiries_.lower_bound({reply->query.output_id, {}});
         entry != inquiries_.end() && entry->first.first == reply->query.output_id; ++entry) {
      Inquiry& inquiry = entry->second;
      if (!is_equal_block(inquiry.nonce, reply->query.nonce.data())) continue;
      inquiry.reply_time = now;
      inquiry.output = reply->output;
      inquiry.spare_rate = reply->spare_rate;
      if (!reply->has_gateway) inquiry.isolation_time = now;
    }
  }
}

SrtEdgeMonitor::Inquiry& SrtEdgeMonitor::send_query(Instant now, Network& network, const Route& route,
                                                    uint64_t output_id) {
  if (now >= expiry_time_) {
    expiry_time_ = now + kInquiryLifetime;
    std::erase_if(inquiries_, [&](const auto& entry) { return now - entry.second.query_time > kInquiryLifetime; });
  }
  const auto [entry, is_new] = inquiries_.try_emplace({output_id, route.remote});
  Inquiry& inquiry = entry->second;
  if (is_new) inquiry.nonce = generate_secret_block();
  if (now - inquiry.query_time < kQueryInterval) return inquiry;
  // After a pause, the lack of replies proves nothing.
  if (now - inquiry.query_time > kIsolationTimeout / 2) inquiry.start_time = now;
  inquiry.query_time = now;
  Buffer body = encode_message(EdgeQuery{inquiry.nonce, output_id});
  body.resize(kQueryBytes);
  SrtPacket{.type_word = kMessageType, .body = body}.send(network, route);
  return inquiry;
}

}  // namespace feedrelay
