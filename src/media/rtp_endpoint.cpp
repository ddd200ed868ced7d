#include "media/rtp_endpoint.h"

#include <bitstream/ietf/rtp.h>
#include <bitstream/ietf/rtp3551.h>
#include <spdlog/spdlog.h>

#include "base/random.h"
#include "media/rtp_reorder_buffer.h"
#include "media/udp_input.h"
#include "media/udp_output.h"

namespace feedrelay {
namespace {

constexpr int64_t kDefaultReorderTimeoutUs = 30'000;
using RtpTicks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;

void ignore_rtcp_options(Url& url) {
  url.options.ignore_options({"rtcpport", "rtcp_port", "localrtcpport", "local_rtcpport"});
}

class RtpInput final : public Input, public InputListener {
 public:
  RtpInput(Duration reorder_timeout, EventLoop& loop, InputListener& listener)
      : listener_(listener), buffer_(reorder_timeout), reorder_timer_(loop, [this](Instant now) {
          InputPackets packets;
          buffer_.expire_holes(now, packets);
          return deliver_packets(now, std::move(packets));
        }) {}

  Result<> open_socket(Url& url, EventLoop& loop) {
    return open_udp_input(url, loop, *this).map([this](std::unique_ptr<Input> input) {
      udp_input_ = std::move(input);
    });
  }

  void on_packets(Instant now, InputPackets datagrams) override {
    InputPackets packets;
    for (const InputPacket& datagram : datagrams) {
      if (const std::optional<RtpPacket> packet = RtpPacket::parse(datagram.payload)) {
        buffer_.add_packet(datagram.arrival_time, *packet, packets);
      } else {
        ++invalid_count_;
      }
    }
    reorder_timer_.set_deadline(deliver_packets(now, std::move(packets)));
  }

  void on_end(Instant now, const Result<>& result) override { listener_.on_end(now, result); }

 private:
  // Returns the deadline of the next hole.
  Instant deliver_packets(Instant now, InputPackets packets) {
    const uint64_t fault_count = buffer_.get_lost_count() + invalid_count_;
    if (fault_count != reported_fault_count_ && now >= next_report_time_) {
      spdlog::warn(
          "RTP input: {} packets lost before the publisher, and {} datagrams ignored as not RTP (raw MPEG-TS needs "
          "udp://)",
          buffer_.get_lost_count(), invalid_count_);
      reported_fault_count_ = fault_count;
      next_report_time_ = now + 10s;
    }
    if (!packets.empty()) listener_.on_packets(now, std::move(packets));
    return buffer_.get_deadline();
  }

  InputListener& listener_;
  RtpReorderBuffer buffer_;
  uint64_t invalid_count_ = 0;
  uint64_t reported_fault_count_ = 0;
  Instant next_report_time_ = kLongAgo;
  Timer reorder_timer_;
  std::unique_ptr<Input> udp_input_;
};

// RFC 2250: payload type 33, and a 90 kHz timestamp of the transmission time.
class RtpOutput final : public Output {
 public:
  explicit RtpOutput(std::unique_ptr<Output> udp_output) : udp_output_(std::move(udp_output)) {}

  Result<size_t> write(Instant now, Instant deadline, std::span<const Bytes> payloads) override {
    const auto microseconds = std::chrono::duration_cast<std::chrono::microseconds>(now.time_since_epoch());
    const auto timestamp = static_cast<uint32_t>(std::chrono::duration_cast<RtpTicks>(microseconds).count());
    buffers_.resize(std::max(buffers_.size(), payloads.size()));
    datagrams_.clear();
    for (size_t index = 0; index < payloads.size(); ++index) {
      Buffer& buffer = buffers_[index];
      buffer.assign(RTP_HEADER_SIZE, 0);
      rtp_set_hdr(buffer.data());
      rtp_set_type(buffer.data(), RTP_TYPE_MP2T);
      rtp_set_seqnum(buffer.data(), static_cast<uint16_t>(next_sequence_ + index));
      rtp_set_timestamp(buffer.data(), timestamp);
      rtp_set_int_ssrc(buffer.data(), source_id_);
      buffer.insert(buffer.end(), payloads[index].begin(), payloads[index].end());
      datagrams_.emplace_back(buffer);
    }
    Result<size_t> count = udp_output_->write(now, deadline, datagrams_);
    next_sequence_ += count.value_or(0);
    return count;
  }

 private:
  std::unique_ptr<Output> udp_output_;
  uint32_t source_id_ = static_cast<uint32_t>(Random::draw_system_seed());
  uint64_t next_sequence_ = Random::draw_system_seed();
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

Result<std::unique_ptr<Output>> open_rtp_output(Url& url) {
  ignore_rtcp_options(url);
  return open_udp_output(url).map([](std::unique_ptr<Output> udp_output) -> std::unique_ptr<Output> {
    return std::make_unique<RtpOutput>(std::move(udp_output));
  });
}

}  // namespace feedrelay
