// A simulated encoder and its publisher.
#pragma once

#include <optional>

#include "archive/saver.h"
#include "lab/check/synthetic_source.h"
#include "lab/simulate/persistent_disk.h"
#include "lab/simulate/process.h"
#include "lab/simulate/world.h"
#include "node/publisher.h"

namespace feedrelay::lab {

class PublisherProcess final : public Process, private VirtualTime::Handler {
 public:
  PublisherProcess(World& world, size_t feed_index);

  void start() override;
  void stop(const Event& event) override;

 private:
  void kill_publisher();
  void start_saver(const Profile& profile, const Identity& identity);
  void schedule_frame();
  void on_time() override;

  World& world_;
  size_t feed_index_;
  Socket* socket_ = nullptr;
  Environment environment_;
  std::unique_ptr<Publisher> publisher_;
  std::optional<SyntheticSource> source_;
  PersistentDisk spool_;
  Socket* saver_socket_ = nullptr;
  std::unique_ptr<Saver> saver_;  // Null without archives.
};

}  // namespace feedrelay::lab
