#include "app/cli/site_controller.h"

#include <spdlog/spdlog.h>

#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

// The outputs of the same reload wait this long for a gateway's answer about a new certificate.
constexpr Duration kFirstQueryTimeout = 3s;
constexpr Duration kQueryTimeout = 30s;
constexpr Duration kQueryInterval = 1s;
// A site without a subscription has no connection that its revocation would close.
constexpr Duration kIdleQueryInterval = 10s;

}  // namespace

SiteController::SiteController(const ClientSetup& setup, const OutputOpener::Options& options, Site& site)
    : list_path_(options.list_path),
      site_(site),
      events_(setup.events),
      opener_(options),
      reloader_(options.profile_path, setup.profile, setup.credentials, setup.interfaces) {}

Result<> SiteController::start_outputs(const OutputList& outputs) {
  const std::lock_guard lock(mutex_);
  return open_outputs(outputs, ExistingFiles::kAllow).map([&](Change change) { commit_change(std::move(change)); });
}

Result<> SiteController::start_output_file() {
  const std::lock_guard lock(mutex_);
  return read_output_file()
      .and_then([&](std::string text) { return prepare_change(std::move(text), ExistingFiles::kAllow); })
      .map([&](Change change) { commit_change(std::move(change)); });
}

void SiteController::request_reload() {
  const std::lock_guard lock(request_mutex_);
  ++request_count_;
  query_cancellation_.request_stop();
  request_condition_.notify_one();
}

void SiteController::run_reloads(const std::stop_token& stop) {
  const auto has_request = [this] { return request_count_ > 0; };
  while (true) {
    std::unique_lock request_lock(request_mutex_);
    const bool is_requested = request_condition_.wait_for(
        request_lock, stop, reloader_.has_candidate() ? kQueryInterval : kIdleQueryInterval, has_request);
    if (stop.stop_requested()) return;
    if (is_requested) --request_count_;
    query_cancellation_ = {};
    std::stop_source cancellation = query_cancellation_;
    request_lock.unlock();
    const std::stop_callback forward_stop(stop, [&] { cancellation.request_stop(); });
    if (is_requested) {
      reload_files(stop);
    } else if (reloader_.has_candidate()) {
      reloader_.query_gateways(kQueryTimeout, cancellation.get_token());
      const std::lock_guard lock(mutex_);
      if (!cancellation.stop_requested() && review_profile(nullptr)) site_.retry_refused_feeds();
    } else if (!list_path_.empty() && site_.list_running_feeds().empty()) {
      check_idle_certificate(cancellation.get_token());
    }
    site_.set_profile_pending(reloader_.has_candidate());
  }
}

void SiteController::check_idle_certificate(const std::stop_token& stop) {
  const Result<> checked = reloader_.check_current_certificate(kQueryTimeout, stop);
  if (checked || stop.stop_requested()) return;
  spdlog::error("{}", checked.error().message);
  site_.record_certificate_refusal();
}

// The new outputs may need the new certificate, and that one need not cover the feeds that they drop.
void SiteController::reload_files(const std::stop_token& stop) {
  if (const Result<> loaded = reloader_.load_candidate(); !loaded) reject_profile(loaded.error());
  site_.set_profile_pending(reloader_.has_candidate());
  reloader_.query_gateways(kFirstQueryTimeout, stop);
  const std::lock_guard lock(mutex_);
  if (stop.stop_requested()) return;
  const auto apply_profile = [this](const OutputList* new_outputs) {
    if (reloader_.has_candidate()) review_profile(new_outputs);
    if (reloader_.has_candidate())
      spdlog::warn("the previous certificate stays in use until the network accepts the new one");
  };
  if (list_path_.empty()) return apply_profile(nullptr);
  Result<Change> change = read_output_file().and_then(
      [&](std::string text) { return prepare_change(std::move(text), ExistingFiles::kAllow); });
  apply_profile(change ? &change->specs : nullptr);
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

// Opening a named pipe would block all later changes.
Result<std::string> SiteController::read_output_file() const {
  if (std::error_code error; !std::filesystem::is_regular_file(list_path_, error))
    return make_error("{} does not exist or is not a regular file", list_path_);
  return read_text_file(list_path_);
}

Result<SiteController::Change> SiteController::prepare_change(std::string text, ExistingFiles existing_files) {
  // A failed export, or an editor that is still writing, must not take the site off the air.
  Result<OutputList> specs = parse_output_list(text, list_path_, !specs_.empty());
  if (!specs) return tl::unexpected(specs.error());
  Result<Change> change = open_outputs(std::move(*specs), existing_files);
  if (change) change->text = std::move(text);
  return change;
}

Result<SiteController::Change> SiteController::open_outputs(OutputList specs, ExistingFiles existing_files) {
  if (const Result<> released = site_.wait_until_released(specs); !released) return tl::unexpected(released.error());
  Result<std::vector<FeedResources>> resources = site_.reserve_feed_resources(specs);
  if (!resources) return tl::unexpected(resources.error());
  Result<std::vector<OpenOutput>> outputs = opener_.open_outputs(specs, site_.list_open_outputs(), existing_files);
  if (!outputs) return tl::unexpected(outputs.error());
  return Change{{}, std::move(specs), std::move(*outputs), std::move(*resources)};
}

void SiteController::commit_change(Change change) {
  text_ = std::move(change.text);
  specs_ = std::move(change.specs);
  site_.set_outputs(std::move(change.outputs), std::move(change.resources));
}

void SiteController::report_reload(const Result<>& result) {
  if (!result) {
    spdlog::error("the outputs are rejected, and the previous ones stay in use: {}", result.error().message);
    return events_.write_event("outputs_rejected", {{"reason", result.error().message}});
  }
  spdlog::info("reloaded the outputs; there are {}", specs_.size());
  events_.write_event("outputs_reloaded", {{"output_count", specs_.size()}});
}

bool SiteController::review_profile(const OutputList* new_outputs) {
  std::vector<RunningFeed> feeds = site_.list_running_feeds();
  if (new_outputs != nullptr) {
    std::erase_if(feeds, [&](const RunningFeed& feed) {
      return std::ranges::count(*new_outputs, feed.name, &OutputSpec::feed) == 0;
    });
  }
  const Result<std::optional<ProfileUpdate>> update = reloader_.review_candidate(feeds, read_wall_clock());
  if (!update) reject_profile(update.error());
  if (!update || !*update) return false;
  site_.apply_profile(**update);
  const std::string serial = reloader_.get_identity().serial;
  spdlog::info("reloaded the profile; the certificate {} {}", (*update)->credentials ? "is now" : "stays", serial);
  events_.write_event("profile_reloaded", {{"serial", serial}});
  return true;
}

void SiteController::reject_profile(const Error& error) {
  spdlog::error("the profile is rejected, and the previous one stays in use: {}", error.message);
  events_.write_event("profile_rejected", {{"reason", error.message}});
}

}  // namespace feedrelay
