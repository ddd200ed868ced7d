// Two publishers of one feed, with two ingests, a gateway, an edge and a subscriber.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "core/base/rtp_sequence.h"
#include "roles/protocol/publish_messages.h"
#include "roles/publisher/publisher.h"
#include "roles/relay/relay.h"
#include "roles/subscriber/subscriber.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"

namespace feedrelay {

inline constexpr Duration kPacketInterval = 5ms;
inline constexpr Duration kDelay = 2500ms;
inline constexpr uint64_t kNullPayload = ~uint64_t{0};
// The last byte of each host's address.
enum HostId : uint8_t { kIngest0 = 1, kIngest1, kGateway, kEdge, kMain, kStandby, kSubscriber };

struct Release {
  Instant time;
  PacketHeader header;
  uint64_t payload = 0;
};

// What one publisher gets for each packet number.
struct Encoder {
  std::function<std::optional<uint64_t>(uint64_t number)> get_payload = [](uint64_t number) { return number; };
  uint64_t keyframe_phase = 0;
  uint64_t latency_packets = 0;
  bool is_content = true;
  uint64_t hold_packets = 1;          // The publisher gets this many at once, with their arrival times.
  bool writes_ahead = false;          // The packets that it holds.
  std::set<uint64_t> switch_numbers;  // Of the packets that follow a switch between two encoders.
};

struct VenueOptions {
  bool has_standby = true;  // Otherwise the second publisher is not started, and is no standby when it is.
  Duration delay = kDelay;
  Duration main_transit = 2ms;  // One way, between a publisher and the ingests.
  Duration standby_transit = 2ms;
  bool has_publications = false;  // Sets PublisherHost::publication.
};

class StandbyTest : public testing::Test, private SubscriberListener {
 protected:
  struct PublisherHost {
    TestNetwork::Host* host = nullptr;
    std::optional<Publisher> publisher;
    std::shared_ptr<PublicationState> publication;  // If set, start_publisher passes it to the publisher.
    std::map<uint64_t, PacketHeader> headers;       // By payload, of the last packet that had it.
    Encoder encoder;
    Verdict verdict{Decision::kQueued};
    size_t acceptance_count = 0;
    bool is_standby = false;
    Duration clock_step{};
    std::set<uint64_t> saved_payloads;
    std::map<uint64_t, PacketHeader> ahead_headers;  // By payload, of those that are written ahead and not published.
  };

  explicit StandbyTest(const VenueOptions& options = {}) : delay_(options.delay) {
    network_.one_way_delay = 2ms;
    network_.filter = [this, options](SentDatagram& datagram) {
      const std::set ends{datagram.source, datagram.destination};
      if (ends.contains(make_test_address(kMain))) datagram.delay = options.main_transit;
      if (ends.contains(make_test_address(kStandby))) datagram.delay = options.standby_transit;
      return std::ranges::none_of(cut_links_, [&](const auto& link) {
        return ends == std::set{make_test_address(link.first), make_test_address(link.second)};
      });
    };
    const auto config = config_ = std::make_shared<const NetworkConfig>(
        NetworkConfig{.delay = delay_,
                      .nodes = {{"ingest-0", Role::kIngest, "region", "venue", {make_test_address(kIngest0)}},
                                {"ingest-1", Role::kIngest, "region", "venue", {make_test_address(kIngest1)}},
                                {"gateway", Role::kGateway, "region", "", {make_test_address(kGateway)}},
                                {"edge", Role::kEdge, "region", "", {make_test_address(kEdge)}}},
                      .feeds = {{"feed", "venue", DataRate::from_mbps(1)}}});
    std::vector<NodeContact> contacts;
    for (const NodeConfig& node : config->nodes) {
      TestNetwork::Host& host = network_.add_host(node.addresses);
      relay_hosts_.push_back(&host);
      host.node =
          &relays_.emplace_back(std::vector{create_environment(host, make_node_identity(node.name))}, config, nullptr)
               .get_worker(0);
      contacts.push_back({node.name, node.addresses});
    }
    ingests_ = {contacts[0], contacts[1]};
    main_.host = &network_.add_host({make_test_address(kMain)});
    standby_.host = &network_.add_host({make_test_address(kStandby)});
    for (PublisherHost* publisher : {&main_, &standby_})
      publisher->publication = options.has_publications ? std::make_shared<PublicationState>() : nullptr;
    start_publisher(main_);
    standby_.is_standby = options.has_standby;
    if (options.has_standby) start_publisher(standby_);
    TestNetwork::Host& host = network_.add_host({make_test_address(kSubscriber)});
    host.node = &subscriber_.emplace(create_environment(host, make_client()), SubscriberOptions{"feed", {contacts[2]}},
                                     static_cast<SubscriberListener&>(*this));
    network_.run_for(4s);
    start_time_ = network_.get_time();
  }

