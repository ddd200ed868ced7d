// Archives and one publisher's saver, on simulated disks in virtual time. The test stands in for the live path.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "archive/deletion/deletion.h"
#include "archive/replay/replay_follower.h"
#include "archive/save/acknowledgements.h"
#include "archive/save/saver.h"
#include "archive/server/archive.h"
#include "archive/storage/simulated_disk.h"
#include "tests/support/test_credentials.h"
#include "tests/support/test_network.h"
#include "tests/support/test_recording.h"

namespace feedrelay {

// Checks the order and the contents of what it receives.
struct ReplayRecord final : FollowListener {
  void on_listing(Instant now, const Listing& new_listing) override;
  Instant get_ready_time(Instant now, const PacketHeader& header) override;
  void on_packet(Instant now, const PacketHeader& header, Bytes payload) override;
  void on_gap(Instant now, EpochId epoch, SequenceRange range) override;
  void on_finished(Instant now, const ReplayResult& new_result) override;
  bool is_complete() const { return result.has_value() && result->outcome == ReplayOutcome::kComplete; }

  std::function<void(const PacketHeader& header)> on_each_packet;
  bool has_ordered_gaps = true;  // Nothing orders the gaps of epochs whose timestamps all archives have lost.
  Duration packet_interval{};
  Instant packet_time = kLongAgo;
  Listing listing;
  EpochRanges packets;
  EpochRanges gaps;
  std::vector<EpochId> epoch_order;
  std::optional<ReplayResult> result;

 private:
  void check_order(EpochId epoch, Sequence sequence);
};

class TestCluster {
 public:
  static constexpr const char* kFeed = "feed-0";

  struct ArchiveHost {
    TestNetwork::Host* host = nullptr;
    Credentials credentials;
    std::shared_ptr<SimulatedFileSystem> file_system;
    std::unique_ptr<Archive> archive;
    bool is_recording = false;
    bool has_live_path = true;
    bool is_cut_off = false;
    DiskIds disk_ids;
    Duration clock_error{};
  };

  // Archives take turns among three regions, and have two paths each. All are running.
  explicit TestCluster(size_t archive_count = 3, uint64_t seed = 1);

  void start_archive(size_t index);
  void kill_archive(size_t index, bool loses_power = false);
  // Kills the archive and empties its disk.
  void wipe_archive(size_t index);
  ArchiveStatus get_status(size_t index) const { return archives[index].archive->get_status(network.get_time()); }
  uint64_t count_stored_packets(size_t index) const { return get_status(index).feeds.at(0).stored_packets; }
  const std::vector<NodeContact>& get_contacts() const { return contacts_; }

  // Starts the next epoch, with the earlier spool. Sequence numbers go on, because timestamps follow from them.
  void start_publisher(const Grant& grant = {{"*"}}, uint64_t max_spool_bytes = SaverOptions{}.max_spool_bytes);
  void kill_publisher();
  WallTime get_next_timestamp() const { return get_recorded_timestamp(next_sequence_); }
  // Publishes one packet per kRecordingPacketInterval, if the publisher runs.
  void publish_for(Duration duration);
  void run_for(Duration duration);
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  bool wait_until_saved(Duration timeout = 5s);
  SaverStatus get_saver_status() const { return saver->get_status(network.get_time()); }

  void replay(ReplayRecord& record, ReplayOptions options = {}, const Grant& grant = {{}, {}, {"*"}});
  // `clock_error` is that of the client's wall clock.
  void run_replay(ReplayListener& listener, const std::function<bool()>& is_finished, ReplayOptions options,
                  const Grant& grant, Duration clock_error = 0s);
  ReplayRecord replay(const Selection& selection = {kFeed});
  // Runs until it is destroyed. No replay or deletion may run meanwhile.
  std::shared_ptr<ReplayFollower> start_follower(FollowListener& listener, Selection selection, Duration distance);
  DeletionResult delete_packets(const Selection& selection, const Authority& authority = get_test_authority(),
                                const Identity& identity = make_client_identity("operator"),
                                std::optional<Duration> min_age = {});
  // Fills in `options.archives`.
  DeletionResult run_deletion(DeletionOptions options, const Authority& authority = get_test_authority(),
                              const Identity& identity = make_client_identity("operator"));
  // Kills the archive, and starts it on a copy of `disk`.
  void restore_archive(size_t index, const SimulatedFileSystem& disk);

  TestNetwork network;
  Random random;
  std::shared_ptr<NetworkConfig> config = std::make_shared<NetworkConfig>();
  std::deque<ArchiveHost> archives;
  std::shared_ptr<SimulatedFileSystem> spool;
  std::function<DiskIds()> read_spool_disk_ids;  // As in SaverOptions.
  std::unique_ptr<Saver> saver;
  EpochId epoch{};
  EpochRanges published;
  EpochRanges saved;
  bool is_publisher_cut_off = false;     // From the archives and from the live path.
  double loss_fraction = 0;              // Of bulk datagrams.
  double live_loss_fraction = 0;         // For good.
  Duration operator_clock_error{};       // During a deletion.
  std::optional<WallTime> archive_time;  // While it is set, the archives' wall clocks stand still at it.
  uint64_t sent_bytes = 0;
  std::set<size_t> archives_hidden_from_client;
  std::set<size_t> archives_hidden_from_publisher;
  size_t max_epochs_per_feed = ArchiveOptions{}.max_epochs_per_feed;  // For archives that start later.

 private:
  bool filter_datagram(const SentDatagram& datagram);
  Environment make_host_environment(TestNetwork::Host& host, const Credentials& credentials);
  void publish_packet();

  std::vector<NodeContact> contacts_;
  TestNetwork::Host& publisher_host_;
  TestNetwork::Host& client_host_;
  Sequence next_sequence_ = 0;
};

bool has_alarm(const std::vector<Alarm>& alarms, std::string_view name);

}  // namespace feedrelay
