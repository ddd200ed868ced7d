#include "archive/save/epoch_bounds.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

namespace feedrelay {
namespace {

constexpr size_t kDigitCount = 16;

std::string format_file_name(const EpochBounds& bounds) {
  const std::array fields{static_cast<uint64_t>(bounds.epoch), bounds.sequences.begin, bounds.sequences.end,
                          static_cast<uint64_t>(bounds.first_timestamp.time_since_epoch().count()),
                          static_cast<uint64_t>(bounds.last_timestamp.time_since_epoch().count())};
  return fmt::format("{:016x}.v1{}", fmt::join(fields, "-"), EpochBounds::kFileExtension);
}

std::optional<EpochBounds> parse_file_name(std::string_view name) {
  std::array<uint64_t, 5> fields{};
  if (name.size() < fields.size() * (kDigitCount + 1)) return {};
  for (size_t index = 0; index < fields.size(); ++index) {
    const char* const digits = &name[index * (kDigitCount + 1)];
    std::from_chars(digits, digits + kDigitCount, fields[index], 16);
  }
  const auto to_timestamp = [](uint64_t count) { return WallTime{Duration{static_cast<int64_t>(count)}}; };
  const EpochBounds bounds{
      EpochId{fields[0]}, {fields[1], fields[2]}, to_timestamp(fields[3]), to_timestamp(fields[4])};
  return format_file_name(bounds) == name ? std::optional(bounds) : std::nullopt;
}

}  // namespace

Result<std::vector<EpochBounds>> load_epoch_bounds(FileSystem& file_system) {
  return file_system.list_files().map([](const std::vector<FileInfo>& files) {
    std::vector<EpochBounds> epochs;
    for (const FileInfo& file : files) {
      if (const std::optional<EpochBounds> bounds = parse_file_name(file.name)) epochs.push_back(*bounds);
    }
    return epochs;
  });
}

Result<> store_epoch_bounds(FileSystem& file_system, const std::vector<EpochBounds>& epochs) {
  const Result<std::vector<EpochBounds>> stored = load_epoch_bounds(file_system);
  if (!stored) return tl::unexpected(stored.error());
  Result<> result;
  for (const EpochBounds& bounds : epochs) {
    if (result) result = file_system.write(format_file_name(bounds), 0, {}, Durability::kBuffered);
  }
  for (const EpochBounds& bounds : *stored) {
    if (result && std::ranges::count(epochs, bounds) == 0) result = file_system.remove(format_file_name(bounds));
  }
  return result.and_then([&] { return file_system.sync_directory(); });
}

}  // namespace feedrelay
