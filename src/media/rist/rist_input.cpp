#include "media/rist/rist_input.h"

#include "media/common/overdue_detector.h"
#include "media/rist/rist_supervisor.h"

namespace feedrelay {
namespace {

class RistInput final : public Input, public RistSupervisor::Listener {
 public:
  RistInput(RistOptions options, EventLoop& loop, InputListener& listener)
      : options_(std::move(options)), poster_(loop, listener) {}

  Result<> start_worker(const Url& url) {
    return RistSupervisor::start(url, options_, RistRole::kInput, 0, *this).map([this](auto supervisor) {
      supervisor_ = std::move(supervisor);
    });
  }

  Duration get_receive_delay() const override { return options_.get_receive_delay(); }

  void on_worker_message(Bytes message) override {
    if (take_rist_message<RistInputBatch>(message)) {
      poster_.post_packets(read_packets(message));
    } else if (const auto report = take_rist_message<RistDiscardReport>(message)) {
      poster_.post_discard(report->packet_count, std::string(message.begin(), message.end()));
    } else if (take_rist_message<RistOverdueReport>(message)) {
      poster_.post_stall(OverdueDetector::kEvidenceLifetime);
    } else if (take_rist_message<RistSessionTimeoutReport>(message)) {
      poster_.post_unknown_loss("the RIST encoder was out of contact, and does not number its input without a session");
    }
  }

  void on_worker_failure() override {
    has_restarted_ = true;
    poster_.post_stall(get_receive_delay() + kReconnectionTimeout);
    poster_.post_unknown_loss("librist has failed, and its buffer is lost");
  }

 private:
  InputPackets read_packets(Bytes batch) {
    const Instant now = read_monotonic_clock();
    InputPackets packets;
    while (const auto header = take_structure<RistPacketHeader>(batch)) {
      if (header->payload_bytes > batch.size()) break;
      const Bytes payload = batch.first(header->payload_bytes);
      batch = batch.subspan(payload.size());
      arrival_time_ = std::max(arrival_time_, std::min(from_message_time(header->arrival_time), now));
      const bool follows_restart = std::exchange(has_restarted_, false);
      packets.push_back({.arrival_time = arrival_time_,
                         .payload = Buffer(payload.begin(), payload.end()),
                         .source = {.stream_id = header->stream_id},
                         .lost_count = std::max(header->lost_count, follows_restart ? count_skipped(*header) : 0),
                         .follows_overflow = follows_restart || header->follows_overflow != 0});
      last_header_ = header;
    }
    return packets;
  }

  // The sequence numbers between the last packet and `header`, or 0 if they do not tell the loss. The streams of a flow
  // share its numbers.
  uint32_t count_skipped(const RistPacketHeader& header) const {
    if (!last_header_ || last_header_->flow_id != header.flow_id || options_.virtual_port != 0) return 0;
    return static_cast<uint32_t>(std::max(static_cast<int16_t>(header.sequence - last_header_->sequence) - 1, 0));
  }

  const RistOptions options_;
  PacketPoster poster_;
  Instant arrival_time_ = kLongAgo;
  std::optional<RistPacketHeader> last_header_;
  bool has_restarted_ = false;  // Since last_header_.
  std::unique_ptr<RistSupervisor> supervisor_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rist_input(Url& url, EventLoop& loop, InputListener& listener) {
  const Result<RistOptions> options = RistOptions::read(url, RistRole::kInput);
  if (!options) return tl::unexpected(options.error());
  auto input = std::make_unique<RistInput>(*options, loop, listener);
  if (Result<> started = input->start_worker(url); !started) return tl::unexpected(started.error());
  return input;
}

}  // namespace feedrelay
