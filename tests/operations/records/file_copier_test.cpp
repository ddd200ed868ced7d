#include "operations/records/file_copier.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>

namespace feedrelay {
namespace {

namespace fs = std::filesystem;
constexpr WallTime kNoon{1'800'014'400s};

// The archives are named after their regions, each of which has two gateways.
class FileCopierTest : public testing::Test {
 protected:
  struct Archive {
    RecordFiles files;
    std::optional<FileCopier> copier;
  };

  void SetUp() override {
    std::string path = testing::TempDir() + "copier-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory_ = path;
    for (const std::string name : {"a", "b", "c"}) {
      config_.nodes.insert(config_.nodes.end(), {{name, Role::kArchive, name},
                                                 {name + "-gateway-0", Role::kGateway, name},
                                                 {name + "-gateway-1", Role::kGateway, name}});
      archives_.emplace(name, std::make_unique<Archive>(Archive{RecordFiles(directory_ / name)}));
    }
  }
  void TearDown() override { fs::remove_all(directory_); }

  void append_records(const std::string& archive, int day, uint64_t first_id, uint64_t count) {
    std::vector<Record> records;
    for (uint64_t id = first_id; id < first_id + count; ++id)
      records.push_back({.series = {"holder", id}, .subject = "feed", .start = kNoon + day * 24h});
    ASSERT_TRUE(archives_.at(archive)->files.append_records(records));
  }
  size_t count_stored_versions(const std::string& archive) {
    RecordReader reader = archives_.at(archive)->files.create_reader({});
    size_t count = 0;
    while (const auto records = reader.read_part()) count += records->size();
    return count;
  }
  void start_archive(const std::string& name) {
    Archive& archive = *archives_.at(name);
    archive.copier.emplace(archive.files, config_, name, kNoon, random_.draw_bits(),
                           [this](const ArchiveEnvelope& envelope) { envelopes_.push_back(envelope); });
  }
  void deliver_envelope(const ArchiveEnvelope& envelope) {
    EXPECT_LE(encode_message(envelope).size(), kMaxMessageBytes);
    for (std::string sender = envelope.source, node = sender; node != envelope.target;) {
      const NodeConfig* next_hop = find_next_hop(config_, envelope, sender, node);
      ASSERT_NE(next_hop, nullptr);
      if (next_hop->name == dead_gateway_ || random_.draw_fraction() < loss_fraction_) return;
      sender = std::exchange(node, next_hop->name);
    }
    if (auto& copier = archives_.at(envelope.target)->copier) copier->receive_envelope(now_, envelope);
  }
  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 50ms) {
      for (const auto& [name, archive] : archives_) {
        if (archive->copier) archive->copier->poll(now_, config_);
      }
      for (const ArchiveEnvelope& envelope : std::exchange(envelopes_, {})) deliver_envelope(envelope);
    }
  }
  void create_damaged_file(const std::string& archive, int day) {
    for (uint64_t id = 0; id < 40; ++id) append_records(archive, day, id, 1);
    const fs::path path = directory_ / archive / format_record_file_name(kNoon + day * 24h);
    std::fstream(path).seekp(512) << std::string(512, '\0');
  }
  bool has_reader_error(const std::string& archive, const RecordQuery& query = {}) {
    Ledger ledger;
    RecordReader reader = archives_.at(archive)->files.create_reader(query);
    merge_records(reader, ledger);
    return reader.get_error().has_value();
  }
  std::string find_pending_source() { return archives_.at("a")->copier.value().find_pending_source(); }

