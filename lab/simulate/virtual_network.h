// Carries datagrams between machines over the plan's emulated links, in virtual time.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "lab/check/totals.h"
#include "lab/simulate/machine.h"

namespace feedrelay::lab {

class VirtualNetwork {
 public:
  // What an address stands for. Each machine has a /24 network, with one address per path.
  struct Interface {
    size_t machine_index = 0;
    size_t path_index = 0;
  };
  // Sees every datagram that is sent, before the links do.
  using Monitor = std::function<void(const Machine& sender, std::span<const Datagram> datagrams)>;

  // `plan` and `failures` outlive the network.
  VirtualNetwork(const Plan& plan, Duration start_time, FailureLog& failures);

  static SocketAddress make_address(Interface interface, uint16_t port);

  // The machine lives as long as the network.
  Machine& add_machine(Host host, std::string name, ClockError clock = {});
  void set_monitor(Monitor monitor) { monitor_ = std::move(monitor); }
  void send_datagrams(const Socket& socket, const Route& route, std::span<const Datagram> datagrams);
  void add_failure(const std::string& kind, const Machine& machine, std::string_view message);
  uint64_t draw_seed() { return random_.draw_bits(); }

  Duration get_now() const { return time_.get_now(); }
  VirtualTime& get_time() { return time_; }
  LinkTable& get_links() { return links_; }
  BackboneMeter get_meter() { return meter_; }
  // A hash of the time, sender and size of everything sent. Equal seeds give equal values.
  uint64_t get_trace_digest() const { return trace_digest_; }

 private:
  struct Delivery final : VirtualTime::Handler {
    VirtualNetwork* network = nullptr;
    Machine* destination = nullptr;
    uint8_t worker_byte = 0;
    DatagramBatch batch;

    void on_time() override;
  };

  EmulatedRoute& get_route(Machine& sender, const Machine& destination, size_t path_index);
  Delivery& take_delivery();

  VirtualTime time_;
  FailureLog& failures_;
  Random random_;
  std::vector<RateQueue> queues_;
  std::vector<BackboneInterval> meter_;
  LinkTable links_;
  std::deque<Machine> machines_;
  Monitor monitor_;
  uint64_t trace_digest_ = 0;
  std::vector<Transit> transits_;
  std::deque<Delivery> deliveries_;
  std::vector<Delivery*> free_deliveries_;
};

}  // namespace feedrelay::lab
