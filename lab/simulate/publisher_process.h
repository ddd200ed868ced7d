// A simulated encoder and its publisher.
#pragma once

#include <optional>

#include "archive/save/saver.h"
#include "lab/check/encoder_tap.h"
#include "lab/check/synthetic_source.h"
#include "lab/simulate/persistent_disk.h"
#include "lab/simulate/process.h"
#include "lab/simulate/world.h"
#include "roles/publisher/publisher.h"

namespace feedrelay::lab {

class PublisherProcess final : public Process, private VirtualTime::Handler {
 public:
  PublisherProcess(World& world, size_t publisher_index);

  void start() override;
  void stop(const Event& event) override;

 private:
  void kill_publisher();
  void start_saver(const Profile& profile, const Identity& identity);
  void schedule_frame();
  void on_time() override;
  void record_packet(Instant now, const PacketHeader& header, Bytes payload);

  World& world_;
  size_t publisher_index_;
  size_t feed_index_;
  Socket* socket_ = nullptr;
  Environment environment_;
  std::unique_ptr<Publisher> publisher_;
  std::shared_ptr<PublicationState> publication_;  // Null without a standby.
  // With a standby the second is set, and otherwise the first.
  std::optional<SyntheticSource> source_;
  std::optional<EncoderTap> tap_;
  Duration frame_time_ = kForever;
  PersistentDisk spool_;
  Socket* saver_socket_ = nullptr;
  std::unique_ptr<Saver> saver_;  // Null without archives.
};

}  // namespace feedrelay::lab
