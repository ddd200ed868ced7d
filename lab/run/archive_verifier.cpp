#include "lab/run/archive_verifier.h"

#include <fmt/format.h>

#include <thread>

#include "archive/replay/replay.h"
#include "lab/emulator/scheduling.h"
#include "lab/emulator/thread_setup.h"
#include "platform/host_environment.h"
#include "platform/udp_network.h"

namespace feedrelay::lab {

class ArchiveVerifier::Replay final : private ReplayListener {
 public:
  Replay(ArchiveVerifier& verifier, size_t id, size_t feed_index, const Profile& profile)
      : verifier_(verifier), id_(id), thread_([this, feed_index, &profile] { run(feed_index, profile); }) {}
  ~Replay() override {
    loop_.stop();
    thread_.join();
  }

  bool has_ended() const { return has_ended_; }

 private:
  void run(size_t feed_index, const Profile& profile) {
    set_up_thread("replay");
    // A replay client stands for another machine, so it must not take CPU time from live delivery.
    set_priority(Priority::kBackground);
    const auto network = UdpNetwork::open_client();
    if (!network) return end_replay(network.error().message);
    ReplayClient client(
        create_host_environment(**network, Credentials::load(profile.credentials).value()),
        {.selection = Selection{.feed = verifier_.context_.plan.feeds[feed_index].name}, .archives = profile.archives},
        *this);
    const HostedNode hosted(loop_, **network, client);
    loop_.run();
  }

  void on_packet(Instant /*now*/, const PacketHeader& header, Bytes payload) override {
    const std::shared_lock lock(verifier_.checker_mutex_);
    verifier_.checker_.on_replay_packet(verifier_.context_.clock.read_time(), id_, header, payload);
    ++verifier_.progress_count_;
  }

  // The checker sees a gap as skipped packets, and the result states it.
  void on_gap(Instant /*now*/, EpochId /*epoch*/, SequenceRange /*range*/) override {}

  void on_finished(Instant /*now*/, const ReplayResult& result) override {
    end_replay(fmt::format("{}", fmt::join(result.problems, "; ")));
  }

  void end_replay(const std::string& error) {
    const std::lock_guard lock(verifier_.checker_mutex_);
    verifier_.checker_.end_replay(verifier_.context_.clock.read_time(), id_, error);
    ++verifier_.progress_count_;
    has_ended_ = true;
    loop_.stop();
  }

  ArchiveVerifier& verifier_;
  size_t id_;
  EventLoop loop_;
  std::atomic<bool> has_ended_ = false;
  std::thread thread_;
};

ArchiveVerifier::ArchiveVerifier(RunContext& context) : context_(context), checker_(context.plan, context.record) {}

ArchiveVerifier::~ArchiveVerifier() = default;

void ArchiveVerifier::record_saved(const PublisherNotice& notice) {
  const std::lock_guard lock(checker_mutex_);
  checker_.on_saved(notice.time, notice.feed_index, notice.epoch, notice.range);
  ++progress_count_;
}

bool ArchiveVerifier::is_saving_complete() {
  const std::lock_guard lock(checker_mutex_);
  return checker_.is_saving_complete();
}

void ArchiveVerifier::start_replay(size_t feed_index, const Profile& profile) {
  const std::lock_guard lock(checker_mutex_);
  const size_t id = checker_.begin_replay(context_.clock.read_time(), feed_index);
  replays_.push_back(std::make_unique<Replay>(*this, id, feed_index, profile));
}

size_t ArchiveVerifier::count_running_replays() {
  replays_.remove_if([](const auto& replay) { return replay->has_ended(); });
  return replays_.size();
}

ArchiveTotals ArchiveVerifier::finish() {
  replays_.clear();
  return checker_.finish(context_.clock.read_time());
}

}  // namespace feedrelay::lab
