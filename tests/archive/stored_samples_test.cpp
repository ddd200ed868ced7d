// Every later version must open the directories under samples/. Never change them; add one for each new format.
#include <gtest/gtest.h>

#include <thread>

#include "archive/save/directories.h"
#include "archive/save/spool.h"
#include "archive/server/archive_store.h"
#include "archive/storage/simulated_disk.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_recording.h"

namespace feedrelay {
namespace {

const StreamKey kStream{"feed-0", EpochId{1}};
const StreamKey kOtherStream{"feed-1", EpochId{0xfedcba9876543210}};
constexpr Sequence kHighSequence = (Sequence{1} << 32) - 2;

class StoredSamples : public testing::Test {
 protected:
  // Opening may write, so it gets a copy.
  std::unique_ptr<Disk> open_sample(const std::string& name) {
    std::filesystem::copy("tests/archive/samples/" + name, directory_.get_path());
    return open_archive_disk(directory_.get_path()).value();
  }

  template <class Owner>
  void wait_until(Owner& owner, const std::function<bool()>& condition) {
    for (; !condition() && !owner.get_log().get_open_error(); now_ += 1ms) {
      std::this_thread::sleep_for(1ms);
      owner.run_completions(now_);
      owner.poll(now_);
    }
  }

  template <class Owner>
  RangeSet read_intact_packets(Owner& owner, const StreamKey& stream) {
    std::optional<RangeSet> intact;
    owner.get_log().read(stream, kAllSequences, [&](Instant, const std::vector<PacketRun>& runs) {
      intact.emplace();
      for (const PacketRun& run : runs) {
        for (const PacketRecord record : run) {
          if (is_recorded_packet_intact(stream.epoch, record))
            intact->add(SequenceRange{record.sequence, record.sequence + 1});
        }
      }
    });
    wait_until(owner, [&] { return intact.has_value(); });
    return intact.value_or(RangeSet{});
  }

