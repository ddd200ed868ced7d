#include "app/cli/output_list.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "media/common/url.h"
#include "operations/admin/config_values.h"
#include "operations/admin/toml_reader.h"

namespace feedrelay {
namespace {

constexpr size_t kMaxOutputNameBytes = 128;

bool has_control_character(std::string_view text) {
  return std::ranges::any_of(text, [](char character) { return absl::ascii_iscntrl(character); });
}

std::string read_output_name(const TomlValue& value) {
  std::string name = value.get_string();
  if (name.empty() || name.size() > kMaxOutputNameBytes || has_control_character(name)) {
    value.reject(fmt::format("{} is invalid; expected 1 to {} bytes without control characters", quote_text(name),
                             kMaxOutputNameBytes));
  }
  return name;
}

}  // namespace

Result<OutputList> parse_output_list(std::string_view text, const std::string& file_name, bool requires_key) {
  const Result<TomlDocument> document = TomlDocument::parse(text, file_name);
  if (!document) return tl::unexpected(document.error());
  OutputList outputs;
  std::set<std::string> names;
  std::set<std::string> network_urls;
  for (const TomlValue& table : document->get_root()["outputs"].get_elements()) {
    const OutputSpec& output =
        outputs.emplace_back(OutputSpec{read_output_name(table["name"]), read_name(table["feed"]),
                                        table["url"].get_string(), table["url"].describe_location()});
    if (!names.insert(output.name).second)
      table["name"].reject(fmt::format("another output is named {}", quote_text(output.name)));
    // Either would otherwise become a part of a file's name.
    if (has_control_character(output.url) || absl::StripAsciiWhitespace(output.url).size() != output.url.size())
      table["url"].reject("the URL has a control character, or begins or ends with a space");
    const Url url = table["url"].check(Url::parse(output.url));
    if (url.scheme != Scheme::kFile && !network_urls.insert(output.url).second)
      table["url"].reject(fmt::format("another output has the URL {}", url.to_string()));
  }
  if (const Result<> valid = document->finish(); !valid) return tl::unexpected(valid.error());
  if (requires_key && !document->get_root()["outputs"])
    return make_error("{}:1: the file is empty or has only comments; to remove all outputs, write: outputs = []",
                      file_name);
  return outputs;
}

std::string format_output_list(const OutputList& outputs) {
  std::string text;
  for (const OutputSpec& output : outputs) {
    text += fmt::format("{}[[outputs]]\nname = {}\nfeed = {}\nurl = {}\n", text.empty() ? "" : "\n",
                        quote_toml_string(output.name), quote_toml_string(output.feed), quote_toml_string(output.url));
  }
  return text.empty() ? "outputs = []\n" : text;
}

}  // namespace feedrelay
