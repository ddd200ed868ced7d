#include "lab/srt/srt_audience.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <thread>

#include "lab/emulator/delay_queue.h"
#include "lab/emulator/scheduling.h"
#include "lab/emulator/thread_setup.h"
#include "lab/srt/decoder_checker.h"
#include "lab/srt/srt_receiver.h"
#include "platform/udp_sender.h"
#include "platform/udp_socket.h"

namespace feedrelay::lab {
namespace {

// A thread never waits on its sockets, because on loopback the sending edge would pay for each wake-up.
constexpr Duration kRoundInterval = 1ms;

// What the callers of one thread share.
struct SrtContext {
  explicit SrtContext(const SrtSetup& srt_setup)
      : setup(srt_setup),
        plan(setup.links.plan),
        clock(setup.links.clock),
        links(setup.links.make_table()),
        delay_queue(loop, clock, kRoundInterval),
        checker(plan, setup.record) {}

  const SrtSetup& setup;
  const Plan& plan;
  const ScenarioClock& clock;
  EventLoop loop;
  LinkTable links;
  DelayQueue delay_queue;
  Checker checker;
  size_t socket_read_count = 0;
  UdpSendCounters send_counters;
  std::vector<Datagram> datagrams;
};

}  // namespace

// One receiver with its socket and its emulated access link. It must exist for as long as the context's loop runs.
class SrtAudience::Caller final : private Network, private SrtReceiverListener {
 public:
  Caller(SrtContext& context, size_t index, std::atomic<bool>& is_admitted, Instant now)
      : context_(context),
        index_(index),
        planned_(context.plan.subscriptions[index]),
        access_(context.setup.accesses.at({planned_.rights_holder, planned_.region})),
        is_admitted_(is_admitted),
        checker_(context.checker, context.plan, context.setup.record, index, context.clock.to_scenario_time(now)),
        receiver_({access_.addresses, planned_.transport == Transport::kSrtGroup,
                   fmt::format("#!::u={},r={}", access_.holder, context.plan.feeds[planned_.feed].name), access_.keys,
                   context.plan.make_random("srt caller", index).draw_bits()},
                  *this, *this),
        on_inbound_arrival_([this](Instant time, DatagramBatch& batch) { handle_arrival(time, batch); }),
        on_outbound_arrival_([this](Instant, DatagramBatch& batch) {
          send_datagrams(socket_, batch.route, batch.list_datagrams(context_.datagrams), context_.send_counters);
        }),
        timer_(
            context.loop, [this](Instant time) { return poll_receiver(time); }, now) {
    const Host host{Host::Kind::kSubscriber, index};
    for (size_t position = 0; position < access_.addresses.size(); ++position) {
      const Host edge{Host::Kind::kNode, access_.edge_indexes[position]};
      links_.try_emplace(access_.addresses[position],
                         Links{context.links.make_route(edge, host, 0), context.links.make_route(host, edge, 0)});
    }
    open_socket(now);
  }

  void apply_event(Instant now, const PlannedEvent& event) {
    if (has_finished_) return;
    checker_.get_checker().add_event(event);
    if (event.is_link_fault()) context_.links.add_subscription_fault(event, index_);
    if (event.action == Action::kChangePort) open_socket(now);
    if (event.action != Action::kLeave) return;
    if (!is_stalled) receiver_.close();
    finish(now);
  }

  void finish(Instant now) {
    if (!std::exchange(has_finished_, true)) checker_.finish(context_.clock.to_scenario_time(now));
    is_admitted_ = false;
    watcher_.reset();
  }

  bool is_stalled = false;

 private:
  struct Links {
    EmulatedRoute inbound;
    EmulatedRoute outbound;
  };

  void open_socket(Instant now) {
    Result<UdpSocket> socket = UdpSocket::open(context_.setup.local_addresses[index_]);
    if (!socket) {
      context_.checker.get_totals().failures.add_failure("lab", context_.clock.to_scenario_time(now),
                                                         socket.error().message);
      return finish(now);
    }
    watcher_.reset();
    socket_ = std::move(*socket);
    const int uses_gro = context_.setup.uses_gro ? 1 : 0;
    setsockopt(socket_.get_descriptor(), SOL_UDP, UDP_GRO, &uses_gro, sizeof uses_gro);
    watcher_.emplace(context_.loop, socket_.get_descriptor(), [this](Instant) { read_socket(); });
  }

  void read_socket() {
    ++context_.socket_read_count;
    socket_.receive([this](Instant now, const Route& route, std::span<const Datagram> datagrams) {
      if (const auto links = links_.find(route.remote); links != links_.end())
        context_.delay_queue.transmit(now, links->second.inbound, {.remote = route.remote}, datagrams,
                                      on_inbound_arrival_);
    });
  }

  void handle_arrival(Instant now, const DatagramBatch& batch) {
    if (has_finished_ || is_stalled) return;
    for (const Datagram& datagram : batch.list_datagrams(context_.datagrams)) {
      if (const std::optional<SrtPacket> packet = SrtPacket::parse(datagram))
        receiver_.receive(now, batch.route.remote, *packet);
    }
  }

