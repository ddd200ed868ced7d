#include "media/rist/rist_output.h"

#include <condition_variable>
#include <mutex>

#include "core/base/random.h"
#include "media/rist/rist_supervisor.h"

namespace feedrelay {
namespace {

// All workers get the same flow ID, and continue the sequence numbers. So a decoder sees a restart as a loss.
class RistWorkerTransport final : public DecoderTransport, public RistSupervisor::Listener {
 public:
  explicit RistWorkerTransport(RistOptions options) : options_(std::move(options)) {}

  Result<> start_worker(const Url& url) {
    const uint32_t flow_id = static_cast<uint32_t>(Random::draw_system_seed() << 2) | 2;
    return RistSupervisor::start(url, options_, RistRole::kOutput, flow_id, *this).map([this](auto supervisor) {
      supervisor_ = std::move(supervisor);
    });
  }

  std::vector<DecoderId> list_decoders() const override {
    const std::lock_guard lock(mutex_);
    std::vector<DecoderId> decoders;
    for (const auto& [worker_id, id] : decoder_ids_) decoders.push_back(id);
    return decoders;
  }

  uint64_t get_dropped_count() const override { return expired_count_ + unsettled_count_; }
  DropBounds get_drop_bounds() const override { return {expired_count_, unsettled_count_}; }
  std::optional<Duration> get_max_send_delay() const override { return options_.get_max_buffer_time(); }

  // Blocks while the channel is full, at most until the supervisor ends the worker.
  SendResult send_payload(DecoderId decoder, const Payload& payload) override {
    std::unique_lock lock(mutex_);
    const auto entry = std::ranges::find(decoder_ids_, decoder, &DecoderIds::value_type::second);
    // A failure has taken the decoder of a packet that was already queued.
    if (entry == decoder_ids_.end())
      return decoder < first_decoder_id_ ? SendResult::kExpired : SendResult::kDisconnected;
    const RistPayloadRequest request{entry->first, payload.sequence, to_message_time(payload.release_time),
                                     to_message_time(payload.deadline)};
    const std::shared_ptr<WorkerChannel> channel = channel_;
    ++request_count_;
    lock.unlock();
    send_rist_message(*channel, request, payload.bytes);
    return SendResult::kSent;
  }

  std::vector<DecoderId> finish() override {
    std::unique_lock lock(mutex_);
    if (const std::shared_ptr<WorkerChannel> channel = channel_) {
      lock.unlock();
      send_rist_message(*channel, RistFinishRequest{});
      lock.lock();
      has_changed_.wait(lock, [&] { return channel_ != channel || status_.is_finished != 0; });
    }
    lock.unlock();
    return list_decoders();
  }

  void on_worker_start(const std::shared_ptr<WorkerChannel>& channel) override {
    const std::lock_guard lock(mutex_);
    channel_ = channel;
  }

  void on_worker_message(Bytes message) override {
    const auto status = take_rist_message<RistOutputStatus>(message);
    if (!status) return;
    const std::lock_guard lock(mutex_);
    expired_count_ += status->expired_count - std::exchange(status_, *status).expired_count;
    DecoderIds ids;
    while (const auto worker_id = take_structure<DecoderId>(message)) {
      const auto entry = decoder_ids_.find(*worker_id);
      ids.emplace(*worker_id, entry != decoder_ids_.end() ? entry->second : next_decoder_id_++);
    }
    decoder_ids_ = std::move(ids);
    has_changed_.notify_all();
  }

  void on_worker_failure() override {
    const std::lock_guard lock(mutex_);
    unsettled_count_ += request_count_ - std::min(request_count_, status_.settled_count);
    channel_.reset();
    decoder_ids_.clear();
    first_decoder_id_ = next_decoder_id_;
    request_count_ = 0;
    status_ = {};
    has_changed_.notify_all();
  }

 private:
  // By the worker's IDs, which the next worker uses again.
  using DecoderIds = std::map<DecoderId, DecoderId>;

  const RistOptions options_;
  std::atomic<uint64_t> expired_count_ = 0;
  std::atomic<uint64_t> unsettled_count_ = 0;  // Packets that failed workers may not have sent.
  mutable std::mutex mutex_;                   // For the rest. It is never held while a message is sent.
  std::condition_variable has_changed_;
  DecoderId next_decoder_id_ = 0;
  // Of the current worker.
  std::shared_ptr<WorkerChannel> channel_;
  DecoderIds decoder_ids_;
  DecoderId first_decoder_id_ = 0;
  uint64_t request_count_ = 0;
  RistOutputStatus status_;
  std::unique_ptr<RistSupervisor> supervisor_;
};

}  // namespace

Result<std::unique_ptr<Output>> open_rist_output(Url& url) {
  const Result<RistOptions> options = RistOptions::read(url, RistRole::kOutput);
  if (!options) return tl::unexpected(options.error());
  auto transport = std::make_unique<RistWorkerTransport>(*options);
  if (Result<> started = transport->start_worker(url); !started) return tl::unexpected(started.error());
  return std::make_unique<FanOutOutput>(std::move(transport));
}

}  // namespace feedrelay
