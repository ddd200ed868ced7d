#include "operations/monitoring/admin_server.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <microhttpd.h>
#include <openssl/crypto.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>
#include <cmath>
#include <cstring>

#include "core/base/loopback.h"
#include "core/security/protocol_version.h"
#include "core/security/software_version.h"
#include "operations/monitoring/dashboard_assets.h"
#include "platform/file_descriptor.h"
#include "platform/native_address.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxReportRowCount = 200;
constexpr unsigned kMaxConnectionCount = 128;
constexpr unsigned kIdleTimeoutSeconds = 10;
// For a response whose parts wait for a disk.
constexpr unsigned kRecordTimeoutSeconds = 300;
constexpr size_t kStreamBlockBytes = 32 << 10;
constexpr size_t kMaxRequestBodyBytes = 1 << 20;
constexpr const char* kPlainText = "text/plain; charset=utf-8";
constexpr const char* kJson = "application/json";

struct Response {
  unsigned status_code;
  const char* content_type;
  std::string body;
  BodyReader read_body;  // Replaces `body`.
};

struct BodyStream {
  BodyReader read_body;
  Buffer part;
  size_t offset = 0;
};

ssize_t read_stream(void* context, uint64_t /*position*/, char* destination, size_t max_size) {
  BodyStream& stream = *static_cast<BodyStream*>(context);
  while (stream.offset == stream.part.size()) {
    std::optional<Buffer> part = stream.read_body();
    if (!part) return MHD_CONTENT_READER_END_OF_STREAM;
    stream.part = std::move(*part);
    stream.offset = 0;
  }
  const size_t size = std::min(max_size, stream.part.size() - stream.offset);
  std::copy_n(&stream.part[stream.offset], size, destination);
  stream.offset += size;
  return static_cast<ssize_t>(size);
}

MHD_Response* create_reply(Response& response) {
  if (!response.read_body)
    return MHD_create_response_from_buffer(response.body.size(), response.body.data(), MHD_RESPMEM_MUST_COPY);
  return MHD_create_response_from_callback(MHD_SIZE_UNKNOWN, kStreamBlockBytes, read_stream,
                                           new BodyStream{std::move(response.read_body)},
                                           [](void* stream) { delete static_cast<BodyStream*>(stream); });
}

// A web page whose DNS name has been pointed at loopback can read this server through a browser, but only under that
// name.
bool is_local_host_name(MHD_Connection* connection) {
  const char* header = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, MHD_HTTP_HEADER_HOST);
  if (header == nullptr || header[0] == '[') return true;
  const std::string name(header, std::strcspn(header, ":"));
  std::array<char, HOST_NAME_MAX + 1> own_name{};
  gethostname(own_name.data(), HOST_NAME_MAX);
  return SocketAddress::parse(name + ":1") || absl::EqualsIgnoreCase(name, "localhost") ||
         absl::EqualsIgnoreCase(name, own_name.data());
}

Response create_report_response(const AdminOptions& options, std::string_view path) {
  StatusReport report;
  const StatusSection root = report.get_root();
  root.add_text("name", options.name);
  root.add_state("role", "The role of this process.", options.role);
  root.add_state("version", "The version of this process.", get_own_version().release);
  root.add_gauge("protocol_version", "The version of the protocol that this process speaks.", kProtocolVersion);
  options.write_status(report);
  if (path == "/metrics") return {MHD_HTTP_OK, "text/plain; version=0.0.4; charset=utf-8", report.format_metrics()};
  if (path == "/status") return {MHD_HTTP_OK, kJson, report.format_json()};
  if (report.get_problems().empty()) return {MHD_HTTP_OK, kPlainText, "healthy\n"};
  return {MHD_HTTP_SERVICE_UNAVAILABLE, kPlainText, fmt::format("{}\n", fmt::join(report.get_problems(), "\n"))};
}

