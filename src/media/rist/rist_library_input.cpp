#include "media/rist/rist_library_input.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "media/common/listener_proxy.h"
#include "media/common/multicast.h"
#include "media/common/outage_estimator.h"
#include "media/common/overdue_detector.h"
#include "media/common/release_stamper.h"
#include "media/common/remote_address.h"
#include "media/common/silence_timer.h"
#include "media/common/stall_detector.h"
#include "media/rist/rist_caller_proxy.h"
#include "media/rist/rist_packet_validation.h"
#include "media/rist/rist_receiver_pool.h"
#include "media/rist/rist_simple_proxy.h"
#include "media/rist/rist_tunnel.h"
#include "media/rtp/rtp_reorder_buffer.h"
#include "platform/clock.h"

namespace feedrelay {
namespace {

// Saves a wake-up per packet.
constexpr Duration kReadInterval = 1ms;
// How late librist's statistics may be.
constexpr Duration kStatisticsTimeout = 500ms;
// How late a flow's first packet may be, without shortening the measured intervals of those behind it.
constexpr Duration kMaxReleaseLateness = 500ms;
constexpr size_t kMaxFlowCount = 64;
// For a parent that is suspended. It is the default socket buffer of a UDP input.
constexpr size_t kMaxQueuedBytes = 16 << 20;
// The upper half of a timestamp of librist counts seconds.
constexpr int kTickShift = 16;
using Ticks = std::chrono::duration<int64_t, std::ratio<1, 1 << kTickShift>>;

// A ListenerProxy::Router that sends a caller's datagrams to the receiver of their run.
struct TunnelRouter {
  ListenerProxy::Routing operator()(Instant now, const Route& route, const Datagram& datagram) {
    const Bytes packet = reader.read_packet(datagram);
    if (packet.empty()) return {.is_dropped = true};
    const bool is_restart = restart_detector.add_datagram(datagram);
    const uint64_t previous_number = destination.receiver_number;
    const auto next = receivers->route_packet(now, route, packet);
    destination = next.value_or(destination);
    ListenerProxy::Routing routing{.is_dropped = !next};
    if (next && next->timestamp_mask != 0)
      routing.replacement = apply_timestamp_mask({datagram.body.data(), datagram.get_size()}, next->timestamp_mask);
    if (!is_restart && destination.receiver_number == previous_number) return routing;
    routing.library_address = destination.address;
    routing.first_datagrams = reader.build_session_start();
    return routing;
  }

  RistReceiverPool* receivers;
  RistTunnelReader reader;
  RistRestartDetector restart_detector{};
  RistReceiverPool::Destination destination{receivers->get_shared_address()};
};

// A packet's arrival time is when librist releases it from its recovery buffer.
class RistLibraryInput {
 public:
  RistLibraryInput(const RistOptions& options, const Url& url, const WorkerChannel& channel)
      : options_(options), remote_(url.host, url.port), channel_(channel), stamper_(2 * options.get_receive_delay()) {}

  // Returns only with an error.
  Error run() {
    Result<> result = options_.is_listener ? start_listening() : start_call();
    if (result) send_rist_message(channel_, RistInputBatch{});
    while (result) result = forward_packets();
    return result.error();
  }

 private:
  struct Flow {
    uint16_t last_sequence = 0;   // The streams of a flow share its numbers.
    uint32_t last_timestamp = 0;  // Of the selected stream.
    uint32_t skipped_count = 0;   // Since last_timestamp.
    Instant due_time = kLongAgo;  // Of last_timestamp, by the sender's clock.
    bool is_discontinuous = false;
    OutageEstimator outage_estimator;
    uint64_t receiver_number = 0;  // Of the last packet.
  };

  // Of the receivers that a caller starts for one run, a later one has a higher `receiver_number`.
  RistReceiver::Callbacks create_callbacks(uint64_t receiver_number) {
    return {std::bind_front(&RistLibraryInput::add_block, this, receiver_number),
            [this] { session_time_ = read_monotonic_clock(); },
            [this](Bytes packet) {
              if (is_first_transmission(packet)) ++admitted_count_;
              if (is_rist_rtcp(packet) && find_described_flow_id(packet)) ++description_count_;
            }};
  }