  fs::path directory_;
  NetworkConfig config_;
  std::map<std::string, std::unique_ptr<Archive>> archives_;
  std::vector<ArchiveEnvelope> envelopes_;
  Instant now_{1h};
  Random random_{1};
  std::string dead_gateway_;
  double loss_fraction_ = 0;
};

TEST_F(FileCopierTest, ANewDiskGetsEachRecordOfEveryArchiveOnceDespiteLoss) {
  append_records("b", -400, 0, 5000);
  append_records("b", -2, 5000, 100);
  append_records("c", -2, 5050, 100);
  loss_fraction_ = 0.02;
  dead_gateway_ = "b-gateway-0";
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(2min);
  EXPECT_EQ(count_stored_versions("a"), 5150);
  EXPECT_EQ(find_pending_source(), "");
  EXPECT_FALSE(fs::exists(directory_ / "a" / "pending-copies"));
}

TEST_F(FileCopierTest, ACopyGoesOnAfterARestartAndARewriteOfItsFile) {
  append_records("b", -3, 0, 10);
  append_records("b", -2, 10, 20'000);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(500ms);
  EXPECT_EQ(find_pending_source(), "b");
  append_records("a", 0, 90'000, 1);
  start_archive("a");
  EXPECT_EQ(find_pending_source(), "b");
  run_for(500ms);
  append_records("c", -2, 30'000, 20'000);
  fs::rename(directory_ / "c" / "2027-01-13.records", directory_ / "b" / "2027-01-13.records");
  run_for(1min);
  EXPECT_EQ(count_stored_versions("a"), 20'011);
  EXPECT_EQ(find_pending_source(), "");
}

TEST_F(FileCopierTest, AnArchiveGetsTheDaysOfItsOutageAndNotThoseThatWereDeleted) {
  for (const int age : {9, 5, 4}) append_records("b", -age, static_cast<uint64_t>(age), 1);
  append_records("a", -5, 100, 1);
  for (const char* name : {"a", "b"}) start_archive(name);
  run_for(10s);
  EXPECT_EQ(count_stored_versions("a"), 3);
}

TEST_F(FileCopierTest, AnUpgradedArchiveGetsTheDaysOfAnEarlierOutage) {
  for (const int age : {9, 6, 3}) append_records("b", -age, static_cast<uint64_t>(age), 1);
  for (const int age : {9, 3}) append_records("a", -age, static_cast<uint64_t>(age), 1);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  EXPECT_EQ(count_stored_versions("a"), 3);
  // Only the first start copies the older files, unless an operator requests that.
  fs::remove(directory_ / "a" / format_record_file_name(kNoon - 6 * 24h));
  start_archive("a");
  run_for(10s);
  EXPECT_EQ(count_stored_versions("a"), 2);
  std::ofstream(directory_ / "a" / "pending-copies") << "0 b\n0 c\n";
  start_archive("a");
  run_for(10s);
  EXPECT_EQ(count_stored_versions("a"), 3);
}

TEST_F(FileCopierTest, TheCopyAfterAnUpgradeOutlastsRestarts) {
  for (const int age : {9, 6, 3}) append_records("b", -age, static_cast<uint64_t>(age), 1);
  for (const int age : {9, 3}) append_records("a", -age, static_cast<uint64_t>(age), 1);
  for (const char* name : {"a", "a", "c", "a"}) {
    start_archive(name);
    run_for(2s);
  }
  EXPECT_EQ(find_pending_source(), "b");
  start_archive("b");
  run_for(10s);
  EXPECT_EQ(count_stored_versions("a"), 3);
  EXPECT_EQ(find_pending_source(), "");
}

TEST_F(FileCopierTest, TheEmptyFilesOfAFullDiskDoNotCountAsComplete) {
  for (const int age : {4, 3, 2, 1}) append_records("b", -age, static_cast<uint64_t>(age), 1);
  append_records("a", -4, 4, 1);
  for (const int age : {3, 2, 1, 0})
    std::ofstream(directory_ / "a" / format_record_file_name(kNoon - age * 24h)).flush();
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  EXPECT_EQ(count_stored_versions("a"), 4);
}

TEST_F(FileCopierTest, ACopyWaitsWhileItsSourceCannotReadAFile) {
  append_records("b", -2, 0, 10);
  const fs::path path = directory_ / "b" / "2027-01-13.records";
  fs::rename(path, directory_ / "moved");
  fs::create_symlink(path, path);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "b");
  fs::rename(directory_ / "moved", path);
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "");
  EXPECT_EQ(count_stored_versions("a"), 10);
}

TEST_F(FileCopierTest, ARestartedArchiveWithAllRecordsDoesNotWaitForAnUnreadableFile) {
  for (const char* name : {"a", "b"}) append_records(name, 0, 0, 10);
  const fs::path path = directory_ / "b" / format_record_file_name(kNoon);
  fs::remove(path);
  fs::create_symlink(path, path);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "b");
  archives_.at("a")->copier.value().note_downtime_covered();
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "");
  archives_.at("a")->copier.value().add_outage(config_, kNoon, kNoon + 1h);
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "b");
}

