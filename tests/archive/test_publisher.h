// A venue's host beside a TestCluster: a saver with a spool and a clock. The test decides when it is on air.
#pragma once

#include "tests/archive/test_cluster.h"

namespace feedrelay {

// Names a payload: its encoder, and its index in that encoder's stream.
using PayloadId = std::pair<uint64_t, uint64_t>;
inline constexpr uint64_t kTestKeyframeInterval = 50;

class TestPublisher {
 public:
  TestPublisher(TestCluster& cluster, uint8_t host_number, Duration initial_clock_error = 0s);

  // Starts a process on the host's spool.
  void start();
  void kill();
  // Ends the epoch in order, waits until all is saved, and exits.
  void stop();
  // With `cut` it takes over. Otherwise it continues the input of the previous epoch, unless that has stood by.
  void start_epoch(const std::optional<EpochCut>& cut = {});
  // Ends the epoch, and keeps the process.
  void stand_by();
  // `age` is the time since the payload arrived.
  void publish(PayloadId id, Duration age = {}, uint8_t rtp_step = 0);
  // As the packet that publish will get after `index` others, once `wait` has passed.
  void write_ahead(PayloadId id, size_t index, Duration wait, bool is_keyframe_final);
  // Waits for a decision between two inputs. `age` is as in publish.
  void add_undecided(PayloadId id, Duration age = {});
  // Counts the time since the last packet as air time, as during the silence of an encoder.
  void record_silence();
  // A cut after all but the last `unaired_count` packets, by `successor`, whose input is `lag` later.
  EpochCut make_cut(const TestPublisher& successor, bool is_seamless, size_t unaired_count = 0,
                    Duration lag = {}) const;
  WallTime get_time() const {
    return kTestStartWallTime + cluster_.network.get_time().time_since_epoch() + clock_error;
  }
  // The record of `epoch`, for its link, role and encoder switches.
  EpochRecord& get_record() { return publication_->epochs[epoch]; }
  PublicationState& get_publication() { return *publication_; }
  const std::optional<SpoolHistory>& get_spool_history() const { return publication_->spool_history; }
  bool is_running() const { return saver_ != nullptr; }
  bool is_drained() const { return saver_->is_drained(); }

  Duration clock_error;       // Change it only before start_epoch.
  bool is_accepted = true;    // It records air time.
  bool has_live_path = true;  // Its packets reach the archives' taps.
  bool has_bulk_path = true;
  uint64_t boot_id = 1;  // Change it before start, for a reboot.
  EpochId epoch{};
  std::map<EpochId, std::vector<PayloadId>> published;  // By sequence number.
  std::set<PayloadId> saved;
  std::shared_ptr<SimulatedFileSystem> spool = std::make_shared<SimulatedFileSystem>(1);

 private:
  TestCluster& cluster_;
  TestNetwork::Host& host_;
  std::shared_ptr<PublicationState> publication_;
  std::unique_ptr<Saver> saver_;
  std::optional<EpochCut> cut_;
  std::vector<WallTime> timestamps_;  // Of `epoch`.
  std::optional<WallTime> air_end_;
  uint64_t input_run_ = 0;
  bool has_undecided_input_ = false;
};

struct PayloadRecord final : FollowListener {
  void on_listing(Instant /*now*/, const Listing& new_listing) override { listing = new_listing; }
  void on_packet(Instant now, const PacketHeader& header, Bytes payload) override;
  void on_gap(Instant /*now*/, EpochId epoch, SequenceRange range) override { gaps[epoch].add(range); }
  void on_filled(EpochId epoch, SequenceRange range) override { filled[epoch].add(range); }
  void on_source(const PacketHeader& header, const ReplaySource& source) override {
    sources.emplace_back(header.epoch, source);
  }
  void on_discontinuity(const PacketHeader& /*header*/) override { discontinuities.push_back(payloads.size()); }
  void on_alternate(const Alternate& alternate) override { alternates.push_back(alternate); }
  void on_fork(EpochId epoch, SequenceRange /*range*/, EpochId chain_epoch) override {
    forks.emplace_back(epoch, chain_epoch);
  }
  void on_deletion_pending(EpochId epoch, SequenceRange range) override { withheld[epoch].add(range); }
  void on_finished(Instant /*now*/, const ReplayResult& new_result) override { result = new_result; }
  bool is_complete() const { return result->outcome == ReplayOutcome::kComplete; }
  // As in "0-99 120-199". The indexes of an encoder other than the first have its number as a prefix: "1:0-99".
  std::string format_runs() const;

  Listing listing;
  std::vector<PayloadId> payloads;
  std::vector<WallTime> timestamps;
  size_t keyframe_count = 0;
  EpochRanges gaps;
  EpochRanges filled;
  EpochRanges withheld;
  std::vector<std::pair<EpochId, ReplaySource>> sources;
  std::vector<size_t> discontinuities;  // Indexes into `payloads`.
  std::vector<Alternate> alternates;
  std::vector<std::pair<EpochId, EpochId>> forks;
  std::optional<ReplayResult> result;
};

PayloadRecord replay_payloads(TestCluster& cluster, const Selection& selection = {TestCluster::kFeed},
                              const Grant& grant = {{}, {}, {"*"}}, Duration clock_error = 0s);

}  // namespace feedrelay
