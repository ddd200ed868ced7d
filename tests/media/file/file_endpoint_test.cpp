#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <csignal>
#include <filesystem>
#include <thread>

#include "media/common/write_deadline.h"
#include "media/endpoints/event_writer.h"
#include "media/endpoints/factory.h"
#include "tests/media/input_recorder.h"
#include "tests/media/process_stall.h"
#include "tests/media/scratch_file.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

TEST(FileEndpoints, CarryEveryByteNoFasterThanTheDeclaredRate) {
  const ScratchFile file;
  std::vector<Buffer> payloads = create_numbered_payloads(101);
  payloads.back().resize(100);
  const std::unique_ptr<Output> output = open_test_output(file.path);
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  ASSERT_TRUE(output->finish());

  InputRecorder recorder(file.path);
  recorder.get_input().start(DataRate{1316 * 1000});
  ASSERT_TRUE(recorder.run_until([&] { return recorder.end_result.has_value(); }));
  EXPECT_TRUE(*recorder.end_result);
  EXPECT_EQ(recorder.payloads, payloads);
  EXPECT_GE(recorder.arrival_times.back() - recorder.arrival_times.front(), 90ms);
}

TEST(FileInput, PacesWholePacketsOfAnySizeByPcrThoughTheFileStartsInsideOne) {
  for (const size_t packet_size : {188, 192, 204, 208}) {
    Buffer stream(100);
    for (uint64_t index = 0; index < 200; ++index) {
      const Buffer packet = build_ts_packet({.pid = kVideoPid, .pcr = index * 27'000});
      stream = concatenate({stream, extend_ts_packets(packet, packet_size)});
    }
    const ScratchFile file;
    std::ofstream(file.path).write(reinterpret_cast<const char*>(stream.data()), std::ssize(stream));
    InputRecorder recorder(file.path);
    recorder.get_input().start(DataRate::from_mbps(100));
    ASSERT_TRUE(recorder.run_until([&] { return recorder.end_result.has_value(); }));
    Buffer received;
    for (const Buffer& payload : recorder.payloads) {
      received = concatenate({received, payload});
      EXPECT_EQ(received.size() % packet_size, 100) << packet_size;
    }
    EXPECT_EQ(received, stream);
    EXPECT_GE(recorder.arrival_times.back() - recorder.arrival_times.front(), 190ms) << packet_size;
  }
}

TEST(FileOutput, ReplacesAFileOnlyOnceItHasData) {
  const ScratchFile file;
  std::ofstream(file.path) << "an earlier recording";
  const std::unique_ptr<Output> output = open_test_output(file.path);
  ASSERT_TRUE(output->finish());
  EXPECT_EQ(file.read_text(), "an earlier recording");
  write_payloads(*output, {{'n', 'e', 'w'}});
  ASSERT_TRUE(output->finish());
  EXPECT_EQ(file.read_text(), "new");
}

TEST(FileOutput, ReportsAFullDisk) {
  const std::unique_ptr<Output> output = open_test_output("/dev/full");
  write_payloads(*output, create_numbered_payloads(1));
  EXPECT_THAT(output->finish().error().message, testing::HasSubstr("No space left"));
}

TEST(FileOutput, CountsThePacketsThatItNeverWrites) {
  const std::unique_ptr<Output> output = open_test_output("/dev/full");
  ASSERT_EQ(write_payloads(*output, create_numbered_payloads(5)), 5);
  ASSERT_FALSE(output->finish());
  EXPECT_EQ(output->get_dropped_count(), 5);
}

TEST(FileOutput, AppendsAtTheBoundaryOfATsPacket) {
  const Buffer packet = build_ts_packet({.pid = kVideoPid});
  for (const size_t partial_size : {0, 1, 100, 187}) {
    const ScratchFile file;
    std::string expected;
    for (int index = 0; index < 10; ++index) expected.append(packet.begin(), packet.end());
    expected.append(packet.data(), packet.data() + partial_size);
    std::ofstream(file.path) << expected;
    const std::unique_ptr<Output> output = open_feed_output(Url::parse(file.path).value(), "feed", true).value();
    ASSERT_EQ(write_payloads(*output, {packet}), 1);
    ASSERT_TRUE(output->finish());
    expected.append((kTsPacketBytes - partial_size) % kTsPacketBytes, '\xff').append(packet.begin(), packet.end());
    EXPECT_EQ(file.read_text(), expected) << partial_size;
  }
}

TEST(FileOutput, AppendsAtTheBoundaryOfAnM2tsPacketWhoseTimestampHasTheSyncByte) {
  Buffer packet = build_ts_packet({.pid = kVideoPid});
  packet.insert(packet.begin(), {0, kTsSyncByte, 0, 0});
  for (const size_t partial_size : {0, 3, 100}) {
    const ScratchFile file;
    std::string contents;
    for (int index = 0; index < 20; ++index) contents.append(packet.begin(), packet.end());
    std::ofstream(file.path) << contents.append(packet.data(), packet.data() + partial_size);
    const std::unique_ptr<Output> output = open_feed_output(Url::parse(file.path).value(), "feed", true).value();
    ASSERT_EQ(write_payloads(*output, {packet}), 1);
    ASSERT_TRUE(output->finish());
    EXPECT_EQ(file.read_text().size(), (partial_size == 0 ? 21 : 22) * packet.size()) << partial_size;
  }
}

TEST(PipeOutput, TakesWholePacketsWithoutBlockingAndOutlivesItsReader) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  const std::unique_ptr<Output> output = open_test_output(file.path);
  const std::vector<Buffer> payloads = create_numbered_payloads(2000);
  Buffer bytes(2000 * 1316);
  for (const Duration time : {0s, 2s}) {
    EXPECT_FALSE(output->is_connected(Instant(time)));
    FileDescriptor reader(open(file.path.c_str(), O_RDONLY | O_NONBLOCK));
    ASSERT_TRUE(output->is_connected(Instant(time + 1s)));
    const size_t count = write_payloads(*output, payloads);
    EXPECT_THAT(count, testing::AllOf(testing::Gt(0), testing::Lt(payloads.size())));
    EXPECT_EQ(read(reader.get(), bytes.data(), bytes.size()), count * 1316);
    reader = {};
    std::signal(SIGPIPE, SIG_IGN);
    EXPECT_EQ(output->write(Instant(time + 1s), kNever, std::array{Bytes(payloads[0])}).value(), 0);
  }
}

bool wait_until(const std::function<bool()>& is_done) {
  for (const Instant deadline = read_monotonic_clock() + 20s; !is_done(); std::this_thread::sleep_for(1ms)) {
    if (read_monotonic_clock() > deadline) return false;
  }
  return true;
}

FileDescriptor open_reader(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_NONBLOCK));
}

