#include "operations/admin/revocation_file.h"

#include <gtest/gtest.h>

#include <thread>

#include "platform/clock.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_revocation.h"

namespace feedrelay {
namespace {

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

}  // namespace
}  // namespace feedrelay
