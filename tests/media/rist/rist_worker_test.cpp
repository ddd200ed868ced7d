// A RIST input or output whose worker process fails, or gets the packets that librist cannot handle.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "media/rist/rist_tunnel.h"
#include "platform/udp_sender.h"
#include "tests/media/input_recorder.h"
#include "tests/media/network_namespace.h"
#include "tests/media/ts_builder.h"

namespace feedrelay {
namespace {

std::vector<pid_t> list_child_processes() {
  std::vector<pid_t> process_ids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    pid_t process_id = 0;
    pid_t parent_id = 0;
    std::string name;
    std::string state;
    if (std::ifstream(entry.path() / "stat") >> process_id >> name >> state >> parent_id && parent_id == getpid())
      process_ids.push_back(process_id);
  }
  std::ranges::sort(process_ids);
  return process_ids;
}

// Returns `port`, the next one, and the ports of the wildcard IPv4 UDP sockets of `workers`.
std::vector<uint16_t> list_reachable_ports(const std::vector<pid_t>& workers, uint16_t port) {
  std::set<std::string> sockets;
  for (const pid_t worker : workers) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", worker)))
      sockets.insert(std::filesystem::read_symlink(entry, error));
  }
  std::vector<uint16_t> ports{port, static_cast<uint16_t>(port + 1)};
  std::ifstream table("/proc/net/udp");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (fields[1].starts_with("00000000:") && sockets.contains("socket:[" + fields[9] + "]"))
      ports.push_back(static_cast<uint16_t>(std::stoi(fields[1].substr(9), nullptr, 16)));
  }
  return ports;
}

void send_to(const UdpSocket& socket, const SocketAddress& address, const Buffer& bytes) {
  const Datagram datagram{bytes};
  send_until_error(socket, {.remote = address}, {&datagram, 1});
}

SocketAddress get_loopback_address(uint16_t port) { return SocketAddress::from_ipv4(INADDR_LOOPBACK, port); }

struct Link {
  const char* name;
  const char* input_url;
  const char* output_url;
};
constexpr std::array kLinks{
    Link{"InputListens", "rist://@127.0.0.1:{}?buffer=200", "rist://127.0.0.1:{}?buffer=200"},
    Link{"OutputListens", "rist://127.0.0.1:{}?buffer=200&secret=abc", "rist://@127.0.0.1:{}?buffer=200&secret=abc"},
    Link{"Simple", "rist://@127.0.0.1:{}?buffer=200&profile=0", "rist://127.0.0.1:{}?buffer=200&profile=0"}};

class RistWorkerTest : public testing::TestWithParam<Link> {
 protected:
  // Sends numbered packets until one that is sent from now on has arrived.
  bool wait_for_new_packet() {
    const uint64_t first_index = sent_count_;
    return recorder_.run_until([&] {
      Buffer payload(188);
      store_integer(payload.data(), sent_count_);
      sent_count_ += write_if_connected(*output_, payload);
      return !recorder_.payloads.empty() && get_last_index() >= first_index;
    });
  }
  uint64_t get_last_index() const { return load_integer<uint64_t>(recorder_.payloads.back().data()); }

  pid_t get_output_worker() const {
    std::vector<pid_t> process_ids = list_child_processes();
    std::erase(process_ids, input_worker_);
    return process_ids.at(0);
  }

  void expect_restart_of_input(int signal_number) {
    ASSERT_TRUE(wait_for_new_packet());
    const uint64_t first_index = get_last_index() + 1 - recorder_.payloads.size() - recorder_.lost_count;
    kill(input_worker_, signal_number);
    ASSERT_TRUE(recorder_.run_until([&] { return recorder_.unknown_loss_count == 1; }));
    EXPECT_GT(recorder_.stall_count, 0);
    const size_t previous_count = recorder_.payloads.size();
    ASSERT_TRUE(wait_for_new_packet());
    EXPECT_THAT(recorder_.overflow_indexes, testing::Contains(previous_count));
    EXPECT_EQ(recorder_.payloads.size() + recorder_.lost_count, get_last_index() + 1 - first_index);
  }

  const uint16_t port_ = find_free_port();
  InputRecorder recorder_{fmt::format(fmt::runtime(GetParam().input_url), port_)};
  const pid_t input_worker_ = list_child_processes().at(0);
  const std::unique_ptr<Output> output_ = open_test_output(fmt::format(fmt::runtime(GetParam().output_url), port_));
  uint64_t sent_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Links, RistWorkerTest, testing::ValuesIn(kLinks),
                         [](const auto& link) { return link.param.name; });

TEST_P(RistWorkerTest, AnInputRestartsAfterACrashAndCountsItsLoss) { expect_restart_of_input(SIGKILL); }

TEST_P(RistWorkerTest, AnInputRestartsAfterAHangAndCountsItsLoss) { expect_restart_of_input(SIGSTOP); }

