#include "app/daemon/record_service.h"

#include <malloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "core/security/revocation_list.h"
#include "operations/monitoring/delivery_report.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

// A worker that is busier has a backlog of its own.
constexpr double kMaxBusyFraction = 0.95;
constexpr Duration kWriteInterval = 1s;
// The source of the records that were read from the disk. No ledger has this ID.
constexpr uint64_t kDiskSource = 1;
// Records that are copied while the mutex is held.
constexpr size_t kRecordsPerPart = 4096;
constexpr size_t kMinBacklogCount = 4096;
// Further ones are dropped while the disk is slow, and are requested again.
constexpr size_t kMaxEnvelopeCount = 1024;
// The last activity of a reachable region is at most this old, also across a change of its leader.
constexpr Duration kMaxActivityAge = 2 * kNodeTimeout + 2 * kRegionCheckpointInterval;
// After a shorter time without a gateway, such as its restart, the records come from that gateway.
constexpr Duration kMinCopiedOutage = 1min;
// A query waits this long for an archive that is reading its newest files after its start.
constexpr Duration kLoadTimeout = 5s;
// After its start, an archive reaches a running gateway within this time.
constexpr Duration kConnectionTime = 2s;
constexpr Duration kPollInterval = 50ms;
// A span is spooled before its acknowledgement lets the subscriber forget it.
constexpr Duration kSpoolWriteInterval = 500ms;
// A request reaches every subscriber, and its closed span returns, within this time. Later ones stay provisional.
constexpr Duration kSplitTimeout = 8s;
// Gateways date a span differently, and have agreed on the earliest date after this time.
constexpr Duration kSpanAgreementTime = 1500ms;

std::string describe_pending_copy(const std::string& source) {
  return "delivery records have yet to be copied from " + source;
}

// A backlog takes several times the memory of its records in the ledger, which the allocator would keep.
void release_records(std::vector<Record>& records) {
  const bool is_backlog = std::exchange(records, {}).size() > kMinBacklogCount;
  if (is_backlog) malloc_trim(0);
}

ClockReading read_clocks() {
  const ClockPair clocks = read_clock_pair();
  return {clocks.monotonic_time, clocks.wall_time};
}

}  // namespace

RecordService::RecordService(const std::string& node_name, std::shared_ptr<const NetworkConfig> config, SendToNode send)
    : node_name_(node_name),
      role_(config->find_node(node_name)->role),
      send_(send),
      config_(std::move(config)),
      keeper_(node_name, config_, Random::draw_system_seed(), read_monotonic_clock(), std::move(send)),
      start_time_(read_wall_clock()) {}

void RecordService::start(EventLoop& control_loop, NodeMonitor& monitor, const std::filesystem::path& directory,
                          const std::filesystem::path& spool_directory, const Credentials& credentials) {
  const auto review = [this, &monitor](Instant now) {
    const NodeSample sample = monitor.get_sample();
    const bool has_stalled_feeds =
        std::ranges::any_of(sample.feed_flows, [](const auto& entry) { return !entry.second.is_flowing; });
    const std::lock_guard lock(mutex_);
    keeper_.review_supply(now,
                          {sample.status, sample.time, std::ranges::max(sample.busy_fractions) > kMaxBusyFraction});
    keeper_.review(read_clocks(), sample.status.publishers, has_stalled_feeds, sample.status.links);
    if (role_ == Role::kArchive) review_synchronization(read_clocks());
    monitor.set_off_air_feeds(keeper_.find_off_air_feeds(now));
    return now + RecordKeeper::kReviewInterval;
  };
  {
    const std::lock_guard lock(mutex_);
    keeper_.set_loading(!directory.empty());
    keeper_.set_revocation_check([credentials](Identity& identity) {
      credentials.get_revocations().apply_amendment(identity);
      return credentials.get_revocations().is_denied(identity);
    });
  }
  if (role_ == Role::kGateway) {
    RecordSpool spool(spool_directory);
    restore_spool(spool);
    writer_ = std::jthread(
        [this, spool = std::move(spool)](const std::stop_token& stop) mutable { run_spool_writer(stop, spool); });
  }
  review_timer_.emplace(control_loop, review, kLongAgo);
  if (directory.empty()) return;
  files_.emplace(directory);
  writer_ = std::jthread([this](const std::stop_token& stop) { run_writer(stop); });
}