  void start_publisher(PublisherHost& state) {
    const auto on_verdict = [&state](Instant, const Verdict& verdict) {
      state.verdict = verdict;
      state.acceptance_count += verdict.decision == Decision::kAccepted ? 1 : 0;
    };
    const auto on_published = [&state](Instant, const PacketHeader& header, Bytes payload) {
      if (payload.size() != sizeof(uint64_t)) return;
      const auto number = load_integer<uint64_t>(payload.data());
      state.saved_payloads.insert(number);
      state.headers[number] = header;
      if (const auto ahead = state.ahead_headers.extract(number)) {
        EXPECT_EQ(std::tie(header.epoch, header.sequence, header.timestamp),
                  std::tie(ahead.mapped().epoch, ahead.mapped().sequence, ahead.mapped().timestamp));
      }
    };
    const auto on_write_ahead = [&state](const PacketHeader& header, Bytes payload, bool) {
      state.ahead_headers[load_integer<uint64_t>(payload.data())] = header;
    };
    Environment environment = create_environment(*state.host, make_client());
    environment.read_host_clock = [&state, clock = environment.get_host_clock(environment.start_time)] {
      HostClock stepped_clock = clock;
      stepped_clock.offset += state.clock_step;
      return stepped_clock;
    };
    state.host->node = &state.publisher.emplace(environment, PublisherOptions{.feed = "feed",
                                                                              .ingests = ingests_,
                                                                              .on_verdict = on_verdict,
                                                                              .publication = state.publication,
                                                                              .is_standby = state.is_standby,
                                                                              .on_published = on_published,
                                                                              .continues_rtp_sequence = true,
                                                                              .on_write_ahead = on_write_ahead});
  }

  static void kill_publisher(PublisherHost& state) {
    state.host->node = nullptr;
    state.publisher.reset();
  }
  void restart_relay(HostId id) {
    const size_t index = id - kIngest0;
    TestNetwork::Host& host = *relay_hosts_.at(index);
    const Environment environment = create_environment(host, make_node_identity(config_->nodes[index].name));
    host.node = &relays_.emplace_back(std::vector{environment}, config_, nullptr).get_worker(0);
  }
  void set_input_wait(HostId id, Duration wait) { relay_hosts_.at(id - kIngest0)->input_wait = wait; }
  void restart_ingest(HostId id) {
    restart_relay(id);
    ingest_indexes_.at(id - kIngest0) = relays_.size() - 1;
  }
  NodeStatus get_ingest_status(HostId id) const {
    return relays_.at(ingest_indexes_.at(id - kIngest0)).get_status(network_.get_time(), 0);
  }
  // For an ingest that has not been restarted.
  void reload_ingest(HostId id, const std::function<void(NetworkConfig&)>& change) {
    NetworkConfig config = *config_;
    change(config);
    relays_.at(id - kIngest0).set_config(network_.get_time(), std::make_shared<const NetworkConfig>(config));
  }

  // Each encoder has a keyframe every 200 packets.
  void add_packet(PublisherHost& host, uint64_t age_packets, bool is_held = false) {
    const Encoder& encoder = host.encoder;
    const uint64_t number = next_number_ - encoder.latency_packets - age_packets;
    const std::optional<uint64_t> payload = number <= next_number_ ? encoder.get_payload(number) : std::nullopt;
    if (!payload) return;
    std::array<uint8_t, sizeof *payload> bytes{};
    store_integer(bytes.data(), *payload);
    const Instant now = network_.get_time();
    const Instant arrival_time = now - static_cast<int64_t>(age_packets) * kPacketInterval;
    const PublisherInput input{arrival_time,       bytes, number % 200 == encoder.keyframe_phase,
                               encoder.is_content, false, encoder.switch_numbers.contains(number)};
    if (is_held) {
      host.publisher->write_ahead(now, input, true);
    } else {
      ASSERT_TRUE(host.publisher->add_input(now, input));
    }
  }
  void encode_for(Duration duration) {
    for (const uint64_t end = next_number_ + duration / kPacketInterval; next_number_ < end; ++next_number_) {
      for (PublisherHost* host : {&main_, &standby_}) {
        const uint64_t count = host->encoder.hold_packets;
        if (!host->publisher) continue;
        if (count > 1) host->publisher->set_content_time(network_.get_time());
        for (uint64_t age = count; (next_number_ + 1) % count == 0 && age-- > 0;) add_packet(*host, age);
        const uint64_t held_count = host->encoder.writes_ahead ? (next_number_ + 1) % count : 0;
        for (uint64_t index = host->publisher->get_written_ahead_count();
             index < held_count && index == host->publisher->get_written_ahead_count(); ++index)
          add_packet(*host, held_count - 1 - index, true);
      }
      network_.run_for(kPacketInterval);
      network_.history.clear();
    }
  }
  // The input of `host` ends.
  void finish_publisher(PublisherHost& host) {
    host.encoder.get_payload = [](uint64_t) { return std::nullopt; };
    host.publisher->finish(network_.get_time());
  }
  void cut_off(HostId publisher) { cut_links_ = {{publisher, kIngest0}, {publisher, kIngest1}}; }

