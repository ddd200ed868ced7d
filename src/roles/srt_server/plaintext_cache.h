// Lets the SRT callers of one feed on one thread share the decryption and the memory of each payload.
#pragma once

#include <vector>

#include "core/wire/media_key.h"
#include "transport/srt/srt_send_buffer.h"

namespace feedrelay {

class PlaintextCache {
 public:
  // A payload is freed when its last sender has released it.
  SrtPayload get_payload(const Packet& packet, const MediaKey& key) {
    const PacketHeader& header = packet.get_header();
    Slot& slot = slots_[header.sequence % slots_.size()];
    if (slot.epoch == header.epoch && slot.sequence == header.sequence) {
      if (SrtPayload payload = slot.payload.lock()) return payload;
    }
    auto payload = std::make_shared<Buffer>(packet.get_payload_size());
    packet.decrypt(key, *payload);
    slot = {header.epoch, header.sequence, payload};
    return payload;
  }

 private:
  struct Slot {
    EpochId epoch{};
    Sequence sequence = 0;
    std::weak_ptr<const Buffer> payload;
  };

  std::vector<Slot> slots_ = std::vector<Slot>(4096);
};

}  // namespace feedrelay