int count_unread_bytes(const FileDescriptor& reader) {
  int count = 0;
  ioctl(reader.get(), FIONREAD, &count);
  return count;
}

TEST(PipeOutput, CreatesNoFileInPlaceOfARemovedPipe) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  const std::unique_ptr<Output> output = open_test_output(file.path);
  std::filesystem::remove(file.path);
  EXPECT_FALSE(output->is_connected(Instant(1s)));
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  const FileDescriptor reader = open_reader(file.path);
  EXPECT_TRUE(output->is_connected(Instant(2s)));
}

TEST(PipeOutput, DiscardsUnreadBytesWhenItsReaderLeavesBetweenWrites) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  const std::unique_ptr<Output> output = open_test_output(file.path);
  FileDescriptor reader = open_reader(file.path);
  ASSERT_EQ(write_payloads(*output, create_numbered_payloads(10)), 10);
  reader = {};
  ASSERT_TRUE(wait_until([&] { return count_unread_bytes(open_reader(file.path)) == 0; }));
  reader = open_reader(file.path);
  EXPECT_TRUE(wait_until([&] { return !output->is_connected(read_monotonic_clock()); }));
  EXPECT_TRUE(wait_until([&] { return output->is_connected(read_monotonic_clock()); }));
}

// The write that follows the deadline replaces the descriptor. A SIGCONT or another signal restarts poll meanwhile.
TEST(PipeOutput, KeepsItsReaderWhileItsDescriptorIsRevoked) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  const std::unique_ptr<Output> output = open_test_output(file.path);
  const FileDescriptor reader = open_reader(file.path);
  const int descriptor = FileDescriptor(dup(reader.get())).get();  // The next free number.
  ASSERT_TRUE(output->is_connected(read_monotonic_clock()));
  {
    const WriteDeadline deadline(descriptor, read_monotonic_clock());
    ASSERT_TRUE(wait_until([&] { return (fcntl(descriptor, F_GETFL) & O_PATH) != 0; }));
    stall_process(10ms);
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_TRUE(output->is_connected(read_monotonic_clock()));
  EXPECT_EQ(write_payloads(*output, create_numbered_payloads(1)), 1);
}

// The test stays the pipe's writer. At the declared rate, each payload lasts 10 ms.
class LivePipeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(mkfifo(file_.path.c_str(), 0600), 0);
    recorder_.emplace(file_.path);
    writer_ = FileDescriptor(open(file_.path.c_str(), O_WRONLY));
    for (const Buffer& payload : create_numbered_payloads(kPayloadCount))
      ASSERT_EQ(write(writer_.get(), payload.data(), payload.size()), payload.size());
    recorder_->get_input().start(DataRate{131'600});
  }

  static constexpr size_t kPayloadCount = 150;
  ScratchFile file_;
  std::optional<InputRecorder> recorder_;
  FileDescriptor writer_;
};

TEST_F(LivePipeTest, DeliversWhatItHasReceivedWithinItsReceiveDelay) {
  ASSERT_TRUE(recorder_->wait_for_packets(10));
  const Instant end_time = read_monotonic_clock() + recorder_->get_input().get_receive_delay();
  EXPECT_GE(end_time, recorder_->arrival_times[0] + (kPayloadCount - 1) * 10ms);
}

