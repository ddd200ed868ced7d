#include "lab/check/publication_record.h"

#include <algorithm>
#include <utility>

namespace feedrelay::lab {
namespace {

constexpr size_t kAlignmentBytes = 64;

size_t count_max_epochs(const Plan& plan, size_t feed_index) {
  return 1 + std::count_if(plan.events.begin(), plan.events.end(), [&](const PlannedEvent& event) {
           return (event.stops_process() || event.action == Action::kClockStep) && event.targets_publisher(feed_index);
         });
}

// Each epoch may end just after a keyframe, which is sent ahead of the mean rate, and has a short first interval.
size_t count_max_packets(const Plan& plan, size_t feed_index) {
  const PlannedFeed& feed = plan.feeds[feed_index];
  const auto epoch_count = static_cast<double>(count_max_epochs(plan, feed_index));
  const double frame_count = to_seconds(plan.scenario.duration) / to_seconds(kFrameInterval);
  const double bytes =
      feed.bitrate.get_bytes(kFrameInterval) * (frame_count + 2 * epoch_count * (feed.keyframe_ratio + 1));
  // Random sizes average the middle of their range, and far more than a third of its maximum.
  const NumberRange& sizes = plan.scenario.feeds.payload_bytes;
  return static_cast<size_t>(bytes / std::max(sizes.minimum, sizes.maximum / 3) + frame_count) + 1000;
}

// An event can end a run, and a takeover can stamp the first frames with one time.
size_t count_max_runs(const Plan& plan) {
  return plan.has_standbys() ? 64 * (plan.events.size() + 1) + static_cast<size_t>(plan.scenario.duration / 10ms) : 0;
}

uint64_t load_packet_count(const PublishedRun& run) {
  return std::atomic_ref(const_cast<uint64_t&>(run.packet_count)).load(std::memory_order_acquire);
}

size_t align_size(size_t bytes) { return (bytes + kAlignmentBytes - 1) / kAlignmentBytes * kAlignmentBytes; }

template <class Item>
std::span<Item> take_items(uint8_t*& memory, size_t count) {
  const std::span items(reinterpret_cast<Item*>(memory), count);
  memory += align_size(items.size_bytes());
  return items;
}

template <class Item>
void append_item(std::span<Item> items, std::atomic<uint64_t>& count, const Item& item) {
  const uint64_t index = count.load(std::memory_order_relaxed);
  FEEDRELAY_CHECK(index < items.size());
  items[index] = item;
  count.store(index + 1, std::memory_order_release);
}

}  // namespace

void FeedRecord::begin_epoch(EpochId id, Sequence first_sequence) {
  append_item(epochs_, counts_->epochs, {id, first_sequence, get_packets().size()});
}

void FeedRecord::append_packet(const PublishedPacket& packet) { append_item(packets_, counts_->packets, packet); }

void FeedRecord::add_stamp(size_t position, const PacketHeader& header, PacketIndex index) {
  const WallTime zero_timestamp = header.timestamp - packets_[index].time;
  if (const uint64_t count = counts_->runs[position]; count > 0) {
    PublishedRun& run = runs_[position][count - 1];
    if (run.epoch == header.epoch && run.first_sequence + run.packet_count == header.sequence &&
        run.first_index + run.packet_count == index && run.zero_timestamp == zero_timestamp) {
      return std::atomic_ref(run.packet_count).store(run.packet_count + 1, std::memory_order_release);
    }
  }
  append_item(runs_[position], counts_->runs[position], {header.epoch, header.sequence, index, zero_timestamp, 1});
}

void FeedRecord::add_acceptance(size_t position, EpochId epoch) {
  if (std::exchange(counts_->last_accepted_epochs[position], epoch) != epoch) ++counts_->accepted_epochs;
}

const PublishedRun* FeedRecord::find_run(EpochId epoch, Sequence sequence) const {
  const PublishedRun* found = nullptr;
  for (size_t position = 0; position < runs_.size(); ++position) {
    for (const PublishedRun& run : get_runs(position)) {
      if (run.epoch != epoch) continue;
      if (sequence - run.first_sequence < load_packet_count(run)) return &run;
      found = &run;
    }
  }
  return found;
}

bool FeedRecord::is_stamped(PacketIndex index, std::optional<EpochId> epoch) const {
  const auto has_packet = [&](const PublishedRun& run) {
    return run.epoch == epoch.value_or(run.epoch) && index - run.first_index < load_packet_count(run);
  };
  return std::ranges::any_of(get_runs(0), has_packet) || std::ranges::any_of(get_runs(1), has_packet);
}

std::optional<PacketIndex> FeedRecord::find_packet(EpochId epoch, Sequence sequence) const {
  if (!has_standby()) return find_index(find_epoch(epoch), sequence);
  const PublishedRun* run = find_run(epoch, sequence);
  if (run == nullptr || sequence - run->first_sequence >= load_packet_count(*run)) return {};
  return run->first_index + (sequence - run->first_sequence);
}

WallTime FeedRecord::get_timestamp(EpochId epoch, Sequence sequence, PacketIndex index) const {
  const PublishedRun* run = has_standby() ? find_run(epoch, sequence) : nullptr;
  return run != nullptr ? run->zero_timestamp + packets_[index].time : packets_[index].timestamp;
}

const PublishedEpoch* FeedRecord::find_epoch(EpochId id) const {
  for (const PublishedEpoch& epoch : get_epochs()) {
    if (epoch.id == id) return &epoch;
  }
  return nullptr;
}

const PublishedEpoch& FeedRecord::get_epoch_of(PacketIndex index) const {
  const std::span epochs = get_epochs();
  return *std::find_if(epochs.rbegin(), epochs.rend(), [&](const auto& epoch) { return epoch.first_index <= index; });
}

PacketIndex FeedRecord::get_end_index(const PublishedEpoch& epoch) const {
  // Read first: if there is no later epoch afterwards, these packets all precede one.
  const PacketIndex packet_count = get_packets().size();
  return &epoch == &get_epochs().back() ? packet_count : (&epoch + 1)->first_index;
}

std::optional<PacketIndex> FeedRecord::find_index(const PublishedEpoch* epoch, Sequence sequence) const {
  if (epoch == nullptr || sequence - epoch->first_sequence >= get_end_index(*epoch) - epoch->first_index) return {};
  return epoch->get_index(sequence);
}

PacketIndex FeedRecord::find_first_index(Duration time) const {
  const std::span packets = get_packets();
  return std::partition_point(packets.begin(), packets.end(), [&](const auto& packet) { return packet.time < time; }) -
         packets.begin();
}

std::string FeedRecord::describe_packets(SequenceRange indexes) const {
  const PacketIndex last = indexes.end - 1;
  const PublishedEpoch& epoch = get_epoch_of(indexes.begin);
  return fmt::format("epoch #{} sequences {} to {}, stamped {:.3f} to {:.3f} s", &epoch - epochs_.data(),
                     epoch.get_sequence(indexes.begin), get_epoch_of(last).get_sequence(last),
                     to_seconds(packets_[indexes.begin].time), to_seconds(packets_[last].time));
}

size_t PublicationRecord::get_required_bytes(const Plan& plan) {
  size_t bytes = kAlignmentBytes;
  for (size_t index = 0; index < plan.scenario.feeds.count; ++index) {
    bytes += sizeof(FeedRecord::Counts) + align_size(count_max_epochs(plan, index) * sizeof(PublishedEpoch)) +
             align_size(count_max_packets(plan, index) * sizeof(PublishedPacket)) +
             2 * align_size(count_max_runs(plan) * sizeof(PublishedRun));
  }
  return bytes;
}

PublicationRecord::PublicationRecord(const Plan& plan, void* memory) : feeds_(plan.scenario.feeds.count) {
  auto* next = static_cast<uint8_t*>(memory);
  for (size_t index = 0; index < feeds_.size(); ++index) {
    feeds_[index].counts_ = take_items<FeedRecord::Counts>(next, 1).data();
    feeds_[index].epochs_ = take_items<PublishedEpoch>(next, count_max_epochs(plan, index));
    feeds_[index].packets_ = take_items<PublishedPacket>(next, count_max_packets(plan, index));
    for (auto& runs : feeds_[index].runs_) runs = take_items<PublishedRun>(next, count_max_runs(plan));
  }
}

}  // namespace feedrelay::lab
