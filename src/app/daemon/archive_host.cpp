#include "app/daemon/archive_host.h"

#include <pthread.h>

#include <thread>

#include "archive/protocol/heap_tuning.h"
#include "operations/monitoring/resource_report.h"
#include "platform/host_environment.h"
#include "platform/sampler.h"

namespace feedrelay {
namespace {

// Each iteration visits every session, and each publisher sends dozens of messages a second. Only the congestion
// control of a transfer needs prompt acknowledgements and timers.
constexpr Duration kTransferBatchingInterval = 3ms;
constexpr Duration kSavingBatchingInterval = 15ms;

void write_archive_status(const ArchiveStatus& status, StatusReport& report) {
  const StatusSection section = report.get_root().add_section("archive");
  section.add_flag("caught_up", "Whether the archive has compared with its peers, and lacks no packet of its feeds.",
                   status.is_caught_up);
  section.add_gauge("alarms", "Raised alarms.", static_cast<double>(status.alarms.size()));
  section.add_gauge("stored_bytes", "Total size of the segment files.", static_cast<double>(status.stored_bytes));
  section.add_gauge("index_entries", "Blocks in the index.", static_cast<double>(status.index_entries));
  section.add_counter("commits", "Synced writes.", status.commits);
  section.add_counter("write_failures", "Failed writes and syncs.", status.write_failures);
  section.add_counter("read_failures", "Blocks and segments that an I/O error has hidden.", status.read_failures);
  section.add_counter("damaged_blocks", "Blocks that were corrupt, missing, or unreadable until they were replaced.",
                      status.damaged_blocks);
  section.add_counter("scrubbed_bytes", "Bytes reread in search of damage.", status.scrubbed_bytes);
  section.add_counter("live_packets", "Packets recorded from the live path.", status.live_packets);
  section.add_counter("dropped_live_packets", "Live packets that the disk could not take.",
                      status.dropped_live_packets);
  section.add_counter("fetched_packets", "Packets fetched from peers and publishers.", status.fetched_packets);
  section.add_counter("served_packets", "Packets sent to peers and replay clients.", status.served_packets);
  section.add_counter("refused_requests", "Requests that a grant did not allow.", status.refused_requests);
  for (const ArchivedFeedStatus& feed : status.feeds) {
    const StatusSection item = section.add_item("feed", feed.name);
    item.add_flag("replica", "Whether this archive keeps the feed.", feed.is_replica);
    item.add_flag("publisher_connected", "Whether the feed's publisher is connected for saving.", feed.has_publisher);
    item.add_gauge("save_lag_seconds", "Age of the publisher's oldest unsaved packet.", to_seconds(feed.save_lag));
    item.add_gauge("stored_packets", "Packets on this disk.", static_cast<double>(feed.stored_packets));
    item.add_gauge("missing_packets", "Packets known to exist and not on this disk.",
                   static_cast<double>(feed.missing_packets));
  }
  for (const ArchivePeerStatus& peer : status.peers) {
    section.add_item("peer", peer.name)
        .add_flag("connected", "Whether the peer archive is connected.", peer.is_connected);
  }
  if (!status.is_caught_up)
    report.add_problem(status.is_open ? "the archive is catching up with its peers"
                                      : "the archive is loading its index");
  for (const Alarm& alarm : status.alarms) report.add_problem(alarm.name + ": " + alarm.message);
}

SaveLags collect_save_lags(const ArchiveStatus& status) {
  SaveLags lags;
  for (const ArchivedFeedStatus& feed : status.feeds) {
    if (feed.has_publisher) lags[feed.name] = feed.save_lag;
  }
  return lags;
}

std::vector<PublisherStatus> list_unaired_publishers(Instant now, const ArchiveStatus& status) {
  std::vector<PublisherStatus> publishers;
  for (const ArchivedFeedStatus& feed : status.feeds) {
    for (const auto& [input, send_time, receive_time] : feed.unaired_inputs.list_offers(now)) {
      PublisherActivity activity{input.run_id, input.first_packet_time, input.last_packet_time, input.end_time};
      activity.process_id = input.process_id;
      activity.spool_id = input.spool_id;
      activity.heard_time = send_time;
      activity.convert_times(send_time, receive_time);
      publishers.push_back({feed.name, input.end_time ? PublisherState::kStopped : PublisherState::kLost, activity});
    }
  }
  return publishers;
}

}  // namespace

Result<> run_archive(const NodeSetup& setup, ArchiveOptions options, std::unique_ptr<Disk> disk,
                     const std::filesystem::path& record_directory) {
  retain_freed_buffers();
  const Result<std::unique_ptr<UdpNetwork>> network = UdpNetwork::open(setup.node.get_bulk_listen_addresses());
  if (!network) return tl::unexpected(network.error());
  const Result<std::unique_ptr<RelayHost>> opened = RelayHost::open(setup);
  if (!opened) return tl::unexpected(opened.error());
  RelayHost& host = **opened;

  FeedTap* tap = nullptr;
  options.on_recorded_feeds = [&](Instant, const std::vector<std::string>& feeds) {
    host.get_worker_loop().post([&, feeds](Instant now) { host.get_relay().set_tap(now, feeds, tap); });
  };
  Archive archive(create_host_environment(**network, setup.credentials), setup.config, std::move(options),
                  std::move(disk));
  tap = &archive.get_tap();

  EventLoop loop;
  const HostedNode hosted(loop, **network, archive);
  const Poller batching_poller(loop, [&](Instant now) {
    const bool is_transferring = archive.is_transferring(now);
    loop.set_batching_interval(is_transferring ? kTransferBatchingInterval : kSavingBatchingInterval,
                               [=](Instant) { return is_transferring ? 0ms : kSavingBatchingInterval; });
    return kNever;
  });
  const Sampler<ArchiveStatus> sampler(loop, [&](Instant now) {
    if (archive.get_open_error()) host.stop();
    return archive.get_status(now);
  });
  std::thread thread([&] {
    pthread_setname_np(pthread_self(), "archive");
    loop.run();
  });
  Result<> result =
      host.run({.write_status =
                    [&](StatusReport& report) {
                      write_archive_status(*sampler.get_latest(), report);
                      write_disk_status(record_directory.parent_path(), report);
                    },
                .get_save_lags = [&] { return collect_save_lags(*sampler.get_latest()); },
                .list_client_versions = [&] { return sampler.get_latest()->client_versions; },
                .list_publishers = [&](Instant now) { return list_unaired_publishers(now, *sampler.get_latest()); },
                .on_reload =
                    [&](Instant, const std::shared_ptr<const NetworkConfig>& config) {
                      loop.post([&archive, config](Instant now) { archive.set_config(now, config); });
                    },
                .record_directory = record_directory});
  loop.stop();
  thread.join();
  if (const std::optional<Error> error = archive.get_open_error())
    return make_error("cannot use the data directory: {}", error->message);
  return result;
}

}  // namespace feedrelay