void RecordService::set_config(std::shared_ptr<const NetworkConfig> config) {
  const std::lock_guard lock(mutex_);
  config_ = std::move(config);
  keeper_.set_config(config_);
}

void RecordService::cancel_waits() {
  const std::lock_guard lock(mutex_);
  are_waits_cancelled_ = true;
  coverage_wakeup_.notify_all();
}

void RecordService::receive_message(const std::string& peer, Bytes message) {
  if (auto envelope = decode_message<ArchiveEnvelope>(message)) return route_envelope(peer, std::move(*envelope));
  const std::lock_guard lock(mutex_);
  keeper_.receive_message(read_clocks(), peer, message);
}

void RecordService::route_envelope(const std::string& sender, ArchiveEnvelope envelope) {
  const std::lock_guard lock(mutex_);
  const NodeConfig* next_hop = find_next_hop(*config_, envelope, sender, node_name_);
  if (next_hop == nullptr) return;
  if (next_hop->name != node_name_) {
    send_(next_hop->name, encode_message(envelope));
  } else if (envelopes_.size() < kMaxEnvelopeCount) {
    envelopes_.push_back(std::move(envelope));
    wakeup_.notify_one();
  }
}

// The caller holds the mutex. The wall clock also measures a suspension of the host.
void RecordService::review_synchronization(const ClockReading& time) {
  if (time.wall_time - synchronized_time_ > kMinCopiedOutage && !is_serving_backup_) {
    outage_start_ = outage_start_.value_or(synchronized_time_);
    resume_time_ = time.wall_time;
  }
  if (time.now - keeper_.get_synchronized_time() <= kHeartbeatInterval) synchronized_time_ = time.wall_time;
}

// The caller holds the mutex. The ledger is up to a second ahead of the files.
std::map<std::string, WallTime> RecordService::get_covered_times(WallTime now) {
  CoverageTracker tracker = stored_coverage_;
  tracker.add_records(keeper_.get_ledger().select_events(files_ ? now - kMaxActivityAge : WallTime{}), now);
  return tracker.get_covered_times(*config_);
}

// The caller holds the mutex. True while a region that is in contact has yet to send records of the period.
bool RecordService::awaits_records(const RecordQuery& query, WallTime now) {
  if (files_ && keeper_.get_synchronized_time() == kLongAgo) return now - start_time_ < kConnectionTime;
  std::set<std::string> active_regions;
  for (const auto& [region, time] : get_covered_times(now)) {
    if (now - std::max(time, start_time_) > kMaxActivityAge) continue;
    if (time < query.to) return true;
    active_regions.insert(region);
  }
  return std::ranges::any_of(keeper_.get_ledger().get_current_records(), [&](const auto& entry) {
    const Record& record = *entry.second;
    return record.get_end() < query.to && is_running(record, now) && active_regions.contains(record.region) &&
           query.matches(record);
  });
}

void RecordService::wait_for_splits(const RecordQuery& query, std::unique_lock<std::mutex>& lock) {
  const auto has_no_growing_span = [&] {
    const SplitSelector selector(keeper_.get_ledger(), query.to);
    return std::ranges::none_of(keeper_.get_ledger().get_current_records(), [&](const auto& entry) {
      return selector.needs_split(*entry.second) && is_running(*entry.second, read_wall_clock()) &&
             query.matches(*entry.second);
    });
  };
  const std::map<std::string, WallTime> covered_times = get_covered_times(read_wall_clock());
  // The leader of the venue's region decides whether the time off air is final.
  const auto has_no_undecided_break = [&] {
    for (const auto& [key, record] : keeper_.get_ledger().get_current_events(EventKind::kOffAir)) {
      const auto covered = covered_times.find(record->region);
      if ((query.feed.empty() || query.feed == record->subject) && WallTime{} < record->get_decided_time() &&
          record->get_decided_time() < query.to && covered != covered_times.end() &&
          read_wall_clock() - covered->second <= kMaxActivityAge) {
        return false;
      }
    }
    return true;
  };
  const bool needs_split = !has_no_growing_span();
  if (!needs_split && has_no_undecided_break()) return;
  keeper_.request_split(query.to, read_wall_clock());
  const Instant deadline = read_monotonic_clock() + kSplitTimeout;
  while (read_monotonic_clock() < deadline && !(has_no_undecided_break() && has_no_growing_span())) {
    if (are_waits_cancelled_) return;
    coverage_wakeup_.wait_for(lock, kPollInterval);
  }
  if (needs_split) coverage_wakeup_.wait_for(lock, kSpanAgreementTime, [] { return false; });
}

