#include "lab/simulate/deadline_monitor.h"

#include "lab/check/checker.h"
#include "transport/connection/media_bundles.h"

namespace feedrelay::lab {

void DeadlineMonitor::add_epoch(EpochId epoch, size_t feed_index, WallTime zero_timestamp) {
  epochs_[epoch] = {feed_index, zero_timestamp};
}

// A standby starts its epochs while shards run, so only the record has them. Empty for one without packets.
std::optional<DeadlineMonitor::Epoch> DeadlineMonitor::find_epoch(EpochId epoch, Sequence sequence) const {
  if (!plan_.has_standbys()) return epochs_.at(epoch);
  for (size_t feed_index = 0; feed_index < plan_.scenario.feeds.count; ++feed_index) {
    if (const PublishedRun* run = record_.get_feed(feed_index).find_run(epoch, sequence))
      return Epoch{feed_index, run->zero_timestamp};
  }
  return {};
}

void DeadlineMonitor::check_request(const Machine& requester, EpochId epoch, Sequence sequence) const {
  const std::optional<Epoch> found = find_epoch(epoch, sequence);
  if (!found) return;
  const size_t feed_index = found->feed_index;
  const FeedRecord& record = record_.get_feed(feed_index);
  if (const auto index = record.find_packet(epoch, sequence)) {
    check_time("requested_after_slot", requester, feed_index, sequence, record.get_packets()[*index].time);
  }
}

void DeadlineMonitor::check_datagrams(const Machine& sender, std::span<const Datagram> datagrams) const {
  std::optional<PacketHeader> checked;
  std::vector<Datagram> storage;
  for (const Datagram& datagram : unbundle_datagrams(datagrams, storage)) {
    if (!datagram.has_type(DatagramType::kMedia)) continue;
    const PacketHeader header =
        datagram.packet != nullptr ? datagram.packet->get_header() : Packet::read_header(datagram.body);
    if (checked && checked->epoch == header.epoch && checked->timestamp <= header.timestamp) continue;
    checked = header;
    const Epoch epoch = find_epoch(header.epoch, header.sequence).value();
    check_time("sent_after_slot", sender, epoch.feed_index, header.sequence, header.timestamp - epoch.zero_timestamp);
  }
}

void DeadlineMonitor::check_time(const char* kind, const Machine& machine, size_t feed_index, Sequence sequence,
                                 Duration publish_time) const {
  const Duration lateness = machine.get_now() - publish_time - plan_.scenario.delay;
  if (lateness <= kReleaseTolerance) return;
  machine.add_failure(kind, fmt::format("{} sequence {}, {:.1f} ms after its slot", plan_.feeds[feed_index].name,
                                        sequence, to_milliseconds(lateness)));
}

}  // namespace feedrelay::lab
