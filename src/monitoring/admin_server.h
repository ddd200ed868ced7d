// The read-only HTTP interface of a node or client: /metrics, /status and /health, on a gateway or archive /records and
// /report, and on a gateway /network and the dashboard. docs/monitoring.md describes them.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/address.h"
#include "base/error.h"
#include "monitoring/status_report.h"
#include "records/record.h"
#include "routing/network_config.h"

struct MHD_Daemon;

namespace feedrelay {

// The callbacks run on the server's own thread. They read other threads' state through a Sampler or a NodeMonitor.
struct AdminOptions {
  SocketAddress address = SocketAddress::from_ipv4(0x7f000001, 0);  // Loopback, on a free port.
  std::string name;
  std::string role;  // A node's role, or "publisher", "subscriber" or "replay".
  std::function<void(StatusReport& report)> write_status;
  std::function<std::string()> format_network_view;  // Gateways only.
  // Gateways and archives only.
  using RecordFunction = std::function<Result<std::string>(const RecordQuery& query)>;
  RecordFunction encode_records;
  RecordFunction format_report;
};

// The node's admin_address. By default, loopback with the port number of its first UDP address.
SocketAddress get_admin_address(const NodeConfig& node);

// Destroy it before whatever its callbacks use.
class AdminServer {
 public:
  // Logs the URL.
  static Result<std::unique_ptr<AdminServer>> start(AdminOptions options);
  ~AdminServer();

  // "http://IP:PORT"
  std::string get_url() const;

 private:
  AdminServer() = default;

  AdminOptions options_;
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace feedrelay
