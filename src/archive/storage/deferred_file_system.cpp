#include "archive/storage/deferred_file_system.h"

#include <future>
#include <mutex>

#include "archive/storage/disk_thread.h"

namespace feedrelay {
namespace {

using OpenFuture = std::shared_future<Result<std::unique_ptr<FileSystem>>>;

class ForwardingFileSystem : public FileSystem {
 public:
  Result<std::vector<FileInfo>> list_files() override { return forward_call(&FileSystem::list_files); }
  Result<Buffer> read(const std::string& name, Extent extent) override {
    return forward_call(&FileSystem::read, name, extent);
  }
  Result<> write(const std::string& name, uint64_t offset, Bytes bytes, Durability durability) override {
    return forward_call(&FileSystem::write, name, offset, bytes, durability);
  }
  Result<> write_parts(const std::string& name, uint64_t offset, std::span<const Bytes> parts,
                       Durability durability) override {
    return forward_call(&FileSystem::write_parts, name, offset, parts, durability);
  }
  Result<> sync(const std::string& name) override { return forward_call(&FileSystem::sync, name); }
  Result<> sync_directory() override { return forward_call(&FileSystem::sync_directory); }
  Result<> truncate(const std::string& name, uint64_t size) override {
    return forward_call(&FileSystem::truncate, name, size);
  }
  Result<> punch_hole(const std::string& name, Extent extent) override {
    return forward_call(&FileSystem::punch_hole, name, extent);
  }
  Result<> rename(const std::string& old_name, const std::string& new_name) override {
    return forward_call(&FileSystem::rename, old_name, new_name);
  }
  Result<> remove(const std::string& name) override { return forward_call(&FileSystem::remove, name); }

 private:
  virtual Result<FileSystem*> get_target() = 0;

  template <class Method, class... Arguments>
  std::invoke_result_t<Method, FileSystem&, const Arguments&...> forward_call(Method method,
                                                                              const Arguments&... arguments) {
    const Result<FileSystem*> target = get_target();
    if (!target) return tl::unexpected(target.error());
    return std::invoke(method, **target, arguments...);
  }
};

class DeferredFileSystem final : public ForwardingFileSystem {
 public:
  explicit DeferredFileSystem(OpenFuture future) : future_(std::move(future)) {}

 private:
  Result<FileSystem*> get_target() override {
    const Result<std::unique_ptr<FileSystem>>& file_system = future_.get();
    if (!file_system) return tl::unexpected(file_system.error());
    return file_system->get();
  }

  const OpenFuture future_;
};

class ReopeningFileSystem final : public ForwardingFileSystem {
 public:
  explicit ReopeningFileSystem(FileSystemOpener open_file_system) : open_file_system_(std::move(open_file_system)) {}

 private:
  Result<FileSystem*> get_target() override {
    const std::lock_guard lock(mutex_);
    if (target_ == nullptr) {
      Result<std::unique_ptr<FileSystem>> opened = open_file_system_();
      if (!opened) return tl::unexpected(opened.error());
      target_ = std::move(*opened);
    }
    return target_.get();
  }

  const FileSystemOpener open_file_system_;
  std::mutex mutex_;
  std::unique_ptr<FileSystem> target_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> open_deferred_file_system(FileSystemOpener open_file_system, Duration timeout) {
  std::packaged_task<Result<std::unique_ptr<FileSystem>>()> task(std::move(open_file_system));
  auto future = task.get_future();
  std::thread thread = start_disk_thread(std::move(task));
  if (future.wait_for(timeout) == std::future_status::ready) {
    thread.join();
    return future.get();
  }
  thread.detach();
  return std::make_unique<DeferredFileSystem>(future.share());
}

std::unique_ptr<FileSystem> make_reopening_file_system(FileSystemOpener open_file_system) {
  return std::make_unique<ReopeningFileSystem>(std::move(open_file_system));
}

}  // namespace feedrelay
