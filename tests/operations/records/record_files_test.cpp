#include "operations/records/record_files.h"

#include <gmock/gmock.h>

#include <cstdlib>

namespace feedrelay {
namespace {

namespace fs = std::filesystem;
constexpr WallTime kNoon{1'800'014'400s};

class RecordFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    std::string path = testing::TempDir() + "records-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory_ = path;
  }
  void TearDown() override { fs::remove_all(directory_); }

  static Record make_record(uint64_t id, WallTime start, Duration duration) {
    return {.series = {"holder", id}, .subject = "feed", .start = start, .duration = duration};
  }
  void append_records(const std::vector<Record>& records) {
    ASSERT_TRUE(RecordFiles(directory_).append_records(records));
  }
  std::vector<Record> read_records(const RecordQuery& query = {}) {
    Ledger ledger;
    RecordReader reader = RecordFiles(directory_).create_reader(query);
    merge_records(reader, ledger);
    read_error_ = reader.get_error().value_or(Error{}).message;
    return ledger.select_records(query);
  }

  fs::path directory_;
  std::string read_error_;
};

TEST_F(RecordFilesTest, StoresTheCertificateAndThePosition) {
  Record record = make_record(2, kNoon, 1s);
  record.certificate = {7, kNoon - 1h, kNoon + 1h};
  record.position = {EpochId{8}, 9};
  append_records({make_record(1, kNoon, 1s), record});
  const std::vector<Record> records = read_records();
  ASSERT_EQ(records.size(), 2);
  EXPECT_FALSE(records[0].certificate || records[0].position);
  EXPECT_EQ(records[1].certificate, record.certificate);
  EXPECT_EQ(records[1].position.value().end, 9);
}

TEST_F(RecordFilesTest, ZerosOverStoredRecordsOfABackupAreAnError) {
  for (uint64_t id = 0; id < 40; ++id) append_records({make_record(id, kNoon, 1s)});
  const fs::path path = directory_ / "2027-01-15.records";
  const uintmax_t file_size = fs::file_size(path);
  fs::resize_file(path, file_size / 2);
  fs::resize_file(path, file_size);
  RecordReader reader = RecordFiles(directory_).create_reader({});
  Ledger ledger;
  merge_records(reader, ledger);
  ASSERT_LT(ledger.select_records({}).size(), 40);
  EXPECT_TRUE(reader.get_error());
}

TEST_F(RecordFilesTest, ATornWriteHidesNoOtherRecord) {
  append_records({make_record(1, kNoon, 1s)});
  append_records({make_record(2, kNoon, 1s)});
  const fs::path path = directory_ / "2027-01-15.records";
  fs::resize_file(path, fs::file_size(path) - 5);
  append_records({make_record(3, kNoon, 1s)});
  const std::vector<Record> records = read_records();
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].series.id, 1);
  EXPECT_EQ(records[1].series.id, 3);
  EXPECT_EQ(read_error_, "");
}

TEST_F(RecordFilesTest, KeepsTheNewestVersionAndDropsTheOthersFromTheDisk) {
  std::vector<Record> checkpoints;
  for (Duration duration = 200'000ms; duration > 0s; duration -= 1ms)
    checkpoints.push_back(make_record(1, kNoon, duration));
  append_records(checkpoints);
  append_records({make_record(2, kNoon, 1s)});
  const std::vector<Record> records = read_records();
  ASSERT_EQ(records.size(), 2);
  EXPECT_EQ(records[0].duration, 200s);
  EXPECT_LT(fs::file_size(directory_ / "2027-01-15.records"), 200);
}

TEST_F(RecordFilesTest, FindsARecordThatBeganOnTheDayBeforeThePeriod) {
  append_records({make_record(1, kNoon, 15h), make_record(2, kNoon, 1h), make_record(3, kNoon + 72h, 1h)});
  const std::vector<Record> records = read_records({kNoon + 14h, kNoon + 16h});
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].series.id, 1);
}

TEST_F(RecordFilesTest, AnUnreadableFileIsReportedAndHidesNoOther) {
  append_records({make_record(1, kNoon, 1s)});
  fs::create_directory(directory_ / "2027-01-14.records");
  EXPECT_EQ(read_records().size(), 1);
  EXPECT_THAT(read_error_, testing::HasSubstr("2027-01-14.records"));
}

TEST_F(RecordFilesTest, AnUnwritableFileBlocksNoOtherAndIsWrittenLater) {
  RecordFiles files(directory_);
  fs::create_directory(directory_ / "2027-01-14.records");
  EXPECT_FALSE(files.append_records(std::vector{make_record(1, kNoon - 24h, 1s), make_record(2, kNoon, 1s)}));
  EXPECT_EQ(read_records().size(), 1);
  fs::remove(directory_ / "2027-01-14.records");
  EXPECT_TRUE(files.append_records({}));
  EXPECT_EQ(read_records().size(), 2);
}

TEST_F(RecordFilesTest, ReadsALargeFileInBoundedParts) {
  std::vector<Record> records;
  records.reserve(100'000);
  for (uint64_t id = 0; id < 100'000; ++id) records.push_back(make_record(id, kNoon, 1s));
  append_records(records);
  RecordReader reader = RecordFiles(directory_).create_reader({});
  size_t record_count = 0;
  while (const auto part = reader.read_part()) {
    EXPECT_LT(part->size(), 40'000);
    record_count += part->size();
  }
  EXPECT_EQ(record_count, records.size());
}

TEST_F(RecordFilesTest, DeletingADayKeepsTheRecordsThatEndOnTheNextOne) {
  const WallTime midnight = kNoon + 12h;
  append_records({make_record(1, midnight - 5min, 10min), make_record(2, midnight - 5min, 5min)});
  EXPECT_EQ(read_records().size(), 2);
  ASSERT_TRUE(fs::remove(directory_ / format_record_file_name(kNoon)));
  const std::vector<Record> records = read_records({midnight});
  ASSERT_EQ(records.size(), 1);
  EXPECT_EQ(records[0].series.id, 1);
}

}  // namespace
}  // namespace feedrelay
