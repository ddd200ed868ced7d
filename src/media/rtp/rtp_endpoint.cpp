#include "media/rtp/rtp_endpoint.h"

#include <bitstream/ietf/rtp.h>
#include <bitstream/ietf/rtp3551.h>

#include "core/base/random.h"
#include "media/common/single_source_input.h"
#include "media/rtp/rtp_numbering.h"
#include "media/rtp/rtp_payload_filter.h"
#include "media/rtp/rtp_reorder_buffer.h"
#include "media/rtp/rtp_source_tracker.h"
#include "media/udp/udp_input.h"
#include "media/udp/udp_output.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

constexpr int64_t kDefaultReorderTimeoutUs = 30'000;

void ignore_rtcp_options(Url& url) {
  url.options.ignore_options({"rtcpport", "rtcp_port", "localrtcpport", "local_rtcpport"});
}

// Runs an RtpPayloadFilter between a UDP input and its listener.
class PayloadFilterInput final : public Input, public InputListener {
 public:
  static Result<std::unique_ptr<Input>> open(Url& url, EventLoop& loop, InputListener& listener,
                                             RtpPayloadFilter filter) {
    auto result = std::make_unique<PayloadFilterInput>(loop, listener, std::move(filter));
    return open_udp_input(url, loop, *result).map([&](std::unique_ptr<Input> input) -> std::unique_ptr<Input> {
      result->udp_input_ = std::move(input);
      return std::move(result);
    });
  }

  PayloadFilterInput(EventLoop& loop, InputListener& listener, RtpPayloadFilter filter)
      : listener_(listener), filter_(std::move(filter)), timer_(loop, [this](Instant now) {
          InputPackets media;
          filter_.select_payload_type(now, media);
          return deliver_media(now, std::move(media));
        }) {}

  Duration get_receive_delay() const override {
    const Instant deadline = filter_.get_deadline();
    return deadline == kNever ? Duration{} : std::max(deadline - read_monotonic_clock(), kInputReadTimeout);
  }
  void start(DataRate declared_rate) override { udp_input_->start(declared_rate); }
  Instant get_unread_time() const override { return udp_input_->get_unread_time(); }

  void on_packets(Instant now, InputPackets datagrams) override {
    InputPackets media;
    media.reserve(datagrams.size());
    for (InputPacket& datagram : datagrams) filter_.add_datagram(std::move(datagram), media);
    timer_.set_deadline(std::max(deliver_media(now, std::move(media)), now + kInputReadTimeout));
  }
  void on_discard(Instant now, uint64_t count, const std::string& reason) override {
    listener_.on_discard(now, count, reason);
  }
  void on_end(Instant now, const Result<>& result) override { listener_.on_end(now, result); }
  Duration get_read_interval() const override { return listener_.get_read_interval(); }

 private:
  // Returns the filter's deadline.
  Instant deliver_media(Instant now, InputPackets media) {
    if (const uint64_t count = filter_.take_discard_count(); count > 0) {
      on_discard(now, count,
                 fmt::format("RTP packets of payload type {} are FEC or another stream beside the media",
                             filter_.get_discarded_type()));
    }
    if (!media.empty()) listener_.on_packets(now, std::move(media));
    return filter_.get_deadline();
  }

  InputListener& listener_;
  RtpPayloadFilter filter_;
  Timer timer_;
  std::unique_ptr<Input> udp_input_;
};

class RtpInput final : public Input, public InputListener {
 public:
  RtpInput(Duration reorder_timeout, EventLoop& loop, InputListener& listener)
      : listener_(listener), buffer_(reorder_timeout), reorder_timer_(loop, [this](Instant now) {
          InputPackets packets;
          // After a stall, the packet that fills a hole may still be in the socket.
          const Instant read_time = std::min(now, get_unread_time());
          buffer_.expire_holes(read_time, packets);
          return std::max(deliver_packets(now, std::move(packets)),
                          read_time < now ? now + kMinReadInterval : kLongAgo);
        }) {}

