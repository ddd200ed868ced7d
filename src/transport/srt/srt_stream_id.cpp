#include "transport/srt/srt_stream_id.h"

#include <absl/strings/str_split.h>

namespace feedrelay {

std::optional<SrtStreamIdFields> parse_stream_id(std::string_view stream_id) {
  constexpr std::string_view kAccessControlPrefix = "#!::";
  if (!stream_id.starts_with(kAccessControlPrefix)) return std::nullopt;
  SrtStreamIdFields fields;
  const std::string list(stream_id.substr(kAccessControlPrefix.size()));
  for (const absl::string_view item : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> field = absl::StrSplit(item, absl::MaxSplits('=', 1));
    if (fields.insert(field).first->second != field.second) return std::nullopt;
  }
  return fields;
}

}  // namespace feedrelay
