#include "lab/run/workspace.h"

#include <fcntl.h>
#include <sys/file.h>

namespace feedrelay::lab {
namespace {

namespace fs = std::filesystem;

// Marks a cluster directory as the lab's, and is locked for the length of a run.
constexpr const char* kLockFileName = "feedrelay-lab.lock";
// `read` returns when every copy of the pipe's write end is closed. All children inherit one.
constexpr const char* kCleanupScript = R"(trap '' HUP INT TERM; read -r line; exec rm -rf -- "$1")";

Result<fs::path> create_root(const fs::path& directory) {
  if (!directory.empty()) {
    fs::create_directories(directory);
    return fs::canonical(directory);
  }
  std::error_code error;
  std::string path = fs::temp_directory_path(error) / "feedrelay-lab-XXXXXX";
  if (error) return make_error("cannot use $TMPDIR: {}; correct it or use --work-dir", error.message());
  if (mkdtemp(path.data()) == nullptr) return make_file_error("create", path);
  return fs::canonical(path);
}

}  // namespace

Result<std::unique_ptr<Workspace>> Workspace::create(const fs::path& directory) try {
  const Result<fs::path> root = create_root(directory);
  if (!root) return tl::unexpected(root.error());
  std::unique_ptr<Workspace> workspace(new Workspace(*root));
  const fs::path removed_directory = directory.empty() ? *root : workspace->get_bulk_directory();
  return workspace->prepare_directories()
      .and_then([&] { return workspace->start_cleanup_process(removed_directory); })
      .map([&] { return std::move(workspace); });
} catch (const fs::filesystem_error& error) {
  return make_error("cannot prepare the work directory {}: {}", error.path1().string(), error.code().message());
}

Workspace::~Workspace() {
  cleanup_pipe_ = {};
  if (cleanup_process_) cleanup_process_->wait_for_exit();
}

Result<> Workspace::prepare_directories() {
  const fs::path lock_path = cluster_ / kLockFileName;
  if (!fs::create_directory(cluster_) && !fs::exists(lock_path)) {
    return make_error("{} exists and was not created by feedrelay-lab; use another --work-dir", cluster_.string());
  }
  lock_ = FileDescriptor(open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  if (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_error("cannot lock {}: {}; is another run using it?", lock_path.string(), describe_errno());
  }
  fs::remove(get_nodes_path());
  for (const fs::directory_entry& entry : fs::directory_iterator(cluster_)) {
    if (entry.path() != lock_path) fs::remove_all(entry.path());
  }
  for (const fs::path& path :
       {root_ / "profiles", cluster_ / "profiles", cluster_ / "keys", cluster_ / "logs", get_bulk_directory()}) {
    fs::create_directory(path);
  }
  return {};
}

Result<> Workspace::start_cleanup_process(const fs::path& directory) {
  Pipe pipe;
  cleanup_pipe_ = std::move(pipe.write_end);
  auto process =
      ChildProcess::start({.arguments = {"/bin/sh", "-c", kCleanupScript, "feedrelay-lab-cleanup", directory},
                           .log_path = "/dev/null",
                           .standard_input = pipe.read_end.get(),
                           // So it holds the lock, and cannot remove the data of a later run.
                           .standard_output = lock_.get(),
                           .outlives_parent = true});
  if (!process) return tl::unexpected(process.error());
  cleanup_process_ = std::move(*process);
  fcntl(cleanup_pipe_.get(), F_SETFD, 0);
  return {};
}

Result<> write_run_file(const fs::path& path, std::string_view text) {
  unlink(path.c_str());
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file.is_open() && write(file.get(), text.data(), text.size()) == std::ssize(text)) return {};
  return make_file_error("write", path);
}

}  // namespace feedrelay::lab
