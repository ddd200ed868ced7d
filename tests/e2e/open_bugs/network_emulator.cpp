// The network, encoders and decoders of emulated_cluster.py.
//
// Each host is a network namespace with a TUN device and the addresses 10.0.HOST.1 and 10.0.HOST.2, one for each path.
// The emulator forwards IP packets between hosts with delay, loss and a rate limit. It reads one command per line from
// the standard input, and answers each with a number.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <iostream>
#include <map>
#include <mutex>
#include <random>
#include <span>
#include <sstream>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Bytes = std::vector<uint8_t>;

constexpr int kMaxHosts = 64;
constexpr int kPathCount = 2;
constexpr uint16_t kInputPort = 5000;
constexpr auto kMaxQueueDelay = 50ms;
constexpr size_t kTsPacketBytes = 188;
constexpr size_t kDatagramBytes = 7 * kTsPacketBytes;
constexpr size_t kIndexOffset = kDatagramBytes - 8;  // The datagram's index, as hexadecimal text.
constexpr int kPmtPid = 0x1000;
constexpr int kVideoPid = 0x100;

struct Link {
  double delay_ms = 0;
  double loss = 0;
  uint64_t byte_count = 0;
};

struct RateLimit {
  double rate_mbps = 0;  // 0 is unlimited.
  Clock::time_point idle_time;
};

struct Host {
  int namespace_fd = -1;
  int tun_fd = -1;
  RateLimit uplink;
  RateLimit downlink;
};

// An entry in the log of an encoder or a decoder.
struct Record {
  int64_t unix_nanoseconds;
  uint64_t index;
};

std::mutex state_mutex;
Host hosts[kMaxHosts];
Link links[kMaxHosts][kMaxHosts][kPathCount];
int tun_epoll_fd = -1;
int decoder_epoll_fd = -1;
int own_namespace_fd = -1;

// Exits with the text of errno if `result` is negative.
int check_result(ssize_t result, const char* operation) {
  if (result < 0) {
    perror(operation);
    _exit(1);
  }
  return static_cast<int>(result);
}

void append_record(int log_fd, uint64_t index) {
  const Record record{std::chrono::system_clock::now().time_since_epoch() / 1ns, index};
  check_result(write(log_fd, &record, sizeof record), "write to a log");
}

// Returns false if the queue of `limit` is full. Otherwise advances `time` to the packet's departure.
bool enqueue_packet(RateLimit& limit, size_t size, Clock::time_point& time) {
  if (limit.rate_mbps <= 0) return true;
  if (limit.idle_time - time > kMaxQueueDelay) return false;
  time = std::max(time, limit.idle_time) + 1ns * static_cast<int64_t>(size * 8000 / limit.rate_mbps);
  limit.idle_time = time;
  return true;
}

void forward_packets() {
  constexpr int kSourcePathOffset = 15, kDestinationOffset = 16;
  std::multimap<Clock::time_point, Bytes> queue;
  std::mt19937_64 generator(std::random_device{}());
  std::array<epoll_event, kMaxHosts> events;
  std::array<uint8_t, 2048> buffer;
  for (;; std::this_thread::sleep_for(1400us)) {
    const int event_count = epoll_wait(tun_epoll_fd, events.data(), events.size(), 0);
    const std::lock_guard lock(state_mutex);
    for (int index = 0; index < event_count; ++index) {
      const uint32_t source = events[index].data.u32;
      for (ssize_t size; (size = read(hosts[source].tun_fd, buffer.data(), buffer.size())) > 0;) {
        const uint8_t* address = &buffer[kDestinationOffset];
        if (buffer[0] >> 4 != 4 || address[0] != 10 || address[2] >= kMaxHosts) continue;
        Link& link = links[source][address[2]][std::max(buffer[kSourcePathOffset], address[3]) > 1 ? 1 : 0];
        link.byte_count += size;
        Clock::time_point time = Clock::now();
        if (!enqueue_packet(hosts[source].uplink, size, time)) continue;
        if (std::bernoulli_distribution(link.loss)(generator)) continue;
        if (!enqueue_packet(hosts[address[2]].downlink, size, time)) continue;
        queue.emplace(time + 1us * static_cast<int64_t>(link.delay_ms * 1000), Bytes(buffer.data(), &buffer[size]));
      }
    }
    for (const auto now = Clock::now(); !queue.empty() && queue.begin()->first <= now; queue.erase(queue.begin())) {
      const Bytes& packet = queue.begin()->second;
      // A failed write is a lost packet.
      [[maybe_unused]] const ssize_t size =
          write(hosts[packet[kDestinationOffset + 2]].tun_fd, packet.data(), packet.size());
    }
  }
}

