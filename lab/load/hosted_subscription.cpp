#include "lab/load/hosted_subscription.h"

#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include "lab/scenario/reported_clock_error.h"

namespace feedrelay::lab {
namespace {

constexpr Duration kArrivalGranularity = 2ms;
constexpr Duration kReleaseGranularity = 1ms;
// For how long a thread reads sockets before it runs the timers that are due.
constexpr Duration kMaxReadTime = 2ms;
// As many full-size datagrams as the socket of a stopped `feedrelay subscribe` holds.
constexpr size_t kMaxHeldDatagramCount = kDefaultSocketBufferBytes / 1500;

bool is_handshake(const Datagram& datagram) {
  return datagram.packet == nullptr && !datagram.body.empty() &&
         datagram.body[0] == static_cast<uint8_t>(DatagramType::kHandshake);
}

}  // namespace

LoadContext::LoadContext(const LoadSetup& load_setup)
    : setup(load_setup),
      plan(setup.links.plan),
      clock(setup.links.clock),
      timers(read_monotonic_clock()),
      links(setup.links.make_table()),
      delay_queue(loop, clock, kArrivalGranularity),
      packet_cache(plan),
      checker(plan, setup.record) {}

// In the order of their sources, so that both the kernel's copy and the comparison find most packets in the CPU cache.
// After a failover all sockets hold a backlog, which takes as long to read as a release may be late.
void LoadContext::read_sockets() {
  std::ranges::sort(readable_subscriptions, {}, &HostedSubscription::get_source);
  Instant timer_time = read_monotonic_clock();
  if (delay_queue.has_backlog(timer_time)) readable_subscriptions.clear();
  for (HostedSubscription* subscription : readable_subscriptions) {
    subscription->read_socket();
    if (read_monotonic_clock() - timer_time < kMaxReadTime) continue;
    run_timers();
    timer_time = read_monotonic_clock();
  }
  readable_subscriptions.clear();
}

void LoadContext::run_timers() {
  timers.run_timers(read_monotonic_clock(),
                    [](HostedSubscription& subscription) { subscription.poll_subscriber(read_monotonic_clock()); });
}

void LoadContext::poll_last_receiver() {
  if (last_receiver != nullptr) std::exchange(last_receiver, nullptr)->poll_subscriber(read_monotonic_clock());
}

HostedSubscription::HostedSubscription(LoadContext& context, size_t index, std::span<std::atomic<bool>> is_admitted,
                                       Instant now)
    : context_(context),
      index_(index),
      planned_(context.plan.subscriptions[index]),
      is_admitted_(is_admitted),