  Result<> open_socket(Url& url, EventLoop& loop) {
    const RtpPayloadFilter filter([this](const InputPacket& datagram) {
      if (const std::optional<RtpPacket> packet = RtpPacket::parse(datagram.payload))
        buffer_.add_parity(datagram.arrival_time, *packet);
    });
    return SingleSourceInput::open(
               loop, *this,
               [&](InputListener& selector) { return PayloadFilterInput::open(url, loop, selector, filter); },
               [this](Instant now, InputPacket& datagram) { return identify_source(now, datagram); })
        .map([this](std::unique_ptr<Input> input) { udp_input_ = std::move(input); });
  }

  Duration get_hold_time() const override { return std::max(buffer_.get_hold_time(), udp_input_->get_hold_time()); }
  Duration get_receive_delay() const override { return udp_input_->get_receive_delay() + buffer_.get_max_wait(); }
  void start(DataRate declared_rate) override { udp_input_->start(declared_rate); }
  Instant get_unread_time() const override { return udp_input_->get_unread_time(); }
  void note_source_end(const RtpHeader& last_header) override { udp_input_->note_source_end(last_header); }

  void on_packets(Instant now, InputPackets datagrams) override {
    InputPackets packets;
    for (const InputPacket& datagram : datagrams) {
      if (datagram.follows_overflow) overflow_time_ = std::min(overflow_time_, datagram.arrival_time);
      if (const std::optional<RtpPacket> packet = RtpPacket::parse(datagram.payload))
        buffer_.add_packet(datagram.arrival_time, *packet, packets);
    }
    reorder_timer_.set_deadline(deliver_packets(now, std::move(packets)));
  }

  void on_discard(Instant now, uint64_t count, const std::string& reason) override {
    listener_.on_discard(now, count, reason);
  }
  void on_end(Instant now, const Result<>& result) override { listener_.on_end(now, result); }
  Duration get_read_interval() const override { return listener_.get_read_interval(); }
  Duration get_takeover_timeout() const override { return listener_.get_takeover_timeout(); }

 private:
  bool identify_source(Instant now, InputPacket& datagram) {
    const std::optional<RtpPacket> packet = RtpPacket::parse(datagram.payload);
    if (packet) {
      datagram.source = sources_.identify_source(datagram.source.address, *packet);
      datagram.rtp = {packet->source_id, packet->sequence, packet->timestamp};
    } else if (!is_rtcp_packet(datagram.payload)) {
      on_discard(now, 1, "the RTP input received datagrams that are not RTP; raw MPEG-TS needs udp://");
    }
    return packet.has_value();
  }

  // Returns when to give up the next hole: after a packet that has filled it in time has been read.
  Instant deliver_packets(Instant now, InputPackets packets) {
    if (const uint64_t count = buffer_.take_stray_count(); count > 0)
      on_discard(now, count, "the RTP input received sequence numbers that do not fit the stream");
    for (InputPacket& packet : packets) {
      packet.follows_overflow = packet.arrival_time >= overflow_time_;
      if (packet.follows_overflow) overflow_time_ = kNever;
    }
    if (!packets.empty()) listener_.on_packets(now, std::move(packets));
    const Instant deadline = buffer_.get_deadline();
    return deadline == kNever ? kNever : deadline + get_read_interval();
  }

  InputListener& listener_;
  RtpSourceTracker sources_;
  RtpReorderBuffer buffer_;
  Instant overflow_time_ = kNever;  // The arrival of a datagram in `buffer_` that follows an overflow.
  Timer reorder_timer_;
  std::unique_ptr<Input> udp_input_;
};

// RFC 2250: payload type 33, and a 90 kHz timestamp of the transmission time. A subscription's packets have their
// source timestamps instead, which differ from that by the constant delay.
class RtpOutput final : public Output {
 public:
  RtpOutput(std::unique_ptr<Output> udp_output, uint32_t source_id)
      : udp_output_(std::move(udp_output)), source_id_(source_id) {}