TEST_F(FileCopierTest, ANewDiskIsIncompleteIfTheOnlyCopyOfAFileIsDamaged) {
  create_damaged_file("b", -3);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  ASSERT_LT(count_stored_versions("a"), 40);
  EXPECT_TRUE(has_reader_error("a"));
  EXPECT_FALSE(has_reader_error("a", {kNoon}));
  archives_.at("b")->copier.value().repair_file(config_, format_record_file_name(kNoon - 72h));
  run_for(10s);
  fs::remove_all(directory_ / "a");
  start_archive("a");
  run_for(10s);
  for (const char* name : {"a", "b", "c"}) EXPECT_TRUE(has_reader_error(name));
}

TEST_F(FileCopierTest, AnIntactCopyCompletesANewDiskBeforeOrAfterADamagedOne) {
  for (const auto& [damaged, intact] : {std::pair{"b", "c"}, {"c", "b"}}) {
    fs::remove_all(directory_);
    create_damaged_file(damaged, -3);
    append_records(intact, -3, 0, 40);
    for (const char* name : {"a", "b", "c"}) start_archive(name);
    run_for(10s);
    EXPECT_EQ(count_stored_versions("a"), 40);
    EXPECT_FALSE(has_reader_error("a") || has_reader_error(intact));
  }
}

TEST_F(FileCopierTest, ARestartedArchiveDoesNotDependOnTheRecentRecordsOfADamagedFile) {
  create_damaged_file("b", 0);
  append_records("a", 0, 0, 39);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  EXPECT_FALSE(has_reader_error("a"));
}

TEST_F(FileCopierTest, AnArchiveThatRestartedWhileItsPeerWasDownRepairsThatPeersFile) {
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(2s);
  archives_.at("b")->copier.reset();
  create_damaged_file("b", 0);
  append_records("a", 0, 0, 40);
  for (const char* name : {"a", "a", "b"}) {
    start_archive(name);
    run_for(2s);
  }
  archives_.at("b")->copier.value().repair_file(config_, format_record_file_name(kNoon));
  run_for(10s);
  EXPECT_FALSE(has_reader_error("a") || has_reader_error("b"));
}

TEST_F(FileCopierTest, AnArchiveThatMissedTheRecordsRepairsNoDamagedFile) {
  create_damaged_file("b", -3);
  append_records("a", -3, 0, 1);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  archives_.at("b")->copier.value().repair_file(config_, format_record_file_name(kNoon - 72h));
  run_for(10s);
  ASSERT_LT(count_stored_versions("b"), 40);
  EXPECT_TRUE(has_reader_error("a") && has_reader_error("b") && has_reader_error("c"));
}

// The parameter is true if the archive "c" has recorded the time of the damaged bytes.
class DamagedTailTest : public FileCopierTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasIntactCopy, DamagedTailTest, testing::Bool());

TEST_P(DamagedTailTest, AnArchiveThatWasDownExactlyDuringTheDamagedBytesRepairsNothing) {
  Record activity{.event = EventKind::kRegionActive, .subject = "a", .start = kNoon - 72h, .duration = 1min};
  for (const auto& [name, archive] : archives_) ASSERT_TRUE(archive->files.append_records({&activity, 1}));
  const std::string file_name = format_record_file_name(activity.start);
  const fs::path path = directory_ / "b" / file_name;
  const uintmax_t common_size = fs::file_size(path);
  activity.duration += 30s;
  for (const std::string name : {"b", "c"}) {
    if (name == "c" && !GetParam()) continue;
    append_records(name, -3, 0, 10);
    ASSERT_TRUE(archives_.at(name)->files.append_records({&activity, 1}));
  }
  const uintmax_t size = fs::file_size(path);
  fs::resize_file(path, common_size);
  fs::resize_file(path, size);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  archives_.at("b")->copier.value().repair_file(config_, file_name);
  run_for(10s);
  for (const char* name : {"a", "b", "c"}) EXPECT_EQ(has_reader_error(name), !GetParam()) << name;
}

