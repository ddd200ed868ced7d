// The processes of all nodes and synthetic publishers.
#pragma once

#include <deque>
#include <functional>

#include "lab/run/managed_process.h"

namespace feedrelay::lab {

class Cluster {
 public:
  using SavedCallback = std::function<void(const PublisherNotice& notice)>;

  Cluster(RunContext& context, SavedCallback on_saved);
  ~Cluster();

  // `host` is a node or a publisher.
  ManagedProcess& get_process(Host host) {
    return processes_[host.kind == Host::Kind::kNode ? host.index : context_.plan.nodes.size() + host.index];
  }
  // The nodes, then the publishers.
  std::deque<ManagedProcess>& get_processes() { return processes_; }

  // Whether the process at `process_index` has connected to its upstream nodes, or has had its feed accepted.
  bool is_connected(size_t process_index) const;
  // Fails if a process has exited by itself since the last call.
  Result<> check_running();
  // Kills the publishers, takes their last notices, and deletes their spools.
  void destroy_publishers();

  // The contents of nodes.json.
  std::string format_nodes() const;
  std::string get_admin_url(size_t node_index) const;
  size_t sum_peak_rss_bytes();
  void add_usage(UsageByRole& usage);

 private:
  void read_notices();

  RunContext& context_;
  SavedCallback on_saved_;
  Pipe notice_pipe_;
  Watcher notice_watcher_;
  std::vector<bool> is_accepted_;
  std::deque<ManagedProcess> processes_;
};

}  // namespace feedrelay::lab
