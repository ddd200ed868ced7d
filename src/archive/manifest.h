// The small file that holds what an archive must remember apart from packets.
#pragma once

#include "archive/archive_messages.h"
#include "storage/disk.h"

namespace feedrelay {

struct PeerMark {
  std::string name;
  DiskMark mark;
  bool has_lost_data = false;  // The peer has returned with less than `mark`, and has not caught up since.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(name, mark, has_lost_data);
  }
};

struct Manifest {
  uint64_t disk_id = 0;  // Random. An emptied directory gets a new one.
  std::vector<Deletion> deletions;
  std::vector<PeerMark> peers;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(disk_id, deletions, peers);
  }
};

struct LoadedManifest {
  std::optional<Manifest> manifest;
  bool is_damaged = false;  // The file exists, and neither of its two copies is intact.
};

// These block, so they are used only in jobs of the write queue. Loading fails if the file cannot be read, or has
// another format version.
Result<LoadedManifest> load_manifest(FileSystem& file_system);
Result<> save_manifest(FileSystem& file_system, const Manifest& manifest);

}  // namespace feedrelay
