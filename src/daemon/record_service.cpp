#include "daemon/record_service.h"

#include <malloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <nlohmann/json.hpp>

#include "monitoring/delivery_report.h"
#include "runtime/clock.h"

namespace feedrelay {
namespace {

constexpr Duration kWriteInterval = 1s;
// The source of the records that were read from the disk. No ledger has this ID.
constexpr uint64_t kDiskSource = 1;
constexpr size_t kMaxReportRowCount = 200;
// Records that are copied while the mutex is held.
constexpr size_t kRecordsPerPart = 4096;

ClockReading read_clocks() {
  const ClockPair clocks = read_clock_pair();
  return {clocks.monotonic_time, clocks.wall_time};
}

}  // namespace

RecordService::RecordService(const std::string& node_name, std::shared_ptr<const NetworkConfig> config, SendToNode send)
    : role_(config->find_node(node_name)->role),
      config_(std::move(config)),
      keeper_(node_name, config_, Random::draw_system_seed(), read_monotonic_clock(), std::move(send)) {}

void RecordService::start(EventLoop& control_loop, NodeMonitor& monitor, const std::filesystem::path& directory) {
  const auto review = [this, &monitor](Instant now) {
    const NodeSample sample = monitor.get_sample();
    const bool has_stalled_feeds =
        std::ranges::any_of(sample.feed_flows, [](const auto& entry) { return !entry.second.is_flowing; });
    const std::lock_guard lock(mutex_);
    keeper_.review(read_clocks(), sample.status.publishers, has_stalled_feeds);
    monitor.set_off_air_feeds(keeper_.find_off_air_feeds(now));
    return now + RecordKeeper::kReviewInterval;
  };
  {
    const std::lock_guard lock(mutex_);
    keeper_.set_loading(!directory.empty());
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

void RecordService::receive_message(const std::string& peer, Bytes message) {
  const std::lock_guard lock(mutex_);
  keeper_.receive_message(read_clocks(), peer, message);
}

// The recent records go into the ledger, from which gateways that have restarted get them.
void RecordService::load_records() {
  Ledger ledger;
  RecordReader reader = files_->create_reader({read_wall_clock() - RecordKeeper::kMaxRecordAge});
  merge_records(reader, ledger);
  if (reader.get_error()) record_read_error(*reader.get_error());
  std::vector<Record> stored = ledger.select_records({});
  std::ranges::sort(stored, {}, &Record::get_end);
  const std::lock_guard lock(mutex_);
  for (const Record& record : stored) keeper_.get_ledger().merge(record, kDiskSource);
  keeper_.set_loading(false);
}

void RecordService::record_read_error(const Error& error) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(read_error_, error.message) != error.message)
    spdlog::error("delivery records are incomplete: {}", error.message);
}

void RecordService::run_writer(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "records");
  load_records();
  std::mutex sleep_mutex;
  std::unique_lock sleep_lock(sleep_mutex);
  std::condition_variable_any wakeup;
  while (!stop.stop_requested()) {
    wakeup.wait_for(sleep_lock, stop, kWriteInterval, [] { return false; });
    write_changes();
  }
}

void RecordService::write_changes() {
  std::vector<Record> records;
  std::unique_lock lock(mutex_);
  const uint64_t last_change = keeper_.get_ledger().get_last_change();
  keeper_.get_ledger().visit_changes(written_change_, kDiskSource, [&](uint64_t, const Record& record) {
    records.push_back(record);
    return true;
  });
  lock.unlock();
  const Result<> written = files_->append_records(records);
  written_change_ = last_change;
  lock.lock();
  disk_problem_ = written ? "" : "delivery records are not saved: " + written.error().message;
}

DeliveryView RecordService::create_view() {
  const std::lock_guard lock(mutex_);
  const ClockReading time = read_clocks();
  return create_delivery_view(*config_, keeper_.get_ledger(), time.wall_time, keeper_.is_current(time.now));
}

void RecordService::write_status(StatusReport& report) {
  if (role_ == Role::kGateway) return write_delivery_status(create_view(), report);
  const std::lock_guard lock(mutex_);
  if (!disk_problem_.empty()) report.add_problem(disk_problem_);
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
      record_read_error(*reader.get_error());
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

// The files, then the ledger, and last the text of a read error, which makes the response malformed.
BodyReader RecordService::encode_records(const RecordQuery& query) {
  const auto reader = std::make_shared<RecordReader>(files_ ? files_->create_reader(query) : RecordReader({}, query));
  return [this, query, reader, offset = uint64_t{0}, last_key = std::optional<RecordKey>(),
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
      record_read_error(*error);
      return Buffer(error->message.begin(), error->message.end());
    }
    Buffer bytes = feedrelay::encode_records(*records, offset);
    offset += bytes.size();
    return bytes;
  };
}

Result<std::string> RecordService::format_report(const RecordQuery& query) {
  const std::lock_guard report_lock(report_mutex_);
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const NetworkConfig> config = config_;
  lock.unlock();
  Result<std::string> text = select_records(query).map([&](const std::vector<Record>& records) {
    nlohmann::json report = create_delivery_report(*config, records, query, read_wall_clock(), kMaxReportRowCount);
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
