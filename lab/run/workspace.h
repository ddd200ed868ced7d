// The files of one run.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "lab/run/child_process.h"
#include "platform/file_descriptor.h"

namespace feedrelay::lab {

// A cleanup process removes the bulk data, or all of a temporary directory, once the lab and all its other children
// have ended, however they end. So the workspace must be created before those children, and destroyed after them.
class Workspace {
 public:
  // An empty `directory` stands for a new temporary one. The files of an earlier run are replaced.
  static Result<std::unique_ptr<Workspace>> create(const std::filesystem::path& directory);
  ~Workspace();

  const std::filesystem::path& get_root() const { return root_; }
  std::filesystem::path get_nodes_path() const { return root_ / "nodes.json"; }
  std::filesystem::path get_public_profile_path(const std::string& name) const {
    return root_ / "profiles" / (name + ".toml");
  }
  std::filesystem::path get_scenario_path() const { return cluster_ / "scenario.toml"; }
  std::filesystem::path get_config_path() const { return cluster_ / "network.toml"; }
  std::filesystem::path get_profile_path(const std::string& name) const {
    return cluster_ / "profiles" / (name + ".toml");
  }
  std::filesystem::path get_log_path(const std::string& name) const { return cluster_ / "logs" / (name + ".log"); }
  // Archives, spools and undo logs.
  std::filesystem::path get_bulk_directory() const { return cluster_ / "data"; }

 private:
  explicit Workspace(const std::filesystem::path& root) : root_(root), cluster_(root / "cluster") {}

  Result<> prepare_directories();
  Result<> start_cleanup_process(const std::filesystem::path& directory);

  std::filesystem::path root_;
  std::filesystem::path cluster_;
  FileDescriptor lock_;
  FileDescriptor cleanup_pipe_;
  std::unique_ptr<ChildProcess> cleanup_process_;
};

// Creates or replaces `path`, readable by its owner only. It does not sync, which for a thousand keys takes a minute.
Result<> write_run_file(const std::filesystem::path& path, std::string_view text);

}  // namespace feedrelay::lab