  Instant poll_receiver(Instant now) {
    if (has_finished_) return kNever;
    if (!is_stalled) receiver_.poll(now);
    return now + SrtReceiver::kPollInterval;
  }

  void send(const Route& route, std::span<const Datagram> datagrams) override {
    context_.delay_queue.transmit(read_monotonic_clock(), links_.at(route.remote).outbound, route, datagrams,
                                  on_outbound_arrival_);
  }

  void excuse_reconnection(Instant now, size_t address_index, bool is_connected) {
    if (planned_.transport == Transport::kSrtSocket)
      checker_.excuse_reconnection(context_.clock.to_scenario_time(now), access_.edge_indexes[address_index],
                                   is_connected);
  }

  void on_call(Instant now, size_t address_index) override {
    if (!is_admitted_) excuse_reconnection(now, address_index, false);
  }

  void on_acceptance(Instant now, size_t address_index) override {
    checker_.get_checker().on_verdict(context_.clock.to_scenario_time(now), {});
    is_admitted_ = true;
    excuse_reconnection(now, address_index, true);
  }

  // A caller that was accepted before shows the effect of a refusal by its missing packets.
  void on_rejection(Instant now, SrtRejection rejection) override {
    if (is_admitted_ || rejection == SrtRejection::kTimeout || rejection == SrtRejection::kDown) return;
    checker_.get_checker().on_verdict(
        context_.clock.to_scenario_time(now),
        {Decision::kRefused, fmt::format("srt_{}", static_cast<uint32_t>(rejection)),
         rejection == SrtRejection::kOverload ? std::optional<Duration>(1s) : std::nullopt});
  }

  void on_payload(Instant output_time, Bytes payload) override {
    checker_.on_payload(context_.clock.to_scenario_time(output_time), payload);
  }

  SrtContext& context_;
  const size_t index_;
  const PlannedSubscription& planned_;
  const SrtAccess& access_;
  std::atomic<bool>& is_admitted_;
  DecoderChecker checker_;
  SrtReceiver receiver_;
  std::map<SocketAddress, Links> links_;
  DelayQueue::ArrivalCallback on_inbound_arrival_;
  DelayQueue::ArrivalCallback on_outbound_arrival_;
  UdpSocket socket_;
  std::optional<Watcher> watcher_;
  Timer timer_;
  bool has_finished_ = false;
};

class SrtAudience::Worker {
 public:
  explicit Worker(const SrtSetup& setup)
      : context_(setup), thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void post_request(size_t index, std::atomic<bool>& is_admitted) {
    context_.loop.post(
        [this, index, &is_admitted](Instant now) { callers_.try_emplace(index, context_, index, is_admitted, now); });
  }
  void post_task(size_t index, std::function<void(Instant now, Caller& caller)> task) {
    context_.loop.post([this, index, task = std::move(task)](Instant now) { task(now, callers_.at(index)); });
  }
  void request_stop() { thread_.request_stop(); }
  Duration finish(CheckTotals& totals) {
    thread_.join();
    totals.merge(context_.checker.get_totals());
    return cpu_time_;
  }

 private:
  void run(const std::stop_token& stop) {
    set_up_thread("srt");
    set_priority(choose_subscriber_priority(context_.plan.scenario.delay));
    while (!stop.stop_requested()) {
      const Instant end_time = read_monotonic_clock() + kRoundInterval;
      do {
        context_.socket_read_count = 0;
        context_.loop.run_once(kLongAgo);
      } while (context_.socket_read_count > 0 && read_monotonic_clock() < end_time);
      std::this_thread::sleep_for(end_time - read_monotonic_clock());
    }
    const Instant now = read_monotonic_clock();
    for (auto& [index, caller] : callers_) caller.finish(now);
    callers_.clear();
    cpu_time_ = read_thread_cpu_time();
  }

  SrtContext context_;
  std::map<size_t, Caller> callers_;
  Duration cpu_time_{};
  std::jthread thread_;
};

SrtAudience::SrtAudience(SrtSetup setup, size_t thread_count)
    : setup_(std::move(setup)), is_admitted_(setup_.links.plan.subscriptions.size()) {
  while (!setup_.accesses.empty() && workers_.size() < thread_count)
    workers_.push_back(std::make_unique<Worker>(setup_));
}

SrtAudience::~SrtAudience() = default;

void SrtAudience::request_subscription(size_t index) {
  Worker& worker = *workers_[workers_by_subscription_.size() % workers_.size()];
  workers_by_subscription_[index] = &worker;
  worker.post_request(index, is_admitted_[index]);
}

void SrtAudience::apply_event(size_t index, const PlannedEvent& event) {
  workers_by_subscription_.at(index)->post_task(
      index, [&event](Instant now, Caller& caller) { caller.apply_event(now, event); });
}

void SrtAudience::set_stalled(size_t index, bool is_stalled) {
  workers_by_subscription_.at(index)->post_task(
      index, [is_stalled](Instant, Caller& caller) { caller.is_stalled = is_stalled; });
}

Duration SrtAudience::finish(CheckTotals& totals) {
  for (const auto& worker : workers_) worker->request_stop();
  Duration cpu_time{};
  for (const auto& worker : workers_) cpu_time += worker->finish(totals);
  return cpu_time;
}

}  // namespace feedrelay::lab
