#include "app/cli/output_opener.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "app/cli/option_checks.h"
#include "media/endpoints/factory.h"
#include "platform/system_call.h"

namespace feedrelay {
namespace {

// Is empty unless `url` is a path.
std::filesystem::path resolve_path(const Url& url) {
  std::error_code error;
  return url.scheme == Scheme::kFile && url.path != "-"
             ? weakly_canonical(std::filesystem::absolute(url.path, error), error)
             : "";
}

bool is_same_file(const Url& first, const Url& second) {
  return first.scheme == Scheme::kFile && second.scheme == Scheme::kFile && !check_distinct_outputs(first, second);
}

// Moves the matches from `running` to `outputs`. Equal names go first, because several outputs can be /dev/null.
void reuse_outputs(std::vector<OpenOutput>& outputs, std::vector<OpenOutput>& running) {
  for (const bool needs_same_name : {true, false}) {
    for (OpenOutput& output : outputs) {
      const auto match = std::ranges::find_if(running, [&](const OpenOutput& other) {
        return !output.output && !other.has_failed && (!needs_same_name || other.spec.name == output.spec.name) &&
               (other.spec.url == output.spec.url || is_same_file(other.url, output.url));
      });
      if (match == running.end()) continue;
      output.output = std::move(match->output);
      running.erase(match);
    }
  }
}

}  // namespace

Result<std::vector<OpenOutput>> OutputOpener::open_outputs(const OutputList& specs, std::vector<OpenOutput> running,
                                                           ExistingFiles existing_files) {
  std::vector<OpenOutput> outputs;
  for (const OutputSpec& spec : specs) {
    const Result<Url> url = Url::parse(spec.url);
    if (!url) return tl::unexpected(url.error().add_context(spec.location));
    outputs.push_back({spec, *url});
  }
  reuse_outputs(outputs, running);
  std::vector<std::filesystem::path> created_paths;
  for (size_t index = 0; index < outputs.size(); ++index) {
    OpenOutput& output = outputs[index];
    // All earlier files exist by now.
    Result<> result = check_output_path(output.url, options_.profile_path, options_.events_path);
    for (size_t other = 0; result && other < index; ++other)
      result = check_distinct_outputs(outputs[other].url, output.url);
    if (result && !output.output) result = open_output(output, running, existing_files, created_paths);
    if (result) continue;
    const auto failed = std::ranges::find_if(
        running, [&](const OpenOutput& other) { return other.has_failed && other.spec.url == output.spec.url; });
    if (!output.output && failed != running.end()) {
      spdlog::error("output {} stays failed: {}", quote_text(output.spec.name), result.error().message);
      output = {output.spec, output.url, failed->output, true};
      running.erase(failed);
      continue;
    }
    for (std::error_code error; const std::filesystem::path& path : created_paths) remove(path, error);
    return tl::unexpected(result.error().add_context(output.spec.location));
  }
  for (const OpenOutput& output : outputs) {
    if (std::filesystem::path path = resolve_path(output.url); !path.empty()) recording_paths_.insert(std::move(path));
  }
  return outputs;
}

Result<> OutputOpener::open_output(OpenOutput& output, std::span<const OpenOutput> dropped,
                                   ExistingFiles existing_files,
                                   std::vector<std::filesystem::path>& created_paths) const {
  const std::filesystem::path path = resolve_path(output.url);
  const bool is_continued = recording_paths_.contains(path);
  std::error_code error;
  if (equivalent(path, options_.list_path, error)) return make_error("the output is the file of --outputs");
  if (existing_files == ExistingFiles::kReject && !is_continued && is_regular_file(path, error) &&
      file_size(path, error) > 0)
    return make_error("the file {} exists, and an HTTP request does not overwrite it", quote_text(output.url.path));
  const bool is_created = !path.empty() && !exists(symlink_status(path, error));
  Result<std::unique_ptr<Output>> opened = catch_system_error(
      [&] { return open_feed_output(output.url, output.spec.feed, options_.appends_to_files || is_continued); });
  if (opened) {
    if (is_created) created_paths.push_back(path);
    output.output = std::move(*opened);
    return {};
  }
  const auto rival = std::ranges::find_if(dropped, [&](const OpenOutput& other) {
    return output.url.scheme != Scheme::kFile && other.url.to_string() == output.url.to_string();
  });
  if (rival == dropped.end()) return tl::unexpected(opened.error());
  return make_error("{}; if output {} holds that port, remove it in one reload and add this URL in the next",
                    opened.error().message, quote_text(rival->spec.name));
}

}  // namespace feedrelay
