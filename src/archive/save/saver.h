// The publisher's side of saving: keeps each packet in a spool until two archives have synced it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "archive/protocol/status.h"
#include "archive/storage/disk.h"
#include "archive/storage/disk_ids.h"
#include "core/config/network_config.h"
#include "core/feed/publication_state.h"
#include "transport/connection/environment.h"

namespace feedrelay {

struct SaverOptions {
  std::string feed;
  std::vector<NodeContact> archives;  // Not empty: without archives, use no Saver.
  uint64_t max_spool_bytes = 64'000'000'000;
  // Ranges come in any order, each packet once. They include epochs that earlier publishers left in the spool, of
  // which those publishers may have reported a part.
  std::function<void(Instant now, EpochId epoch, SequenceRange range)> on_saved;
  // Called when an alarm is raised or cleared. The saver also logs it.
  std::function<void(Instant now, const Alarm& alarm, bool is_raised)> on_alarm;
  // The Publisher's. If it is null, timestamps are final, and archives learn air time only from the live path.
  std::shared_ptr<PublicationState> publication;
  size_t ingest_count = 0;  // Of the Publisher that shares the credentials, and so the revocations.
  // Identifies the spool's disks. It runs on a thread of the disk, and may block. Without a result, they count as
  // shared.
  std::function<DiskIds()> read_spool_disk_ids;
};

// Needs a socket of its own: `environment.network` is not the Publisher's.
class Saver final : public Node {
 public:
  Saver(const Environment& environment, SaverOptions options, std::unique_ptr<Disk> spool);
  ~Saver() override;

  // Call it for every packet that Publisher::publish accepts, in that order. The next poll writes it to the spool.
  void add_packet(Instant now, const PacketHeader& header, Bytes payload);
  // Writes a packet that add_packet will get later, in that order, so that it survives a crash. Only then is it offered
  // before add_packet. It is discarded if another epoch starts first.
  void write_ahead(const PacketHeader& header, Bytes payload, bool is_keyframe_final);
  // Takes the packets of PublisherOptions::on_tentative_packet. Those from the grant's start on are saved once their
  // timestamps are final, unless their epoch is PublicationState::waiting_epoch or has left PublicationState::epochs.
  void add_tentative_packet(const PacketHeader& header, Bytes payload);
  // Takes the packets of InputCombiner::list_undecided_packets. If this process is killed before add_packet has got a
  // later one, the next publisher saves them in an epoch of their own.
  void add_undecided_packet(Instant arrival_time, Bytes payload, bool is_keyframe);
  // No packet follows. Archives then record the end of the epoch, which proves a replay of it complete.
  void finish();
  // True when every packet, and the end of each epoch that has one, is saved and has left the spool. Exiting earlier
  // leaves the rest to the next publisher.
  bool is_drained() const;
  // Tells the archives that the publisher is gone. Do not poll afterwards.
  void close();

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;
  SaverStatus get_status(Instant now) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
