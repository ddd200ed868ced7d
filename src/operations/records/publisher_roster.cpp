#include "operations/records/publisher_roster.h"

#include <algorithm>

namespace feedrelay {
namespace {

// An end prevails over another ingest's account of the request before it, which may have taken longer to arrive.
constexpr Duration kEndLead = 250ms;
// Without input, this record is the only sign of a publisher in other regions.
constexpr Duration kIdleCheckpointInterval = 5s;
constexpr std::string_view kInputReason = "has_input";

uint64_t get_series_id(const std::string& feed, uint64_t publisher_id) {
  return mix_bits(mix_bits(publisher_id) + hash_text(feed));
}

}  // namespace

void PublisherRoster::note_record(const Record& record) {
  std::map<uint64_t, Publisher>& publishers = publishers_[record.subject];
  Publisher& publisher = publishers[record.series.id];
  if (record.get_end() <= publisher.heard_time) return;
  publisher = {record.get_end(), record.status == RecordStatus::kAbandoned, record.reason == kInputReason};
  std::erase_if(publishers, [&](const auto& entry) {
    return record.get_end() - entry.second.heard_time > PublisherActivity::kMaxAge;
  });
}

// Every gateway derives the same key, so the latest contact prevails whoever has recorded it. An abandoned record,
// unlike a final one, can be continued.
void PublisherRoster::write_record(const std::string& feed, uint64_t series_id, const Publisher& publisher) {
  const auto index = publisher.heard_time.time_since_epoch() / kMaxSpanDuration;
  Record record = writer_.create_event(EventKind::kPublisherHeard, feed, WallTime{index * kMaxSpanDuration});
  record.series.id = series_id;
  record.index = static_cast<uint32_t>(index);
  record.status = publisher.has_ended ? RecordStatus::kAbandoned : RecordStatus::kOpen;
  record.duration = publisher.heard_time - record.start;
  if (publisher.has_input) record.reason = kInputReason;
  writer_.write_version(record, publisher.has_input ? kMaxCheckpointInterval : kIdleCheckpointInterval);
  note_record(record);
}

void PublisherRoster::record_input(const ClockReading& time, const std::string& feed, const FeedInput& input) {
  const PublisherActivity& activity = input.activity;
  if (!activity.heard_time || time.now - *activity.heard_time >= PublisherActivity::kMaxAge) return;
  const WallTime heard_time = time.to_wall_time(*activity.heard_time);
  const bool has_ended = activity.end_time.has_value();
  const bool has_input =
      std::max(activity.standby_input_time, activity.last_packet_time) > *activity.heard_time - kEncoderTimeout;
  const Publisher publisher{heard_time + (has_ended ? kEndLead : 0s), has_ended, has_input};
  const auto record_publisher = [&](uint64_t series_id, const Publisher& newer) {
    // Ingests repeat their last contact, each time with another transit.
    const Publisher& known = publishers_[feed][series_id];
    if (newer.heard_time > known.heard_time + (newer.has_ended == known.has_ended ? kEndLead : 0s))
      write_record(feed, series_id, newer);
  };
  const uint64_t process_series_id = get_series_id(feed, activity.process_id);
  if (activity.spool_id == 0) return record_publisher(process_series_id, publisher);
  record_publisher(get_series_id(feed, activity.spool_id), publisher);
  // It was heard before its spool had loaded.
  const auto early = publishers_[feed].find(process_series_id);
  if (early != publishers_[feed].end() && !early->second.has_ended)
    record_publisher(process_series_id, {heard_time + kEndLead, true});
}

std::optional<WallTime> PublisherRoster::find_last_end(const std::string& feed, WallTime since) const {
  const auto publishers = publishers_.find(feed);
  if (publishers == publishers_.end()) return std::nullopt;
  std::optional<WallTime> last_end;
  for (const auto& [id, publisher] : publishers->second) {
    if (publisher.heard_time <= since) continue;
    if (!publisher.has_ended) return std::nullopt;
    last_end = std::max(last_end.value_or(WallTime{}), publisher.heard_time - kEndLead);
  }
  return last_end;
}

std::optional<WallTime> PublisherRoster::find_lost_publisher(const std::string& feed, WallTime now) const {
  const auto publishers = publishers_.find(feed);
  if (publishers == publishers_.end()) return std::nullopt;
  for (const auto& [id, publisher] : publishers->second) {
    const Duration silence = now - publisher.heard_time;
    if (publisher.has_input && !publisher.has_ended && kNodeTimeout < silence && silence < kMaxSilence)
      return publisher.heard_time;
  }
  return std::nullopt;
}

}  // namespace feedrelay
