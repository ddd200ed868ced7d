// A decoder's end of SRT, without I/O. It gives libsrt's feedback at a fraction of its cost, and calls again whenever a
// connection fails.
#pragma once

#include <list>
#include <map>

#include "core/base/random.h"
#include "transport/srt/srt_handshake.h"

namespace feedrelay::lab {

struct SrtReceiverOptions {
  // A single socket calls them in turn. A broadcast group has a member at each.
  std::vector<SocketAddress> addresses;
  bool is_group = false;
  std::string stream_id;
  SrtKeys keys;
  uint64_t seed = 0;
};

class SrtReceiverListener {
 public:
  virtual ~SrtReceiverListener() = default;
  virtual void on_call(Instant /*now*/, size_t /*address_index*/) {}
  virtual void on_acceptance(Instant /*now*/, size_t /*address_index*/) {}
  virtual void on_rejection(Instant /*now*/, SrtRejection /*rejection*/) {}
  // In order, as soon as the earlier ones have arrived or are given up. A decoder outputs it at `output_time`.
  virtual void on_payload(Instant output_time, Bytes payload) = 0;
};

class SrtReceiver {
 public:
  static constexpr Duration kPollInterval = 10ms;

  SrtReceiver(SrtReceiverOptions options, Network& network, SrtReceiverListener& listener);

  void receive(Instant now, const SocketAddress& source, const SrtPacket& packet);
  // Call it every kPollInterval.
  void poll(Instant now);
  void close();

 private:
  // A packet's index is its sequence number minus the initial one, without a wrap.
  struct Connection {
    size_t address_index = 0;
    Instant call_time = kLongAgo;  // The earliest one of the next call.
    std::optional<SrtCaller> caller;
    uint32_t socket_id = 0;
    uint32_t peer_socket_id = 0;  // 0 unless it is connected.
    Instant receive_time;
    std::array<CounterCipher, 2> ciphers;
    std::optional<int64_t> end_index;   // Follows the newest packet. Unset until a joining member has one.
    std::map<int64_t, Instant> losses;  // With the time at which each is given up.
    int64_t acknowledged_index = 0;
    uint32_t ack_count = 0;
    uint64_t packet_count = 0;
  };
  // What the connections share, for as long as one of them is open.
  struct Stream {
    uint32_t initial_sequence = 0;
    uint32_t group_id = 0;
    const Connection* first_connection = nullptr;  // Null until an acceptance has set the next three.
    uint32_t peer_group_id = 0;
    Duration latency{};
    Instant time_base;
    bool has_data = false;
    int64_t output_index = 0;
    std::map<int64_t, std::pair<Instant, Buffer>> held_payloads;  // Behind a missing one, with their output times.
  };

  void start_stream();
  void poll_connection(Instant now, Connection& connection);
  void end_connection(Instant now, Connection& connection);
  void receive_handshake(Instant now, Connection& connection, const SrtPacket& packet);
  void receive_keys(Instant now, Connection& connection, const SrtPacket& packet);
  void receive_data(Instant now, Connection& connection, const SrtPacket& packet);
  void output_held_payloads(Instant now, Instant earliest_time);
  uint32_t get_sequence(int64_t index) const;
  static int64_t get_ack_index(const Connection& connection);
  void send_control(const Connection& connection, SrtControl type, uint32_t info_word,
                    const std::vector<uint32_t>& words);

  const SrtReceiverOptions options_;
  Network& network_;
  SrtReceiverListener& listener_;
  Random random_;
  std::list<Connection> connections_;
  Stream stream_;
  uint64_t poll_count_ = 0;
};

}  // namespace feedrelay::lab
