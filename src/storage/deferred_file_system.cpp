#include "storage/deferred_file_system.h"

#include <future>

#include "storage/disk_thread.h"

namespace feedrelay {
namespace {

using OpenFuture = std::shared_future<Result<std::unique_ptr<FileSystem>>>;

class DeferredFileSystem final : public FileSystem {
 public:
  explicit DeferredFileSystem(OpenFuture future) : future_(std::move(future)) {}

  Result<std::vector<FileInfo>> list_files() override { return forward_call(&FileSystem::list_files); }
  Result<Buffer> read(const std::string& name, Extent extent) override {
    return forward_call(&FileSystem::read, name, extent);
  }
  Result<> write(const std::string& name, uint64_t offset, Bytes bytes, Durability durability) override {
    return forward_call(&FileSystem::write, name, offset, bytes, durability);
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
  template <class Method, class... Arguments>
  std::invoke_result_t<Method, FileSystem&, const Arguments&...> forward_call(Method method,
                                                                              const Arguments&... arguments) const {
    const Result<std::unique_ptr<FileSystem>>& file_system = future_.get();
    if (!file_system) return tl::unexpected(file_system.error());
    return std::invoke(method, **file_system, arguments...);
  }

  const OpenFuture future_;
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

}  // namespace feedrelay