TEST_P(RistWorkerTest, AnOutputRestartsAfterAHangAndCountsWhatItHasNotSent) {
  ASSERT_TRUE(wait_for_new_packet());
  ASSERT_TRUE(output_->has_continuous_receiver());
  const pid_t worker = get_output_worker();
  kill(worker, SIGSTOP);
  // They exceed the channel's capacity.
  ASSERT_EQ(write_payloads(*output_, create_numbered_payloads(1000, 1316)), 1000);
  ASSERT_TRUE(recorder_.run_until([&] { return output_->get_dropped_count() >= 1000; }));
  EXPECT_LE(output_->get_dropped_count(), 1000 + sent_count_);
  EXPECT_TRUE(wait_for_new_packet());
  EXPECT_NE(get_output_worker(), worker);
  EXPECT_FALSE(output_->has_continuous_receiver());
}

// Each wait exceeds every timeout of a hang.
TEST_P(RistWorkerTest, NoWorkerRestartsWhileTheLinkIsIdle) {
  const std::vector<pid_t> workers = list_child_processes();
  recorder_.run_until([] { return false; }, 3500ms);
  ASSERT_TRUE(wait_for_new_packet());
  recorder_.run_until([] { return false; }, 3500ms);
  EXPECT_EQ(list_child_processes(), workers);
}

TEST_P(RistWorkerTest, AnOutputFinishesWhileItsWorkerHangs) {
  ASSERT_TRUE(wait_for_new_packet());
  kill(get_output_worker(), SIGSTOP);
  EXPECT_TRUE(output_->finish());
  EXPECT_FALSE(output_->has_continuous_receiver());
}

// librist crashes or hangs on each of them. They go to every port that another host can reach, including librist's own.
TEST_P(RistWorkerTest, MalformedDatagramsAndStopSignalsEndNoWorker) {
  ASSERT_TRUE(wait_for_new_packet());
  const std::vector<pid_t> workers = list_child_processes();
  const Buffer tunnel_header{0, 0x08, 0x88, 0xb6, 0, 0, 0, 0};
  const Buffer endless_report{0x80, 201, 0xff, 0xff, 0, 0, 0, 2, 0, 0, 0, 0};
  const UdpSocket socket = UdpSocket::open(get_loopback_address(0)).value();
  for (const uint16_t port : list_reachable_ports(workers, port_)) {
    for (int count = 0; count < 3; ++count) {
      for (const Buffer& datagram : {Buffer{0x30, 0x08, 0x88, 0xb6, 1, 2, 3, 4, 5, 6}, endless_report,
                                     concatenate({tunnel_header, endless_report})})
        send_to(socket, get_loopback_address(port), datagram);
    }
  }
  for (const pid_t worker : workers) {
    for (const int signal_number : {SIGINT, SIGTERM, SIGHUP}) kill(worker, signal_number);
  }
  EXPECT_TRUE(wait_for_new_packet());
  EXPECT_EQ(list_child_processes(), workers);
}

// The suspension exceeds twice the buffer, and the timeout of the heartbeats.
TEST(RistWorker, AnInputLosesNothingWhileOnlyItsParentIsSuspended) {
  const uint16_t port = find_free_port();
  InputRecorder recorder(fmt::format("rist://@127.0.0.1:{}?buffer=1000", port));
  const std::unique_ptr<Output> output = open_test_output(fmt::format("rist://127.0.0.1:{}", port));
  ASSERT_TRUE(send_until_received(*output, Buffer(188), recorder));
  const std::vector<pid_t> workers = list_child_processes();
  const std::vector<Buffer> payloads = create_numbered_payloads(50);
  ASSERT_EQ(write_payloads(*output, payloads), payloads.size());
  recorder.run_until([] { return false; }, 500ms);
  ASSERT_TRUE(run_shell(fmt::format("kill -STOP {0}; sleep 2.5; kill -CONT {0}", getpid())));
  ASSERT_TRUE(recorder.run_until([&] { return recorder.payloads.back() == payloads.back(); }));
  EXPECT_EQ(recorder.lost_count + recorder.unknown_loss_count, 0);
  EXPECT_EQ(list_child_processes(), workers);
}

TEST(RistWorker, ASimpleOutputIgnoresANackOnItsRtpPort) {
  const uint16_t port = find_free_port();
  const UdpSocket decoder = UdpSocket::open(get_loopback_address(port)).value();
  const std::unique_ptr<Output> output = open_test_output(fmt::format("rist://127.0.0.1:{}?profile=simple", port));
  const std::vector<pid_t> workers = list_child_processes();
  const Buffer nack{0x80, 201, 0, 1, 0, 0, 0, 2, 0x81, 205, 0, 3, 0, 0, 0, 2, 0, 0, 0, 2, 0, 0, 0xff, 0xff};
  size_t received_count = 0;
  for (const Instant deadline = read_monotonic_clock() + 20s; received_count < 50 && read_monotonic_clock() < deadline;
       std::this_thread::sleep_for(5ms)) {
    write_if_connected(*output, Buffer(188));
    received_count += decoder.receive(
        [&](Instant, const Route& route, std::span<const Datagram>) { send_to(decoder, route.remote, nack); });
  }
  EXPECT_GE(received_count, 50);
  EXPECT_EQ(list_child_processes(), workers);
}

}  // namespace
}  // namespace feedrelay
