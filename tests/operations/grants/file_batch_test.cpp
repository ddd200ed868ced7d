#include "operations/grants/file_batch.h"

#include <gtest/gtest.h>

#include <set>

#include "operations/admin/text_file.h"
#include "tests/support/temporary_directory.h"

namespace feedrelay {
namespace {

namespace fs = std::filesystem;
using Names = std::set<std::string>;

class FileBatchTest : public testing::Test {
 protected:
  // Leaves the files of a process that is killed while it applies its change.
  void interrupt_batch() const {
    const std::vector<NewFile> files{{path_ / "record", "1", 0600}, {path_ / "profile", "2", 0600}};
    EXPECT_THROW(std::ignore = create_files(journal_path_, files, "change",
                                            [](const std::string&) -> Result<> { throw std::exception(); }),
                 std::exception);
  }
  Names recover_batch() {
    EXPECT_TRUE(recover_files(journal_path_, [&](const std::string& change) {
      applied_change_ = change;
      return Result<>{};
    }));
    Names names;
    for (const fs::path& path : fs::directory_iterator(path_)) names.insert(path.filename());
    return names;
  }

  const TemporaryDirectory directory_;
  const fs::path path_ = directory_.get_path();
  const fs::path journal_path_ = path_ / "journal";
  std::string applied_change_;
};

TEST_F(FileBatchTest, ACommittedBatchIsCompletedWithItsChange) {
  interrupt_batch();
  EXPECT_FALSE(exists(path_ / "profile"));
  EXPECT_EQ(recover_batch(), (Names{"profile", "record"}));
  EXPECT_EQ(applied_change_, "change");
  EXPECT_EQ(read_text_file(path_ / "profile").value(), "2");
}

TEST_F(FileBatchTest, AnUncommittedBatchIsDiscarded) {
  interrupt_batch();
  remove(path_ / "journal.commit");
  EXPECT_EQ(recover_batch(), Names{});
  EXPECT_EQ(applied_change_, "");
}

// Release 0.3.0 wrote no commit file.
TEST_F(FileBatchTest, ARecordStaysIfItsProfileHasBeenMovedAway) {
  ASSERT_TRUE(
      create_text_file(journal_path_, (path_ / "record").string() + '\0' + (path_ / "profile").string() + '\0'));
  ASSERT_TRUE(create_text_file(path_ / "record", "1"));
  EXPECT_EQ(recover_batch(), Names{"record"});
}

}  // namespace
}  // namespace feedrelay
