#include "media/rist_input.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "media/listener_proxy.h"
#include "media/multicast.h"
#include "media/outage_estimator.h"
#include "media/release_stamper.h"
#include "media/remote_address.h"
#include "media/rist_caller_proxy.h"
#include "media/rist_context.h"
#include "media/rtp_reorder_buffer.h"
#include "media/wildcard_listener.h"
#include "runtime/clock.h"
#include "runtime/native_address.h"

namespace feedrelay {
namespace {

constexpr Duration kReadTimeout = 20ms;
// Saves a wake-up per packet.
constexpr Duration kReadInterval = 1ms;
// How late librist's statistics may be.
constexpr Duration kStatisticsTimeout = 500ms;
constexpr size_t kMaxFlowCount = 64;
// The simple profile has its RTCP on the next port.
constexpr size_t kSimplePortCount = 2;
// The upper half of a timestamp of librist counts seconds.
constexpr int kTickShift = 16;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 1 << kTickShift>>;

// A packet's arrival time is when librist releases it from its recovery buffer.
class RistInput final : public Input, private RistReceiverListener {
 public:
  RistInput(const RistOptions& options, const Url& url, EventLoop& loop, InputListener& listener)
      : options_(options), remote_(url.host, url.port), poster_(loop, listener) {}

  Result<> start_receiving() {
    return (options_.is_listener ? start_listening() : start_call()).map([this] {
      thread_ = std::jthread([this](const std::stop_token& stop) {
        while (!stop.stop_requested()) forward_packets();
      });
    });
  }

  Duration get_receive_delay() const override { return options_.get_receive_delay(); }

 private:
  struct Flow {
    RtpHeader last_header;
    OutageEstimator outage_estimator;
  };

  Result<> start_listening() {
    Result<RistContext> context = start_rist_receiver(options_, *this);
    if (!context) return tl::unexpected(context.error());
    context_ = std::move(*context);
    const auto add_peer = [this](const SocketAddress& address) {
      return add_rist_peer(context_.get(), options_, address);
    };
    if (is_multicast(options_.address)) return add_peer(options_.address);
    if (options_.profile != RIST_PROFILE_SIMPLE) return listen_behind_proxy(add_peer);
    if (!is_wildcard(options_.address)) return listen_exclusively(add_peer);
    return WildcardListener::open(options_.address, kSimplePortCount, add_peer).map([this](WildcardListener listener) {
      wildcard_ = std::move(listener);
    });
  }

  // librist binds with SO_REUSEADDR, so a later process could take its datagrams. Sockets without that option reserve
  // the ports. Each is connected to itself, so that it receives nothing.
  Result<> listen_exclusively(const WildcardListener::BindCallback& add_peer) {
    for (SocketAddress address = options_.address; reservations_.size() < kSimplePortCount; ++address.port) {
      Result<UdpSocket> socket = UdpSocket::open(address, {.buffer_bytes = 4096});
      if (!socket) return tl::unexpected(socket.error());
      const NativeAddress native = NativeAddress::from_address(address);
      if (connect(socket->get_descriptor(), &native.generic, native.get_size()) != 0)
        return make_error("cannot reserve UDP address {}: {}", address.to_string(), describe_errno());
      reservations_.push_back(std::move(*socket));
    }
    for (const UdpSocket& socket : reservations_) socket.set_address_reuse(true);
    Result<> result = add_peer(options_.address);
    for (const UdpSocket& socket : reservations_) socket.set_address_reuse(false);
    return result;
  }

  // librist cannot report the port that it has bound, so a socket reserves one until then.
  Result<> listen_behind_proxy(const WildcardListener::BindCallback& add_peer) {
    Result<UdpSocket> socket = UdpSocket::open(options_.address);
    if (!socket) return tl::unexpected(socket.error());
    const Result<UdpSocket> reservation = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0));
    if (!reservation) return tl::unexpected(reservation.error());
    reservation->set_address_reuse(true);
    return add_peer(reservation->get_address()).map([&] {
      listener_proxy_.emplace(std::move(*socket), reservation->get_address(),
                              [detector = RistRestartDetector()](const Datagram& datagram) mutable {
                                return detector.add_datagram(datagram);
                              });
    });
  }

  // Does nothing until the sender's name has resolved.
  Result<> start_call() {
    const std::optional<SocketAddress> address = remote_.get_address();
    if (!address) return {};
    caller_proxy_.reset();
    return RistCallerProxy::open(*address, std::bind_front(&RistInput::add_calling_context, this))
        .map([this](std::unique_ptr<RistCallerProxy> proxy) { caller_proxy_ = std::move(proxy); });
  }

