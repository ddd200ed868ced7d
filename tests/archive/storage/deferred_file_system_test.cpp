#include "archive/storage/deferred_file_system.h"

#include <gtest/gtest.h>

#include <future>

#include "archive/storage/simulated_disk.h"

namespace feedrelay {
namespace {

using OpenResult = Result<std::unique_ptr<FileSystem>>;

// The opening hangs until `promise` is fulfilled.
std::unique_ptr<FileSystem> open_hung_file_system(std::promise<OpenResult>& promise) {
  const auto future = std::make_shared<std::future<OpenResult>>(promise.get_future());
  return open_deferred_file_system([future] { return future->get(); }, 1ms).value();
}

TEST(DeferredFileSystem, ReturnsAnErrorThatComesInTime) {
  const OpenResult result = open_deferred_file_system([]() -> OpenResult { return make_error("read-only"); }, 1min);
  EXPECT_EQ(result.error().message, "read-only");
}

TEST(DeferredFileSystem, ACallWaitsForADiskThatHungWhileItWasOpened) {
  std::promise<OpenResult> promise;
  const std::unique_ptr<FileSystem> file_system = open_hung_file_system(promise);
  auto written = std::async([&] { return file_system->write("file", 0, Buffer{7}, Durability::kSynced); });
  EXPECT_EQ(written.wait_for(20ms), std::future_status::timeout);
  promise.set_value(std::make_unique<SimulatedFileSystem>(1));
  EXPECT_TRUE(written.get());
  EXPECT_EQ(file_system->read("file", {0, 1}).value(), Buffer{7});
}

TEST(DeferredFileSystem, EveryCallFailsWithALateError) {
  std::promise<OpenResult> promise;
  const std::unique_ptr<FileSystem> file_system = open_hung_file_system(promise);
  promise.set_value(make_error("read-only"));
  EXPECT_EQ(file_system->list_files().error().message, "read-only");
  EXPECT_EQ(file_system->remove("file").error().message, "read-only");
}

TEST(ReopeningFileSystem, FailsUntilItOpensAndThenStaysOpen) {
  int attempt_count = 0;
  const std::unique_ptr<FileSystem> file_system = make_reopening_file_system([&]() -> OpenResult {
    if (++attempt_count == 1) return make_error("disk full");
    return std::make_unique<SimulatedFileSystem>(1);
  });
  EXPECT_EQ(file_system->list_files().error().message, "disk full");
  EXPECT_TRUE(file_system->write("file", 0, Buffer{7}, Durability::kSynced));
  EXPECT_EQ(file_system->read("file", {0, 1}).value(), Buffer{7});
}

}  // namespace
}  // namespace feedrelay
