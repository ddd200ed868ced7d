#include "lab/simulate/deadline_monitor.h"

#include "connection/media_bundles.h"
#include "lab/check/checker.h"

namespace feedrelay::lab {

void DeadlineMonitor::add_epoch(EpochId epoch, size_t feed_index, WallTime zero_timestamp) {
  epochs_[epoch] = {feed_index, zero_timestamp};
}

void DeadlineMonitor::check_request(const Machine& requester, EpochId epoch, Sequence sequence) const {
  const size_t feed_index = epochs_.at(epoch).feed_index;
  const FeedRecord& record = record_.get_feed(feed_index);
  if (const auto index = record.find_index(record.find_epoch(epoch), sequence)) {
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
    const Epoch& epoch = epochs_.at(header.epoch);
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
