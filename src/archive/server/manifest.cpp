#include "archive/server/manifest.h"

#include <algorithm>

#include "archive/storage/segment_format.h"

namespace feedrelay {
namespace {

constexpr const char* kFileName = "manifest";
constexpr const char* kTemporaryFileName = "manifest.new";
constexpr uint32_t kFormatVersion = 7;
constexpr int kReadAttempts = 4;

template <uint32_t Version>
struct OldOrder : DeletionOrder {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(feed, from, to, ranges, signature);
    if (Version >= 4) visit(scope);
    if (Version >= 5) visit(payload_digests);
  }
};

template <uint32_t Version>
struct OldMarks : StreamMarks {
  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(stream);
    marks.visit_version3_fields(visit);
    std::vector<ClockLead> unused_leads;
    bool unused_flag = false;
    if (Version >= 4) visit(unused_leads, unused_flag);
    if (Version >= 6) visit(unused_leads);
  }
};

// The clock corrections at the end of version 6 are not needed.
template <uint32_t Version, class Visitor>
void visit_old_manifest(Visitor& visit, Manifest& manifest) {
  std::vector<OldOrder<Version>> orders;
  std::vector<OldMarks<Version>> marks;
  visit(manifest.unsigned_deletions, orders, manifest.air_times);
  if (Version >= 3) visit(marks, manifest.claimed_deletions);
  if (Version >= 4) visit(manifest.derived_deletions);
  manifest.orders.assign(orders.begin(), orders.end());
  manifest.marks.assign(marks.begin(), marks.end());
}

struct VersionedManifest {
  uint32_t version = 0;
  Manifest manifest;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(version);
    uint64_t disk_id = 0;
    switch (version) {
      case 1:  // Neither the disk's ID nor the peers' marks, which follow the deletions, are needed.
        return visit(disk_id, manifest.unsigned_deletions);
      case 2:
        return visit_old_manifest<2>(visit, manifest);
      case 3:
        return visit_old_manifest<3>(visit, manifest);
      case 4:
        return visit_old_manifest<4>(visit, manifest);
      case 5:
        return visit_old_manifest<5>(visit, manifest);
      case 6:
        return visit_old_manifest<6>(visit, manifest);
      default:
        return visit(manifest);
    }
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
    if (auto decoded = decode_frame_body<VersionedManifest>(body))
      return LoadedManifest{std::move(decoded->manifest), false, decoded->version < 7};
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