  // Every payload of the standby's encoder has been released once, in order, and in its slot.
  void expect_whole_stream(Duration tolerance = 20ms) {
    network_.run_for(delay_ + 1s);
    EXPECT_EQ(gap_count_, 0);
    ASSERT_EQ(releases_.size(), next_number_ - standby_.encoder.latency_packets);
    for (uint64_t number = 0; number < releases_.size(); ++number) {
      ASSERT_EQ(releases_[number].payload, standby_.encoder.get_payload(number).value_or(number));
      const Instant slot = start_time_ + static_cast<int64_t>(number) * kPacketInterval + delay_;
      ASSERT_LE(std::chrono::abs(releases_[number].time - slot), tolerance) << number;
    }
  }
  bool are_payloads_ascending() const {
    return std::ranges::adjacent_find(releases_, std::greater_equal{}, &Release::payload) == releases_.end();
  }
  // The index of the first release of the last epoch.
  size_t find_takeover() const {
    return std::ranges::find(releases_, releases_.back().header.epoch,
                             [](const Release& release) { return release.header.epoch; }) -
           releases_.begin();
  }

  uint16_t get_rtp_step(size_t index) const {
    const PacketHeader& header = releases_.at(index).header;
    const PacketHeader& previous = releases_.at(index - 1).header;
    const RtpPosition position = get_rtp_position(header.epoch, header.sequence);
    const RtpPosition previous_position = get_rtp_position(previous.epoch, previous.sequence);
    const uint16_t step = position.sequence - previous_position.sequence;
    EXPECT_TRUE(step != 1 || position.source_index == previous_position.source_index) << "the SSRC has changed";
    return step;
  }

  TestNetwork network_;
  std::vector<std::pair<HostId, HostId>> cut_links_;
  PublisherHost main_;
  PublisherHost standby_;
  std::vector<Release> releases_;
  std::vector<JoinFlags> joins_;  // Of each change of the epoch.
  size_t gap_count_ = 0;
  uint64_t gap_packet_count_ = 0;

 private:
  static Identity make_client() {
    Identity client = make_client_identity("client");
    client.grant.publish_feeds = client.grant.subscribe_feeds = {"*"};
    return client;
  }
  Environment create_environment(TestNetwork::Host& host, const Identity& identity) {
    Environment environment = make_environment(host, issue_credentials(identity), ++host_count_);
    environment.start_wall_time += network_.get_time() - environment.start_time;
    environment.start_time = network_.get_time();
    return environment;
  }
  void on_release(Instant now, Instant /*deadline*/, std::span<const Packet* const> packets,
                  const MediaKey& key) override {
    settle_join();
    std::array<uint8_t, kMaxPayloadBytes> buffer{};
    for (const Packet* packet : packets)
      releases_.push_back({now, packet->get_header(), load_integer<uint64_t>(packet->decrypt(key, buffer).data())});
  }
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange range) override {
    settle_join();
    ++gap_count_;
    gap_packet_count_ += range.get_size();
  }
  void on_epoch_join(JoinFlags flags) override { last_join_ = flags; }
  void on_epoch_changed(Instant /*now*/, EpochId /*epoch*/) override {
    joins_.push_back(last_join_);
    is_join_pending_ = last_join_.get_join() == EpochJoin::kEstimated;
  }
  // As in Delivery, only an estimated join can still change, and only until the epoch's first packet or gap.
  void settle_join() {
    if (std::exchange(is_join_pending_, false)) joins_.back() = last_join_;
  }
  void on_signal_changed(Instant /*now*/, bool /*has_signal*/) override {}
  void on_verdict(Instant /*now*/, const Verdict& /*verdict*/) override {}

  const Duration delay_;
  std::shared_ptr<const NetworkConfig> config_;
  std::vector<TestNetwork::Host*> relay_hosts_;
  uint64_t host_count_ = 0;
  std::vector<NodeContact> ingests_;
  std::deque<Relay> relays_;
  std::array<size_t, 2> ingest_indexes_{0, 1};  // Into `relays_`.
  std::optional<Subscriber> subscriber_;
  JoinFlags last_join_;
  bool is_join_pending_ = false;
  Instant start_time_;
  uint64_t next_number_ = 0;
};

}  // namespace feedrelay
