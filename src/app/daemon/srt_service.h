// The SRT port of an edge: a socket and a server on each worker, and a thread that checks passphrases.
#pragma once

#include <thread>

#include "operations/monitoring/status_report.h"
#include "platform/sampler.h"
#include "platform/worker_pool.h"
#include "roles/srt_server/srt_server.h"

namespace feedrelay {

class SrtService {
 public:
  // Binds the SRT address of `node`.
  static Result<std::unique_ptr<SrtService>> open(const NodeConfig& node,
                                                  const std::shared_ptr<const NetworkConfig>& config,
                                                  const Credentials& credentials, WorkerPool& workers);
  SrtService(const SrtService&) = delete;
  ~SrtService();

  // These two precede the start of the workers. A relay's worker has to send through get_worker_network, and the
  // result of attach_worker has to run in its place.
  Network& get_worker_network(size_t worker_index) { return shards_.at(worker_index)->server.get_worker_network(); }
  Node& attach_worker(size_t worker_index, Node& worker);

  // The rest are callable from any thread.
  void set_config(const std::shared_ptr<const NetworkConfig>& config);
  void set_admission_status(Instant now, const AdmissionStatus& status);
  void close_sessions();
  SrtServerStatus get_status() const;
  void write_status(StatusReport& report) const;

 private:
  // As a Node, it receives from the SRT socket. The worker's host polls the server.
  struct Shard final : Node {
    Shard(SrtService& service, size_t worker_index, std::vector<UdpSocket> sockets,
          const std::shared_ptr<const NetworkConfig>& config, const Credentials& credentials);

    void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override {
      server.receive_from_callers(now, route, datagrams);
    }
    Instant poll(Instant /*now*/) override { return kNever; }

    UdpNetwork network;
    SrtServer server;
    HostedNode hosted;
    Sampler<SrtServerStatus> sampler;
  };

  SrtService(const Credentials& credentials, WorkerPool& workers);
  void start_login(size_t worker_index, SrtLogin login, SrtServerOptions::LoginCallback callback);

  WorkerPool& workers_;
  SrtGroupBoard groups_;
  SrtEdgeMonitor edge_monitor_;
  std::vector<std::unique_ptr<Shard>> shards_;
  SrtAuthenticator authenticator_;
  EventLoop login_loop_;
  std::thread login_thread_;
};

}  // namespace feedrelay