TEST_F(LivePipeTest, DeliversTheBacklogOfAWriterThatHasLeftWithinItsReceiveDelay) {
  writer_ = {};
  ASSERT_TRUE(recorder_->wait_for_packets(10));
  const Instant end_time = read_monotonic_clock() + recorder_->get_input().get_receive_delay();
  EXPECT_GE(end_time, recorder_->arrival_times[0] + (kPayloadCount - 1) * 10ms);
}

// A late read shifts a payload, so the earliest ones show the schedule.
TEST_F(LivePipeTest, GainsOnAWriterThatIsAhead) {
  ASSERT_TRUE(recorder_->wait_for_packets(kPayloadCount));
  std::vector<Instant> start_times;
  start_times.reserve(kPayloadCount);
  for (size_t index = 0; index < kPayloadCount; ++index)
    start_times.push_back(recorder_->arrival_times[index] - static_cast<int>(index) * 10ms);
  EXPECT_THAT(start_times[0] - std::ranges::min(start_times), testing::AllOf(testing::Gt(10us), testing::Lt(3ms)));
}

TEST(EventWriter, WritesItsEventsWhenAFailureHasPassed) {
  ASSERT_NE(std::signal(SIGPIPE, SIG_IGN), SIG_ERR);
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  FileDescriptor reader = open_reader(file.path);
  EventWriter events = EventWriter::open(file.path).value();
  reader = {};
  events.write_event("first");
  EXPECT_FALSE(events.flush());
  reader = open_reader(file.path);
  events.write_event("second");
  ASSERT_TRUE(events.flush());
  std::string text(1000, ' ');
  ASSERT_GT(read(reader.get(), text.data(), text.size()), 0);
  EXPECT_THAT(text, testing::ContainsRegex("first.*second"));
}

TEST(EventWriter, StartsOnANewLineAfterAnIncompleteOne) {
  const ScratchFile file;
  std::ofstream(file.path) << "{";
  EventWriter events = EventWriter::open(file.path).value();
  events.write_event("first");
  ASSERT_TRUE(events.flush());
  EXPECT_THAT(file.read_text(), testing::StartsWith("{\n{"));
}

TEST(PipeInput, TakesTheNextWriterIfItMayRestart) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  InputRecorder recorder(file.path);
  recorder.get_input().allow_restart();
  recorder.get_input().start(DataRate::from_mbps(10));
  for (size_t run_count = 1; run_count <= 2; ++run_count) {
    std::ofstream(file.path) << "abc";
    ASSERT_TRUE(recorder.run_until([&] { return std::exchange(recorder.end_result, {}).has_value(); }));
    EXPECT_EQ(recorder.payloads.size(), run_count);
  }
}

// The input pauses after a writer without data, and then opens the pipe again.
TEST(PipeInput, ReportsTheEndOfAWriterThatLeftBeforeThePipeWasReopened) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  InputRecorder recorder(file.path);
  recorder.get_input().allow_restart();
  recorder.get_input().start(DataRate::from_mbps(10));
  for (size_t run_count = 1; run_count <= 4; ++run_count) {
    std::ofstream(file.path) << "abc";
    ASSERT_TRUE(recorder.run_until([&] { return std::exchange(recorder.end_result, {}).has_value(); }));
    EXPECT_EQ(recorder.payloads.size(), run_count);
    recorder.run_until([] { return false; }, 30ms);
    std::ofstream(file.path).close();
    recorder.run_until([] { return false; }, 5ms);
  }
}

TEST(PipeInput, TheNextWriterDoesNotCatchUpWithTheTimeWithoutOne) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  InputRecorder recorder(file.path);
  recorder.get_input().allow_restart();
  recorder.get_input().start(DataRate{100 * 1316});
  for (int count = 0; count < 2; ++count) {
    recorder.run_until([] { return false; }, 300ms);
    std::ofstream(file.path) << std::string(size_t{21} * 1316, 'a');
    ASSERT_TRUE(recorder.run_until([&] { return std::exchange(recorder.end_result, {}).has_value(); }));
  }
  ASSERT_EQ(recorder.arrival_times.size(), 42);
  EXPECT_GE(recorder.arrival_times[41] - recorder.arrival_times[21], 199ms);
}

TEST(PipeInput, WaitsForItsWriterAndPublishesAPartialChunk) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  InputRecorder recorder(file.path);
  recorder.get_input().start(DataRate::from_mbps(10));
  EXPECT_FALSE(recorder.run_until([&] { return recorder.end_result.has_value(); }, 200ms));
  std::ofstream writer(file.path);
  writer << "abc" << std::flush;
  ASSERT_TRUE(recorder.wait_for_packets(1));
  EXPECT_THAT(recorder.payloads[0], testing::ElementsAre('a', 'b', 'c'));
  writer.close();
  EXPECT_TRUE(recorder.run_until([&] { return recorder.end_result.has_value(); }));
}

}  // namespace
}  // namespace feedrelay