// A period that has just ended is complete only once its last records have come from all regions.
void RecordService::wait_for_records(const RecordQuery& query) {
  std::unique_lock lock(mutex_);
  const bool has_archive = std::ranges::count(config_->nodes, Role::kArchive, &NodeConfig::role) > 0;
  if (query.to > read_wall_clock() + kMaxActivityAge || (has_archive && !files_)) return;
  if (awaits_records(query, read_wall_clock()))
    keeper_.request_checkpoint(std::max(query.to, read_wall_clock() - kMaxActivityAge), read_wall_clock());
  const Instant deadline = read_monotonic_clock() + CheckpointPublisher::kMaxRequestAge;
  while (!are_waits_cancelled_ && read_monotonic_clock() < deadline && awaits_records(query, read_wall_clock()))
    coverage_wakeup_.wait_for(lock, kPollInterval);
  if (query.needs_final_totals && !is_serving_backup_) wait_for_splits(query, lock);
}

// Call it before the records are read.
RecordCoverage RecordService::find_coverage(const RecordQuery& query) {
  std::unique_lock lock(mutex_);
  if (files_ && !coverage_wakeup_.wait_for(lock, kLoadTimeout, [this] { return is_coverage_known_; }))
    return {{}, {}, "its disk"};
  keeper_.get_interruption_recorder().record_interruptions();
  RecordCoverage coverage;
  for (const auto& [region, time] : get_covered_times(read_wall_clock()))
    coverage.received_time = std::min(coverage.received_time, time);
  if (!pending_source_.empty() && query.from < resume_time_ &&
      format_record_file_name(query.to) >= first_pending_name_) {
    coverage.pending_source = pending_source_;
    coverage.copied_time = parse_record_file_name(first_pending_name_).value_or(WallTime{});
  }
  return coverage;
}

// The recent records go into the ledger, from which gateways that have restarted get them.
void RecordService::load_records() {
  Ledger ledger;
  RecordReader reader = files_->create_reader({read_wall_clock() - RecordKeeper::kMaxRecordAge});
  merge_records(reader, ledger);
  if (reader.get_error()) record_read_error(reader);
  std::vector<Record> stored = ledger.select_records({});
  ledger = {};
  std::ranges::sort(stored, {}, &Record::get_end);
  const std::lock_guard lock(mutex_);
  for (const Record& record : stored) keeper_.get_ledger().merge(record, kDiskSource);
  keeper_.set_loading(false);
}

void RecordService::record_read_error(const RecordReader& reader) {
  const Error& error = *reader.get_error();
  const std::lock_guard lock(mutex_);
  if (!reader.get_damaged_file_name().empty()) damaged_file_name_ = reader.get_damaged_file_name();
  if (std::exchange(read_error_, error.message) != error.message)
    spdlog::error("delivery records are incomplete: {}", error.message);
}

void RecordService::restore_spool(RecordSpool& spool) {
  const RecordSpool::Contents contents = spool.load_records(start_time_);
  if (contents.error) spdlog::error("the spool of delivery records is incomplete: {}", contents.error->message);
  const std::lock_guard lock(mutex_);
  keeper_.restore_spool(contents.records, contents.retention_start, start_time_);
}

