// An archive's store and its bulk service: saving, rebuild and replay.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "archive/protocol/status.h"
#include "archive/storage/disk.h"
#include "archive/storage/disk_ids.h"
#include "core/config/network_config.h"
#include "roles/relay/relay.h"
#include "transport/connection/environment.h"

namespace feedrelay {

struct ArchiveOptions {
  // Called once the disk is open, and whenever the set changes. The host passes `feeds` and get_tap() to set_tap.
  std::function<void(Instant now, std::vector<std::string> feeds)> on_recorded_feeds;
  uint64_t segment_bytes = uint64_t{256} << 20;
  DataRate scrub_rate = DataRate::from_mbps(200);
  // Each epoch takes memory, and room in every listing and first inventory. Deleting from an epoch frees its slot.
  size_t max_epochs_per_feed = 32768;
  // From read_disk_ids, or empty. Archives with a common disk count as one copy, unless all addresses are loopback.
  DiskIds disk_ids;
};

// The node on the bulk addresses of the archive that the credentials name. Its host also runs a Relay with the same
// credentials on the archive's ordinary addresses, on the same thread or another.
class Archive final : public Node {
 public:
  Archive(const Environment& environment, std::shared_ptr<const NetworkConfig> config, ArchiveOptions options,
          std::unique_ptr<Disk> disk);
  ~Archive() override;

  // May be used from another thread. The archive needs no poll after it.
  FeedTap& get_tap();
  void set_config(Instant now, std::shared_ptr<const NetworkConfig> config);
  // Set if the directory cannot be used because a later version wrote it. The archive then does nothing.
  std::optional<Error> get_open_error() const;

  void receive(Instant now, const Route& route, std::span<const Datagram> datagrams) override;
  Instant poll(Instant now) override;
  // True while it has recently served or fetched packets. Otherwise its input and timers tolerate a delay of tens of
  // milliseconds.
  bool is_transferring(Instant now) const;
  ArchiveStatus get_status(Instant now) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace feedrelay