  Result<> start_listening() {
    if (is_multicast(options_.address)) {
      Result<MulticastInterface> interface = MulticastInterface::find(options_.address, options_.interface);
      if (!interface) return tl::unexpected(interface.error());
      interface_ = std::move(*interface);
    }
    receivers_.emplace(options_, create_callbacks(0));
    return receivers_->start_shared_receiver().and_then([this] { return open_proxy(); });
  }

  Result<> open_proxy() {
    listener_proxy_.reset();
    simple_proxy_.reset();
    Result<UdpSocket> socket = open_socket(options_.address);
    if (!socket) return tl::unexpected(socket.error());
    if (options_.profile == RIST_PROFILE_SIMPLE) {
      return open_socket({options_.address.ip, static_cast<uint16_t>(options_.address.port + 1)})
          .map([&](UdpSocket rtcp_socket) {
            simple_proxy_.emplace(std::move(*socket), std::move(rtcp_socket), *receivers_);
          });
    }
    listener_proxy_.emplace(std::move(*socket), receivers_->get_shared_address(),
                            TunnelRouter{&*receivers_, RistTunnelReader(options_.peer.secret)});
    return {};
  }

  Result<UdpSocket> open_socket(const SocketAddress& address) const {
    if (!interface_) return UdpSocket::open(address);
    return open_multicast_socket(address, interface_->get_index(), {.reuses_address = true});
  }

  // A membership ends with its interface, so this joins again when the interface returns.
  void follow_interface(Instant now) {
    if (now < interface_check_time_) return;
    interface_check_time_ = now + kInterfaceCheckInterval;
    const bool has_changed = interface_->refresh();
    if (!has_changed && (listener_proxy_ || simple_proxy_)) return;
    if (const Result<> opened = open_proxy(); !opened && has_changed)
      spdlog::warn("{}; still trying", opened.error().message);
  }

  // Does nothing until the sender's name has resolved.
  Result<> start_call() {
    const std::optional<SocketAddress> address = remote_.get_address();
    if (!address) return {};
    caller_proxy_.reset();
    return RistCallerProxy::open(*address, options_, std::bind_front(&RistLibraryInput::add_calling_context, this))
        .map([this](std::unique_ptr<RistCallerProxy> proxy) { caller_proxy_ = std::move(proxy); });
  }

  // The previous context stays until it has released what it holds.
  Result<RistReceiver*> add_calling_context(const SocketAddress& address, uint32_t run_tag) {
    auto receiver = std::make_unique<RistReceiver>(options_, run_tag, create_callbacks(++receiver_count_));
    return receiver->start_receiving(address).map([&] {
      const std::lock_guard lock(draining_mutex_);
      draining_contexts_.emplace(read_monotonic_clock() + 2 * options_.get_receive_delay(),
                                 std::exchange(receiver_, std::move(receiver)));
      return receiver_.get();
    });
  }

  // Fails if librist has hung.
  Result<> forward_packets() {
    const std::vector<Buffer> batches = take_batches();
    const bool is_idle = batches.empty();
    if (is_idle && !send_rist_message(channel_, RistInputBatch{})) return make_error("the parent process has ended");
    for (const Buffer& batch : batches) send_rist_message(channel_, RistInputBatch{}, batch);
    if (const uint64_t count = other_stream_count_.exchange(0); count > 0) {
      send_rist_message(channel_, RistDiscardReport{count},
                        view_text(fmt::format("a RIST stream has the virtual port {}, and virt-dst-port is {}",
                                              other_stream_port_.load(), options_.virtual_port)));
    }
    if (interface_ && is_idle) follow_interface(read_monotonic_clock());
    if (receivers_) receivers_->remove_idle_receivers(read_monotonic_clock());
    if (!options_.is_listener) follow_sender(read_monotonic_clock());
    std::this_thread::sleep_for(kReadInterval);
    return check_library(read_monotonic_clock());
  }

