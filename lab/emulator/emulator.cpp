#include "lab/emulator/emulator.h"

#include <sys/resource.h>
#include <unistd.h>

#include <list>
#include <map>
#include <optional>
#include <thread>

#include "lab/emulator/delay_queue.h"
#include "lab/emulator/prefault.h"
#include "lab/emulator/scheduling.h"
#include "lab/emulator/thread_setup.h"
#include "platform/input_timestamps.h"
#include "platform/udp_sender.h"

namespace feedrelay::lab {
namespace {

// A batch that a rate limit has spread out is split into pieces of this length.
constexpr Duration kBatchGranularity = 500us;
// A busy thread reads and delivers this often. That lengthens a link by up to twice as much, and never shortens it.
constexpr Duration kBatchingInterval = 1ms;
// A real network does not slow down when the hosts are busy. At an equal priority, a hundred light processes would keep
// one of these threads behind for good. Where the relays are ranked just below this value, a few dozen of them do the
// same, so the threads are real-time there. Without the privilege, the priority stays as it is.
constexpr int kNiceValue = -20;
// In reads of a socket.
constexpr size_t kInputWaitSampleInterval = 64;

}  // namespace

class Emulator::Worker {
 public:
  explicit Worker(SharedLinks& links)
      : links_(links), table_(links.make_table()), queue_(loop_, links.clock, kBatchGranularity) {}
  ~Worker() { stop(); }

  Result<SocketAddress> add_forwarding(Forwarding forwarding) {
    Result<UdpSocket> socket = UdpSocket::open(forwarding.listen_address);
    if (!socket) return tl::unexpected(socket.error());
    enable_input_timestamps(socket->get_descriptor());
    Listener& listener = listeners_.emplace_back(Listener{std::move(forwarding), std::move(*socket)});
    watchers_.emplace_back(loop_, listener.socket.get_descriptor(), [this, &listener](Instant) {
      receive_datagrams(listener.socket, [&](Instant now, const Route& route, std::span<const Datagram> datagrams) {
        Flow* flow = find_or_create_flow(listener, route.remote);
        const Route target_route{.remote = listener.forwarding.target_address};
        if (flow != nullptr) queue_.transmit(now, flow->link_to_target, target_route, datagrams, flow->send_to_target);
      });
    });
    return listener.socket.get_address();
  }

