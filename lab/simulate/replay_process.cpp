#include "lab/simulate/replay_process.h"

#include <fmt/format.h>

namespace feedrelay::lab {

ReplayProcess::ReplayProcess(World& world, const PlannedReplay& replay)
    : world_(world),
      replay_id_(world.archive_checker.begin_replay(world.cluster.get_now(), replay.feed)),
      machine_(world.cluster.add_machine({Host::Kind::kViewer, replay.region}, fmt::format("replay-{}", replay_id_))) {
  Socket& socket = machine_.open_socket();
  const ReplayOptions options{
      .selection = Selection{.feed = world.plan.feeds[replay.feed].name},
      .archives = make_profile(world.plan, *world.config, replay.region, std::nullopt).archives};
  client_ =
      std::make_unique<ReplayClient>(world.make_environment(machine_, socket, Plan::make_viewer_identity("replay")),
                                     options, static_cast<ReplayListener&>(*this));
  socket.attach_node(*client_);
}

void ReplayProcess::on_packet(Instant /*now*/, const PacketHeader& header, Bytes payload) {
  world_.archive_checker.on_replay_packet(machine_.get_now(), replay_id_, header, payload);
}

void ReplayProcess::on_finished(Instant /*now*/, const ReplayResult& result) {
  is_finished_ = true;
  machine_.get_shard().get_time().schedule_task(machine_.get_now(), [this] {
    client_.reset();
    machine_.close_sockets();
  });
  const std::lock_guard lock(world_.archive_checker_mutex);
  world_.archive_checker.end_replay(machine_.get_now(), replay_id_,
                                    fmt::format("{}", fmt::join(result.problems, "; ")));
}

}  // namespace feedrelay::lab
