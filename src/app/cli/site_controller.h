// Applies changes of the profile and of the --outputs file to a running site, each whole or not at all.
#pragma once

#include <condition_variable>
#include <thread>

#include "app/cli/site.h"

namespace feedrelay {

// Every call is thread-safe.
class SiteController {
 public:
  // `options.list_path` is empty if the outputs are fixed.
  SiteController(const ClientSetup& setup, const OutputOpener::Options& options, Site& site);

  // One of these two starts the site.
  Result<> start_outputs(const OutputList& outputs);
  Result<> start_output_file();
  // For SIGHUP. The reload waits for disks and gateways, so it has a thread of its own. Its results are events.
  void request_reload();
  // Cancels the reloads that have not been applied yet.
  void stop_reloading() { reload_thread_.request_stop(); }

  enum class Failure : uint8_t { kInvalid, kNotFound, kConflict, kNotStored };
  struct Rejection {
    Failure failure{};
    Error error;
  };
  using Edit = std::function<tl::expected<std::string, Rejection>(const OutputList& outputs)>;
  // `edit` returns the new text of the file. It is applied and stored, so that a reload or a restart keeps it.
  tl::expected<void, Rejection> edit_outputs(const Edit& edit);

  const ProfileReloader& get_profile() const { return reloader_; }

 private:
  struct Change {
    std::string text;
    OutputList specs;
    std::vector<OpenOutput> outputs;
    std::vector<FeedResources> resources;
  };

  void run_reloads(const std::stop_token& stop);
  void check_idle_certificate(const std::stop_token& stop);
  void reload_files(const std::stop_token& stop);
  Result<Change> open_outputs(OutputList specs, ExistingFiles existing_files);
  Result<std::string> read_output_file() const;
  Result<Change> prepare_change(std::string text, ExistingFiles existing_files);
  tl::expected<Change, Rejection> prepare_edit(const Edit& edit);
  void commit_change(Change change);
  void report_reload(const Result<>& result);
  // Returns true if the candidate is in use now.
  bool review_profile(const OutputList* new_outputs);
  void reject_profile(const Error& error);

  const std::string list_path_;
  Site& site_;
  std::mutex mutex_;  // Is held during a change.
  EventWriter events_;
  OutputOpener opener_;
  ProfileReloader reloader_;
  // As last applied.
  std::string text_;
  OutputList specs_;
  std::mutex request_mutex_;  // Guards request_count_.
  std::condition_variable_any request_condition_;
  size_t request_count_ = 0;
  std::stop_source query_cancellation_;  // Of a query that a request makes obsolete. Guarded by request_mutex_.
  std::jthread reload_thread_{[this](const std::stop_token& stop) { run_reloads(stop); }};
};

}  // namespace feedrelay