  void start(size_t heap_bytes, bool is_bulk) {
    thread_ = std::thread([this, heap_bytes, is_bulk] {
      set_up_thread("emulator");
      if (!is_bulk) setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), kNiceValue);
      prefault_heap(heap_bytes);
      if (!is_bulk && links_.plan.scenario.delay > kMinRankedDelay) set_priority(Priority::kRealTime);
      loop_.set_batching_interval(kBatchingInterval, [](Instant) { return kBatchingInterval; });
      loop_.run();
      cpu_time_ = read_thread_cpu_time();
    });
  }

  Result<Duration> stop() {
    if (thread_.joinable()) {
      loop_.stop();
      thread_.join();
    }
    if (error_) return tl::unexpected(*error_);
    return cpu_time_;
  }

  Duration get_max_lag() const { return std::max(queue_.get_max_lag(), max_input_wait_); }

  void add_subscription_fault(const PlannedEvent& event, size_t subscription_index) {
    loop_.post(
        [this, &event, subscription_index](Instant) { table_.add_subscription_fault(event, subscription_index); });
  }

  void change_ports(Host client) {
    loop_.post([this, client](Instant) {
      for (auto& [key, flow] : flows_) {
        if (flow.client == client) open_flow_socket(*key.first, key.second, flow);
      }
    });
  }

 private:
  struct Listener {
    Forwarding forwarding;
    UdpSocket socket;
  };

  // The traffic between one client and one target. It lasts as long as the emulator.
  struct Flow {
    Host client;
    EmulatedRoute link_to_target;
    EmulatedRoute link_to_client;
    DelayQueue::ArrivalCallback send_to_target;
    DelayQueue::ArrivalCallback send_to_client;
    UdpSocket socket;
    std::optional<Watcher> watcher;
  };

  Flow* find_or_create_flow(const Listener& listener, const SocketAddress& client_address) {
    const auto [entry, is_new] = flows_.try_emplace({&listener, client_address});
    Flow& flow = entry->second;
    if (!is_new) return &flow;
    if (!open_flow_socket(listener, client_address, flow)) {
      flows_.erase(entry);
      return nullptr;
    }
    const Forwarding& forwarding = listener.forwarding;
    flow.client = forwarding.identify_client(client_address);
    flow.link_to_target = table_.make_route(flow.client, forwarding.target, forwarding.path_index);
    flow.link_to_client = table_.make_route(forwarding.target, flow.client, forwarding.path_index);
    flow.send_to_target = [this, &flow](Instant, DatagramBatch& batch) { send_batch(flow.socket, batch); };
    flow.send_to_client = [this, &listener](Instant, DatagramBatch& batch) { send_batch(listener.socket, batch); };
    return &flow;
  }

  bool open_flow_socket(const Listener& listener, const SocketAddress& client_address, Flow& flow) {
    Result<UdpSocket> socket = UdpSocket::open({.ip = listener.socket.get_address().ip});
    if (!socket) {
      error_ = socket.error();
      return false;
    }
    enable_input_timestamps(socket->get_descriptor());
    flow.watcher.reset();
    flow.socket = std::move(*socket);
    flow.watcher.emplace(loop_, flow.socket.get_descriptor(), [this, &flow, client_address](Instant) {
      receive_datagrams(flow.socket, [&](Instant now, const Route&, std::span<const Datagram> datagrams) {
        queue_.transmit(now, flow.link_to_client, {.remote = client_address}, datagrams, flow.send_to_client);
      });
    });
    return true;
  }

  // A thread that read faster than it delivers would take ever more memory, and page faults would slow it further.
  void receive_datagrams(const UdpSocket& socket, const UdpSocket::ReceiveCallback& on_receive) {
    const Instant now = read_monotonic_clock();
    if (queue_.has_backlog(now)) return;
    if (++read_count_ % kInputWaitSampleInterval == 0 && links_.clock.to_scenario_time(now) >= 0s)
      max_input_wait_ = std::max(max_input_wait_, peek_input_wait(socket.get_descriptor()).value_or(0s));
    socket.receive(on_receive);
  }

  void send_batch(const UdpSocket& socket, const DatagramBatch& batch) {
    send_datagrams(socket, batch.route, batch.list_datagrams(datagrams_), send_counters_);
  }

  const SharedLinks& links_;
  EventLoop loop_;
  LinkTable table_;
  DelayQueue queue_;
  std::list<Listener> listeners_;
  std::list<Watcher> watchers_;
  std::map<std::pair<const Listener*, SocketAddress>, Flow> flows_;
  std::vector<Datagram> datagrams_;
  UdpSendCounters send_counters_;
  std::optional<Error> error_;
  size_t read_count_ = 0;
  Duration max_input_wait_{};
  Duration cpu_time_{};
  std::thread thread_;
};

Emulator::Emulator(SharedLinks& links, size_t thread_count, size_t bulk_thread_count)
    : live_worker_count_(thread_count) {
  while (workers_.size() < thread_count + bulk_thread_count) workers_.push_back(std::make_unique<Worker>(links));
}

Emulator::~Emulator() = default;

Result<SocketAddress> Emulator::add_forwarding(Forwarding forwarding) {
  // Hashed, because in turn would put the same path of every link, and so most of the traffic, on one thread.
  const uint64_t hash = mix_bits(++forwarding_count_);
  const size_t bulk_count = forwarding.is_bulk ? workers_.size() - live_worker_count_ : 0;
  const size_t index = bulk_count > 0 ? live_worker_count_ + hash % bulk_count : hash % live_worker_count_;
  return workers_[index]->add_forwarding(std::move(forwarding));
}

void Emulator::start(size_t heap_bytes) {
  for (size_t index = 0; index < workers_.size(); ++index)
    workers_[index]->start(heap_bytes / workers_.size(), index >= live_worker_count_);
}

Result<Duration> Emulator::stop() {
  Duration cpu_time{};
  for (const auto& worker : workers_) {
    const Result<Duration> result = worker->stop();
    if (!result) return make_error("the link emulator dropped a client: {}", result.error().message);
    cpu_time += *result;
  }
  return cpu_time;
}

Duration Emulator::get_max_lag() const {
  Duration lag{};
  for (const auto& worker : workers_) lag = std::max(lag, worker->get_max_lag());
  return lag;
}

void Emulator::add_subscription_fault(const PlannedEvent& event, size_t subscription_index) {
  for (const auto& worker : workers_) worker->add_subscription_fault(event, subscription_index);
}

void Emulator::change_ports(Host client) {
  for (const auto& worker : workers_) worker->change_ports(client);
}

}  // namespace feedrelay::lab
