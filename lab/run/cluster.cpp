#include "lab/run/cluster.h"

#include <fcntl.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

namespace feedrelay::lab {
namespace {

// The default limit for unprivileged users. A publisher blocks while the pipe is full.
constexpr int kNoticePipeBytes = 1 << 20;
constexpr Duration kStatusTimeout = 1s;

bool has_healthy_upstreams(const nlohmann::json& status) {
  const auto upstreams = status.find("upstreams");
  return upstreams != status.end() && std::all_of(upstreams->begin(), upstreams->end(), [](const nlohmann::json& link) {
           return link.value("healthy", false);
         });
}

}  // namespace

Cluster::Cluster(RunContext& context, SavedCallback on_saved)
    : context_(context),
      on_saved_(std::move(on_saved)),
      notice_watcher_(context.loop, notice_pipe_.read_end.get(), [this](Instant) { read_notices(); }),
      is_accepted_(context.plan.get_publisher_count()) {
  fcntl(notice_pipe_.read_end.get(), F_SETFL, O_NONBLOCK);
  fcntl(notice_pipe_.read_end.get(), F_SETPIPE_SZ, kNoticePipeBytes);
  for (size_t index = 0; index < context.plan.nodes.size(); ++index) {
    processes_.emplace_back(context, Host{Host::Kind::kNode, index}, -1);
  }
  for (size_t index = 0; index < is_accepted_.size(); ++index) {
    processes_.emplace_back(context, Host{Host::Kind::kPublisher, index}, notice_pipe_.write_end.get());
  }
}

// All are killed before any is waited for, so that they exit in parallel.
Cluster::~Cluster() {
  for (ManagedProcess& process : processes_) process.kill();
}

bool Cluster::is_connected(size_t process_index) const {
  const Plan& plan = context_.plan;
  if (process_index >= plan.nodes.size()) return is_accepted_[process_index - plan.nodes.size()];
  httplib::Client client(get_admin_url(process_index));
  client.set_connection_timeout(kStatusTimeout);
  client.set_read_timeout(kStatusTimeout);
  const httplib::Result response = client.Get("/status");
  if (!response) return false;
  return plan.nodes[process_index].role == Role::kIngest ||
         has_healthy_upstreams(nlohmann::json::parse(response->body, nullptr, false));
}

Result<> Cluster::check_running() {
  for (ManagedProcess& process : processes_) {
    if (Result<> result = process.check_running(); !result) return result;
  }
  return {};
}

void Cluster::destroy_publishers() {
  for (size_t index = 0; index < is_accepted_.size(); ++index) get_process({Host::Kind::kPublisher, index}).destroy();
  read_notices();
}

std::string Cluster::format_nodes() const {
  nlohmann::ordered_json nodes = nlohmann::ordered_json::array();
  for (size_t index = 0; index < context_.plan.nodes.size(); ++index) {
    nodes.push_back({{"name", context_.plan.nodes[index].target_name},
                     {"pid", processes_[index].get_pid()},
                     {"admin_url", get_admin_url(index)}});
  }
  return nodes.dump(2) + '\n';
}

std::string Cluster::get_admin_url(size_t node_index) const {
  return "http://" + context_.addresses.get_admin_address(node_index).to_string();
}

size_t Cluster::sum_peak_rss_bytes() {
  double bytes = 0;
  for (ManagedProcess& process : processes_) bytes += process.read_usage().peak_rss_bytes;
  return static_cast<size_t>(bytes);
}

void Cluster::add_usage(UsageByRole& usage) {
  for (ManagedProcess& process : processes_) usage[process.get_role()].merge(process.read_usage());
}

void Cluster::read_notices() {
  for (PublisherNotice notice; read(notice_pipe_.read_end.get(), &notice, sizeof notice) == sizeof notice;) {
    if (notice.kind == PublisherNotice::Kind::kSaved) {
      on_saved_(notice);
    } else {
      is_accepted_[notice.publisher_index] = true;
    }
  }
}

}  // namespace feedrelay::lab
