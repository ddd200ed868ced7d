// The HTTP interface of a node or client: /metrics, /status and /health, on a gateway or archive /records and
// /report, and on a gateway /network, /versions and the dashboard. docs/monitoring.md describes them.
// It is read-only, except for a ControlApi.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "core/base/address.h"
#include "core/base/error.h"
#include "core/config/network_config.h"
#include "operations/monitoring/delivery_report.h"
#include "operations/monitoring/status_report.h"
#include "operations/records/record.h"

struct MHD_Daemon;

namespace feedrelay {

// Returns the next part of a response, which may be empty, or null after the last.
using BodyReader = std::function<std::optional<Buffer>()>;

struct ControlRequest {
  std::string method;
  std::string path;  // Percent-decoded.
  std::string body;
};

struct ControlResponse {
  unsigned status_code = 0;
  std::string json_body;
};

// Takes every request for `path` and below that has the header "Authorization: Bearer `token`".
struct ControlApi {
  std::string path;
  std::string token;
  std::function<ControlResponse(const ControlRequest& request)> handle_request;
};

// The callbacks run on the threads of the server's connections, the first three one at a time. They read other threads'
// state through a Sampler or a NodeMonitor.
struct AdminOptions {
  SocketAddress address = SocketAddress::from_ipv4(0x7f000001, 0);  // Loopback, on a free port.
  std::string name;
  std::string role;  // A node's role, or "publisher", "subscriber" or "replay".
  std::function<void(StatusReport& report)> write_status;
  std::function<std::string()> format_network_view;  // Gateways only.
  std::function<std::string()> format_version_view;  // Gateways only.
  // Gateways and archives only.
  std::function<BodyReader(const RecordQuery& query)> encode_records;
  std::function<Result<std::string>(const RecordQuery& query, const RowSelection& selection)> format_report;
  std::optional<ControlApi> control;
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

  struct Context {
    AdminOptions options;
    std::mutex status_mutex;  // Held during write_status and the formatting of a view.
  };

 private:
  AdminServer() = default;

  Context context_;
  MHD_Daemon* daemon_ = nullptr;
};

}  // namespace feedrelay