void RecordService::run_spool_writer(const std::stop_token& stop, RecordSpool& spool) {
  pthread_setname_np(pthread_self(), "records");
  Instant generation_time = read_monotonic_clock();
  bool has_warned = false;
  std::unique_lock lock(mutex_);
  ArchiveContact& contact = keeper_.get_archive_contact();
  do {
    wakeup_.wait_for(lock, stop, kSpoolWriteInterval, [] { return false; });
    std::vector<Record> records = contact.take_unarchived_records();
    const bool is_settled = contact.is_settled();
    lock.unlock();
    if (is_settled && read_monotonic_clock() - generation_time > ArchiveContact::kBacklogCopyTime) {
      spool.remove_old_generation();
      generation_time = read_monotonic_clock();
    }
    const Result<> written = spool.append_records(records);
    release_records(records);
    if (!written && !std::exchange(has_warned, true)) {
      spdlog::warn("cannot spool delivery records: {}; set STATE_DIRECTORY to a writable directory",
                   written.error().message);
    }
    lock.lock();
    disk_problem_ = written || !contact.has_backlog()
                        ? ""
                        : "delivery records that no archive has are not spooled: " + written.error().message;
  } while (!stop.stop_requested());
}

void RecordService::run_writer(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "records");
  load_records();
  std::unique_lock lock(mutex_);
  std::shared_ptr<const NetworkConfig> config = config_;
  lock.unlock();
  FileCopier copier(*files_, *config, node_name_, read_wall_clock(), Random::draw_system_seed(),
                    [this](const ArchiveEnvelope& envelope) { route_envelope(node_name_, envelope); });
  coverage_tracker_.read_files(*files_, *config);
  lock.lock();
  keeper_.get_interruption_recorder().start(coverage_tracker_.list_stored_activities(), kDiskSource);
  lock.unlock();
  std::vector<std::string> names_without_activity = files_->list_names_without_activity();
  Instant write_time = read_monotonic_clock() + kWriteInterval;
  do {
    const Instant deadline = std::min(write_time, copier.poll(read_monotonic_clock(), *config));
    const std::string source = copier.find_pending_source();
    const bool is_serving_backup = copier.is_serving_backup();
    lock.lock();
    is_serving_backup_ = is_serving_backup;
    first_pending_name_ = copier.find_first_pending_name();
    pending_source_ = source;
    stored_coverage_ = coverage_tracker_;
    is_coverage_known_ = true;
    coverage_wakeup_.notify_all();
    wakeup_.wait_for(lock, stop, deadline - read_monotonic_clock(), [this] { return !envelopes_.empty(); });
    const std::vector<ArchiveEnvelope> envelopes = std::exchange(envelopes_, {});
    const std::string damaged_name = is_serving_backup ? "" : std::exchange(damaged_file_name_, {});
    config = config_;
    const bool has_reached_gateway = keeper_.get_synchronized_time() != kLongAgo;
    const std::optional<WallTime> outage_start = std::exchange(outage_start_, {});
    lock.unlock();
    if (has_reached_gateway) copier.note_gateway_contact();
    if (outage_start) copier.add_outage(*config, *outage_start, read_wall_clock());
    if (!damaged_name.empty()) copier.repair_file(*config, damaged_name);
    for (const ArchiveEnvelope& envelope : envelopes) copier.receive_envelope(read_monotonic_clock(), envelope);
    if (read_monotonic_clock() < write_time) continue;
    // One file at a time, so that a long history does not hold up the writes.
    if (has_reached_gateway && !names_without_activity.empty()) {
      if (const Result<> created = files_->create_activity_file(names_without_activity.back()); !created)
        spdlog::warn("cannot create an activity file: {}", created.error().message);
      names_without_activity.pop_back();
    }
    write_changes(*config, copier);
    write_time = read_monotonic_clock() + kWriteInterval;
  } while (!stop.stop_requested());
  write_changes(*config, copier);
}

void RecordService::write_changes(const NetworkConfig& config, FileCopier& copier) {
  std::vector<Record> records;
  std::unique_lock lock(mutex_);
  // After a restart, the files' last activity no longer shows an interruption before it.
  keeper_.get_interruption_recorder().record_interruptions();
  const uint64_t last_change = keeper_.get_ledger().get_last_change();
  keeper_.get_ledger().visit_changes(written_change_, kDiskSource, [&](uint64_t, const Record& record) {
    records.push_back(record);
    return true;
  });
  lock.unlock();
  // The copier stores what is missing before the files get later records.
  if (!records.empty()) copier.note_gateway_contact();
  const WallTime now = read_wall_clock();
  const std::optional<WallTime> interruption_start = coverage_tracker_.add_records(records, now);
  if (interruption_start) copier.add_outage(config, *interruption_start, now);
  const Result<> written = files_->append_records(records);
  written_change_ = last_change;
  lock.lock();
  if (interruption_start) resume_time_ = now;
  if (written && coverage_tracker_.is_downtime_covered(config, resume_time_, kMinCopiedOutage))
    copier.note_downtime_covered();
  keeper_.set_write_failure(!written);
  disk_problem_ = written ? "" : "delivery records are not saved: " + written.error().message;
}

