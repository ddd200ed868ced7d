#include "operations/admin/text_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

namespace feedrelay {
namespace {

using FilePointer = std::unique_ptr<std::FILE, decltype(&std::fclose)>;

Result<> sync_parent_directory(const std::filesystem::path& path) {
  const FilePointer directory(std::fopen((path.parent_path() / ".").c_str(), "re"), std::fclose);
  if (!directory || fsync(fileno(directory.get())) != 0) return make_file_error("sync the directory of", path);
  return {};
}

// Only root may give a file away. Another user may replace it if the mode lets its readers read it all the same.
bool copy_owner(int descriptor, const struct stat& previous) {
  const bool has_group = fchown(descriptor, static_cast<uid_t>(-1), previous.st_gid) == 0;
  const bool has_owner = fchown(descriptor, previous.st_uid, static_cast<gid_t>(-1)) == 0;
  const bool is_group_readable = (previous.st_mode & S_IRGRP) != 0;
  return (previous.st_mode & S_IROTH) != 0 || (is_group_readable ? has_group : has_owner);
}

// Writes a temporary file beside `path`, and gives it the name `path` by calling `install`: link or rename. It gets
// the owner of `previous`, unless that is null.
Result<> install_text_file(const std::filesystem::path& path, std::string_view text, mode_t mode,
                           int (*install)(const char*, const char*), const struct stat* previous = nullptr) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_file_error("create", path);
  const FilePointer file(fdopen(descriptor, "w"), std::fclose);
  Result<> result;
  if (previous != nullptr && !copy_owner(descriptor, *previous)) {
    result = make_file_error("keep the owner and group of", path);
  } else if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
             std::fflush(file.get()) != 0 || fchmod(descriptor, mode) != 0 || fsync(descriptor) != 0 ||
             install(temporary_path.c_str(), path.c_str()) != 0) {
    result = make_file_error("write", path);
  }
  unlink(temporary_path.c_str());
  return result ? sync_parent_directory(path) : result;
}

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path, size_t max_bytes) {
  const FilePointer file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) return make_file_error("open", path);
  std::string text;
  std::array<char, 16384> block{};
  while (const size_t size = std::fread(block.data(), 1, block.size(), file.get())) {
    text.append(block.data(), size);
    if (text.size() > max_bytes) return make_error("{} exceeds {} bytes", path.string(), max_bytes);
  }
  if (std::ferror(file.get()) != 0) return make_file_error("read", path);
  return text;
}

Result<> create_directory_tree(const std::filesystem::path& path) {
  std::error_code error;
  create_directories(path, error);
  if (error) return make_error("cannot create directory {}: {}", path.string(), error.message());
  return {};
}

Result<> create_text_file(const std::filesystem::path& path, std::string_view text, mode_t mode) {
  return install_text_file(path, text, mode, link);
}

Result<> replace_text_file(const std::filesystem::path& path, std::string_view text) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return install_text_file(path, text, kPublicFileMode, std::rename);
  std::error_code error;
  const std::filesystem::path target_path = std::filesystem::canonical(path, error);
  if (error) return make_error("cannot resolve {}: {}", path.string(), error.message());
  return install_text_file(target_path, text, status.st_mode & ACCESSPERMS, std::rename, &status);
}

}  // namespace feedrelay
