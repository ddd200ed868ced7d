// The datagrams of a bulk channel, as journal/bulk-protocol.md describes them.
#pragma once

#include <optional>

#include "core/base/range_set.h"
#include "core/wire/codec.h"
#include "transport/connection/connection.h"

namespace feedrelay {

// A fragment of a message or, without one, a probe. The layout is fixed, so that full frames have equal sizes for GSO.
struct BulkFrame {
  static constexpr uint8_t kType = kFirstArchiveMessageType;
  static constexpr size_t kProbeBytes = 13;
  static constexpr size_t kHeaderBytes = 29;
  static constexpr size_t kFragmentBytes = kMaxMessageBytes - kHeaderBytes;

  uint64_t packet_number = 0;  // Counts per path. A retransmission has a new one.
  uint32_t send_time = 0;      // In microseconds, wrapping.
  uint64_t message_id = 0;
  uint32_t message_size = 0;
  uint32_t fragment_index = 0;
  Bytes fragment;

  // Returns the used part of `output`, which has room for kMaxMessageBytes.
  Bytes encode(uint8_t* output) const;
  // Also checks that the fragment has the size that its index implies.
  static std::optional<BulkFrame> decode(Bytes input);
  static size_t count_fragments(size_t message_size) { return (message_size + kFragmentBytes - 1) / kFragmentBytes; }
};

// Returns on the path that it describes.
struct BulkAck {
  static constexpr uint8_t kType = kFirstArchiveMessageType + 1;

  uint32_t echoed_send_time = 0;  // Of the frame that arrived last.
  RangeSet packet_numbers;

  template <class Visitor>
  void visit_fields(Visitor& visit) {
    visit(echoed_send_time, packet_numbers);
  }
};

}  // namespace feedrelay