Bytes build_section(uint8_t table_id, const Bytes& body) {
  Bytes section{0, table_id, 0xB0, static_cast<uint8_t>(body.size() + 9), 0, 1, 0xC1, 0, 0};
  for (const uint8_t byte : body) section.push_back(byte);
  uint32_t crc = 0xFFFFFFFF;
  for (const uint8_t byte : std::span(section).subspan(1)) {
    crc ^= static_cast<uint32_t>(byte) << 24;
    for (int bit = 0; bit < 8; ++bit) crc = (crc & 0x80000000) != 0 ? crc << 1 ^ 0x04C11DB7 : crc << 1;
  }
  for (int shift = 24; shift >= 0; shift -= 8) section.push_back(crc >> shift);
  section.resize(kTsPacketBytes - 4, 0xFF);
  return section;
}

// Returns the adaptation field with the PCR, the PES header and the H.264 headers.
Bytes build_picture_header(uint64_t frame, bool is_keyframe) {
  Bytes header{7, static_cast<uint8_t>(is_keyframe ? 0x50 : 0x10)};
  for (int shift = 40; shift >= 0; shift -= 8) header.push_back((frame * 3600 << 15 | 0x7E00) >> shift);
  const Bytes pes_header{0, 0, 1, 0xE0, 0, 0, 0x80, 0, 0, 0, 0, 0, 1, 9, 0xF0, 0, 0, 0, 1};
  const Bytes keyframe_units{0x67, 0x42, 0xC0, 0x1E, 0, 0, 0, 1, 0x68, 0xCE, 0x3C, 0x80, 0, 0, 0, 1, 0x65, 0x88};
  for (const uint8_t byte : pes_header) header.push_back(byte);
  for (const uint8_t byte : is_keyframe ? keyframe_units : Bytes{0x41, 0x9A}) header.push_back(byte);
  return header;
}

// Sends variable-rate MPEG-TS at 25 frames per second, each frame as one burst.
void send_frames(int socket_fd, int log_fd, int frames_per_keyframe, double datagrams_per_frame, uint64_t seed) {
  const Bytes pat = build_section(0, {0, 1, 0xF0, 0});
  const Bytes pmt = build_section(2, {0xE1, 0, 0xF0, 0, 0x1B, 0xE1, 0, 0xF0, 0});
  const sockaddr_in address{AF_INET, htons(kInputPort), {htonl(INADDR_LOOPBACK)}, {}};
  std::mt19937_64 generator(seed);
  std::map<int, uint8_t> counters;
  Clock::time_point due_time = Clock::now();
  uint32_t index = 0;
  for (uint64_t frame = 0;; ++frame) {
    due_time = std::max(due_time, Clock::now() - 80ms) + 40ms;
    std::this_thread::sleep_until(due_time);
    const bool is_keyframe = frame % frames_per_keyframe == 0;
    std::vector<std::pair<int, Bytes>> unit_starts;  // PID and first bytes.
    if (frame % 5 == 0) unit_starts = {{0, pat}, {kPmtPid, pmt}};
    unit_starts.emplace_back(kVideoPid, build_picture_header(frame, is_keyframe));
    const double scale = is_keyframe ? 5 : std::uniform_real_distribution(0.4, 1.2)(generator);
    for (int count = std::max(1, static_cast<int>(datagrams_per_frame * scale)); count > 0; --count, ++index) {
      std::array<uint8_t, kDatagramBytes + sizeof(uint64_t)> datagram;
      for (size_t offset = 0; offset < kDatagramBytes; offset += sizeof(uint64_t)) {
        const uint64_t word = generator() | 0x1010101010101010;  // No start code.
        memcpy(&datagram[offset], &word, sizeof word);
      }
      for (size_t position = 0; position < kDatagramBytes / kTsPacketBytes; ++position) {
        uint8_t* packet = &datagram[position * kTsPacketBytes];
        const bool is_start = position < unit_starts.size();
        const int pid = is_start ? unit_starts[position].first : kVideoPid;
        packet[0] = 0x47;
        packet[1] = (is_start ? 0x40 : 0) | pid >> 8;
        packet[2] = pid & 0xFF;
        packet[3] = (is_start && pid == kVideoPid ? 0x30 : 0x10) | (counters[pid]++ & 15);
        if (is_start) std::ranges::copy(unit_starts[position].second, packet + 4);
      }
      unit_starts.clear();
      snprintf(reinterpret_cast<char*>(&datagram[kIndexOffset]), 9, "%08x", index);
      append_record(log_fd, index);
      sendto(socket_fd, datagram.data(), kDatagramBytes, 0, reinterpret_cast<const sockaddr*>(&address),
             sizeof address);
    }
  }
}

void record_releases() {
  std::array<epoll_event, 256> events;
  for (;; std::this_thread::sleep_for(20ms)) {
    const int event_count = epoll_wait(decoder_epoll_fd, events.data(), events.size(), 0);
    for (int index = 0; index < event_count; ++index) {
      const int socket_fd = static_cast<int>(events[index].data.u64 >> 32);
      const int log_fd = static_cast<int>(events[index].data.u64 & 0xFFFFFFFF);
      std::array<char, kDatagramBytes + 1> datagram{};
      while (recv(socket_fd, datagram.data(), kDatagramBytes, MSG_DONTWAIT) > 0) {
        append_record(log_fd, strtoull(&datagram[kIndexOffset], nullptr, 16));
      }
    }
  }
}

