#include "app/daemon/srt_service.h"

#include <pthread.h>

#include "control/admission/protocol/admission_policy.h"
#include "platform/host_environment.h"
#include "platform/socket_errors.h"

namespace feedrelay {

Result<std::unique_ptr<SrtService>> SrtService::open(const NodeConfig& node,
                                                     const std::shared_ptr<const NetworkConfig>& config,
                                                     const Credentials& credentials, WorkerPool& workers) {
  const SocketAddress address = node.get_srt_listen_address();
  // The edge has started although the address of one path may be absent.
  const bool is_on_path = std::ranges::count(node.get_listen_addresses(), address.ip, &SocketAddress::ip) > 0;
  Result<std::vector<UdpSocket>> sockets = UdpSocket::open_group(
      address, workers.get_size(), {.steers_by_address = true, .allows_absent_address = is_on_path});
  if (!sockets) return tl::unexpected(sockets.error().add_context("srt_address"));
  std::unique_ptr<SrtService> service(new SrtService(credentials, workers));
  for (UdpSocket& socket : *sockets) {
    // The answers to a call have to reach the worker that has made it, so each has a port of its own for that.
    Result<UdpSocket> call_socket = UdpSocket::open({});
    if (!call_socket) call_socket = UdpSocket::open(SocketAddress::from_ipv4(0, 0));
    if (!call_socket) return tl::unexpected(call_socket.error());
    std::vector<UdpSocket> pair;
    pair.push_back(std::move(socket));
    pair.push_back(std::move(*call_socket));
    service->shards_.push_back(
        std::make_unique<Shard>(*service, service->shards_.size(), std::move(pair), config, credentials));
  }
  return service;
}

SrtService::SrtService(const Credentials& credentials, WorkerPool& workers)
    : workers_(workers), authenticator_(credentials), login_thread_([this] {
        pthread_setname_np(pthread_self(), "srt-login");
        login_loop_.run();
      }) {}

SrtService::~SrtService() {
  login_loop_.stop();
  login_thread_.join();
}

SrtService::Shard::Shard(SrtService& service, size_t worker_index, std::vector<UdpSocket> sockets,
                         const std::shared_ptr<const NetworkConfig>& config, const Credentials& credentials)
    : network(std::move(sockets)),
      server(
          create_host_environment(service.workers_.get_network(worker_index), credentials), network, config,
          {std::bind_front(&SrtService::start_login, &service, worker_index), worker_index, service.workers_.get_size(),
           network.get_sockets()[0].get_address(), network.get_sockets()[1].get_address()},
          service.groups_, service.edge_monitor_),
      hosted(service.workers_.get_loop(worker_index), network, *this),
      sampler(service.workers_.get_loop(worker_index), [this](Instant) { return server.get_status(); }) {
  for (const UdpSocket& socket : network.get_sockets()) allow_fragmentation(socket.get_descriptor());
}

Node& SrtService::attach_worker(size_t worker_index, Node& worker) {
  SrtServer& server = shards_.at(worker_index)->server;
  server.set_worker(worker);
  return server;
}

void SrtService::set_config(const std::shared_ptr<const NetworkConfig>& config) {
  for (size_t index = 0; index < shards_.size(); ++index)
    workers_.post(index, [this, index, config](Instant now) { shards_[index]->server.set_config(now, config); });
}

void SrtService::set_admission_status(Instant now, const AdmissionStatus& status) {
  if (status.edges.empty()) return;
  const EdgeLoadStatus& edge = status.edges.front();
  edge_monitor_.set_has_gateway(now, edge.is_live);
  const bool is_available = edge.is_live && !edge.is_draining && !edge.is_saturated && status.suspensions.empty();
  edge_monitor_.set_spare_rate(is_available ? std::max(edge.uplink_rate * kTargetFill - edge.load, DataRate{})
                                            : DataRate{});
}

void SrtService::close_sessions() {
  for (size_t index = 0; index < shards_.size(); ++index)
    workers_.post(index, [this, index](Instant now) { shards_[index]->server.close_sessions(now); });
}

SrtServerStatus SrtService::get_status() const {
  SrtServerStatus status;
  for (const auto& shard : shards_) status.merge_status(*shard->sampler.get_latest());
  return status;
}

void SrtService::write_status(StatusReport& report) const {
  const SrtServerStatus status = get_status();
  const StatusSection section = report.get_root().add_section("srt");
  section.add_gauge("callers", "Connected SRT callers.", static_cast<double>(status.caller_count));
  section.add_counter("accepted_calls", "SRT calls that were accepted.", status.accepted_calls);
  section.add_counter("ignored_datagrams", "Malformed, of no connection, or over the limit of logins.",
                      status.ignored_datagrams);
  section.add_counter("sent_packets", "Data packets, without retransmissions.", status.sent.sent_packets);
  section.add_counter("retransmitted_packets", "Retransmissions of data packets.", status.sent.retransmitted_packets);
  section.add_counter("late_packets", "Packets not sent because this edge was late.", status.sent.late_payloads);
  section.add_counter("blocked_packets", "Packets not sent because a caller took no more.",
                      status.sent.blocked_payloads);
  section.add_counter("unconfirmed_packets", "Packets that a caller did not acknowledge in time.",
                      status.sent.unconfirmed_payloads);
  for (const auto& [name, state] : status.outputs)
    section.add_item("output", name)
        .add_state("state", "Whether this edge calls the listener, or is its standby.", state);
  for (const auto& [reason, count] : status.refusals)
    section.add_item("refusal", reason).add_counter("calls", "SRT calls that were refused for this reason.", count);
}

void SrtService::start_login(size_t worker_index, SrtLogin login, SrtServerOptions::LoginCallback callback) {
  login_loop_.post([this, worker_index, login = std::move(login), callback = std::move(callback)](Instant) {
    workers_.post(worker_index, [callback, result = authenticator_.authenticate(read_wall_clock(), login)](
                                    Instant now) { callback(now, result); });
  });
}

}  // namespace feedrelay