Response create_record_response(const AdminOptions& options, MHD_Connection* connection, std::string_view path) {
  const auto get_parameter = [&](const char* name) {
    const char* value = MHD_lookup_connection_value(connection, MHD_GET_ARGUMENT_KIND, name);
    return std::string(value != nullptr ? value : "");
  };
  RecordQuery query{.client = get_parameter("client"),
                    .feed = get_parameter("feed"),
                    .needs_final_totals = get_parameter("final") == "1"};
  for (const auto& [name, time] : {std::pair{"from", &query.from}, {"to", &query.to}}) {
    const std::string text = get_parameter(name);
    double seconds = 0;
    if (text.empty()) continue;
    if (!absl::SimpleAtod(text, &seconds) || !(0 <= seconds && seconds <= UINT32_MAX))
      return {MHD_HTTP_BAD_REQUEST, kPlainText, fmt::format("{}={} is not in Unix seconds\n", name, quote_text(text))};
    *time = WallTime{std::llround(seconds * 1000) * 1ms};
  }
  MHD_set_connection_option(connection, MHD_CONNECTION_OPTION_TIMEOUT, kRecordTimeoutSeconds);
  if (path == "/records") {
    query.region = get_parameter("region");
    return {MHD_HTTP_OK, "application/octet-stream", "", options.encode_records(query)};
  }
  RowSelection selection{kMaxReportRowCount};
  for (const auto& [name, offset] :
       {std::pair{"gap_offset", &selection.gap_offset}, {"event_offset", &selection.event_offset}}) {
    if (const std::string text = get_parameter(name); !text.empty() && !absl::SimpleAtoi(text, offset))
      return {MHD_HTTP_BAD_REQUEST, kPlainText, fmt::format("{}={} is not a count\n", name, quote_text(text))};
  }
  Result<std::string> body = options.format_report(query, selection);
  if (!body) return {MHD_HTTP_INTERNAL_SERVER_ERROR, kPlainText, body.error().message};
  return {MHD_HTTP_OK, kJson, std::move(*body)};
}

Response create_response(AdminServer::Context& context, MHD_Connection* connection, std::string_view method,
                         std::string_view path) {
  const AdminOptions& options = context.options;
  if (method != "GET" && method != "HEAD") {
    return {MHD_HTTP_METHOD_NOT_ALLOWED, kPlainText,
            "only GET and HEAD are allowed, except for /outputs of `subscribe --outputs --admin-token-file`\n"};
  }
  const bool names_holders = path == "/records" || path == "/report" || path == "/network" || path == "/versions";
  if (names_holders && is_loopback(options.address) && !is_local_host_name(connection)) {
    return {
        MHD_HTTP_FORBIDDEN, kPlainText,
        "the admin address is loopback; expected a Host header with an IP address, localhost or this host's name\n"};
  }
  if ((path == "/records" && options.encode_records) || (path == "/report" && options.format_report))
    return create_record_response(options, connection, path);
  const std::lock_guard lock(context.status_mutex);
  if (path == "/metrics" || path == "/status" || path == "/health") return create_report_response(options, path);
  if (options.format_network_view) {
    if (path == "/network") return {MHD_HTTP_OK, kJson, options.format_network_view()};
    if (path == "/versions") return {MHD_HTTP_OK, kJson, options.format_version_view()};
    if (const auto asset = find_dashboard_asset(path))
      return {MHD_HTTP_OK, asset->content_type, std::string(asset->body)};
  }
  return {
      MHD_HTTP_NOT_FOUND, kPlainText,
      "not found; every process serves /metrics, /status and /health, and a gateway also /, /network and /report\n"};
}

bool is_control_path(const AdminOptions& options, std::string_view path) {
  return options.control && (path == options.control->path || path.starts_with(options.control->path + "/"));
}

// RFC 6750, section 2.1.
bool has_token(MHD_Connection* connection, const std::string& token) {
  constexpr std::string_view kScheme = "Bearer ";
  const char* header = MHD_lookup_connection_value(connection, MHD_HEADER_KIND, MHD_HTTP_HEADER_AUTHORIZATION);
  return header != nullptr && std::strlen(header) == kScheme.size() + token.size() &&
         strncasecmp(header, kScheme.data(), kScheme.size()) == 0 &&
         CRYPTO_memcmp(header + kScheme.size(), token.data(), token.size()) == 0;
}

