#include "media/common/source_selector.h"

#include <algorithm>
#include <utility>

namespace feedrelay {
namespace {

// kTakeoverTimeout at 690 Mbit/s.
constexpr size_t kMaxWaitingPackets = 32768;
// How many of a source's last packets a leg may have lost.
constexpr int kMaxEndDistance = 8;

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
  pass_packet(std::move(packet), output);
}

void SourceSelector::expire_source(Instant now, InputPackets& output) {
  while (!waiting_packets_.empty() && get_deadline() <= now) select_first_waiting_source(output);
}

bool SourceSelector::note_source_end(const RtpHeader& last_header) {
  has_source_ended_ |= last_header_ && last_header_->source_id == last_header.source_id &&
                       std::abs(static_cast<int16_t>(last_header_->sequence - last_header.sequence)) <= kMaxEndDistance;
  return has_source_ended_;
}

Instant SourceSelector::get_deadline() const {
  if (waiting_packets_.empty()) return kNever;
  if (!has_successor()) return last_arrival_time_ + kTakeoverTimeout;
  return has_source_ended_ ? last_arrival_time_ : last_arrival_time_ + timeout_;
}

uint64_t SourceSelector::take_discard_count() { return std::exchange(discard_count_, 0); }

// The packets that other sources sent after the new source's last one keep waiting.
void SourceSelector::select_first_waiting_source(InputPackets& output) {
  source_ = waiting_packets_.front().source;
  const auto is_selected = [this](const InputPacket& packet) { return packet.source == source_; };
  for (auto count = std::count_if(waiting_packets_.begin(), waiting_packets_.end(), is_selected); count > 0; --count) {
    while (!is_selected(waiting_packets_.front())) discard_first_packet();
    pass_packet(std::move(waiting_packets_.front()), output);
    waiting_packets_.pop_front();
  }
}

void SourceSelector::pass_packet(InputPacket packet, InputPackets& output) {
  last_arrival_time_ = packet.arrival_time;
  last_header_ = packet.rtp;
  has_source_ended_ = false;
  output.push_back(std::move(packet));
}

void SourceSelector::discard_first_packet() {
  ++discard_count_;
  last_discarded_source_ = waiting_packets_.front().source;
  waiting_packets_.pop_front();
}

}  // namespace feedrelay
