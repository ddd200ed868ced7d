#include "transport/srt/srt_stream_id.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

namespace feedrelay {

std::optional<SrtStreamIdFields> parse_stream_id(std::string_view stream_id) {
  constexpr std::string_view kAccessControlPrefix = "#!::";
  // VLC ends a URL at #, and sends the escapes of its query undecoded.
  const std::string text = stream_id.starts_with("%23") ? absl::StrReplaceAll(std::string(stream_id), {{"%23", "#"},
                                                                                                       {"%21", "!"},
                                                                                                       {"%3A", ":"},
                                                                                                       {"%3a", ":"},
                                                                                                       {"%3D", "="},
                                                                                                       {"%3d", "="},
                                                                                                       {"%2C", ","},
                                                                                                       {"%2c", ","}})
                                                        : std::string(stream_id);
  if (!text.starts_with(kAccessControlPrefix)) return std::nullopt;
  SrtStreamIdFields fields;
  const std::string list = text.substr(kAccessControlPrefix.size());
  for (const absl::string_view item : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> field = absl::StrSplit(item, absl::MaxSplits('=', 1));
    if (fields.insert(field).first->second != field.second) return std::nullopt;
  }
  return fields;
}

}  // namespace feedrelay
