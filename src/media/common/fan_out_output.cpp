#include "media/common/fan_out_output.h"

#include <algorithm>
#include <utility>

#include "platform/clock.h"

namespace feedrelay {
namespace {

// 280 ms at 600 Mbit/s.
constexpr size_t kMaxQueuedCount = 16384;
constexpr Duration kRetryInterval = 1ms;
constexpr Duration kFinishTimeout = 2s;
// A library that runs has sent a packet this long after it has taken it.
constexpr Duration kHandoverTime = 10ms;

// Returns how many of `decoders` it has removed.
size_t intersect_decoders(std::vector<DecoderId>& decoders, const std::vector<DecoderId>& others) {
  return std::erase_if(decoders, [&](DecoderId decoder) { return std::ranges::count(others, decoder) == 0; });
}

}  // namespace

FanOutOutput::FanOutOutput(std::unique_ptr<DecoderTransport> transport)
    : transport_(std::move(transport)), thread_([this](const std::stop_token& stop) { send_batches(stop); }) {}

bool FanOutOutput::is_connected(Instant /*now*/) {
  const std::vector<DecoderId> decoders = transport_->list_decoders();
  const size_t removed_count = intersect_decoders(started_decoders_, decoders);
  return removed_count > 0 ? !started_decoders_.empty() : !decoders.empty();
}

Result<size_t> FanOutOutput::write(Instant now, Instant deadline, std::span<const Bytes> payloads) {
  std::vector<DecoderId> previous_decoders = std::exchange(started_decoders_, transport_->list_decoders());
  Result<size_t> count = write_continuation(now, deadline, payloads);
  // A decoder that has not got this keyframe waits for the next one.
  if (count.value_or(0) == 0) started_decoders_ = std::move(previous_decoders);
  return count;
}

Result<size_t> FanOutOutput::write_continuation(Instant /*now*/, Instant deadline, std::span<const Bytes> payloads) {
  Batch batch{.decoders = transport_->list_decoders(), .deadline = deadline};
  // Where the first decoder starts is the caller's choice.
  if (started_decoders_.empty()) started_decoders_ = batch.decoders;
  intersect_decoders(batch.decoders, started_decoders_);
  batch.release_time = read_monotonic_clock();
  if (batch.decoders.empty() || batch.release_time >= deadline || queued_count_ >= kMaxQueuedCount) return 0;
  if (!continuous_decoders_) continuous_decoders_ = batch.decoders;
  intersect_decoders(*continuous_decoders_, batch.decoders);
  for (const Bytes payload : payloads) batch.payloads.emplace_back(payload.begin(), payload.end());
  queued_count_ += payloads.size();
  {
    const std::lock_guard lock(mutex_);
    batches_.push_back(std::move(batch));
  }
  has_batches_.notify_one();
  return payloads.size();
}

DropBounds FanOutOutput::get_drop_bounds() const {
  DropBounds bounds = transport_->get_drop_bounds();
  bounds.certain_count += skipped_count_;
  bounds.possible_count += possibly_late_count_;
  return bounds;
}

Result<> FanOutOutput::finish() {
  const Instant deadline = read_monotonic_clock() + kFinishTimeout;
  while (queued_count_ > 0 && read_monotonic_clock() < deadline) std::this_thread::sleep_for(kRetryInterval);
  thread_ = {};
  skipped_count_ += queued_count_.exchange(0);
  const std::vector<DecoderId> decoders = transport_->finish();
  if (continuous_decoders_) intersect_decoders(*continuous_decoders_, decoders);
  return {};
}

void FanOutOutput::send_batches(const std::stop_token& stop) {
  const std::optional<Duration> max_send_delay = transport_->get_max_send_delay();
  const auto has_batches = [this] { return !batches_.empty(); };
  std::deque<Batch> batches;
  for (uint64_t sequence = 0; !stop.stop_requested(); batches.clear()) {
    {
      std::unique_lock lock(mutex_);
      if (handovers_.empty()) {
        has_batches_.wait(lock, stop, has_batches);
      } else {
        has_batches_.wait_for(lock, stop, kHandoverTime, has_batches);
      }
      batches.swap(batches_);
    }
    settle_handovers(read_monotonic_clock());
    for (const Batch& batch : batches) {
      uint64_t sent_count = 0;
      for (const Buffer& payload : batch.payloads) {
        if (stop.stop_requested()) return;
        sent_count += send_to_decoders(stop, batch.decoders, {payload, sequence++, batch.release_time, batch.deadline});
        --queued_count_;
      }
      if (max_send_delay && batch.deadline != kNever)
        handovers_.push_back({read_monotonic_clock(), batch.deadline + *max_send_delay, sent_count});
    }
  }
}

// A stall of the process also stops the library's thread, which sends its queue afterwards, however late that is.
void FanOutOutput::settle_handovers(Instant now) {
  for (; !handovers_.empty() && now >= handovers_.front().time + kHandoverTime; handovers_.pop_front()) {
    if (now > handovers_.front().late_time) possibly_late_count_ += handovers_.front().packet_count;
  }
}

// While no decoder takes `payload` and a send buffer is full, it is offered again until its deadline. Returns how many
// decoders have taken it.
size_t FanOutOutput::send_to_decoders(const std::stop_token& stop, std::span<const DecoderId> decoders,
                                      const DecoderTransport::Payload& payload) {
  using enum DecoderTransport::SendResult;
  for (;; std::this_thread::sleep_for(kRetryInterval)) {
    size_t sent_count = 0;
    size_t full_count = 0;
    size_t expired_count = 0;
    for (const DecoderId decoder : decoders) {
      const DecoderTransport::SendResult result = transport_->send_payload(decoder, payload);
      sent_count += result == kSent ? 1 : 0;
      full_count += result == kBufferFull ? 1 : 0;
      expired_count += result == kExpired ? 1 : 0;
    }
    if (sent_count == 0 && full_count > 0 && read_monotonic_clock() < payload.deadline && !stop.stop_requested())
      continue;
    skipped_count_ += full_count + expired_count;
    return sent_count;
  }
}

}  // namespace feedrelay