  TemporaryDirectory directory_;
  Instant now_;
};

// A segment with an index, one without, and a manifest with a deletion and a peer's mark.
TEST_F(StoredSamples, OpensAVersion1Archive) {
  ArchiveStore store(open_sample("archive-v1"), 1 << 20, 99);
  wait_until(store, [&] { return store.is_open() || store.get_open_error(); });
  ASSERT_TRUE(store.is_open());
  EXPECT_EQ(read_intact_packets(store, kStream), (RangeSet{{0, 2}, {3, 8}}));
  EXPECT_EQ(read_intact_packets(store, kOtherStream), (RangeSet{{kHighSequence, kHighSequence + 4}}));
  EXPECT_EQ(store.get_knowledge(kStream).deleted, (RangeSet{{2, 3}}));
  EXPECT_EQ(store.get_knowledge(kStream).epoch_start, 0U);
  EXPECT_EQ(store.get_log().get_counters().damaged_blocks, 0U);
}

TEST_F(StoredSamples, TheVersion1IndexIsUnderstoodWithoutAScan) {
  const std::unique_ptr<Disk> disk = open_sample("archive-v1");
  disk->submit(DiskQueue::kWrite, [](FileSystem& file_system) {
    const std::vector<FileInfo> files = file_system.list_files().value();
    const SegmentId segment = parse_log_name(files.at(1).name).value().value();
    const Buffer bytes = file_system.read(segment.get_index_name(), {0, files.at(0).size}).value();
    const auto blocks = decode_frame_body<std::vector<BlockSummary>>(find_frame_body(bytes, {segment.salt, 0})).value();
    EXPECT_EQ(blocks.at(0).range, (SequenceRange{0, 5}));
    EXPECT_EQ(blocks.at(0).last_timestamp, get_recorded_timestamp(4));
    EXPECT_TRUE(blocks.at(0).has_keyframe && blocks.at(1).stream == kOtherStream);
    return nullptr;
  });
}

TEST_F(StoredSamples, OpensAVersion1Spool) {
  Spool spool(kStream.feed, open_sample("spool-v1"), 1 << 20, 99);
  wait_until(spool, [&] { return spool.get_log().is_open(); });
  EXPECT_EQ(spool.count_unsaved_packets(), 6U);
  EXPECT_EQ(read_intact_packets(spool, kStream), (RangeSet{{0, 6}}));
}

TEST_F(StoredSamples, AVersion1DeletionSurvivesTheRewritingOfTheManifest) {
  DeletionOrder order{.feed = kStream.feed, .ranges = {{kStream.epoch, {6, 7}}}};
  order.sign(get_test_authority());
  {
    ArchiveStore store(open_sample("archive-v1"), 1 << 20, 99);
    wait_until(store, [&] { return store.is_open(); });
    ASSERT_TRUE(store.add_order(order, issue_credentials(make_node_identity("archive"))));
    wait_until(store, [&] { return store.are_deletions_synced(); });
  }
  ArchiveStore store(open_archive_disk(directory_.get_path()).value(), 1 << 20, 100);
  wait_until(store, [&] { return store.is_open(); });
  EXPECT_EQ(read_intact_packets(store, kStream), (RangeSet{{0, 2}, {3, 6}, {7, 8}}));
}

TEST(Manifest, SurvivesDamageToOneCopyAndRefusesALaterVersion) {
  SimulatedFileSystem file_system(1);
  for (int attempt = 0; attempt < 200; ++attempt) {
    ASSERT_TRUE(save_manifest(file_system, {{{kStream, {{4, 42}}}}}) && file_system.corrupt_bytes(100));
    EXPECT_EQ(load_manifest(file_system)->manifest.value().unsigned_deletions.at(0).ranges, (RangeSet{{4, 42}}));
  }
  Buffer later;
  append_frame(later, uint32_t{8}, {});
  ASSERT_TRUE(file_system.remove("manifest") && file_system.write("manifest", 0, later, Durability::kSynced));
  EXPECT_NE(load_manifest(file_system).error().message.find("format version 8"), std::string::npos);
}

TEST(Manifest, ReadsTheOrdersAndMarksOfVersion5) {
  const DeletionOrder order{.feed = "feed", .scope = DeletionScope{}, .payload_digests = {7}};
  struct Version5Manifest {
    DeletionOrder order;
    EpochMarks marks{.published_end = 42};

    void visit_fields(MessageWriter& visit) {
      const std::vector<Deletion> empty_list;
      visit(uint32_t{5}, empty_list, uint32_t{1}, order.feed, order.from, order.to, order.ranges, order.signature,
            order.scope, order.payload_digests, empty_list, uint32_t{1}, kStream);
      marks.visit_version3_fields(visit);
      visit(std::vector<ClockLead>{{1, 2s, 3s}}, true, empty_list, empty_list);
    }
  };
  const Version5Manifest stored{order};
  Buffer bytes;
  append_frame(bytes, stored, {});
  SimulatedFileSystem file_system(1);
  ASSERT_TRUE(file_system.write("manifest", 0, bytes, Durability::kSynced));
  const Manifest manifest = load_manifest(file_system)->manifest.value();
  EXPECT_EQ(manifest.orders.at(0).payload_digests, order.payload_digests);
  EXPECT_EQ(manifest.marks.at(0).marks, stored.marks);
}

TEST(SpoolDirectory, IsPrivateToItsNetworkFeedAndProcessAndPrefersLeftoverPackets) {
  const TemporaryDirectory root;
  const auto count_files = [](std::unique_ptr<Disk> disk) {
    size_t count = 0;
    disk->submit(DiskQueue::kWrite, [&](FileSystem& file_system) {
      count = file_system.list_files()->size();
      file_system.write("segment.log", 0, Buffer{1}, Durability::kBuffered);
      return nullptr;
    });
    disk.reset();
    return count;
  };
  std::unique_ptr<Disk> first = open_spool_disk(root.get_path(), "anchor\n", "feed").value();
  EXPECT_EQ(count_files(open_spool_disk(root.get_path(), "anchor\n", "feed").value()), 0U);
  first.reset();
  EXPECT_EQ(count_files(open_spool_disk(root.get_path(), "anchor\r\n", "feed").value()), 1U);
  EXPECT_EQ(count_files(open_spool_disk(root.get_path(), "other", "feed").value()), 0U);
  EXPECT_EQ(count_files(open_spool_disk(root.get_path(), "anchor", "other").value()), 0U);
  EXPECT_FALSE(open_spool_disk(root.get_path(), "anchor", "../feed"));
}

}  // namespace
}  // namespace feedrelay