// The server calls with the headers, then with each part of the body, and then without one. Returns nothing until that
// last call. `body` is null in the first.
std::optional<Response> continue_control_request(const ControlApi& api, MHD_Connection* connection,
                                                 ControlRequest request, std::string_view part, void*& body) {
  if (body == nullptr) {
    if (!has_token(connection, api.token))
      return Response{MHD_HTTP_UNAUTHORIZED, kJson, R"({"error":"expected the header Authorization: Bearer TOKEN"})"};
    body = new std::string;
    return std::nullopt;
  }
  std::string& text = *static_cast<std::string*>(body);
  if (!part.empty()) {
    if (text.size() <= kMaxRequestBodyBytes) text += part;
    return std::nullopt;
  }
  if (text.size() > kMaxRequestBodyBytes)
    return Response{MHD_HTTP_CONTENT_TOO_LARGE, kJson, R"({"error":"the body exceeds 1 MiB"})"};
  request.body = std::move(text);
  ControlResponse response = api.handle_request(request);
  return Response{response.status_code, kJson, std::move(response.json_body)};
}

void delete_request_body(void* /*context*/, MHD_Connection* /*connection*/, void** body,
                         MHD_RequestTerminationCode /*reason*/) {
  delete static_cast<std::string*>(std::exchange(*body, nullptr));
}

MHD_Result handle_request(void* server_context, MHD_Connection* connection, const char* path, const char* method,
                          const char* /*version*/, const char* upload, size_t* upload_size, void** body) {
  AdminServer::Context& context = *static_cast<AdminServer::Context*>(server_context);
  const bool is_control = is_control_path(context.options, path);
  std::optional<Response> answer = is_control
                                       ? continue_control_request(*context.options.control, connection, {method, path},
                                                                  {upload, std::exchange(*upload_size, 0)}, *body)
                                       : create_response(context, connection, method, path);
  if (!answer) return MHD_YES;
  Response& response = *answer;
  MHD_Response* reply = create_reply(response);
  MHD_add_response_header(reply, "Content-Type", response.content_type);
  MHD_add_response_header(reply, "Allow", is_control ? "GET, HEAD, PUT, DELETE" : "GET, HEAD");
  if (response.status_code == MHD_HTTP_UNAUTHORIZED) MHD_add_response_header(reply, "WWW-Authenticate", "Bearer");
  MHD_add_response_header(reply, "Cache-Control", "no-store");
  MHD_add_response_header(reply, "X-Content-Type-Options", "nosniff");
  MHD_add_response_header(reply, "Content-Security-Policy", "default-src 'self'");
  const MHD_Result result = MHD_queue_response(connection, response.status_code, reply);
  MHD_destroy_response(reply);
  return result;
}

}  // namespace

SocketAddress get_admin_address(const NodeConfig& node) {
  const SocketAddress& first = node.get_listen_addresses().at(0);
  // Nodes on one host may share a port number across 127.0.0.0/8.
  const bool is_reusable = first.is_ipv4() && is_loopback(first);
  return node.admin_address.value_or(is_reusable ? first : SocketAddress::from_ipv4(INADDR_LOOPBACK, first.port));
}

Result<std::unique_ptr<AdminServer>> AdminServer::start(AdminOptions options) {
  std::unique_ptr<AdminServer> server(new AdminServer);
  server->context_.options = std::move(options);
  SocketAddress& address = server->context_.options.address;
  NativeAddress native = NativeAddress::from_address(address);
  // A request that reads a month of records delays no other.
  const unsigned flags = MHD_USE_THREAD_PER_CONNECTION | MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_ITC |
                         (address.is_ipv4() ? 0 : MHD_USE_DUAL_STACK);
  server->daemon_ = MHD_start_daemon(flags, address.port, nullptr, nullptr, handle_request, &server->context_,  //
                                     MHD_OPTION_SOCK_ADDR, &native.generic,                                     //
                                     MHD_OPTION_NOTIFY_COMPLETED, delete_request_body, nullptr,                 //
                                     MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount,                          //
                                     MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds, MHD_OPTION_END);
  if (server->daemon_ == nullptr) {
    return make_system_error(fmt::format("cannot listen on the admin address {}", address.to_string()));
  }
  address.port = MHD_get_daemon_info(server->daemon_, MHD_DAEMON_INFO_BIND_PORT)->port;
  spdlog::info("serving status at {}", server->get_url());
  return server;
}

AdminServer::~AdminServer() {
  if (daemon_ != nullptr) MHD_stop_daemon(daemon_);
}

std::string AdminServer::get_url() const { return "http://" + context_.options.address.to_string(); }

}  // namespace feedrelay
