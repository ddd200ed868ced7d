#include "lab/run/host_resources.h"

#include <sys/resource.h>

#include <algorithm>
#include <cmath>

#include "lab/check/publication_record.h"
#include "lab/emulator/scheduling.h"
#include "lab/load/descriptor_table.h"
#include "lab/run/proc_file.h"
#include "platform/worker_pool.h"

namespace feedrelay::lab {
namespace {

// What one thread carries with about half of its time to spare. A subscription also has a cost that is independent of
// its bitrate.
constexpr DataRate kEdgeWorkerLoad = DataRate::from_mbps(11'000);
constexpr DataRate kWorkerInput = DataRate::from_mbps(2'240);
constexpr double kWorkerFeedCount = 64;
constexpr DataRate kLoadThreadLoad = DataRate::from_mbps(5'000);
constexpr DataRate kForwardingThreadLoad = DataRate::from_mbps(1'000);
constexpr double kEmulatorThreadFlowCount = 100;
constexpr double kEmulatorThreadGatewayLinkCount = 500;
constexpr DataRate kSubscriptionFixedLoad = DataRate::from_mbps(5);
constexpr double kMixedSizeCostFactor = 16;
// Subscriptions that may all be requested at once, whose handshakes must not queue for long.
constexpr double kLoadThreadSubscriptionCount = 100;
constexpr double kGatewayWorkerSubscriptionCount = 200;
constexpr double kEdgeWorkerSubscriptionCount = 600;
constexpr size_t kMaxSubscriberProcessCount = 16;
constexpr size_t kMaxArchiveCopyCount = 3;
constexpr double kProcessMemoryBytes = 8e6;
constexpr double kSubscriptionMemoryBytes = 200e3;
// The emulator's buffers hold about this much of its traffic.
constexpr Duration kEmulatorHeapTime = 400ms;
// Above other programs, and well below the emulator.
constexpr int kVenueNiceValue = -10;

size_t count_threads(double needed_count, size_t max_count) {
  return std::clamp<size_t>(static_cast<size_t>(std::ceil(needed_count)), 1, std::max<size_t>(max_count, 1));
}

DataRate sum_feed_bitrates(const Plan& plan) {
  DataRate total;
  for (const PlannedFeed& feed : plan.feeds) total += feed.bitrate;
  return total;
}

// The CPU time per payload byte, as a multiple of that for full-size packets. Only datagrams of one size share a send.
double get_packet_cost_factor(const Plan& plan) {
  const NumberRange& payload_bytes = plan.scenario.feeds.payload_bytes;
  const double size_factor = std::max(1.0, 1316 / payload_bytes.get_mean());
  return size_factor * (payload_bytes.minimum == payload_bytes.maximum ? 1 : kMixedSizeCostFactor);
}

DataRate sum_subscription_load(const Plan& plan) {
  DataRate total;
  for (size_t index = 0; index < plan.subscriptions.size(); ++index) {
    if (!plan.has_own_stream(index)) continue;
    total += plan.feeds[plan.subscriptions[index].feed].bitrate * get_packet_cost_factor(plan) + kSubscriptionFixedLoad;
  }
  return total;
}

// Every node holds a little more than one delay of the feeds that it carries.
double estimate_memory_bytes(const Plan& plan) {
  const Topology& topology = plan.scenario.topology;
  const DataRate feed_bitrate = sum_feed_bitrates(plan);
  const auto edge_count = static_cast<double>(topology.regions * topology.edges_per_region);
  const size_t publisher_and_load_copy_count = 3;
  const auto copy_count = static_cast<double>(publisher_and_load_copy_count + topology.ingests_per_venue +
                                              topology.regions * topology.gateways_per_region + topology.archives);
  const DataRate edge_uplink_rate = DataRate::from_mbps(topology.edge_uplink_mbps.value_or(kUnlimitedRate.to_mbps()));
  const DataRate held_bitrate = feed_bitrate * copy_count + std::min(feed_bitrate, edge_uplink_rate) * edge_count;
  return held_bitrate.get_bytes(plan.scenario.delay + 1s) +
         kProcessMemoryBytes * static_cast<double>(plan.nodes.size() + plan.feeds.size()) +
         kSubscriptionMemoryBytes * static_cast<double>(plan.subscriptions.size()) +
         static_cast<double>(PublicationRecord::get_required_bytes(plan));
}

// The archives' copies and a spool that may hold everything, with a tenth more for their formats.
double estimate_disk_bytes(const Plan& plan) {
  const size_t archive_count = plan.scenario.topology.archives;
  if (archive_count == 0) return 0;
  const auto copy_count = static_cast<double>(std::min(archive_count, kMaxArchiveCopyCount) + 1);
  return 1.1 * copy_count * sum_feed_bitrates(plan).get_bytes(plan.scenario.duration);
}

}  // namespace

Result<CoreAssignment> assign_cores(std::optional<size_t> node_core_count) {
  cpu_set_t cores{};
  FEEDRELAY_CHECK(sched_getaffinity(0, sizeof cores, &cores) == 0);
  const size_t total_count = count_available_cores();
  if (!node_core_count) return CoreAssignment{total_count, total_count, cores};
  if (*node_core_count >= total_count)
    return make_error("--node-cores {} leaves none of the {} cores for the load generator", *node_core_count,
                      total_count);
  CoreAssignment assignment{total_count};
  for (size_t core = 0; assignment.node_count < *node_core_count; ++core) {
    if (!CPU_ISSET(core, &cores)) continue;
    CPU_CLR(core, &cores);
    CPU_SET(core, &assignment.node_cores);
    ++assignment.node_count;
  }
  FEEDRELAY_CHECK(sched_setaffinity(0, sizeof cores, &cores) == 0);
  return assignment;
}

Sizing choose_sizing(const Plan& plan, const RunOptions& options, size_t core_count) {
  const Topology& topology = plan.scenario.topology;
  const size_t edge_count = std::max<size_t>(1, topology.regions * topology.edges_per_region);
  const size_t gateway_count = topology.regions * topology.gateways_per_region;
  const DataRate load = sum_subscription_load(plan);
  const DataRate edge_load = load * (1.0 / static_cast<double>(edge_count));
  const DataRate feed_bitrate = sum_feed_bitrates(plan);
  const double cost_factor = get_packet_cost_factor(plan);
  const DataRate emulated_bitrate = feed_bitrate * static_cast<double>(topology.regions + 1);
  const auto subscription_count = static_cast<double>(plan.subscriptions.size());
  const double gateway_workers =
      std::max(feed_bitrate * cost_factor / kForwardingThreadLoad,
               subscription_count / static_cast<double>(gateway_count) / kGatewayWorkerSubscriptionCount);
  // With a worker for control, if there are several.
  const double input_shards =
      std::ceil(std::max(feed_bitrate / kWorkerInput, static_cast<double>(plan.feeds.size()) / kWorkerFeedCount));
  const double gateway_shards = input_shards > 1 ? input_shards + 1 : 1;
  // Control datagrams do not shrink with the bitrate, each publisher has a channel to every archive, and each gateway a
  // link from every other.
  const double emulator_threads = std::max(
      {emulated_bitrate * cost_factor / kForwardingThreadLoad,
       static_cast<double>(plan.feeds.size() * (topology.regions + topology.archives)) / kEmulatorThreadFlowCount,
       static_cast<double>(gateway_count * gateway_count) / kEmulatorThreadGatewayLinkCount});
  // An edge receives at most one feed for each of its subscriptions.
  const DataRate edge_input = std::min(feed_bitrate * cost_factor, edge_load);
  const double edge_workers =
      std::max({edge_load / kEdgeWorkerLoad, edge_input / kWorkerInput,
                subscription_count / static_cast<double>(edge_count) / kEdgeWorkerSubscriptionCount});
  // A short delay means small batches, many reports, and no time for a thread to fall behind.
  const double load_threads = std::max(load / kLoadThreadLoad, subscription_count / kLoadThreadSubscriptionCount) *
                              (plan.scenario.delay < 1s ? 2 : 1);
  // A process per subscription costs about a hundred times more than the load generator does.
  const size_t process_count = std::min({kMaxSubscriberProcessCount, core_count, (plan.subscriptions.size() + 1) / 2});
  Sizing sizing{
      .edge_worker_count =
          options.edge_worker_count.value_or(count_threads(edge_workers, core_count * 5 / 4 / edge_count)),
      .gateway_worker_count = std::max(count_threads(gateway_workers, core_count / 2 / gateway_count),
                                       count_threads(gateway_shards, core_count / gateway_count)),
      .load_thread_count = options.load_thread_count.value_or(count_threads(load_threads, core_count * 3 / 4)),
      .emulator_thread_count = count_threads(emulator_threads, core_count / 5),
      .emulator_heap_bytes = static_cast<size_t>(emulated_bitrate.get_bytes(kEmulatorHeapTime)),
      .subscriber_process_count =
          std::min(options.subscriber_process_count.value_or(process_count), plan.subscriptions.size()),
      .concurrent_replay_count = std::max<size_t>(4, core_count / 2),
  };
  if (topology.relay_workers > 0) {
    sizing.ingest_worker_count = sizing.gateway_worker_count = topology.relay_workers;
    sizing.edge_worker_count = options.edge_worker_count.value_or(topology.relay_workers);
  }
  return sizing;
}

Result<> check_free_space(const Plan& plan, const std::filesystem::path& directory) {
  const double needed_memory_bytes = estimate_memory_bytes(plan);
  const double free_memory_bytes = read_proc_bytes("/proc/meminfo", "MemAvailable:");
  if (needed_memory_bytes > free_memory_bytes) {
    return make_error("the scenario needs about {:.1f} GB of memory, but only {:.1f} GB is available",
                      needed_memory_bytes / 1e9, free_memory_bytes / 1e9);
  }
  std::error_code error;
  const auto free_disk_bytes = static_cast<double>(std::filesystem::space(directory, error).available);
  if (error) return make_error("cannot read the free disk space of {}: {}", directory.string(), error.message());
  if (const double needed_disk_bytes = estimate_disk_bytes(plan); needed_disk_bytes > free_disk_bytes) {
    return make_error("the scenario needs about {:.1f} GB of disk, but only {:.1f} GB is free in {}; use --work-dir",
                      needed_disk_bytes / 1e9, free_disk_bytes / 1e9, directory.string());
  }
  return {};
}

Result<> reserve_descriptors(size_t descriptor_count) {
  rlimit limit{};
  FEEDRELAY_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  if (limit.rlim_max <= descriptor_count) {
    return make_error("the scenario needs about {} open files, but the hard limit (ulimit -Hn) is {}", descriptor_count,
                      limit.rlim_max);
  }
  limit.rlim_cur = limit.rlim_max;
  FEEDRELAY_CHECK(setrlimit(RLIMIT_NOFILE, &limit) == 0);
  grow_descriptor_table(descriptor_count);
  return {};
}

void raise_priority(Duration delay) {
  const int nice_value = kVenueNiceValue - (delay > kMinRankedDelay ? static_cast<int>(Priority::kVenue) : 0);
  setpriority(PRIO_PROCESS, 0, std::min(nice_value, getpriority(PRIO_PROCESS, 0)));
}

}  // namespace feedrelay::lab
