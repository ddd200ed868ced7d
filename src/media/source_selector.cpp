#include "media/source_selector.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// kTakeoverTimeout at 690 Mbit/s.
constexpr size_t kMaxWaitingPackets = 32768;

}  // namespace

void SourceSelector::add_packet(InputPacket packet, InputPackets& output) {
  expire_source(packet.arrival_time, output);
  if (packet.source != source_) {
    const Instant arrival_time = packet.arrival_time;
    if (waiting_packets_.size() == kMaxWaitingPackets) discard_first_packet();
    waiting_packets_.push_back(std::move(packet));
    return expire_source(arrival_time, output);
  }
  while (!waiting_packets_.empty()) discard_first_packet();
  last_arrival_time_ = packet.arrival_time;
  output.push_back(std::move(packet));
}

void SourceSelector::expire_source(Instant now, InputPackets& output) {
  while (!waiting_packets_.empty() && get_deadline() <= now) select_first_waiting_source(output);
}

Instant SourceSelector::get_deadline() const {
  return waiting_packets_.empty() ? kNever : last_arrival_time_ + kTakeoverTimeout;
}

uint64_t SourceSelector::take_discard_count() { return std::exchange(discard_count_, 0); }

// The packets that other sources sent after the new source's last one keep waiting.
void SourceSelector::select_first_waiting_source(InputPackets& output) {
  source_ = waiting_packets_.front().source;
  const auto is_selected = [this](const InputPacket& packet) { return packet.source == source_; };
  for (auto count = std::count_if(waiting_packets_.begin(), waiting_packets_.end(), is_selected); count > 0; --count) {
    while (!is_selected(waiting_packets_.front())) discard_first_packet();
    last_arrival_time_ = waiting_packets_.front().arrival_time;
    output.push_back(std::move(waiting_packets_.front()));
    waiting_packets_.pop_front();
  }
}

void SourceSelector::discard_first_packet() {
  ++discard_count_;
  last_discarded_source_ = waiting_packets_.front().source;
  waiting_packets_.pop_front();
}

}  // namespace feedrelay