  // The counts are of all receivers, so no other sender can end an input that delivers.
  Result<> check_library(Instant now) {
    if (overdue_detector_.update_counts(now, admitted_count_, released_count_, options_.get_receive_delay()))
      send_rist_message(channel_, RistOverdueReport{});
    const Duration timeout = 2 * options_.get_receive_delay() + kRistStallTimeout;
    if (release_stall_.update_counts(now, admitted_count_, released_count_) > timeout)
      return make_error("librist has received packets for {} ms, and has released none", timeout / 1ms);
    // A sender that gets no RTCP may stop its data. A listener sends RTCP only to a sender that has described itself.
    const Duration rtcp_timeout = options_.get_keepalive_interval() + kRistStallTimeout;
    const uint64_t reply_count = listener_proxy_ ? listener_proxy_->get_reply_count()
                                 : simple_proxy_ ? simple_proxy_->get_reply_count()
                                                 : 0;
    library_silence_.update_silence(now, caller_proxy_ ? caller_proxy_->get_library_time() : now);
    if (options_.is_listener ? session_stall_.update_counts(now, description_count_, reply_count) > rtcp_timeout
                             : library_silence_.has_expired(rtcp_timeout))
      return make_error("librist has sent no RTCP for {} ms", rtcp_timeout / 1ms);
    return {};
  }

  void follow_sender(Instant now) {
    {
      const std::lock_guard lock(draining_mutex_);
      draining_contexts_.erase(draining_contexts_.begin(), draining_contexts_.lower_bound(now));
    }
    if (caller_proxy_ && caller_proxy_->take_session_timeout()) send_rist_message(channel_, RistSessionTimeoutReport{});
    silence_timer_.update_silence(now, session_time_);
    const bool has_answer = !silence_timer_.has_expired(options_.get_receive_delay() + kStatisticsTimeout);
    if (const std::optional<SocketAddress> address = remote_.get_address())
      silence_reporter_.update_state(now, has_answer, *address);
    if (has_answer || !remote_.refresh(now)) return;
    if (const Result<> started = start_call(); !started)
      spdlog::error("cannot call the RIST sender: {}", started.error().message);
  }

  std::vector<Buffer> take_batches() {
    std::unique_lock lock(mutex_);
    has_packets_.wait_for(lock, kRistHeartbeatInterval, [this] { return !batches_.empty(); });
    stamper_.note_progress(read_monotonic_clock());
    queued_bytes_ = 0;
    return std::exchange(batches_, {});
  }

  // Unlike librist's statistics, the sequence numbers also show what it dropped as too old or for a full queue.
  void add_block(uint64_t receiver_number, const RistReceiver& receiver, const rist_data_block& block) {
    const uint32_t source_id = block.flow_id ^ receiver.get_run_tag();
    ++released_count_;
    const RtpHeader header{source_id, static_cast<uint16_t>(block.seq),
                           static_cast<uint32_t>(block.ts_ntp >> kTickShift)};
    const std::lock_guard lock(mutex_);
    if (flows_.size() > kMaxFlowCount) flows_.clear();
    const auto [entry, is_new] = flows_.try_emplace(source_id, Flow{header.sequence, header.timestamp});
    Flow& flow = entry->second;
    // The next receiver has passed this packet of a draining one, and has counted it as lost.
    if (receiver_number < flow.receiver_number) return;
    flow.receiver_number = receiver_number;
    if (is_new) flow.skipped_count = receiver.count_initial_losses(header.sequence);
    const auto step = static_cast<uint16_t>(header.sequence - std::exchange(flow.last_sequence, header.sequence));
    flow.skipped_count += step > 1 && step <= kMaxRtpDropout ? step - 1U : 0U;
    flow.is_discontinuous |= step != 1;
    // librist leaves this to its caller. It retransmits to the even port.
    if (options_.virtual_port != 0 && (block.virt_dst_port | 1) != (options_.virtual_port | 1)) {
      other_stream_port_ = block.virt_dst_port;
      ++other_stream_count_;
      return;
    }
    const Ticks interval(static_cast<int32_t>(header.timestamp - std::exchange(flow.last_timestamp, header.timestamp)));
    const Instant now = read_monotonic_clock();
    stamper_.note_progress(now);
    const Instant due_time = !is_new && stamper_.is_catching_up(now)
                                 ? stamper_.get_last_arrival_time() + std::chrono::ceil<Duration>(interval)
                                 : now;
    const bool is_discontinuous = std::exchange(flow.is_discontinuous, false);
    InputPacket packet;
    stamper_.stamp_packet(now, due_time, is_discontinuous, packet);
    // After a stall, librist releases the packets on both sides of a loss at once, so `now` does not show its length.
    flow.due_time = is_new || interval < 0s ? now - kMaxReleaseLateness
                                            : std::min(now, flow.due_time + std::chrono::ceil<Duration>(interval));
    const uint32_t outage_count = flow.outage_estimator.add_packet(flow.due_time, header);
    packet.lost_count = std::max(is_discontinuous ? outage_count : 0, std::exchange(flow.skipped_count, 0));
    queue_packet({to_message_time(packet.arrival_time), source_id, block.flow_id, packet.lost_count, header.sequence,
                  static_cast<uint16_t>(block.payload_len), packet.follows_overflow},
                 static_cast<const uint8_t*>(block.payload));
  }

