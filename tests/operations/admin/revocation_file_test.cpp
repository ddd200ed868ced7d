#include "operations/admin/revocation_file.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "operations/admin/config_file.h"
#include "operations/admin/text_file.h"
#include "platform/clock.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

Revocation sign_windows(int window_count, uint64_t version) {
  Rights rights;
  for (int index = 0; index < window_count; ++index)
    rights.windows.push_back({{fmt::format("match-{:09}", index)}, WallTime{index * 24h}, WallTime{index * 24h + 3h}});
  return sign_amendment_entry("00000000000000aa", rights, version);
}

class RevocationCacheTest : public testing::Test {
 protected:
  bool is_known_after_restart(const Revocation& entry) const {
    const Credentials restarted = issue_credentials(make_node_identity("node"));
    open_revocation_cache(restarted, key_path_);
    return restarted.get_revocations().find_entry(entry.get_subject()) == entry;
  }
  bool wait_for_storage_state(StorageState state) const {
    for (const Instant deadline = read_monotonic_clock() + 60s; read_monotonic_clock() < deadline;) {
      if (list_.get_storage_state(entry_.serial) == state) return true;
      std::this_thread::sleep_for(5ms);
    }
    return false;
  }

  const TemporaryDirectory directory_;
  std::filesystem::path key_path_ = directory_.get_path() / "node.toml";
  const Credentials credentials_ = issue_credentials(make_node_identity("node"));
  RevocationList& list_ = credentials_.get_revocations();
  const Revocation entry_ = sign_revocation({.serial = "0123456789abcdef"});
};

TEST_F(RevocationCacheTest, StoresTheEntriesThatANodeHasAtItsStart) {
  const Revocation name_entry = sign_revocation({.name = "holder"});
  ASSERT_TRUE(list_.add_entries(std::array{entry_, name_entry}));
  open_revocation_cache(credentials_, key_path_);
  EXPECT_TRUE(is_known_after_restart(entry_));
  EXPECT_TRUE(is_known_after_restart(name_entry));
}

TEST_F(RevocationCacheTest, ReportsAFailedWriteAndRepeatsIt) {
  key_path_ = directory_.get_path() / "missing/node.toml";
  open_revocation_cache(credentials_, key_path_);
  ASSERT_TRUE(list_.add_entries({&entry_, 1}));
  ASSERT_TRUE(wait_for_storage_state(StorageState::kFailed));
  create_directory(key_path_.parent_path());
  ASSERT_TRUE(wait_for_storage_state(StorageState::kStored));
  EXPECT_TRUE(is_known_after_restart(entry_));
}

TEST_F(RevocationCacheTest, StoresTheLargestRightsInLinesThatEveryReleaseReads) {
  const Revocation amendment = sign_windows(500, 1);
  ASSERT_GT(amendment.amendment.size(), 14'000U);
  ASSERT_TRUE(list_.add_entries(std::array{amendment, entry_}));
  open_revocation_cache(credentials_, key_path_);
  EXPECT_TRUE(is_known_after_restart(amendment));
  EXPECT_TRUE(is_known_after_restart(entry_));
  const std::string text = read_text_file(get_state_path(key_path_, ".revocations")).value();
  for (const absl::string_view line : absl::StrSplit(text, '\n')) EXPECT_LE(line.size(), 16384U);
}

TEST_F(RevocationCacheTest, ABadTableOrALargeFileDiscardsNoOtherEntry) {
  const Revocation last_entry = sign_revocation({.name = "holder"});
  const Revocation forged_entry{.serial = "00000000000000bb"};
  const std::string forged_table = format_signed_revocations({&forged_entry, 1});
  for (const std::string& table :
       {forged_table, forged_table.substr(0, 30) + "\n", std::string("\n[[later_release]]\nkey = 1\n"),
        std::string("\n\0\0\n", 4), "\n#" + std::string(kMaxTextFileBytes, 'x') + "\n"}) {
    ASSERT_TRUE(replace_text_file(
        get_state_path(key_path_, ".revocations"),
        format_signed_revocations({&entry_, 1}) + table + format_signed_revocations({&last_entry, 1})));
    EXPECT_TRUE(is_known_after_restart(entry_)) << table.substr(0, 40);
    EXPECT_TRUE(is_known_after_restart(last_entry)) << table.substr(0, 40);
    EXPECT_FALSE(is_known_after_restart(forged_entry));
  }
}

TEST_F(RevocationCacheTest, AFileThatCannotBeReadIsReplacedOnlyOnceItIsRead) {
  const std::filesystem::path path = get_state_path(key_path_, ".revocations");
  const std::filesystem::path target_path = directory_.get_path() / "target";
  const Revocation stored_entry = sign_revocation({.name = "holder"});
  ASSERT_TRUE(create_text_file(target_path, format_signed_revocations({&stored_entry, 1})));
  create_symlink(path, path);  // Opening it fails with ELOOP, also for root.
  open_revocation_cache(credentials_, key_path_);
  ASSERT_TRUE(list_.add_entries({&entry_, 1}));
  ASSERT_TRUE(wait_for_storage_state(StorageState::kFailed));
  std::filesystem::rename(target_path, path);
  ASSERT_TRUE(wait_for_storage_state(StorageState::kStored));
  EXPECT_TRUE(is_known_after_restart(stored_entry));
  EXPECT_TRUE(is_known_after_restart(entry_));
}

class StoreEntriesTest : public testing::Test {
 protected:
  static constexpr std::string_view kNodeTable =
      "[[nodes]]\nname = \"gateway\"\nrole = \"gateway\"\nregion = \"eu\"\naddresses = [\"127.0.0.1:7000\"]";

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.get_path() / "network.toml";
};

TEST_F(StoreEntriesTest, ASupersededAmendmentIsRemovedFromBetweenAdjacentLines) {
  for (const int window_count : {1, 500}) {
    const Revocation old_entry = sign_windows(window_count, 1);
    const Revocation new_entry = sign_windows(window_count, 2);
    ASSERT_TRUE(replace_text_file(
        path_, "delay_ms = 200" + format_signed_revocations({&old_entry, 1}) + std::string(kNodeTable)));
    ASSERT_TRUE(store_entries(path_, {&new_entry, 1}));
    const Result<NetworkConfig> config = load_network_config(path_);
    ASSERT_TRUE(config) << config.error().message;
    EXPECT_EQ(config->revocations, std::vector{new_entry});
  }
}

TEST_F(StoreEntriesTest, AResultThatCannotBeReadReplacesNothing) {
  const std::string text = "amendments = []\n" + std::string(kNodeTable);
  ASSERT_TRUE(create_text_file(path_, text));
  ASSERT_TRUE(load_network_config(path_));
  EXPECT_FALSE(store_entries(path_, std::array{sign_windows(1, 1)}));
  EXPECT_EQ(read_text_file(path_).value(), text);
}

TEST_F(StoreEntriesTest, TheFileKeepsItsOwnerGroupAndMode) {
  ASSERT_TRUE(create_text_file(path_, kNodeTable, 0640));
  if (chown(path_.c_str(), 65534, 65533) != 0) GTEST_SKIP() << "only root can change the owner";
  ASSERT_TRUE(store_entries(path_, std::array{sign_windows(1, 1)}));
  struct stat status {};
  ASSERT_EQ(stat(path_.c_str(), &status), 0);
  EXPECT_EQ(std::tuple(status.st_uid, status.st_gid, status.st_mode & ACCESSPERMS), std::tuple(65534U, 65533U, 0640U));
}

}  // namespace
}  // namespace feedrelay