  bool is_connected(Instant now) override { return udp_output_->is_connected(now); }
  void describe_payloads(std::span<const PacketHeader> headers) override { headers_ = headers; }
  void describe_gap(uint64_t packet_count) override { numbering_.skip_packets(packet_count); }
  void describe_switch() override {
    numbering_ = {};
    is_switching_ = true;
  }
  std::optional<RtpDiscontinuity> take_rtp_discontinuity() override { return numbering_.take_discontinuity(); }

  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override {
    const std::span<const PacketHeader> headers = std::exchange(headers_, {});
    buffers_.resize(std::max(buffers_.size(), payloads.size()));
    datagrams_.clear();
    for (size_t index = 0; index < payloads.size(); ++index) {
      Buffer& buffer = buffers_[index];
      buffer.assign(RTP_HEADER_SIZE, 0);
      rtp_set_hdr(buffer.data());
      rtp_set_type(buffer.data(), RTP_TYPE_MP2T);
      if (headers.empty()) {
        rtp_set_seqnum(buffer.data(), static_cast<uint16_t>(next_sequence_ + index));
        rtp_set_timestamp(buffer.data(), to_rtp_timestamp(now.time_since_epoch()));
        rtp_set_int_ssrc(buffer.data(), source_id_);
      } else {
        const Numbers numbers = assign_numbers(headers[index]);
        rtp_set_seqnum(buffer.data(), numbers.sequence);
        rtp_set_timestamp(buffer.data(), to_rtp_timestamp(headers[index].timestamp.time_since_epoch()));
        rtp_set_int_ssrc(buffer.data(), numbers.source_id);
      }
      buffer.insert(buffer.end(), payloads[index].begin(), payloads[index].end());
      datagrams_.emplace_back(buffer);
    }
    Result<size_t> count = udp_output_->write(now, deadline, datagrams_);
    next_sequence_ += count.value_or(0);
    if (count.value_or(0) > 0) {
      const uint8_t* last_header = buffers_[*count - 1].data();
      last_numbers_ = {rtp_get_seqnum(last_header), rtp_get_int_ssrc(last_header)};
    }
    return count;
  }

 private:
  struct Numbers {
    uint16_t sequence = 0;
    uint32_t source_id = 0;
  };

  // After a switch, the numbers continue those of the previous feed. At a jump, ffmpeg would discard up to 32,768
  // packets.
  Numbers assign_numbers(const PacketHeader& header) {
    const uint16_t sequence = numbering_.assign_sequence(header);
    if (std::exchange(is_switching_, false) && last_numbers_) {
      sequence_offset_ = static_cast<uint16_t>(last_numbers_->sequence + 1 - sequence);
      source_id_ = last_numbers_->source_id ^ get_rtp_source_id(0, header.epoch);
    }
    return {static_cast<uint16_t>(sequence + sequence_offset_), get_rtp_source_id(source_id_, header.epoch)};
  }

  std::unique_ptr<Output> udp_output_;
  uint32_t source_id_;
  std::span<const PacketHeader> headers_;
  RtpNumbering numbering_;
  std::optional<Numbers> last_numbers_;
  uint16_t sequence_offset_ = 0;
  bool is_switching_ = false;
  uint64_t next_sequence_ = Random::draw_system_seed();  // For payloads without headers.
  std::vector<Buffer> buffers_;
  std::vector<Bytes> datagrams_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rtp_input(Url& url, EventLoop& loop, InputListener& listener) {
  ignore_rtcp_options(url);
  const std::chrono::microseconds timeout(
      url.options.take_integer({"max_delay"}, 0, 500'000).value_or(kDefaultReorderTimeoutUs));
  auto input = std::make_unique<RtpInput>(timeout, loop, listener);
  if (Result<> opened = input->open_socket(url, loop); !opened) return tl::unexpected(opened.error());
  return input;
}

Result<std::unique_ptr<Output>> open_rtp_output(Url& url, std::string_view feed) {
  ignore_rtcp_options(url);
  const auto source_id = static_cast<uint32_t>(feed.empty() ? Random::draw_system_seed() : hash_text(feed, 0));
  return open_udp_output(url).map([&](std::unique_ptr<Output> udp_output) -> std::unique_ptr<Output> {
    return std::make_unique<RtpOutput>(std::move(udp_output), source_id);
  });
}

}  // namespace feedrelay
