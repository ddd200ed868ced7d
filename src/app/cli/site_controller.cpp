#include "app/cli/site_controller.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "operations/admin/text_file.h"

namespace feedrelay {

SiteController::SiteController(const ClientSetup& setup, const OutputOpener::Options& options, Site& site)
    : list_path_(options.list_path),
      site_(site),
      events_(setup.events),
      opener_(options),
      reloader_(options.profile_path, setup.profile, setup.credentials) {}

Result<> SiteController::start_outputs(const OutputList& outputs) {
  const std::lock_guard lock(mutex_);
  return opener_.open_outputs(outputs, {}, ExistingFiles::kAllow).map([&](std::vector<OpenOutput> opened) {
    site_.set_outputs(std::move(opened));
  });
}

Result<> SiteController::start_output_file() {
  const std::lock_guard lock(mutex_);
  return read_output_file()
      .and_then([&](std::string text) { return prepare_change(std::move(text), ExistingFiles::kAllow); })
      .map([&](Change change) { commit_change(std::move(change)); });
}

// The new outputs may need the new certificate, and that one need not cover the feeds that they drop.
void SiteController::reload_files() {
  const std::lock_guard lock(mutex_);
  if (list_path_.empty()) return reload_profile(nullptr);
  Result<Change> change = read_output_file().and_then(
      [&](std::string text) { return prepare_change(std::move(text), ExistingFiles::kAllow); });
  reload_profile(change ? &change->specs : nullptr);
  report_reload(std::move(change).map([&](Change prepared) { commit_change(std::move(prepared)); }));
}

tl::expected<void, SiteController::Rejection> SiteController::edit_outputs(const Edit& edit) {
  const std::lock_guard lock(mutex_);
  tl::expected<Change, Rejection> change = prepare_edit(edit);
  if (!change) {
    report_reload(tl::unexpected(change.error().error));
    return tl::unexpected(change.error());
  }
  commit_change(std::move(*change));
  report_reload({});
  return {};
}

tl::expected<SiteController::Change, SiteController::Rejection> SiteController::prepare_edit(const Edit& edit) {
  const auto reject = [](Failure failure, Error error) { return tl::unexpected(Rejection{failure, std::move(error)}); };
  const Result<std::string> stored_text = read_output_file();
  if (!stored_text) return reject(Failure::kNotStored, stored_text.error());
  if (*stored_text != text_) {
    return reject(Failure::kConflict,
                  {list_path_ + " has edits that are not in force; reload it with SIGHUP, or undo them"});
  }
  tl::expected<std::string, Rejection> text = edit(specs_);
  if (!text) return tl::unexpected(text.error());
  Result<Change> change = prepare_change(std::move(*text), ExistingFiles::kReject);
  if (!change) return reject(Failure::kInvalid, change.error());
  if (const Result<> stored = change->text != text_ ? replace_text_file(list_path_, change->text) : Result<>(); !stored)
    return reject(Failure::kNotStored, stored.error());
  return std::move(*change);
}

// Opening a named pipe would block the thread that handles the stop signals.
Result<std::string> SiteController::read_output_file() const {
  if (std::error_code error; !std::filesystem::is_regular_file(list_path_, error))
    return make_error("{} does not exist or is not a regular file", list_path_);
  return read_text_file(list_path_);
}

Result<SiteController::Change> SiteController::prepare_change(std::string text, ExistingFiles existing_files) {
  // A failed export, or an editor that is still writing, must not take the site off the air.
  if (absl::StripAsciiWhitespace(text).empty() && !specs_.empty())
    return make_error("{}:1: the file is empty; to remove all outputs, write: outputs = []", list_path_);
  Result<OutputList> specs = parse_output_list(text, list_path_);
  if (!specs) return tl::unexpected(specs.error());
  Result<std::vector<OpenOutput>> outputs = opener_.open_outputs(*specs, site_.list_reusable_outputs(), existing_files);
  if (!outputs) return tl::unexpected(outputs.error());
  return Change{std::move(text), std::move(*specs), std::move(*outputs)};
}

void SiteController::commit_change(Change change) {
  text_ = std::move(change.text);
  specs_ = std::move(change.specs);
  site_.set_outputs(std::move(change.outputs));
}

void SiteController::report_reload(const Result<>& result) {
  if (!result) {
    spdlog::error("the outputs are rejected, and the previous ones stay in use: {}", result.error().message);
    return events_.write_event("outputs_rejected", {{"reason", result.error().message}});
  }
  spdlog::info("reloaded the outputs; there are {}", specs_.size());
  events_.write_event("outputs_reloaded", {{"output_count", specs_.size()}});
}

void SiteController::reload_profile(const OutputList* new_outputs) {
  std::vector<std::string> feeds = site_.list_running_feeds();
  if (new_outputs != nullptr) {
    std::erase_if(
        feeds, [&](const std::string& feed) { return std::ranges::count(*new_outputs, feed, &OutputSpec::feed) == 0; });
  }
  const Result<ProfileUpdate> update = reloader_.reload_profile(feeds, read_wall_clock());
  if (!update) {
    spdlog::error("the profile is rejected, and the previous one stays in use: {}", update.error().message);
    return events_.write_event("profile_rejected", {{"reason", update.error().message}});
  }
  site_.apply_profile(*update);
  const std::string serial = reloader_.get_identity().serial;
  spdlog::info("reloaded the profile; the certificate {} {}", update->credentials ? "is now" : "stays", serial);
  events_.write_event("profile_reloaded", {{"serial", serial}});
}

}  // namespace feedrelay
