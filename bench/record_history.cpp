// Writes the delivery records of a large network into an archive's directory, for status_latency.py. Every subscription
// has started, has moved to another edge, and has been heard until now.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "operations/records/record_files.h"
#include "platform/clock.h"

int main(int argument_count, char** arguments) {
  using namespace feedrelay;
  std::string directory;
  uint64_t subscription_count = 0;
  uint64_t holder_count = 0;
  uint64_t feed_count = 0;
  uint64_t region_count = 0;
  uint64_t edge_count = 0;
  CLI::App app("Writes delivery records");
  app.add_option("DIRECTORY", directory)->required();
  app.add_option("SUBSCRIPTIONS", subscription_count)->required();
  for (const auto& [name, count] : {std::pair{"HOLDERS", &holder_count},
                                    {"FEEDS", &feed_count},
                                    {"REGIONS", &region_count},
                                    {"EDGES_PER_REGION", &edge_count}}) {
    app.add_option(name, *count)->required()->check(CLI::PositiveNumber);
  }
  CLI11_PARSE(app, argument_count, arguments);

  const WallTime now = read_wall_clock();
  std::vector<Record> records;
  for (uint64_t id = 1; id <= subscription_count; ++id) {
    const uint64_t holder = id % holder_count;
    WallTime start = now - 601s;
    for (uint32_t index = 0; index < 3; ++index) {
      const uint64_t packet_count = index == 0 ? 0 : 780'000;
      records.push_back({.series = {fmt::format("holder-{}", holder), id},
                         .index = index,
                         .status = index < 2 ? RecordStatus::kClosed : RecordStatus::kOpen,
                         .state = index == 0 ? DeliveryState::kStarting : DeliveryState::kDelivering,
                         .subject = fmt::format("feed-{}", (id / holder_count + holder) % feed_count),
                         .region = fmt::format("region-{}", holder % region_count),
                         .node = fmt::format("edge-{}-{}", holder % region_count, (id + index / 2) % edge_count),
                         .start = start,
                         .duration = index == 0 ? 1s : 300s,
                         .released_packets = packet_count,
                         .released_bytes = packet_count * 1316});
      start = records.back().get_end();
    }
  }
  const Result<> written = RecordFiles(directory).append_records(records);
  if (!written) fmt::print(stderr, "{}\n", written.error().message);
  return written ? 0 : 1;
}
