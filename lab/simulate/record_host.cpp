#include "lab/simulate/record_host.h"

#include <spdlog/spdlog.h>

#include "lab/simulate/shard.h"
#include "operations/records/event_index.h"

namespace feedrelay::lab {
namespace {

// The source of the records that were read from the disk. No ledger has this ID.
constexpr uint64_t kDiskSource = 1;

}  // namespace

void RecordHost::start(Relay& relay, std::span<Socket* const> sockets, const Environment& environment) {
  relay_ = &relay;
  sockets_.assign(sockets.begin(), sockets.end());
  environment_ = environment;
  is_review_pending_ = false;
  stored_change_ = logged_change_ = 0;
  keeper_.emplace(machine_.get_name(), config_, mix_bits(environment.seed), environment.start_time,
                  [this](const std::string& peer, Buffer message) {
                    sockets_[0]->post_task([this, peer, message = std::move(message)](Instant /*now*/) {
                      relay_->send_telemetry(peer, message);
                    });
                  });
  restore_records(environment.start_wall_time);
  relay.set_telemetry_handler([this](Instant now, const std::string& peer, Bytes message) {
    if (keeper_ && message.front() >= kFirstDeliveryMessageType)
      keeper_->receive_message(read_clocks(now), peer, message);
  });
  schedule_review(sockets_[0]);
}

RecordKeeper* RecordHost::find_answering_keeper() {
  const bool has_records = role_ == Role::kGateway || role_ == Role::kArchive;
  return keeper_ && has_records && !machine_.is_paused() ? &*keeper_ : nullptr;
}

void RecordHost::restore_records(WallTime now) {
  if (!retention_start_) retention_start_ = now;
  if (role_ == Role::kGateway) keeper_->restore_spool(stored_records_, *retention_start_, now);
  if (role_ != Role::kArchive) return;
  for (const Record& record : stored_records_) keeper_->get_ledger().merge(record, kDiskSource);
}

// Every start opens new sockets, so the first one identifies the instance.
void RecordHost::schedule_review(const Socket* instance) {
  machine_.get_shard().get_time().schedule_task(machine_.get_now() + RecordKeeper::kReviewInterval, [=, this] {
    if (!keeper_ || sockets_[0] != instance) return;
    if (!std::exchange(is_review_pending_, true)) sockets_[0]->post_task([this](Instant now) { review_records(now); });
    schedule_review(instance);
  });
}

void RecordHost::review_records(Instant now) {
  is_review_pending_ = false;
  NodeStatus status = relay_->get_status(now, 0);
  for (size_t index = 1; index < sockets_.size(); ++index) {
    const NodeStatus part = relay_->get_status(now, index);
    status.feeds.insert(status.feeds.end(), part.feeds.begin(), part.feeds.end());
    status.links.insert(status.links.end(), part.links.begin(), part.links.end());
  }
  keeper_->review_supply(now, {status, now});
  keeper_->review(read_clocks(now), status.publishers, false, status.links);
  store_records();
  if (spdlog::should_log(spdlog::level::debug)) log_changes();
}

// States and statuses are the numbers of docs/formats/records.md.
void RecordHost::log_changes() {
  const Ledger& ledger = keeper_->get_ledger();
  ledger.visit_changes(logged_change_, Ledger::kNoSource, [](uint64_t /*change*/, const Record& record) {
    spdlog::debug(
        "lab: record {} {} #{} of {}: status {}, state {}, from {:.4f} s to {:.4f} s, {} released, {} missed{}",
        record.is_event() ? get_event_name(record.event) : record.series.client, record.subject, record.index,
        record.node, static_cast<int>(record.status), static_cast<int>(record.state),
        to_seconds(record.start - kScenarioWallTime), to_seconds(record.get_end() - kScenarioWallTime),
        record.released_packets, record.gap_packets, record.is_confirmed ? ", confirmed" : "");
    return true;
  });
  logged_change_ = ledger.get_last_change();
}

void RecordHost::store_records() {
  if (role_ == Role::kGateway)
    std::ranges::move(keeper_->get_archive_contact().take_unarchived_records(), std::back_inserter(stored_records_));
  if (role_ != Role::kArchive) return;
  const Ledger& ledger = keeper_->get_ledger();
  ledger.visit_changes(stored_change_, kDiskSource, [this](uint64_t /*change*/, const Record& record) {
    stored_records_.push_back(record);
    return true;
  });
  stored_change_ = ledger.get_last_change();
}

}  // namespace feedrelay::lab
