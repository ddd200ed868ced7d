#include "app/cli/abandoned_spool_saver.h"

#include <spdlog/spdlog.h>

#include "archive/save/directories.h"
#include "platform/client_network.h"
#include "platform/clock.h"
#include "platform/system_call.h"

namespace feedrelay {
namespace {

constexpr Duration kScanInterval = 1s;
// A spool that cannot be read must not keep the others waiting.
constexpr Duration kMaxTimeWithoutProgress = 30s;

}  // namespace

AbandonedSpoolSaver::AbandonedSpoolSaver(std::vector<std::filesystem::path> directories, Credentials credentials,
                                         std::vector<std::string> interfaces, SaverOptions options)
    : directories_(std::move(directories)),
      credentials_(std::move(credentials)),
      interfaces_(std::move(interfaces)),
      options_(std::move(options)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

AbandonedSpoolSaver::~AbandonedSpoolSaver() {
  thread_.request_stop();
  loop_.post([](Instant) {});
}

void AbandonedSpoolSaver::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    loop_.run_once(read_monotonic_clock() + kScanInterval);
    std::erase_if(directories_, [&](const std::filesystem::path& directory) {
      return !stop.stop_requested() && has_leftovers(directory) && !save_spool(directory, stop);
    });
  }
}

bool AbandonedSpoolSaver::save_spool(const std::filesystem::path& directory, const std::stop_token& stop) {
  Result<std::unique_ptr<Disk>> disk = catch_system_error([&] { return open_spool_directory(directory); });
  if (!disk || *disk == nullptr) return true;
  const Result<std::unique_ptr<ClientNetwork>> network =
      catch_system_error([this] { return ClientNetwork::open(interfaces_); });
  if (!network) return true;
  spdlog::info("saving the packets that another publisher left in {}", directory.string());
  {
    Instant progress_time = read_monotonic_clock();
    SaverOptions options = options_;
    options.on_saved = [&](Instant now, EpochId epoch, SequenceRange range) {
      progress_time = now;
      options_.on_saved(now, epoch, range);
    };
    Saver saver((*network)->create_environment(credentials_), options, std::move(*disk));
    const HostedNode hosted(loop_, (*network)->get_udp_network(), saver);
    while (!saver.is_drained() && !stop.stop_requested() &&
           read_monotonic_clock() < progress_time + kMaxTimeWithoutProgress)
      loop_.run_once();
    saver.close();
    if (!saver.is_drained()) return true;
  }
  if (stop.stop_requested() || !has_leftovers(directory)) return true;
  spdlog::error("the spool {} cannot be opened or emptied, and its packets may be unsaved", directory.string());
  return false;
}

}  // namespace feedrelay