  void queue_packet(RistPacketHeader header, const uint8_t* payload) {
    if (queued_bytes_ >= kMaxQueuedBytes) {
      overflow_count_ += header.lost_count + 1;
      return;
    }
    header.follows_overflow |= overflow_count_ > 0 ? 1 : 0;
    header.lost_count += std::exchange(overflow_count_, 0);
    const size_t size = sizeof header + header.payload_bytes;
    if (batches_.empty() || batches_.back().size() + size > WorkerChannel::kMaxMessageBytes / 2)
      batches_.emplace_back();
    Buffer& batch = batches_.back();
    for (const Bytes part : {view_structure(header), Bytes(payload, header.payload_bytes)})
      batch.insert(batch.end(), part.begin(), part.end());
    queued_bytes_ += size;
    has_packets_.notify_one();
  }

  RistOptions options_;
  RemoteAddress remote_;
  const WorkerChannel& channel_;
  std::atomic<uint64_t> admitted_count_ = 0;  // First transmissions that librist has got.
  std::atomic<uint64_t> released_count_ = 0;
  std::atomic<uint64_t> description_count_ = 0;  // RTCP packets that start or continue a session.
  OverdueDetector overdue_detector_;
  StallDetector release_stall_;
  StallDetector session_stall_;
  SilenceTimer library_silence_;
  std::atomic<Instant> session_time_ = kLongAgo;  // When librist last had a sender's session.
  SilenceTimer silence_timer_;
  RistSilenceReporter silence_reporter_;
  std::atomic<uint64_t> other_stream_count_ = 0;  // Discarded packets that are not reported yet.
  std::atomic<uint16_t> other_stream_port_ = 0;
  std::mutex mutex_;  // For the members up to stamper_.
  std::condition_variable has_packets_;
  std::vector<Buffer> batches_;  // Bodies of RistInputBatch.
  size_t queued_bytes_ = 0;
  uint32_t overflow_count_ = 0;  // Packets that are lost since the last one in batches_.
  std::map<uint32_t, Flow> flows_;
  ReleaseStamper stamper_;
  std::mutex draining_mutex_;
  std::atomic<uint64_t> receiver_count_ = 0;
  std::multimap<Instant, std::unique_ptr<RistReceiver>> draining_contexts_;  // By the time of their removal.
  std::unique_ptr<RistReceiver> receiver_;     // It belongs to the thread of caller_proxy_ while that runs.
  std::optional<RistReceiverPool> receivers_;  // Of a listener.
  std::optional<MulticastInterface> interface_;
  Instant interface_check_time_ = kLongAgo;
  std::optional<RistSimpleProxy> simple_proxy_;
  std::optional<ListenerProxy> listener_proxy_;
  std::unique_ptr<RistCallerProxy> caller_proxy_;
};

}  // namespace

void run_rist_input(const Url& url, const RistOptions& options, const WorkerChannel& channel) {
  RistLibraryInput input(options, url, channel);
  exit_rist_worker(channel, input.run());
}

}  // namespace feedrelay
