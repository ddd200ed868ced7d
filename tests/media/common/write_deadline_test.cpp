#include "media/common/write_deadline.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "platform/udp_socket.h"
#include "tests/media/input_recorder.h"
#include "tests/media/scratch_file.h"

namespace feedrelay {
namespace {

// Sends 'a' after a SIGSTOP that follows the clock check, and then 'b' before a new deadline.
void send_around_suspension(int descriptor) {
  {
    const WriteDeadline deadline(descriptor, read_monotonic_clock() + 50ms);
    const bool has_expired = deadline.has_expired();
    raise(SIGSTOP);
    if (!has_expired) send(descriptor, "a", 1, 0);
  }
  const WriteDeadline deadline(descriptor, read_monotonic_clock() + 1h);
  send(descriptor, "b", 1, 0);
}

void check_suspended_child() {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor reader(sockets[0]);
  const FileDescriptor writer(sockets[1]);
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    send_around_suspension(writer.get());
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  std::this_thread::sleep_for(150ms);
  kill(child, SIGCONT);
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  std::array<char, 2> received{};
  EXPECT_EQ(read(reader.get(), received.data(), received.size()), 1);
  EXPECT_EQ(received[0], 'b');
}

// In a new process, because an earlier test's timer would not survive fork, and TSan cannot fork beside its threads.
TEST(WriteDeadline, FailsAWriteAfterASuspensionAndRestoresTheDescriptor) {
  testing::GTEST_FLAG(death_test_style) = "threadsafe";
  EXPECT_EXIT((check_suspended_child(), _exit(HasFailure() ? 1 : 0)), testing::ExitedWithCode(0), "");
}

TEST(WriteDeadline, AppliesToUdpRtpAndPipeOutputs) {
  const ScratchFile file;
  ASSERT_EQ(mkfifo(file.path.c_str(), 0600), 0);
  const FileDescriptor reader(open(file.path.c_str(), O_RDONLY | O_NONBLOCK));
  const UdpSocket receiver = UdpSocket::open(SocketAddress::parse("127.0.0.1:0").value(), {}).value();
  const std::string address = receiver.get_address().to_string();
  const Buffer payload{1};
  for (const std::string& url : {"udp://" + address, "rtp://" + address, file.path}) {
    const std::unique_ptr<Output> output = open_test_output(url);
    const Instant now = read_monotonic_clock();
    EXPECT_EQ(output->write(now, now, std::array{Bytes(payload)}).value(), 0) << url;
    EXPECT_EQ(output->write(now, now + 1h, std::array{Bytes(payload)}).value(), 1) << url;
  }
}

TEST(WriteDeadline, OpensNoDescriptorInAPreparedThread) {
  const UdpSocket socket = UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, 0)).value();
  const auto find_free_descriptor = [&] {
    return FileDescriptor(fcntl(socket.get_descriptor(), F_DUPFD_CLOEXEC, 0)).get();
  };
  std::jthread([&] {
    WriteDeadline::prepare_thread();
    const int free_descriptor = find_free_descriptor();
    const WriteDeadline deadline(socket.get_descriptor(), read_monotonic_clock() + 1h);
    EXPECT_EQ(find_free_descriptor(), free_descriptor);
  }).join();
}

}  // namespace
}  // namespace feedrelay
