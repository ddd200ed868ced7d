#include "operations/records/record_spool.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

namespace feedrelay {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;

constexpr WallTime kNoon{1'800'014'400s};

class RecordSpoolTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "spool-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory_ = path;
    restart_spool(kNoon);
  }
  void TearDown() override { fs::remove_all(directory_); }

  RecordSpool::Contents restart_spool(WallTime now) {
    spool_ = std::make_unique<RecordSpool>(directory_ / "spool");
    return spool_->load_records(now);
  }
  Result<> append_record(uint64_t id) {
    const Record record{.series = {"holder", id}, .subject = "feed", .start = kNoon + static_cast<int>(id) * 1s};
    return spool_->append_records({&record, 1});
  }
  std::vector<uint64_t> list_stored_ids() const {
    std::vector<uint64_t> ids;
    for (const Record& record : RecordSpool(directory_ / "spool").load_records(kNoon).records)
      ids.push_back(record.series.id);
    return ids;
  }
  fs::path get_file_path() const { return directory_ / "spool" / "0" / format_record_file_name(kNoon); }

  fs::path directory_;
  std::unique_ptr<RecordSpool> spool_;
};

TEST_F(RecordSpoolTest, TheRetentionStartsWithTheFirstRunEvenWithoutRecords) {
  ASSERT_TRUE(spool_->append_records({}));
  EXPECT_EQ(restart_spool(kNoon + 1h).retention_start, kNoon);
  ASSERT_TRUE(append_record(1));
  EXPECT_EQ(restart_spool(kNoon + 2h).retention_start, kNoon);
}

TEST_F(RecordSpoolTest, ARecordOutlastsOneRemovalOfAGenerationAndARestart) {
  ASSERT_TRUE(append_record(1));
  spool_->remove_old_generation();
  ASSERT_TRUE(append_record(2));
  EXPECT_THAT(list_stored_ids(), ElementsAre(1, 2));
  spool_->remove_old_generation();
  EXPECT_THAT(list_stored_ids(), ElementsAre(2));
  restart_spool(kNoon + 1h);
  ASSERT_TRUE(append_record(3));
  EXPECT_THAT(list_stored_ids(), ElementsAre(2, 3));
  spool_->remove_old_generation();
  EXPECT_THAT(list_stored_ids(), ElementsAre(3));
}

TEST_F(RecordSpoolTest, DamageRestartsTheRetentionButATornWriteDoesNot) {
  for (const uint64_t id : {1U, 2U, 3U}) ASSERT_TRUE(append_record(id));
  fs::resize_file(get_file_path(), fs::file_size(get_file_path()) - 5);
  EXPECT_EQ(restart_spool(kNoon + 1h).retention_start, kNoon);
  std::fstream(get_file_path()) << std::string(32, '\0');
  const RecordSpool::Contents contents = restart_spool(kNoon + 2h);
  EXPECT_TRUE(contents.error);
  EXPECT_EQ(contents.retention_start, kNoon + 2h);
  EXPECT_THAT(list_stored_ids(), ElementsAre(2));
}

TEST_F(RecordSpoolTest, AFailedWriteEndsTheRetentionUntilItIsRepeated) {
  ASSERT_TRUE(spool_->append_records({}));
  fs::create_directories(get_file_path());
  EXPECT_FALSE(append_record(1));
  fs::remove(get_file_path());
  EXPECT_EQ(RecordSpool(directory_ / "spool").load_records(kNoon + 1h).retention_start, kNoon + 1h);
  ASSERT_TRUE(spool_->append_records({}));
  EXPECT_EQ(restart_spool(kNoon + 1h).retention_start, kNoon);
  EXPECT_THAT(list_stored_ids(), ElementsAre(1));
}

}  // namespace
}  // namespace feedrelay
