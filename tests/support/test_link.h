// The link layer of one relay, without encryption or sockets. Tests play its upstream and its downstream peers.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "tests/support/test_feed.h"
#include "transport/link/link_receiver.h"
#include "transport/link/scheduler.h"

namespace feedrelay {

// Records what is sent. Aborts on a link message that is oversized, or that the peer could not decode.
class RecordingConnection final : public Connection {
 public:
  explicit RecordingConnection(bool is_node) : peer{.name = "peer", .is_node = is_node} {}

  const Environment& get_environment() const override { return environment; }
  bool is_established() const override { return true; }
  const Identity& get_peer() const override { return peer; }
  const Route* find_route(size_t /*path_index*/) const override { return &route_; }
  void send_messages(size_t /*path_index*/, std::span<const Bytes> sent) override {
    for (const Bytes message : sent) {
      FEEDRELAY_CHECK(message.size() <= kMaxMessageBytes);
      FEEDRELAY_CHECK(decode_message<LinkProgress>(message) || decode_message<LinkReport>(message));
      messages.emplace_back(message.begin(), message.end());
    }
  }
  void send_media(size_t path_index, std::span<const Packet* const> sent, Bytes trailing_message) override {
    for (const Packet* packet : sent) packets.emplace_back(packet);
    ++batch_count;
    if (!trailing_message.empty()) send_message(path_index, trailing_message);
  }
  uint64_t get_capabilities() const override { return capabilities; }
  void enable_media_input() override {}
  void close(CloseReason /*reason*/) override {}

  Environment environment;
  Identity peer;
  std::vector<Buffer> messages;
  std::vector<PacketRef> packets;
  size_t batch_count = 0;
  uint64_t capabilities = 0;

 private:
  Route route_;
};

// Pulls the feed "feed" from one upstream, whose clock equals the local one, and serves it.
class TestRelay : public FeedProvider {
 public:
  struct Downstream {
    Downstream(Instant now, Scheduler& scheduler, bool is_node)
        : connection(is_node), link(now, scheduler, connection) {}

    RecordingConnection connection;
    LinkSender link;
  };

  TestRelay() {
    feed.demand.first_slot = now;
    upstream.attach(now, &upstream_connection);
    upstream.set_pull(now, feed, {PullMode::kLive});
  }

  Downstream& add_downstream(bool is_node) {
    Downstream& downstream = downstreams_.emplace_back(now, scheduler, is_node);
    downstream.link.set_service_terms(now, {.feed = feed.get_name(), .is_guaranteed = true});
    return downstream;
  }

  // What a correct upstream would send now.
  LinkProgress make_progress() const {
    const EpochInfo info{.id = epoch,
                         .published_end = published_end,
                         .heartbeat = get_wall_time(),
                         .keys = {{get_key_generation(get_wall_time())}}};
    LinkProgress progress{.send_time = now, .echo = Echo{now, now}, .interval = 20ms};
    FeedProgress& entry = progress.entries.emplace_back();
    entry.feed = feed.get_name();
    entry.mode = PullMode::kLive;
    entry.pull_number = 1;
    entry.epochs.emplace_back().info = info;
    return progress;
  }
  // What a correct downstream peer that lacks every packet would send now.
  LinkReport make_report() const {
    return {.send_time = now,
            .echo = Echo{now, now},
            .entries = {{.feed = feed.get_name(), .mode = PullMode::kLive, .epochs = {{.id = epoch}}}}};
  }
  WallTime get_wall_time() const { return WallTime{now.time_since_epoch()}; }

  bool receive_progress(const LinkProgress& progress) {
    return upstream.receive_message(now, 0, encode_message(progress));
  }
  bool receive_report(Downstream& downstream, const LinkReport& report) const {
    return downstream.link.receive_message(now, 0, encode_message(report));
  }
  void receive_packet(Sequence sequence, WallTime timestamp, size_t payload_bytes = 8) {
    const PacketRef packet = make_test_packet(epoch, sequence, timestamp.time_since_epoch(), false, payload_bytes);
    const Packet* pointer = packet.get();
    upstream.receive_media(now, 0, {&pointer, 1});
  }
  void publish_packets(size_t count) {
    receive_progress(make_progress());
    for (size_t index = 0; index < count; ++index) receive_packet(published_end++, get_wall_time());
  }

  // Aborts if the scheduler never becomes idle.
  void run_for(Duration duration) {
    const Instant end_time = now + duration;
    for (size_t busy_count = 0; now < end_time;) {
      feed.expire(now);
      const Instant deadline = std::min(upstream.poll(now), scheduler.poll(now));
      busy_count = deadline <= now ? busy_count + 1 : 0;
      FEEDRELAY_CHECK(busy_count < 10'000);
      now = std::clamp(deadline, now, end_time);
    }
  }

  Instant now{1000s};
  Feed feed{"feed", kTestFeedParameters};
  EpochId epoch = make_epoch_id("feed", uint64_t{1} << 32);
  Sequence published_end = 0;
  RecordingConnection upstream_connection{false};
  LinkReceiver upstream{"upstream", 1, kTestFeedParameters.delay, 50ms};
  Scheduler scheduler{*this, 1};

 private:
  Feed* open_feed(Instant /*now*/, const std::string& name) override {
    return name == feed.get_name() ? &feed : nullptr;
  }
  void set_demand(Instant /*now*/, Feed& /*feed*/, const Demand& demand) override { feed.demand = demand; }
  void close_feed(Instant /*now*/, Feed& /*feed*/) override {}

  std::deque<Downstream> downstreams_;
};

}  // namespace feedrelay
