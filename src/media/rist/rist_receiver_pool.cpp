#include "media/rist/rist_receiver_pool.h"

#include <malloc.h>

#include <algorithm>

namespace feedrelay {
namespace {

constexpr ptrdiff_t kMaxReceiverCount = 32;
constexpr size_t kMaxRunCount = 256;

}  // namespace

Result<> RistReceiverPool::start_shared_receiver() {
  return shared_receiver_.start_listening().map([this](const SocketAddress& address) { shared_address_ = address; });
}

std::optional<RistReceiverPool::Destination> RistReceiverPool::route_packet(Instant now, const Route& route,
                                                                            Bytes packet) {
  const std::lock_guard lock(mutex_);
  const RistRunId id = tracker_.add_packet(now, route, packet);
  if (runs_.size() == kMaxRunCount && !runs_.contains(id)) return Destination{shared_address_};
  const auto [entry, is_new] = runs_.try_emplace(id);
  Run& run = entry->second;
  if (is_new) start_receiver(id.tag, run);
  run.packet_time = now;
  if (!run.receiver) return run.destination;
  const std::optional<uint32_t> mask = run.receiver->admit_packet(now, packet);
  if (!mask) return std::nullopt;
  return Destination{run.destination.address, run.destination.receiver_number, *mask};
}

void RistReceiverPool::start_receiver(uint32_t run_tag, Run& run) {
  run.destination = {shared_address_};
  const auto has_receiver = [](const auto& entry) { return entry.second.receiver != nullptr; };
  if (std::ranges::count_if(runs_, has_receiver) == kMaxReceiverCount) return;
  auto receiver = std::make_unique<RistReceiver>(options_, run_tag, callbacks_);
  if (const Result<SocketAddress> address = receiver->start_listening()) {
    run.destination = {*address, ++receiver_count_};
    run.receiver = std::move(receiver);
  }
}

// A receiver has several MiB, which glibc would keep in the arenas of its ended threads.
void RistReceiverPool::remove_idle_receivers(Instant now) {
  const bool has_removed = !take_idle_receivers(now).empty();
  if (has_removed) malloc_trim(0);
}

// The caller joins their threads without the lock. librist holds no packet for more than twice its buffer.
std::vector<std::unique_ptr<RistReceiver>> RistReceiverPool::take_idle_receivers(Instant now) {
  std::vector<std::unique_ptr<RistReceiver>> idle_receivers;
  const std::lock_guard lock(mutex_);
  for (auto entry = runs_.begin(); entry != runs_.end();) {
    Run& run = entry->second;
    run.silence_timer.update_silence(now, run.packet_time);
    const bool is_idle = run.silence_timer.has_expired(kRistSessionTimeout + 2 * options_.get_receive_delay());
    if (is_idle && run.receiver) idle_receivers.push_back(std::move(run.receiver));
    entry = is_idle ? runs_.erase(entry) : std::next(entry);
  }
  return idle_receivers;
}

}  // namespace feedrelay
