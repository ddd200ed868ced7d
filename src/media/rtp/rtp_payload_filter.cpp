#include "media/rtp/rtp_payload_filter.h"

#include <bitstream/ietf/rtp.h>
#include <bitstream/ietf/rtp3551.h>
#include <bitstream/mpeg/ts.h>

#include <algorithm>
#include <array>
#include <utility>

#include "media/common/source_selector.h"
#include "media/rtp/rtp_reorder_buffer.h"

namespace feedrelay {
namespace {

constexpr uint8_t kFirstDynamicType = 96;
constexpr size_t kTypeCount = 128;
constexpr size_t kFecHeaderBytes = 16;
// kTakeoverTimeout at 690 Mbit/s.
constexpr size_t kMaxWaitingCount = 32768;

bool is_transport_stream(uint8_t type, Bytes payload) {
  if (type == RTP_TYPE_MP2T) return true;
  if (payload.empty() || payload.size() % TS_SIZE != 0) return false;
  for (size_t offset = 0; offset < payload.size(); offset += TS_SIZE) {
    if (!ts_validate(&payload[offset])) return false;
  }
  return true;
}

// The FEC header of SMPTE ST 2022-1 has its E bit set, a zero mask, no flag but D, and a nonzero offset and count.
bool is_smpte_parity(uint8_t type, Bytes payload) {
  return type >= kFirstDynamicType && payload.size() > kFecHeaderBytes && (payload[4] & 0x80) != 0 &&
         (payload[5] | payload[6] | payload[7] | (payload[12] & ~0x40)) == 0 && payload[13] != 0 && payload[14] != 0;
}

}  // namespace

void RtpPayloadFilter::add_datagram(InputPacket datagram, InputPackets& output) {
  const std::optional<RtpPacket> packet = RtpPacket::parse(datagram.payload);
  if (!packet) return output.push_back(std::move(datagram));
  const uint8_t type = rtp_get_type(datagram.payload.data());
  const Instant arrival_time = datagram.arrival_time;
  if (type == media_type_ || is_transport_stream(type, packet->payload)) {
    discard_waiting_datagrams();
    return pass_media(type, std::move(datagram), output);
  }
  if (is_smpte_parity(type, packet->payload)) return discard_datagram(type, datagram);
  // The parity behind the last packets before a pause starts no stream.
  if (media_type_ && !waiting_datagrams_.empty() &&
      arrival_time - waiting_datagrams_.back().datagram.arrival_time > kTakeoverTimeout)
    discard_waiting_datagrams();
  waiting_datagrams_.push_back({type, std::move(datagram)});
  select_payload_type(waiting_datagrams_.size() < kMaxWaitingCount ? arrival_time : kNever, output);
}

Instant RtpPayloadFilter::get_deadline() const {
  if (waiting_datagrams_.empty()) return kNever;
  const Instant deadline = waiting_datagrams_.front().datagram.arrival_time + kTakeoverTimeout;
  return !media_type_ || waiting_datagrams_.back().datagram.arrival_time >= deadline ? deadline : kNever;
}

// Parity has fewer packets than the media that it protects.
void RtpPayloadFilter::select_payload_type(Instant now, InputPackets& output) {
  if (waiting_datagrams_.empty() || now < get_deadline()) return;
  std::array<size_t, kTypeCount> counts{};
  for (const WaitingDatagram& waiting : waiting_datagrams_) ++counts[waiting.type];
  const auto selected_type = static_cast<uint8_t>(std::ranges::max_element(counts) - counts.begin());
  media_type_ = selected_type;
  for (WaitingDatagram& waiting : std::exchange(waiting_datagrams_, {})) {
    if (waiting.type == selected_type) {
      pass_media(waiting.type, std::move(waiting.datagram), output);
    } else {
      discard_datagram(waiting.type, waiting.datagram);
    }
  }
}

uint64_t RtpPayloadFilter::take_discard_count() { return std::exchange(discard_count_, 0); }

// The MPEG-TS of a second sender does not displace a type that is live.
void RtpPayloadFilter::pass_media(uint8_t type, InputPacket datagram, InputPackets& output) {
  if (type == media_type_ || datagram.arrival_time - media_time_ > kTakeoverTimeout) {
    media_type_ = type;
    media_time_ = datagram.arrival_time;
  }
  datagram.follows_overflow |= std::exchange(follows_overflow_, false);
  output.push_back(std::move(datagram));
}

void RtpPayloadFilter::discard_datagram(uint8_t type, const InputPacket& datagram) {
  if (on_discard_) on_discard_(datagram);
  ++discard_count_;
  discarded_type_ = type;
  follows_overflow_ |= datagram.follows_overflow;
}

void RtpPayloadFilter::discard_waiting_datagrams() {
  for (const WaitingDatagram& waiting : waiting_datagrams_) discard_datagram(waiting.type, waiting.datagram);
  waiting_datagrams_.clear();
}

}  // namespace feedrelay
