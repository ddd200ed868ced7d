#include "lab/simulate/archive_process.h"

namespace feedrelay::lab {
namespace {

// Smaller than in production, so that short scenarios fill several segments.
constexpr uint64_t kSegmentBytes = uint64_t{4} << 20;

}  // namespace

ArchiveProcess::ArchiveProcess(World& world, size_t node_index)
    : RelayProcess(world, node_index), disk_(machine_.get_shard().draw_seed()) {}

void ArchiveProcess::start() {
  RelayProcess::start();
  const auto set_tap = [this](Instant, std::vector<std::string> feeds) {
    post(0, [this, feeds = std::move(feeds)](Instant now) { relay_->set_tap(now, feeds, &archive_->get_tap()); });
  };
  Socket& socket = machine_.open_socket(kBulkPort);
  archive_ = std::make_unique<Archive>(
      world_.make_environment(machine_, socket, world_.plan.make_node_identity(node_index_)), world_.config,
      ArchiveOptions{.on_recorded_feeds = set_tap, .segment_bytes = kSegmentBytes}, disk_.open_disk());
  socket.attach_node(*archive_);
}

void ArchiveProcess::stop(const Event& event) {
  kill_relay();
  archive_.reset();
  disk_.apply_stop(event);
}

}  // namespace feedrelay::lab
