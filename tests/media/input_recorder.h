// Runs an input on an event loop and keeps what it delivers.
#pragma once

#include <netinet/in.h>

#include <algorithm>
#include <functional>
#include <optional>

#include "media/common/input.h"
#include "media/common/output.h"
#include "media/endpoints/factory.h"
#include "platform/clock.h"
#include "platform/udp_socket.h"

namespace feedrelay {

class InputRecorder final : public InputListener {
 public:
  explicit InputRecorder(const std::string& url) : input_(open_input(Url::parse(url).value(), loop_, *this).value()) {}

  void on_packets(Instant /*now*/, InputPackets batch) override {
    for (InputPacket& packet : batch) {
      lost_count += packet.lost_count;
      if (packet.follows_overflow) overflow_indexes.push_back(payloads.size());
      arrival_times.push_back(packet.arrival_time);
      payloads.push_back(std::move(packet.payload));
    }
  }
  void on_discard(Instant /*now*/, uint64_t count, const std::string& /*reason*/) override { discard_count += count; }
  void on_loss(Instant /*now*/, uint64_t count) override { lost_count += count; }
  void on_unknown_loss(Instant /*now*/, const std::string& /*reason*/) override { ++unknown_loss_count; }
  void on_stall(Instant /*end_time*/) override { ++stall_count; }
  void on_end(Instant /*now*/, const Result<>& result) override { end_result = result; }
  Duration get_read_interval() const override { return read_interval; }

  Input& get_input() { return *input_; }
  // Returns false after `timeout`.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = 20s) {
    for (const Instant deadline = read_monotonic_clock() + timeout; !is_done();) {
      if (read_monotonic_clock() > deadline) return false;
      loop_.run_once(read_monotonic_clock() + 5ms);
    }
    return true;
  }
  bool wait_for_packets(size_t count) {
    return run_until([&] { return payloads.size() >= count; });
  }

  Duration read_interval = kMinReadInterval;
  std::vector<Buffer> payloads;
  std::vector<Instant> arrival_times;
  std::vector<size_t> overflow_indexes;  // Of the payloads that follow an overflow.
  uint64_t lost_count = 0;
  uint64_t unknown_loss_count = 0;
  uint64_t discard_count = 0;
  uint64_t stall_count = 0;
  std::optional<Result<>> end_result;

 private:
  EventLoop loop_;
  std::unique_ptr<Input> input_;
};

// Even, and the next one is free too, as RIST's simple profile needs.
inline uint16_t find_free_port() {
  while (true) {
    const uint16_t port = UdpSocket::open(SocketAddress::parse("127.0.0.1:0").value()).value().get_address().port;
    if (port % 2 == 0 && UdpSocket::open(SocketAddress::from_ipv4(INADDR_LOOPBACK, port + 1))) return port;
  }
}

inline std::unique_ptr<Output> open_test_output(const std::string& url) {
  return open_output(Url::parse(url).value()).value();
}

// Each starts with its index.
inline std::vector<Buffer> create_numbered_payloads(size_t count, size_t size = 1316) {
  std::vector<Buffer> payloads(count, Buffer(size, 0xa5));
  for (size_t index = 0; index < count; ++index) store_integer(payloads[index].data(), index);
  return payloads;
}

inline size_t write_payloads(Output& output, const std::vector<Buffer>& payloads) {
  return output.write(read_monotonic_clock(), kNever, std::vector<Bytes>(payloads.begin(), payloads.end())).value();
}

inline size_t count_payloads(const InputRecorder& recorder, const Buffer& payload) {
  return static_cast<size_t>(std::count(recorder.payloads.begin(), recorder.payloads.end(), payload));
}

// Returns 1 if `output` took `payload`, and otherwise 0.
inline size_t write_if_connected(Output& output, const Buffer& payload) {
  return output.is_connected(read_monotonic_clock()) ? write_payloads(output, {payload}) : 0;
}

// Writes `payload` repeatedly until `recorder` has it.
inline bool send_until_received(Output& output, const Buffer& payload, InputRecorder& recorder) {
  return recorder.run_until([&] {
    write_if_connected(output, payload);
    return count_payloads(recorder, payload) > 0;
  });
}

}  // namespace feedrelay