DeliveryView RecordService::create_view() {
  const std::lock_guard lock(mutex_);
  const ClockReading time = read_clocks();
  return create_delivery_view(*config_, keeper_.get_ledger(), time.wall_time, keeper_.is_current(time.now));
}

void RecordService::write_status(StatusReport& report) {
  if (role_ == Role::kGateway) write_delivery_status(create_view(), report);
  const std::lock_guard lock(mutex_);
  if (!disk_problem_.empty()) report.add_problem(disk_problem_);
  if (!pending_source_.empty()) report.add_problem(describe_pending_copy(pending_source_));
}

Result<std::vector<Record>> RecordService::select_records(const RecordQuery& query) {
  Ledger merged;
  if (files_) {
    RecordReader reader = files_->create_reader(query);
    if (!merge_records(reader, merged, RecordKeeper::kMaxRecordCount)) {
      return make_error("the period has more than {} records; select a shorter one, or use feedrelay report",
                        RecordKeeper::kMaxRecordCount);
    }
    if (reader.get_error()) {
      record_read_error(reader);
      return tl::unexpected(*reader.get_error());
    }
  }
  std::unique_lock lock(mutex_);
  std::vector<Record> recent = keeper_.get_ledger().select_records(query);
  lock.unlock();
  if (!files_) return recent;
  for (const Record& record : recent) merged.merge(record);
  return merged.select_records(query);
}

// The files, then the ledger, and last the text of a read error or the trailer of the coverage.
BodyReader RecordService::encode_records(const RecordQuery& query) {
  wait_for_records(query);
  const RecordCoverage coverage = find_coverage(query);
  const auto reader = std::make_shared<RecordReader>(files_ ? files_->create_reader(query) : RecordReader({}, query));
  const std::string trailer = format_coverage_trailer(coverage);
  return [this, query, reader, trailer, offset = uint64_t{0}, last_key = std::optional<RecordKey>(),
          has_ended = false]() mutable -> std::optional<Buffer> {
    if (has_ended) return std::nullopt;
    std::optional<std::vector<Record>> records = reader->read_part();
    if (!records) {
      const std::lock_guard lock(mutex_);
      records = keeper_.get_ledger().select_records(query, last_key, kRecordsPerPart);
      has_ended = records->empty();
      if (!has_ended) last_key = records->back().get_key();
    }
    if (const std::optional<Error>& error = reader->get_error(); has_ended && error) {
      record_read_error(*reader);
      return Buffer(error->message.begin(), error->message.end());
    }
    if (has_ended && !trailer.empty()) return Buffer(trailer.begin(), trailer.end());
    Buffer bytes = feedrelay::encode_records(*records, offset);
    offset += bytes.size();
    return bytes;
  };
}

Result<std::string> RecordService::format_report(const RecordQuery& query, const RowSelection& selection) {
  const RecordCoverage coverage = find_coverage(query);
  if (!coverage.pending_source.empty()) return tl::unexpected(Error{describe_pending_copy(coverage.pending_source)});
  const std::lock_guard report_lock(report_mutex_);
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const NetworkConfig> config = config_;
  lock.unlock();
  Result<std::string> text = select_records(query).map([&](const std::vector<Record>& records) {
    nlohmann::json report = create_delivery_report(*config, records, query, read_wall_clock(), selection);
    add_complete_time(report, records, query, coverage.get_complete_time());
    // A row for each client and feed would take megabytes.
    if (query.client.empty() && query.feed.empty()) {
      for (nlohmann::json& client : report.at("clients")) client.erase("feeds");
    }
    return format_json_text(report);
  });
  if (files_) malloc_trim(0);
  return text;
}

}  // namespace feedrelay
