#include "archive/manifest.h"

#include <algorithm>

#include "storage/segment_format.h"

namespace feedrelay {
namespace {

constexpr const char* kFileName = "manifest";
constexpr const char* kTemporaryFileName = "manifest.new";
constexpr uint32_t kFormatVersion = 7;
constexpr int kReadAttempts = 4;

// As format versions 2 and 3 have it.
struct UnscopedOrder : DeletionOrder {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, from, to, ranges, signature);
  }
};

struct Version4Order : DeletionOrder {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, from, to, ranges, signature, scope);
  }
};

struct Version3Marks : StreamMarks {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream);
    marks.visit_version3_fields(visit);
  }
};

struct Version5Marks : StreamMarks {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream);
    marks.visit_version5_fields(visit);
  }
};

struct Version6Marks : StreamMarks {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream);
    marks.visit_version6_fields(visit);
  }
};

struct VersionedManifest {
  uint32_t version = 0;
  Manifest manifest;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(version);
    if (version == 2 || version == 3) {
      std::vector<UnscopedOrder> orders;
      visit(manifest.unsigned_deletions, orders, manifest.air_times);
      manifest.orders.assign(orders.begin(), orders.end());
      std::vector<Version3Marks> marks;
      if (version == 3) visit(marks, manifest.claimed_deletions);
      manifest.marks.assign(marks.begin(), marks.end());
      return;
    }
    if (version == 4 || version == 5) {
      std::vector<Version4Order> orders;
      version == 4 ? visit(manifest.unsigned_deletions, orders) : visit(manifest.unsigned_deletions, manifest.orders);
      manifest.orders.insert(manifest.orders.end(), orders.begin(), orders.end());
      std::vector<Version5Marks> marks;
      visit(manifest.air_times, marks, manifest.claimed_deletions, manifest.derived_deletions);
      manifest.marks.assign(marks.begin(), marks.end());
      return;
    }
    if (version == 6) {
      std::vector<Version6Marks> marks;
      visit(manifest.unsigned_deletions, manifest.orders, manifest.air_times, marks, manifest.claimed_deletions,
            manifest.derived_deletions, manifest.clock_corrections);
      manifest.marks.assign(marks.begin(), marks.end());
      return;
    }
    if (version != 1) return visit(manifest);
    // Neither the disk's ID nor the peers' marks, which follow the deletions, are needed.
    uint64_t disk_id = 0;
    visit(disk_id, manifest.unsigned_deletions);
  }
};

}  // namespace

Result<LoadedManifest> load_manifest(FileSystem& file_system, bool* has_unknown_format) {
  const Result<std::vector<FileInfo>> files = file_system.list_files();
  if (!files) return tl::unexpected(files.error());
  const auto file = std::ranges::find(*files, kFileName, &FileInfo::name);
  if (file == files->end()) return LoadedManifest{};
  // Whoever copied it here may not have synced it.
  if (const Result<> synced = file_system.sync(kFileName); !synced) return tl::unexpected(synced.error());
  Result<Buffer> bytes = file_system.read(kFileName, {0, file->size});
  for (int attempt = 1; !bytes && attempt < kReadAttempts; ++attempt)
    bytes = file_system.read(kFileName, {0, file->size});
  if (!bytes)
    return make_error("{}; if the error persists, remove that file: peers restore its contents", bytes.error().message);
  for (const size_t offset : {size_t{0}, bytes->size() / 2}) {
    const std::optional<Bytes> body = find_frame_body(Bytes(*bytes).subspan(offset), {0, offset});
    const std::optional<uint32_t> version = decode_frame_body<uint32_t>(body);
    if (version && (*version == 0 || *version > kFormatVersion)) {
      if (has_unknown_format != nullptr) *has_unknown_format = true;
      return make_error("the manifest has format version {}, not 1 to {}; use the version of feedrelay that wrote it",
                        *version, kFormatVersion);
    }
    if (auto decoded = decode_frame_body<VersionedManifest>(body)) return LoadedManifest{std::move(decoded->manifest)};
  }
  return LoadedManifest{.is_damaged = true};
}

Result<> save_manifest(FileSystem& file_system, const Manifest& manifest) {
  Buffer bytes;
  for (int copy = 0; copy < 2; ++copy) {
    append_frame(bytes, VersionedManifest{kFormatVersion, manifest}, {0, bytes.size()});
    bytes.resize(align_to_sector(bytes.size()));
  }
  return replace_file(file_system, kFileName, kTemporaryFileName, bytes);
}

}  // namespace feedrelay