// The damaged archive has a minute that the other one lacks, unless the parameter is true.
TEST_P(DamagedTailTest, AFileWithoutAnActivityFileIsRepairedOnlyByACopyOfTheTimeAroundItsDamage) {
  for (const EventKind kind : {EventKind::kRegionActive, EventKind::kOffAir}) {
    fs::remove_all(directory_);
    const std::string file_name = format_record_file_name(kNoon - 72h);
    const fs::path path = directory_ / "b" / file_name;
    std::vector<uintmax_t> sizes;
    for (uint64_t minute = 0; minute < 3; ++minute) {
      const Record record{.series = {"", minute},
                          .event = kind,
                          .subject = "a",
                          .start = kNoon - 72h + static_cast<int>(minute) * 1min,
                          .duration = 1min,
                          .is_legacy = true};
      for (const auto& [name, archive] : archives_) {
        if (minute != 1 || name == "b" || GetParam()) {
          ASSERT_TRUE(archive->files.append_records({&record, 1}));
        }
      }
      sizes.push_back(fs::file_size(path));
    }
    for (const auto& [name, archive] : archives_) fs::remove(archive->files.get_activity_path(file_name));
    std::fstream(path).seekp(static_cast<std::streamoff>(sizes[0])) << std::string(sizes[1] - sizes[0], '\0');
    for (const char* name : {"a", "b", "c"}) start_archive(name);
    archives_.at("b")->copier.value().repair_file(config_, file_name);
    run_for(10s);
    for (const char* name : {"a", "b", "c"}) EXPECT_EQ(has_reader_error(name), !GetParam()) << name;
  }
}

TEST_F(FileCopierTest, AStaleCopyCompletesNoNewDiskBeforeOrAfterADamagedOne) {
  for (const auto& [damaged, stale] : {std::pair{"b", "c"}, {"c", "b"}}) {
    fs::remove_all(directory_);
    create_damaged_file(damaged, -3);
    append_records(stale, -3, 0, 1);
    for (const char* name : {"a", "b", "c"}) start_archive(name);
    run_for(10s);
    EXPECT_TRUE(has_reader_error("a")) << damaged;
  }
}

TEST_F(FileCopierTest, ANewDiskIsIncompleteIfAGatewaySuppliedTheRestOfADamagedFile) {
  create_damaged_file("b", 0);
  start_archive("a");
  RecordReader reader = archives_.at("b")->files.create_reader({});
  ASSERT_TRUE(archives_.at("a")->files.append_records(reader.read_part().value()));
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  EXPECT_TRUE(has_reader_error("a"));
}

TEST_F(FileCopierTest, AFileThatANewDiskHasYetToCopyRepairsNoDamagedOne) {
  append_records("b", -5, 100, 20'000);
  create_damaged_file("b", -1);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  append_records("a", -1, 39, 1);  // From a gateway.
  archives_.at("b")->copier.value().repair_file(config_, format_record_file_name(kNoon - 24h));
  run_for(30s);
  EXPECT_TRUE(has_reader_error("a") && has_reader_error("b"));
}

TEST_F(FileCopierTest, ADamagedFileIsAnErrorUntilEveryArchiveHasSuppliedItsRecords) {
  const std::string file_name = "2027-01-12.records";
  for (const char* name : {"a", "c"}) {
    for (uint64_t id = 0; id < 40; ++id) append_records(name, -3, id, 1);
    append_records(name, 0, 100, 1);
  }
  std::fstream(directory_ / "a" / file_name).seekp(512) << std::string(512, '\0');
  const auto find_damaged_name = [&] {
    Ledger ledger;
    RecordReader reader = archives_.at("a")->files.create_reader({});
    merge_records(reader, ledger);
    return reader.get_error() ? reader.get_damaged_file_name() : "";
  };
  for (const char* name : {"a", "b"}) start_archive(name);
  archives_.at("a")->copier.value().repair_file(config_, file_name);
  run_for(10s);
  EXPECT_EQ(find_damaged_name(), file_name);
  start_archive("c");
  run_for(10s);
  EXPECT_EQ(find_damaged_name(), "");
  EXPECT_EQ(count_stored_versions("a"), 41);
}

TEST_F(FileCopierTest, ANewDiskIsIncompleteUntilEveryArchiveHasAnswered) {
  append_records("b", -2, 0, 10);
  for (const char* name : {"a", "c"}) start_archive(name);
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "b");
  append_records("a", 0, 100, 1);
  start_archive("a");
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "b");
  start_archive("b");
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "");
}

