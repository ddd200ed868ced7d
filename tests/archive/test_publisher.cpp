#include "tests/archive/test_publisher.h"

#include "tests/support/test_tap.h"

namespace feedrelay {
namespace {

Buffer make_id_payload(PayloadId id) {
  Buffer payload(2 * sizeof(uint64_t));
  store_integer(payload.data(), id.first);
  store_integer(&payload[sizeof(uint64_t)], id.second);
  return payload;
}

}  // namespace

TestPublisher::TestPublisher(TestCluster& cluster, uint8_t host_number, Duration initial_clock_error)
    : clock_error(initial_clock_error),
      cluster_(cluster),
      host_(cluster.network.add_host({make_test_address(host_number)})) {
  cluster.network.filter = [this, next_filter = cluster.network.filter](SentDatagram& datagram) {
    const bool is_own = datagram.source.ip == host_.addresses[0].ip || datagram.destination.ip == host_.addresses[0].ip;
    return next_filter(datagram) && (has_bulk_path || !is_own);
  };
}

void TestPublisher::start() {
  publication_ = std::make_shared<PublicationState>();
  publication_->are_timestamps_final = true;
  publication_->monotonic_clock_id = boot_id;
  const auto on_saved = [this](Instant, EpochId saved_epoch, SequenceRange range) {
    // The spool makes the epochs of undecided input.
    if (has_undecided_input_ && !published.contains(saved_epoch)) return;
    for (Sequence sequence = range.begin; sequence < range.end; ++sequence)
      saved.insert(published.at(saved_epoch).at(sequence));
  };
  saver_ = std::make_unique<Saver>(
      make_environment(host_, issue_credentials(make_client_identity("venue")), cluster_.random.draw_bits()),
      SaverOptions{.feed = TestCluster::kFeed,
                   .archives = cluster_.get_contacts(),
                   .on_saved = on_saved,
                   .publication = publication_},
      make_simulated_disk(spool));
  host_.node = saver_.get();
  start_epoch();
}

void TestPublisher::kill() {
  host_.node = nullptr;
  saver_.reset();
}

void TestPublisher::stop() {
  saver_->finish();
  EXPECT_TRUE(cluster_.run_until([this] { return saver_->is_drained(); }, 30s));
  saver_->close();
  kill();
}

void TestPublisher::start_epoch(const std::optional<EpochCut>& cut) {
  epoch = EpochId{cluster_.random.draw_bits() | 1};
  cut_ = cut;
  timestamps_.clear();
  air_end_.reset();
  publication_->epochs[epoch].air_time.set_cut(cut);
  publication_->stamped_epoch = {epoch, kTestStartWallTime.time_since_epoch() + clock_error, input_run_};
}

void TestPublisher::stand_by() {
  ++input_run_;
  start_epoch();
}

void TestPublisher::write_ahead(PayloadId id, size_t index, Duration wait, bool is_keyframe_final) {
  published[epoch].push_back(id);
  const bool is_keyframe = is_keyframe_final && id.second % kTestKeyframeInterval == 0;
  saver_->write_ahead({epoch, timestamps_.size() + index, get_time() + wait, is_keyframe}, make_id_payload(id),
                      is_keyframe_final);
}

void TestPublisher::publish(PayloadId id, Duration age, uint8_t rtp_step) {
  const Buffer payload = make_id_payload(id);
  const PacketHeader header{epoch, timestamps_.size(), get_time() - age, id.second % kTestKeyframeInterval == 0,
                            rtp_step};
  if (published[epoch].size() == timestamps_.size()) published[epoch].push_back(id);
  timestamps_.push_back(header.timestamp);
  if (is_accepted) publication_->epochs[epoch].air_time.add(air_end_.value_or(header.timestamp), header.timestamp);
  air_end_ = is_accepted ? std::optional(header.timestamp) : std::nullopt;
  saver_->add_packet(cluster_.network.get_time(), header, payload);
  for (const TestCluster::ArchiveHost& host : cluster_.archives) {
    if (!has_live_path || !host.is_recording) continue;
    FeedTap& tap = host.archive->get_tap();
    send_to_tap(tap, TestCluster::kFeed, header, payload);
    tap.on_epoch_start(TestCluster::kFeed, epoch, 0);
    if (cut_) tap.on_cut(TestCluster::kFeed, epoch, *cut_);
  }
}

void TestPublisher::add_undecided(PayloadId id, Duration age) {
  has_undecided_input_ = true;
  saver_->add_undecided_packet(cluster_.network.get_time() - age, make_id_payload(id),
                               id.second % kTestKeyframeInterval == 0);
}

void TestPublisher::record_silence() { publication_->epochs[epoch].air_time.add(timestamps_.back(), get_time()); }

EpochCut TestPublisher::make_cut(const TestPublisher& successor, bool is_seamless, size_t unaired_count,
                                 Duration lag) const {
  const Sequence end = timestamps_.size() - unaired_count;
  const WallTime timestamp = timestamps_.at(end - 1);
  const WallTime start = is_seamless ? timestamp + successor.clock_error - clock_error + lag : successor.get_time();
  return {epoch, end, timestamp, is_seamless, start, successor.get_time()};
}

void PayloadRecord::on_packet(Instant /*now*/, const PacketHeader& header, Bytes payload) {
  timestamps.push_back(header.timestamp);
  keyframe_count += header.is_keyframe ? 1 : 0;
  payloads.emplace_back(load_integer<uint64_t>(payload.data()), load_integer<uint64_t>(&payload[sizeof(uint64_t)]));
}

std::string PayloadRecord::format_runs() const {
  std::string text;
  for (size_t begin = 0, end = 0; begin < payloads.size(); begin = end) {
    const auto [encoder, first_index] = payloads[begin];
    while (end < payloads.size() && payloads[end] == PayloadId(encoder, first_index + end - begin)) ++end;
    text += fmt::format("{}{}{}-{}", begin > 0 ? " " : "", encoder > 0 ? fmt::format("{}:", encoder) : "", first_index,
                        payloads[end - 1].second);
  }
  return text;
}

PayloadRecord replay_payloads(TestCluster& cluster, const Selection& selection, const Grant& grant,
                              Duration clock_error) {
  PayloadRecord record;
  cluster.run_replay(
      record, [&] { return record.result.has_value(); }, {selection}, grant, clock_error);
  return record;
}

}  // namespace feedrelay
