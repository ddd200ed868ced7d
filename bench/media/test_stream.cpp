#include "bench/media/test_stream.h"

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "core/base/random.h"
#include "platform/clock.h"

namespace feedrelay::bench {
namespace {

// The index, the send time, then bytes that depend on both.
constexpr size_t kHeaderBytes = 16;
constexpr uint64_t kMaxIndex = 100'000'000;
constexpr Duration kTolerance = 20ms;
using Payload = std::array<uint8_t, kPayloadBytes>;

Payload create_payload(uint64_t index, Instant send_time) {
  Payload payload;
  const auto time = static_cast<uint64_t>(send_time.time_since_epoch().count());
  store_integer(payload.data(), index);
  store_integer(&payload[sizeof index], time);
  auto word = static_cast<uint32_t>(mix_bits(index + time));
  for (size_t offset = kHeaderBytes; offset < kPayloadBytes; offset += sizeof word)
    store_integer(&payload[offset], word++);
  return payload;
}

}  // namespace

void StreamSchedule::add_options(CLI::App& program) {
  program.add_option("--start", start_s, "When the stream starts, in seconds of CLOCK_MONOTONIC")->required();
  program.add_option("--mbps", mbps, "Payload rate")->capture_default_str();
  program.add_option("--warm-up", warm_up_s, "Seconds at the start that are not counted")->capture_default_str();
  program.add_option("--duration", duration_s, "Seconds, including the warm-up")->capture_default_str();
}

uint64_t StreamSchedule::count_packets(double time_s) const {
  return static_cast<uint64_t>(DataRate::from_mbps(mbps).bytes_per_second * std::max(time_s, 0.0) / kPayloadBytes);
}

void generate_stream(const StreamSchedule& schedule, Duration batch_interval,
                     const std::function<void(std::span<const Bytes>)>& send) {
  const uint64_t end_index = schedule.count_packets(schedule.duration_s + 1);
  std::vector<Payload> payloads;
  for (uint64_t index = 0; index < end_index; std::this_thread::sleep_for(batch_interval)) {
    const Instant now = read_monotonic_clock();
    const uint64_t due_count =
        std::min(end_index, schedule.count_packets(to_seconds(now.time_since_epoch()) - schedule.start_s));
    for (payloads.clear(); index < due_count; ++index) payloads.push_back(create_payload(index, now));
    send(std::vector<Bytes>(payloads.begin(), payloads.end()));
  }
}

bool mark_first_copy(Bytes payload, std::vector<bool>& seen_indexes) {
  const uint64_t index = payload.size() == kPayloadBytes ? load_integer<uint64_t>(payload.data()) : kMaxIndex;
  if (index >= kMaxIndex) return false;
  if (index >= seen_indexes.size()) seen_indexes.resize(2 * index + 1);
  if (seen_indexes[index]) return false;
  seen_indexes[index] = true;
  return true;
}

void StreamChecker::add_packet(Instant arrival_time, Bytes payload) {
  if (payload.size() != kPayloadBytes) {
    ++corrupt_count_;
    return;
  }
  const auto index = load_integer<uint64_t>(payload.data());
  const Instant send_time(Duration(load_integer<int64_t>(&payload[sizeof index])));
  if (std::memcmp(payload.data(), create_payload(index, send_time).data(), kPayloadBytes) != 0) {
    ++corrupt_count_;
  } else if (index >= schedule_.count_packets(schedule_.warm_up_s) &&
             index < schedule_.count_packets(schedule_.duration_s) && mark_first_copy(payload, seen_indexes_)) {
    delays_.push_back(arrival_time - send_time);
  }
}

void StreamChecker::print_report() {
  std::sort(delays_.begin(), delays_.end());
  const auto get_quantile = [&](double fraction) {
    return delays_.empty() ? Duration{}
                           : delays_[static_cast<size_t>(fraction * static_cast<double>(delays_.size() - 1))];
  };
  const Duration median = get_quantile(0.5);
  const auto is_on_time = [&](Duration delay) { return std::chrono::abs(delay - median) <= kTolerance; };
  const auto on_time_count = static_cast<uint64_t>(std::count_if(delays_.begin(), delays_.end(), is_on_time));
  const uint64_t owed_count =
      schedule_.count_packets(schedule_.duration_s) - schedule_.count_packets(schedule_.warm_up_s);
  std::cout << nlohmann::json{{"owed", owed_count},
                              {"missed", owed_count - on_time_count},
                              {"lost", owed_count - delays_.size()},
                              {"corrupt", corrupt_count_},
                              {"delay_ms", to_milliseconds(median)},
                              {"spread_p99_ms", to_milliseconds(get_quantile(0.995) - get_quantile(0.005))},
                              {"spread_max_ms", to_milliseconds(get_quantile(1) - get_quantile(0))}}
            << std::endl;
}

}  // namespace feedrelay::bench
