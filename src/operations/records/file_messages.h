// The messages with which archives copy record files from each other. They travel through the regions' gateways.
#pragma once

#include <string>

#include "core/config/network_config.h"
#include "operations/records/record_messages.h"
#include "transport/connection/connection.h"

namespace feedrelay {

struct ArchiveEnvelope {
  static constexpr uint8_t kType = kFirstRecordMessageType + 6;
  std::string source;
  std::string target;
  uint32_t route = 0;  // Selects one gateway in each region.
  Buffer message;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(source, target, route, message);
  }
};

// Requests the file `file_name` from `offset` on, or else the next file by name from its start.
struct FileRequest {
  static constexpr uint8_t kType = kFirstRecordMessageType + 7;
  uint32_t number = 0;
  std::string file_name;
  uint64_t offset = 0;
  bool is_for_activity = false;  // Requests the activity file of `file_name`. A missing one is empty.

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(number, file_name, offset, is_for_activity);
  }
};

// What an archive knows of its file without decoding it.
enum class FileState : uint8_t {
  kComplete,
  kCopying,  // Its disk is new, and has yet to get this file from the others.
  kHasLossMarker,
  kUnreadable,  // The part has no bytes.
};

struct FilePart {
  static constexpr uint8_t kType = kFirstRecordMessageType + 8;
  // Leaves room for the other fields, and for those of the envelope.
  static constexpr size_t kMaxBytes = kMaxMessageBytes - 3 * kMaxNameBytes - 65;
  uint32_t request_number = 0;
  std::string file_name;      // Empty if no file follows.
  uint64_t file_version = 0;  // Changes when the file is rewritten.
  uint64_t file_size = 0;
  uint64_t offset = 0;
  bool is_last = false;  // Of this answer.
  Buffer bytes;
  FileState state = FileState::kComplete;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(request_number, file_name, file_version, file_size, offset, is_last, bytes, state);
  }
};

// The node to which `node_name` passes `envelope`, which it has from `sender`: itself if it is the target. Null if the
// envelope has not come along its route.
const NodeConfig* find_next_hop(const NetworkConfig& config, const ArchiveEnvelope& envelope, const std::string& sender,
                                const std::string& node_name);

}  // namespace feedrelay
