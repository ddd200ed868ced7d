#include "media/rist/rist_run_tracker.h"

#include <algorithm>

#include "core/base/random.h"
#include "media/rist/rist_tunnel.h"
#include "media/rtp/rtp_reorder_buffer.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxFlowCount = 16;
constexpr size_t kMaxRouteCount = 8;
// A sender repeats its RTCP every 100 ms.
constexpr Duration kIdleTimeout = 2s;

// The steps are between two packets of one route, which may reorder and lose some.
bool is_continuous(int16_t sequence_step, RtpRunHistory::Ticks timestamp_step) {
  if (sequence_step > 0 && sequence_step <= RtpRunHistory::kMaxContinuousStep) return true;
  if (timestamp_step < -RtpRunHistory::kMaxTimestampJitter) return false;
  return sequence_step > 0 ? sequence_step <= kMaxRtpDropout && timestamp_step <= RtpRunHistory::kMaxSkew
                           : sequence_step >= -kMaxRtpMisorder && timestamp_step <= 0s;
}

}  // namespace

RistRunId RistRunTracker::add_packet(Instant now, const Route& route, Bytes packet) {
  const uint32_t flow_id = read_rist_flow_id(packet);
  Flow& flow = open_flow(now, flow_id);
  const auto position = flow.routes.find(route);
  const bool is_known = position != flow.routes.end();
  std::shared_ptr<Run> run = is_known ? position->second.run : flow.newest_run;
  if (!is_first_transmission(packet)) return {flow_id, run->tag};

  const uint16_t sequence = read_rist_sequence(packet);
  const uint32_t timestamp = read_rist_timestamp(packet);
  const RtpRunHistory::Ticks timestamp_step(is_known ? static_cast<int32_t>(timestamp - position->second.timestamp)
                                                     : 0);
  const auto sequence_step = static_cast<int16_t>(is_known ? sequence - position->second.sequence : 0);
  const auto add_to_run = [&](Run& target) {
    return !target.history.is_premature(now, sequence, timestamp) &&
           target.history.add_packet(sequence, timestamp, packet.subspan(kMinRistPacketBytes));
  };
  if (is_known && is_continuous(sequence_step, timestamp_step)) {
    run->history.add_packet(sequence, timestamp, packet.subspan(kMinRistPacketBytes));
  } else if (add_to_run(*flow.newest_run)) {
    run = flow.newest_run;
  } else if (run == flow.newest_run || !add_to_run(*run)) {
    run = flow.newest_run = std::make_shared<Run>();
    run->tag = static_cast<uint32_t>(Random::draw_system_seed()) | 1;
    add_to_run(*run);
  }
  run->history.note_arrival(now);
  if (!is_known && flow.routes.size() == kMaxRouteCount)
    flow.routes.erase(std::ranges::min_element(flow.routes, {}, [](const auto& entry) { return entry.second.time; }));
  flow.routes[route] = {run, now, sequence, timestamp};
  return {flow_id, run->tag};
}

// Stray datagrams displace no flow that is live.
RistRunTracker::Flow& RistRunTracker::open_flow(Instant now, uint32_t flow_id) {
  if (!flows_.contains(flow_id) && flows_.size() == kMaxFlowCount) {
    flows_.erase(std::ranges::min_element(flows_, {}, [&](const auto& entry) {
      return entry.second.packet_time + kIdleTimeout < now ? 0 : entry.second.packet_count;
    }));
  }
  Flow& flow = flows_[flow_id];
  flow.packet_time = now;
  ++flow.packet_count;
  return flow;
}

}  // namespace feedrelay
