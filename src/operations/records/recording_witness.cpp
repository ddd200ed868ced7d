#include "operations/records/recording_witness.h"

#include <algorithm>

namespace feedrelay {
namespace {

// Of each role.
constexpr size_t kWitnessCount = 3;
// These fit a datagram.
constexpr size_t kMaxPeriodCount = 32;
// A period ends this long ago, so that a gateway with a working disk has spooled all of it.
constexpr Duration kSpoolTime = 2s;

}  // namespace

void RecordingWitness::receive_periods(Instant now, const NodeConfig& sender, const UnarchivedPeriods& message,
                                       const ArchiveContact& contact) {
  if (self_.role == Role::kGateway && sender.role != Role::kGateway) {
    bool has_changed = false;
    for (const UnarchivedPeriod& period : message.entries) has_changed |= record_period(period);
    if (!has_changed && contact.is_settled())
      send_(sender.name, encode_message(UnarchivedPeriods{message.entries, true}));
  } else if (self_.role != Role::kGateway && sender.role == Role::kGateway) {
    for (const UnarchivedPeriod& period : message.entries) {
      std::erase_if(heard_periods_, [&](const HeardPeriod& heard) { return heard.period.id == period.id; });
      if (!message.are_archived) remember_period(now, period);
    }
  }
}

// Every gateway derives the same keys. Returns true if the ledger has changed.
bool RecordingWitness::record_period(const UnarchivedPeriod& period) {
  if (period.start < WallTime{} || period.end <= period.start || period.end >= RecordQuery{}.to) return false;
  bool has_changed = false;
  for (WallTime start = period.start; start < std::min(period.end, period.start + kMaxRecordDuration);
       start += kMaxSpanDuration) {
    has_changed |= ledger_.merge({.series = {"", period.id},
                                  .index = static_cast<uint32_t>((start - period.start) / kMaxSpanDuration),
                                  .status = RecordStatus::kAbandoned,
                                  .event = EventKind::kRecordingWitnessed,
                                  .subject = self_.region,
                                  .region = self_.region,
                                  .node = self_.name,
                                  .start = start,
                                  .duration = std::min<Duration>(period.end - start, kMaxSpanDuration)});
  }
  return has_changed;
}

void RecordingWitness::remember_period(Instant now, const UnarchivedPeriod& period) {
  if (heard_periods_.size() == kMaxPeriodCount) heard_periods_.erase(heard_periods_.begin());
  heard_periods_.push_back({period, now});
}

void RecordingWitness::review(const ClockReading& time, const NetworkConfig& config, bool is_leader,
                              const ArchiveContact& contact) {
  leadership_start_ = is_leader ? std::optional(leadership_start_.value_or(time.wall_time)) : std::nullopt;
  if (!leadership_start_ || !contact.is_lost()) {
    own_period_.reset();
  } else if (!own_period_) {
    contact_loss_time_ = time.now;
    const WallTime contact_time = time.wall_time - ArchiveContact::kTimeout - kRegionCheckpointInterval;
    own_period_ = {random_.draw_bits(), std::max(*leadership_start_, contact_time), {}};
  }
  if (time.now - send_time_ < kHeartbeatInterval) return;
  send_time_ = time.now;
  send_ended_periods(time.now, config);
  if (!own_period_ || time.now - contact_loss_time_ < kSpoolTime) return;
  own_period_->end = time.wall_time - kSpoolTime;
  send_own_period(config);
}

void RecordingWitness::send_own_period(const NetworkConfig& config) const {
  const Buffer message = encode_message(UnarchivedPeriods{{own_period_.value()}});
  std::map<Role, size_t> counts;
  for (const NodeConfig& node : config.nodes) {
    if (node.region == self_.region && (node.role == Role::kEdge || node.role == Role::kIngest) &&
        counts[node.role]++ < kWitnessCount)
      send_(node.name, message);
  }
}

void RecordingWitness::send_ended_periods(Instant now, const NetworkConfig& config) const {
  UnarchivedPeriods message;
  for (const HeardPeriod& heard : heard_periods_) {
    if (now - heard.heard_time > kShortNodeTimeout) message.entries.push_back(heard.period);
  }
  if (message.entries.empty()) return;
  for (const NodeConfig& node : config.nodes) {
    if (node.region == self_.region && node.role == Role::kGateway) send_(node.name, encode_message(message));
  }
}

}  // namespace feedrelay
