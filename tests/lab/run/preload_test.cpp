// The preload library is tested on standard programs, which it must handle like any other.
#include "lab/run/preload.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

#include "lab/run/power_loss.h"
#include "lab/run/workspace.h"
#include "operations/admin/text_file.h"
#include "tests/support/test_plan.h"

namespace feedrelay::lab {
namespace {

namespace fs = std::filesystem;
using Files = std::map<std::string, std::string>;

class PreloadTest : public testing::Test {
 protected:
  PreloadTest() { fs::create_directory(data_directory_); }

  // Returns what `arguments` write to standard output.
  std::string run_program(std::vector<std::string> arguments, std::vector<std::string> environment) const {
    const fs::path output_path = workspace_->get_log_path("output");
    fs::remove(output_path);
    arguments.insert(arguments.begin(), {"/usr/bin/env", "--chdir", data_directory_});
    arguments.insert(arguments.begin() + 3, environment.begin(), environment.end());
    const auto process = ChildProcess::start({.arguments = arguments, .log_path = output_path}).value();
    process->wait_for_exit();
    EXPECT_EQ(process->poll_exit_status(), 0) << process->describe_exit();
    return read_text_file(output_path).value();
  }

  void run_logged(const std::vector<std::string>& arguments, bool ignores_sync = false) {
    std::vector<std::string> environment;
    undo_logs_.push_back(workspace_->get_bulk_directory() / std::to_string(undo_logs_.size()));
    ASSERT_TRUE(preload_.add_undo_log_variables(data_directory_, undo_logs_.back(), ignores_sync, environment));
    run_program(arguments, environment);
  }

  // `operands` are those of dd.
  void write_file(const std::string& name, const std::string& text, std::vector<std::string> operands = {}) {
    const fs::path source_path = workspace_->get_root() / "source";
    std::ofstream(source_path) << text;
    operands.insert(operands.begin(), {"dd", "if=" + source_path.string(), "of=" + name});
    run_logged(operands);
  }

  void create_durable_file(const std::string& name, const std::string& text) {
    write_file(name, text, {"conv=fdatasync"});
    run_logged({"sync", "."});
  }

  Files lose_power() const {
    EXPECT_TRUE(discard_unsynced_changes(data_directory_, undo_logs_));
    Files files;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(data_directory_)) {
      files[fs::relative(entry, data_directory_)] = entry.is_directory() ? "/" : read_text_file(entry).value();
    }
    return files;
  }

  // Fails unless the wall clock of node 0 is `expected_error` ahead.
  void expect_wall_clock_error(Duration expected_error) const {
    std::vector<std::string> environment;
    ASSERT_TRUE(preload_.add_clock_variables({Host::Kind::kNode, 0}, environment));
    const WallTime start = read_wall_clock();
    const WallTime reading{Duration{std::stoll(run_program({"date", "+%s%N"}, environment))}};
    EXPECT_GE(reading - expected_error, start);
    EXPECT_LE(reading - expected_error, read_wall_clock());
  }

  Plan plan_ = make_test_plan(kTestScenario + "[clocks]\noffset_ms = -900000");
  std::unique_ptr<Workspace> workspace_ = Workspace::create({}).value();
  fs::path data_directory_ = workspace_->get_bulk_directory() / "data";
  Preload preload_{plan_};
  std::vector<fs::path> undo_logs_;
};

TEST_F(PreloadTest, OffsetsAndStepsTheWallClock) {
  expect_wall_clock_error(-900s);
  preload_.step_clock({Host::Kind::kNode, 0}, 2h);
  expect_wall_clock_error(2h - 900s);
}

TEST_F(PreloadTest, DriftsTheMonotonicClockAndConvertsAbsoluteDeadlines) {
  plan_.nodes[0].clock = {.offset = 1h, .drift = 0.25};
  const Instant start = read_monotonic_clock();
  const Preload preload(plan_);
  std::vector<std::string> environment;
  ASSERT_TRUE(preload.add_clock_variables({Host::Kind::kNode, 0}, environment));
  // Python sleeps until an absolute time, which would be an hour away without the conversion.
  const std::string script = "import time; time.sleep(0.4); print(time.monotonic_ns())";
  const Instant reading{Duration{std::stoll(run_program({"/usr/bin/python3", "-c", script}, environment))}};
  EXPECT_GE(reading, start + 1h + 500ms);
  EXPECT_LE(reading, start + 1h + scale_duration(read_monotonic_clock() - start, 1.25));
}

TEST_F(PreloadTest, PowerLossKeepsSyncedDataAndDiscardsAnUnsyncedTail) {
  create_durable_file("log", "synced");
  write_file("log", " and not", {"oflag=append", "conv=notrunc"});
  EXPECT_EQ(lose_power(), (Files{{"log", "synced"}}));
}

TEST_F(PreloadTest, ALaterProcessCanSyncAnEarlierOnesWrite) {
  create_durable_file("log", "a");
  write_file("log", "b", {"oflag=append", "conv=notrunc"});
  run_logged({"sync", "log"});
  EXPECT_EQ(lose_power(), (Files{{"log", "ab"}}));
}

TEST_F(PreloadTest, PowerLossUndoesOverwritingAndTruncation) {
  create_durable_file("overwritten", "abcdef");
  create_durable_file("truncated", "abcdef");
  write_file("overwritten", "XY", {"bs=2", "seek=1", "conv=notrunc"});
  write_file("truncated", "Z");
  EXPECT_EQ(lose_power(), (Files{{"overwritten", "abcdef"}, {"truncated", "abcdef"}}));
}

TEST_F(PreloadTest, PowerLossRemovesEntriesWhoseDirectoryIsNotSynced) {
  write_file("file", "synced", {"conv=fsync"});
  run_logged({"mkdir", "directory"});
  EXPECT_EQ(lose_power(), Files{});
}

TEST_F(PreloadTest, PowerLossEmptiesAFileOfWhichOnlyTheNameIsSynced) {
  write_file("file", "not synced");
  run_logged({"sync", "."});
  EXPECT_EQ(lose_power(), (Files{{"file", ""}}));
}

TEST_F(PreloadTest, PowerLossUndoesAnUnsyncedRenameAndRemoval) {
  for (const char* name : {"old", "new", "removed"}) create_durable_file(name, name);
  run_logged({"mv", "new", "old"});
  run_logged({"rm", "removed"});
  EXPECT_EQ(lose_power(), (Files{{"old", "old"}, {"new", "new"}, {"removed", "removed"}}));
}

TEST_F(PreloadTest, PowerLossKeepsASyncedRename) {
  for (const char* name : {"old", "new"}) create_durable_file(name, name);
  run_logged({"mv", "new", "old"});
  run_logged({"sync", "."});
  EXPECT_EQ(lose_power(), (Files{{"old", "new"}}));
}

TEST_F(PreloadTest, AnIgnoredSyncProtectsNothing) {
  write_file("file", "text");
  run_logged({"sync", "file", "."}, true);
  EXPECT_EQ(lose_power(), Files{});
}

}  // namespace
}  // namespace feedrelay::lab