int open_socket(int host) {
  check_result(setns(hosts[host].namespace_fd, CLONE_NEWNET), "setns");
  const int socket_fd = check_result(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket");
  check_result(setns(own_namespace_fd, CLONE_NEWNET), "setns");
  return socket_fd;
}

int open_log(const std::string& path) {
  return check_result(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644), path.c_str());
}

// Returns the descriptor of the host's namespace.
int create_host(uint32_t index) {
  check_result(unshare(CLONE_NEWNET), "unshare");
  const int namespace_fd = check_result(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open the namespace");
  const int tun_fd = check_result(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "open /dev/net/tun");
  ifreq request{};
  strcpy(request.ifr_name, "eth0");
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  check_result(ioctl(tun_fd, TUNSETIFF, &request), "TUNSETIFF");
  FILE* commands = popen("ip -batch -", "w");
  fprintf(commands, "link set lo up\nlink set eth0 txqueuelen 20000 up\n");
  for (int path = 1; path <= kPathCount; ++path) fprintf(commands, "address add 10.0.%u.%d/16 dev eth0\n", index, path);
  check_result(pclose(commands) == 0 ? 0 : -1, "ip -batch");
  check_result(setns(own_namespace_fd, CLONE_NEWNET), "setns");
  const std::lock_guard lock(state_mutex);
  hosts[index].namespace_fd = namespace_fd;
  hosts[index].tun_fd = tun_fd;
  epoll_event event{EPOLLIN, {.u32 = index}};
  check_result(epoll_ctl(tun_epoll_fd, EPOLL_CTL_ADD, tun_fd, &event), "epoll_ctl");
  return namespace_fd;
}

void start_decoder(int host, uint16_t port, const std::string& log_path) {
  const int socket_fd = open_socket(host);
  const int buffer_bytes = 16 << 20;
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
  check_result(setsockopt(socket_fd, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes), "SO_RCVBUF");
  check_result(bind(socket_fd, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind");
  epoll_event event{EPOLLIN, {.u64 = static_cast<uint64_t>(socket_fd) << 32 | open_log(log_path)}};
  check_result(epoll_ctl(decoder_epoll_fd, EPOLL_CTL_ADD, socket_fd, &event), "epoll_ctl");
}

// LINKS is any number of SOURCE DESTINATION PATH.
uint64_t run_command(std::istringstream words) {
  std::string command, log_path;
  int host = 0, destination = 0, path = 0;
  uint64_t result = 0;
  words >> command;
  if (command == "host") {  // HOST
    words >> host;
    result = create_host(host);
  } else if (command == "delay_ms" || command == "loss") {  // VALUE LINKS
    double value = 0;
    words >> value;
    const std::lock_guard lock(state_mutex);
    const auto field = command == "loss" ? &Link::loss : &Link::delay_ms;
    while (words >> host >> destination >> path) links[host][destination][path].*field = value;
  } else if (command == "bytes") {  // LINKS
    const std::lock_guard lock(state_mutex);
    while (words >> host >> destination >> path) result += links[host][destination][path].byte_count;
  } else if (command == "uplink" || command == "downlink") {  // HOST MBPS
    const std::lock_guard lock(state_mutex);
    words >> host;
    words >> (command == "uplink" ? hosts[host].uplink : hosts[host].downlink).rate_mbps;
  } else if (command == "encoder") {  // HOST FRAMES_PER_KEYFRAME DATAGRAMS_PER_FRAME SEED LOG_PATH
    int frames_per_keyframe = 0;
    double datagrams_per_frame = 0;
    uint64_t seed = 0;
    words >> host >> frames_per_keyframe >> datagrams_per_frame >> seed >> log_path;
    std::thread(send_frames, open_socket(host), open_log(log_path), frames_per_keyframe, datagrams_per_frame, seed)
        .detach();
  } else if (command == "decoder") {  // HOST PORT LOG_PATH
    uint16_t port = 0;
    words >> host >> port >> log_path;
    start_decoder(host, port, log_path);
  } else {
    std::cerr << "unknown command: " << command << '\n';
    _exit(1);
  }
  return result;
}

}  // namespace

int main() {
  own_namespace_fd = check_result(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), "open the namespace");
  tun_epoll_fd = check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  decoder_epoll_fd = check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1");
  std::thread(forward_packets).detach();
  std::thread(record_releases).detach();
  for (std::string line; std::getline(std::cin, line);) std::cout << run_command(std::istringstream(line)) << std::endl;
  _exit(0);  // The threads still use the global state.
}
