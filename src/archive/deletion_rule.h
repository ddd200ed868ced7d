// What a scoped deletion order selects of one epoch.
#pragma once

#include <algorithm>
#include <memory>

#include "archive/deletion_order.h"
#include "archive/payload_digest.h"

namespace feedrelay {

struct DeletionRule : DeletedSpan {
  std::shared_ptr<const std::vector<uint64_t>> payload_digests;  // As in DeletionOrder. Null: any payload.

  bool covers_packet(const PacketRecord& packet) const {
    return range.contains(packet.sequence) && (!from || packet.timestamp >= *from) && (!to || packet.timestamp < *to) &&
           (payload_digests == nullptr ||
            std::ranges::binary_search(*payload_digests, compute_short_digest(packet.payload)));
  }
  bool operator==(const DeletionRule&) const = default;
};

}  // namespace feedrelay
