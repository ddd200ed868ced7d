#include "platform/worker_pool.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cmath>

#include "platform/cpu_quota.h"
#include "platform/listen_addresses.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxPendingForwardCount = 1024;
// The buffer then holds the keyframes of all feeds at once, or their traffic during a stall of a failure timeout.
constexpr int kExtraReceiveBytes = 3 * kDefaultSocketBufferBytes;

Result<UdpSocket> open_dial_socket(const SocketAddress& listen_address, const std::vector<uint16_t>& listen_ports) {
  Result<UdpSocket> socket = UdpSocket::open(
      {.ip = listen_address.ip}, {.extra_receive_bytes = kExtraReceiveBytes, .allows_absent_address = true});
  // The port may be a listen port on another IP address. It stays bound during the next attempt.
  if (socket && std::ranges::count(listen_ports, socket->get_address().port) > 0)
    return open_dial_socket(listen_address, listen_ports);
  return socket;
}

}  // namespace

// The kernel steers a GRO batch by its first datagram, and a network card merges whatever one peer sends. So a worker
// passes on the datagrams that belong to another.
class WorkerPool::Worker final : public Node {
 public:
  Worker(WorkerPool& pool, size_t index, std::vector<UdpSocket> sockets)
      : pool_(pool), index_(index), network_(std::move(sockets)) {}

  EventLoop& get_loop() { return loop_; }
  UdpNetwork& get_network() { return network_; }

  void run(Node& node) {
    pthread_setname_np(pthread_self(), fmt::format("worker-{}", index_).c_str());
    node_ = &node;
    const HostedNode hosted(loop_, network_, *this);
    loop_.run();
  }

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
    if (std::ranges::count(pool_.listen_ports_, route.local.port) == 0) return node_->receive(now, route, datagrams);
    size_t run_begin = 0;
    for (size_t index = 0; index <= datagrams.size(); ++index) {
      if (index < datagrams.size() && get_owner_index(datagrams[index]) == index_) continue;
      if (index > run_begin) node_->receive(now, route, datagrams.subspan(run_begin, index - run_begin));
      if (index < datagrams.size()) pool_.workers_[get_owner_index(datagrams[index])]->post(route, datagrams[index]);
      run_begin = index + 1;
    }
  }

  Instant poll(Instant now) override { return node_->poll(now); }

 private:
  size_t get_owner_index(const Datagram& datagram) const {
    if (datagram.body.size() <= kWorkerByteOffset) return index_;
    return select_worker(datagram.body[kWorkerByteOffset], pool_.get_size());
  }

  // Called on another worker's thread. Like a full socket buffer, a full queue drops the datagram.
  void post(const Route& route, const Datagram& datagram) {
    if (pending_forward_count_ >= kMaxPendingForwardCount) return;
    ++pending_forward_count_;
    loop_.post(
        [this, route, bytes = Buffer(datagram.body.data(), datagram.body.data() + datagram.get_size())](Instant now) {
          --pending_forward_count_;
          const Datagram copy = Datagram::from_bytes(bytes);
          node_->receive(now, route, {&copy, 1});
        });
  }

  WorkerPool& pool_;
  size_t index_;
  EventLoop loop_;
  UdpNetwork network_;
  Node* node_ = nullptr;
  std::atomic<size_t> pending_forward_count_ = 0;
};

size_t choose_worker_count(Role role, size_t core_count, size_t shard_count) {
  constexpr size_t kEdgeWorkerCount = 8;
  constexpr size_t kCoresForSecondGatewayWorker = 4;
  if (role == Role::kIngest) return 1;
  size_t count = role == Role::kEdge ? kEdgeWorkerCount : 1;
  if (role == Role::kGateway && core_count >= kCoresForSecondGatewayWorker) count = 2;
  return std::clamp<size_t>(core_count, 1, std::max(count, shard_count));
}

size_t count_available_cores() {
  cpu_set_t cores;
  const size_t count = sched_getaffinity(0, sizeof cores, &cores) == 0 ? static_cast<size_t>(CPU_COUNT(&cores))
                                                                       : std::thread::hardware_concurrency();
  const std::optional<CpuQuota> quota = CpuQuota::find();
  return quota ? std::min(count, static_cast<size_t>(std::ceil(quota->get_core_count()))) : count;
}

WorkerPool::WorkerPool() = default;

WorkerPool::~WorkerPool() { stop(); }

Result<std::unique_ptr<WorkerPool>> WorkerPool::open(const std::vector<SocketAddress>& addresses, size_t worker_count) {
  FEEDRELAY_CHECK(!addresses.empty() && worker_count > 0);
  std::vector<std::vector<UdpSocket>> sockets(worker_count);
  for (const Binding& binding : list_bindings(addresses)) {
    Result<std::vector<UdpSocket>> group =
        UdpSocket::open_group(binding.address, worker_count,
                              {.extra_receive_bytes = kExtraReceiveBytes, .allows_absent_address = binding.is_absent});
    if (!group) return tl::unexpected(group.error());
    for (size_t index = 0; index < worker_count; ++index) sockets[index].push_back(std::move((*group)[index]));
  }
  std::unique_ptr<WorkerPool> pool(new WorkerPool);
  for (const UdpSocket& socket : sockets.front()) pool->listen_ports_.push_back(socket.get_address().port);
  for (size_t index = 1; index < worker_count; ++index) {
    auto& dial_addresses = pool->dial_addresses_.emplace_back();
    for (const SocketAddress& address : addresses) {
      if (dial_addresses.contains(address)) continue;
      Result<UdpSocket> socket = open_dial_socket(address, pool->listen_ports_);
      if (!socket) return tl::unexpected(socket.error());
      dial_addresses[address] = socket->get_address();
      sockets[index].push_back(std::move(*socket));
    }
  }
  for (size_t index = 0; index < worker_count; ++index) {
    pool->workers_.push_back(std::make_unique<Worker>(*pool, index, std::move(sockets[index])));
  }
  return pool;
}

EventLoop& WorkerPool::get_loop(size_t worker_index) { return workers_.at(worker_index)->get_loop(); }

UdpNetwork& WorkerPool::get_network(size_t worker_index) { return workers_.at(worker_index)->get_network(); }

void WorkerPool::start(const std::vector<Node*>& nodes) {
  FEEDRELAY_CHECK(nodes.size() == workers_.size() && threads_.empty());
  for (size_t index = 0; index < nodes.size(); ++index) {
    threads_.emplace_back(&Worker::run, workers_[index].get(), std::ref(*nodes[index]));
  }
}

void WorkerPool::stop() {
  for (size_t index = 0; index < threads_.size(); ++index) get_loop(index).stop();
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void WorkerPool::post(size_t worker_index, Task task) { get_loop(worker_index).post(std::move(task)); }

}  // namespace feedrelay
