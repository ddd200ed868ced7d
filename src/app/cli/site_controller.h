// Applies changes of the profile and of the --outputs file to a running site, each whole or not at all.
#pragma once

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
  // For SIGHUP. Reports the results as events.
  void reload_files();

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
  };

  Result<std::string> read_output_file() const;
  Result<Change> prepare_change(std::string text, ExistingFiles existing_files);
  tl::expected<Change, Rejection> prepare_edit(const Edit& edit);
  void commit_change(Change change);
  void report_reload(const Result<>& result);
  void reload_profile(const OutputList* new_outputs);

  const std::string list_path_;
  Site& site_;
  std::mutex mutex_;  // Is held during a change.
  EventWriter events_;
  OutputOpener opener_;
  ProfileReloader reloader_;
  // As last applied.
  std::string text_;
  OutputList specs_;
};

}  // namespace feedrelay