TEST_F(FileCopierTest, ANewDiskIsIncompleteUntilItHasTheCurrentDayToo) {
  append_records("b", 0, 0, 20'000);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(500ms);
  EXPECT_EQ(find_pending_source(), "b");
  run_for(1min);
  EXPECT_EQ(find_pending_source(), "");
}

TEST_F(FileCopierTest, AnOldDiskIsIncompleteOnceTheNetworkIsKnownToRun) {
  append_records("a", -5, 0, 1);
  start_archive("a");
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "");
  append_records("a", 0, 100, 1);
  EXPECT_EQ(find_pending_source(), "b");
}

TEST_F(FileCopierTest, AnArchiveThatWasDownEarlierThatDayIsIncompleteUntilItHasCopied) {
  append_records("a", 0, 0, 1);
  append_records("b", 0, 0, 2);
  for (const char* name : {"a", "c"}) start_archive(name);
  EXPECT_EQ(find_pending_source(), "");
  archives_.at("a")->copier.value().note_gateway_contact();
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "b");
  start_archive("b");
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "");
  EXPECT_EQ(count_stored_versions("a"), 2);
}

TEST_F(FileCopierTest, AnArchiveGetsTheRecordsThatWereOpenAtTheMidnightBeforeItsOutage) {
  for (const int age : {6, 5}) append_records("a", -age, static_cast<uint64_t>(age), 1);
  append_records("b", -6, 100, 1);
  for (const char* name : {"a", "b"}) start_archive(name);
  run_for(10s);
  EXPECT_EQ(count_stored_versions("a"), 3);
}

TEST_F(FileCopierTest, ARunningArchiveGetsTheDaysOnWhichItReachedNoGateway) {
  for (const int age : {3, 0}) append_records("a", -age, static_cast<uint64_t>(age), 1);
  for (const char* name : {"a", "b", "c"}) start_archive(name);
  run_for(10s);
  archives_.at("a")->copier.value().note_gateway_contact();
  append_records("b", -2, 100, 1);
  archives_.at("a")->copier.value().add_outage(config_, kNoon - 72h, kNoon);
  EXPECT_EQ(find_pending_source(), "b");
  run_for(10s);
  EXPECT_EQ(find_pending_source(), "");
  EXPECT_EQ(count_stored_versions("a"), 3);
}

TEST_F(FileCopierTest, ABackupOfTheSameDayIsServedAtEveryStart) {
  append_records("a", 0, 0, 1);
  start_archive("a");
  start_archive("a");
  EXPECT_EQ(find_pending_source(), "");
}

TEST_F(FileCopierTest, OnlyTheNodesOfItsRoutePassOnAnEnvelope) {
  const ArchiveEnvelope envelope{"a", "b"};
  for (const char* sender : {"a", "c", "c-gateway-0", "a-gateway-0", "a-gateway-1"})
    EXPECT_EQ(find_next_hop(config_, envelope, sender, "b"), nullptr);
  EXPECT_EQ(find_next_hop(config_, {"a-gateway-0", "b"}, "a-gateway-0", "a-gateway-0"), nullptr);
}

}  // namespace
}  // namespace feedrelay