      on_inbound_arrival_([this](Instant time, DatagramBatch& batch) { handle_arrival(time, batch); }),
      on_outbound_arrival_([this](Instant, DatagramBatch& batch) {
        send_datagrams(socket_, batch.route, batch.list_datagrams(context_.sent_datagrams), context_.send_counters);
      }),
      outputs_(context.checker) {
  add_output(now, index);
  context_.slow_tasks.emplace_back([this](Instant time) { start_subscriber(time); });
}

void HostedSubscription::add_output(Instant now, size_t index) {
  output_indexes_.push_back(index);
  const SubscriptionHeap::Scope heap_scope(&heap_);
  outputs_.add_output(context_.clock.to_scenario_time(now), index);
  update_admission();
}

void HostedSubscription::update_admission() {
  for (const size_t index : output_indexes_) is_admitted_[index] = outputs_.is_admitted(index);
}

void HostedSubscription::apply_event(Instant now, size_t index, const PlannedEvent& event) {
  if (has_finished()) return;
  outputs_.add_event(context_.clock.to_scenario_time(now), index, event);
  update_admission();
  if (event.is_link_fault()) context_.links.add_subscription_fault(event, index_);
  if (event.action == Action::kChangePort) open_socket(now);
  if (has_finished()) {
    if (is_running()) subscriber_->close();
    watcher_.reset();
    subscriber_.reset();
  }
}

// Resuming takes milliseconds, and many subscriptions resume together.
void HostedSubscription::set_stalled(bool is_stalled) {
  // Tasks run before timers, but a release that was due before the stall must not fall into it.
  if (is_stalled) poll_subscriber(read_monotonic_clock());
  is_stalled_ |= is_stalled;
  context_.slow_tasks.emplace_back([this, is_stalled](Instant time) {
    is_stalled_ = is_stalled;
    deliver_held_batches(time);
  });
}

void HostedSubscription::finish(Instant now) {
  if (is_running()) subscriber_->close();
  outputs_.finish(context_.clock.to_scenario_time(now));
  update_admission();
}

void HostedSubscription::open_socket(Instant now) {
  Result<UdpSocket> socket = UdpSocket::open(context_.setup.local_addresses[index_]);
  if (!socket) {
    context_.checker.get_totals().failures.add_failure("lab", context_.clock.to_scenario_time(now),
                                                       socket.error().message);
    return;
  }
  watcher_.reset();
  socket_ = std::move(*socket);
  if (const int is_on = 0; !context_.setup.uses_gro) {
    FEEDRELAY_CHECK(setsockopt(socket_.get_descriptor(), SOL_UDP, UDP_GRO, &is_on, sizeof is_on) == 0);
  }
  watcher_.emplace(context_.loop, socket_.get_descriptor(), [this](Instant) {
    prefetch_object(*this);
    context_.readable_subscriptions.push_back(this);
  });
}

void HostedSubscription::start_subscriber(Instant now) {
  open_socket(now);
  if (!watcher_) return;
  const SubscriptionHeap::Scope heap_scope(&heap_);
  const ClockPair start = read_clock_pair();
  const Instant local_time = to_local(start.monotonic_time);
  const HostClock host_clock{start.wall_time.time_since_epoch() - start.monotonic_time.time_since_epoch(),
                             get_reported_error(planned_.clock)};
  const Environment environment{.network = this,
                                .credentials = context_.setup.credentials[planned_.rights_holder],
                                .seed = context_.plan.make_random("subscriber", index_).draw_bits(),
                                .start_time = local_time,
                                .start_wall_time = start.wall_time + (local_time - start.monotonic_time),
                                .read_host_clock = [host_clock] { return host_clock; }};
  SubscriberOptions options = context_.setup.sites.create_options(index_, context_.setup.gateways[planned_.region]);
  options.release_granularity = kReleaseGranularity;
  subscriber_.emplace(environment, std::move(options), static_cast<SubscriberListener&>(*this));
  poll_subscriber(start.monotonic_time);
}

void HostedSubscription::read_socket() {
  prefetch_bytes(peers_.data(), peers_.size() * sizeof(Peer));
  socket_.receive([this](Instant now, const Route& route, std::span<const Datagram> datagrams) {
    Peer* peer = find_peer(&RelayAddress::listen_address, route.remote);
    if (peer == nullptr) return;
    peer->inbound_link.prefetch_channels();
    ++context_.counters.received_batches;
    context_.counters.received_datagrams += datagrams.size();
    if (datagrams.size() > 1) source_node_index_ = peer->address.node_index;
    context_.delay_queue.transmit(now, peer->inbound_link, {.remote = peer->address.advertised_address}, datagrams,
                                  on_inbound_arrival_, [this](std::span<const Datagram> arriving) {
                                    return context_.packet_cache.attach_packets(planned_.feed, arriving);
                                  });
  });
}

void HostedSubscription::send(const Route& route, std::span<const Datagram> datagrams) {
  Peer* peer = find_peer(&RelayAddress::advertised_address, route.remote);
  if (peer == nullptr) {
    const auto entry = context_.setup.relay_addresses.find(route.remote);
    if (entry == context_.setup.relay_addresses.end()) return;
    const Host subscriber{Host::Kind::kSubscriber, index_};
    const Host relay{Host::Kind::kNode, entry->second.node_index};
    peer = &peers_.emplace_back(Peer{entry->second, context_.links.make_route(relay, subscriber, 0),
                                     context_.links.make_route(subscriber, relay, 0)});
  }
  // The delay queue's batches pass from one subscription to another.
  const SubscriptionHeap::Scope heap_scope(nullptr);
  context_.counters.sent_datagrams += datagrams.size();
  context_.delay_queue.transmit(read_monotonic_clock(), peer->outbound_link, {.remote = peer->address.listen_address},
                                datagrams, on_outbound_arrival_);
}

// The newest peers are the edges, which carry nearly all the traffic.
HostedSubscription::Peer* HostedSubscription::find_peer(SocketAddress RelayAddress::*member,
                                                        const SocketAddress& address) {
  const auto found =
      std::find_if(peers_.rbegin(), peers_.rend(), [&](const Peer& peer) { return peer.address.*member == address; });
  return found == peers_.rend() ? nullptr : &*found;
}

void HostedSubscription::handle_arrival(Instant now, DatagramBatch& batch) {
  if (context_.last_receiver != this) {
    prefetch_object(*this);
    context_.poll_last_receiver();
    heap_.prefetch_blocks();
    now = read_monotonic_clock();
  }
  // A bundle may be empty.
  if (!subscriber_ || batch.get_datagram_count() == 0) return;
  const std::span<const Datagram> datagrams = batch.list_datagrams(context_.received_datagrams);
  if (!is_stalled_ && !is_handshake(datagrams.front())) {
    const SubscriptionHeap::Scope heap_scope(&heap_);
    subscriber_->receive(to_local(now), batch.route, datagrams);
    context_.last_receiver = this;
  } else if (held_datagram_count_ < kMaxHeldDatagramCount) {
    if (held_batches_.empty()) context_.slow_tasks.emplace_back([this](Instant time) { deliver_held_batches(time); });
    held_datagram_count_ += datagrams.size();
    held_batches_.push_back(std::move(batch));
  }
}

void HostedSubscription::deliver_held_batches(Instant now) {
  if (!is_running()) return;
  const SubscriptionHeap::Scope heap_scope(&heap_);
  for (const DatagramBatch& batch : std::exchange(held_batches_, {})) {
    subscriber_->receive(to_local(now), batch.route, batch.list_datagrams(context_.received_datagrams));
  }
  held_datagram_count_ = 0;
  poll_subscriber(now);
}

void HostedSubscription::poll_subscriber(Instant now) {
  if (!is_running()) return;
  ++context_.counters.polls;
  const Instant deadline = [&] {
    const SubscriptionHeap::Scope heap_scope(&heap_);
    return subscriber_->poll(to_local(now));
  }();
  if (deadline >= kNever) return;
  is_review_next_ = subscriber_->get_review_time() <= deadline + kReleaseGranularity;
  const ScenarioClock& clock = context_.clock;
  context_.timers.set_deadline(*this, clock.to_instant(planned_.clock.to_true(clock.to_scenario_time(deadline))));
}

void HostedSubscription::prefetch_stage(size_t stage) const {
  if (!subscriber_) return;
  if (stage == 0 && is_review_next_) {
    heap_.prefetch_blocks();
  } else if (stage == 0) {
    subscriber_->prefetch_state();
    outputs_.prefetch_first_output();
  } else if (stage == 1) {
    subscriber_->prefetch_epochs();
  } else {
    subscriber_->prefetch_packets();
  }
}

Instant HostedSubscription::to_local(Instant now) const {
  return context_.clock.to_instant(planned_.clock.to_local(context_.clock.to_scenario_time(now)));
}

// The listener's functions ignore the subscriber's clock, and read the true one.
void HostedSubscription::on_verdict(Instant /*now*/, const Verdict& verdict) {
  outputs_.on_verdict(context_.clock.read_time(), verdict);
  update_admission();
}

void HostedSubscription::on_release(Instant /*now*/, Instant /*deadline*/, std::span<const Packet* const> packets,
                                    const MediaKey& key) {
  outputs_.on_release(context_.clock.read_time(), packets, key);
}

void HostedSubscription::on_gap(Instant /*now*/, EpochId epoch, SequenceRange range) {
  outputs_.on_gap(context_.clock.read_time(), epoch, range);
}

void HostedSubscription::on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) {
  outputs_.on_epoch_changed(context_.clock.read_time());
}

void HostedSubscription::on_signal_changed(Instant /*now*/, bool has_signal) {
  outputs_.on_signal_changed(context_.clock.read_time(), has_signal);
}

void HostedSubscription::on_suspended(Instant /*now*/, const std::string& reason) {
  outputs_.on_suspended(context_.clock.read_time(), reason);
}

void HostedSubscription::on_resumed(Instant /*now*/) { outputs_.on_resumed(context_.clock.read_time()); }

}  // namespace feedrelay::lab
