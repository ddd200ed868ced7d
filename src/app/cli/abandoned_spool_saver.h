// Saves the spools that other publishers of a feed leave behind while this one runs, for instance one that it replaced.
#pragma once

#include <filesystem>
#include <thread>

#include "archive/save/saver.h"
#include "platform/event_loop.h"

namespace feedrelay {

// Has a thread of its own, on which it calls `options.on_saved`.
class AbandonedSpoolSaver {
 public:
  // `directories` are the feed's spools. Those that are locked, as this publisher's own is, are left alone.
  AbandonedSpoolSaver(std::vector<std::filesystem::path> directories, Credentials credentials,
                      std::vector<std::string> interfaces, SaverOptions options);
  ~AbandonedSpoolSaver();

 private:
  void run(const std::stop_token& stop);
  // Returns false if the spool cannot be saved, however often it is tried.
  bool save_spool(const std::filesystem::path& directory, const std::stop_token& stop);

  std::vector<std::filesystem::path> directories_;
  const Credentials credentials_;
  const std::vector<std::string> interfaces_;
  const SaverOptions options_;
  EventLoop loop_;
  std::jthread thread_;
};

}  // namespace feedrelay
