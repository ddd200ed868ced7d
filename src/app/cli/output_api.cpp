#include "app/cli/output_api.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "operations/admin/text_file.h"

namespace feedrelay {
namespace {

using Failure = SiteController::Failure;
using Rejection = SiteController::Rejection;
using EditedText = tl::expected<std::string, Rejection>;

constexpr size_t kMinTokenBytes = 16;
constexpr std::string_view kItemPrefix = "/outputs/";

ControlResponse create_error_response(unsigned status_code, const std::string& message) {
  return {status_code, format_json_text({{"error", message}})};
}

unsigned get_status_code(Failure failure) {
  return failure == Failure::kInvalid    ? 400
         : failure == Failure::kNotFound ? 404
         : failure == Failure::kConflict ? 409
                                         : 500;
}

nlohmann::json describe_output(const OutputState& output) {
  nlohmann::json description = {{"name", output.name},
                                {"feed", output.feed},
                                {"url", output.url},
                                {"state", output.state},
                                {"current_feed", output.current_feed}};
  if (!output.reason.empty()) description["reason"] = output.reason;
  return description;
}

ControlResponse describe_outputs(const Site& site) {
  nlohmann::json outputs = nlohmann::json::array();
  for (const OutputState& output : site.list_output_states()) outputs.push_back(describe_output(output));
  return {200, format_json_text({{"outputs", outputs}})};
}

Rejection describe_unknown_output(const std::string& name) {
  return {Failure::kNotFound, {"no output is named " + quote_text(name)}};
}

// `body` has any of "feed", "url" and "rank". A new output needs the first two, and has the lowest rank by default.
EditedText put_output(OutputList outputs, const std::string& name, const std::string& body) {
  const auto reject = [](std::string message) {
    return tl::unexpected(Rejection{Failure::kInvalid, {std::move(message)}});
  };
  const nlohmann::json fields = nlohmann::json::parse(body, nullptr, false);
  if (!fields.is_object()) return reject(R"(the body is not a JSON object such as {"feed": "NAME", "url": "URL"})");
  const auto position = std::ranges::find(outputs, name, &OutputSpec::name);
  auto rank = static_cast<size_t>(position - outputs.begin());
  OutputSpec output = position != outputs.end() ? *position : OutputSpec{.name = name};
  if (position != outputs.end()) outputs.erase(position);
  for (const auto& item : fields.items()) {
    if ((item.key() == "feed" || item.key() == "url") && item.value().is_string()) {
      (item.key() == "feed" ? output.feed : output.url) = item.value();
    } else if (item.key() == "rank" && item.value().is_number_unsigned()) {
      rank = std::min(item.value().get<size_t>(), outputs.size());
    } else {
      return reject(fmt::format(R"(the field {} is invalid; expected the strings "feed" and "url", or "rank" from 0)",
                                quote_text(item.key())));
    }
  }
  if (output.feed.empty() || output.url.empty())
    return reject(fmt::format(R"(output {} needs a "feed" and a "url")", quote_text(name)));
  outputs.insert(outputs.begin() + static_cast<ptrdiff_t>(rank), std::move(output));
  return format_output_list(outputs);
}

EditedText delete_output(OutputList outputs, const std::string& name) {
  if (std::erase_if(outputs, [&](const OutputSpec& output) { return output.name == name; }) == 0)
    return tl::unexpected(describe_unknown_output(name));
  return format_output_list(outputs);
}

}  // namespace

Result<std::string> read_admin_token(const std::string& path) {
  return read_text_file(path).and_then([&](const std::string& text) -> Result<std::string> {
    std::string token(absl::StripAsciiWhitespace(absl::StripPrefix(text, "\xef\xbb\xbf")));
    if (token.size() >= kMinTokenBytes && std::ranges::all_of(token, absl::ascii_isgraph)) return token;
    return make_error("{} is no token; expected one line of at least {} ASCII characters without spaces", path,
                      kMinTokenBytes);
  });
}

ControlResponse handle_output_request(const ControlRequest& request, SiteController& controller, const Site& site) {
  const bool is_item = request.path.starts_with(kItemPrefix);
  const std::string name = is_item ? request.path.substr(kItemPrefix.size()) : "";
  SiteController::Edit edit;
  if (request.method == "GET" || request.method == "HEAD") {
    if (!is_item) return describe_outputs(site);
    for (const OutputState& output : site.list_output_states()) {
      if (output.name == name) return {200, format_json_text(describe_output(output))};
    }
    return create_error_response(404, describe_unknown_output(name).error.message);
  }
  if (request.method == "PUT" && is_item) {
    edit = [&](const OutputList& outputs) { return put_output(outputs, name, request.body); };
  } else if (request.method == "DELETE" && is_item) {
    edit = [&](const OutputList& outputs) { return delete_output(outputs, name); };
  } else if (request.method != "PUT") {
    return create_error_response(405, "expected GET or PUT for /outputs, or GET, PUT or DELETE for /outputs/NAME");
  } else {
    edit = [&](const OutputList&) { return EditedText(request.body); };
  }
  const tl::expected<void, Rejection> result = controller.edit_outputs(edit);
  return result ? describe_outputs(site)
                : create_error_response(get_status_code(result.error().failure), result.error().error.message);
}

}  // namespace feedrelay
