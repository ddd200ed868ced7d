#include "lab/simulate/shard.h"

namespace feedrelay::lab {
namespace {

constexpr uint32_t kFirstAddress = (uint32_t{10} << 24) + 1;
// The time through two hosts' kernels, on top of the links.
constexpr Duration kHostLatency = 50us;
// Datagrams of one send call that arrive within this time are received together, as with interrupt coalescing.
constexpr Duration kCoalescingInterval = 500us;

Shard::Interface find_interface(const SocketAddress& address) {
  const uint32_t offset = __builtin_bswap32(load_integer<uint32_t>(&address.ip[12])) - kFirstAddress;
  return {offset >> 8, offset & 0xff};
}

uint8_t get_worker_byte(const Datagram& datagram) {
  // A media datagram's is always 0, and reading it would cost a cache miss.
  return datagram.packet == nullptr && datagram.body.size() > kWorkerByteOffset ? datagram.body[kWorkerByteOffset] : 0;
}

}  // namespace

Shard::Shard(ShardContext& context, size_t index, Duration start_time)
    : context_(context),
      time_(start_time),
      random_(context.plan.make_random("node seeds", index)),
      links_(context.plan, context.queues, context.meter),
      checker_(context.plan, context.record) {}

SocketAddress Shard::make_address(Interface interface, uint16_t port) {
  return SocketAddress::from_ipv4(
      kFirstAddress + static_cast<uint32_t>((interface.machine_index << 8) + interface.path_index), port);
}

void Shard::send_datagrams(const Socket& socket, const Route& route, std::span<const Datagram> datagrams) {
  Machine& sender = socket.machine_;
  const Interface remote = find_interface(route.remote);
  const Interface local =
      route.local.ip == SocketAddress{}.ip ? Interface{sender.address_owner_->index_, 0} : find_interface(route.local);
  if (remote.machine_index >= context_.machines.size() || local.machine_index != sender.address_owner_->index_) {
    return sender.add_failure("wrong_address",
                              fmt::format("sent from {} to {}", route.local.to_string(), route.remote.to_string()));
  }
  context_.deadline_monitor.check_datagrams(sender, datagrams);

  transits_.resize(datagrams.size());
  uint64_t total_bytes = 0;
  for (uint32_t index = 0; index < datagrams.size(); ++index) {
    transits_[index] = {.index = index,
                        .ip_bytes = static_cast<uint16_t>(datagrams[index].get_size() + kIpAndUdpHeaderBytes)};
    total_bytes += transits_[index].ip_bytes;
  }
  trace_digest_ = mix_bits(trace_digest_ + get_now().count() + (sender.index_ << 40) + (total_bytes << 20));
  Machine& destination = context_.machines[remote.machine_index].find_port_user(route.remote.port);
  get_route({sender.index_, local.path_index}, {destination.index_, remote.path_index}).transmit(get_now(), transits_);

  const uint16_t source_port = route.local.port == socket.dial_port_ ? route.local.port : socket.public_port_;
  const Duration send_delay = std::max(socket.cpu_.get_ready_time(get_now()), get_now()) - get_now();
  for (auto transit = transits_.begin(); transit != transits_.end();) {
    Delivery& delivery = take_delivery();
    delivery.destination = &destination;
    delivery.worker_byte = get_worker_byte(datagrams[transit->index]);
    delivery.batch.route = {.local = route.remote, .remote = make_address(local, source_port)};
    const Duration limit = transit->arrival_time + kCoalescingInterval;
    for (; transit != transits_.end() && transit->arrival_time <= limit &&
           get_worker_byte(datagrams[transit->index]) == delivery.worker_byte;
         ++transit) {
      delivery.batch.append_datagram(datagrams[transit->index]);
    }
    const Duration time = std::prev(transit)->arrival_time + send_delay + kHostLatency;
    if (&destination.shard_ == this) {
      time_.schedule(time, delivery);
    } else {
      outbox_.push_back({std::max(time, get_now() + kShardLatency), &destination.shard_, &delivery});
    }
  }
}

void Shard::Delivery::on_time() {
  if (Socket* socket = destination->find_socket(batch.route.local.port, worker_byte)) socket->deliver_batch(batch);
  batch.clear();
  if (&destination->shard_ == owner) {
    owner->free_deliveries_.push_back(this);
  } else {
    destination->shard_.borrowed_deliveries_.emplace_back(owner, this);
  }
}

void Shard::forward_outbox() {
  for (const Transfer& transfer : outbox_) transfer.shard->inbox_.push_back(transfer);
  outbox_.clear();
  for (const auto& [owner, delivery] : borrowed_deliveries_) owner->free_deliveries_.push_back(delivery);
  borrowed_deliveries_.clear();
}

void Shard::run_until(Duration time) {
  for (const Transfer& transfer : inbox_) time_.schedule(transfer.time, *transfer.delivery);
  inbox_.clear();
  time_.run_until(time);
}

EmulatedRoute& Shard::get_route(Interface local, Interface remote) {
  Machine& sender = context_.machines[local.machine_index];
  const Host destination = context_.machines[remote.machine_index].host_;
  // A client's addresses are its uplinks. An end with one address has index 0 on every path.
  const size_t uplink_index = links_.has_uplinks(sender.host_)  ? std::exchange(local.path_index, 0)
                              : links_.has_uplinks(destination) ? std::exchange(remote.path_index, 0)
                                                                : 0;
  const size_t path_index = std::max(local.path_index, remote.path_index);
  const auto [entry, is_new] =
      sender.routes_.try_emplace((remote.machine_index << 8) + (uplink_index << 4) + path_index);
  if (is_new) entry->second = links_.make_route(sender.host_, destination, path_index, uplink_index);
  return entry->second;
}

Shard::Delivery& Shard::take_delivery() {
  if (free_deliveries_.empty()) {
    deliveries_.emplace_back().owner = this;
    return deliveries_.back();
  }
  Delivery& delivery = *free_deliveries_.back();
  free_deliveries_.pop_back();
  return delivery;
}

}  // namespace feedrelay::lab
