// A small file of a spool that holds one list, and is replaced as a whole. Both functions block.
#pragma once

#include <spdlog/spdlog.h>

#include <algorithm>

#include "archive/storage/disk.h"
#include "archive/storage/segment_format.h"

namespace feedrelay {

// Fails only on an I/O error. Damage costs the list, and must not keep the packets from being saved.
template <class Element>
Result<std::vector<Element>> load_list_file(FileSystem& file_system, const std::string& name) {
  const Result<std::vector<FileInfo>> files = file_system.list_files();
  if (!files) return tl::unexpected(files.error());
  const auto file = std::ranges::find(*files, name, &FileInfo::name);
  if (file == files->end()) return std::vector<Element>{};
  const Result<Buffer> bytes = file_system.read(name, {0, file->size});
  if (!bytes) return tl::unexpected(bytes.error());
  const auto elements = decode_frame_body<std::vector<Element>>(find_frame_body(*bytes, {}));
  if (!elements) spdlog::error("the spool's file {} is lost: its checksum is wrong", name);
  return elements.value_or(std::vector<Element>{});
}

// An empty list removes the file.
template <class Element>
Result<> store_list_file(FileSystem& file_system, const std::string& name, const std::string& temporary_name,
                         const std::vector<Element>& elements) {
  if (elements.empty()) return file_system.remove(name);
  Buffer bytes;
  append_frame(bytes, elements, {});
  return replace_file(file_system, name, temporary_name, bytes);
}

}  // namespace feedrelay