  // The previous context stays until it has released what it holds.
  Result<> add_calling_context(const SocketAddress& address) {
    Result<RistContext> context = start_rist_receiver(options_, *this);
    if (!context) return tl::unexpected(context.error());
    return add_rist_peer(context->get(), options_, address).map([&] {
      const std::lock_guard lock(draining_mutex_);
      draining_contexts_.emplace(read_monotonic_clock() + 2 * options_.get_receive_delay(),
                                 std::exchange(context_, std::move(*context)));
    });
  }

  void forward_packets() {
    poster_.post_packets(take_packets());
    if (wildcard_) wildcard_->bind_dialled_addresses();
    if (!options_.is_listener) follow_sender(read_monotonic_clock());
    std::this_thread::sleep_for(kReadInterval);
  }

  void follow_sender(Instant now) {
    {
      const std::lock_guard lock(draining_mutex_);
      draining_contexts_.erase(draining_contexts_.begin(), draining_contexts_.lower_bound(now));
    }
    const bool has_answer = now <= session_time_.load() + options_.get_receive_delay() + kStatisticsTimeout;
    if (const std::optional<SocketAddress> address = remote_.get_address())
      silence_reporter_.update_state(now, has_answer, *address);
    if (has_answer || !remote_.refresh(now)) return;
    if (const Result<> started = start_call(); !started)
      spdlog::error("cannot call the RIST sender: {}", started.error().message);
  }

  InputPackets take_packets() {
    std::unique_lock lock(mutex_);
    has_packets_.wait_for(lock, kReadTimeout, [this] { return !packets_.empty(); });
    stamper_.note_progress(read_monotonic_clock());
    return std::exchange(packets_, {});
  }

  // Unlike librist's statistics, the sequence numbers also show what it dropped as too old or for a full queue.
  void on_block(const rist_data_block& block) override {
    const auto* payload = static_cast<const uint8_t*>(block.payload);
    InputPacket packet{.payload = Buffer(payload, payload + block.payload_len), .source = {.stream_id = block.flow_id}};
    const RtpHeader header{block.flow_id, static_cast<uint16_t>(block.seq),
                           static_cast<uint32_t>(block.ts_ntp >> kTickShift)};
    const std::lock_guard lock(mutex_);
    if (flows_.size() > kMaxFlowCount) flows_.clear();
    const auto [entry, is_new] = flows_.try_emplace(block.flow_id, Flow{header});
    const RtpHeader previous = std::exchange(entry->second.last_header, header);
    const auto step = static_cast<uint16_t>(header.sequence - previous.sequence);
    const Ticks interval(static_cast<int32_t>(header.timestamp - previous.timestamp));
    const Instant now = read_monotonic_clock();
    stamper_.note_progress(now);
    const Instant due_time = !is_new && stamper_.is_catching_up(now)
                                 ? stamper_.get_last_arrival_time() + std::chrono::ceil<Duration>(interval)
                                 : now;
    stamper_.stamp_packet(now, due_time, step != 1, packet);
    packet.lost_count = std::max(entry->second.outage_estimator.add_packet(packet.arrival_time, header),
                                 step > 1 && step <= kMaxRtpDropout ? step - 1U : 0U);
    packets_.push_back(std::move(packet));
    has_packets_.notify_one();
  }

  void on_statistics(const rist_stats_receiver_flow& /*statistics*/) override {
    session_time_ = read_monotonic_clock();
  }

  RistOptions options_;
  RemoteAddress remote_;
  PacketPoster poster_;
  std::atomic<Instant> session_time_ = kLongAgo;  // When librist last had a sender's session.
  RistSilenceReporter silence_reporter_;
  std::mutex mutex_;  // For packets_, flows_ and stamper_.
  std::condition_variable has_packets_;
  InputPackets packets_;
  std::map<uint32_t, Flow> flows_;
  ReleaseStamper stamper_;
  std::mutex draining_mutex_;
  std::multimap<Instant, RistContext> draining_contexts_;  // By the time of their removal.
  RistContext context_;                                    // It belongs to the thread of caller_proxy_ while that runs.
  std::vector<UdpSocket> reservations_;
  std::optional<WildcardListener> wildcard_;
  std::optional<ListenerProxy> listener_proxy_;
  std::unique_ptr<RistCallerProxy> caller_proxy_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Input>> open_rist_input(Url& url, EventLoop& loop, InputListener& listener) {
  const Result<RistOptions> options = RistOptions::read(url, RistRole::kInput);
  if (!options) return tl::unexpected(options.error());
  auto input = std::make_unique<RistInput>(*options, url, loop, listener);
  if (Result<> started = input->start_receiving(); !started) return tl::unexpected(started.error());
  return input;
}

}  // namespace feedrelay
